#pragma once

#include <deque>
#include <vector>

#include "log/log_format.h"

namespace fenceline {

/// The last consecutive slots that a server applied, within a bounded count and size.
class RecentSlots {
 public:
  /// `index` exceeds that of every earlier call.
  void add_slot(SlotIndex index, const SharedBytes& bytes);
  /// Returns the slots from `first_index` on, or none if that one is absent.
  std::vector<SharedBytes> get_slots(SlotIndex first_index) const;

 private:
  std::deque<SharedBytes> slots_;
  SlotIndex next_index_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace fenceline
