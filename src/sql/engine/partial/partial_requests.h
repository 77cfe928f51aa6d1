#pragma once

#include <span>
#include <string>

#include "cache/chunk_reads.h"
#include "sql/engine/partial/partial_aggregator.h"

namespace duckdb {
class DuckDB;
}

/// Both ends of PeerRequestKind::kPartialAggregate, with which a server has the owner of some row
/// groups run a `PartialPlan` on them. The request locates each column chunk, so the owner consults
/// neither a catalog nor a manifest. It reads only its own cache.
namespace fenceline {

struct PartialAnswer {
  /// For each input, whether `result` includes its rows.
  std::vector<bool> is_included;
  PartialResult result;
  /// The owner would not evaluate this plan for other row groups either.
  bool is_declined = false;
};

/// `inputs` are of one block. `constants` has an element for each column of the encoded `plan`,
/// which is empty if the block stores the column. Returns nothing if `owner` gives no usable
/// answer, and never an error.
Task<Result<std::optional<PartialAnswer>>> ask_for_partial_result(
    const CachePool& pool, MemberId owner, std::string_view plan,
    std::span<const std::optional<Value>> constants, std::vector<const ChunkRead*> inputs,
    ReadContext context);

/// Returns a proto::PartialReply, which declines if the evaluation has not ended by
/// `deadline`. Blocks on the disk. Errors: kCorruptData.
[[nodiscard]] Result<SharedBytes> compute_partial_reply(ObjectCache& cache,
                                                        duckdb::DuckDB& database,
                                                        std::string_view body, Deadline deadline);

/// Whether the memory cache should keep a result of `size` bytes, which is one of many of its
/// report.
bool should_cache_result(const MemoryTier& memory, std::size_t size);

}  // namespace fenceline
