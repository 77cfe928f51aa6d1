/// Invariant: the garbage of a purge is referenced by no version that stays readable. Only tables
/// that transfers or a sharing group connect can have a common object, and all of those are marked.
///
/// Race: a restore links an object of a former version after the marking. The log then rejects the
/// purge, or else the restore.

#include <algorithm>
#include <ranges>

#include "catalog/merged_segment.h"
#include "catalog/object_graph.h"
#include "catalog/table_version.h"
#include "common/concurrency.h"
#include "history/history_step.h"
#include "history/object_marks.h"
#include "history/purge_scope.h"
#include "history/source_recorder.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 64;

std::unexpected<Error> make_size_error() {
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "cannot purge a history of more than {} objects; lower --history-retention "
                    "until enough of it has expired",
                    kMaxPurgedObjectCount);
}

std::unexpected<Error> make_undecided_error(const QualifiedName& name,
                                            const QualifiedName& receiver) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "cannot purge the history of table \"{0}\", because table \"{1}\" of schema "
                    "\"{2}\" may have received its files under release 3; run VACUUM FULL and "
                    "PURGE HISTORY on \"{1}\", and then repeat this statement",
                    name.name, receiver.name, receiver.schema);
}

class PurgePlanner {
 public:
  PurgePlanner(const HistoryReader& reader, bool has_transfers, std::set<TableId> cleared_tables)
      : reader_(reader),
        state_(reader.get_state()),
        snapshot_(reader.get_snapshot()),
        has_transfers_(has_transfers && !state_.index->has_lost_transfers()),
        cleared_tables_(std::move(cleared_tables)) {
    retained_objects_.accept_losses(state_);
    retained_objects_.accept_damaged_garbage();
  }

  /// Unless they are empty, the plan is unusable, and the next one must mark these too.
  const std::set<TableId>& get_unmarked_tables() const { return unmarked_tables_; }

