#include "maintenance/recovery_points.h"

#include <algorithm>
#include <ranges>

#include "common/assertion.h"
#include "common/checksum.h"
#include "common/concurrency.h"
#include "history/history_reader.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentSlotReads = 32;
/// Each step back to an earlier position checks the whole database again.
constexpr int kMaxRewindCount = 8;

/// Slots without a gap, from a snapshot or from the first slot.
struct SlotSeries {
  LogState first_state;
  std::vector<SharedBytes> slots;
  LogState last_state = first_state;
};

template <typename Message>
Task<Result<Message>> read_message(ObjectReader& reader, std::string key, ObjectContent& content) {
  const RequestOptions options{RequestClass::kLog, make_deadline(std::chrono::minutes(1))};
  CO_ASSIGN_OR_RETURN(content, co_await reader.read_object(std::move(key), options));
  co_return decode_log_object<Message>(content.bytes);
}

/// Returns nothing if the object is absent or damaged.
template <typename Message>
Task<Result<std::optional<Message>>> read_if_intact(ObjectReader& reader, std::string key,
                                                    ObjectContent& content) {
  const auto start_read = [&] { return read_message<Message>(reader, key, content); };
  Result<Message> message = co_await retry_after_corruption(start_read);
  if (message) co_return *std::move(message);
  if (is_object_damage(message.error())) co_return std::nullopt;
  co_return std::unexpected(message.error());
}

template <typename Message>
Task<Status> read_mutable_object(ObjectReader& reader, std::string_view key,
                                 MutableObject<Message>& object) {
  ObjectContent content;
  CO_ASSIGN_OR_RETURN(object.message,
                      co_await read_if_intact<Message>(reader, std::string(key), content));
  object.entity_tag = content.entity_tag;
  co_return Status();
}

Task<Status> extend_series(ObjectReader& reader, SlotSeries& series) {
  for (LogState& state = series.last_state;;) {
    std::vector<ObjectContent> contents(std::min(series.slots.size() + 1, kMaxConcurrentSlotReads));
    std::vector<Task<Result<std::optional<proto::LogSlot>>>> reads;
    for (ObjectContent& content : contents) {
      reads.push_back(read_if_intact<proto::LogSlot>(
          reader, format_slot_key(state.next_slot + reads.size()), content));
    }
    CO_ASSIGN_OR_RETURN(const auto slots, co_await await_all(std::move(reads), contents.size()));
    for (const auto& [slot, content] : std::views::zip(slots, contents)) {
      if (!slot || !state.is_next_slot(*slot)) co_return Status();
      CO_RETURN_IF_ERROR(state.apply_slot(*slot, content.bytes));
      series.slots.push_back(content.bytes);
    }
  }
}

/// Returns the series of all incarnations, in the order of their first slots.
Task<Result<std::vector<SlotSeries>>> read_slot_series(ObjectReader& reader,
                                                       std::set<std::string> snapshot_keys) {
  std::vector<SlotSeries> series;
  ObjectContent content;
  CO_ASSIGN_OR_RETURN(const auto first_slot,
                      co_await read_if_intact<proto::LogSlot>(reader, format_slot_key(0), content));
  if (first_slot) {
    series.push_back({LogState{IncarnationId{first_slot->incarnation()}}});
    CO_RETURN_IF_ERROR(co_await extend_series(reader, series.back()));
  }
  for (const std::string& key : snapshot_keys) {
    const std::optional<proto::CheckpointPointer> pointer = parse_snapshot_key(key);
    if (!pointer || (!series.empty() && pointer->next_slot() < series.back().last_state.next_slot))
      continue;
    CO_ASSIGN_OR_RETURN(const auto snapshot,
                        co_await read_if_intact<proto::LogSnapshot>(reader, key, content));
    if (!snapshot) continue;
    const Result<LogState> state = decode_checkpoint({*pointer, content.bytes});
    if (!state || (!series.empty() && state->next_slot == series.back().last_state.next_slot &&
                   state->last_checksum == series.back().last_state.last_checksum)) {
      continue;
    }
    series.push_back({*state});
    CO_RETURN_IF_ERROR(co_await extend_series(reader, series.back()));
  }
  co_return series;
}

