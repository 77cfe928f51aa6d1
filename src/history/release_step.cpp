/// Invariant: two references to one object, at the released position or before a restore that is
/// not yet released, belong to tables of one sharing group. So what a commit has unlinked is
/// garbage unless one of its tables is in a group, and then unless that group references it later.
///
/// Race: a restore commits while the groups are marked. Its source is at or after the horizon, so
/// each object that it links is marked already, or is newer than the released commits.

#include <spdlog/spdlog.h>

#include "common/assertion.h"
#include "history/history_step.h"
#include "history/object_marks.h"
#include "history/received_rows.h"

namespace fenceline {
namespace {

void encode_groups(const std::vector<std::set<TableId>>& groups,
                   google::protobuf::RepeatedPtrField<proto::SharingGroup>& messages) {
  messages.Clear();
  for (const std::set<TableId>& group : groups) {
    proto::SharingGroup& message = *messages.Add();
    for (const TableId table : group) message.add_table_ids(table.value);
  }
}

class ReleasePlanner {
 public:
  ReleasePlanner(const HistoryReader& reader, bool tolerates_damage)
      : reader_(reader), state_(reader.get_state()), tolerates_damage_(tolerates_damage) {}

  Task<Result<HistoryStep>> plan_step() {
    CO_RETURN_IF_ERROR(co_await read_commits());
    for (int index = 0; index < state_.index->purges_size(); ++index) {
      const proto::HistoryPurge& purge = state_.index->purges(index);
      if (purge.lsn() <= end_lsn_.value) add_purge(purge, index + 1);
    }
    std::vector<std::set<TableId>> groups = find_groups();
    if (has_lost_commits_ && !groups.empty()) {
      // Their transfers can have moved a shared object to any table.
      CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot, co_await reader_.load_snapshot(end_lsn_));
      for (const TableEntry* entry : snapshot.list_tables()) groups[0].insert(entry->id);
      for (; groups.size() > 1; groups.pop_back()) groups[0].merge(groups.back());
    }
    std::set<TableId> marked_tables;
    for (const std::set<TableId>& group : groups) {
      if (contains_any(changed_tables_, group)) marked_tables.insert(group.begin(), group.end());
    }
    CandidateLists candidates;
    for (const ReleasedCommit& commit : commits_) {
      auto& objects = contains_any(marked_tables, commit.tables) ? candidates[commit.purge_count]
                                                                 : step_.garbage;
      objects.insert(objects.end(), commit.unlinked_objects.begin(), commit.unlinked_objects.end());
    }
    if (!marked_tables.empty()) {
      const Status status = co_await add_unmarked_garbage(marked_tables, std::move(candidates));
      if (status) {
        groups = divide_groups(groups);
      } else if (tolerates_damage_ && is_object_damage(status.error())) {
        report_damage(status.error());
      } else {
        co_return std::unexpected(status.error());
      }
    }
    update_index(groups);
    co_return std::move(step_);
  }

 private:
  struct ReleasedCommit {
    std::set<TableId> tables;
    std::vector<Garbage> unlinked_objects;
    /// The unreleased purges before it.
    std::ptrdiff_t purge_count = 0;
  };

  /// By `purge_count`, newest first. A purge may have made garbage of the root of an older tree
  /// without its children, so that tree must not stand for an object that a later commit unlinks.
  using CandidateLists = std::map<std::ptrdiff_t, std::vector<Garbage>, std::greater<>>;

  static void report_damage(const Error& error) {
    spdlog::error(
        "keeping objects of the expired history: {}; `fenceline verify` lists them as orphans",
        error.message);
  }

