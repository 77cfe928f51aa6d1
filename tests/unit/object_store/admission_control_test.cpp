#include "object_store/admission_control.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>

#include "common/concurrency.h"
#include "common/runtime.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime = TimePoint() + 1h;
constexpr double kTolerance = 1e-6;

/// Offers one request of each of `classes` per millisecond for 10 s. Returns the admitted counts.
std::vector<int> count_admissions(AdmissionController& controller,
                                  const std::vector<RequestClass>& classes) {
  std::vector<int> counts(classes.size());
  for (TimePoint now = kStartTime; now < kStartTime + 10s; now += 1ms) {
    for (std::size_t index = 0; index < classes.size(); ++index) {
      if (controller.admit_request(classes[index], now)) ++counts[index];
    }
  }
  return counts;
}

RC_GTEST_PROP(DivideRequestLimit, is_max_min_fair_and_keeps_reserve, ()) {
  const auto integers = *rc::gen::nonEmpty(
      rc::gen::container<std::vector<int>>(rc::gen::inRange(0, *rc::gen::element(5, 100, 5000))));
  const std::vector<double> demands(integers.begin(), integers.end());
  const int reserved_usage = *rc::gen::element(0, 100, 300, 5000);
  std::vector<StoreUsage> usages;
  for (const double demand : demands) usages.push_back({.demand = demand});
  usages.back().reserved_usage = reserved_usage;
  std::vector<double> quotas;
  for (const StoreQuota& quota : divide_request_limit(1000, usages)) quotas.push_back(quota.rate);
  const double read_limit = std::clamp(950 - reserved_usage, 500, 850);
  RC_ASSERT(std::abs(std::reduce(quotas.begin(), quotas.end()) - read_limit) < kTolerance);
  for (std::size_t index = 0; index < demands.size(); ++index) {
    RC_ASSERT(quotas[index] + kTolerance >= std::min(demands[index], std::ranges::max(quotas)));
  }
}

RC_GTEST_PROP(AdmissionController, never_schedules_more_than_quota_and_burst, ()) {
  const int quota = *rc::gen::inRange(1, 2000);
  AdmissionController controller(quota);
  TimePoint now = kStartTime;
  int admitted_count = 0;
  for (const std::uint8_t step : *rc::gen::scale(20, rc::gen::arbitrary<std::vector<uint8_t>>())) {
    now += std::chrono::microseconds(step * 10);
    const Result<Duration> wait =
        controller.admit_request(static_cast<RequestClass>(2 + step % 5), now);
    if (!wait) continue;
    RC_ASSERT(*wait >= 0ms && *wait <= 200ms);
    const std::chrono::duration<double> period = now + *wait - kStartTime + 1s;
    RC_ASSERT(admitted_count++ <= quota * period.count() + 1);
  }
}

TEST(AdmissionController, uses_a_tenth_of_its_quota_while_half_of_the_responses_are_throttled) {
  // Every response of 200 whose index is a multiple of a period is throttled.
  const auto count_lookups = [](const std::vector<int>& throttling_periods) {
    AdmissionController controller(100);
    for (const int period : throttling_periods) {
      for (int index = 0; index < 200; ++index) controller.record_response(index % period == 0);
    }
    controller.set_quota({.rate = 100, .burst_size = 100});
    return count_admissions(controller, {RequestClass::kLookup})[0];
  };
  EXPECT_NEAR(count_lookups({10}), 1110, 2);
  EXPECT_NEAR(count_lookups({2}), 201, 2);
  EXPECT_NEAR(count_lookups({2, 10}), 1110, 2);
}

