#pragma once

#include <memory>
#include <optional>
#include <span>

#include "catalog/table_version.h"
#include "sql/lookup/lookup_query.h"

namespace fenceline::lookup {

struct LookupResult {
  /// Absent if there are no rows.
  std::optional<RowBatch> rows;
  /// What remained after pruning, and was read.
  std::size_t partition_count = 0;
  std::size_t row_group_count = 0;
};

/// Computes the whole result on the calling thread. Returns nothing if the execution needs the
/// general engine: it would read too much, or a value is outside what the lookup path represents.
Task<Result<std::optional<LookupResult>>> execute_lookup(const LookupQuery& query,
                                                         ObjectCache& cache,
                                                         std::shared_ptr<const TableVersion> table,
                                                         std::span<const Value> parameters,
                                                         const FormatOptions& options);

}  // namespace fenceline::lookup
