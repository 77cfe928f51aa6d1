#include "maintenance/reincarnation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>

#include "common/checksum.h"
#include "log/database_identity.h"
#include "log/effects.h"
#include "log/incarnation.h"
#include "maintenance/verification.h"

namespace fenceline {
namespace {

/// Its only table holds the users and schemas.
constexpr std::string_view kSystemSchemaName = "fenceline";
constexpr SlotIndex kNoSlotLimit = std::numeric_limits<SlotIndex>::max();

RequestOptions make_options() {
  return {RequestClass::kLog, make_deadline(std::chrono::minutes(1))};
}

bool is_missing_or_damaged(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruptData;
}

std::string format_table_name(const LogState& state, TableId table) {
  const QualifiedName& name = state.tables.at(table).name;
  return fmt::format("{:?}.{:?}", name.schema, name.name);
}

/// Identifies what remains of the database, so that the acceptance of one loss covers no other.
std::string format_loss_id(const VerificationReport& losses, Lsn lsn) {
  if (losses.damaged_tables.empty()) return fmt::format("{}", lsn);
  std::string description = fmt::format("{}", losses.problems.size());
  for (const TableId table : losses.damaged_tables)
    description += fmt::format(" {} {}", table.value, losses.lost_tables.contains(table));
  return fmt::format("{}:{:016x}", lsn, compute_checksum(description).value);
}

/// Names the damaged tables, and the option that accepts `losses`.
std::string format_acceptance(const VerificationReport& losses, const LogState& state) {
  std::string text;
  if (losses.intact_history_lsn)
    text += fmt::format(" and end the history before lsn={}", *losses.intact_history_lsn);
  for (const TableId table : losses.damaged_tables) {
    text += fmt::format(" and {} table {}",
                        losses.lost_tables.contains(table) ? "drop" : "lose a part of",
                        format_table_name(state, table));
  }
  return fmt::format("{} with --accept-loss-at-lsn={}", text, format_loss_id(losses, state.lsn));
}

bool has_damaged_users(const VerificationReport& losses, const LogState& state) {
  return std::ranges::any_of(losses.damaged_tables, [&](TableId table) {
    return state.tables.at(table).name.schema == kSystemSchemaName;
  });
}

/// Missing slots and objects can hold acknowledged commits, so only the operator may give them up.
Status check_losses(const VerificationReport& losses, const LogState& state,
                    std::string_view accepted_loss) {
  if (losses.problems.empty()) return {};
  std::string advice;
  if (has_damaged_users(losses, state)) {
    advice = "; they hold the users, without which nobody can log in";
  } else if (state.lsn == Lsn()) {
    advice = "; no commit is readable without them";
  } else {
    if (accepted_loss == format_loss_id(losses, state.lsn)) return {};
    advice = ", or give them up" + format_acceptance(losses, state);
  }
  // `verify` does not search for a snapshot, so it may not find these problems.
  for (const std::string& problem : losses.problems | std::views::drop(1))
    spdlog::warn("damaged: {}", problem);
  return make_error(
      ErrorCode::kObjectNotInPrerequisiteState,
      "the database is incomplete: {} (problem_count={}); restore the missing objects{}",
      losses.problems.front(), losses.problems.size(), advice);
}

/// The fence of an interrupted reincarnation begins an epoch without any.
bool has_transactions(const EpochState& epoch) {
  return epoch.lowest_open_sequence > 0 || !epoch.committed_sequences.empty();
}

/// Returns a message if `log` has transactions after `backup_epoch`, the last epoch that `lease` or
/// `checkpoint` names. A restore in place that left slots behind would be undone by their replay.
std::optional<std::string> describe_later_epoch(const AuditedLog& log, Epoch backup_epoch) {
  const auto& epochs = log.state.epochs;
  const std::ranges::subrange later_epochs(epochs.upper_bound(backup_epoch), epochs.end());
  if (log.problem || std::ranges::none_of(later_epochs | std::views::values, has_transactions))
    return std::nullopt;
  return fmt::format(
      "{} and the later slots are of a primary after epoch={} of `lease` and `checkpoint`; if the "
      "backup lacks them, restore it into an empty prefix",
      format_slot_key(later_epochs.front().second.takeover_slot), backup_epoch);
}

/// Like `check_losses`. `uncertainty` says why the log may not end where that of the backup did.
Status check_acceptance(VerificationReport losses, const std::optional<std::string>& uncertainty,
                        const LogState& state, std::string_view accepted_loss) {
  if (uncertainty && losses.problems.empty() &&
      accepted_loss != format_loss_id(losses, state.lsn)) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "{}; to continue nevertheless, run the command{}", *uncertainty,
                      format_acceptance(losses, state));
  }
  if (uncertainty) losses.problems.push_back(*uncertainty);
  return check_losses(losses, state, accepted_loss);
}

