#include <gtest/gtest.h>

#include "object_store/admission_control.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

struct AdmittedCounts {
  int lookup_count = 0;
  int hedge_count = 0;
  int fill_count = 0;
};

/// Offers 10 s of requests to a server whose quota of 50 lookups and 50 hedges is never updated.
AdmittedCounts offer_requests(int lookup_rate, std::uint64_t fill_size) {
  AdmissionController controller(1);
  controller.set_quota(
      {.rate = 50, .burst_size = 20, .secondary_rates = {.hedge = 50}, .is_saturated = true});
  AdmittedCounts counts;
  for (int index = 0; index < 10 * lookup_rate; ++index) {
    const TimePoint now = TimePoint(1h) + Duration(1s) * index / lookup_rate;
    if (fill_size > 0 && index % (lookup_rate / 20) == 0 &&
        controller.admit_request(RequestClass::kFill, now, 0, fill_size))
      ++counts.fill_count;
    if (!controller.admit_request(RequestClass::kLookup, now)) continue;
    ++counts.lookup_count;
    if (controller.admit_hedge(now)) ++counts.hedge_count;
  }
  return counts;
}

TEST(QuotaShortage, gives_the_quota_of_hedges_to_lookups_that_need_it) {
  EXPECT_EQ(offer_requests(40, 0).hedge_count, 400);
  const AdmittedCounts counts = offer_requests(90, 0);
  EXPECT_EQ(counts.lookup_count, 900);
  EXPECT_LE(counts.lookup_count + counts.hedge_count, 1030);
}

TEST(QuotaShortage, gives_it_to_the_fill_of_blocks_before_the_lookups) {
  const AdmittedCounts counts = offer_requests(200, 4 << 20);
  EXPECT_GE(counts.fill_count, 190);
  EXPECT_LE(counts.lookup_count + counts.hedge_count + counts.fill_count, 1040);
  EXPECT_LT(offer_requests(200, 16 << 10).fill_count, 5);
}

}  // namespace
}  // namespace fenceline