  /// Returns whether the step has room for another commit.
  bool add_commit(const proto::HistoryCommit& commit) {
    const auto purge_count = std::ranges::count_if(
        state_.index->purges(), [&](const auto& purge) { return purge.lsn() < commit.lsn(); });
    const ReleasedCommit& released = commits_.emplace_back(
        list_commit_tables(commit), list_unlinked_objects(commit), purge_count);
    changed_tables_.insert(released.tables.begin(), released.tables.end());
    add_transfers(commit);
    add_dropped_names(commit);
    received_rows_.add_commit(commit);
    entry_count_ += std::max<std::size_t>(released.unlinked_objects.size(), 1);
    if (entry_count_ >= kMaxStepGarbageCount) end_lsn_ = Lsn{commit.lsn()};
    return entry_count_ < kMaxStepGarbageCount;
  }

  void add_transfers(const proto::HistoryCommit& commit) {
    // A table that existed only within the transaction appears in its transfers alone.
    std::set<TableId> dropped_tables;
    for (const proto::ContentTransfer& transfer : commit.description().transfers()) {
      links_.add_transfer(transfer);
      dropped_tables.insert(TableId{transfer.target_table_id()});
      if (transfer.has_source_lsn()) continue;
      transfer_links_.add_transfer(transfer);
      dropped_tables.insert(TableId{transfer.source_table_id()});
    }
    for (const proto::TableChange& change : commit.undo_changes()) {
      if (change.has_base_version()) {
        dropped_tables.erase(TableId{change.table_id()});
      } else {
        dropped_tables.insert(TableId{change.table_id()});
      }
    }
    dropped_tables_.merge(dropped_tables);
  }

  void add_dropped_names(const proto::HistoryCommit& commit) {
    for (const proto::TableChange& change : commit.undo_changes()) {
      if (change.has_base_version()) continue;
      dropped_names_.emplace(
          TableId{change.table_id()},
          compute_name_hash(change.new_entry().schema(), change.new_entry().name()));
    }
    for (const proto::DroppedTable& table : commit.description().dropped_tables()) {
      dropped_names_.emplace(TableId{table.table_id()},
                             compute_name_hash(table.schema(), table.name()));
    }
  }

  /// Lets the purge of a dropped table's name find its group, which that table has left.
  void add_links(const std::map<TableId, TableId>& remaining_members) {
    for (const auto& [table, name_hash] : dropped_names_) {
      proto::TableLink& link = *step_.update.add_links();
      link.set_table_id(table.value);
      link.set_name_hash(name_hash);
      if (const auto member = remaining_members.find(table); member != remaining_members.end())
        link.set_connected_table_id(member->second.value);
    }
  }

  bool is_drop_released(TableId table) const {
    return dropped_tables_.contains(table) && reader_.get_snapshot().find_table(table) == nullptr;
  }

  /// A merged segment can hold the keys of transferred rows for longer than the history holds the
  /// transfer, so `plan_purge` needs these groups.
  std::vector<std::set<TableId>> find_transfer_groups() {
    for (const auto& group : state_.index->transfer_groups()) transfer_links_.add_group(group);
    // The drop of a restore's source can be released before the restore.
    for (const auto& restore : state_.restores) {
      for (const proto::ContentTransfer& transfer : restore->transfers()) {
        if (transfer.has_source_lsn() && transfer.source_lsn() >= state_.released_lsn.value)
          transfer_links_.add_transfer(transfer);
      }
    }
    const auto is_dropped = std::bind_front(&ReleasePlanner::is_drop_released, this);
    std::vector<std::set<TableId>> groups = transfer_links_.list_joined_groups();
    std::map<TableId, TableId> remaining_members;
    for (std::set<TableId>& group : groups) {
      const auto remaining = std::ranges::find_if_not(group, is_dropped);
      for (const TableId table : group)
        remaining_members[table] = remaining != group.end() ? *remaining : *group.begin();
      std::erase_if(group, is_dropped);
    }
    add_links(remaining_members);
    std::erase_if(groups, [](const std::set<TableId>& group) { return group.size() < 2; });
    return groups;
  }