/// The end of a log from which the database can continue.
struct RecoveryPoint {
  AuditedLog log;
  VerificationReport losses;
};

/// Returns the tables of `candidate` with a damaged object that `base` does not report.
std::set<TableId> find_tables_with_new_damage(const RecoveryPoint& candidate,
                                              const RecoveryPoint& base) {
  std::set<TableId> tables;
  for (const auto& [object, table] : candidate.losses.damaged_objects) {
    if (!base.losses.damaged_objects.contains(object)) tables.insert(table);
  }
  return tables;
}

/// Whether `candidate` lacks the users or a table of `base`, or has more damage than `base` in a
/// table that `base` has under the same ID or name. A `base` without users is unusable.
bool adds_damage(const RecoveryPoint& candidate, const RecoveryPoint& base) {
  if (has_damaged_users(candidate.losses, candidate.log.state)) return true;
  if (has_damaged_users(base.losses, base.log.state)) return false;
  const std::set<TableId> newly_damaged_tables = find_tables_with_new_damage(candidate, base);
  for (const TableId table : candidate.losses.damaged_tables) {
    const QualifiedName& name = candidate.log.state.tables.at(table).name;
    const std::set<TableId>& base_losses = candidate.losses.lost_tables.contains(table)
                                               ? base.losses.lost_tables
                                               : base.losses.damaged_tables;
    for (const auto& [id, entry] : base.log.state.tables) {
      if (id != table && entry.name != name) continue;
      if (!base_losses.contains(id)) return true;
      // Without new damage, only a commit can have removed rows.
      if (newly_damaged_tables.contains(table) && !base.losses.lost_tables.contains(id) &&
          candidate.losses.intact_row_counts.at(table) < base.losses.intact_row_counts.at(id))
        return true;
    }
  }
  // The rows of a dropped table can have moved only to objects that `base` does not report.
  if (newly_damaged_tables.empty()) return false;
  return std::ranges::any_of(base.log.state.tables, [&](const auto& entry) {
    return !base.losses.lost_tables.contains(entry.first) &&
           !candidate.log.state.tables.contains(entry.first);
  });
}

/// `points` is ordered newest first. Each replaces the best earlier one unless it adds damage to
/// it. No comparison shows where rows have moved, so `accepted_loss` may select any of them
/// instead, with a suffix that names the default selection. Removes that suffix if it matches.
AuditedLog select_log(const std::vector<RecoveryPoint>& points, std::string& accepted_loss) {
  const RecoveryPoint* selected = &points.back();
  for (const RecoveryPoint& point : points | std::views::reverse | std::views::drop(1)) {
    if (!adds_damage(point, *selected)) selected = &point;
  }
  const std::string suffix = "/" + format_loss_id(selected->losses, selected->log.state.lsn);
  const auto is_accepted = [&](const RecoveryPoint& point) {
    return accepted_loss == format_loss_id(point.losses, point.log.state.lsn) + suffix;
  };
  if (const auto accepted = std::ranges::find_if(points, is_accepted); accepted != points.end()) {
    accepted_loss.resize(accepted_loss.size() - suffix.size());
    return accepted->log;
  }
  for (const RecoveryPoint& point : points) {
    const LogState& state = point.log.state;
    if (&point == selected || state.lsn == Lsn() || has_damaged_users(point.losses, state))
      continue;
    spdlog::warn("alternative: continue from lsn={}{}{}", state.lsn,
                 format_acceptance(point.losses, state), suffix);
  }
  return selected->log;
}

