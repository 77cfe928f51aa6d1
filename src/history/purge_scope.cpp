#include "history/purge_scope.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/partition_names.h"
#include "catalog/table_version.h"
#include "common/concurrency.h"
#include "history/received_rows.h"
#include "history/row_lineage.h"
#include "history/table_groups.h"

namespace fenceline {
namespace {

constexpr std::string_view kPartitionDrop = "DROP PARTITION";
constexpr std::size_t kMaxConcurrentReads = 64;

/// Release 3 recorded only which tables have received objects.
bool has_row_transfers(const proto::HistoryCommit& commit) {
  return commit.description().format_version() != 0;
}

/// Returns `table`, its possible receivers, and in turn theirs.
std::set<TableId> list_awaited_tables(const ReceivedRows& received_rows, TableId table) {
  std::set<TableId> tables{table};
  for (std::size_t count = 0; std::exchange(count, tables.size()) != tables.size();) {
    for (const auto& [id, end_lsn] : received_rows.find_possible_receivers(tables)) {
      if (end_lsn == ReceivedRows::kPresentLsn) tables.insert(id);
    }
  }
  return tables;
}

/// The tables that have had one name.
struct NameUses {
  QualifiedName name;
  std::set<TableId> named_tables;
  std::set<TableId> renamed_tables;
  /// Their drop is no longer in the history.
  std::set<TableId> expired_tables;
  /// A table that has had a partition of that name.
  std::string parent_name;
};

/// A readable version of a table that may have had a partition with one of the names.
struct FormerParent {
  TableId id;
  QualifiedName name;
  ObjectReference version;
  /// Whether that partition can have been a table.
  bool may_have_partition_table = false;
};

class ScopeSearch {
 public:
  /// `included_parents` count as named tables.
  explicit ScopeSearch(const HistoryReader& reader, std::set<TableId> included_parents = {})
      : reader_(reader),
        state_(reader.get_state()),
        snapshot_(reader.get_snapshot()),
        included_parents_(std::move(included_parents)) {}

  Task<Result<PurgeScope>> find_scope(const std::vector<QualifiedName>& names, bool has_transfers,
                                      const std::set<TableId>& extra_tables,
                                      std::set<TableId> marked_tables) {
    add_current_names(names);
    add_released_links();
    ReceivedRows received_rows(state_);
    CommitScan scan;
    scan.visit_commit = [&](const proto::HistoryCommit& commit) {
      received_rows.add_commit(commit);
      add_former_names(commit);
      add_links(commit);
      // A table that has been dropped since can have received anything too.
      if (!has_transfers) marked_tables.merge(list_commit_tables(commit));
      return true;
    };
    CO_RETURN_IF_ERROR(co_await reader_.scan_commits(scan));
    CO_RETURN_IF_ERROR(co_await add_former_parents());
    CO_ASSIGN_OR_RETURN(const NameUses uses, select_name());
    PurgeScope scope{uses.name, uses.named_tables, std::move(parent_names_)};
    for (const TableId id : uses.renamed_tables)
      scope.renamed_tables.push_back(snapshot_.find_table(id)->name);
    std::set<TableId> holders = uses.named_tables;
    holders.insert(uses.expired_tables.begin(), uses.expired_tables.end());
    scope.source_tables = holders;
    auto stale_locations =
        received_rows.list_stale_partitions(holders) | std::ranges::to<std::set>();
    const std::map<TableId, Lsn> possible_receivers =
        received_rows.find_possible_receivers(holders);
    for (const auto& [id, end_lsn] : possible_receivers) {
      const TableEntry* entry = snapshot_.find_table(id);
      if (entry != nullptr && end_lsn == ReceivedRows::kPresentLsn)
        CO_RETURN_IF_ERROR(
            co_await add_possible_receiver(*entry, received_rows, scope, stale_locations));
    }
    for (const auto& [id, partition_name] : stale_locations) {
      if (const TableEntry* entry = snapshot_.find_table(id))
        scope.stale_partitions.push_back({*entry, partition_name});
    }
    // No VACUUM FULL of these has preceded the purge, so they can have stale partitions.
    scope.named_tables.insert(included_parents_.begin(), included_parents_.end());
    holders.insert(included_parents_.begin(), included_parents_.end());
    CO_ASSIGN_OR_RETURN(auto end_lsns, co_await find_holders(holders));
    for (const auto& [id, end_lsn] : possible_receivers)
      end_lsns[id] = std::max(end_lsns[id], end_lsn);
    for (const auto& [id, end_lsn] : end_lsns) {
      holders.insert(id);
      // An interrupted purge may have left garbage of a dropped table, which has nothing to lose.
      if (end_lsn > state_.get_purge_lsn(id) || snapshot_.find_table(id) == nullptr)
        scope.holding_tables.insert(id);
    }
    scope.earlier_tables = coarse_links_.list_members(holders);
    scope.earlier_tables.insert(extra_tables.begin(), extra_tables.end());
    if (!has_transfers) {
      for (const TableEntry* entry : snapshot_.list_tables())
        scope.earlier_tables.insert(entry->id);
    }
    marked_tables.insert(scope.earlier_tables.begin(), scope.earlier_tables.end());
    scope.connected_tables = links_.list_members(marked_tables);
    scope.has_sharing_group = contains_any(scope.connected_tables, sharing_tables_);
    co_return scope;
  }