  void add_purge(const proto::HistoryPurge& purge, int purge_count) {
    ReleasedCommit& released = commits_.emplace_back();
    for (const std::uint64_t id : purge.retaining_table_ids()) released.tables.insert(TableId{id});
    changed_tables_.insert(released.tables.begin(), released.tables.end());
    released.purge_count = purge_count;
    released.unlinked_objects = decode_garbage(purge.unlinked_objects());
  }

  Task<Status> read_commits() {
    // With the last commit of each.
    std::vector<std::pair<Lsn, proto::ObjectReference>> segment_objects;
    CommitScan scan{.last_lsn = end_lsn_,
                    .visit_commit = std::bind_front(&ReleasePlanner::add_commit, this)};
    scan.visit_segment = [&](const auto& reference, const proto::HistorySegment& segment) {
      segment_objects.emplace_back(Lsn{reference.last_lsn()}, reference.object());
      segment_objects.emplace_back(Lsn{reference.last_lsn()}, segment.catalog());
    };
    if (tolerates_damage_) {
      scan.handle_damage = [&](const auto& reference, const Error& error) {
        report_damage(error);
        has_lost_commits_ = true;
        segment_objects.emplace_back(Lsn{reference.last_lsn()}, reference.object());
      };
    }
    CO_RETURN_IF_ERROR(co_await reader_.scan_commits(scan));
    for (const auto& [last_lsn, message] : segment_objects) {
      const auto object = decode_reference(message);
      if (object && last_lsn <= end_lsn_) step_.garbage.push_back({*object});
    }
    co_return Status();
  }

  /// Extends the groups by the restores whose source is released, and along the transfers.
  std::vector<std::set<TableId>> find_groups() {
    std::set<TableId> members;
    for (const proto::SharingGroup& group : state_.index->sharing_groups()) {
      links_.add_group(group);
      for (const std::uint64_t id : group.table_ids()) members.insert(TableId{id});
    }
    for (const auto& restore : state_.restores) {
      for (const proto::ContentTransfer& transfer : restore->transfers()) {
        links_.add_transfer(transfer);
        if (!transfer.has_source_lsn() || transfer.source_lsn() >= end_lsn_.value) continue;
        members.insert(TableId{transfer.source_table_id()});
        if (restore->lsn() > end_lsn_.value)
          pending_tables_.insert(TableId{transfer.source_table_id()});
      }
    }
    // A purged version is marked as of its purge, by when any of these tables can have its objects.
    for (const proto::HistoryPurge& purge : state_.index->purges()) {
      for (const auto* roots : {&purge.tables(), &purge.receiving_tables()}) {
        for (const proto::TableRoot& root : *roots)
          links_.join_tables(TableId{purge.tables(0).table_id()}, TableId{root.table_id()});
      }
    }
    return links_.list_groups(members);
  }

  Task<Status> add_unmarked_garbage(const std::set<TableId>& tables, CandidateLists candidates) {
    CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot, co_await reader_.load_snapshot(end_lsn_));
    std::vector<TableObject> roots;
    for (const TableId table : tables) {
      if (state_.is_purged(table, end_lsn_)) {
        pending_tables_.insert(table);
      } else if (const TableEntry* entry = snapshot.find_table(table)) {
        roots.push_back({table, entry->version});
      }
    }
    const auto add_later_roots = [&](Lsn lsn, const auto& messages) -> Status {
      for (const proto::TableRoot& root : messages) {
        const TableId table{root.table_id()};
        if (lsn <= end_lsn_ || !root.has_version() || !tables.contains(table) ||
            state_.is_purged(table, lsn)) {
          continue;
        }
        ASSIGN_OR_RETURN(const ObjectReference version, decode_reference(root.version()));
        roots.push_back({table, version});
      }
      return {};
    };
    for (const auto& restore : state_.restores)
      CO_RETURN_IF_ERROR(add_later_roots(Lsn{restore->lsn()}, restore->tables()));
    for (const auto& purge : state_.index->purges()) {
      CO_RETURN_IF_ERROR(add_later_roots(Lsn{purge.lsn()}, purge.tables()));
      CO_RETURN_IF_ERROR(add_later_roots(Lsn{purge.lsn()}, purge.receiving_tables()));
    }
    CO_RETURN_IF_ERROR(co_await marks_.mark_trees(std::move(roots)));
    CO_RETURN_IF_ERROR(co_await mark_received_objects(tables));
    for (auto& [purge_count, objects] : candidates) {
      CO_ASSIGN_OR_RETURN(const auto garbage, co_await marks_.select_garbage(std::move(objects)));
      step_.garbage.insert(step_.garbage.end(), garbage.begin(), garbage.end());
    }
    co_return Status();
  }

