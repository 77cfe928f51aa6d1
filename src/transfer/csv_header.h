#pragma once

#include <filesystem>

#include "transfer/column_mapping.h"
#include "transfer/csv_reader.h"

namespace fenceline::transfer {

struct CsvHeader {
  char delimiter = ',';
  std::uint64_t line = 0;
  /// Without surrounding whitespace.
  std::vector<std::string> names;
  /// Whether a space follows each delimiter of the header, and so belongs to the delimiter.
  bool has_padding = false;
};

/// Finds the delimiter and the line, among the first 100, that name the most columns of `table`.
/// Errors: there is no such line, or a line above it is wide enough to be a row.
Result<CsvHeader> find_csv_header(const std::filesystem::path& path,
                                  std::span<const TableColumn> table, const ImportOptions& options);

/// Whether `field` has nothing but whitespace.
bool is_blank(const CsvField& field);

}  // namespace fenceline::transfer
