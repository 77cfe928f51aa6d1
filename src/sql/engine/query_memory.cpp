#include "sql/engine/query_memory.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <atomic>
#include <duckdb/common/allocator.hpp>
#include <duckdb/main/config.hpp>
#include <optional>

namespace fenceline {
namespace {

using duckdb::Allocator;
using duckdb::data_ptr_t;
using duckdb::idx_t;
using duckdb::PrivateAllocatorData;

constexpr std::size_t kMinLargeValueSize = std::size_t{1} << 20;
constexpr std::size_t kMaxPlanningSize = std::size_t{256} << 20;

std::atomic<std::size_t> memory_limit;
std::atomic<std::size_t> allocated_size;
/// Has a value while this thread plans a statement.
thread_local std::optional<std::size_t> planning_size;

/// Counts `size` bytes as allocated, unless `allocate` throws.
data_ptr_t allocate_within_limit(std::size_t size, auto allocate) {
  if (planning_size && size >= kMinLargeValueSize && (*planning_size += size) > kMaxPlanningSize) {
    throw duckdb::OutOfMemoryException(
        fmt::format("the constants of the statement exceed {} bytes", kMaxPlanningSize));
  }
  const std::size_t total_size = allocated_size += size;
  absl::Cleanup release = [size] { allocated_size -= size; };
  if (total_size > memory_limit) {
    throw duckdb::OutOfMemoryException(
        fmt::format("cannot allocate {} bytes: running statements would exceed query_memory={}",
                    size, memory_limit.load()));
  }
  data_ptr_t pointer = allocate();
  if (pointer != nullptr) std::move(release).Cancel();
  return pointer;
}

duckdb::unique_ptr<Allocator> make_limited_allocator() {
  return duckdb::make_uniq<Allocator>(
      [](PrivateAllocatorData* data, idx_t size) {
        return allocate_within_limit(size, [&] { return Allocator::DefaultAllocate(data, size); });
      },
      [](PrivateAllocatorData* data, data_ptr_t pointer, idx_t size) {
        Allocator::DefaultFree(data, pointer, size);
        allocated_size -= size;
      },
      [](PrivateAllocatorData* data, data_ptr_t pointer, idx_t old_size, idx_t size) {
        data_ptr_t result = allocate_within_limit(
            size, [&] { return Allocator::DefaultReallocate(data, pointer, old_size, size); });
        if (result != nullptr) allocated_size -= old_size;
        return result;
      },
      nullptr);
}

}  // namespace

void limit_query_memory(duckdb::DBConfig& config, std::size_t limit) {
  memory_limit = limit;
  // Earlier allocations still refer to the allocator that is replaced.
  static const duckdb::shared_ptr<Allocator> kOriginalAllocator =
      std::exchange(Allocator::DefaultAllocatorReference(),
                    duckdb::shared_ptr<Allocator>(make_limited_allocator()));
  config.allocator = make_limited_allocator();
  config.options.maximum_memory = limit;
}

PlanningMemoryGuard::PlanningMemoryGuard() { planning_size = 0; }

PlanningMemoryGuard::~PlanningMemoryGuard() { planning_size.reset(); }

}  // namespace fenceline
