#include "replication/checkpointer.h"

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

/// Limits snapshots to 1 MB/s, so that a large log state is written less often.
constexpr Duration kDelayPerSnapshotByte = std::chrono::microseconds(1);

}  // namespace

Checkpointer::Checkpointer(EffectQueue& queue, const ProtocolOptions& options, const LogReader& log)
    : effects_(queue), options_(options), log_(log), epoch_(log.get_state().get_epoch()) {
  write_snapshot();
}

void Checkpointer::wait_for_next_round() {
  effects_.start_timer(options_.lease_period / 2, [this] {
    // A snapshot past a successor's checkpoint would be neither used nor deleted.
    if (log_.get_state().get_epoch() != epoch_) return;
    if (is_checkpoint_due()) return write_snapshot();
    const bool is_sweep_due =
        has_claimed_checkpoint() && truncation_schedule_.start_if_due(effects_.get_time());
    is_sweep_due ? truncate_log() : wait_for_next_round();
  });
}

bool Checkpointer::is_checkpoint_due() const {
  return effects_.get_time() >= earliest_snapshot_time_ &&
         (!has_claimed_checkpoint() ||
          log_.get_state().next_slot >= checkpoint_slot_ + options_.checkpoint_interval);
}

void Checkpointer::write_snapshot() {
  const auto [pointer, bytes] = encode_checkpoint(log_.get_state());
  earliest_snapshot_time_ = effects_.get_time() + kDelayPerSnapshotByte * std::ssize(bytes);
  effects_.request_effect(WriteEffect{format_snapshot_key(pointer), bytes},
                          [=, this](const EffectResult& result) {
                            result ? advance_pointer(pointer) : wait_for_next_round();
                          });
}

void Checkpointer::advance_pointer(const proto::CheckpointPointer& pointer) {
  read_checkpoint(effects_, [=, this](const auto& current, const EntityTag& entity_tag) {
    if (!current || current->epoch() > pointer.epoch() ||
        current->next_slot() > pointer.next_slot()) {
      return wait_for_next_round();
    }
    const WriteEffect write{std::string(kCheckpointKey), encode_log_object(pointer),
                            make_swap_condition(entity_tag)};
    effects_.request_effect(write, [=, this](const EffectResult& result) {
      if (!result) return wait_for_next_round();
      checkpoint_slot_ = pointer.next_slot();
      truncation_schedule_ = {effects_.get_time(), options_.listing_delay};
      truncate_log();
    });
  });
}

void Checkpointer::truncate_log() {
  delete_superseded_objects(kSlotPrefix, [this] {
    delete_superseded_objects(kSnapshotPrefix, [this] { wait_for_next_round(); });
  });
}

bool Checkpointer::is_superseded(std::string_view key) const {
  const std::optional<SlotIndex> slot = parse_slot_index(key);
  if (!slot || *slot >= checkpoint_slot_) return false;
  return !key.starts_with(kSlotPrefix) ||
         !std::ranges::contains(log_.get_state().epochs | std::views::values, *slot,
                                &EpochState::takeover_slot);
}

void Checkpointer::delete_superseded_objects(std::string_view prefix,
                                             std::function<void()> continuation) {
  effects_.request_effect(ListEffect{std::string(prefix)}, [=, this](const EffectResult& listing) {
    DeleteEffect deletion;
    if (listing) {
      std::ranges::copy_if(listing->keys, std::back_inserter(deletion.keys),
                           std::bind_front(&Checkpointer::is_superseded, this));
    }
    if (deletion.keys.empty()) return continuation();
    // The next sweep repeats a failed deletion.
    effects_.request_effect(std::move(deletion), [=](const EffectResult&) { continuation(); });
  });
}

}  // namespace fenceline
