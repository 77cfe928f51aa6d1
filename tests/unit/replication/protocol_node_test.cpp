#include "replication/protocol_node.h"

#include <gtest/gtest.h>

#include <random>

#include "common/concurrency.h"
#include "replication/effect_executor.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// Fails each key of a deletion with the probability `failure_rate`.
class PartiallyDeletingWriter final : public ObjectWriter {
 public:
  explicit PartiallyDeletingWriter(ObjectWriter& store) : store_(store) {}

  Task<Result<EntityTag>> write_object(std::string key, SharedBytes bytes, WriteCondition condition,
                                       RequestOptions options) override {
    return store_.write_object(std::move(key), std::move(bytes), std::move(condition), options);
  }
  Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix, std::string start_after,
                                                       RequestOptions options) override {
    return store_.list_objects(std::move(prefix), std::move(start_after), options);
  }
  Task<Result<std::vector<std::string>>> delete_objects(std::vector<std::string> keys,
                                                        RequestOptions options) override {
    if (std::ranges::contains(keys, refused_key))
      co_return make_error(ErrorCode::kUnavailable, "refused");
    std::vector<std::string> deleted_keys;
    std::vector<std::string> failed_keys;
    for (const std::string& key : keys)
      (std::bernoulli_distribution(failure_rate)(random_) ? failed_keys : deleted_keys)
          .push_back(key);
    CO_RETURN_IF_ERROR(co_await store_.delete_objects(deleted_keys, options));
    co_return failed_keys;
  }

  double failure_rate = 0;
  /// Fails each request that contains it.
  std::string refused_key;

 private:
  ObjectWriter& store_;
  std::mt19937_64 random_{1};
};

/// Runs one candidate in virtual time, with the production executor of effects.
class ProtocolNodeTest : public testing::Test, private ProtocolObserver {
 protected:
  using Decision = std::shared_ptr<std::optional<Result<Lsn>>>;

  void start_candidate() {
    node_.emplace(queue_, options_, IncarnationId{1}, static_cast<ProtocolObserver&>(*this));
  }

  /// Stores the lease of another candidate.
  void write_foreign_lease(std::uint64_t renewal_count, bool is_released = false) {
    proto::Lease lease;
    lease.set_is_released(is_released);
    lease.set_incarnation(1);
    lease.set_epoch(1);
    lease.set_holder_id(2);
    lease.set_renewal_count(renewal_count);
    lease.set_period_ms(options_.lease_period / 1ms);
    expect_ok(run_to_completion(
        store_.write_object(std::string(kLeaseKey), encode_log_object(lease), {}, {})));
  }

  void start_primary() {
    start_candidate();
    run_for(1s);
    ASSERT_GT(node_->get_primary_expiry(), now_);
  }

  void run_for(Duration duration) {
    const TimePoint end = now_ + duration;
    while (!queue_.get_stop_reason()) {
      node_->finish_event();
      for (const auto& [id, effect] : queue_.take_effects())
        running_.emplace(now_ + get_latency(effect), std::pair(id, effect));
      if (running_.begin()->first > end) return queue_.set_time(now_ = end);
      const auto next = running_.extract(running_.begin());
      const auto& [id, effect] = next.mapped();
      queue_.set_time(now_ = next.key());
      const auto* write = std::get_if<WriteEffect>(&effect);
      if (write != nullptr && write->key == kLeaseKey && lease_timeout_count_ > 0) {
        --lease_timeout_count_;
        timed_out_lease_ = write->bytes;
        queue_.complete_effect(id, make_error(ErrorCode::kTimeout, "timeout"));
        continue;
      }
      queue_.complete_effect(id,
                             std::holds_alternative<TimerEffect>(effect)
                                 ? EffectResult()
                                 : run_to_completion(perform_effect(effect, store_, &writer_, 1s)));
    }
  }

  const LogState& get_state() { return node_->get_log().get_state(); }
  CommitPipeline& get_pipeline() { return node_->get_term()->pipeline; }

