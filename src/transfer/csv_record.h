#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace fenceline::transfer {

/// NULL in a file with backslash escapes.
inline constexpr std::string_view kEscapedNull = "\\N";

struct CsvSyntax {
  char delimiter = ',';
  /// If false, a quote is an ordinary character.
  bool has_quoting = true;
  /// Whether a backslash starts an escape sequence, as in MariaDB's files and COPY's text format.
  bool has_escapes = false;
  /// If true, only a line feed ends a record.
  bool has_literal_carriage_returns = false;
  std::size_t max_record_size = 16 << 20;
};

struct CsvField {
  std::string text;
  bool is_quoted = false;
  /// Whether the field is the escape sequence `kEscapedNull`. Then `text` is empty.
  bool is_escaped_null = false;
  /// Whether text follows the closing quote, which is malformed.
  bool has_trailing_text = false;
  /// Whether it has an escape sequence whose meaning differs between programs, such as `\101`.
  bool has_unknown_escape = false;
};

struct CsvRecord {
  /// The one-based line on which the record starts.
  std::uint64_t line = 0;
  std::vector<CsvField> fields;
};

/// Replaces `fields` with those of the first record of `lines`, which ends with a line terminator.
/// Returns the record's size in bytes, or nothing if it continues beyond `lines`.
std::optional<std::size_t> parse_csv_record(std::string_view lines, const CsvSyntax& syntax,
                                            std::vector<CsvField>& fields);

}  // namespace fenceline::transfer
