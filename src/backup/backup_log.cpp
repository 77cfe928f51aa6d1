#include "backup/backup_log.h"

#include <spdlog/spdlog.h>

#include <map>
#include <ranges>
#include <set>

#include "common/assertion.h"
#include "common/checksum.h"
#include "common/concurrency.h"
#include "history/history_reader.h"
#include "log/database_identity.h"
#include "log/effects.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentWrites = 64;

std::unexpected<Error> make_refusal(std::string_view cause) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}; give --to an empty prefix",
                    cause);
}

/// Succeeds if `key` has `bytes` afterwards. Replaces only a damaged object.
Task<Status> create_object(ObjectStore& target, std::string key, SharedBytes bytes) {
  WriteCondition condition{.must_be_absent = true};
  for (int attempt_count = 1;; ++attempt_count) {
    const auto result = co_await target.write_object(key, bytes, condition,
                                                     make_backup_request_options(bytes.size()));
    if (result) co_return Status();
    CO_ASSIGN_OR_RETURN(const ObjectContent stored, co_await read_if_present(target, key));
    if (stored.bytes == bytes) co_return Status();
    if (has_valid_checksum(stored.bytes.get_view())) break;
    if (attempt_count == kMaxBackupAttemptCount) co_return std::unexpected(result.error());
    condition = make_swap_condition(stored.entity_tag);
  }
  co_return make_error(
      ErrorCode::kPreconditionFailed,
      "the backup has another {}; if `fenceline reincarnate` was interrupted, run it again", key);
}

/// Rewrites an object in the present format, which the programs of earlier releases refuse.
Task<Status> replace_object(ObjectStore& target, std::string_view key, const ObjectContent& stored,
                            SharedBytes bytes) {
  const WriteCondition condition = make_swap_condition(stored.entity_tag);
  CO_RETURN_IF_ERROR(co_await target.write_object(std::string(key), std::move(bytes), condition,
                                                  make_backup_request_options()));
  co_return Status();
}

/// Object IDs repeat among databases, so a pass would take such an object for its own copy.
Task<Status> require_no_database_key(ObjectStore& target) {
  const auto key = co_await find_database_key(target, target);
  // A target that refuses listings must still get the commits.
  if (!key && key.error().code == ErrorCode::kAccessDenied) co_return Status();
  CO_RETURN_IF_ERROR(key);
  if (!*key || **key == kLeaseKey) co_return Status();
  co_return make_refusal(fmt::format("--to has no `lease`, but the key `{}` of a database", **key));
}

/// A slot of an interrupted pass would follow `state` once that is published. It can be one of a
/// copy of the database, which has the same incarnation.
Task<Status> check_next_slot(ObjectStore& target, const LogState& state) {
  const std::string key = format_slot_key(state.next_slot);
  CO_ASSIGN_OR_RETURN(const ObjectContent stored, co_await read_if_present(target, key));
  const auto slot = decode_log_object<proto::LogSlot>(stored.bytes);
  if (!slot || state.is_next_slot(*slot)) co_return Status();
  co_return make_refusal(fmt::format("--to has a {} that does not continue the source's log", key));
}

/// Returns the primary that wrote `bytes` as the fence of `epoch`, or 0 for any other object.
std::uint64_t find_fence_writer(const SharedBytes& bytes, Epoch epoch) {
  const auto slot = decode_log_object<proto::LogSlot>(bytes);
  return slot && is_takeover(*slot) && Epoch{slot->epoch()} == epoch ? slot->writer_id() : 0;
}

}  // namespace

