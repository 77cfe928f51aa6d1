#pragma once

#include <span>
#include <string>

#include "bench/job_plan.h"
#include "common/result.h"

// What a run needs in order to reuse loaded data is kept in the database: the dataset's parameters
// and the partitions that earlier runs may have changed. These functions block.

namespace fenceline::bench {

/// Call before a load, so that an interrupted one leaves no usable dataset.
[[nodiscard]] Status delete_dataset_parameters(const std::string& dsn);
/// Call after a load.
[[nodiscard]] Status store_dataset_parameters(const std::string& dsn,
                                              const DatasetParameters& parameters);
[[nodiscard]] Result<DatasetParameters> fetch_dataset_parameters(const std::string& dsn);

/// Call before any of `sequences` is executed.
[[nodiscard]] Status store_changed_partitions(const std::string& dsn,
                                              std::span<const ChangeSequence> sequences);
/// Reads the generation of each partition that a run may have changed.
[[nodiscard]] Result<DatabaseState> fetch_database_state(const std::string& dsn,
                                                         const Dataset& dataset);

/// The flag says whether the tables may hold corrections of a run.
[[nodiscard]] Status store_correction_flag(const std::string& dsn, bool has_corrections);
[[nodiscard]] Result<bool> fetch_correction_flag(const std::string& dsn);

}  // namespace fenceline::bench
