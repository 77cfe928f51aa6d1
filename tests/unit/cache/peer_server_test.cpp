#include "cache/peer_server.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

#include "cache/peer_codec.h"
#include "cache/queueing_delay.h"
#include "common/byte_order.h"
#include "support/memory_network.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// An owner whose handler waits for `release_`, and a client that writes its messages itself.
class PeerServerTest : public testing::Test {
 protected:
  PeerServerTest() {
    const auto answer = [this](const std::string&, const ReadContext& context) {
      contexts_.push_back(context);
      return release_.wait();
    };
    serve_peers(network_, {{PeerRequestKind::kExtent, answer}}, pool_);
    const auto record_reply = [this](std::string_view message) {
      replies_.push_back(decode_reply_header(message).value());
    };
    channel_ = network_.connect({}, PeerService::kCache, {record_reply, [] {}});
  }
  ~PeerServerTest() override { release_handlers(); }

  void run_handlers() {
    loop_.restart();
    loop_.poll();
  }

  void send_request(const RequestHeader& header) {
    const auto bytes = encode_request_header(header);
    channel_->send_message({bytes.data(), bytes.size()});
    run_handlers();
  }

  void send_cancellation(std::uint64_t id) {
    std::string message;
    append_big_endian(message, id);
    channel_->send_message(message);
    run_handlers();
  }

  void release_handlers() {
    release_.set(SharedBytes("result"));
    run_handlers();
  }

  asio::io_context loop_;
  MemoryNetwork network_{loop_.get_executor()};
  CachePool pool_{&network_, {.request_timeout = 1h}};
  std::shared_ptr<Channel> channel_;
  AsyncValue<Result<SharedBytes>> release_;
  std::vector<ReadContext> contexts_;
  std::vector<ReplyHeader> replies_;
};

TEST_F(PeerServerTest, works_in_the_context_of_the_asker_and_returns_its_costs) {
  const TimePoint start_time = Clock::now();
  send_request({1, PeerRequestKind::kExtent, RequestClass::kMetadata, 1, UserId{7}, 10min});
  const ReadContext& context = contexts_.at(0);
  EXPECT_EQ(context.request_class, RequestClass::kMetadata);
  EXPECT_EQ(context.user, UserId{7});
  EXPECT_EQ(context.spare_attempt_count, 1);
  EXPECT_GE(context.deadline, start_time + 10min);
  EXPECT_LE(context.deadline, Clock::now() + 10min);
  const TimePoint now = Clock::now();
  context.account->record_wait(WaitReason::kStore, now, now + 30ms, {.store_request_count = 2});
  release_handlers();
  ReadCosts expected{.store_request_count = 2};
  expected[WaitReason::kStore] = 30ms;
  EXPECT_EQ(replies_.at(0).costs, expected);
}

TEST_F(PeerServerTest, does_no_work_for_a_request_without_remaining_time) {
  send_request({.id = 1});
  EXPECT_TRUE(contexts_.empty());
  EXPECT_EQ(replies_.at(0).outcome, PeerOutcome::kFailed);
}

TEST_F(PeerServerTest, does_no_work_for_a_request_that_has_expired_in_a_queue) {
  const TimePoint send_time{5h};
  send_request({.id = 1, .remaining_time = 10min, .send_time = send_time});
  send_request({.id = 2, .remaining_time = 10min, .send_time = send_time - 11min});
  EXPECT_EQ(contexts_.size(), 1);
  EXPECT_EQ(replies_.at(0).id, 2);
  EXPECT_EQ(replies_.at(0).outcome, PeerOutcome::kFailed);
  EXPECT_GE(replies_.at(0).costs[WaitReason::kQueue], 11min);
}

TEST_F(PeerServerTest, answers_each_request_once_whenever_it_is_canceled) {
  for (const std::uint64_t id : {1, 2}) send_request({.id = id, .remaining_time = 10min});
  for (const std::uint64_t id : {1, 1, 3}) send_cancellation(id);
  EXPECT_TRUE(contexts_.at(0).is_abandoned());
  EXPECT_FALSE(contexts_.at(1).is_abandoned());
  EXPECT_EQ(replies_.size(), 1);
  release_handlers();
  send_cancellation(2);
  ASSERT_EQ(replies_.size(), 2);
  EXPECT_EQ(std::pair(replies_[0].id, replies_[0].outcome), std::pair(1UZ, PeerOutcome::kFailed));
  EXPECT_EQ(std::pair(replies_[1].id, replies_[1].outcome), std::pair(2UZ, PeerOutcome::kResult));
}

TEST_F(PeerServerTest, grants_no_class_that_bypasses_the_quota) {
  send_request({.id = 1, .request_class = RequestClass::kLog, .remaining_time = 10min});
  EXPECT_EQ(contexts_.at(0).request_class, RequestClass::kMetadata);
}

TEST(QueueingDelayEstimator, measures_the_backlog_of_a_paused_receiver) {
  const TimePoint send_time{9h};
  const TimePoint now{1h};
  QueueingDelayEstimator estimator;
  EXPECT_EQ(estimator.estimate_delay(send_time, now), 0s);
  EXPECT_EQ(estimator.estimate_delay(send_time + 1s, now + 10s), 9s);
  EXPECT_EQ(estimator.estimate_delay(send_time + 8s, now + 10s), 2s);
  EXPECT_EQ(estimator.estimate_delay(send_time + 11s, now + 11s), 0s);
}

TEST(QueueingDelayEstimator, recovers_from_a_jump_of_a_clock_in_two_periods) {
  QueueingDelayEstimator estimator;
  TimePoint now{1h};
  estimator.estimate_delay(now, now);
  for (const Duration expected : {1min, 0min}) {
    now += QueueingDelayEstimator::kPeriod;
    EXPECT_EQ(estimator.estimate_delay(now - 1min, now), expected);
  }
}

}  // namespace
}  // namespace fenceline