/// Returns the last state of `series` before the commit of any of the damaged objects of `losses`.
std::optional<LogState> rewind_series(const SlotSeries& series, const VerificationReport& losses) {
  const auto has_damage = [&](const LogState& state) {
    return std::ranges::any_of(losses.damaged_objects | std::views::keys,
                               std::bind_front(is_decided, std::cref(state)));
  };
  const auto replay_slots = [&](std::size_t slot_count) {
    LogState state = series.first_state;
    for (const SharedBytes& bytes : series.slots | std::views::take(slot_count)) {
      if (has_damage(state)) break;
      FENCELINE_ASSERT(state.apply_slot(decode_log_object<proto::LogSlot>(bytes).value(), bytes));
    }
    return state;
  };
  const SlotIndex count =
      replay_slots(series.slots.size()).next_slot - series.first_state.next_slot;
  if (count == 0) return std::nullopt;
  return replay_slots(count - 1);
}

/// Returns a message if `log` has transactions after the last epoch that `lease`, `checkpoint` or
/// `log_end` names. A restore in place that left slots behind would be undone by their replay.
std::optional<std::string> describe_later_epoch(const AuditedLog& log,
                                                const MutableObjects& objects,
                                                const proto::LogEnd& log_end) {
  const proto::Lease lease = objects.lease.message.value_or(proto::Lease());
  const Epoch named_epoch{
      std::max({lease.epoch(), log_end.epoch(),
                objects.pointer.message ? objects.pointer.message->epoch() : 0})};
  const auto& epochs = log.state.epochs;
  const std::ranges::subrange later_epochs(epochs.upper_bound(named_epoch), epochs.end());
  // A backup of release 3 does not record its last epoch.
  if ((lease.is_backup() && log_end.epoch() == 0) ||
      std::ranges::none_of(later_epochs | std::views::values, has_transactions))
    return std::nullopt;
  return fmt::format(
      "{} and the later slots are of a primary after epoch={} of `lease` and `checkpoint`; if the "
      "backup lacks them, restore it into an empty prefix",
      format_slot_key(later_epochs.front().second.takeover_slot), named_epoch);
}

bool ends_with_fence(const LogState& state) {
  return state.find_epoch_before(state.next_slot - 1) != state.get_epoch();
}

/// Identifies what remains of the database, so that the acceptance of one loss covers no other.
std::string format_loss_id(const RecoveryPoint& point, std::size_t problem_count) {
  const VerificationReport& losses = point.losses;
  if (losses.reported_objects.empty()) return fmt::format("{}", point.state.lsn);
  std::string description =
      fmt::format("{} {}", problem_count, losses.intact_history_lsn.value_or(Lsn()));
  for (const ObjectId& object : losses.reported_objects) description += format_object_key(object);
  for (const TableId table : losses.damaged_tables)
    description += fmt::format(" {} {}", table.value, losses.lost_tables.contains(table));
  return fmt::format("{}:{:016x}", point.state.lsn, compute_checksum(description).value);
}

/// `later_points` are newest first. An earlier point gives up the rest of the log in any case, so
/// its ID ignores the problems of the log, which the fence of a failed run adds to.
std::string format_point_id(const RecoveryPoint& point,
                            const std::vector<RecoveryPoint>& later_points) {
  if (later_points.empty()) return format_loss_id(point, point.losses.problems.size());
  return format_loss_id(point, 0) + "/" + format_loss_id(later_points.front(), 0);
}

class RecoverySearch {
 public:
  RecoverySearch(ObjectReader& reader, ObjectWriter& lister, MutableObjects objects,
                 RecoveryOptions options, TimePoint start_time)
      : reader_(reader),
        lister_(lister),
        objects_(std::move(objects)),
        options_(options),
        start_time_(start_time) {}

