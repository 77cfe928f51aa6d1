#include "log/log_reader.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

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
    const Checkpoint checkpoint = encode_checkpoint(log_);
    std::erase_if(bucket_, [](const auto& entry) { return entry.first != format_slot_key(0); });
    bucket_[std::string(kCheckpointKey)] = encode_log_object(checkpoint.pointer);
    bucket_[format_snapshot_key(checkpoint.pointer)] = checkpoint.snapshot;
  }

  Status read_log() {
    std::optional<Status> status;
    reader_.read_to_end([&](const Status& result) { status = result; });
    while (!status) {
      for (const auto& [id, effect] : queue_.take_effects())
        queue_.complete_effect(id, read_object(std::get<ReadEffect>(effect).key));
    }
    return *status;
  }

  void expect_reader_reaches_end() {
    expect_ok(read_log());
    EXPECT_EQ(reader_.get_state().last_checksum, log_.last_checksum);
    EXPECT_EQ(applied_epochs_, std::set{Epoch{1}});
  }

  /// Called once.
  std::function<void()> before_snapshot_read_;
  EffectQueue queue_;
  std::map<std::string, SharedBytes> bucket_;
  LogReader reader_{queue_, IncarnationId{1}, *this};

 private:
  SharedBytes append_slot(const proto::LogSlot& slot) {
    const SharedBytes bytes = encode_log_object(slot);
    expect_ok(log_.apply_slot(slot, bytes));
    return bucket_[format_slot_key(slot.index())] = bytes;
  }

  EffectResult read_object(const std::string& key) {
    if (key.starts_with(kSnapshotPrefix) && before_snapshot_read_)
      std::exchange(before_snapshot_read_, nullptr)();
    if (bucket_.contains(key)) return EffectOutput{bucket_.at(key)};
    return make_error(ErrorCode::kNotFound, "key \"{}\" does not exist", key);
  }

  void handle_slot(const LogState& state, std::span<const Commit>) override {
    applied_epochs_.insert(state.get_epoch());
  }
  void handle_reset(const LogState&) override {}

  LogState log_{IncarnationId{1}};
  std::set<Epoch> applied_epochs_;
};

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

TEST_F(LogReaderTest, fails_if_current_snapshot_is_missing) {
  before_snapshot_read_ = [this] {
    bucket_.erase(bucket_.lower_bound(std::string(kSnapshotPrefix)));
  };
  EXPECT_EQ(get_error_code(read_log()), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace fenceline
