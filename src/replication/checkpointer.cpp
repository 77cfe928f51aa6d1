#include "replication/checkpointer.h"

#include <absl/container/flat_hash_set.h>

#include "common/assertion.h"
#include "common/checksum.h"

namespace fenceline {
namespace {

/// Limits snapshots to 1 MB/s, so that a large log state is written less often.
constexpr Duration kDelayPerSnapshotByte = std::chrono::microseconds(1);
/// Bounds the number of keys that a truncation lists.
constexpr Duration kMaxTruncationDelay = std::chrono::minutes(10);
constexpr Duration kFinalizationRetryDelay = std::chrono::milliseconds(100);

/// Limits the periodic reads of the snapshot to 100 KB/s.
Duration compute_verification_interval(const ProtocolOptions& options,
                                       const SharedBytes& snapshot) {
  return (5 * options.lease_period) + (10 * kDelayPerSnapshotByte * std::ssize(snapshot));
}

}  // namespace

Checkpointer::Checkpointer(EffectQueue& queue, const ProtocolOptions& options, LogReader& log,
                           LeaseKeeper& lease, CommitPipeline& pipeline)
    : effects_(queue),
      options_(options),
      log_(log),
      lease_(lease),
      pipeline_(pipeline),
      epoch_(log.get_state().get_epoch()),
      fence_slot_(log.get_state().epochs.at(epoch_).takeover_slot),
      is_finalizing_(is_pipeline_blocked()) {
  start_checkpoint();
}

void Checkpointer::read_pointer(
    std::function<void(const Result<proto::CheckpointPointer>&, const EntityTag&)> continuation) {
  const auto handle_pointer = [this, continuation = std::move(continuation)](
                                  const auto& current, const EntityTag& entity_tag) {
    if (!current) return continuation(current, entity_tag);
    const Epoch epoch{current->epoch()};
    // A late renewal can replace the successor's lease, and so hide the takeover.
    if (epoch > epoch_) log_.read_to_end([](const Status&) {});
    if (!has_claimed_checkpoint() ||
        std::pair(epoch, current->next_slot()) >= std::pair(epoch_, checkpoint_slot_)) {
      return continuation(current, entity_tag);
    }
    if (entity_tag.empty()) {
      return effects_.stop_protocol(
          "the bucket was restored: `checkpoint` moved back from slot={} to slot={}",
          checkpoint_slot_, current->next_slot());
    }
    // Even a write that has succeeded can have an earlier attempt in flight, so only a renewal
    // excludes a restore. Readers meanwhile use the pointer in `lease`.
    if (!regression_time_) regression_time_ = effects_.get_time();
    if (pipeline_.get_expiry() <= *regression_time_ + options_.get_lease_validity())
      return wait_for_next_round();
    has_unconfirmed_checkpoint_ = true;
    continuation(current, entity_tag);
  };
  read_checkpoint(effects_, log_.get_state().incarnation, handle_pointer);
}

void Checkpointer::wait_for_next_round() {
  const Duration delay =
      is_pipeline_blocked() ? kFinalizationRetryDelay : options_.lease_period / 2;
  effects_.start_timer(delay, [this] {
    // A snapshot past a successor's checkpoint would be neither used nor deleted.
    if (log_.get_state().get_epoch() != epoch_) return;
    if (!has_valid_lease()) return wait_for_next_round();
    if ((is_pipeline_blocked() && checkpoint_slot_ < log_.get_state().next_slot) ||
        is_checkpoint_due()) {
      return start_checkpoint();
    }
    // Replicas need a readable `checkpoint`, so its repair cannot wait for further commits.
    read_pointer([this](const auto& current, const EntityTag&) {
      if (log_.get_state().get_epoch() != epoch_ || !has_valid_lease())
        return wait_for_next_round();
      const bool is_damaged = !current && current.error().code == ErrorCode::kCorruptData;
      if (is_damaged && effects_.get_time() >= earliest_snapshot_time_) return start_checkpoint();
      if (!current || Epoch{current->epoch()} != epoch_) return wait_for_next_round();
      verify_snapshot_if_due(*current);
    });
  });
}

void Checkpointer::finalize_contested_slot() {
  if (is_finalizing_ && !is_pipeline_blocked()) {
    is_finalizing_ = false;
    pipeline_.resume_appending();
  }
  if (!has_valid_lease() || !is_pipeline_blocked()) return finalization_deadline_.reset();
  if (!std::exchange(is_finalizing_, true)) {
    // The current round can wait for minutes on requests that no commit needs.
    effects_.cancel_continuations();
    return start_checkpoint();
  }
  if (is_encoding_) return;
  // A holder that cannot write a checkpoint must not exclude the other candidates. A large snapshot
  // gets the time of its transfer at 1 MB/s too.
  const TimePoint now = effects_.get_time();
  if (!finalization_deadline_)
    finalization_deadline_ = std::max(now, earliest_snapshot_time_) + options_.get_write_timeout();
  if (now >= *finalization_deadline_) lease_.release_lease();
}

/// After a truncation, the snapshot is the only stored copy of the earlier commits.
void Checkpointer::verify_snapshot_if_due(const proto::CheckpointPointer& pointer) {
  const TimePoint now = effects_.get_time();
  const bool is_truncation_due = pending_truncation_ && now >= pending_truncation_->due_time;
  if (now < snapshot_verification_time_ && !is_truncation_due) return truncate_log_if_due();
  effects_.read_object(format_snapshot_key(pointer), [=, this](const EffectResult& result) {
    if (result && compute_checksum(result->bytes.get_view()).value == pointer.snapshot_checksum()) {
      snapshot_verification_time_ =
          effects_.get_time() + compute_verification_interval(options_, result->bytes);
      return truncate_log_if_due();
    }
    has_unconfirmed_checkpoint_ |= result || is_absent(result);
    wait_for_next_round();
  });
}

bool Checkpointer::is_checkpoint_due() const {
  return effects_.get_time() >= earliest_snapshot_time_ &&
         (has_unconfirmed_checkpoint_ ||
          log_.get_state().next_slot >= checkpoint_slot_ + options_.checkpoint_interval);
}

void Checkpointer::start_checkpoint() {
  FENCELINE_ASSERT(log_.get_state().get_epoch() == epoch_);
  has_unconfirmed_checkpoint_ = true;
  is_encoding_ = true;
  const auto state = std::make_shared<const LogState>(log_.get_state());
  const auto checkpoint = std::make_shared<Checkpoint>();
  effects_.request_effect(ComputeEffect{[=] { *checkpoint = encode_checkpoint(*state); }},
                          [=, this](const EffectResult&) { write_snapshot(*checkpoint); });
}

void Checkpointer::write_snapshot(const Checkpoint& checkpoint) {
  is_encoding_ = false;
  if (!has_valid_lease()) return wait_for_next_round();
  const auto& [pointer, bytes] = checkpoint;
  snapshot_verification_time_ =
      effects_.get_time() + compute_verification_interval(options_, bytes);
  earliest_snapshot_time_ = effects_.get_time() + kDelayPerSnapshotByte * std::ssize(bytes);
  effects_.request_effect(WriteEffect{format_snapshot_key(pointer), bytes},
                          [=, this](const EffectResult& result) {
                            result ? advance_pointer(pointer) : wait_for_next_round();
                          });
}

void Checkpointer::advance_pointer(const proto::CheckpointPointer& pointer) {
  FENCELINE_ASSERT(Epoch{pointer.epoch()} == epoch_);
  FENCELINE_ASSERT(checkpoint_slot_ <= pointer.next_slot() &&
                   pointer.next_slot() <= log_.get_state().next_slot);
  // A contested slot need not wait for `checkpoint`, unless that may be absent. Readers ignore the
  // pointer in `lease` then.
  if (is_pipeline_blocked() &&
      (has_claimed_checkpoint() || lease_.get_previous_lease().has_checkpoint()))
    lease_.record_checkpoint(pointer);
  read_pointer([=, this](const auto& current, const EntityTag& entity_tag) {
    if (!current && current.error().code == ErrorCode::kCorruptData)
      return replace_damaged_pointer(pointer, entity_tag);
    if (current && !has_claimed_checkpoint() && Epoch{current->epoch()} < epoch_ &&
        current->next_slot() > fence_slot_) {
      return effects_.stop_protocol("`checkpoint` has a slot of epoch={} in place of the fence {}",
                                    current->epoch(), format_slot_key(fence_slot_));
    }
    if (!current || is_older(pointer, *current)) return wait_for_next_round();
    write_pointer(pointer, entity_tag);
  });
}

/// The damaged pointer can be ahead of `pointer` only if a successor wrote it. That successor's
/// fence is permanent, and is the next slot or follows the one slot in flight.
void Checkpointer::replace_damaged_pointer(const proto::CheckpointPointer& pointer,
                                           const EntityTag& entity_tag) {
  if (log_.get_state().get_epoch() != epoch_) return wait_for_next_round();
  const SlotIndex next_slot = log_.get_state().next_slot;
  require_no_fence(next_slot, [=, this] {
    require_no_fence(next_slot + 1, [=, this] { write_pointer(pointer, entity_tag); });
  });
}

void Checkpointer::require_no_fence(SlotIndex index, std::function<void()> continuation) {
  effects_.read_object(format_slot_key(index), [this, continuation = std::move(continuation)](
                                                   const EffectResult& result) {
    const auto slot = result.and_then(
        [](const EffectOutput& output) { return decode_log_object<proto::LogSlot>(output.bytes); });
    is_absent(result) || (slot && !is_takeover(*slot)) ? continuation() : wait_for_next_round();
  });
}

void Checkpointer::write_pointer(const proto::CheckpointPointer& pointer,
                                 const EntityTag& entity_tag) {
  if (!has_valid_lease()) return wait_for_next_round();
  const WriteEffect write{std::string(kCheckpointKey), encode_log_object(pointer),
                          make_swap_condition(entity_tag)};
  effects_.request_effect(write, [=, this](const EffectResult& result) {
    if (!result) return wait_for_next_round();
    regression_time_.reset();
    checkpoint_slot_ = pointer.next_slot();
    has_unconfirmed_checkpoint_ = false;
    lease_.record_checkpoint(pointer);
    schedule_truncation();
    truncate_log_if_due();
  });
}

void Checkpointer::schedule_truncation() {
  if (pending_truncation_ || truncation_slot_ == checkpoint_slot_) return;
  // A lease that is valid after this delay was written after the checkpoint, so its `next_slot`
  // and its pointer bound the truncation. `read_truncation_bound` relies on that.
  const Duration delay =
      std::max(std::min(options_.retention, kMaxTruncationDelay), options_.get_lease_validity());
  pending_truncation_ = {checkpoint_slot_, effects_.get_time() + delay};
}

void Checkpointer::truncate_log_if_due() {
  const TimePoint now = effects_.get_time();
  if (pending_truncation_ && now >= pending_truncation_->due_time) {
    truncation_slot_ = pending_truncation_->slot;
    pending_truncation_.reset();
    schedule_truncation();
    truncation_schedule_ = {now, options_.listing_delay};
  } else if (truncation_slot_ == 0 || !truncation_schedule_.start_if_due(now)) {
    return wait_for_next_round();
  }
  // A copy that is too slow for the slots of its checkpoint then misses that snapshot too, and so
  // does a server that reads a late write of `checkpoint`.
  delete_superseded_objects(kSnapshotPrefix, [this] {
    delete_superseded_objects(kSlotPrefix, [this] { wait_for_next_round(); });
  });
}

std::vector<std::string> Checkpointer::select_superseded_keys(
    const std::vector<std::string>& keys) const {
  FENCELINE_ASSERT(has_claimed_checkpoint());
  FENCELINE_ASSERT(truncation_slot_ <= checkpoint_slot_);
  absl::flat_hash_set<SlotIndex> fences;
  for (const auto& [epoch, state] : log_.get_state().epochs) fences.insert(state.takeover_slot);
  std::vector<std::string> superseded;
  for (const std::string& key : keys) {
    const std::optional<SlotIndex> slot = parse_slot_index(key);
    if (!slot || *slot >= truncation_slot_) continue;
    if (!key.starts_with(kSlotPrefix) || !fences.contains(*slot)) superseded.push_back(key);
  }
  return superseded;
}

void Checkpointer::delete_superseded_objects(std::string_view prefix,
                                             std::function<void()> continuation) {
  effects_.request_effect(ListEffect{std::string(prefix)}, [=, this](const EffectResult& listing) {
    // The next sweep repeats a failed deletion.
    if (!listing || !has_valid_lease()) return wait_for_next_round();
    DeleteEffect deletion{select_superseded_keys(listing->keys)};
    if (deletion.keys.empty()) return continuation();
    effects_.request_effect(std::move(deletion), [=, this](const EffectResult& result) {
      result ? continuation() : wait_for_next_round();
    });
  });
}

}  // namespace fenceline