TEST(AdmissionController, admits_log_and_uploads_during_overload) {
  AdmissionController controller(100);
  const auto counts = count_admissions(
      controller, {RequestClass::kLookup, RequestClass::kLog, RequestClass::kUpload});
  // 100 requests/s for 10 s, a burst of 1 s and a wait of 100 ms.
  EXPECT_NEAR(counts[0], 1110, 2);
  EXPECT_EQ(counts[1], 10'000);
  EXPECT_EQ(counts[2], 10'000);
}

TEST(AdmissionController, prefers_metadata_to_lookups_and_lookups_to_scans) {
  for (const auto& classes : {std::vector{RequestClass::kLookup, RequestClass::kMetadata},
                              std::vector{RequestClass::kScan, RequestClass::kLookup}}) {
    AdmissionController controller(100);
    const auto counts = count_admissions(controller, classes);
    EXPECT_LT(counts[0], 70);
    EXPECT_GT(counts[1], 1000);
  }
}

TEST(AdmissionController, gives_unused_quota_to_scans) {
  AdmissionController controller(1);
  controller.set_quota({100, 100});
  EXPECT_NEAR(count_admissions(controller, {RequestClass::kScan})[0], 1025, 2);
}

TEST(AdmissionController, gives_a_low_rate_to_scans_before_a_large_burst_has_accumulated) {
  AdmissionController controller(1);
  ASSERT_TRUE(controller.admit_request(RequestClass::kLookup, kStartTime));
  controller.set_quota({.rate = 4, .burst_size = 120});
  // 10 s of the rate, less the reserve of 1 s for lookups.
  EXPECT_NEAR(count_admissions(controller, {RequestClass::kScan})[0], 36, 1);
}

TEST(AdmissionController, counts_refused_requests_as_demand) {
  AdmissionController controller(100);
  controller.measure_usage(kStartTime);
  count_admissions(controller, {RequestClass::kLookup});
  EXPECT_NEAR(controller.measure_usage(kStartTime + 10s).demand, 1000, 1);
}

TEST(AdmissionController, reserves_collection_and_metadata_during_overload) {
  AdmissionController controller(1);
  controller.set_quota({.rate = 100, .burst_size = 100, .reserve_rate = 20});
  controller.measure_usage(kStartTime);
  const auto counts = count_admissions(
      controller, {RequestClass::kLookup, RequestClass::kMetadata, RequestClass::kCollection});
  EXPECT_GE(counts[2], 219);
  EXPECT_NEAR(counts[0] + counts[1] + counts[2], 1120 + 2 * 220, 3);
  EXPECT_NEAR(controller.measure_usage(kStartTime + 10s).reserved_usage, 44, 1);
}

struct ClusterCounts {
  int offered_count = 0;
  int admitted_count = 0;
  int delayed_count = 0;
};

/// Offers Poisson arrivals to the first `busy_count` of 200 servers, which share 3,500 requests/s.
/// A quota takes effect 100 ms after the demand was measured. Counts the last 20 of 25 s.
ClusterCounts simulate_cluster(double total_rate, std::size_t busy_count) {
  std::deque<AdmissionController> servers;
  while (servers.size() < 200) servers.emplace_back(15);
  std::mt19937 random;
  std::poisson_distribution<int> arrivals(total_rate / 1000);
  std::vector<StoreUsage> usages(servers.size());
  ClusterCounts counts;
  for (int step = 0; step < 25'000; ++step) {
    const TimePoint now = kStartTime + step * 1ms;
    if (step == 5000) counts = {};
    if (step % 100 == 0) {
      const std::vector<StoreQuota> quotas = divide_request_limit(3500, usages);
      for (std::size_t index = 0; index < servers.size(); ++index) {
        servers[index].set_quota(quotas[index]);
        usages[index] = servers[index].measure_usage(now);
      }
    }
    for (int count = arrivals(random); count > 0; --count) {
      const auto wait = servers[random() % busy_count].admit_request(RequestClass::kLookup, now);
      ++counts.offered_count;
      counts.admitted_count += wait.has_value();
      counts.delayed_count += wait && *wait > 0ms;
    }
  }
  return counts;
}

TEST(ClusterAdmission, delays_no_read_of_200_servers_at_90_percent_of_read_limit) {
  for (const std::size_t busy_count : {200, 40}) {
    const ClusterCounts counts = simulate_cluster(busy_count == 200 ? 2700 : 2000, busy_count);
    EXPECT_EQ(counts.admitted_count, counts.offered_count);
    EXPECT_LT(counts.delayed_count, counts.offered_count / 1000);
  }
}

TEST(ClusterAdmission, uses_but_does_not_exceed_read_limit_at_twice_the_load) {
  for (const std::size_t busy_count : {200, 1}) {
    EXPECT_NEAR(simulate_cluster(6000, busy_count).admitted_count, 20 * 2975, 600);
  }
}

/// Answers 200 unless the deadline has expired.
class DeadlineCheckingTransport final : public HttpTransport {
  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    if (Clock::now() > request.options.deadline) {
      co_return make_error(ErrorCode::kTimeout, "the deadline has expired");
    }
    co_return HttpResponse{.status = 200};
  }
};

TEST(AdmittingTransport, refuses_lookup_and_delays_scan_beyond_its_deadline) {
  AdmissionController controller(1);
  const auto transport =
      create_admitting_transport(std::make_unique<DeadlineCheckingTransport>(), controller);
  const EventLoop loop("test");
  const auto send_request = [&](RequestClass request_class) {
    const HttpRequest request{.options = {request_class, make_deadline(1s)}};
    return block_on(loop.get_executor(), transport->send_request(request));
  };
  expect_ok(controller.admit_request(RequestClass::kLookup, Clock::now() + 500ms));
  EXPECT_EQ(get_error_code(send_request(RequestClass::kLookup)), ErrorCode::kThrottled);
  expect_ok(send_request(RequestClass::kScan));
}

class KmsThrottlingTransport final : public HttpTransport {
  Task<Result<HttpResponse>> send_request(const HttpRequest&) override {
    const SharedBytes body(std::string("<Error><Code>KMS.ThrottlingException</Code></Error>"));
    co_return HttpResponse{.status = 400, .body = body};
  }
};

TEST(AdmittingTransport, reports_throttling_with_status_400) {
  AdmissionController controller(100);
  const auto transport =
      create_admitting_transport(std::make_unique<KmsThrottlingTransport>(), controller);
  const EventLoop loop("test");
  const HttpRequest request{.options = {RequestClass::kLookup, kNoDeadline}};
  expect_ok(block_on(loop.get_executor(), transport->send_request(request)));
  EXPECT_TRUE(controller.measure_usage(Clock::now()).is_throttled);
}

}  // namespace
}  // namespace fenceline
