#include "log/log_reader.h"

#include "common/assertion.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxEarlySlotCount = 1024;

}  // namespace

void read_checkpoint(
    Effects& effects,
    std::function<void(const Result<proto::CheckpointPointer>&, const EntityTag&)> continuation) {
  effects.read_object(kCheckpointKey, [continuation](const EffectResult& result) {
    if (is_absent(result)) return continuation(proto::CheckpointPointer(), "");
    if (!result) return continuation(std::unexpected(result.error()), "");
    continuation(decode_log_object<proto::CheckpointPointer>(result->bytes), result->entity_tag);
  });
}

void LogReader::add_durable_slot(const SharedBytes& bytes) {
  const Result<proto::LogSlot> slot = decode_log_object<proto::LogSlot>(bytes);
  if (!slot || slot->index() < state_.next_slot) return;
  if (state_.is_next_slot(*slot)) return apply_slot(*slot, bytes);
  if (early_slots_.size() < kMaxEarlySlotCount) early_slots_.emplace(slot->index(), bytes);
  if (current_callbacks_.empty()) read_to_end([](const Status&) {});
}

void LogReader::apply_slot(const proto::LogSlot& slot, const SharedBytes& bytes) {
  const Result<std::vector<Commit>> commits = state_.apply_slot(slot, bytes);
  if (!commits) fail_assertion(commits.error().message);
  observer_.handle_slot(state_, *commits);
  early_slots_.erase(early_slots_.begin(), early_slots_.lower_bound(state_.next_slot));
  if (const auto next = early_slots_.extract(state_.next_slot)) add_durable_slot(next.mapped());
}

void LogReader::read_to_end(Callback callback) {
  if (!current_callbacks_.empty()) return next_callbacks_.push_back(std::move(callback));
  current_callbacks_.push_back(std::move(callback));
  read_next_slot();
}

void LogReader::read_next_slot() {
  const SlotIndex index = state_.next_slot;
  effects_.read_object(format_slot_key(index),
                       std::bind_front(&LogReader::handle_stored_slot, this, index));
}

void LogReader::handle_stored_slot(SlotIndex index, const EffectResult& result) {
  // A missing slot is the end of the log only if it was not deleted by truncation.
  if (is_absent(result)) return check_truncation(index, [this] { finish_pass({}); });
  if (!result) return finish_pass(std::unexpected(result.error()));
  const Result<proto::LogSlot> slot = decode_log_object<proto::LogSlot>(result->bytes);
  if (!slot) return finish_pass(std::unexpected(slot.error()));

  const auto apply_and_continue = [this, index, slot = *slot, bytes = result->bytes] {
    if (index == state_.next_slot) {
      if (!state_.is_next_slot(slot)) {
        return finish_pass(make_error(ErrorCode::kCorruptData,
                                      "log slot={} does not follow its predecessor", index));
      }
      apply_slot(slot, bytes);
    }
    read_next_slot();
  };
  // A stalled candidate's TAKEOVER can land in a truncated slot, with a valid checksum chain.
  if (is_takeover(*slot) || !state_.is_next_slot(*slot)) {
    return check_truncation(index, apply_and_continue);
  }
  apply_and_continue();
}

void LogReader::check_truncation(SlotIndex index, std::function<void()> if_not_truncated) {
  read_checkpoint(effects_, [=, this](const auto& pointer, const EntityTag&) {
    if (!pointer) return finish_pass(std::unexpected(pointer.error()));
    if (pointer->next_slot() <= index) return if_not_truncated();
    if (pointer->next_slot() <= state_.next_slot) return read_next_slot();
    load_snapshot(*pointer);
  });
}

void LogReader::load_snapshot(const proto::CheckpointPointer& pointer) {
  effects_.read_object(format_snapshot_key(pointer), [=, this](const EffectResult& result) {
    if (is_absent(result)) {
      // The next checkpoint deletes this snapshot.
      return read_checkpoint(effects_, [=, this](const auto& current, const EntityTag&) {
        if (current && current->next_slot() > pointer.next_slot()) return load_snapshot(*current);
        finish_pass(std::unexpected(result.error()));
      });
    }
    if (!result) return finish_pass(std::unexpected(result.error()));
    Result<LogState> state = decode_checkpoint({pointer, result->bytes});
    if (!state) return finish_pass(std::unexpected(state.error()));
    if (state->incarnation != state_.incarnation) {
      return finish_pass(
          make_error(ErrorCode::kObjectNotInPrerequisiteState,
                     "the checkpoint belongs to another incarnation of the database"));
    }
    if (state->next_slot > state_.next_slot) {
      state_ = *std::move(state);
      observer_.handle_reset(state_);
    }
    read_next_slot();
  });
}

void LogReader::finish_pass(const Status& status) {
  const std::vector<Callback> finished =
      std::exchange(current_callbacks_, std::exchange(next_callbacks_, {}));
  if (!current_callbacks_.empty()) read_next_slot();
  for (const Callback& callback : finished) callback(status);
}

}  // namespace fenceline
