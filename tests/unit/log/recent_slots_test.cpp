#include "log/recent_slots.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

TEST(RecentSlots, returns_only_a_complete_suffix) {
  RecentSlots slots;
  for (const SlotIndex index : {3U, 7U, 8U})
    slots.add_slot(index, SharedBytes(std::to_string(index)));
  EXPECT_TRUE(slots.get_slots(3).empty());
  EXPECT_TRUE(slots.get_slots(6).empty());
  EXPECT_TRUE(slots.get_slots(9).empty());
  ASSERT_EQ(slots.get_slots(7).size(), 2U);
  EXPECT_EQ(slots.get_slots(8).at(0).get_view(), "8");
}

TEST(RecentSlots, keeps_only_the_last_slot_if_that_exceeds_the_size_limit) {
  RecentSlots slots;
  slots.add_slot(0, SharedBytes(std::string("small")));
  slots.add_slot(1, SharedBytes(std::string(8 << 20, 'x')));
  EXPECT_TRUE(slots.get_slots(0).empty());
  EXPECT_EQ(slots.get_slots(1).size(), 1U);
}

}  // namespace
}  // namespace fenceline
