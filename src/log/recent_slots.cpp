#include "log/recent_slots.h"

#include "common/assertion.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxSlotCount = 256;
/// The last slot is kept whatever its size.
constexpr std::size_t kMaxByteCount = 4 << 20;

}  // namespace

void RecentSlots::add_slot(SlotIndex index, const SharedBytes& bytes) {
  FENCELINE_ASSERT(index >= next_index_);
  if (index != next_index_) *this = {};
  next_index_ = index + 1;
  byte_count_ += slots_.emplace_back(bytes).size();
  while (slots_.size() > kMaxSlotCount || (byte_count_ > kMaxByteCount && slots_.size() > 1)) {
    byte_count_ -= slots_.front().size();
    slots_.pop_front();
  }
}

std::vector<SharedBytes> RecentSlots::get_slots(SlotIndex first_index) const {
  if (first_index >= next_index_ || next_index_ - first_index > slots_.size()) return {};
  return {slots_.end() - static_cast<std::ptrdiff_t>(next_index_ - first_index), slots_.end()};
}

}  // namespace fenceline
