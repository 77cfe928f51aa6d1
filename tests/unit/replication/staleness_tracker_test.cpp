#include "replication/staleness_tracker.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using proto::PositionAnswer;

/// The tracker of a candidate at LSN 0. No effect completes, so it has only the test's evidence.
class StalenessTrackerTest : public testing::Test, private LogObserver, private ProbeSender {
 protected:
  void advance_time(Duration duration) { queue_.set_time(now_ += duration); }

  /// Returns the ID of the process at `address`, which changes with `start_count_`.
  std::uint64_t get_writer_id(const std::string& address) const {
    return std::hash<std::string>()(address) + start_count_;
  }
  void add_candidate(const std::string& address) {
    tracker_.add_candidate(address, get_writer_id(address));
  }

  void receive_answer(const std::string& address, PositionAnswer::CandidateState state,
                      TimePoint send_time, Lsn lsn = {},
                      const std::vector<std::string>& candidates = {}) {
    PositionAnswer answer;
    answer.set_send_time(send_time.time_since_epoch() / 1ns);
    answer.set_state(state);
    answer.set_lsn(lsn.value);
    answer.set_epoch(epoch_);
    answer.set_writer_id(get_writer_id(address));
    answer.mutable_stopped_writer_ids()->Add(relayed_stops_.begin(), relayed_stops_.end());
    answer.set_store_location_hash(answer_location_hash_);
    for (const std::string& candidate : candidates) {
      proto::CandidateProcess& process = *answer.add_candidates();
      process.set_peer_address(candidate);
      process.set_writer_id(get_writer_id(candidate));
    }
    tracker_.handle_answer(address, answer);
    tracker_.update_confirmation();
  }

  /// Receives member lists without a standby for longer than the omission timeout.
  void receive_lists_without_standbys() {
    for (int count = 0; count < 7; ++count) {
      advance_time(1s);
      receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, {}, {"primary"});
    }
  }

  PositionAnswer::CandidateState get_candidate_state() const {
    return tracker_.answer_probe({}).state();
  }

  const ProtocolOptions options_{.peer_address = "own", .is_candidate = true};
  std::uint64_t answer_location_hash_ = 0;
  std::vector<std::uint64_t> relayed_stops_;
  std::uint32_t epoch_ = 1;
  std::uint64_t start_count_ = 1;
  TimePoint now_;
  TimePoint lease_expiry_;
  EffectQueue queue_;
  LogReader log_{queue_, IncarnationId{1}, *this};
  StalenessTracker tracker_{queue_, options_, log_, *this, [this] { return lease_expiry_; }};

 private:
  void handle_slot(const LogState&, std::span<const Commit>) override {}
  void handle_reset(const LogState&) override {}
  void send_probe(const std::string&, const proto::PositionProbe&) override {}
};

TEST_F(StalenessTrackerTest, counts_the_delay_of_an_answer_and_a_suspension) {
  const TimePoint send_time = now_;
  advance_time(7s);
  tracker_.add_suspension(1h);
  receive_answer("primary", PositionAnswer::LEASE_HOLDER, send_time);
  EXPECT_EQ(tracker_.get_staleness(), 1h + 7s);
}

TEST_F(StalenessTrackerTest, distrusts_a_lease_that_was_renewed_before_a_suspension) {
  lease_expiry_ = now_ + options_.get_lease_validity();
  EXPECT_EQ(get_candidate_state(), PositionAnswer::LEASE_HOLDER);
  tracker_.add_suspension(1h);
  EXPECT_EQ(get_candidate_state(), PositionAnswer::STANDBY);
  advance_time(1ms);
  lease_expiry_ = now_ + options_.get_lease_validity();
  EXPECT_EQ(get_candidate_state(), PositionAnswer::LEASE_HOLDER);
}

TEST_F(StalenessTrackerTest, reports_a_lost_store_only_with_a_position_and_a_member_list) {
  tracker_.read_log([](const Status&) {});
  advance_time(1s);
  EXPECT_EQ(get_candidate_state(), PositionAnswer::STANDBY);
  receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, Lsn{1});
  EXPECT_EQ(get_candidate_state(), PositionAnswer::STANDBY);
  receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_);
  EXPECT_EQ(get_candidate_state(), PositionAnswer::WITHOUT_STORE);
}

TEST_F(StalenessTrackerTest, awaits_a_candidate_that_only_another_candidate_knows) {
  const TimePoint send_time = now_;
  advance_time(1s);
  receive_answer("own", PositionAnswer::WITHOUT_STORE, now_, {}, {"other"});
  EXPECT_FALSE(tracker_.get_confirmation());
  receive_answer("other", PositionAnswer::WITHOUT_STORE, send_time);
  EXPECT_EQ(tracker_.get_staleness(), 1s);
}

TEST_F(StalenessTrackerTest, keeps_an_omitted_candidate_that_may_be_running) {
  for (const char* address : {"unreachable", "restarted"}) add_candidate(address);
  receive_answer("restarted", PositionAnswer::DEPARTING, now_);
  ++start_count_;
  receive_answer("restarted", PositionAnswer::STANDBY, now_);
  for (int count = 0; count < 60; ++count) {
    advance_time(1s);
    receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, {}, {"primary"});
  }
  EXPECT_TRUE(tracker_.knows_candidate("unreachable"));
  EXPECT_TRUE(tracker_.knows_candidate("restarted"));
}

