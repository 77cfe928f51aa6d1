#include "maintenance/reincarnation.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "log/backup_confirmations.h"
#include "log/database_identity.h"
#include "log/effects.h"
#include "log/history_format.pb.h"
#include "log/incarnation.h"
#include "maintenance/accepted_losses.h"
#include "maintenance/repeated_reads.h"
#include "replication/commit_clock.h"

namespace fenceline {
namespace {

RequestOptions make_options() {
  return {RequestClass::kLog, make_deadline(std::chrono::minutes(1))};
}

/// Missing slots and objects can hold acknowledged commits, so only the operator may give them up.
Result<RecoveryPoint> select_point(const std::vector<RecoveryPoint>& points,
                                   const std::string& accepted_loss) {
  const std::vector<std::string>& problems = points.front().losses.problems;
  if (problems.empty()) return points.front();
  if (const RecoveryPoint* point = find_selected_point(points, accepted_loss)) return *point;
  for (const std::string& problem : problems | std::views::drop(1))
    spdlog::warn("damaged: {}", problem);
  const std::vector<std::string> lines = format_recovery_points(points);
  auto refusal =
      make_error(ErrorCode::kObjectNotInPrerequisiteState,
                 "the database is incomplete: {} (problem_count={}); restore the missing objects{}",
                 problems.front(), problems.size(),
                 lines.empty() ? "; they hold the users, without which nobody can log in"
                               : ", or give them up and choose a recovery point");
  if (points.front().is_only_uncertain)
    refusal.error().message = problems.front() + "; to continue nevertheless, accept this point";
  refusal.error().detail = fmt::to_string(fmt::join(lines, "\n"));
  return refusal;
}

/// No commit records this drop, so only the link lets a purge find the name in the long term.
void drop_lost_table(LogState& state, TableId table) {
  const QualifiedName& name = state.tables.at(table).name;
  auto links = std::make_shared<std::vector<TableLink>>(*state.history.links);
  links->push_back({table, {}, compute_name_hash(name.schema, name.name)});
  state.history.links = std::move(links);
  state.tables.erase(table);
}

class Reincarnation {
 public:
  Reincarnation(ObjectReader& reader, ObjectWriter& writer, ReincarnationOptions options)
      : reader_(reader), writer_(writer), options_(std::move(options)) {}

