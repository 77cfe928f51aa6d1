#pragma once

#include <filesystem>

#include "common/result.h"
#include "transfer/import_options.h"

namespace fenceline::transfer {

struct ImportRequest {
  std::string dsn;
  /// TABLE or SCHEMA.TABLE, without quotes.
  std::string table;
  /// If not empty, the rows replace the content of this partition.
  std::string partition;
  /// Regular files. One that starts with Parquet's magic number is Parquet; any other is CSV.
  std::vector<std::filesystem::path> paths;
  ImportOptions options;
};

/// Loads all files in one transaction, and returns the row count. After an error other than
/// kCommitOutcomeUnknown the table is unchanged.
Result<std::uint64_t> import_files(const ImportRequest& request);

}  // namespace fenceline::transfer
