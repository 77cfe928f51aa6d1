#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "common/result.h"

namespace fenceline::transfer {

struct ExportRequest {
  std::string dsn;
  /// TABLE or SCHEMA.TABLE, without quotes.
  std::string table;
  /// Its extension, .csv or .parquet, selects the format.
  std::filesystem::path path;
  bool may_overwrite = false;
  /// Writes CSV in which text that begins like a formula has a leading apostrophe.
  bool is_for_spreadsheet = false;
};

/// Writes the rows of one statement, and so of one table version, and returns their count. The
/// file appears under its name only once it is complete.
Result<std::uint64_t> export_table(const ExportRequest& request);

}  // namespace fenceline::transfer
