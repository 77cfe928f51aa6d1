#include "replication/cut_off_detector.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

TEST(CutOffDetector, reports_a_renewal_but_not_a_lost_or_departing_primary) {
  CutOffDetector detector;
  detector.record_heartbeat(Epoch{1});
  EXPECT_FALSE(detector.record_lease(Epoch{1}, 10, false));
  EXPECT_FALSE(detector.record_lease(Epoch{1}, 10, false));
  EXPECT_TRUE(detector.record_lease(Epoch{1}, 11, false));
  EXPECT_FALSE(detector.record_lease(Epoch{1}, 12, true));
  detector.record_heartbeat(Epoch{1});
  EXPECT_FALSE(detector.record_lease(Epoch{1}, 20, false));
}

TEST(CutOffDetector, gives_a_new_primary_time_to_connect) {
  CutOffDetector detector;
  detector.record_heartbeat(Epoch{1});
  for (std::uint64_t count = 0; count < 6; ++count)
    EXPECT_EQ(detector.record_lease(Epoch{2}, count, false), count >= 4);
}

TEST(CutOffDetector, ignores_a_primary_that_has_never_sent_a_heartbeat) {
  CutOffDetector detector;
  for (std::uint64_t count = 0; count < 6; ++count)
    EXPECT_FALSE(detector.record_lease(Epoch{1}, count, false));
}

}  // namespace
}  // namespace fenceline