/// Shows the bucket with other contents, or none, in place of some objects.
class OverlayReader final : public ObjectReader {
 public:
  explicit OverlayReader(ObjectReader& reader) : reader_(reader) {}

  void replace_object(std::string_view key, std::optional<SharedBytes> bytes) {
    replacements_[std::string(key)] = std::move(bytes);
  }

  Task<Result<ObjectContent>> read_object(std::string key, RequestOptions options) override {
    const auto replacement = replacements_.find(key);
    if (replacement == replacements_.end()) co_return co_await reader_.read_object(key, options);
    if (replacement->second) co_return ObjectContent{*replacement->second};
    co_return make_error(ErrorCode::kNotFound, "`{}` is damaged", key);
  }

  Task<Result<SharedBytes>> read_range(std::string key, ByteRange range,
                                       RequestOptions options) override {
    return reader_.read_range(std::move(key), range, options);
  }

 private:
  ObjectReader& reader_;
  std::map<std::string, std::optional<SharedBytes>> replacements_;
};

/// `identity`, `lease` or `checkpoint`, as it was before the reincarnation.
template <typename Message>
struct MutableObject {
  /// Empty if the object is absent.
  EntityTag entity_tag;
  /// Empty if the object is absent or damaged.
  std::optional<Message> message;
};

class Reincarnation {
 public:
  Reincarnation(ObjectReader& reader, ObjectWriter& writer, ReincarnationOptions options)
      : reader_(reader), writer_(writer), options_(std::move(options)), overlay_(reader) {}

  /// Every write to a fixed key is conditional, so that one of an interrupted run cannot take
  /// effect after the next run.
  Task<Result<ReincarnationReport>> run() {
    std::string accepted_loss = options_.accepted_loss;
    CO_ASSIGN_OR_RETURN(const auto old_lease, co_await read_mutable<proto::Lease>(kLeaseKey));
    const proto::Lease last_lease = old_lease.message.value_or(proto::Lease());
    co_await sleep_for(std::chrono::milliseconds(last_lease.period_ms()));
    CO_RETURN_IF_ERROR(co_await check_lease_is_idle(old_lease.entity_tag));
    CO_ASSIGN_OR_RETURN(const auto old_identity,
                        co_await read_mutable<proto::DatabaseIdentity>(kIdentityKey));
    CO_ASSIGN_OR_RETURN(const auto pointer,
                        co_await read_mutable<proto::CheckpointPointer>(kCheckpointKey));
    CO_ASSIGN_OR_RETURN(AuditedLog log, co_await read_log(pointer.message, accepted_loss));
    CO_ASSIGN_OR_RETURN(const auto losses, co_await find_losses(log));
    const Epoch backup_epoch{
        last_lease.is_backup()
            ? log.state.get_epoch().value
            : std::max(last_lease.epoch(), pointer.message ? pointer.message->epoch() : 0)};
    const auto uncertainty = describe_later_epoch(log, backup_epoch).or_else([&] {
      return describe_unrecorded_end(log);
    });
    CO_RETURN_IF_ERROR(check_acceptance(losses, uncertainty, log.state, accepted_loss));
    for (const TableId table : losses.lost_tables) {
      spdlog::warn("dropping table {}", format_table_name(log.state, table));
      log.state.tables.erase(table);
    }
    if (losses.intact_history_lsn) {
      // A restore would not notice a missing block. No time is known at which that commit was last.
      log.state.history.horizon_lsn = *losses.intact_history_lsn;
      log.state.history.horizon_time = absl::Now();
    }
    CO_ASSIGN_OR_RETURN(const auto unlogged_epochs, co_await find_unlogged_epochs(log.state));
    // Without a lease its period is unknown, so a primary can be between two renewals. Only a fence
    // in the next slot stops its commits.
    bool fences_next_slot = !log.problem;
    if (!old_lease.message) {
      const std::string next_key = format_slot_key(log.state.next_slot);
      CO_ASSIGN_OR_RETURN(const ObjectContent next_slot, co_await read_if_present(next_key));
      const auto slot = decode_log_object<proto::LogSlot>(next_slot.bytes);
      // If a primary has continued the log since the audit, the write of the fence fails.
      fences_next_slot = next_slot.entity_tag.empty() || (slot && log.state.is_next_slot(*slot));
    }
    CO_RETURN_IF_ERROR(co_await check_lease_is_idle(old_lease.entity_tag));

    const DatabaseIdentity identity = generate_identity();
    const auto [fence, checkpoint, lease] =
        plan_incarnation({log.state, fences_next_slot, Epoch{last_lease.epoch()}, unlogged_epochs,
                          losses.epochs_without_fence},
                         identity.incarnation, std::chrono::system_clock::now());
    CO_RETURN_IF_ERROR(co_await swap_object(format_slot_key(fence.index()),
                                            encode_log_object(fence), EntityTag()));
    CO_RETURN_IF_ERROR(
        co_await write_object(format_snapshot_key(checkpoint.pointer), checkpoint.snapshot));
    CO_RETURN_IF_ERROR(co_await swap_object(kCheckpointKey, encode_log_object(checkpoint.pointer),
                                            pointer.entity_tag));
    CO_RETURN_IF_ERROR(
        co_await swap_object(kLeaseKey, encode_log_object(lease), old_lease.entity_tag));
    CO_RETURN_IF_ERROR(
        co_await swap_object(kIdentityKey, encode_identity(identity), old_identity.entity_tag));
    co_return ReincarnationReport{identity.incarnation, log.state.lsn, log.state.tables.size(),
                                  losses.unverified_count};
  }

