#pragma once

#include <filesystem>

#include "bench/options.h"
#include "bench/samples.h"

namespace fenceline::bench {

inline constexpr ErrorCode kWrongAnswerCode = ErrorCode::kDataException;

/// Generates the archive in the new local cluster in `cluster_directory`, and measures cold
/// lookups, a replica's memory, changes and the start of an empty replica. Returns the report. A
/// wrong answer is an error with `kWrongAnswerCode`.
[[nodiscard]] Result<Json> run_archive_benchmark(const std::filesystem::path& cluster_directory,
                                                 const BenchmarkOptions& options);

}  // namespace fenceline::bench