 private:
  /// As for any statement, the search ends at the first existing table.
  void add_current_names(const std::vector<QualifiedName>& names) {
    for (const QualifiedName& name : names) {
      NameUses& uses = name_uses_.emplace_back(name);
      const std::uint64_t name_hash = compute_name_hash(name.schema, name.name);
      for (const TableLink& link : *state_.links) {
        if (link.name_hash == name_hash) uses.expired_tables.insert(link.table);
      }
      const TableEntry* entry = snapshot_.find_relation(name);
      if (entry == nullptr || entry->name != name) continue;
      uses.named_tables.insert(entry->id);
      break;
    }
  }

  NameUses* find_uses(std::string_view schema, std::string_view name) {
    const auto uses = std::ranges::find_if(name_uses_, [&](const NameUses& candidate) {
      return candidate.name.name == name && candidate.name.schema == schema;
    });
    return uses == name_uses_.end() ? nullptr : &*uses;
  }

  void add_former_name(TableId table, std::string_view schema, std::string_view name) {
    NameUses* uses = find_uses(schema, name);
    if (uses == nullptr || table == TableId()) return;
    // A table can also be absent without a commit that drops it, after `fenceline reincarnate`.
    const TableEntry* entry = snapshot_.find_table(table);
    (entry == nullptr || entry->name == uses->name ? uses->named_tables : uses->renamed_tables)
        .insert(table);
  }

  void add_former_names(const proto::HistoryCommit& commit) {
    const proto::CommitDescription& description = commit.description();
    for (const proto::TableChange& change : commit.undo_changes()) {
      add_former_name(TableId{change.table_id()}, change.new_entry().schema(),
                      change.new_entry().name());
      if (const auto parent = find_former_parent(change, Lsn{commit.lsn()}))
        former_parents_[{parent->id, parent->name, false}] = *parent;
    }
    for (const proto::DroppedTable& table : description.dropped_tables())
      add_former_name(TableId{table.table_id()}, table.schema(), table.name());
    for (const proto::TransactionDescription& transaction : description.transactions()) {
      for (const proto::HistoryOperation& operation : transaction.operations()) {
        add_former_name(TableId{operation.table_id()}, operation.schema(), operation.table_name());
        if (operation.operation() == kPartitionDrop) add_partition_name(commit, operation);
        const TableId table{operation.table_id()};
        if (operation.rows_before() > 0 && Lsn{commit.lsn()} > state_.get_purge_lsn(table) &&
            find_uses(operation.schema(), operation.partition_name()) != nullptr) {
          parents_with_rows_.insert(table);
        }
      }
    }
  }

