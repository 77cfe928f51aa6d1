#include "log/log_reader.h"

#include "common/checksum.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxEarlySlotCount = 1024;
/// Slots outlive their checkpoint, so a reader that is far behind looks for one at this interval.
constexpr SlotIndex kSlotsPerCheckpointRead = 32;
/// The same interval once a probe has shown the pass to be long.
constexpr SlotIndex kMinSlotsPerCheckpointRead = 4;
/// Keeps that additional read from failing most passes while the store rejects many requests.
constexpr int kMaxPredecessorAttemptCount = 4;
/// The reads after which a pass starts to probe at doubling distances.
constexpr std::size_t kReadCountBeforeProbe = 8;

Result<proto::LogSlot> decode_slot(const SharedBytes& bytes) {
  ASSIGN_OR_RETURN(proto::LogSlot slot, decode_log_object<proto::LogSlot>(bytes));
  for (const proto::LogRecord& record : slot.records()) {
    if (proto::LogRecord::Type_IsValid(record.type())) continue;
    return make_error(ErrorCode::kUnsupportedFormatVersion,
                      "{} has a record of unknown type={}; upgrade the server",
                      format_slot_key(slot.index()), std::to_underlying(record.type()));
  }
  return slot;
}

}  // namespace

void check_incarnation(Effects& effects, std::string_view key, IncarnationId stored,
                       IncarnationId expected) {
  if (stored == IncarnationId() || stored == expected) return;
  effects.stop_protocol(
      "`{}` belongs to another incarnation of the database: incarnation={:016x}, expected {:016x}",
      key, stored, expected);
}

Result<proto::CheckpointPointer> decode_pointer(Effects& effects, IncarnationId incarnation,
                                                const EffectResult& result) {
  if (is_absent(result)) return proto::CheckpointPointer();
  RETURN_IF_ERROR(result);
  ASSIGN_OR_RETURN(auto pointer, decode_log_object<proto::CheckpointPointer>(result->bytes));
  check_incarnation(effects, kCheckpointKey, IncarnationId{pointer.incarnation()}, incarnation);
  return pointer;
}

void read_checkpoint(
    Effects& effects, IncarnationId incarnation,
    std::function<void(const Result<proto::CheckpointPointer>&, const EntityTag&)> continuation) {
  effects.read_object(kCheckpointKey, [=, &effects](const EffectResult& result) {
    const auto pointer = decode_pointer(effects, incarnation, result);
    if (!effects.is_stopped()) continuation(pointer, result ? result->entity_tag : EntityTag());
  });
}

void LogReader::require_slots(SlotIndex next_slot, std::string evidence) {
  if (next_slot <= required_next_slot_) return;
  required_next_slot_ = next_slot;
  requirement_evidence_ = std::move(evidence);
}

void LogReader::check_lease(const proto::Lease& lease) {
  if (lease.format_version() > kFormatVersion) {
    return effects_.stop_protocol(
        "`lease` has format_version={}, but this release reads format_version={}; upgrade the "
        "server",
        lease.format_version(), kFormatVersion);
  }
  check_incarnation(effects_, kLeaseKey, IncarnationId{lease.incarnation()}, state_.incarnation);
  if (!last_lease_ || is_older(last_lease_->checkpoint(), lease.checkpoint())) last_lease_ = lease;
  require_slots(lease.next_slot(), fmt::format("`lease` has next_slot={:#x}", lease.next_slot()));
}

void LogReader::add_durable_slot(const SharedBytes& bytes) {
  const Result<proto::LogSlot> slot = decode_slot(bytes);
  if (effects_.is_stopped() || !slot || slot->index() < state_.next_slot) return;
  if (state_.is_next_slot(*slot)) return apply_slot(*slot, bytes);
  require_slots(slot->index(), fmt::format("the primary wrote {}", format_slot_key(slot->index())));
  if (early_slots_.size() < kMaxEarlySlotCount) early_slots_.emplace(slot->index(), bytes);
  if (current_callbacks_.empty()) read_to_end([](const Status&) {});
}

