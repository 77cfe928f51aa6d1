#pragma once

#include <arrow/csv/options.h>
#include <arrow/io/file.h>
#include <unicode/ucnv.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace fenceline::transfer {

struct CsvField {
  std::string text;
  bool is_quoted = false;
};

struct CsvRecord {
  /// The one-based line on which the record starts.
  std::uint64_t line = 0;
  std::vector<CsvField> fields;
};

/// Splits a file into records, which may differ in their number of fields.
class CsvReader {
 public:
  /// A byte order mark overrides `encoding`. UTF-8 is passed on without validation.
  static Result<CsvReader> open(const std::filesystem::path& path, const std::string& encoding,
                                char delimiter);

  /// Returns false at the end of the file.
  Result<bool> read_record(CsvRecord& record);
  /// From 0 to 1.
  double get_progress() const;

 private:
  /// Appends UTF-8 to `text_`, and a line terminator if the file lacks its last one.
  Status read_block();
  /// Returns the unread text up to the first line terminator at or after `minimum_size`, or all of
  /// it.
  Result<std::string_view> peek_lines(std::size_t minimum_size);

  std::shared_ptr<arrow::io::ReadableFile> file_;
  std::int64_t file_size_ = 0;
  std::int64_t file_offset_ = 0;
  /// Null for UTF-8.
  std::unique_ptr<UConverter, decltype(&ucnv_close)> converter_{nullptr, ucnv_close};
  arrow::csv::ParseOptions parse_options_;
  std::string text_;
  std::size_t text_offset_ = 0;
  bool is_file_read_ = false;
  std::uint64_t line_ = 1;
};

}  // namespace fenceline::transfer
