#pragma once

#include <filesystem>

#include "common/result.h"
#include "transfer/import_options.h"
#include "transfer/object_input.h"

namespace fenceline::transfer {

struct ImportRequest {
  std::string dsn;
  /// TABLE or SCHEMA.TABLE, without quotes.
  std::string table;
  /// If not empty, the rows replace the content of this partition.
  std::string partition;
  /// Whether the files may have fewer than half as many rows as `partition`.
  bool may_shrink = false;
  /// Files, pipes, directories and `-`, or else `s3://` URLs. Their content, after decompression,
  /// is Parquet if it has Parquet's magic numbers, and otherwise CSV.
  std::vector<std::filesystem::path> paths;
  ImportOptions options;
  ObjectInputOptions objects;
  /// These two apply to `import_in_batches`. The size counts bytes of the files.
  std::size_t job_count = 8;
  std::uint64_t max_batch_size = std::uint64_t{32} << 30;
};

struct ImportSummary {
  std::uint64_t row_count = 0;
  /// The rows that the partition had.
  std::uint64_t replaced_row_count = 0;
  /// The objects that another import has loaded.
  std::size_t skipped_file_count = 0;
};

/// Loads all files in one transaction. After an error other than kCommitOutcomeUnknown the table is
/// unchanged. Objects without a `partition` go to `import_in_batches` instead.
Result<ImportSummary> import_files(const ImportRequest& request);

}  // namespace fenceline::transfer
