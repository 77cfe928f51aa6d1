#include "sql/engine/query_memory.h"

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <duckdb/common/allocator.hpp>
#include <duckdb/main/config.hpp>

#include "common/allocation_guard.h"
#include "common/memory_account.h"

namespace fenceline {
namespace {

using duckdb::Allocator;
using duckdb::data_ptr_t;
using duckdb::idx_t;
using duckdb::PrivateAllocatorData;

/// Precedes each allocation, because any thread may free it.
struct alignas(std::max_align_t) AllocationHeader {
  /// Null if it is charged to no account.
  std::shared_ptr<MemoryAccount> account;
  /// After a refused reallocation, DuckDB may free a block with the size that it had requested.
  std::size_t size = 0;
};

Status reserve_allocation(const std::shared_ptr<MemoryAccount>& account, std::size_t size) {
  constexpr std::string_view kPurpose = "a running statement";
  // DuckDB's destructors allocate vectors, and an exception there would end the process.
  constexpr std::size_t kMaxVectorSize = 64 << 10;
  if (!account) {
    return reserve_memory(
        size, size > kMaxVectorSize ? MemoryPriority::kNormal : MemoryPriority::kOverdraft,
        kPurpose);
  }
  if (size > kMaxVectorSize) return account->reserve(size, MemoryPriority::kNormal, kPurpose);
  account->reserve_or_overdraw(size, kPurpose);
  return {};
}

void release_allocation(const std::shared_ptr<MemoryAccount>& account, std::size_t size) {
  account ? account->release(size, MemoryPriority::kNormal) : release_memory(size);
}

data_ptr_t allocate_data(PrivateAllocatorData*, idx_t size) {
  std::shared_ptr<MemoryAccount> account = MemoryAccountScope::get_current_account();
  const Status status = reserve_allocation(account, size);
  if (!status) throw duckdb::OutOfMemoryException(status.error().message);
  // DuckDB's default is malloc. A guard must not count these bytes a second time.
  const UnguardedScope scope;
  auto* header =
      static_cast<data_ptr_t>(operator new(sizeof(AllocationHeader) + size, std::nothrow));
  if (header == nullptr) {
    release_allocation(account, size);
    return nullptr;
  }
  new (header) AllocationHeader{std::move(account), size};
  return header + sizeof(AllocationHeader);
}

AllocationHeader* get_header(data_ptr_t pointer) {
  return std::launder(reinterpret_cast<AllocationHeader*>(pointer - sizeof(AllocationHeader)));
}

void free_data(PrivateAllocatorData*, data_ptr_t pointer, idx_t) {
  AllocationHeader* const header = get_header(pointer);
  release_allocation(header->account, header->size);
  std::destroy_at(header);
  const UnguardedScope scope;
  operator delete(header);
}

data_ptr_t reallocate_data(PrivateAllocatorData* data, data_ptr_t pointer, idx_t old_size,
                           idx_t size) {
  data_ptr_t result = allocate_data(data, size);
  if (result == nullptr) return nullptr;
  std::memcpy(result, pointer, std::min(get_header(pointer)->size, size));
  free_data(data, pointer, old_size);
  return result;
}

duckdb::unique_ptr<Allocator> make_limited_allocator() {
  return duckdb::make_uniq<Allocator>(allocate_data, free_data, reallocate_data, nullptr);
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

}  // namespace fenceline
