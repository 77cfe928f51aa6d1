#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "common/memory_budget.h"

namespace fenceline {

/// The IDs of the rows that a statement has changed, as a sparse bitmap. DISTINCT would hold all
/// new rows in memory.
class ChangedRowSet {
 public:
  /// Returns false if `row_id` is already in the set. Errors: kOutOfMemory.
  Result<bool> insert_row(std::int64_t row_id) {
    const auto id = static_cast<std::uint64_t>(row_id);
    auto& word = words_[id / kWordBitCount];
    if (word.test(id % kWordBitCount)) return false;
    word.set(id % kWordBitCount);
    RETURN_IF_ERROR(memory_.resize(words_.capacity() * sizeof(decltype(words_)::value_type)));
    return true;
  }

 private:
  static constexpr std::size_t kWordBitCount = 64;

  absl::flat_hash_map<std::uint64_t, std::bitset<kWordBitCount>> words_;
  MemoryReservation memory_{"the IDs of changed rows"};
};

}  // namespace fenceline
