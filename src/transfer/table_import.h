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
  /// Whether the files may have fewer than half as many rows as `partition`.
  bool may_shrink = false;
  /// Files, pipes, directories, or `-`. Their content, after decompression, is Parquet if it has
  /// Parquet's magic numbers, and otherwise CSV.
  std::vector<std::filesystem::path> paths;
  ImportOptions options;
};

struct ImportSummary {
  std::uint64_t row_count = 0;
  /// The rows that the partition had.
  std::uint64_t replaced_row_count = 0;
};

/// Loads all files in one transaction. After an error other than kCommitOutcomeUnknown the table is
/// unchanged.
Result<ImportSummary> import_files(const ImportRequest& request);

}  // namespace fenceline::transfer
