#pragma once

#include <span>
#include <string>
#include <string_view>

#include "transfer/csv_record.h"
#include "transfer/sql_client.h"

namespace fenceline::transfer {

/// Rewrites the records of COPY's CSV format so that a spreadsheet program evaluates no text as a
/// formula, and reads the file as UTF-8.
class SpreadsheetFormatter {
 public:
  /// `columns` must outlive the formatter.
  explicit SpreadsheetFormatter(std::span<const TableColumn> columns) : columns_(columns) {}

  /// The first record is the header. The result is valid until the next call.
  std::string_view format_record(std::string_view record);

 private:
  std::span<const TableColumn> columns_;
  std::vector<CsvField> fields_;
  std::string output_;
  bool is_header_ = true;
};

}  // namespace fenceline::transfer