  /// Every write to a fixed key is conditional, so that one of an interrupted run cannot take
  /// effect after the next run.
  Task<Result<ReincarnationReport>> run() {
    const TimePoint start_time = Clock::now();
    CO_ASSIGN_OR_RETURN(const MutableObjects objects, co_await read_mutable_objects(reader_));
    const auto& [old_lease, old_identity, pointer] = objects;
    const proto::Lease last_lease = old_lease.message.value_or(proto::Lease());
    co_await sleep_for(std::chrono::milliseconds(last_lease.period_ms()));
    CO_RETURN_IF_ERROR(co_await check_lease_is_idle(old_lease.entity_tag));
    CO_ASSIGN_OR_RETURN(
        const RecoveryPoints found,
        co_await find_recovery_points(reader_, writer_, objects, options_.recovery, start_time));
    CO_ASSIGN_OR_RETURN(RecoveryPoint point, select_point(found.points, options_.accepted_loss));
    CO_RETURN_IF_ERROR(co_await record_accepted_losses(reader_, point));
    const VerificationReport& losses = point.losses;
    for (const TableId table : losses.lost_tables) {
      spdlog::warn("dropping table {}", format_table_name(point.state, table));
      drop_lost_table(point.state, table);
    }
    if (pointer.message && pointer.message->needs_sweep() &&
        point.state.history.index->purge_count() > 0) {
      // The backup may have kept purged objects, so the first primary searches for them.
      const auto index = std::make_shared<proto::HistoryIndex>(*point.state.history.index);
      index->set_orphan_search_end_time(
          std::max(index->orphan_search_end_time(), absl::ToUnixMicros(absl::Now())));
      point.state.history.index = index;
    }
    if (losses.intact_history_lsn) {
      // A restore would not notice a missing block. No time is known at which that commit was last.
      point.state.history.horizon_lsn = *losses.intact_history_lsn;
      point.state.history.horizon_time = absl::Now();
    }
    CO_ASSIGN_OR_RETURN(const auto unlogged_epochs, co_await find_unlogged_epochs(point.state));
    // Without a lease its period is unknown, so a primary can be between two renewals. Only a fence
    // in the next slot stops its commits.
    bool fences_next_slot = point.is_log_complete;
    if (!old_lease.message && !point.precedes_slots) {
      const std::string next_key = format_slot_key(point.state.next_slot);
      const auto start_read = [&] { return read_if_present(next_key); };
      CO_ASSIGN_OR_RETURN(const ObjectContent next_slot, co_await retry_until_intact(start_read));
      const auto slot = decode_log_object<proto::LogSlot>(next_slot.bytes);
      // If a primary has continued the log since the audit, the write of the fence fails.
      fences_next_slot = next_slot.entity_tag.empty() || (slot && point.state.is_next_slot(*slot));
    }
    CO_RETURN_IF_ERROR(co_await check_lease_is_idle(old_lease.entity_tag));

    const DatabaseIdentity identity = generate_identity();
    auto [fence, checkpoint, lease] =
        plan_incarnation({point.state, fences_next_slot, Epoch{last_lease.epoch()}, unlogged_epochs,
                          losses.epochs_without_fence},
                         identity.incarnation, std::chrono::system_clock::now());
    CO_RETURN_IF_ERROR(co_await swap_object(format_slot_key(fence.index()),
                                            encode_log_object(fence), EntityTag()));
    CO_RETURN_IF_ERROR(
        co_await write_object(format_snapshot_key(checkpoint.pointer), checkpoint.snapshot));
    CO_RETURN_IF_ERROR(co_await swap_object(kCheckpointKey, encode_log_object(checkpoint.pointer),
                                            pointer.entity_tag));
    pass_on_clock(last_lease, absl::Now(), options_.store_clock->find_time(Clock::now()), lease);
    CO_RETURN_IF_ERROR(
        co_await swap_object(kLeaseKey, encode_log_object(lease), old_lease.entity_tag));
    CO_RETURN_IF_ERROR(
        co_await swap_object(kIdentityKey, encode_identity(identity), old_identity.entity_tag));
    // Nothing reads them once `lease` is not that of a backup.
    if (last_lease.is_backup()) std::ignore = co_await delete_backup_records();
    co_return ReincarnationReport{identity.incarnation, point.state.lsn, point.state.tables.size(),
                                  losses.unverified_count};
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

  Task<Status> delete_backup_records() {
    std::vector<std::string> keys;
    for (const std::string_view prefix : {kLogEndPrefix, kConfirmationPrefix}) {
      CO_ASSIGN_OR_RETURN(const auto listing,
                          co_await writer_.list_objects(std::string(prefix), "", make_options()));
      for (const ListedObject& listed : listing) {
        if (parse_log_end_key(listed.key) || parse_confirmation_key(listed.key))
          keys.push_back(listed.key);
      }
    }
    CO_RETURN_IF_ERROR(co_await writer_.delete_objects(std::move(keys), make_options()));
    co_return Status();
  }

  Task<Status> check_lease_is_idle(EntityTag entity_tag) {
    CO_ASSIGN_OR_RETURN(const ObjectContent lease, co_await read_if_present(kLeaseKey));
    if (lease.entity_tag == entity_tag) co_return Status();
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "a primary is running on this database; stop every server first");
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
};

}  // namespace

Task<Result<ReincarnationReport>> reincarnate_database(ObjectReader& reader, ObjectWriter& writer,
                                                       ReincarnationOptions options) {
  Reincarnation reincarnation(reader, writer, std::move(options));
  co_return co_await reincarnation.run();
}

}  // namespace fenceline
