#include "object_store/statement_counts.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <mutex>

namespace fenceline {
namespace {

/// Each thread uses one shard, so statements do not contend for a mutex or a cache line.
struct alignas(128) CountShard {
  std::mutex mutex;
  absl::flat_hash_map<UserId, double> counts;
};

std::array<CountShard, 64> count_shards;
std::atomic<std::size_t> next_shard_index = 0;

}  // namespace

void count_answered_statement(UserId user) {
  thread_local CountShard& shard = count_shards[next_shard_index++ % count_shards.size()];
  const std::scoped_lock lock(shard.mutex);
  ++shard.counts[user];
}

UserStatementCounts take_statement_counts() {
  UserStatementCounts total;
  for (CountShard& shard : count_shards) {
    const std::scoped_lock lock(shard.mutex);
    for (const auto& [user, count] : shard.counts) total[user] += count;
    shard.counts.clear();
  }
  return total;
}

}  // namespace fenceline
