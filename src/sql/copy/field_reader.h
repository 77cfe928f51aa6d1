#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <string_view>

#include "common/result.h"
#include "sql/copy/copy_format.h"

namespace fenceline {

/// Splits rows of COPY's text or CSV format into unescaped fields.
class FieldReader {
 public:
  struct Field {
    /// Valid until the next field is read.
    std::string_view text;
    /// The field is the null text, without quotes.
    bool is_null_text = false;
    bool is_last_in_row = false;
  };

  /// `format` and `input` must outlive the reader.
  FieldReader(const CopyFormat& format, const std::string& input);

  bool is_at_end() const { return position_ == end_; }
  /// True at the line `\.` of the text format.
  bool is_at_end_marker() const;
  /// The number of line ends that were consumed.
  std::size_t get_line_count() const { return line_count_; }

  /// Errors: kBadCopyFileFormat.
  [[nodiscard]] Status read_field(Field& field);

 private:
  void skip_plain_characters();
  Status unescape_text();
  Status unquote_csv();
  Status consume_separator(Field& field);

  const CopyFormat& format_;
  const char* position_;
  const char* const end_;
  /// The quote of CSV, or the backslash of the text format.
  const char special_character_;
  std::array<bool, 256> ends_plain_text_{};
  std::string unescaped_;
  std::size_t line_count_ = 0;
};

}  // namespace fenceline
