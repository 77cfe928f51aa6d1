#include "replication/checkpointer.h"

#include <absl/container/flat_hash_set.h>

namespace fenceline {
namespace {

/// Limits snapshots to 1 MB/s, so that a large log state is written less often.
constexpr Duration kDelayPerSnapshotByte = std::chrono::microseconds(1);

}  // namespace

Checkpointer::Checkpointer(EffectQueue& queue, const ProtocolOptions& options, const LogReader& log)
    : effects_(queue), options_(options), log_(log), epoch_(log.get_state().get_epoch()) {
  start_checkpoint();
}

void Checkpointer::wait_for_next_round() {
  effects_.start_timer(options_.lease_period / 2, [this] {
    // A snapshot past a successor's checkpoint would be neither used nor deleted.
    if (log_.get_state().get_epoch() != epoch_) return;
    if (is_checkpoint_due()) return start_checkpoint();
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

void Checkpointer::start_checkpoint() {
  const auto state = std::make_shared<const LogState>(log_.get_state());
  const auto checkpoint = std::make_shared<Checkpoint>();
  effects_.request_effect(ComputeEffect{[=] { *checkpoint = encode_checkpoint(*state); }},
                          [=, this](const EffectResult&) { write_snapshot(*checkpoint); });
}

void Checkpointer::write_snapshot(const Checkpoint& checkpoint) {
  const auto& [pointer, bytes] = checkpoint;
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

std::vector<std::string> Checkpointer::select_superseded_keys(
    const std::vector<std::string>& keys) const {
  absl::flat_hash_set<SlotIndex> fences;
  for (const auto& [epoch, state] : log_.get_state().epochs) fences.insert(state.takeover_slot);
  std::vector<std::string> superseded;
  for (const std::string& key : keys) {
    const std::optional<SlotIndex> slot = parse_slot_index(key);
    if (!slot || *slot >= checkpoint_slot_) continue;
    if (!key.starts_with(kSlotPrefix) || !fences.contains(*slot)) superseded.push_back(key);
  }
  return superseded;
}

void Checkpointer::delete_superseded_objects(std::string_view prefix,
                                             std::function<void()> continuation) {
  effects_.request_effect(ListEffect{std::string(prefix)}, [=, this](const EffectResult& listing) {
    DeleteEffect deletion;
    if (listing) deletion.keys = select_superseded_keys(listing->keys);
    if (deletion.keys.empty()) return continuation();
    // The next sweep repeats a failed deletion.
    effects_.request_effect(std::move(deletion), [=](const EffectResult&) { continuation(); });
  });
}

}  // namespace fenceline