  /// An object that a purged version has given to another table is in that table's root of the
  /// purge, or else among the objects that are released with the purge.
  Task<Status> mark_received_objects(const std::set<TableId>& tables) {
    for (const proto::HistoryPurge& purge : state_.index->purges()) {
      if (purge.lsn() <= end_lsn_.value || purge.receiving_tables().empty() ||
          !tables.contains(TableId{purge.receiving_tables(0).table_id()})) {
        continue;
      }
      // Unlike `mark_trees`, it accepts that some are already collected.
      CO_RETURN_IF_ERROR(co_await marks_.select_garbage(decode_garbage(purge.unlinked_objects())));
    }
    co_return Status();
  }

  /// Reduces each marked group to the tables that still share objects.
  std::vector<std::set<TableId>> divide_groups(const std::vector<std::set<TableId>>& groups) const {
    TableGroups divided = marks_.get_sharing_tables();
    for (const std::set<TableId>& group : groups) {
      if (contains_any(changed_tables_, group) && !contains_any(pending_tables_, group)) continue;
      for (const TableId table : group) divided.join_tables(*group.begin(), table);
    }
    return divided.list_joined_groups();
  }

  void update_index(const std::vector<std::set<TableId>>& groups) {
    step_.update.set_released_lsn(end_lsn_.value);
    proto::HistoryIndex& index = *step_.update.mutable_index();
    if (has_lost_commits_) index.set_has_lost_transfers(true);
    encode_groups(groups, *index.mutable_sharing_groups());
    encode_groups(find_transfer_groups(), *index.mutable_transfer_groups());
    received_rows_.encode_holders(std::bind_front(&ReleasePlanner::is_drop_released, this), index);
    const auto erase_released = [&](auto& messages, auto get_lsn) {
      messages.erase(messages.begin(),
                     std::ranges::upper_bound(messages, end_lsn_.value, {}, get_lsn));
    };
    erase_released(*index.mutable_segments(), &proto::HistorySegmentReference::last_lsn);
    erase_released(*index.mutable_purges(), &proto::HistoryPurge::lsn);
  }

  const HistoryReader& reader_;
  const HistoryState& state_;
  const bool tolerates_damage_;
  HistoryStep step_{state_};
  /// The last commit that this step releases.
  Lsn end_lsn_ = std::min(state_.horizon_lsn, reader_.get_snapshot().get_lsn());
  std::vector<ReleasedCommit> commits_;
  std::size_t entry_count_ = 0;
  bool has_lost_commits_ = false;
  std::set<TableId> changed_tables_;
  TableGroups links_;
  TableGroups transfer_links_;
  ReceivedRows received_rows_{state_};
  std::set<TableId> dropped_tables_;
  /// With the hash of each name.
  std::set<std::pair<TableId, std::uint64_t>> dropped_names_;
  /// The groups of these tables stay whole until a later restore or purge is released.
  std::set<TableId> pending_tables_;
  ObjectMarks marks_{reader_.get_loader()};
};

}  // namespace

Task<Result<HistoryStep>> plan_release(const HistoryReader& reader, bool tolerates_damage) {
  FENCELINE_ASSERT(reader.get_state().released_lsn < reader.get_state().horizon_lsn);
  ReleasePlanner planner(reader, tolerates_damage);
  co_return co_await planner.plan_step();
}

}  // namespace fenceline
