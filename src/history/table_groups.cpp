#include "history/table_groups.h"

#include <algorithm>
#include <ranges>

namespace fenceline {

std::vector<std::set<TableId>> TableGroups::list_groups(const std::set<TableId>& tables) const {
  std::vector<std::set<TableId>> groups;
  std::set<TableId> visited_tables;
  for (const TableId table : tables) {
    if (!visited_tables.insert(table).second) continue;
    std::vector<TableId> members{table};
    for (std::size_t index = 0; index < members.size(); ++index) {
      const auto neighbors = neighbors_.find(members[index]);
      if (neighbors == neighbors_.end()) continue;
      for (const TableId neighbor : neighbors->second) {
        if (visited_tables.insert(neighbor).second) members.push_back(neighbor);
      }
    }
    groups.emplace_back(members.begin(), members.end());
  }
  return groups;
}

std::set<TableId> TableGroups::list_members(const std::set<TableId>& tables) const {
  std::set<TableId> members;
  for (std::set<TableId>& group : list_groups(tables)) members.merge(group);
  return members;
}

std::vector<std::set<TableId>> TableGroups::list_joined_groups() const {
  return list_groups(neighbors_ | std::views::keys | std::ranges::to<std::set>());
}

std::set<TableId> list_commit_tables(const proto::HistoryCommit& commit) {
  std::set<TableId> tables;
  for (const auto& change : commit.undo_changes()) tables.insert(TableId{change.table_id()});
  for (const auto& transfer : commit.description().transfers())
    tables.insert({TableId{transfer.source_table_id()}, TableId{transfer.target_table_id()}});
  for (const auto& table : commit.description().dropped_tables())
    tables.insert(TableId{table.table_id()});
  return tables;
}

bool contains_any(const std::set<TableId>& group, const std::set<TableId>& tables) {
  return std::ranges::any_of(tables, [&](TableId table) { return group.contains(table); });
}

}  // namespace fenceline
