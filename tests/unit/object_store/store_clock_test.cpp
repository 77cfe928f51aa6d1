#include "object_store/store_clock.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

TEST(StoreClock, bounds_the_time_by_a_recent_date) {
  const TimePoint start;
  StoreClock clock;
  for (const char* date : {"", "yesterday", "infinite-future"})
    clock.record_date(date, start, start);
  EXPECT_FALSE(clock.find_time(start));
  clock.record_date("Sun, 06 Nov 1994 08:49:37 GMT", start, start + 100ms);
  const absl::Time date = absl::FromUnixSeconds(784'111'777);
  const StoreTime time = clock.find_time(start + 300ms).value();
  EXPECT_EQ(time.earliest, date + absl::Milliseconds(200));
  EXPECT_EQ(time.latest, date + absl::Milliseconds(1300));
  EXPECT_FALSE(clock.find_time(start + 3s));
}

}  // namespace
}  // namespace fenceline