  Task<Result<RecoveryPoints>> find_points() {
    // `checkpoint` has priority over `identity`, which an interrupted reincarnation has not
    // replaced.
    IncarnationId incarnation{objects_.pointer.message ? objects_.pointer.message->incarnation()
                                                       : 0};
    if (incarnation == IncarnationId() && !objects_.identity.message && objects_.lease.message)
      incarnation = IncarnationId{objects_.lease.message->incarnation()};
    if (incarnation == IncarnationId()) {
      Result<IncarnationId> stored = co_await read_incarnation(reader_);
      if (!stored && is_object_damage(stored.error())) {
        stored.error().message +=
            "; `checkpoint` and `lease` do not identify a database either, so put back one of "
            "these three objects, or correct --store";
      }
      CO_ASSIGN_OR_RETURN(incarnation, std::move(stored));
    }
    const Result<AuditedLog> log = co_await read_complete_log(incarnation);
    if (!log && !is_object_damage(log.error()) &&
        log.error().code != ErrorCode::kObjectNotInPrerequisiteState) {
      co_return std::unexpected(log.error());
    }
    if (log) {
      problem_ = describe_later_epoch(*log, objects_, log_end_);
      if (!problem_) problem_ = describe_unrecorded_end(*log);
      CO_RETURN_IF_ERROR(co_await add_point(log->state));
      points_.back().is_log_complete = !log->problem;
      points_.back().is_only_uncertain = problem_ && points_.back().losses.problems.size() == 1;
    } else {
      problem_ = log.error().message;
    }
    if (!has_intact_point()) CO_RETURN_IF_ERROR(co_await add_earlier_points(incarnation));
    if (!points_.empty()) co_return RecoveryPoints{std::move(points_), has_running_primary_};
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                         "{}; no commit is readable without the missing objects",
                         log.error().message);
  }

 private:
  bool has_intact_point() const {
    return !points_.empty() && points_.back().losses.damaged_tables.empty();
  }

  Task<Result<AuditedLog>> read_complete_log(IncarnationId incarnation) {
    if (!objects_.pointer.message && !objects_.pointer.entity_tag.empty())
      co_return make_error(ErrorCode::kCorruptData, "`checkpoint` is damaged");
    if (!objects_.lease.message && !objects_.lease.entity_tag.empty())
      co_return make_error(ErrorCode::kCorruptData, "`lease` is damaged");
    CO_ASSIGN_OR_RETURN(AuditedLog log, co_await audit_stored_log(reader_, &lister_, incarnation));
    log.start_time = start_time_;
    CO_ASSIGN_OR_RETURN(log,
                        co_await confirm_log_end(reader_, lister_, log, options_.listing_delay));
    has_running_primary_ = log.has_running_primary;
    const bool is_backup = objects_.lease.message && objects_.lease.message->is_backup();
    if (is_backup) {
      CO_ASSIGN_OR_RETURN(
          log_end_, co_await find_last_log_end(reader_, lister_,
                                               IncarnationId{objects_.lease.message->incarnation()},
                                               start_time_ + options_.listing_delay));
    }
    // The unpublished slots of a backup can follow the fence of an interrupted promotion. The
    // audit then stops before it reads `lease`.
    if (!log.problem || (is_backup && objects_.pointer.message && ends_with_fence(log.state) &&
                         log_end_.next_slot() <= log.state.next_slot))
      co_return log;
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}{}",
                         objects_.pointer.message ? "" : "`checkpoint` is missing, and ",
                         *log.problem);
  }

  bool has_only_accepted_losses(const RecoveryPoint& point) const {
    const VerificationReport& losses = point.losses;
    const auto& identity = objects_.identity.message;
    const auto& pointer = objects_.pointer.message;
    const std::uint64_t incarnation = point.state.incarnation.value;
    // A run that failed after its swap of `checkpoint` has not replaced a lost `lease`. No server
    // can have continued its log, because it has not replaced `identity` either.
    const bool awaits_lease = !objects_.lease.message && pointer &&
                              pointer->incarnation() == incarnation && identity &&
                              identity->incarnation() != incarnation;
    return (!problem_ || awaits_lease) && losses.epochs_without_fence.empty() &&
           losses.lost_tables.empty() &&
           std::ranges::includes(*point.state.history.lost_objects, losses.reported_objects);
  }

  Task<Status> add_point(LogState state) {
    AuditedLog log{.state = state, .problem = problem_, .start_time = start_time_};
    if (objects_.lease.message) log.lease.bytes = encode_log_object(*objects_.lease.message);
    RecoveryPoint point{std::move(state)};
    CO_ASSIGN_OR_RETURN(point.losses, co_await find_missing_objects(reader_, lister_, log,
                                                                    options_.max_verified_size,
                                                                    options_.listing_delay));
    const auto is_system_table = [&](TableId table) {
      return point.state.tables.at(table).name == kSystemTableName;
    };
    if (std::ranges::none_of(point.losses.damaged_tables, is_system_table))
      point.id = format_point_id(point, points_);
    point.is_accepted = has_only_accepted_losses(point);
    points_.push_back(std::move(point));
    co_return Status();
  }

  Task<Status> add_earlier_points(IncarnationId incarnation) {
    CO_ASSIGN_OR_RETURN(const auto listing,
                        co_await list_after_delay(lister_, std::string(kSnapshotPrefix),
                                                  start_time_ + options_.listing_delay));
    auto keys = listing | std::views::transform(&ListedObject::key) | std::ranges::to<std::set>();
    if (objects_.pointer.message) keys.insert(format_snapshot_key(*objects_.pointer.message));
    CO_ASSIGN_OR_RETURN(auto all_series, co_await read_slot_series(reader_, std::move(keys)));
    std::erase_if(all_series, [](const auto& series) { return series.last_state.lsn == Lsn(); });
    const auto is_foreign = [&](const SlotSeries& series) {
      return series.last_state.incarnation != incarnation;
    };
    if (!std::ranges::all_of(all_series, is_foreign) || !points_.empty()) {
      std::erase_if(all_series, is_foreign);
    } else {
      problem_.value() +=
          "; the last incarnation has no readable snapshot, so all its commits are missing";
    }
    for (const SlotSeries& series : all_series | std::views::reverse) {
      if (!has_intact_point()) CO_RETURN_IF_ERROR(co_await add_series_points(series));
    }
    co_return Status();
  }

  Task<Status> add_series_points(const SlotSeries& series) {
    if (points_.empty() || points_.back().state.last_checksum != series.last_state.last_checksum)
      CO_RETURN_IF_ERROR(co_await add_point(series.last_state));
    std::optional<LogState> state = rewind_series(series, points_.back().losses);
    for (int count = 0; count < kMaxRewindCount && !has_intact_point(); ++count) {
      if (!state || state->lsn == Lsn()) break;
      CO_RETURN_IF_ERROR(co_await add_point(*state));
      points_.back().precedes_slots = true;
      if (has_intact_point()) break;
      state = rewind_series(series, points_.back().losses);
      points_.pop_back();
    }
    co_return Status();
  }

  ObjectReader& reader_;
  ObjectWriter& lister_;
  const MutableObjects objects_;
  const RecoveryOptions options_;
  const TimePoint start_time_;
  /// Why the log may have had later commits.
  std::optional<std::string> problem_;
  /// Of a backup.
  proto::LogEnd log_end_;
  bool has_running_primary_ = false;
  std::vector<RecoveryPoint> points_;
};

