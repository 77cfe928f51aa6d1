#include "object_store/hedging_transport.h"

#include <gtest/gtest.h>

#include "common/concurrency.h"
#include "common/event.h"
#include "common/runtime.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// A status that stands for an attempt without a response.
constexpr long kStalled = 0;

/// Gives the attempts the `statuses` in rotation.
class ScriptedTransport final : public HttpTransport {
 public:
  ScriptedTransport(std::vector<long> statuses, std::size_t& attempt_count)
      : statuses_(std::move(statuses)), attempt_count_(attempt_count) {}

  Task<Result<HttpResponse>> send_request(const HttpRequest&) override {
    const long status = statuses_[attempt_count_++ % statuses_.size()];
    co_await sleep_for(status == kStalled ? 1h : 0h);
    co_return HttpResponse{.status = status};
  }

 private:
  std::vector<long> statuses_;
  std::size_t& attempt_count_;
};

class HedgingTransportTest : public testing::Test {
 protected:
  /// Returns the status of the last of `count` requests.
  long send_requests(HedgingOptions options, std::vector<long> statuses, int count = 1,
                     RequestClass request_class = RequestClass::kLookup) {
    attempt_count_ = 0;
    options.is_adaptive = is_adaptive_;
    const auto transport = create_hedging_transport(
        std::make_unique<ScriptedTransport>(std::move(statuses), attempt_count_), controller_,
        options);
    const EventLoop loop("test");
    const HttpRequest request{.method = "GET", .options = {request_class}};
    long status = 0;
    for (int index = 0; index < count; ++index) {
      status = expect_ok(block_on(loop.get_executor(), transport->send_request(request))).status;
    }
    return status;
  }

  /// No token is added before the time of the grant, which is in the future.
  void grant_tokens(double token_count, bool is_overloaded = false) {
    controller_.set_quota({.request_limit = token_count * 2.5, .is_overloaded = is_overloaded},
                          Clock::now() + 1h);
  }

  AdmissionController controller_{1'000'000};
  std::size_t attempt_count_ = 0;
  bool is_adaptive_ = false;
};

TEST_F(HedgingTransportTest, returns_first_success_and_fails_only_if_both_attempts_fail) {
  EXPECT_EQ(send_requests({1}, {kStalled, 206}), 206);
  EXPECT_EQ(send_requests({1, 1ms}, {kStalled, 206}), 206);
  EXPECT_EQ(send_requests({1}, {206, kStalled}), 206);
  EXPECT_EQ(send_requests({1}, {503, 206}), 206);
  EXPECT_EQ(send_requests({1}, {503, 503}), 503);
}

TEST_F(HedgingTransportTest, sends_a_second_duplicate_only_from_the_upper_half_of_the_burst) {
  EXPECT_EQ(send_requests({2}, {kStalled, 503, 206}), 206);
  grant_tokens(100);
  send_requests({2}, {206}, 40);
  EXPECT_EQ(attempt_count_, 40 + 40 + 25);
}

TEST_F(HedgingTransportTest, duplicates_only_its_share_of_pending_lookups) {
  send_requests({0.25}, {206}, 100);
  EXPECT_EQ(attempt_count_, 125);
  send_requests({1, 1h}, {206}, 100);
  EXPECT_EQ(attempt_count_, 100);
  send_requests({1}, {206}, 100, RequestClass::kScan);
  EXPECT_EQ(attempt_count_, 100);
}

TEST_F(HedgingTransportTest, duplicates_no_read_of_a_fast_store) {
  is_adaptive_ = true;
  send_requests({}, {206}, 200);
  EXPECT_EQ(attempt_count_, 200);
}

TEST_F(HedgingTransportTest, sends_no_duplicate_beyond_the_quota_or_in_an_overload) {
  grant_tokens(40, true);
  send_requests({1}, {206}, 100);
  EXPECT_EQ(attempt_count_, 100);
  grant_tokens(40);
  send_requests({1}, {206}, 100);
  EXPECT_EQ(attempt_count_, 140);
}

}  // namespace
}  // namespace fenceline