Task<Result<BackupLog>> BackupLog::open_log(ObjectStore& target, proto::Lease source_lease) {
  BackupLog log(target);
  log.state_.incarnation = IncarnationId{source_lease.incarnation()};
  std::vector<Task<Result<ObjectContent>>> reads;
  for (const std::string_view key : {kLeaseKey, kIdentityKey, kCheckpointKey})
    reads.push_back(read_if_present(target, std::string(key)));
  reads.push_back(read_if_present(target, format_slot_key(0)));
  CO_ASSIGN_OR_RETURN(const auto contents, co_await await_all(std::move(reads), 4));
  const auto is_present = [](const ObjectContent& content) { return !content.entity_tag.empty(); };
  if (std::ranges::none_of(contents, is_present)) {
    CO_RETURN_IF_ERROR(co_await require_no_database_key(target));
    proto::Lease lease;
    lease.set_incarnation(source_lease.incarnation());
    lease.set_next_slot(1);
    lease.set_is_released(true);
    lease.set_is_backup(true);
    CO_RETURN_IF_ERROR(
        co_await create_object(target, std::string(kLeaseKey), encode_log_object(lease)));
    log.was_empty_ = true;
    co_return log;
  }
  const ObjectContent& stored_lease = contents[0];
  const ObjectContent& stored_identity = contents[1];
  proto::Lease lease;
  if (is_present(stored_lease)) {
    CO_ASSIGN_OR_RETURN(lease, decode_log_object<proto::Lease>(stored_lease.bytes));
  }
  if (!lease.is_backup()) co_return make_refusal("--to holds a database, or a promoted backup");
  if (lease.incarnation() != source_lease.incarnation())
    co_return make_refusal("--to holds the backup of another database or incarnation");
  if (lease.format_version() > kFormatVersion) {
    co_return make_error(ErrorCode::kUnsupportedFormatVersion,
                         "--to has format_version={}; upgrade this program first",
                         lease.format_version());
  }
  log.has_identity_ = has_valid_checksum(stored_identity.bytes.get_view());
  if (log.has_identity_) {
    CO_ASSIGN_OR_RETURN(const DatabaseIdentity identity, decode_identity(stored_identity.bytes));
    if (identity.has_earlier_format && identity.is_backup) {
      CO_RETURN_IF_ERROR(co_await replace_object(target, kIdentityKey, stored_identity,
                                                 encode_identity(identity)));
    }
  }
  if (lease.format_version() < kFormatVersion) {
    CO_RETURN_IF_ERROR(
        co_await replace_object(target, kLeaseKey, stored_lease, encode_log_object(lease)));
  }
  if (is_present(contents[2])) CO_RETURN_IF_ERROR(co_await log.read_state(lease, contents[2]));
  if (log.has_state_) CO_RETURN_IF_ERROR(co_await log.create_identity());
  co_return log;
}

Task<Status> BackupLog::read_state(proto::Lease lease, ObjectContent stored_pointer) {
  Result<FetchedLog> fetched = co_await fetch_log(*target_, lease, nullptr, 0);
  if (!fetched && !is_object_damage(fetched.error())) co_return std::unexpected(fetched.error());
  if (fetched) {
    pointer_ = fetched->pointer;
    pointer_entity_tag_ = fetched->pointer_entity_tag;
  } else {
    pointer_ = decode_log_object<proto::CheckpointPointer>(stored_pointer.bytes).value_or(pointer_);
    pointer_entity_tag_ = stored_pointer.entity_tag;
  }
  if (pointer_.next_slot() > 0 && pointer_.incarnation() != lease.incarnation())
    co_return make_refusal("`fenceline reincarnate` has begun to promote the backup");
  if (!fetched) {
    spdlog::warn("replacing the log of the backup: {}", fetched.error().message);
    co_return Status();
  }
  state_ = std::move(fetched->state);
  has_state_ = !pointer_entity_tag_.empty();
  co_return Status();
}

/// Follows the first checkpoint, so that a replica waits for the first copy.
Task<Status> BackupLog::create_identity() {
  if (std::exchange(has_identity_, true)) co_return Status();
  DatabaseIdentity identity = generate_identity();
  identity.incarnation = state_.incarnation;
  identity.is_backup = true;
  co_return co_await create_object(*target_, std::string(kIdentityKey), encode_identity(identity));
}

