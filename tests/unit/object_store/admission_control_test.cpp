#include "object_store/admission_control.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <thread>

#include "common/concurrency.h"
#include "common/runtime.h"
#include "object_store/admitting_transport.h"
#include "object_store/upload_queue.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime = TimePoint() + 1h;
constexpr StoreQuota kOverloadQuota{
    .request_limit = 1000, .server_count = 10, .read_rate = 100, .is_overloaded = true};

/// Offers one request of each of `classes` per millisecond for 10 s, while `quota` is renewed.
/// Returns the admitted counts. Each response whose index is a multiple of `throttling_period` is
/// throttled.
std::vector<int> count_admissions(const StoreQuota& quota, const std::vector<RequestClass>& classes,
                                  int throttling_period = INT_MAX) {
  AdmissionController controller(1e6);
  std::vector<int> counts(classes.size());
  for (int step = 1; step <= 10'000; ++step) {
    const TimePoint now = kStartTime + step * 1ms;
    controller.set_quota(quota, now);
    controller.record_response(step % throttling_period == 0, now);
    for (std::size_t index = 0; index < classes.size(); ++index) {
      if (controller.admit_request(classes[index], now)) ++counts[index];
    }
  }
  return counts;
}

RC_GTEST_PROP(AdmissionController, never_schedules_more_than_the_limit_and_its_burst, ()) {
  const int limit = *rc::gen::inRange(10, 2000);
  AdmissionController controller(limit);
  TimePoint now = kStartTime;
  int admitted_count = 0;
  for (const std::uint8_t step : *rc::gen::scale(20, rc::gen::arbitrary<std::vector<uint8_t>>())) {
    now += std::chrono::microseconds(step * 10);
    const Result<Duration> wait = controller.admit_request(
        step % 2 == 0 ? RequestClass::kMetadata : RequestClass::kLookup, now);
    if (!wait) continue;
    RC_ASSERT(*wait >= 0ms && *wait <= 200ms);
    const std::chrono::duration<double> period = now + *wait - kStartTime + 1s;
    RC_ASSERT(++admitted_count <= limit * period.count());
  }
}

