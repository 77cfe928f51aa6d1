#include "maintenance/reincarnation.h"

#include "log/database_identity.h"
#include "log/effects.h"
#include "log/incarnation.h"
#include "maintenance/verification.h"

namespace fenceline {
namespace {

RequestOptions make_options() {
  return {RequestClass::kLog, make_deadline(std::chrono::minutes(1))};
}

class Reincarnation {
 public:
  Reincarnation(ObjectReader& reader, ObjectWriter& writer) : reader_(reader), writer_(writer) {}

  Task<Result<ReincarnationReport>> run(std::optional<Lsn> accepted_lsn) {
    CO_ASSIGN_OR_RETURN(const Epoch lease_epoch, co_await check_lease_is_idle());
    CO_ASSIGN_OR_RETURN(const ObjectContent pointer, co_await read_if_present(kCheckpointKey));
    CO_ASSIGN_OR_RETURN(const IncarnationId old_incarnation, co_await find_incarnation(pointer));
    CO_ASSIGN_OR_RETURN(AuditedLog log,
                        co_await audit_stored_log(reader_, &writer_, old_incarnation));
    if (accepted_lsn != log.state.lsn) CO_RETURN_IF_ERROR(co_await check_completeness(log));
    CO_ASSIGN_OR_RETURN(const auto unlogged_epochs,
                        co_await find_unlogged_epochs(log.state.get_epoch()));

    const DatabaseIdentity identity = generate_identity();
    const auto [fence, checkpoint, lease] =
        plan_incarnation({log.state, !log.problem, lease_epoch, unlogged_epochs},
                         identity.incarnation, std::chrono::system_clock::now());
    CO_RETURN_IF_ERROR(co_await swap_object(format_slot_key(fence.index()),
                                            encode_log_object(fence), EntityTag()));
    CO_RETURN_IF_ERROR(
        co_await write_object(format_snapshot_key(checkpoint.pointer), checkpoint.snapshot));
    CO_RETURN_IF_ERROR(co_await swap_object(kCheckpointKey, encode_log_object(checkpoint.pointer),
                                            pointer.entity_tag));
    CO_RETURN_IF_ERROR(co_await write_object(kLeaseKey, encode_log_object(lease)));
    CO_RETURN_IF_ERROR(co_await write_object(kIdentityKey, encode_identity(identity)));
    co_return ReincarnationReport{identity.incarnation, log.state.lsn, log.state.tables.size()};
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

  /// Missing slots and objects can hold acknowledged commits, so only the operator may give them
  /// up.
  Task<Status> check_completeness(const AuditedLog& log) {
    CO_ASSIGN_OR_RETURN(const auto problems, co_await find_missing_objects(reader_, writer_, log));
    if (problems.empty()) co_return Status();
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "the database is incomplete: {} (problem_count={}; `fenceline verify` "
                         "lists all); restore the missing objects, or give them up with "
                         "--accept-loss-at-lsn={}",
                         problems.front(), problems.size(), log.state.lsn);
  }

  Task<Result<std::set<Epoch>>> find_unlogged_epochs(Epoch log_epoch) {
    const std::string first_unlogged_key = format_key_prefix(log_epoch.get_next());
    CO_ASSIGN_OR_RETURN(const auto uploads,
                        co_await writer_.list_objects(std::string(kObjectPrefix),
                                                      first_unlogged_key, make_options()));
    std::set<Epoch> unlogged_epochs;
    for (const ListedObject& upload : uploads) {
      if (const std::optional<ObjectId> id = parse_object_key(upload.key)) {
        unlogged_epochs.insert(id->transaction.epoch);
      }
    }
    co_return unlogged_epochs;
  }

  ObjectReader& reader_;
  ObjectWriter& writer_;
};

}  // namespace

Task<Result<ReincarnationReport>> reincarnate_database(ObjectReader& reader, ObjectWriter& writer,
                                                       std::optional<Lsn> accepted_lsn) {
  Reincarnation reincarnation(reader, writer);
  co_return co_await reincarnation.run(accepted_lsn);
}

}  // namespace fenceline
