#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/identifiers.h"
#include "log/history_format.pb.h"

namespace fenceline {

/// Disjoint sets of tables. A table that was never joined is a set of its own.
class TableGroups {
 public:
  void join_tables(TableId first, TableId second) {
    neighbors_[first].insert(second);
    neighbors_[second].insert(first);
  }
  void add_transfer(const proto::ContentTransfer& transfer) {
    join_tables(TableId{transfer.source_table_id()}, TableId{transfer.target_table_id()});
  }
  void add_group(const proto::SharingGroup& group) {
    for (const std::uint64_t id : group.table_ids())
      join_tables(TableId{group.table_ids(0)}, TableId{id});
  }

  /// Returns the sets that have one of `tables`.
  std::vector<std::set<TableId>> list_groups(const std::set<TableId>& tables) const;
  /// Returns the union of those sets.
  std::set<TableId> list_members(const std::set<TableId>& tables) const;
  /// Returns the sets of the joined tables.
  std::vector<std::set<TableId>> list_joined_groups() const;

 private:
  std::map<TableId, std::set<TableId>> neighbors_;
};

/// The tables that `commit` has changed, and those that existed only within its transaction.
std::set<TableId> list_commit_tables(const proto::HistoryCommit& commit);

/// Takes time in proportion to the size of `tables`.
bool contains_any(const std::set<TableId>& group, const std::set<TableId>& tables);

}  // namespace fenceline