TEST(AdmissionController, uses_a_tenth_of_its_quota_while_half_of_the_responses_are_throttled) {
  StoreQuota quota = kOverloadQuota;
  quota.is_overloaded = false;
  EXPECT_EQ(count_admissions(quota, {RequestClass::kLookup}, 10)[0], 10'000);
  // All in the first second, in which the throttling may be transient.
  EXPECT_NEAR(count_admissions(quota, {RequestClass::kLookup}, 2)[0], 1000 + 90, 5);
}

TEST(AdmissionController, admits_log_and_uploads_during_overload) {
  const auto counts = count_admissions(
      kOverloadQuota, {RequestClass::kLookup, RequestClass::kLog, RequestClass::kUpload});
  // 100 requests/s for 10 s, a burst of 0.4 s and a wait of 100 ms.
  EXPECT_NEAR(counts[0], 1050, 2);
  EXPECT_EQ(counts[1], 10'000);
  EXPECT_EQ(counts[2], 10'000);
}

TEST(AdmissionController, prefers_metadata_to_lookups_and_lookups_to_scans) {
  for (const auto& classes : {std::vector{RequestClass::kLookup, RequestClass::kMetadata},
                              std::vector{RequestClass::kScan, RequestClass::kLookup}}) {
    const auto counts = count_admissions(kOverloadQuota, classes);
    EXPECT_LT(counts[0], 70);
    EXPECT_GT(counts[1], 1000);
  }
}

TEST(AdmissionController, gives_unused_quota_to_scans) {
  const StoreQuota quota{.request_limit = 100, .read_rate = 100};
  EXPECT_NEAR(count_admissions(quota, {RequestClass::kScan})[0], 1020, 2);
}

TEST(AdmissionController, admits_the_reads_of_a_change_before_the_first_grant) {
  AdmissionController controller(40);
  for (int count = 0; count < 200; ++count)
    std::ignore = controller.admit_request(RequestClass::kCollection, kStartTime);
  for (int count = 0; count < 20; ++count)
    EXPECT_EQ(expect_ok(controller.admit_request(RequestClass::kMetadata, kStartTime)), 0ms);
}

TEST(AdmissionController, queues_the_reads_of_the_primary_in_an_overload) {
  AdmissionController controller(1e6);
  StoreQuota quota = kOverloadQuota;
  quota.is_primary = true;
  controller.set_quota(quota, kStartTime);
  for (int count = 0; count < 439; ++count)
    expect_ok(controller.admit_request(RequestClass::kLookup, kStartTime));
  EXPECT_EQ(expect_ok(controller.admit_request(RequestClass::kLookup, kStartTime)), 4s);
}

TEST(AdmissionController, refuses_only_the_limited_user_and_names_it) {
  constexpr UserId kBulkUser{7};
  AdmissionController controller(1000);
  controller.set_quota({.request_limit = 1000, .read_rate = 100, .user_rates = {{kBulkUser, 5}}},
                       kStartTime);
  expect_ok(controller.admit_request(RequestClass::kLookup, kStartTime, 0, 0, UserId{70}));
  EXPECT_TRUE(controller.admit_hedge(kStartTime, UserId{70}));
  EXPECT_FALSE(controller.admit_hedge(kStartTime, kBulkUser));
  const auto refusal = controller.admit_request(RequestClass::kLookup, kStartTime, 0, 0, kBulkUser);
  ASSERT_EQ(get_error_code(refusal), ErrorCode::kThrottled);
  const std::string& message = refusal.error().message;
  EXPECT_EQ(insert_user_name(message, kBulkUser, "audit"),
            "user \"audit\" has exceeded its share of the store's request limit, quota=5.0 "
            "requests/s on this server; retry later, read less data that is not cached, or raise "
            "--store-request-limit");
  EXPECT_EQ(insert_user_name(message, UserId{70}, "portal"), message);
  expect_ok(controller.admit_request(RequestClass::kLookup, kStartTime + 200ms, 0, 0, kBulkUser));
}

TEST(AdmissionController, keeps_the_limit_of_a_user_for_15_seconds_without_a_primary) {
  constexpr UserId kBulkUser{7};
  AdmissionController controller(1000);
  controller.set_quota({.request_limit = 1000, .user_rates = {{kBulkUser, 5}}}, kStartTime);
  for (const auto& [delay, expected_count] : {std::pair{15s, 2}, {16s, 100}}) {
    int admitted_count = 0;
    for (int count = 0; count < 100; ++count) {
      if (controller.admit_request(RequestClass::kLookup, kStartTime + delay, 0, 0, kBulkUser))
        ++admitted_count;
    }
    EXPECT_EQ(admitted_count, expected_count);
  }
}

TEST(AdmissionController, admits_uploads_in_order_at_the_latest_rate) {
  AdmissionController controller(1000);
  controller.set_quota({.request_limit = 1000, .upload_rate = 200}, kStartTime);
  std::vector<std::uint64_t> tickets(250);
  for (std::uint64_t& ticket : tickets) ticket = controller.queue_upload(kStartTime);
  EXPECT_EQ(controller.get_upload_wait(tickets[149], kStartTime), 0ms);
  EXPECT_EQ(controller.get_upload_wait(tickets[199], kStartTime), 250ms);
  controller.set_quota({.request_limit = 1000, .upload_rate = 800}, kStartTime);
  EXPECT_EQ(controller.get_upload_wait(tickets[249], kStartTime), 125ms);
  EXPECT_EQ(expect_ok(controller.admit_request(RequestClass::kLog, kStartTime)), 0ms);
}

TEST(AdmissionController, counts_each_sent_request_once_and_refused_ones_as_demand) {
  AdmissionController controller(1e6);
  controller.measure_usage(kStartTime);
  ASSERT_TRUE(controller.admit_log_pass(kStartTime));
  ASSERT_TRUE(controller.admit_hedge(kStartTime) && controller.admit_second_hedge(kStartTime));
  controller.set_quota(kOverloadQuota, kStartTime);
  for (int count = 0; count < 1000; ++count) {
    std::ignore = controller.admit_request(RequestClass::kLookup, kStartTime, 1);
    expect_ok(controller.admit_request(RequestClass::kLog, kStartTime));
  }
  const auto [demand, activity] = controller.measure_usage(kStartTime + 100ms);
  EXPECT_EQ(activity, (StoreActivity{998, 50, 4, true}));
  EXPECT_NEAR(demand.lookups / demand.distinct_lookups, 1000.0 / 51, 0.01);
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
  AdmissionController controller(100);
  const auto transport =
      create_admitting_transport(std::make_unique<DeadlineCheckingTransport>(), controller);
  const EventLoop loop("test");
  const auto send_request = [&](RequestClass request_class) {
    const HttpRequest request{.options = {request_class, make_deadline(1s)}};
    return block_on(loop.get_executor(), transport->send_request(request));
  };
  // No token arrives before the time of the next grant.
  const TimePoint grant_time = Clock::now() + 1h;
  controller.set_quota(kOverloadQuota, grant_time);
  for (const RequestClass request_class : {RequestClass::kLookup, RequestClass::kScan}) {
    while (controller.admit_request(request_class, grant_time)) {
    }
  }
  EXPECT_EQ(get_error_code(send_request(RequestClass::kLookup)), ErrorCode::kThrottled);
  const std::jthread primary([&] {
    std::this_thread::sleep_for(1500ms);
    for (const Duration delay : {0ms, 400ms})
      controller.set_quota({.request_limit = 1000, .read_rate = 1000}, grant_time + delay);
  });
  expect_ok(send_request(RequestClass::kScan));
}

TEST(AdmittingTransport, sends_the_read_of_a_writer_before_queued_uploads) {
  AdmissionController controller(100);
  const auto transport = create_upload_queue(
      create_admitting_transport(std::make_unique<DeadlineCheckingTransport>(), controller), 1024);
  // No token arrives before that time.
  const TimePoint grant_time = Clock::now() + 1h;
  for (int count = 0; count < 1000; ++count) std::ignore = controller.queue_upload(grant_time);
  const EventLoop loop("test");
  const HttpRequest request{.method = "GET", .options = {RequestClass::kUpload}};
  expect_ok(block_on(loop.get_executor(), transport->send_request(request)));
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
  EXPECT_TRUE(controller.measure_usage(Clock::now()).activity.is_throttled);
}

}  // namespace
}  // namespace fenceline