/// An epoch has one writer. So two logs with the same fence agree until either has the next one.
Task<Status> BackupLog::check_continuation(ObjectReader& source, const LogState& state) const {
  // `reincarnate` replaces the source's `checkpoint` before its `lease`, and keeps its epochs.
  if (state.incarnation != state_.incarnation)
    co_return make_refusal("`fenceline reincarnate` has replaced the `checkpoint` of --store");
  const SlotIndex next_slot = has_state_ ? state_.next_slot : pointer_.next_slot();
  const Epoch epoch = has_state_ ? state_.get_epoch() : Epoch{pointer_.epoch()};
  if (next_slot == 0) co_return Status();
  const bool has_other_last_slot =
      has_state_ && state.next_slot == next_slot && state.last_checksum != state_.last_checksum;
  if (!has_other_last_slot && state.next_slot >= next_slot &&
      state.find_epoch_before(next_slot) == epoch) {
    const SlotIndex index = state.epochs.at(epoch).takeover_slot;
    const std::string key = format_slot_key(index);
    CO_ASSIGN_OR_RETURN(const ObjectContent original, co_await read_if_present(source, key));
    CO_ASSIGN_OR_RETURN(const ObjectContent copy, co_await read_if_present(*target_, key));
    // A fence that is lost, damaged or replaced by a late write is not evidence of another history.
    const bool has_other_fence = find_fence_writer(original.bytes, epoch) != 0 &&
                                 find_fence_writer(copy.bytes, epoch) != 0 &&
                                 original.bytes != copy.bytes;
    if (!has_other_fence && (!has_state_ || state_.epochs.at(epoch).takeover_slot == index))
      co_return Status();
  }
  co_return make_refusal(fmt::format(
      "the source was restored: its log at lsn={} does not continue the backup's at lsn={}",
      state.lsn, state_.lsn));
}

Task<Status> BackupLog::check_same_history(ObjectReader& source, proto::Lease lease) const {
  CO_ASSIGN_OR_RETURN(const ObjectContent last_slot,
                      co_await read_if_present(source, format_slot_key(state_.next_slot - 1)));
  if (compute_checksum(last_slot.bytes.get_view()) == state_.last_checksum) co_return Status();
  // A checkpoint can have replaced that slot.
  CO_ASSIGN_OR_RETURN(const FetchedLog log, co_await fetch_log(source, lease, nullptr, 0));
  co_return co_await check_continuation(source, log.state);
}

Task<Status> BackupLog::write_log_end(Epoch epoch) const {
  proto::LogEnd log_end;
  log_end.set_next_slot(state_.next_slot);
  log_end.set_epoch(epoch.value);
  log_end.set_incarnation(state_.incarnation.value);
  return create_object(*target_, format_log_end_key(state_.next_slot, epoch),
                       encode_log_object(log_end));
}

Task<Status> BackupLog::record_log_end() const {
  const std::string key = format_log_end_key(state_.next_slot, state_.get_epoch());
  CO_ASSIGN_OR_RETURN(const ObjectContent stored, co_await read_if_present(*target_, key));
  if (has_valid_checksum(stored.bytes.get_view())) co_return Status();
  co_return co_await write_log_end(state_.get_epoch());
}

Task<Status> BackupLog::copy_fences(ObjectReader& source, const LogState& state,
                                    SlotIndex first_slot) const {
  // After a reincarnation, one fence can serve several epochs.
  std::map<SlotIndex, Epoch> last_epochs;
  for (const auto& [epoch, epoch_state] : state.epochs)
    last_epochs[epoch_state.takeover_slot] = epoch;
  const std::vector fences(last_epochs.lower_bound(first_slot), last_epochs.end());
  const auto start_copy = [&](std::size_t index) {
    return copy_fence(source, fences[index].first, fences[index].second);
  };
  co_return co_await run_concurrently(fences.size(), kMaxConcurrentWrites, start_copy);
}

Task<Status> BackupLog::copy_fence(ObjectReader& source, SlotIndex index, Epoch epoch) const {
  const std::string key = format_slot_key(index);
  CO_ASSIGN_OR_RETURN(const ObjectContent copy, co_await read_if_present(*target_, key));
  if (has_valid_checksum(copy.bytes.get_view())) co_return Status();
  CO_ASSIGN_OR_RETURN(const ObjectContent original, co_await read_if_present(source, key));
  const auto slot = decode_log_object<proto::LogSlot>(original.bytes);
  if (slot && is_fence(*slot, epoch))
    co_return co_await create_object(*target_, key, original.bytes);
  // The fence is lost, or a late write has replaced it. As the backup's next slot, that write's
  // discarded commit would appear, so the backup gets a fence without a writer.
  const Checksum previous = slot ? Checksum{slot->previous_checksum()} : state_.last_checksum;
  const LogState position{state_.incarnation, index, previous};
  co_return co_await create_object(*target_, key,
                                   encode_log_object(position.make_takeover_slot(epoch, 0, "")));
}

