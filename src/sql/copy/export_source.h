#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/result.h"
#include "common/task.h"
#include "schema/column_vector.h"
#include "schema/table_definition.h"

namespace fenceline {

class ObjectCache;
struct Interruption;
struct TableVersion;

/// The rows of COPY TO, in chunks whose size is bounded.
class ExportSource {
 public:
  /// Gives the rows of one chunk. It runs on the compute pool, and may outlive its source.
  using ChunkLoader = std::function<Result<std::vector<RowBatch>>()>;

  virtual ~ExportSource() = default;

  /// Returns nothing at the end.
  virtual Task<Result<std::optional<ChunkLoader>>> take_chunk() = 0;
};

/// Exports the batches of `fetch_batch`, which returns nothing at the end and after it.
std::unique_ptr<ExportSource> make_query_source(
    std::function<Task<Result<std::optional<RowBatch>>>()> fetch_batch);

/// Exports `columns` of `table` without a query plan. It reads each block with one request, and
/// adds nothing to the cache. `interruption` must outlive the source.
std::unique_ptr<ExportSource> make_table_source(ObjectCache& cache,
                                                const Interruption& interruption,
                                                std::shared_ptr<const TableVersion> table,
                                                std::vector<ColumnId> columns);

}  // namespace fenceline