  Task<Result<PurgePlan>> plan_step(const std::vector<QualifiedName>& names,
                                    const std::set<TableId>& marked_tables) {
    CO_ASSIGN_OR_RETURN(scope_, co_await find_purge_scope(reader_, names, has_transfers_,
                                                          cleared_tables_, marked_tables));
    for (const TableId id : scope_.connected_tables)
      tables_.try_emplace(id, reader_.get_loader(), scope_.source_tables);
    CO_RETURN_IF_ERROR(co_await read_former_versions());
    for (auto& [id, table] : tables_) CO_RETURN_IF_ERROR(co_await mark_table(id, table));
    for (const TableId id : scope_.named_tables) add_purged_table(tables_.at(id));
    for (const auto& [id, table] : tables_) {
      if (table.is_purged || !purged_objects_.has_common_object(table.current_objects)) continue;
      co_return make_error(ErrorCode::kDependentObjectsStillExist,
                           "cannot purge the history of table \"{}\" because table \"{}\" shares "
                           "its objects; drop that table, or run VACUUM FULL on it",
                           names[0].name, snapshot_.find_table(id)->name.name);
    }
    named_objects_.add_marks(purged_objects_);
    for (const TableId id : list_sharing_tables()) add_purged_table(tables_.at(id));
    for (const TableId id : scope_.holding_tables) add_purged_table(tables_.at(id));
    add_stale_tables();
    for (const TableId id : scope_.earlier_tables) {
      ConnectedTable& table = tables_.at(id);
      if (table.is_purged) continue;
      CO_ASSIGN_OR_RETURN(const bool is_stale, co_await has_stale_merged_segment(table));
      if (is_stale || cleared_tables_.contains(id)) add_purged_table(table);
    }
    for (const auto& [id, parent_name] : scope_.former_parents) {
      // `AS OF` would still read that partition, but its table may be unrelated to the named ones.
      if (tables_.contains(id) && tables_.at(id).is_purged) continue;
      std::unexpected<Error> refusal = make_partition_error(scope_.name.name, parent_name.name);
      refusal.error().message += ", and then repeat this statement for the table of that name";
      co_return refusal;
    }
    if (!scope_.undecided_tables.empty())
      co_return make_undecided_error(scope_.name, scope_.undecided_tables.front());
    PurgePlan plan{HistoryStep(state_),
                   {scope_.name, {}, scope_.renamed_tables, scope_.stale_partitions}};
    if (cleared_tables_.empty()) {
      // No group connects a former parent if its transfer has bypassed the history.
      const std::vector<const TableEntry*> entries = snapshot_.list_tables();
      const auto start_check = [&](std::size_t index) {
        return append_merged_table(*entries[index], plan.merged_tables);
      };
      CO_RETURN_IF_ERROR(
          co_await run_concurrently(entries.size(), kMaxConcurrentReads, start_check));
      if (!plan.merged_tables.empty()) co_return plan;
    }
    CO_RETURN_IF_ERROR(co_await find_unmarked_tables());
    if (!unmarked_tables_.empty()) co_return plan;
    CO_ASSIGN_OR_RETURN(plan.report.keeps_orphans, co_await has_current_loss());
    CO_ASSIGN_OR_RETURN(plan.step.garbage, co_await select_garbage());
    // `mark_table` has read these intact, so the purge must not give up their children.
    for (const Garbage& damaged : retained_objects_.get_damaged_garbage()) {
      if (!purged_objects_.is_marked(damaged.object.id)) continue;
      co_return make_error(ErrorCode::kSerializationFailure,
                           "the store has returned an intact object of the history as corrupt; "
                           "retry the statement");
    }
    if (plan.step.garbage.size() > kMaxPurgedObjectCount) co_return make_size_error();
    plan.step.update.set_max_restore_lsn(snapshot_.get_lsn().value);
    proto::HistoryIndex& index = *plan.step.update.mutable_index();
    index.set_purge_count(index.purge_count() + 1);
    if (index.has_lost_transfers()) add_source_groups(index);
    index.clear_has_lost_transfers();
    // Without a history, `ReceivedRows` sees neither the rewrites nor this purge.
    for (proto::RowHolder& holder : *index.mutable_row_holders()) {
      const TableId id{holder.table_id()};
      if (scope_.source_tables.contains(id) || scope_.rewritten_tables.contains(id))
        holder.clear_possible_source_table_ids();
    }
    if (snapshot_.get_lsn() <= state_.released_lsn) co_return plan;
    proto::HistoryPurge& purge = *index.add_purges();
    purge.set_lsn(snapshot_.get_lsn().value);
    CO_RETURN_IF_ERROR(co_await add_unlinked_objects(purge));
    for (const auto& [id, table] : tables_) {
      if (!table.is_purged) continue;
      encode_root(id, *purge.add_tables());
      const TableEntry* entry = snapshot_.find_table(id);
      if (entry == nullptr || entry->name == scope_.name) continue;
      plan.report.other_tables.push_back(entry->name);
      std::erase(plan.report.renamed_tables, entry->name);
    }
    // `plan_release` cannot mark a purged version, through which a shared object may have passed.
    if (scope_.has_sharing_group) {
      for (const TableId id : list_sharing_tables()) encode_root(id, *purge.add_receiving_tables());
    }
    co_return plan;
  }

 private:
  struct UnusedTree {
    ObjectReference root;
    /// Those of its commit that are not connected. It can belong to one of them.
    std::shared_ptr<const std::set<TableId>> other_tables;
  };

  struct ConnectedTable {
    ConnectedTable(const ObjectLoader& loader, const std::set<TableId>& source_tables)
        : current_sources(loader, source_tables),
          former_sources(loader, source_tables),
          current_objects(current_sources.make_loader()),
          readable_objects(former_sources.make_loader()) {}

    /// With the commit that replaced each, in log order.
    std::vector<std::pair<Lsn, ObjectReference>> former_versions;
    std::vector<UnusedTree> unused_trees;
    SourceRecorder current_sources;
    /// Of the pages that only readable former versions have.
    SourceRecorder former_sources;
    ObjectMarks current_objects;
    /// Also those of the former versions that no earlier purge has ended.
    ObjectMarks readable_objects;
    bool is_purged = false;
  };

  void encode_root(TableId id, proto::TableRoot& root) const {
    root.set_table_id(id.value);
    if (const TableEntry* entry = snapshot_.find_table(id))
      encode_reference(entry->version, *root.mutable_version());
  }