TEST_F(StalenessTrackerTest, takes_no_confirmation_from_a_holder_with_another_store_location) {
  answer_location_hash_ = 1;
  receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_);
  EXPECT_FALSE(tracker_.get_confirmation());
}

TEST_F(StalenessTrackerTest, forgets_a_stopped_predecessor_unless_it_answers_again) {
  for (const bool is_restarted : {false, true}) {
    relayed_stops_ = {get_writer_id("former")};
    add_candidate("former");
    ++start_count_;
    for (int count = 0; count < 7; ++count) {
      advance_time(1s);
      if (is_restarted) receive_answer("former", PositionAnswer::STANDBY, now_);
      receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, {}, {"primary"});
    }
    EXPECT_EQ(tracker_.knows_candidate("former"), is_restarted);
  }
}

TEST_F(StalenessTrackerTest, keeps_a_predecessor_that_has_restarted_before_its_omission) {
  relayed_stops_ = {get_writer_id("former")};
  add_candidate("former");
  ++start_count_;
  const TimePoint stop_time = now_;
  advance_time(1s);
  receive_answer("former", PositionAnswer::STANDBY, now_);
  --start_count_;
  receive_answer("former", PositionAnswer::STANDBY, stop_time);
  receive_answer("former", PositionAnswer::DEPARTING, stop_time);
  for (int count = 0; count < 7; ++count) {
    advance_time(1s);
    receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, {}, {"primary"});
  }
  EXPECT_TRUE(tracker_.knows_candidate("former"));
}

TEST_F(StalenessTrackerTest, accepts_a_relayed_stop_only_without_evidence_of_another_process) {
  const std::vector<std::string> standbys = {"listed", "stopped", "answered", "probing"};
  for (const std::string& address : standbys) relayed_stops_.push_back(get_writer_id(address));
  receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, {}, standbys);
  receive_answer("stopped", PositionAnswer::STANDBY, now_);
  ++start_count_;
  receive_answer("answered", PositionAnswer::STANDBY, now_);
  add_candidate("probing");
  receive_lists_without_standbys();
  EXPECT_FALSE(tracker_.knows_candidate("listed"));
  EXPECT_FALSE(tracker_.knows_candidate("stopped"));
  EXPECT_TRUE(tracker_.knows_candidate("answered"));
  EXPECT_TRUE(tracker_.knows_candidate("probing"));
}

TEST_F(StalenessTrackerTest, keeps_a_standby_whose_stop_is_no_longer_relayed) {
  relayed_stops_ = {get_writer_id("restarted")};
  receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, {}, {"restarted"});
  relayed_stops_.clear();
  receive_lists_without_standbys();
  EXPECT_TRUE(tracker_.knows_candidate("restarted"));
}

TEST_F(StalenessTrackerTest, keeps_a_stopped_standby_that_the_next_primary_lists) {
  relayed_stops_ = {get_writer_id("stopped"), get_writer_id("restarted")};
  receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, {}, {"stopped", "restarted"});
  ++epoch_;
  ++start_count_;
  receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, {}, {"restarted"});
  receive_lists_without_standbys();
  EXPECT_FALSE(tracker_.knows_candidate("stopped"));
  EXPECT_TRUE(tracker_.knows_candidate("restarted"));
}

TEST_F(StalenessTrackerTest, forgets_a_crashed_process_after_the_stop_of_its_replacement) {
  add_candidate("standby");
  ++start_count_;
  advance_time(1s);
  receive_answer("standby", PositionAnswer::STANDBY, now_);
  receive_answer("standby", PositionAnswer::DEPARTING, now_);
  receive_lists_without_standbys();
  EXPECT_FALSE(tracker_.knows_candidate("standby"));
}

TEST_F(StalenessTrackerTest, relays_a_stop_only_without_evidence_of_a_restart) {
  lease_expiry_ = now_ + options_.get_lease_validity();
  const auto count_relayed_stops = [&] {
    return tracker_.answer_probe({}).stopped_writer_ids_size();
  };
  tracker_.record_stop("standby", 1);
  EXPECT_EQ(count_relayed_stops(), 1);
  tracker_.add_candidate("standby", 2);
  EXPECT_EQ(count_relayed_stops(), 0);
  tracker_.record_stop("standby", 2);
  receive_answer("standby", PositionAnswer::STANDBY, now_);
  EXPECT_EQ(count_relayed_stops(), 0);
  tracker_.record_stop("standby", 2);
  EXPECT_EQ(count_relayed_stops(), 0);
  tracker_.record_stop("standby", get_writer_id("standby"));
  EXPECT_EQ(count_relayed_stops(), 3);
}

TEST_F(StalenessTrackerTest, removal_of_a_candidate_validates_no_earlier_report) {
  add_candidate("former");
  receive_answer("former", PositionAnswer::DEPARTING, now_);
  receive_answer("own", PositionAnswer::WITHOUT_STORE, now_);
  receive_answer("primary", PositionAnswer::WITHOUT_STORE, now_);
  for (int count = 0; count < 7; ++count) {
    advance_time(1s);
    receive_answer("primary", PositionAnswer::LEASE_HOLDER, now_, Lsn{1}, {"primary"});
  }
  EXPECT_FALSE(tracker_.knows_candidate("former"));
  EXPECT_FALSE(tracker_.get_confirmation());
}

}  // namespace
}  // namespace fenceline
