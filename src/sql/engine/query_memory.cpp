#include "sql/engine/query_memory.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <duckdb/common/allocator.hpp>
#include <duckdb/main/config.hpp>

#include "common/memory_budget.h"

namespace fenceline {
namespace {

using duckdb::Allocator;
using duckdb::data_ptr_t;
using duckdb::idx_t;
using duckdb::PrivateAllocatorData;

constexpr std::size_t kSmallStatementSize = 512 << 10;
constexpr std::size_t kMinPurgeSize = 64 << 20;

thread_local std::size_t small_statement_allowance = 0;

/// Counts `size` bytes as allocated, unless `allocate` throws.
data_ptr_t allocate_within_limit(std::size_t size, auto allocate) {
  const bool is_small = size <= small_statement_allowance;
  small_statement_allowance = is_small ? small_statement_allowance - size : 0;
  const Status status = reserve_memory(
      size, is_small ? MemoryPriority::kSmall : MemoryPriority::kNormal, "a running statement");
  if (!status) throw duckdb::OutOfMemoryException(status.error().message);
  absl::Cleanup release = [size] { release_memory(size); };
  data_ptr_t pointer = allocate();
  if (pointer != nullptr) std::move(release).Cancel();
  return pointer;
}

/// DuckDB's jemalloc keeps freed memory resident in each of its arenas, in total several times the
/// budget. This returns it to the system whenever a quarter of the budget has been freed.
void release_allocation(std::size_t size) {
  static std::atomic<std::size_t> freed_size;
  release_memory(size);
  const std::size_t threshold = std::max(get_memory_budget() / 4, kMinPurgeSize);
  if ((freed_size += size) >= threshold && freed_size.exchange(0) >= threshold)
    Allocator::FlushAll();
}

duckdb::unique_ptr<Allocator> make_limited_allocator() {
  return duckdb::make_uniq<Allocator>(
      [](PrivateAllocatorData* data, idx_t size) {
        return allocate_within_limit(size, [&] { return Allocator::DefaultAllocate(data, size); });
      },
      [](PrivateAllocatorData* data, data_ptr_t pointer, idx_t size) {
        Allocator::DefaultFree(data, pointer, size);
        release_allocation(size);
      },
      [](PrivateAllocatorData* data, data_ptr_t pointer, idx_t old_size, idx_t size) {
        data_ptr_t result = allocate_within_limit(
            size, [&] { return Allocator::DefaultReallocate(data, pointer, old_size, size); });
        if (result != nullptr) release_allocation(old_size);
        return result;
      },
      nullptr);
}

}  // namespace

void limit_query_memory(duckdb::DBConfig& config) {
  // Earlier allocations still refer to the allocator that is replaced.
  static const duckdb::shared_ptr<Allocator> kOriginalAllocator =
      std::exchange(Allocator::DefaultAllocatorReference(),
                    duckdb::shared_ptr<Allocator>(make_limited_allocator()));
  config.allocator = make_limited_allocator();
  config.options.maximum_memory = std::min(get_memory_budget(), std::size_t{1} << 60);
}

void grant_small_statement_allowance() { small_statement_allowance = kSmallStatementSize; }

}  // namespace fenceline
