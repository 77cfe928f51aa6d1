#include "sql/engine/scan/scan_slots.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

constexpr TimePoint kStart;

TEST(ScanSlots, admits_queued_scans_in_the_order_of_their_statements) {
  ScanSlots slots(1);
  const auto running = slots.create_id(1);
  const auto later = slots.create_id(3);
  const auto earlier = slots.create_id(2);
  ASSERT_EQ(slots.begin_fetch(running, kStart), nullptr);
  const auto later_admission = slots.begin_fetch(later, kStart);
  const auto earlier_admission = slots.begin_fetch(earlier, kStart);
  slots.end_fetch(running, kStart);
  EXPECT_FALSE(earlier_admission->is_set());
  slots.remove_scan(running, kStart);
  EXPECT_TRUE(earlier_admission->is_set());
  EXPECT_FALSE(later_admission->is_set());
  EXPECT_EQ(slots.begin_fetch(earlier, kStart), nullptr);
}

TEST(ScanSlots, takes_the_slot_only_from_a_scan_without_a_recent_fetch) {
  ScanSlots slots(1);
  const auto idle = slots.create_id(1);
  const auto queued = slots.create_id(2);
  ASSERT_EQ(slots.begin_fetch(idle, kStart), nullptr);
  const TimePoint fetch_end = kStart + 10 * ScanSlots::kIdleTimeout;
  EXPECT_NE(slots.begin_fetch(queued, fetch_end), nullptr);
  slots.end_fetch(idle, fetch_end);
  EXPECT_NE(slots.begin_fetch(queued, fetch_end + ScanSlots::kIdleTimeout / 2), nullptr);
  const TimePoint expiry = fetch_end + ScanSlots::kIdleTimeout;
  EXPECT_EQ(slots.begin_fetch(queued, expiry), nullptr);
  EXPECT_NE(slots.begin_fetch(idle, expiry), nullptr);
}

TEST(ScanSlots, skips_a_scan_that_left_the_queue) {
  ScanSlots slots(1);
  const auto running = slots.create_id(1);
  const auto canceled = slots.create_id(2);
  const auto queued = slots.create_id(3);
  ASSERT_EQ(slots.begin_fetch(running, kStart), nullptr);
  ASSERT_NE(slots.begin_fetch(canceled, kStart), nullptr);
  const auto admission = slots.begin_fetch(queued, kStart);
  slots.remove_scan(canceled, kStart);
  EXPECT_FALSE(admission->is_set());
  slots.end_fetch(running, kStart);
  slots.remove_scan(running, kStart);
  EXPECT_TRUE(admission->is_set());
}

}  // namespace
}  // namespace fenceline