/// Returns an empty string if the state does not have the time of its last commit.
std::string format_commit_time(const LogState& state) {
  const std::optional<absl::Time> time = state.history.find_last_commit_time(state.lsn);
  return time ? absl::FormatTime(" of %Y-%m-%dT%H:%M:%SZ", *time, absl::UTCTimeZone()) : "";
}

}  // namespace

Task<Result<MutableObjects>> read_mutable_objects(ObjectReader& reader) {
  MutableObjects objects;
  CO_RETURN_IF_ERROR(co_await read_mutable_object(reader, kLeaseKey, objects.lease));
  CO_RETURN_IF_ERROR(co_await read_mutable_object(reader, kIdentityKey, objects.identity));
  CO_RETURN_IF_ERROR(co_await read_mutable_object(reader, kCheckpointKey, objects.pointer));
  co_return objects;
}

Task<Result<RecoveryPoints>> find_recovery_points(ObjectReader& reader, ObjectWriter& lister,
                                                  MutableObjects objects, RecoveryOptions options,
                                                  TimePoint start_time) {
  RecoverySearch search(reader, lister, std::move(objects), options, start_time);
  co_return co_await search.find_points();
}

const RecoveryPoint* find_selected_point(const std::vector<RecoveryPoint>& points,
                                         std::string_view accepted_loss) {
  if (accepted_loss.empty()) return nullptr;
  // The run that has accepted the losses has also changed the ID, apart from its LSN.
  const RecoveryPoint& newest = points.front();
  const std::string_view lsn = accepted_loss.substr(0, accepted_loss.find_first_of(":/"));
  if (newest.is_accepted && lsn == fmt::format("{}", newest.state.lsn)) return &newest;
  const auto point = std::ranges::find(points, accepted_loss, &RecoveryPoint::id);
  return point == points.end() ? nullptr : &*point;
}

std::string format_table_name(const LogState& state, TableId table) {
  const QualifiedName& name = state.tables.at(table).name;
  return fmt::format("{:?}.{:?}", name.schema, name.name);
}

std::vector<std::string> format_recovery_points(const std::vector<RecoveryPoint>& points) {
  std::vector<std::string> lines;
  for (const RecoveryPoint& point : points | std::views::reverse) {
    if (point.id.empty()) continue;
    std::string line = fmt::format("recovery point: continue from lsn={}{}", point.state.lsn,
                                   format_commit_time(point.state));
    if (point.losses.intact_history_lsn)
      line += fmt::format(" and end the history before lsn={}", *point.losses.intact_history_lsn);
    for (const TableId table : point.losses.damaged_tables) {
      if (point.state.tables.at(table).name == kCounterTableName) {
        line += " and lose the position of every sequence";
        continue;
      }
      line += fmt::format(" and {} table {}",
                          point.losses.lost_tables.contains(table) ? "drop" : "lose a part of",
                          format_table_name(point.state, table));
    }
    lines.push_back(fmt::format("{} with --accept-loss-at-lsn={}", line, point.id));
  }
  return lines;
}

}  // namespace fenceline