  void add_unused_trees(const proto::HistoryCommit& commit) {
    if (commit.unused_trees().empty()) return;
    const std::set<TableId> ids = list_commit_tables(commit);
    const auto other_tables = std::make_shared<std::set<TableId>>(ids);
    std::erase_if(*other_tables, [&](TableId id) { return tables_.contains(id); });
    for (const TableId id : ids) {
      if (!tables_.contains(id)) continue;
      for (const proto::ObjectReference& message : commit.unused_trees()) {
        if (const auto root = decode_reference(message))
          tables_.at(id).unused_trees.push_back({*root, other_tables});
      }
    }
  }

  Task<Status> read_former_versions() {
    std::size_t version_count = 0;
    CommitScan scan;
    scan.visit_commit = [&](const proto::HistoryCommit& commit) {
      for (const proto::TableChange& change : commit.undo_changes()) {
        const auto table = tables_.find(TableId{change.table_id()});
        if (table == tables_.end()) continue;
        // The commit that creates a table replaces no version.
        if (const auto version = decode_reference(change.new_entry().version()))
          table->second.former_versions.emplace_back(Lsn{commit.lsn()}, *version);
        ++version_count;
      }
      add_unused_trees(commit);
      return version_count <= kMaxPurgedObjectCount;
    };
    CO_RETURN_IF_ERROR(co_await reader_.scan_commits(scan));
    if (version_count > kMaxPurgedObjectCount) co_return make_size_error();
    co_return Status();
  }

  Task<Status> mark_table(TableId id, ConnectedTable& table) const {
    table.current_objects.accept_losses(state_);
    table.readable_objects.accept_losses(state_);
    std::vector<TableObject> roots;
    if (const TableEntry* entry = snapshot_.find_table(id)) roots.push_back({id, entry->version});
    CO_RETURN_IF_ERROR(co_await table.current_objects.mark_trees(roots));
    table.readable_objects.add_marks(table.current_objects);
    const Lsn purge_lsn = state_.get_purge_lsn(id);
    for (const auto& [lsn, version] : table.former_versions) {
      if (lsn > purge_lsn) roots.push_back({id, version});
    }
    co_return co_await table.readable_objects.mark_trees(std::move(roots));
  }