void LogReader::apply_slot(const proto::LogSlot& slot, const SharedBytes& bytes) {
  const Result<std::vector<Commit>> commits = state_.apply_slot(slot, bytes);
  if (!commits) {
    // A partly applied slot must not be used.
    state_ = LogState{state_.incarnation};
    return effects_.stop_protocol("{}", commits.error().message);
  }
  if (pass_ && pass_->read_index == slot.index()) pass_->applied_checksum = state_.last_checksum;
  recent_slots_.add_slot(slot.index(), bytes);
  observer_.handle_slot(state_, *commits);
  early_slots_.erase(early_slots_.begin(), early_slots_.lower_bound(state_.next_slot));
  if (const auto next = early_slots_.extract(state_.next_slot)) add_durable_slot(next.mapped());
}

void LogReader::read_to_end(Callback callback) {
  if (!current_callbacks_.empty()) return next_callbacks_.push_back(std::move(callback));
  current_callbacks_.push_back(std::move(callback));
  start_pass();
}

void LogReader::start_pass() {
  const bool was_overtaken = pass_ && pass_->is_overtaken;
  pass_ = std::make_shared<Pass>(state_.next_slot);
  read_next_slot();
  if (was_overtaken) probe_ahead_of_stream();
}

void LogReader::probe_slot(SlotIndex index, const Callback& callback) {
  effects_.read_object(format_slot_key(index), [=, this, pass = pass_](const EffectResult& result) {
    if (!is_absent(result)) return callback(result.transform([](const EffectOutput&) {}));
    // Truncation may have deleted the slot.
    read_truncation_bound(effects_, state_.incarnation, index, [=](const auto& pointer) {
      if (!pointer) return callback(std::unexpected(pointer.error()));
      if (pointer->next_slot() <= index)
        pass->unwritten_slot = std::min(index, pass->unwritten_slot.value_or(index));
      callback({});
    });
  });
}

void LogReader::probe_later_slot() {
  if (pass_->unwritten_slot || std::exchange(pass_->is_probing, true)) return;
  pass_->probe_distance = std::max(2 * pass_->probe_distance, state_.next_slot - pass_->first_slot);
  probe_slot(state_.next_slot + pass_->probe_distance, [pass = pass_](const Status& status) {
    pass->is_probing = false;
    // Only a slot that was written is a reason to double the distance.
    if (!status) pass->probe_distance /= 2;
  });
}

/// At a constant commit rate, the first slot is absent for the probe, and the stream passes it
/// during the read of `checkpoint`. The second slot covers a rate that increases.
void LogReader::probe_ahead_of_stream() {
  const SlotIndex distance = (streamed_slots_per_read_ * 3 / 2) + 1;
  for (const SlotIndex index : {state_.next_slot + distance, state_.next_slot + (2 * distance)}) {
    if (!pass_->unwritten_slot || index < *pass_->unwritten_slot)
      probe_slot(index, [](const Status&) {});
  }
}

void LogReader::read_next_slot() {
  const SlotRead read{state_.next_slot, state_.last_checksum, lacks_required_slots()};
  pass_->read_index = read.index;
  effects_.read_object(format_slot_key(read.index),
                       std::bind_front(&LogReader::handle_stored_slot, this, read));
}

void LogReader::handle_stored_slot(const SlotRead& read, const EffectResult& result) {
  const SlotIndex index = read.index;
  if (is_absent(result)) return handle_missing_slot(read);
  if (!result) return finish_pass(std::unexpected(result.error()));
  const Result<proto::LogSlot> slot = decode_slot(result->bytes);
  if (!slot) {
    const auto fail_pass = [=, this, error = slot.error()] {
      finish_pass(
          make_error(error.code, "cannot decode {}: {}", format_slot_key(index), error.message));
    };
    // A checkpoint that is past a damaged slot makes that slot unnecessary.
    return slot.error().code == ErrorCode::kCorruptData ? check_truncation(index, fail_pass)
                                                        : fail_pass();
  }
  if (++pass_->read_count >= kReadCountBeforeProbe) probe_later_slot();

  const bool is_overtaken = index < state_.next_slot;
  const auto continue_pass = [=, this] {
    // The stream cannot end a pass, because it may carry a history that a restore has discarded.
    // This slot reached the bucket after the pass began, and so did any successor of it.
    if (pass_->unwritten_slot && index >= *pass_->unwritten_slot) return finish_pass({});
    read_next_slot();
    if (is_overtaken) probe_ahead_of_stream();
  };
  const auto apply_and_continue = [=, this, slot = *slot] {
    if (index < state_.next_slot)
      return check_applied_slot(index, pass_->applied_checksum, result, continue_pass);
    if (!state_.is_next_slot(slot)) {
      return effects_.stop_protocol("{} does not continue the history up to lsn={}",
                                    format_slot_key(index), state_.lsn);
    }
    apply_slot(slot, result->bytes);
    continue_pass();
  };
  if (is_overtaken) {
    pass_->is_overtaken = true;
    streamed_slots_per_read_ = state_.next_slot - index;
    return apply_and_continue();
  }
  const bool is_far_behind = pass_->unwritten_slot > index + kSlotsPerCheckpointRead;
  const SlotIndex interval = is_far_behind ? kMinSlotsPerCheckpointRead : kSlotsPerCheckpointRead;
  if (!state_.is_next_slot(*slot)) return check_truncation(index, apply_and_continue);
  // A stalled candidate's TAKEOVER can land in a truncated slot, with a valid checksum chain.
  if (is_takeover(*slot)) {
    return read_routine_bound(index, [=, this](const auto& pointer) {
      handle_checkpoint(index, pointer, apply_and_continue);
    });
  }
  if (index % interval != 0) return apply_and_continue();
  read_checkpoint(effects_, state_.incarnation, [=, this](const auto& pointer, const EntityTag&) {
    pointer ? handle_checkpoint(index, pointer, apply_and_continue) : apply_and_continue();
  });
}

