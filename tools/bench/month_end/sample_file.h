#pragma once

#include <filesystem>
#include <ostream>
#include <span>

#include "bench/run_record.h"

// A sample file has every wait of one client of a `month-end` run, so that the percentiles of all
// clients together are exact. Only the same build of this program can read it.

namespace fenceline::bench {

/// `report` is that client's, with its `seed` and `client_index`.
[[nodiscard]] Status write_sample_file(std::ostream& output, const RunRecord& record,
                                       const Json& report);

/// Returns the report of client 0, with the lookups and the answers of all clients, and the member
/// `clients`. Errors: kInvalidParameterValue unless `paths` has one file of each client of one run.
[[nodiscard]] Result<Json> merge_sample_files(std::span<const std::filesystem::path> paths);

}  // namespace fenceline::bench