  void add_partition_name(const proto::HistoryCommit& commit,
                          const proto::HistoryOperation& operation) {
    NameUses* uses = find_uses(operation.schema(), operation.partition_name());
    if (uses == nullptr) return;
    const TableEntry* parent = snapshot_.find_table(TableId{operation.table_id()});
    uses->parent_name = parent != nullptr ? parent->name.name : operation.table_name();
    for (const proto::TableChange& change : commit.undo_changes()) {
      if (change.table_id() != operation.table_id()) continue;
      if (const auto former = find_former_parent(change, Lsn{commit.lsn()}))
        former_parents_[{former->id, former->name, true}] = *former;
    }
    if (has_row_transfers(commit)) return;
    // The table of a DETACH, if the same transaction has dropped it.
    for (const proto::ContentTransfer& transfer : commit.description().transfers()) {
      if (transfer.source_table_id() == operation.table_id() &&
          !std::ranges::contains(commit.undo_changes(), transfer.target_table_id(),
                                 &proto::TableChange::table_id)) {
        uses->named_tables.insert(TableId{transfer.target_table_id()});
      }
    }
  }

  /// `change` undoes the commit at `lsn`.
  std::optional<FormerParent> find_former_parent(const proto::TableChange& change, Lsn lsn) const {
    const TableId id{change.table_id()};
    const proto::TableEntry& entry = change.new_entry();
    const auto uses = std::ranges::find_if(
        name_uses_, [&](const NameUses& other) { return other.name.schema == entry.schema(); });
    const auto version = decode_reference(entry.version());
    if (uses == name_uses_.end() || !version || lsn <= state_.get_purge_lsn(id))
      return std::nullopt;
    const std::string& name = uses->name.name;
    const bool may_have_partition_table =
        (name != entry.name() && name.starts_with(entry.name())) ||
        std::ranges::contains(entry.index_names(), name);
    if (!may_have_partition_table && snapshot_.find_table(id) != nullptr) return std::nullopt;
    return FormerParent{id, {entry.schema(), entry.name()}, *version, may_have_partition_table};
  }

  /// No commit names the partitions that are dropped with their table, or tells which are tables.
  Task<Status> add_former_parents() {
    const bool is_known = std::ranges::any_of(
        name_uses_, [](const NameUses& uses) { return !uses.named_tables.empty(); });
    auto parents = former_parents_ | std::views::values | std::ranges::to<std::vector>();
    std::erase_if(parents, [&](const FormerParent& parent) {
      return is_known && !parent.may_have_partition_table;
    });
    const auto start_search = [&](std::size_t index) { return add_former_parent(parents[index]); };
    co_return co_await run_concurrently(parents.size(), kMaxConcurrentReads, start_search);
  }

  Task<Status> add_former_parent(const FormerParent& table) {
    if (state_.lost_objects->contains(table.version.id)) co_return Status();
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await reader_.get_loader()(table.version));
    CO_ASSIGN_OR_RETURN(const auto stored, decode_table_version(bytes.get_view()));
    const TableEntry* current = snapshot_.find_table(table.id);
    const QualifiedName& parent_name = current != nullptr ? current->name : table.name;
    const auto add_names = [&](const PartitionPage& page) {
      for (const PartitionView& partition : page.list_views()) {
        NameUses* uses = find_uses(table.name.schema, partition.name);
        if (uses == nullptr) continue;
        uses->parent_name = parent_name.name;
        const bool has_rows =
            !partition.content.is_empty() || parents_with_rows_.contains(table.id);
        if (has_rows && is_partition_table(table.name.name, *stored.version.definition, partition))
          parent_names_[table.id] = parent_name;
      }
    };
    co_return co_await visit_pages(stored, add_names);
  }

  Task<Status> visit_pages(const StoredTableVersion& stored,
                           absl::FunctionRef<void(const PartitionPage&)> visit_page) const {
    for (const auto& page : stored.version.partitions.get_pages()) visit_page(*page);
    for (const ObjectReference& reference : stored.pages) {
      if (state_.lost_objects->contains(reference.id)) continue;
      CO_ASSIGN_OR_RETURN(const SharedBytes page_bytes, co_await reader_.get_loader()(reference));
      CO_ASSIGN_OR_RETURN(const PartitionPage page, decode_partition_page(page_bytes.get_view()));
      visit_page(page);
    }
    co_return Status();
  }

