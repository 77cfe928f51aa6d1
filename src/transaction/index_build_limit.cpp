#include "transaction/index_build_limit.h"

#include <algorithm>

#include "common/memory_budget.h"

namespace fenceline {
namespace {

/// A buffered entry, and its copy in the encoder of a shard.
constexpr std::uint64_t kEntrySize = 80;
/// `IndexWriter` writes a segment before one index takes more.
constexpr std::uint64_t kMaxIndexBufferSize = 80 << 20;
/// A smaller build never waits for another one.
constexpr std::uint64_t kMinQueuedSize = 4 << 20;

std::size_t estimate_buffer_size(std::uint64_t entry_count) {
  return std::clamp(entry_count * kEntrySize, kEntrySize, kMaxIndexBufferSize);
}

std::size_t get_total_buffer_limit() { return get_memory_budget() / 2; }

}  // namespace

Task<Result<std::optional<AsyncSemaphore::Permit>>> acquire_index_build_permit(
    std::size_t index_count, std::uint64_t entry_count, const Interruption& interruption) {
  static auto& builds = *new AsyncSemaphore(get_total_buffer_limit());
  const std::size_t size = index_count * estimate_buffer_size(entry_count);
  if (size < kMinQueuedSize) co_return std::nullopt;
  co_return co_await builds.acquire_permit(size, interruption);
}

std::size_t get_max_built_index_count(std::uint64_t entry_count) {
  return std::max<std::size_t>(get_total_buffer_limit() / estimate_buffer_size(entry_count), 1);
}

}  // namespace fenceline
