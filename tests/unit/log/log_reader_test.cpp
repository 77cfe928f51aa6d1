#include "log/log_reader.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "log/slot_writer.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

/// A reader that has applied slot 0, of a log whose checkpoint has since moved to slot 2.
class LogReaderTest : public testing::Test, private LogObserver {
 protected:
  LogReaderTest() {
    const SharedBytes fence = append_slot(log_.make_takeover_slot(Epoch{1}, 1, ""));
    reader_.add_durable_slot(fence);
    append_slot(log_.start_slot(Epoch{1}, 1));
    truncate_log();
    append_slot(log_.start_slot(Epoch{1}, 1));
  }

  void truncate_log() {
    std::erase_if(bucket_, [](const auto& entry) { return entry.first != format_slot_key(0); });
    write_checkpoint();
  }

  void write_checkpoint() {
    const Checkpoint checkpoint = encode_checkpoint(log_);
    bucket_[std::string(kCheckpointKey)] = encode_log_object(checkpoint.pointer);
    bucket_[format_snapshot_key(checkpoint.pointer)] = checkpoint.snapshot;
  }

  Status read_log() {
    std::optional<Status> status;
    reader_.read_to_end([&](const Status& result) { status = result; });
    while (!status && !queue_.get_stop_reason()) {
      ++round_trip_count_;
      for (int count = 0; count < slots_per_round_trip_; ++count)
        reader_.add_durable_slot(append_slot(log_.start_slot(Epoch{1}, 1)));
      for (const auto& [id, effect] : queue_.take_effects())
        queue_.complete_effect(id, read_object(std::get<ReadEffect>(effect).key));
    }
    return status.value_or(make_error(ErrorCode::kUnavailable, "the protocol has stopped"));
  }

  void expect_reader_reaches_end() {
    expect_ok(read_log());
    EXPECT_EQ(reader_.get_state().last_checksum, log_.last_checksum);
    EXPECT_EQ(applied_epochs_, std::set{Epoch{1}});
  }

  void expect_stop(std::string_view reason) {
    EXPECT_FALSE(read_log());
    EXPECT_TRUE(queue_.get_stop_reason().value_or("").contains(reason));
  }

  SharedBytes append_slot(const proto::LogSlot& slot) {
    const SharedBytes bytes = encode_log_object(slot);
    expect_ok(log_.apply_slot(slot, bytes));
    return bucket_[format_slot_key(slot.index())] = bytes;
  }

  LogState log_{IncarnationId{1}};
  std::size_t read_count_ = 0;
  std::size_t round_trip_count_ = 0;
  /// Written and streamed before the store handles each batch of requests.
  int slots_per_round_trip_ = 0;
  /// Called once.
  std::function<void()> before_snapshot_read_;
  std::function<void()> before_checkpoint_read_;
  EffectQueue queue_;
  std::map<std::string, SharedBytes> bucket_;
  LogReader reader_{queue_, IncarnationId{1}, *this};

 private:
  EffectResult read_object(const std::string& key) {
    ++read_count_;
    if (key.starts_with(kSnapshotPrefix) && before_snapshot_read_)
      std::exchange(before_snapshot_read_, nullptr)();
    if (key == kCheckpointKey && before_checkpoint_read_)
      std::exchange(before_checkpoint_read_, nullptr)();
    if (bucket_.contains(key)) return EffectOutput{bucket_.at(key)};
    return make_error(ErrorCode::kNotFound, "key \"{}\" does not exist", key);
  }

  void handle_slot(const LogState& state, std::span<const Commit>) override {
    applied_epochs_.insert(state.get_epoch());
  }
  void handle_reset(const LogState&) override {}

  std::set<Epoch> applied_epochs_;
};

TEST_F(LogReaderTest, stops_at_a_lease_of_a_later_format) {
  proto::Lease lease;
  lease.set_format_version(kFormatVersion + 1);
  reader_.check_lease(lease);
  expect_stop("upgrade the server");
}

TEST_F(LogReaderTest, loads_checkpoint_instead_of_ending_at_truncated_slot) {
  expect_reader_reaches_end();
}

TEST_F(LogReaderTest, never_applies_takeover_that_landed_in_truncated_slot) {
  bucket_[format_slot_key(1)] =
      encode_log_object(reader_.get_state().make_takeover_slot(Epoch{2}, 2, ""));
  expect_reader_reaches_end();
}

TEST_F(LogReaderTest, follows_checkpoint_that_replaces_snapshot_during_read) {
  before_snapshot_read_ = [this] { truncate_log(); };
  expect_reader_reaches_end();
}

TEST_F(LogReaderTest, stops_if_current_snapshot_is_missing) {
  before_snapshot_read_ = [this] {
    bucket_.erase(bucket_.lower_bound(std::string(kSnapshotPrefix)));
  };
  expect_stop("the bucket lacks snapshots/");
}