 private:
  Task<Result<VerificationReport>> find_losses(const AuditedLog& log) {
    return find_missing_objects(reader_, writer_, log, options_.max_verified_size,
                                options_.listing_delay);
  }

  /// An absent object gives an empty entity tag.
  Task<Result<ObjectContent>> read_if_present(std::string_view key) {
    auto content = co_await reader_.read_object(std::string(key), make_options());
    if (!content && content.error().code == ErrorCode::kNotFound) co_return ObjectContent();
    co_return content;
  }

  template <typename Message>
  Task<Status> decode_mutable(std::string_view key, MutableObject<Message>& object) {
    CO_ASSIGN_OR_RETURN(const ObjectContent content, co_await read_if_present(key));
    object.entity_tag = content.entity_tag;
    if (content.entity_tag.empty()) co_return Status();
    CO_ASSIGN_OR_RETURN(object.message, decode_log_object<Message>(content.bytes));
    co_return Status();
  }

  /// A damaged object counts as absent from then on.
  template <typename Message>
  Task<Result<MutableObject<Message>>> read_mutable(std::string_view key) {
    MutableObject<Message> object;
    const auto start_read = [&] { return decode_mutable(key, object); };
    const Status status = co_await retry_after_corruption(start_read);
    if (status) co_return object;
    if (status.error().code != ErrorCode::kCorruptData) co_return std::unexpected(status.error());
    spdlog::warn("ignoring the damaged `{}`: {}", key, status.error().message);
    overlay_.replace_object(key, std::nullopt);
    co_return object;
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

  Task<Status> check_lease_is_idle(EntityTag entity_tag) {
    CO_ASSIGN_OR_RETURN(const ObjectContent lease, co_await read_if_present(kLeaseKey));
    if (lease.entity_tag == entity_tag) co_return Status();
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "a primary is running on this database; stop every server first");
  }