  /// Creates a table, in a transaction that began at `begin_lsn`.
  Decision propose_commit(Lsn begin_lsn, std::vector<Garbage> garbage = {}) {
    const TableId table{++last_sequence_};
    const auto decision = std::make_shared<Decision::element_type>();
    get_pipeline().open_transaction(last_sequence_, begin_lsn);
    get_pipeline().propose_commit({last_sequence_,
                                   {{table, {}, TableEntry{table}}},
                                   std::move(garbage),
                                   {},
                                   [=](const Result<Lsn>& result) { *decision = result; }});
    get_pipeline().finish_uploads(last_sequence_, {});
    get_pipeline().close_transaction(last_sequence_, false);
    return decision;
  }

  /// Stores `object_count` blocks, and commits them as garbage.
  Result<Lsn> commit_garbage(std::uint32_t object_count, bool is_recursive = false) {
    std::vector<Garbage> garbage;
    for (std::uint32_t counter = 0; counter < object_count; ++counter) {
      const StoredObject block =
          make_stored_object({{Epoch{1}, last_sequence_}, counter, ObjectKind::kBlock}, "block");
      store_.put_object(block);
      garbage.push_back({block.reference, is_recursive});
    }
    const Decision decision = propose_commit(get_state().lsn, std::move(garbage));
    run_for(100ms);
    return decision->value();
  }

  std::size_t count_objects() {
    return expect_ok(run_to_completion(store_.list_objects("objects/", "", {}))).size();
  }

  ProtocolOptions options_{.writer_id = 1, .is_candidate = true, .retention = 10s};
  MemoryObjectStore store_;
  PartiallyDeletingWriter writer_{store_};
  Duration slot_write_latency_ = 10ms;
  Duration compute_duration_{};
  Duration listing_latency_ = 1ms;
  /// The number of further writes of the lease that time out without an effect.
  int lease_timeout_count_ = 0;
  SharedBytes timed_out_lease_;
  EffectQueue queue_;
  std::optional<ProtocolNode> node_;
  TimePoint now_;

 private:
  Duration get_latency(const Effect& effect) const {
    if (const auto* timer = std::get_if<TimerEffect>(&effect)) return timer->delay;
    if (std::holds_alternative<ComputeEffect>(effect)) return compute_duration_;
    if (std::holds_alternative<ListEffect>(effect)) return listing_latency_;
    const auto* write = std::get_if<WriteEffect>(&effect);
    return write != nullptr && write->key.starts_with(kSlotPrefix) ? slot_write_latency_ : 1ms;
  }

  void handle_slot(const LogState&, std::span<const Commit>) override {}
  void handle_reset(const LogState&) override {}
  void publish_objects(const std::vector<StoredObject>&, const std::vector<TableChange>&) override {
  }
  void publish_unconfirmed_slot(const SharedBytes&) override {}
  void publish_confirmation(Checksum) override {}
  void publish_slot(const SharedBytes&) override {}
  void send_probe(const std::string&, const proto::PositionProbe&) override {}
  void follow_primary(const std::string&) override {}

  std::multimap<TimePoint, std::pair<EffectId, Effect>> running_;
  std::uint64_t last_sequence_ = 0;
};

TEST_F(ProtocolNodeTest, reads_the_lease_before_its_next_poll_once_a_new_primary_answers) {
  options_.is_candidate = false;
  start_candidate();
  node_->handle_heartbeat(0, /*server_count=*/1000);
  run_for(2s);
  ASSERT_TRUE(node_->is_caught_up());
  const std::size_t read_count = store_.get_read_count();
  proto::PositionAnswer answer;
  answer.set_state(proto::PositionAnswer::LEASE_HOLDER);
  answer.set_epoch(1);
  for (int count = 0; count < 2; ++count) {
    node_->handle_answer("successor:1", answer);
    run_for(250ms);
    EXPECT_EQ(store_.get_read_count(), read_count + 1);
  }
}

TEST_F(ProtocolNodeTest, primary_stops_if_its_slot_lands_in_place_of_an_applied_fence) {
  start_primary();
  slot_write_latency_ = {};
  propose_commit(Lsn());
  node_->get_log().add_durable_slot(
      encode_log_object(get_state().make_takeover_slot(Epoch{2}, 2, "")));
  run_for(1s);
  EXPECT_TRUE(queue_.get_stop_reason().value_or("").contains("no longer has the fence"));
}