  /// Whether a readable version has a merged segment with a source that `table` no longer has. Its
  /// rows can be in any connected table by now, whatever index segments they have there.
  Task<Result<bool>> has_stale_merged_segment(const ConnectedTable& table) const {
    const auto is_current = [&](const ObjectId& id) { return table.current_objects.is_marked(id); };
    std::vector<ObjectReference> summaries = table.current_objects.get_summaries();
    std::ranges::copy(table.readable_objects.get_summaries(), std::back_inserter(summaries));
    for (const ObjectReference& summary : summaries) {
      if (state_.lost_objects->contains(summary.id)) continue;
      CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await reader_.get_loader()(summary));
      if (!is_merged_segment(bytes.get_view())) continue;
      CO_ASSIGN_OR_RETURN(const MergedSegment merged, decode_merged_segment(bytes.get_view()));
      if (!std::ranges::all_of(merged.source_ids, is_current)) co_return true;
    }
    co_return false;
  }

  /// Appends `entry` if it has a merged index segment, and is purged or has merged a segment of a
  /// named table.
  Task<Status> append_merged_table(const TableEntry& entry,
                                   std::vector<TableEntry>& entries) const {
    const bool is_table_purged = tables_.contains(entry.id) && tables_.at(entry.id).is_purged;
    const ObjectLoader& load_object = reader_.get_loader();
    CO_ASSIGN_OR_RETURN(const SharedBytes version_bytes, co_await load_object(entry.version));
    CO_ASSIGN_OR_RETURN(const auto stored, decode_table_version(version_bytes.get_view()));
    const auto is_named = [this](const ObjectId& id) { return named_objects_.is_marked(id); };
    for (const MergedSegmentReference& reference : stored.version.merged_segments) {
      // The sources of a lost segment are unknown.
      if (!is_table_purged && !state_.lost_objects->contains(reference.object.id)) {
        CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await load_object(reference.object));
        CO_ASSIGN_OR_RETURN(const MergedSegment merged, decode_merged_segment(bytes.get_view()));
        if (std::ranges::none_of(merged.source_ids, is_named)) continue;
      }
      entries.push_back(entry);
      break;
    }
    co_return Status();
  }

  /// Whether a current version references a lost object that has children.
  Task<Result<bool>> has_current_loss() const {
    if (std::ranges::none_of(*state_.lost_objects, has_child_objects, &ObjectId::kind))
      co_return false;
    std::vector<Task<Result<bool>>> searches;
    for (const TableEntry* entry : snapshot_.list_tables())
      searches.push_back(has_lost_parent(entry->version));
    CO_ASSIGN_OR_RETURN(const auto results,
                        co_await await_all(std::move(searches), kMaxConcurrentReads));
    co_return std::ranges::contains(results, true);
  }

  /// Reads no manifest that a recovery point has found intact.
  Task<Result<bool>> has_lost_parent(ObjectReference root) const {
    if (root.id.kind == ObjectKind::kManifest && !state_.lost_objects->contains(root.id))
      co_return false;
    const auto children = co_await load_child_objects(reader_.get_loader(), root);
    if (!children && is_object_damage(children.error())) co_return true;
    CO_RETURN_IF_ERROR(children);
    for (const ObjectReference& child : *children) {
      CO_ASSIGN_OR_RETURN(const bool has_loss, co_await has_lost_parent(child));
      if (has_loss) co_return true;
    }
    co_return false;
  }

  void add_purged_table(ConnectedTable& table) {
    table.is_purged = true;
    purged_objects_.add_marks(table.readable_objects);
  }

  /// Purges each table with a readable version that can hold removed values of the named ones,
  /// however long ago it has received them, and names its partitions that still can. Files that
  /// have returned to a named table may have missed its VACUUM FULL.
  void add_stale_tables() {
    std::set<std::pair<TableId, std::string>> current_partitions;
    for (auto& [id, table] : tables_) {
      const bool is_named = scope_.source_tables.contains(id);
      const std::set<std::string>& names = is_named
                                               ? table.current_sources.get_returned_partitions()
                                               : table.current_sources.get_stale_partitions();
      if (!is_named && (!names.empty() || !table.former_sources.get_stale_partitions().empty()))
        add_purged_table(table);
      for (const std::string& name : names) current_partitions.emplace(id, name);
    }
    std::erase_if(scope_.stale_partitions, [&](const StalePartition& partition) {
      return current_partitions.contains({partition.table.id, partition.name});
    });
    for (const auto& [id, name] : current_partitions)
      scope_.stale_partitions.push_back({*snapshot_.find_table(id), name});
  }

  /// Connects each table with the sources of its partitions, for the later purges.
  void add_source_groups(proto::HistoryIndex& index) const {
    for (const auto& [id, table] : tables_) {
      std::set<TableId> members = table.current_sources.get_source_tables();
      std::ranges::copy(table.former_sources.get_source_tables(),
                        std::inserter(members, members.end()));
      members.insert(id);
      if (members.size() < 2) continue;
      proto::SharingGroup& group = *index.add_transfer_groups();
      for (const TableId member : members) group.add_table_ids(member.value);
    }
  }

  /// Returns the unpurged tables that have referenced an object of a purged one.
  std::vector<TableId> list_sharing_tables() const {
    std::vector<TableId> ids;
    for (const auto& [id, table] : tables_) {
      if (!table.is_purged && purged_objects_.has_common_object(table.readable_objects))
        ids.push_back(id);
    }
    return ids;
  }

  /// An unused tree can have older children, which the history of an unmarked table may need.
  Task<Status> find_unmarked_tables() {
    for (const auto& [id, table] : tables_) {
      for (const auto& [root, other_tables] : table.unused_trees) {
        if (!table.is_purged || other_tables->empty()) continue;
        const auto children = co_await load_child_objects(reader_.get_loader(), root);
        if (!children && !is_object_damage(children.error()))
          co_return std::unexpected(children.error());
        const auto is_purged = [&](const ObjectReference& child) {
          return child.id.transaction == root.id.transaction || purged_objects_.is_marked(child.id);
        };
        if (children ? !std::ranges::all_of(*children, is_purged)
                     : children.error().code != ErrorCode::kNotFound) {
          unmarked_tables_.insert(other_tables->begin(), other_tables->end());
        }
      }
    }
    co_return Status();
  }

  /// Includes the versions of an earlier purge, whose garbage may not have been logged completely.
  Task<Result<std::vector<Garbage>>> select_garbage() {
    std::vector<Garbage> candidates;
    // These go last, since an earlier purge may have made garbage of a root without its children.
    // They are listed singly, since its deletions can also remove the root of any tree.
    std::vector<Garbage> older_candidates;
    for (const auto& [id, table] : tables_) {
      retained_objects_.add_marks(table.is_purged ? table.current_objects : table.readable_objects);
      if (!table.is_purged) continue;
      const Lsn purge_lsn = state_.get_purge_lsn(id);
      for (const auto& [lsn, version] : table.former_versions | std::views::reverse)
        (lsn > purge_lsn ? candidates : older_candidates).push_back({version, true});
      for (const UnusedTree& tree : table.unused_trees)
        older_candidates.push_back({tree.root, true});
    }
    CO_ASSIGN_OR_RETURN(auto garbage, co_await retained_objects_.select_garbage(candidates));
    CO_ASSIGN_OR_RETURN(const auto older_garbage,
                        co_await retained_objects_.list_garbage(older_candidates));
    garbage.insert(garbage.end(), older_garbage.begin(), older_garbage.end());
    co_return garbage;
  }

  /// Follows `select_garbage`.
  Task<Status> add_unlinked_objects(proto::HistoryPurge& purge) const {
    ObjectMarks marks(reader_.get_loader());
    marks.accept_losses(state_);
    for (const auto& [id, table] : tables_) marks.add_marks(table.current_objects);
    // Leaves go first, because a release can delete a parent by itself before this list's turn.
    std::array<std::vector<Garbage>, 2> leaves_and_trees;
    for (const auto& [id, root] : retained_objects_.get_retained_roots()) {
      if (marks.is_marked(id)) continue;
      const bool is_tree = has_child_objects(id.kind);
      leaves_and_trees[is_tree ? 1 : 0].push_back({root.object, is_tree});
    }
    for (const std::vector<Garbage>& candidates : leaves_and_trees) {
      CO_ASSIGN_OR_RETURN(const auto objects, co_await marks.select_garbage(candidates));
      for (const auto& [object, is_recursive] : objects) {
        proto::Garbage& message = *purge.add_unlinked_objects();
        encode_reference(object, *message.mutable_object());
        message.set_is_recursive(is_recursive);
      }
    }
    for (const auto& [id, table] : tables_) {
      if (!table.is_purged && !table.former_versions.empty() && !purge.unlinked_objects().empty())
        purge.add_retaining_table_ids(id.value);
    }
    co_return Status();
  }

  const HistoryReader& reader_;
  const HistoryState& state_;
  const CatalogSnapshot& snapshot_;
  const bool has_transfers_;
  const std::set<TableId> cleared_tables_;
  PurgeScope scope_;
  std::set<TableId> unmarked_tables_;
  std::map<TableId, ConnectedTable> tables_;
  /// The objects of the purged tables, those of their current versions too.
  ObjectMarks purged_objects_{reader_.get_loader()};
  /// Those of the named tables. A staging table also has objects of unrelated ones.
  ObjectMarks named_objects_{reader_.get_loader()};
  ObjectMarks retained_objects_{reader_.get_loader()};
};

}  // namespace

Task<Result<PurgePlan>> plan_purge(const HistoryReader& reader, std::vector<QualifiedName> names,
                                   bool has_transfers, std::set<TableId> cleared_tables) {
  for (std::set<TableId> marked_tables;;) {
    PurgePlanner planner(reader, has_transfers, cleared_tables);
    Result<PurgePlan> plan = co_await planner.plan_step(names, marked_tables);
    if (!plan || planner.get_unmarked_tables().empty()) co_return plan;
    marked_tables.insert(planner.get_unmarked_tables().begin(),
                         planner.get_unmarked_tables().end());
  }
}

}  // namespace fenceline
