#include "catalog/block_index_probe.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_index.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentProbes = 32;
/// Reading this many row groups at once is faster than an index page and then a row group.
constexpr std::size_t kMaxUnindexedRowGroupCount = 2;

bool have_same_block(const RowGroupLocation& left, const RowGroupLocation& right) {
  return left.block == right.block;
}

}  // namespace

Task<Status> apply_block_indexes(CacheReader cache, const ColumnConstraint& constraint,
                                 std::vector<RowGroupLocation>& locations) {
  std::vector<Task<Result<std::vector<std::size_t>>>> probes;
  absl::flat_hash_map<const Block*, std::size_t> probe_indexes;
  for (const auto candidates : locations | std::views::chunk_by(have_same_block)) {
    const Block& block = *candidates.front().block;
    const bool has_selective_bounds = candidates.size() <= kMaxUnindexedRowGroupCount &&
                                      candidates.size() < block.row_groups.size();
    const auto index = std::ranges::find_if(block.indexes, [&](const BlockIndex& candidate) {
      return block.column_ids[candidate.column_position] == constraint.column;
    });
    if (has_selective_bounds || index == block.indexes.end()) continue;
    probe_indexes.emplace(&block, probes.size());
    probes.push_back(read_index_ordinals(cache, index->pages, constraint.ranges));
  }
  if (probes.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto ordinal_lists,
                      co_await await_all(std::move(probes), kMaxConcurrentProbes));
  std::erase_if(locations, [&](const RowGroupLocation& location) {
    const auto probe = probe_indexes.find(location.block.get());
    const auto ordinal =
        static_cast<std::size_t>(location.row_group - location.block->row_groups.data());
    return probe != probe_indexes.end() &&
           !std::ranges::binary_search(ordinal_lists[probe->second], ordinal);
  });
  co_return Status();
}

}  // namespace fenceline