TEST_F(ProtocolNodeTest, holder_continues_after_reading_its_late_renewal_twice) {
  start_primary();
  lease_timeout_count_ = 1;
  run_for(options_.lease_period);
  expect_ok(
      run_to_completion(store_.write_object(std::string(kLeaseKey), timed_out_lease_, {}, {})));
  lease_timeout_count_ = 2;
  run_for(options_.lease_period);
  ASSERT_EQ(queue_.get_stop_reason(), std::nullopt);
  EXPECT_GT(node_->get_primary_expiry(), now_);
}

TEST_F(ProtocolNodeTest, standby_stops_only_if_a_lease_that_moved_back_expires) {
  write_foreign_lease(5);
  start_candidate();
  for (const std::uint64_t renewal_count : {5, 3, 6, 4}) {
    write_foreign_lease(renewal_count);
    run_for(options_.lease_period / 2);
    ASSERT_EQ(queue_.get_stop_reason(), std::nullopt) << "renewal_count=" << renewal_count;
  }
  run_for(options_.lease_period);
  EXPECT_TRUE(queue_.get_stop_reason().value_or("").contains("`lease` moved back"));
}

TEST_F(ProtocolNodeTest, stops_at_a_missing_snapshot_only_once_the_renewals_end) {
  options_.is_candidate = false;
  proto::CheckpointPointer pointer;
  pointer.set_next_slot(1);
  expect_ok(run_to_completion(
      store_.write_object(std::string(kCheckpointKey), encode_log_object(pointer), {}, {})));
  start_candidate();
  for (std::uint64_t renewal_count = 1; renewal_count <= 10; ++renewal_count) {
    const bool is_switchover = renewal_count == 5;
    write_foreign_lease(renewal_count, is_switchover);
    run_for(options_.lease_period);
  }
  ASSERT_EQ(queue_.get_stop_reason(), std::nullopt);
  EXPECT_FALSE(node_->is_caught_up());
  run_for(4 * options_.lease_period);
  EXPECT_TRUE(queue_.get_stop_reason().value_or("").contains("which `checkpoint` names"));
}

TEST_F(ProtocolNodeTest, applies_a_slot_from_another_location_only_if_its_own_store_has_it) {
  options_.is_candidate = false;
  options_.store_location_hash = 1;
  write_foreign_lease(1);
  start_candidate();
  run_for(1s);
  const SharedBytes slot = encode_log_object(get_state().make_takeover_slot(Epoch{1}, 2, "other"));
  for (const bool is_stored : {false, true}) {
    if (is_stored)
      expect_ok(run_to_completion(store_.write_object(format_slot_key(0), slot, {}, {})));
    node_->handle_heartbeat(0, 2);
    node_->get_stream_verifier().add_durable_slot(slot);
    run_for(10ms);
    EXPECT_EQ(get_state().next_slot, is_stored ? 1 : 0);
  }
}

TEST_F(ProtocolNodeTest, lists_again_before_it_takes_a_log_of_release_1_as_empty) {
  proto::Lease lease;
  lease.set_epoch(1);
  lease.set_is_released(true);
  expect_ok(run_to_completion(
      store_.write_object(std::string(kLeaseKey), encode_log_object(lease), {}, {})));
  start_candidate();
  run_for(options_.listing_delay / 2);
  ASSERT_EQ(node_->get_term(), nullptr);
  // The first listing has omitted this slot.
  expect_ok(run_to_completion(
      store_.write_object(format_slot_key(100), encode_log_object(proto::LogSlot()), {}, {})));
  run_for(options_.listing_delay);
  EXPECT_TRUE(queue_.get_stop_reason().value_or("").contains("the log lacks"));
}

TEST_F(ProtocolNodeTest, commits_but_deletes_nothing_while_first_snapshot_is_encoded) {
  compute_duration_ = 4 * options_.retention;
  start_primary();
  node_->get_term()->collector.set_oldest_pinned_lsn(Lsn{1});
  run_for(options_.retention);
  expect_ok(commit_garbage(1));
  run_for(2 * options_.retention);
  EXPECT_EQ(count_objects(), 1);
  run_for(compute_duration_);
  EXPECT_EQ(count_objects(), 0);
  EXPECT_EQ(get_state().get_epoch(), Epoch{1});
}

