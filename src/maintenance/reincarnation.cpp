#include "maintenance/reincarnation.h"

#include <algorithm>

#include "log/database_identity.h"
#include "log/effects.h"
#include "maintenance/stored_log.h"

namespace fenceline {
namespace {

RequestOptions make_options() {
  return {RequestClass::kLog, make_deadline(std::chrono::minutes(1))};
}

class Reincarnation {
 public:
  Reincarnation(ObjectReader& reader, ObjectWriter& writer) : reader_(reader), writer_(writer) {}

  Task<Result<ReincarnationReport>> run() {
    CO_ASSIGN_OR_RETURN(const Epoch lease_epoch, co_await check_lease_is_idle());
    CO_ASSIGN_OR_RETURN(const ObjectContent pointer, co_await read_if_present(kCheckpointKey));
    CO_ASSIGN_OR_RETURN(const IncarnationId old_incarnation, co_await find_incarnation(pointer));
    CO_ASSIGN_OR_RETURN(state_, co_await read_stored_log(reader_, old_incarnation));
    CO_RETURN_IF_ERROR(co_await check_log_has_no_gap());
    CO_RETURN_IF_ERROR(co_await write_fence(lease_epoch));

    // A server of the old incarnation now finds its next slot truncated, and refuses the snapshot.
    ++state_.next_slot;
    const DatabaseIdentity identity = generate_identity();
    state_.incarnation = identity.incarnation;
    const Checkpoint checkpoint = encode_checkpoint(state_);
    CO_RETURN_IF_ERROR(
        co_await write_object(format_snapshot_key(checkpoint.pointer), checkpoint.snapshot));
    CO_RETURN_IF_ERROR(co_await swap_object(kCheckpointKey, encode_log_object(checkpoint.pointer),
                                            pointer.entity_tag));
    proto::Lease lease;
    lease.set_epoch(state_.get_epoch().value);
    lease.set_is_released(true);
    CO_RETURN_IF_ERROR(co_await write_object(kLeaseKey, encode_log_object(lease)));
    CO_RETURN_IF_ERROR(co_await write_object(kIdentityKey, encode_identity(identity)));
    co_return ReincarnationReport{identity.incarnation, state_.lsn, state_.tables.size()};
  }

 private:
  /// An absent object gives an empty entity tag.
  Task<Result<ObjectContent>> read_if_present(std::string_view key) {
    auto content = co_await reader_.read_object(std::string(key), make_options());
    if (!content && content.error().code == ErrorCode::kNotFound) co_return ObjectContent();
    co_return content;
  }

  Task<Status> write_object(std::string_view key, SharedBytes bytes) {
    const WriteCondition unconditional;
    CO_RETURN_IF_ERROR(
        co_await writer_.write_object(std::string(key), bytes, unconditional, make_options()));
    co_return Status();
  }

  Task<Status> swap_object(std::string_view key, SharedBytes bytes, EntityTag entity_tag) {
    const WriteCondition condition = make_swap_condition(entity_tag);
    const auto result =
        co_await writer_.write_object(std::string(key), bytes, condition, make_options());
    if (result) co_return Status();
    co_return make_error(result.error().code, "{}; stop every server and run the command again",
                         result.error().message);
  }

  /// Returns the lease's epoch.
  Task<Result<Epoch>> check_lease_is_idle() {
    CO_ASSIGN_OR_RETURN(const ObjectContent before, co_await read_if_present(kLeaseKey));
    if (before.entity_tag.empty()) co_return Epoch();
    CO_ASSIGN_OR_RETURN(const auto lease, decode_log_object<proto::Lease>(before.bytes));
    co_await sleep_for(std::chrono::milliseconds(lease.period_ms()));
    CO_ASSIGN_OR_RETURN(const ObjectContent after, co_await read_if_present(kLeaseKey));
    if (after.entity_tag == before.entity_tag) co_return Epoch{lease.epoch()};
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "a primary is running on this database; stop every server first");
  }

  /// The checkpoint has priority over `identity`, which an interrupted run has not yet replaced.
  Task<Result<IncarnationId>> find_incarnation(const ObjectContent& stored_pointer) {
    if (stored_pointer.entity_tag.empty()) {
      CO_ASSIGN_OR_RETURN(const auto identity, co_await load_identity(reader_, nullptr));
      co_return identity.incarnation;
    }
    Checkpoint checkpoint;
    CO_ASSIGN_OR_RETURN(checkpoint.pointer,
                        decode_log_object<proto::CheckpointPointer>(stored_pointer.bytes));
    CO_ASSIGN_OR_RETURN(
        const ObjectContent snapshot,
        co_await reader_.read_object(format_snapshot_key(checkpoint.pointer), make_options()));
    checkpoint.snapshot = snapshot.bytes;
    co_return decode_checkpoint(checkpoint).transform([](const LogState& state) {
      return state.incarnation;
    });
  }

  /// Slots after a gap can hold acknowledged commits, so only the operator may give them up.
  Task<Status> check_log_has_no_gap() {
    const std::string missing_key = format_slot_key(state_.next_slot);
    CO_ASSIGN_OR_RETURN(
        const auto later_slots,
        co_await writer_.list_objects(std::string(kSlotPrefix), missing_key, make_options()));
    if (later_slots.empty()) co_return Status();
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "the log lacks {}, but has {} later slots; restore that slot, or delete "
                         "the later ones to return to lsn={}",
                         missing_key, later_slots.size(), state_.lsn);
  }

  /// Appends a TAKEOVER, which fences a primary that is only paused. A copy can hold uploads of
  /// epochs that its log does not reach: their IDs are skipped, and the next primary collects them.
  Task<Status> write_fence(Epoch lease_epoch) {
    const std::string first_unlogged_key = format_key_prefix(state_.get_epoch().get_next());
    CO_ASSIGN_OR_RETURN(const auto uploads,
                        co_await writer_.list_objects(std::string(kObjectPrefix),
                                                      first_unlogged_key, make_options()));
    for (const ListedObject& upload : uploads) {
      if (const std::optional<ObjectId> id = parse_object_key(upload.key)) {
        state_.epochs[id->transaction.epoch].takeover_slot = state_.next_slot;
      }
    }
    const Epoch epoch = std::max(lease_epoch, state_.get_epoch()).get_next();
    const proto::LogSlot slot = state_.make_takeover_slot(epoch, 0, "");
    const SharedBytes bytes = encode_log_object(slot);
    CO_RETURN_IF_ERROR(co_await swap_object(format_slot_key(slot.index()), bytes, EntityTag()));
    CO_RETURN_IF_ERROR(state_.apply_slot(slot, bytes));
    co_return Status();
  }

  ObjectReader& reader_;
  ObjectWriter& writer_;
  LogState state_;
};

}  // namespace

Task<Result<ReincarnationReport>> reincarnate_database(ObjectReader& reader, ObjectWriter& writer) {
  Reincarnation reincarnation(reader, writer);
  co_return co_await reincarnation.run();
}

}  // namespace fenceline