  /// If `is_repeated`, an earlier audit has succeeded, so the listing delay does not start again.
  Task<Result<AuditedLog>> audit_log(IncarnationId incarnation, bool is_repeated = false) {
    CO_ASSIGN_OR_RETURN(AuditedLog log, co_await audit_stored_log(overlay_, &writer_, incarnation));
    if (is_repeated) log.start_time = start_time_;
    co_return co_await confirm_log_end(overlay_, writer_, std::move(log), options_.listing_delay);
  }

  Task<Result<IncarnationId>> read_snapshot_incarnation(proto::CheckpointPointer pointer) {
    CO_ASSIGN_OR_RETURN(const ObjectContent content,
                        co_await reader_.read_object(format_snapshot_key(pointer), make_options()));
    const Result<LogState> state = decode_checkpoint({pointer, content.bytes});
    if (!state) co_return std::unexpected(state.error());
    co_return state->incarnation;
  }

  Task<Result<AuditedLog>> read_log(const std::optional<proto::CheckpointPointer>& pointer,
                                    std::string& accepted_loss) {
    if (!pointer) co_return co_await read_log_from_identity();
    // The checkpoint has priority over `identity`, which an interrupted run has not yet replaced.
    const auto start_read = [&] { return read_snapshot_incarnation(*pointer); };
    const auto incarnation = co_await retry_after_corruption(start_read);
    if (incarnation) co_return co_await read_log_from_checkpoint(*incarnation, accepted_loss);
    if (!is_missing_or_damaged(incarnation.error())) co_return std::unexpected(incarnation.error());
    co_return co_await read_log_without_snapshot(*pointer);
  }

  /// `checkpoint` is missing or damaged, so only `identity` names the incarnation.
  Task<Result<AuditedLog>> read_log_from_identity() {
    CO_ASSIGN_OR_RETURN(const IncarnationId incarnation, co_await read_incarnation(reader_));
    Result<AuditedLog> log = co_await read_log_without_checkpoint(incarnation);
    if (log || log.error().code != ErrorCode::kObjectNotInPrerequisiteState) co_return log;
    CO_ASSIGN_OR_RETURN(const auto previous, co_await find_previous_incarnation(incarnation));
    if (!previous) co_return log;
    Result<AuditedLog> previous_log = co_await read_log_without_checkpoint(*previous);
    if (!previous_log) {
      if (previous_log.error().code == ErrorCode::kObjectNotInPrerequisiteState) co_return log;
      co_return previous_log;
    }
    previous_log->problem = fmt::format(
        "{}; the incarnation in `identity` has no readable `checkpoint` or snapshot, so all its "
        "commits are missing; the log of another incarnation reaches lsn={}{}",
        log.error().message, previous_log->state.lsn,
        previous_log->problem ? "; " + *previous_log->problem : "");
    co_return previous_log;
  }

  /// The snapshot that `pointer` names is missing or damaged.
  Task<Result<AuditedLog>> read_log_without_snapshot(proto::CheckpointPointer pointer) {
    const std::string key = format_snapshot_key(pointer);
    overlay_.replace_object(key, std::nullopt);
    overlay_.replace_object(kCheckpointKey, std::nullopt);
    IncarnationId incarnation{pointer.incarnation()};
    // A pointer of release 1 has no incarnation.
    if (incarnation == IncarnationId()) {
      CO_ASSIGN_OR_RETURN(incarnation, co_await read_incarnation(reader_));
    }
    Result<AuditedLog> log = co_await read_log_without_checkpoint(incarnation);
    // Only its first snapshot links an incarnation to the log of the previous one.
    if (!log && log.error().code == ErrorCode::kObjectNotInPrerequisiteState) {
      CO_ASSIGN_OR_RETURN(const auto previous, co_await find_previous_incarnation(incarnation));
      if (previous) log = co_await read_log_without_checkpoint(*previous);
    }
    std::string problem = fmt::format("{}, which `checkpoint` names, is missing or damaged", key);
    if (!log) co_return make_error(log.error().code, "{}; {}", problem, log.error().message);
    if (log->problem) problem += fmt::format("; {}", *log->problem);
    if (log->state.next_slot < pointer.next_slot())
      problem += fmt::format("; that snapshot's commits after lsn={} are missing", log->state.lsn);
    log->problem = std::move(problem);
    co_return log;
  }