TEST_F(ProtocolNodeTest, successor_of_an_expired_lease_appends_only_after_its_checkpoint) {
  write_foreign_lease(1);
  compute_duration_ = 10s;
  start_candidate();
  run_for(2 * options_.lease_period);
  const Decision decision = propose_commit(Lsn{0});
  run_for(1s);
  EXPECT_EQ(get_state().next_slot, 1);
  run_for(compute_duration_);
  EXPECT_EQ(expect_ok(decision->value()), Lsn{1});
}

TEST_F(ProtocolNodeTest, successor_of_a_switchover_commits_before_its_checkpoint) {
  start_primary();
  compute_duration_ = 1h;
  node_->step_down();
  run_for(2 * options_.lease_period);
  ASSERT_EQ(get_state().get_epoch(), Epoch{2});
  expect_ok(commit_garbage(0));
}

TEST_F(ProtocolNodeTest, holder_whose_lease_has_expired_commits_only_after_a_checkpoint) {
  start_primary();
  lease_timeout_count_ = std::numeric_limits<int>::max();
  run_for(options_.lease_period);
  lease_timeout_count_ = 0;
  compute_duration_ = 3s;
  const Decision decision = propose_commit(Lsn{0});
  run_for(compute_duration_);
  EXPECT_FALSE(decision->has_value());
  run_for(compute_duration_);
  EXPECT_EQ(expect_ok(decision->value()), Lsn{1});
}

TEST_F(ProtocolNodeTest, stalled_truncation_does_not_delay_the_checkpoint_of_a_contested_slot) {
  start_primary();
  listing_latency_ = 1min;
  run_for(2 * options_.retention);
  lease_timeout_count_ = std::numeric_limits<int>::max();
  run_for(options_.lease_period);
  lease_timeout_count_ = 0;
  const Decision decision = propose_commit(Lsn{0});
  run_for(300ms);
  ASSERT_TRUE(decision->has_value());
  EXPECT_EQ(expect_ok(decision->value()), Lsn{1});
}

TEST_F(ProtocolNodeTest, completes_large_collection_while_single_keys_keep_failing) {
  start_primary();
  writer_.failure_rate = 0.05;
  node_->get_term()->collector.set_oldest_pinned_lsn(Lsn{2});
  expect_ok(commit_garbage(1000));
  expect_ok(commit_garbage(1000, true));
  run_for(3 * options_.retention);
  EXPECT_EQ(count_objects(), 0);
  EXPECT_EQ(get_state().garbage.size(), 0);
}

TEST_F(ProtocolNodeTest, keeps_only_a_refused_key_in_the_queue_across_a_takeover) {
  start_primary();
  node_->get_term()->collector.set_oldest_pinned_lsn(Lsn{2});
  writer_.refused_key = format_object_key({{Epoch{1}, 0}, 500, ObjectKind::kBlock});
  expect_ok(commit_garbage(1000));
  expect_ok(commit_garbage(10));
  run_for(3 * options_.retention);
  EXPECT_EQ(count_objects(), 1);
  EXPECT_EQ(get_state().garbage.size(), 1);
  node_->step_down();
  writer_.refused_key.clear();
  run_for(3 * options_.retention);
  EXPECT_EQ(get_state().get_epoch(), Epoch{2});
  EXPECT_EQ(count_objects(), 0);
  EXPECT_EQ(get_state().garbage.size(), 0);
}

TEST_F(ProtocolNodeTest, deletes_an_upload_that_lands_after_the_first_sweep) {
  options_.retention = ProtocolOptions().retention;
  start_primary();
  get_pipeline().open_transaction(1, Lsn{0});
  get_pipeline().close_transaction(1, true);
  run_for(15min);
  store_.put_object(make_stored_object({{Epoch{1}, 1}, 0, ObjectKind::kBlock}, "block"));
  run_for(options_.retention);
  EXPECT_EQ(count_objects(), 0);
  EXPECT_EQ(get_state().garbage.size(), 0);
}