  /// The rewrite of a table with partitions can take days, and the end of its history may be
  /// needless, so the user decides. That is impossible if its purge would wait for this one.
  Task<Status> add_possible_receiver(const TableEntry& entry, const ReceivedRows& received_rows,
                                     PurgeScope& scope,
                                     std::set<ReceivedRows::Location>& stale_locations) const {
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await reader_.get_loader()(entry.version));
    CO_ASSIGN_OR_RETURN(const auto stored, decode_table_version(bytes.get_view()));
    if (stored.version.definition->partition_method != PartitionMethod::kNone &&
        !contains_any(list_awaited_tables(received_rows, entry.id), scope.source_tables)) {
      scope.undecided_tables.push_back(entry.name);
      co_return Status();
    }
    scope.rewritten_tables.insert(entry.id);
    const auto add_partitions = [&](const PartitionPage& page) {
      for (const PartitionView& partition : page.list_views()) {
        if (!partition.content.is_empty()) stale_locations.emplace(entry.id, partition.name);
      }
    };
    co_return co_await visit_pages(stored, add_partitions);
  }

  void add_released_links() {
    for (const proto::SharingGroup& group : state_.index->sharing_groups()) {
      links_.add_group(group);
      for (const std::uint64_t id : group.table_ids()) sharing_tables_.insert(TableId{id});
    }
    for (const proto::SharingGroup& group : state_.index->transfer_groups())
      links_.add_group(group);
    for (const TableLink& link : *state_.links) {
      if (link.connected_table != TableId()) links_.join_tables(link.table, link.connected_table);
    }
    coarse_links_ = links_;
  }

  void add_links(const proto::HistoryCommit& commit) {
    for (const proto::ContentTransfer& transfer : commit.description().transfers()) {
      links_.add_transfer(transfer);
      if (!has_row_transfers(commit)) coarse_links_.add_transfer(transfer);
      if (transfer.has_source_lsn()) sharing_tables_.insert(TableId{transfer.source_table_id()});
    }
  }

  /// The purge of one candidate would leave the value in the other, and that of both would end the
  /// history of an unrelated table.
  Result<NameUses> select_name() const {
    const auto has_tables = [](const NameUses& uses) { return !uses.named_tables.empty(); };
    const auto first = std::ranges::find_if(name_uses_, has_tables);
    if (first != name_uses_.end()) {
      const auto second = std::find_if(std::next(first), name_uses_.end(), has_tables);
      if (second == name_uses_.end()) return *first;
      return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                        "table name \"{}\" is ambiguous: it can mean a dropped table of schema "
                        "\"{}\", or a table of schema \"{}\"; add the schema",
                        first->name.name, first->name.schema, second->name.schema);
    }
    NameUses expired;
    for (const NameUses& uses : name_uses_) {
      if (!uses.parent_name.empty()) return make_partition_error(uses.name.name, uses.parent_name);
      if (expired.expired_tables.empty()) expired.name = uses.name;
      expired.expired_tables.insert(uses.expired_tables.begin(), uses.expired_tables.end());
    }
    if (!expired.expired_tables.empty()) return expired;
    return make_error(ErrorCode::kUndefinedTable,
                      "relation \"{}\" does not exist, and has no history", expired.name.name);
  }

  /// Like `RowLineage::find_holders`.
  Task<Result<std::map<TableId, Lsn>>> find_holders(const std::set<TableId>& tables) const {
    const std::set<TableId> connected_tables = links_.list_members(tables);
    std::map<TableId, Lsn> neighbors;
    if (connected_tables == tables) co_return neighbors;
    RowLineage lineage;
    const auto is_source = [&](std::uint64_t id) { return tables.contains(TableId{id}); };
    for (const proto::RowHolder& holder : state_.index->row_holders()) {
      if (std::ranges::any_of(holder.source_table_ids(), is_source))
        lineage.add_earlier_holder(TableId{holder.table_id()});
    }
    CommitScan scan;
    scan.visit_commit = [&](const proto::HistoryCommit& commit) {
      const Lsn lsn{commit.lsn()};
      for (const proto::RowTransfer& transfer : commit.description().row_transfers()) {
        if (connected_tables.contains(TableId{transfer.target().table_id()}))
          lineage.add_transfer(transfer, lsn);
      }
      if (has_row_transfers(commit)) return true;
      for (const proto::RowTransfer& removal : infer_row_removals(commit.description())) {
        if (connected_tables.contains(TableId{removal.target().table_id()}))
          lineage.add_transfer(removal, lsn);
      }
      for (const proto::ContentTransfer& transfer : commit.description().transfers()) {
        const TableId source{transfer.source_table_id()};
        const TableId target{transfer.target_table_id()};
        // No record tells when the target has lost those rows.
        if (tables.contains(source)) neighbors[target] = Lsn{UINT64_MAX};
        if (tables.contains(target)) neighbors[source] = std::max(neighbors[source], lsn);
      }
      return true;
    };
    CO_RETURN_IF_ERROR(co_await reader_.scan_commits(scan));
    std::map<TableId, Lsn> holders = lineage.find_holders(tables);
    for (const auto& [id, end_lsn] : neighbors) holders[id] = std::max(holders[id], end_lsn);
    co_return holders;
  }

  const HistoryReader& reader_;
  const HistoryState& state_;
  const CatalogSnapshot& snapshot_;
  const std::set<TableId> included_parents_;
  std::vector<NameUses> name_uses_;
  /// The last version under each name of a table, and with `true` the last one before the drop of
  /// a partition with one of the names.
  std::map<std::tuple<TableId, QualifiedName, bool>, FormerParent> former_parents_;
  /// A readable commit has changed or dropped rows of such a partition.
  std::set<TableId> parents_with_rows_;
  std::map<TableId, QualifiedName> parent_names_;
  TableGroups links_;
  /// The part of `links_` for which no commit names the partitions.
  TableGroups coarse_links_;
  std::set<TableId> sharing_tables_;
};