Task<Status> BackupLog::append_slots(FetchedLog log) {
  FENCELINE_ASSERT(!log.slots.empty() &&
                   state_.next_slot + log.slots.size() == log.state.next_slot);
  CO_RETURN_IF_ERROR(co_await check_next_slot(*target_, log.state));
  if (log.state.get_epoch() > state_.get_epoch())
    CO_RETURN_IF_ERROR(co_await write_log_end(log.state.get_epoch()));
  const auto create_slot = [&](std::size_t offset) {
    return create_object(*target_, format_slot_key(state_.next_slot + offset), log.slots[offset]);
  };
  // `write_checkpoint` also writes fences, which must not complete an interrupted series.
  std::size_t last_offset = 0;
  while (is_takeover(decode_log_object<proto::LogSlot>(log.slots.at(last_offset)).value()))
    ++last_offset;
  const auto create_other_slot = [&](std::size_t index) {
    return create_slot(index < last_offset ? index : index + 1);
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(log.slots.size() - 1, kMaxConcurrentWrites, create_other_slot));
  CO_RETURN_IF_ERROR(co_await create_slot(last_offset));
  state_ = std::move(log.state);
  co_return co_await write_log_end(state_.get_epoch());
}

Task<Status> BackupLog::write_checkpoint(ObjectReader& source, LogState state, bool needs_sweep) {
  CO_RETURN_IF_ERROR(co_await check_next_slot(*target_, state));
  CO_RETURN_IF_ERROR(co_await copy_fences(source, state, state_.next_slot));
  Checkpoint checkpoint = encode_checkpoint(state);
  checkpoint.pointer.set_needs_sweep(needs_sweep);
  CO_RETURN_IF_ERROR(co_await create_object(*target_, format_snapshot_key(checkpoint.pointer),
                                            checkpoint.snapshot));
  std::set<std::string> superseded_keys;
  if (pointer_.next_slot() > 0) superseded_keys.insert(format_snapshot_key(pointer_));
  for (SlotIndex slot = pointer_.next_slot(); has_state_ && slot <= state_.next_slot; ++slot) {
    superseded_keys.insert(format_log_end_key(slot, state_.find_epoch_before(slot)));
    if (slot < state_.next_slot) superseded_keys.insert(format_slot_key(slot));
  }
  superseded_keys.erase(format_snapshot_key(checkpoint.pointer));
  for (const EpochState& epoch : state.epochs | std::views::values)
    superseded_keys.erase(format_slot_key(epoch.takeover_slot));
  CO_RETURN_IF_ERROR(co_await swap_pointer(checkpoint.pointer));
  state_ = std::move(state);
  has_state_ = true;
  CO_RETURN_IF_ERROR(co_await create_identity());
  CO_RETURN_IF_ERROR(co_await write_log_end(state_.get_epoch()));
  if (superseded_keys.empty()) co_return Status();
  // The log holds no rows, and a primary truncates what remains of it after a promotion.
  std::ignore = co_await target_->delete_objects(std::ranges::to<std::vector>(superseded_keys),
                                                 make_backup_request_options());
  co_return Status();
}

Task<Status> BackupLog::record_sweep() {
  proto::CheckpointPointer pointer = pointer_;
  pointer.set_needs_sweep(false);
  return swap_pointer(pointer);
}

Task<Status> BackupLog::swap_pointer(proto::CheckpointPointer pointer) {
  const WriteCondition condition = make_swap_condition(pointer_entity_tag_);
  CO_ASSIGN_OR_RETURN(
      pointer_entity_tag_,
      co_await target_->write_object(std::string(kCheckpointKey), encode_log_object(pointer),
                                     condition, make_backup_request_options()));
  pointer_ = std::move(pointer);
  co_return Status();
}

}  // namespace fenceline
