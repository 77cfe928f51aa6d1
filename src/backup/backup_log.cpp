#include "backup/backup_log.h"

#include <set>

#include "common/assertion.h"
#include "common/concurrency.h"
#include "log/database_identity.h"
#include "log/effects.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentWrites = 64;

std::unexpected<Error> make_refusal(std::string_view cause) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}; give --to an empty prefix",
                    cause);
}

/// Succeeds if `key` has `bytes` afterwards.
Task<Status> create_object(ObjectStore& target, std::string key, SharedBytes bytes) {
  const WriteCondition condition{.must_be_absent = true};
  for (int attempt_count = 1;; ++attempt_count) {
    const auto result = co_await target.write_object(key, bytes, condition,
                                                     make_backup_request_options(bytes.size()));
    if (result) co_return Status();
    CO_ASSIGN_OR_RETURN(const ObjectContent stored, co_await read_if_present(target, key));
    if (stored.bytes == bytes) co_return Status();
    if (!stored.entity_tag.empty()) break;
    if (attempt_count == kMaxBackupAttemptCount) co_return std::unexpected(result.error());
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

Task<Status> copy_fence(ObjectReader& source, ObjectStore& target, std::string key) {
  CO_ASSIGN_OR_RETURN(const ObjectContent fence, co_await read_if_present(source, key));
  // No table needs it, and `verify` reports it for both.
  if (fence.entity_tag.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto slot, decode_log_object<proto::LogSlot>(fence.bytes));
  // A late write has replaced it. As the backup's next slot, that discarded commit would appear.
  if (!is_takeover(slot)) co_return Status();
  co_return co_await create_object(target, key, fence.bytes);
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
  if (is_present(stored_identity)) {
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
  if (!is_present(contents[2])) co_return log;
  CO_ASSIGN_OR_RETURN(FetchedLog fetched, co_await fetch_log(target, lease, nullptr, 0));
  if (fetched.state.incarnation != log.state_.incarnation)
    co_return make_refusal("`fenceline reincarnate` has begun to promote the backup");
  log.state_ = std::move(fetched.state);
  log.pointer_ = fetched.pointer;
  log.pointer_entity_tag_ = fetched.pointer_entity_tag;
  if (!is_present(stored_identity)) CO_RETURN_IF_ERROR(co_await log.create_identity());
  co_return log;
}

/// Follows the first checkpoint, so that a replica waits for the first copy.
Task<Status> BackupLog::create_identity() const {
  DatabaseIdentity identity = generate_identity();
  identity.incarnation = state_.incarnation;
  identity.is_backup = true;
  return create_object(*target_, std::string(kIdentityKey), encode_identity(identity));
}

/// An epoch has one writer. So two logs with the same fence agree until either has the next one.
Task<Status> BackupLog::check_continuation(ObjectReader& source, const LogState& state) const {
  const std::string key = format_slot_key(state_.epochs.rbegin()->second.takeover_slot);
  if (state.next_slot >= state_.next_slot &&
      state.find_epoch_before(state_.next_slot) == state_.get_epoch()) {
    CO_ASSIGN_OR_RETURN(const ObjectContent original, co_await read_if_present(source, key));
    CO_ASSIGN_OR_RETURN(const ObjectContent copy, co_await read_if_present(*target_, key));
    if (original.bytes == copy.bytes || original.entity_tag.empty() || copy.entity_tag.empty())
      co_return Status();
    // Bytes that were damaged in transit are not evidence of another history.
    CO_RETURN_IF_ERROR(decode_log_object<proto::LogSlot>(original.bytes));
    CO_RETURN_IF_ERROR(decode_log_object<proto::LogSlot>(copy.bytes));
  }
  co_return make_refusal(fmt::format(
      "the source was restored: its log at lsn={} does not continue the backup's at lsn={}",
      state.lsn, state_.lsn));
}

Task<Status> BackupLog::append_slots(FetchedLog log) {
  FENCELINE_ASSERT(!log.slots.empty() &&
                   state_.next_slot + log.slots.size() == log.state.next_slot);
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
  co_return Status();
}

Task<Status> BackupLog::write_checkpoint(ObjectReader& source, LogState state, bool needs_sweep) {
  const bool is_first = get_state() == nullptr;
  std::set<SlotIndex> fences;
  for (const auto& [epoch, epoch_state] : state.epochs) fences.insert(epoch_state.takeover_slot);
  const std::vector new_fences(fences.lower_bound(state_.next_slot), fences.end());
  const auto start_copy = [&](std::size_t index) {
    return copy_fence(source, *target_, format_slot_key(new_fences[index]));
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(new_fences.size(), kMaxConcurrentWrites, start_copy));
  Checkpoint checkpoint = encode_checkpoint(state);
  checkpoint.pointer.set_needs_sweep(needs_sweep);
  CO_RETURN_IF_ERROR(co_await create_object(*target_, format_snapshot_key(checkpoint.pointer),
                                            checkpoint.snapshot));
  std::vector<std::string> superseded_keys(1, format_snapshot_key(pointer_));
  for (SlotIndex slot = pointer_.next_slot(); slot < state_.next_slot; ++slot) {
    if (!fences.contains(slot)) superseded_keys.push_back(format_slot_key(slot));
  }
  CO_RETURN_IF_ERROR(co_await swap_pointer(checkpoint.pointer));
  state_ = std::move(state);
  if (is_first) co_return co_await create_identity();
  // The log holds no rows, and a primary truncates what remains of it after a promotion.
  std::ignore =
      co_await target_->delete_objects(std::move(superseded_keys), make_backup_request_options());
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