/// A missing slot is the end of the log only if truncation did not delete it, nothing shows that it
/// existed, and the bucket still has its predecessor.
void LogReader::handle_missing_slot(const SlotRead& read) {
  if (read.is_required) {
    return check_truncation(read.index, [=, this] {
      effects_.stop_protocol("the log lacks {}, although {}; any commits after lsn={} are missing",
                             format_slot_key(read.index), requirement_evidence_, state_.lsn);
    });
  }
  const auto finish = [=, this] { finish_at_missing_slot(read.index); };
  if (read.index == 0) return check_truncation(read.index, finish);

  // The two reads are concurrent, so that the predecessor adds no round trip.
  struct Replies {
    std::optional<EffectResult> predecessor;
    std::optional<Result<proto::CheckpointPointer>> pointer;
  };
  const auto replies = std::make_shared<Replies>();
  const auto conclude = [=, this] {
    if (!replies->predecessor || !replies->pointer) return;
    const Result<proto::CheckpointPointer>& pointer = *replies->pointer;
    handle_checkpoint(read.index, pointer, [&] {
      if (pointer->next_slot() == read.index) return finish();
      check_applied_slot(read.index - 1, read.previous_checksum, *replies->predecessor, finish);
    });
  };
  effects_.request_with_retries(ReadEffect{format_slot_key(read.index - 1)},
                                kMaxPredecessorAttemptCount, [=](const EffectResult& result) {
                                  replies->predecessor = result;
                                  conclude();
                                });
  read_routine_bound(read.index, [=](const auto& pointer) {
    replies->pointer = pointer;
    conclude();
  });
}

/// If the stream has since delivered the slot `index`, it was either written after the read that
/// found it absent, or discarded by a restore. A second read distinguishes the two.
void LogReader::finish_at_missing_slot(SlotIndex index) {
  if (index == state_.next_slot) return finish_pass({});
  effects_.request_with_retries(ReadEffect{format_slot_key(index)}, kMaxPredecessorAttemptCount,
                                [=, this](const EffectResult& result) {
                                  check_applied_slot(index, pass_->applied_checksum, result,
                                                     [this] { finish_pass({}); });
                                });
}

/// `result` is from a read of the slot `index`, which this server applied with `checksum`.
void LogReader::check_applied_slot(SlotIndex index, Checksum checksum, const EffectResult& result,
                                   const std::function<void()>& if_equal) {
  if (result && compute_checksum(result->bytes.get_view()) == checksum) return if_equal();
  // Bytes that were damaged in transit are not evidence of another history.
  const auto slot = result.and_then(
      [](const EffectOutput& output) { return decode_log_object<proto::LogSlot>(output.bytes); });
  if (!slot && !is_absent(result)) return finish_pass(std::unexpected(slot.error()));
  // A truncation may have run between the two reads.
  check_truncation(index, [=, this] {
    effects_.stop_protocol(
        "the bucket was restored or damaged: it no longer has the {} that this "
        "server applied",
        format_slot_key(index));
  });
}