TEST_F(LogReaderTest, excludes_discarded_slot_that_is_streamed_during_read) {
  expect_reader_reaches_end();
  const SharedBytes discarded_slot = encode_log_object(log_.start_slot(Epoch{1}, 1));
  before_checkpoint_read_ = [&] { reader_.add_durable_slot(discarded_slot); };
  expect_stop("the bucket was restored");
}

TEST_F(LogReaderTest, accepts_slot_that_is_written_and_streamed_during_read) {
  expect_reader_reaches_end();
  before_checkpoint_read_ = [&] {
    reader_.add_durable_slot(append_slot(log_.start_slot(Epoch{1}, 1)));
  };
  expect_reader_reaches_end();
}

TEST_F(LogReaderTest, stops_if_overtaken_read_differs_from_streamed_slot) {
  expect_reader_reaches_end();
  reader_.read_to_end([](const Status& status) { EXPECT_FALSE(status); });
  const proto::LogSlot other_slot = log_.start_slot(Epoch{1}, 2);
  reader_.add_durable_slot(append_slot(log_.start_slot(Epoch{1}, 1)));
  bucket_[format_slot_key(other_slot.index())] = encode_log_object(other_slot);
  slots_per_round_trip_ = 3;
  expect_stop("no longer has the log/0000000000000003");
}

TEST_F(LogReaderTest, bounds_round_trips_under_continuous_commits) {
  for (const int slot_count : {1, 2, 6, 100}) {
    slots_per_round_trip_ = 0;
    expect_reader_reaches_end();
    slots_per_round_trip_ = slot_count;
    // The first pass measures the commit rate.
    for (const std::size_t max_round_trip_count : {4U, 3U, 3U}) {
      round_trip_count_ = 0;
      expect_reader_reaches_end();
      EXPECT_LE(round_trip_count_, max_round_trip_count) << "slot_count=" << slot_count;
    }
  }
}

TEST_F(LogReaderTest, stops_if_late_write_replaced_fence_before_checkpoint) {
  expect_reader_reaches_end();
  const proto::LogSlot late_slot = log_.start_slot(Epoch{1}, 1);
  append_slot(log_.make_takeover_slot(Epoch{2}, 2, ""));
  write_checkpoint();
  bucket_[format_slot_key(late_slot.index())] = encode_log_object(late_slot);
  expect_stop("lack its fence");
}

TEST_F(LogReaderTest, stops_if_own_slot_is_absent_from_history_of_successor) {
  const proto::LogSlot late_slot = log_.start_slot(Epoch{1}, 1);
  append_slot(log_.make_takeover_slot(Epoch{2}, 2, ""));
  write_checkpoint();
  const SharedBytes bytes = bucket_[format_slot_key(late_slot.index())] =
      encode_log_object(late_slot);
  Effects effects(queue_);
  write_slot(effects, late_slot, bytes, TimePoint(), [](SlotOutcome) { ADD_FAILURE(); });
  queue_.complete_effect(queue_.take_effects().front().first, EffectOutput());
  // Each read of the log also performs the reads of the writer.
  std::ignore = read_log();
  expect_stop("no fence follows log/0000000000000003");
}

TEST_F(LogReaderTest, stops_if_applied_slot_disappears) {
  expect_reader_reaches_end();
  bucket_.erase(format_slot_key(2));
  expect_stop("no longer has the log/0000000000000002");
}

TEST_F(LogReaderTest, refuses_slot_with_unknown_record_type) {
  expect_reader_reaches_end();
  proto::LogSlot slot = log_.start_slot(Epoch{1}, 1);
  slot.add_records()->set_type(
      static_cast<proto::LogRecord::Type>(proto::LogRecord::Type_ARRAYSIZE));
  reader_.add_durable_slot(bucket_[format_slot_key(slot.index())] = encode_log_object(slot));
  EXPECT_EQ(get_error_code(read_log()), ErrorCode::kUnsupportedFormatVersion);
  EXPECT_EQ(reader_.get_state().next_slot, slot.index());
}

TEST_F(LogReaderTest, stops_at_commit_without_intent) {
  proto::LogSlot slot = log_.start_slot(Epoch{1}, 1);
  slot.add_records()->set_type(proto::LogRecord::COMMIT);
  bucket_[format_slot_key(slot.index())] = encode_log_object(slot);
  expect_stop("without an intent");
}

TEST_F(LogReaderTest, stops_if_required_slot_is_missing) {
  reader_.require_slots(4, "a test requires it");
  expect_stop("the log lacks log/0000000000000003");
}

TEST_F(LogReaderTest, loads_checkpoint_instead_of_replaying_retained_slots) {
  expect_reader_reaches_end();
  for (int count = 0; count < 1000; ++count) append_slot(log_.start_slot(Epoch{1}, 1));
  write_checkpoint();
  read_count_ = 0;
  expect_reader_reaches_end();
  EXPECT_LT(read_count_, 50);
}

}  // namespace
}  // namespace fenceline