/// Whether the purge of `name` waits for that of one of `tables`, directly or through other purges.
Task<Result<bool>> waits_for_purge(const HistoryReader& reader, QualifiedName name,
                                   const std::set<TableId>& tables) {
  std::vector<QualifiedName> names{std::move(name)};
  const std::set<TableId> no_tables;
  for (std::size_t index = 0; index < names.size(); ++index) {
    const std::vector candidates{names[index]};
    ScopeSearch search(reader);
    CO_ASSIGN_OR_RETURN(const PurgeScope scope,
                        co_await search.find_scope(candidates, true, no_tables, no_tables));
    for (const auto& [id, parent_name] : scope.former_parents) {
      if (tables.contains(id)) co_return true;
      if (!std::ranges::contains(names, parent_name)) names.push_back(parent_name);
    }
  }
  co_return false;
}

}  // namespace

std::unexpected<Error> make_partition_error(std::string_view name, std::string_view parent_name) {
  return make_error(ErrorCode::kWrongObjectType,
                    "\"{}\" was a partition, whose history is that of table \"{}\"; purge the "
                    "history of that table",
                    name, parent_name);
}

Task<Result<PurgeScope>> find_purge_scope(const HistoryReader& reader,
                                          const std::vector<QualifiedName>& names,
                                          bool has_transfers, const std::set<TableId>& extra_tables,
                                          std::set<TableId> marked_tables) {
  ScopeSearch search(reader);
  CO_ASSIGN_OR_RETURN(PurgeScope scope, co_await search.find_scope(names, has_transfers,
                                                                   extra_tables, marked_tables));
  std::set<TableId> waiting_parents;
  for (const auto& [id, parent_name] : scope.former_parents) {
    if (scope.named_tables.contains(id) || scope.holding_tables.contains(id)) continue;
    CO_ASSIGN_OR_RETURN(const bool is_waiting,
                        co_await waits_for_purge(reader, parent_name, scope.named_tables));
    if (is_waiting) waiting_parents.insert(id);
  }
  if (waiting_parents.empty()) co_return scope;
  ScopeSearch wider_search(reader, std::move(waiting_parents));
  co_return co_await wider_search.find_scope(names, has_transfers, extra_tables,
                                             std::move(marked_tables));
}

}  // namespace fenceline