void LogReader::read_routine_bound(SlotIndex index, PointerCallback callback) {
  if (!last_lease_)
    return read_truncation_bound(effects_, state_.incarnation, index, std::move(callback));
  read_truncation_bound(effects_, state_.incarnation, index, *last_lease_, std::move(callback));
}

void LogReader::check_truncation(SlotIndex index, std::function<void()> if_not_truncated) {
  read_truncation_bound(effects_, state_.incarnation, index, [=, this](const auto& pointer) {
    handle_checkpoint(index, pointer, if_not_truncated);
  });
}

void LogReader::handle_checkpoint(SlotIndex index, const Result<proto::CheckpointPointer>& pointer,
                                  const std::function<void()>& if_not_truncated) {
  if (!pointer) return finish_pass(std::unexpected(pointer.error()));
  if (pointer->next_slot() <= state_.next_slot && Epoch{pointer->epoch()} > state_.get_epoch()) {
    return effects_.stop_protocol(
        "`checkpoint` has epoch={} at next_slot={:#x}, but the slots that this server applied lack "
        "its fence",
        pointer->epoch(), pointer->next_slot());
  }
  if (pointer->next_slot() <= index) return if_not_truncated();
  if (pointer->next_slot() <= state_.next_slot) return read_next_slot();
  load_snapshot(*pointer);
}

void LogReader::load_snapshot(const proto::CheckpointPointer& pointer) {
  effects_.read_object(format_snapshot_key(pointer), [=, this](const EffectResult& result) {
    if (is_absent(result)) {
      // The next checkpoint deletes this snapshot.
      return read_truncation_bound(effects_, state_.incarnation, pointer.next_slot(),
                                   [=, this](const auto& current) {
                                     if (!current)
                                       return finish_pass(std::unexpected(current.error()));
                                     if (current->next_slot() > pointer.next_slot())
                                       return load_snapshot(*current);
                                     handle_missing_snapshot(format_snapshot_key(pointer));
                                   });
    }
    if (!result) return finish_pass(std::unexpected(result.error()));
    Result<LogState> state = decode_checkpoint({pointer, result->bytes});
    if (!state) {
      return finish_pass(make_error(state.error().code, "cannot decode {}: {}",
                                    format_snapshot_key(pointer), state.error().message));
    }
    check_incarnation(effects_, format_snapshot_key(pointer), state->incarnation,
                      state_.incarnation);
    if (effects_.is_stopped()) return;
    if (state->next_slot > state_.next_slot) {
      pass_->first_slot += state->next_slot - state_.next_slot;
      state_ = *std::move(state);
      observer_.handle_reset(state_);
    }
    read_next_slot();
  });
}

void LogReader::handle_missing_snapshot(const std::string& key) {
  const std::string problem = fmt::format("the bucket lacks {}, which `checkpoint` names", key);
  if (!snapshot_repair_) return effects_.stop_protocol("{}", problem);
  const TimePoint send_time = effects_.get_time();
  effects_.read_object(kLeaseKey, [=, this](const EffectResult& result) {
    if (!result && !is_absent(result)) return finish_pass(std::unexpected(result.error()));
    if (!is_repair_expected(result, send_time)) return effects_.stop_protocol("{}", problem);
    finish_pass(
        make_error(ErrorCode::kUnavailable, "{}; waiting for the primary to replace it", problem));
  });
}

bool LogReader::is_repair_expected(const EffectResult& lease_result, TimePoint send_time) {
  if (!lease_result) return false;
  const auto lease = decode_log_object<proto::Lease>(lease_result->bytes);
  auto& [own_writer_id, entity_tag, deadline] = snapshot_repair_.value();
  // Release 1 records no incarnation, and repairs no snapshot.
  if (!lease || lease->holder_id() == own_writer_id ||
      IncarnationId{lease->incarnation()} != state_.incarnation) {
    return false;
  }
  // The second period covers a takeover.
  if (std::exchange(entity_tag, lease_result->entity_tag) != lease_result->entity_tag)
    deadline = effects_.get_time() + 2 * std::chrono::milliseconds(lease->period_ms());
  return send_time < deadline;
}

void LogReader::finish_pass(const Status& status) {
  const std::vector<Callback> finished =
      std::exchange(current_callbacks_, std::exchange(next_callbacks_, {}));
  if (!current_callbacks_.empty()) start_pass();
  for (const Callback& callback : finished) callback(status);
}

}  // namespace fenceline