TEST_F(ProtocolNodeTest, refuses_commits_at_garbage_limit_and_resumes_despite_pinned_snapshot) {
  options_.max_garbage_queue_size = 1000;
  start_primary();
  node_->get_term()->collector.set_oldest_pinned_lsn(Lsn{0});
  expect_ok(commit_garbage(100));
  EXPECT_EQ(get_error_code(commit_garbage(0)), ErrorCode::kProgramLimitExceeded);
  EXPECT_EQ(get_state().lsn, Lsn{1});
  EXPECT_EQ(count_objects(), 100);
  run_for(2 * options_.retention);
  EXPECT_EQ(count_objects(), 0);
  expect_ok(commit_garbage(1));
  run_for(2 * options_.retention);
  EXPECT_EQ(count_objects(), 1) << "a small queue respects the pinned snapshot";
}

TEST_F(ProtocolNodeTest, acknowledges_durable_commits_only_after_a_renewal) {
  start_primary();
  lease_timeout_count_ = std::numeric_limits<int>::max();
  const Decision first = propose_commit(Lsn{0});
  run_for(100ms);
  const Decision second = propose_commit(Lsn{1});
  run_for(100ms);
  ASSERT_EQ(get_state().lsn, Lsn{2});
  EXPECT_FALSE(first->has_value() || second->has_value());
  node_->step_down();
  run_for(100ms);
  ASSERT_EQ(node_->get_term(), nullptr);
  lease_timeout_count_ = 0;
  run_for(100ms);
  EXPECT_EQ(expect_ok(first->value()), Lsn{1});
  EXPECT_EQ(expect_ok(second->value()), Lsn{2});
}

TEST_F(ProtocolNodeTest, reports_unknown_outcome_if_no_renewal_records_a_durable_commit) {
  options_.commit_timeout = 1s;
  start_primary();
  lease_timeout_count_ = std::numeric_limits<int>::max();
  const Decision decision = propose_commit(Lsn{0});
  run_for(2s);
  ASSERT_EQ(get_state().lsn, Lsn{1});
  EXPECT_EQ(get_error_code(decision->value()), ErrorCode::kCommitOutcomeUnknown);
}

TEST_F(ProtocolNodeTest, aborts_transaction_that_began_before_commit_with_unknown_outcome) {
  options_.commit_timeout = 3s;
  start_primary();
  slot_write_latency_ = 2s;
  const Decision late = propose_commit(Lsn{0});
  run_for(5s);
  ASSERT_EQ(get_error_code(late->value()), ErrorCode::kCommitOutcomeUnknown);
  ASSERT_EQ(get_state().lsn, Lsn{1});
  slot_write_latency_ = 10ms;
  // A session begins on its own thread, so the pipeline can learn of it after that commit.
  const Decision stale = propose_commit(Lsn{0});
  const Decision current = propose_commit(Lsn{1});
  run_for(1s);
  EXPECT_EQ(get_error_code(stale->value()), ErrorCode::kSerializationFailure);
  EXPECT_EQ(expect_ok(current->value()), Lsn{2});
}

TEST_F(ProtocolNodeTest, knows_holder_with_another_store_path_once_its_lease_changes) {
  options_.is_candidate = false;
  start_candidate();
  proto::Lease lease;
  lease.set_incarnation(1);
  lease.set_epoch(1);
  lease.set_store_location_hash(1);
  lease.set_store_path_hash(1);
  lease.set_primary_address("alias");
  for (const std::uint64_t renewal_count : {1U, 2U}) {
    lease.set_renewal_count(renewal_count);
    expect_ok(run_to_completion(
        store_.write_object(std::string(kLeaseKey), encode_log_object(lease), {}, {})));
    run_for(1s);
    EXPECT_EQ(node_->get_staleness_tracker().knows_candidate("alias"), renewal_count == 2);
  }
}

TEST_F(ProtocolNodeTest, takes_over_with_damaged_checkpoint_and_lease_without_next_slot) {
  write_foreign_lease(1);
  expect_ok(run_to_completion(store_.write_object(std::string(kCheckpointKey),
                                                  SharedBytes(std::string("damaged")), {}, {})));
  start_candidate();
  run_for(90s);
  EXPECT_GT(node_->get_primary_expiry(), now_);
  EXPECT_EQ(get_state().get_epoch(), Epoch{2});
}

}  // namespace
}  // namespace fenceline