  Task<Result<AuditedLog>> read_log_without_checkpoint(IncarnationId incarnation) {
    Result<AuditedLog> log = co_await audit_log(incarnation);
    if (log ? !log->problem : log.error().code != ErrorCode::kObjectNotInPrerequisiteState)
      co_return log;
    // The log may be truncated. Continuing from its first slots would give up every table.
    CO_ASSIGN_OR_RETURN(const auto pointer,
                        co_await find_newest_snapshot(incarnation, kNoSlotLimit));
    const SlotIndex end_slot = log ? log->state.next_slot : 0;
    if (!pointer || pointer->next_slot() <= end_slot) co_return log;
    co_return co_await read_log_from_snapshot(*pointer, end_slot, "is missing or unusable");
  }

  /// A live copy reads `checkpoint` first, so it can have later snapshots. It need not have their
  /// objects, so the selection starts at the newest one with intact tables, or else before the gap.
  Task<Result<AuditedLog>> read_log_from_checkpoint(IncarnationId incarnation,
                                                    std::string& accepted_loss) {
    CO_ASSIGN_OR_RETURN(AuditedLog log, co_await audit_log(incarnation));
    if (!log.problem) co_return log;
    const SlotIndex end_slot = log.state.next_slot;
    std::vector<RecoveryPoint> points;
    for (SlotIndex slot_limit = kNoSlotLimit;;) {
      CO_ASSIGN_OR_RETURN(const auto pointer,
                          co_await find_newest_snapshot(incarnation, slot_limit));
      if (!pointer || pointer->next_slot() <= end_slot) break;
      slot_limit = std::min(slot_limit - 1, pointer->next_slot());
      CO_ASSIGN_OR_RETURN(
          AuditedLog recovered,
          co_await read_log_from_snapshot(*pointer, end_slot, "is outdated", /*is_repeated=*/true));
      // Snapshots without a gap between them reach the same slot.
      if (!points.empty() && points.back().log.state.last_checksum == recovered.state.last_checksum)
        continue;
      CO_ASSIGN_OR_RETURN(const auto losses, co_await find_losses(recovered));
      points.emplace_back(std::move(recovered), losses);
      if (losses.damaged_tables.empty()) co_return select_log(points, accepted_loss);
    }
    if (points.empty()) co_return log;
    CO_ASSIGN_OR_RETURN(const auto losses, co_await find_losses(log));
    points.emplace_back(std::move(log), losses);
    co_return select_log(points, accepted_loss);
  }

  /// `end_slot` is the first slot that the log lacks without that snapshot.
  Task<Result<AuditedLog>> read_log_from_snapshot(proto::CheckpointPointer pointer,
                                                  SlotIndex end_slot,
                                                  std::string_view checkpoint_problem,
                                                  bool is_repeated = false) {
    overlay_.replace_object(kCheckpointKey, encode_log_object(pointer));
    CO_ASSIGN_OR_RETURN(AuditedLog recovered,
                        co_await audit_log(IncarnationId{pointer.incarnation()}, is_repeated));
    recovered.problem =
        fmt::format("`checkpoint` {}, and the log lacks {}; {} and its later slots reach lsn={}{}",
                    checkpoint_problem, format_slot_key(end_slot), format_snapshot_key(pointer),
                    recovered.state.lsn, recovered.problem ? "; " + *recovered.problem : "");
    co_return recovered;
  }

  /// Returns a pointer to the snapshot `key`, with that snapshot's incarnation.
  Task<Result<proto::CheckpointPointer>> rebuild_pointer(std::string key) {
    CO_ASSIGN_OR_RETURN(const ObjectContent content,
                        co_await reader_.read_object(std::move(key), make_options()));
    CO_ASSIGN_OR_RETURN(const auto snapshot, decode_log_object<proto::LogSnapshot>(content.bytes));
    proto::CheckpointPointer pointer;
    pointer.set_incarnation(snapshot.incarnation());
    pointer.set_next_slot(snapshot.next_slot());
    pointer.set_snapshot_checksum(compute_checksum(content.bytes.get_view()).value);
    co_return pointer;
  }

