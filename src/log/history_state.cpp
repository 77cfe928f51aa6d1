#include "log/history_state.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/assertion.h"
#include "common/checksum.h"
#include "log/history_format.pb.h"

namespace fenceline {
namespace {

/// About 1.5 MB, in memory and in a checkpoint.
constexpr std::size_t kMaxLinkCount = 1 << 16;

proto::HistoryRestore make_restore(const proto::HistoryCommit& commit) {
  proto::HistoryRestore restore;
  restore.set_lsn(commit.lsn());
  *restore.mutable_transfers() = commit.description().transfers();
  std::set<std::uint64_t> target_ids;
  for (const auto& transfer : restore.transfers()) target_ids.insert(transfer.target_table_id());
  for (const proto::TableChange& change : commit.undo_changes()) {
    if (!change.has_base_version() || !target_ids.contains(change.table_id())) continue;
    proto::TableRoot& table = *restore.add_tables();
    table.set_table_id(change.table_id());
    *table.mutable_version() = change.base_version();
  }
  return restore;
}

void append_recent_commit(HistoryState& state, proto::HistoryCommit commit) {
  state.recent_byte_count += commit.ByteSizeLong();
  state.recent_commits.push_back(std::make_shared<proto::HistoryCommit>(std::move(commit)));
}

void append_links(HistoryState& state,
                  const google::protobuf::RepeatedPtrField<proto::TableLink>& messages) {
  if (messages.empty()) return;
  std::vector<TableLink> links = *state.links;
  for (const proto::TableLink& message : messages) {
    links.emplace_back(TableId{message.table_id()}, TableId{message.connected_table_id()},
                       message.name_hash());
  }
  if (links.size() > kMaxLinkCount) links.erase(links.begin(), links.end() - kMaxLinkCount);
  state.links = std::make_shared<std::vector<TableLink>>(std::move(links));
}

}  // namespace

void encode_time_range(const TimeRange& range, proto::TimeRange& message) {
  message.set_start_time(absl::ToUnixMicros(range.start_time));
  message.set_end_time(absl::ToUnixMicros(range.end_time));
}

TimeRange decode_time_range(const proto::TimeRange& message) {
  return {absl::FromUnixMicros(message.start_time()), absl::FromUnixMicros(message.end_time())};
}

std::uint64_t compute_name_hash(std::string_view schema, std::string_view name) {
  return compute_checksum(std::string(schema).append(1, '\0').append(name)).value | 1;
}

void add_table_links(const proto::CommitDescription& description, proto::LogRecord& record) {
  for (const proto::ContentTransfer& transfer : description.transfers()) {
    proto::TableLink& link = *record.add_links();
    link.set_table_id(transfer.source_table_id());
    link.set_connected_table_id(transfer.target_table_id());
  }
  for (const proto::DroppedTable& table : description.dropped_tables()) {
    proto::TableLink& link = *record.add_links();
    link.set_table_id(table.table_id());
    link.set_name_hash(compute_name_hash(table.schema(), table.name()));
  }
}

bool has_restore(const proto::CommitDescription& description) {
  return std::ranges::any_of(description.transfers(), &proto::ContentTransfer::has_source_lsn);
}

HistoryState::HistoryState()
    : index(std::make_shared<proto::HistoryIndex>()),
      links(std::make_shared<std::vector<TableLink>>()) {}

bool HistoryState::is_active(Lsn lsn) const {
  return released_lsn < lsn || !index->sharing_groups().empty();
}

Lsn HistoryState::get_purge_lsn(TableId table) const {
  Lsn lsn;
  for (const proto::HistoryPurge& purge : index->purges()) {
    if (std::ranges::contains(purge.tables(), table.value, &proto::TableRoot::table_id))
      lsn = Lsn{purge.lsn()};
  }
  return lsn;
}

Status HistoryState::check_commit(const proto::CommitDescription& description) const {
  for (const proto::ContentTransfer& transfer : description.transfers()) {
    const Lsn lsn{transfer.source_lsn()};
    if (transfer.has_source_lsn() &&
        (lsn < horizon_lsn || is_purged(TableId{transfer.source_table_id()}, lsn))) {
      return make_error(ErrorCode::kSerializationFailure,
                        "the restored version at lsn={} has expired or was purged", lsn);
    }
  }
  return {};
}

Status HistoryState::check_update(const proto::HistoryUpdate& update) const {
  if (update.index().revision() != index->revision() + 1) {
    return make_error(ErrorCode::kSerializationFailure, "the history has changed to revision={}",
                      index->revision());
  }
  if (update.has_max_restore_lsn() && !restores.empty() &&
      restores.back()->lsn() > update.max_restore_lsn()) {
    return make_error(ErrorCode::kSerializationFailure, "a table was restored at lsn={}",
                      restores.back()->lsn());
  }
  return {};
}

std::optional<absl::Time> HistoryState::find_last_commit_time(Lsn lsn) const {
  absl::Time time = horizon_lsn == lsn ? horizon_time : absl::UnixEpoch();
  if (!index->segments().empty())
    time = absl::FromUnixMicros(index->segments().rbegin()->max_time());
  if (!recent_commits.empty()) time = absl::FromUnixMicros(recent_commits.back()->time());
  return time == absl::UnixEpoch() ? std::nullopt : std::optional(time);
}

std::optional<TimeRange> HistoryState::find_ambiguous_range(absl::Time time) const {
  for (const TimeRange& range : ambiguous_times | std::views::reverse) {
    if (range.start_time <= time && time < range.end_time) return range;
  }
  return std::nullopt;
}

void HistoryState::add_ambiguous_range(TimeRange range) {
  std::erase_if(ambiguous_times, [&](const TimeRange& other) {
    return other.end_time <= horizon_time ||
           (range.start_time <= other.start_time && other.end_time <= range.end_time);
  });
  ambiguous_times.push_back(range);
}

void HistoryState::append_commit(proto::HistoryCommit commit) {
  if (horizon_time == absl::UnixEpoch()) horizon_time = absl::FromUnixMicros(commit.time() - 1);
  if (has_restore(commit.description()))
    restores.push_back(std::make_shared<proto::HistoryRestore>(make_restore(commit)));
  append_recent_commit(*this, std::move(commit));
}

void HistoryState::skip_commit(Lsn lsn, const proto::LogRecord& record) {
  FENCELINE_ASSERT(released_lsn.get_next() == lsn);
  horizon_lsn = released_lsn = lsn;
  horizon_time = absl::FromUnixMicros(record.time());
  append_links(*this, record.links());
}

void HistoryState::apply_update(const proto::HistoryUpdate& update) {
  // An earlier record must have ended the restores of these commits' former versions.
  FENCELINE_ASSERT(Lsn{update.released_lsn()} <= horizon_lsn);
  index = std::make_shared<proto::HistoryIndex>(update.index());
  append_links(*this, update.links());
  // `skip_commit` can have advanced both since the update was derived.
  released_lsn = std::max(released_lsn, Lsn{update.released_lsn()});
  if (Lsn{update.horizon_lsn()} > horizon_lsn) {
    horizon_lsn = Lsn{update.horizon_lsn()};
    horizon_time = absl::FromUnixMicros(update.horizon_time());
  }
  const std::uint64_t last_removed_lsn = std::max(
      released_lsn.value, index->segments().empty() ? 0 : index->segments().rbegin()->last_lsn());
  std::erase_if(recent_commits, [&](const auto& commit) {
    if (commit->lsn() > last_removed_lsn) return false;
    recent_byte_count -= commit->ByteSizeLong();
    return true;
  });
  std::erase_if(restores,
                [&](const auto& restore) { return restore->lsn() <= released_lsn.value; });
}

std::string HistoryState::encode_state() const {
  proto::HistoryState message;
  *message.mutable_index() = *index;
  message.set_horizon_lsn(horizon_lsn.value);
  message.set_horizon_time(absl::ToUnixMicros(horizon_time));
  message.set_released_lsn(released_lsn.value);
  for (const auto& commit : recent_commits) *message.add_recent_commits() = *commit;
  for (const auto& restore : restores) *message.add_restores() = *restore;
  for (const auto& [table, connected_table, name_hash] : *links) {
    proto::TableLink& link = *message.add_links();
    link.set_table_id(table.value);
    link.set_connected_table_id(connected_table.value);
    link.set_name_hash(name_hash);
  }
  for (const ObjectId& object : *lost_objects)
    encode_reference({object}, *message.add_lost_objects());
  message.mutable_lost_counter_ids()->Add(lost_counter_ids->begin(), lost_counter_ids->end());
  return message.SerializeAsString();
}

Result<HistoryState> HistoryState::decode_state(std::string_view bytes, Lsn lsn) {
  HistoryState state;
  state.horizon_lsn = state.released_lsn = lsn;
  if (bytes.empty()) return state;
  proto::HistoryState message;
  if (!message.ParseFromString(bytes) || message.released_lsn() > message.horizon_lsn() ||
      message.horizon_lsn() > lsn.value) {
    return make_error(ErrorCode::kCorruptData, "log snapshot at lsn={} has a malformed history",
                      lsn);
  }
  state.index = std::make_shared<proto::HistoryIndex>(message.index());
  state.horizon_lsn = Lsn{message.horizon_lsn()};
  state.horizon_time = absl::FromUnixMicros(message.horizon_time());
  state.released_lsn = Lsn{message.released_lsn()};
  for (proto::HistoryCommit& commit : *message.mutable_recent_commits())
    append_recent_commit(state, std::move(commit));
  for (const proto::HistoryRestore& restore : message.restores())
    state.restores.push_back(std::make_shared<proto::HistoryRestore>(restore));
  append_links(state, message.links());
  std::set<ObjectId> lost_objects;
  for (const proto::ObjectReference& reference : message.lost_objects()) {
    ASSIGN_OR_RETURN(const ObjectReference object, decode_reference(reference));
    lost_objects.insert(object.id);
  }
  state.lost_objects = std::make_shared<std::set<ObjectId>>(std::move(lost_objects));
  state.lost_counter_ids = std::make_shared<std::set<std::string>>(
      message.lost_counter_ids().begin(), message.lost_counter_ids().end());
  return state;
}

}  // namespace fenceline
