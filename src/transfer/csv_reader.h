#pragma once

#include <arrow/io/file.h>
#include <unicode/ucnv.h>

#include <filesystem>
#include <string>

#include "common/result.h"
#include "transfer/csv_record.h"

namespace fenceline::transfer {

/// Splits a file into records, which may differ in their number of fields.
class CsvReader {
 public:
  /// A byte order mark overrides `encoding`. UTF-8 is passed on without validation.
  static Result<CsvReader> open(const std::filesystem::path& path, const std::string& encoding,
                                const CsvSyntax& syntax);

  /// Returns a reader of about the next `size` bytes of records, which this one skips. It needs no
  /// file, and ends with the error that this one meets, which is then at its end.
  CsvReader split_records(std::size_t size);
  /// Returns to the first record of a result of `split_records`.
  void rewind() {
    text_offset_ = 0;
    line_ = first_line_;
  }
  bool is_at_end() const { return is_file_read_ && text_offset_ == text_.size(); }

  /// Returns false at the end of the file.
  Result<bool> read_record(CsvRecord& record);
  /// The unparsed text of the last record, valid until the next read.
  std::string_view get_record_text() const { return record_text_; }
  /// Whether the last record has a line terminator only because the reader added one.
  bool is_record_unterminated() const { return is_at_end() && has_added_terminator_; }
  /// Returns one unparsed line with its terminator, valid until the next call, or an empty
  /// view at the end of the file.
  Result<std::string_view> read_line();
  /// Consumes the buffered lines before the first quote, backslash, or carriage return that lacks a
  /// line feed. Each is one record. The result is valid until the next call, and may be empty.
  std::string_view read_plain_lines();
  /// The number of the next line.
  std::uint64_t get_line() const { return line_; }
  /// From 0 to 1.
  double get_progress() const;

 private:
  /// Appends UTF-8 to `text_`, and a line terminator if the file lacks its last one.
  Status read_block();
  /// Returns the unread text up to the first line terminator at or after `minimum_size`, or all of
  /// it.
  Result<std::string_view> peek_lines(std::size_t minimum_size);
  std::unexpected<Error> make_record_size_error() const;

  std::shared_ptr<arrow::io::ReadableFile> file_;
  std::int64_t file_size_ = 0;
  std::int64_t file_offset_ = 0;
  /// Null for UTF-8.
  std::unique_ptr<UConverter, decltype(&ucnv_close)> converter_{nullptr, ucnv_close};
  CsvSyntax syntax_;
  std::string text_;
  std::size_t text_offset_ = 0;
  bool is_file_read_ = false;
  bool has_added_terminator_ = false;
  std::uint64_t first_line_ = 1;
  std::uint64_t line_ = 1;
  /// The text of the last record, until the next call.
  std::string_view record_text_;
  /// What `read_record` returns after the last record.
  Status status_;
};

}  // namespace fenceline::transfer