  Task<Result<std::optional<proto::CheckpointPointer>>> find_newest_snapshot(
      IncarnationId incarnation, SlotIndex slot_limit) {
    CO_ASSIGN_OR_RETURN(
        const auto snapshots,
        co_await list_after_delay(writer_, std::string(kSnapshotPrefix), listing_time_));
    for (const ListedObject& snapshot : snapshots | std::views::reverse) {
      if (parse_slot_index(snapshot.key).value_or(kNoSlotLimit) >= slot_limit) continue;
      const auto start_read = [&] { return rebuild_pointer(snapshot.key); };
      const auto pointer = co_await retry_after_corruption(start_read);
      if (pointer && pointer->incarnation() == incarnation.value) co_return *pointer;
      if (!pointer && !is_missing_or_damaged(pointer.error()))
        co_return std::unexpected(pointer.error());
    }
    co_return std::nullopt;
  }

  /// Returns the incarnation of the last readable slot that does not belong to `incarnation`.
  Task<Result<std::optional<IncarnationId>>> find_previous_incarnation(IncarnationId incarnation) {
    CO_ASSIGN_OR_RETURN(const auto slots, co_await list_after_delay(
                                              writer_, std::string(kSlotPrefix), listing_time_));
    for (const ListedObject& listed : slots | std::views::reverse) {
      if (!parse_slot_index(listed.key)) continue;
      CO_ASSIGN_OR_RETURN(const ObjectContent content, co_await read_if_present(listed.key));
      const auto slot = decode_log_object<proto::LogSlot>(content.bytes);
      if (slot && slot->incarnation() != incarnation.value)
        co_return IncarnationId{slot->incarnation()};
    }
    co_return std::nullopt;
  }

  Task<Result<std::set<Epoch>>> find_unlogged_epochs(const LogState& state) {
    // The fence of an interrupted run follows the unlogged epochs.
    Epoch last_used_epoch;
    for (const auto& [epoch, epoch_state] : state.epochs) {
      if (has_transactions(epoch_state)) last_used_epoch = epoch;
    }
    const std::string first_unlogged_key = format_key_prefix(last_used_epoch.get_next());
    CO_ASSIGN_OR_RETURN(const auto uploads,
                        co_await writer_.list_objects(std::string(kObjectPrefix),
                                                      first_unlogged_key, make_options()));
    std::set<Epoch> unlogged_epochs;
    for (const ListedObject& upload : uploads) {
      const std::optional<ObjectId> id = parse_object_key(upload.key);
      if (!id) continue;
      const Epoch epoch = id->transaction.epoch;
      if (epoch <= last_used_epoch || state.epochs.contains(epoch) ||
          unlogged_epochs.contains(epoch))
        continue;
      // A listed key can be corrupt.
      CO_ASSIGN_OR_RETURN(const ObjectContent content, co_await read_if_present(upload.key));
      if (!content.entity_tag.empty()) unlogged_epochs.insert(epoch);
    }
    co_return unlogged_epochs;
  }

  ObjectReader& reader_;
  ObjectWriter& writer_;
  const ReincarnationOptions options_;
  OverlayReader overlay_;
  TimePoint start_time_ = Clock::now();
  /// From then on, listings show every write that preceded `start_time_`.
  TimePoint listing_time_ = start_time_ + options_.listing_delay;
};

}  // namespace

Task<Result<ReincarnationReport>> reincarnate_database(ObjectReader& reader, ObjectWriter& writer,
                                                       ReincarnationOptions options) {
  Reincarnation reincarnation(reader, writer, std::move(options));
  co_return co_await reincarnation.run();
}

}  // namespace fenceline
