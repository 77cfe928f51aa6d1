#include "sql/session/parse_history.h"

#include <algorithm>
#include <iterator>

namespace fenceline {

bool ParseHistory::is_active(std::uint64_t scope) const {
  const auto next_range = ended_scopes_.upper_bound(scope);
  return scope >= first_scope_ &&
         (next_range == ended_scopes_.begin() || std::prev(next_range)->second < scope);
}

void ParseHistory::end_scopes_from(std::uint64_t first_scope) {
  ended_scopes_.erase(ended_scopes_.lower_bound(first_scope), ended_scopes_.end());
  ended_scopes_.emplace(first_scope, scope_);
  begin_scope();
}

void ParseHistory::end_transaction() {
  first_scope_ = begin_scope();
  ended_scopes_.clear();
  last_plan_ = nullptr;
  settings_ = nullptr;
  tables_.clear();
}

void ParseHistory::archive_last_plan() {
  for (const TableDependency& table : last_plan_->get_table_dependencies()) {
    const auto [first, last] = tables_.equal_range(table.name.name);
    const auto previous = std::find_if(
        first, last, [&](const auto& entry) { return entry.second.table.name == table.name; });
    if (previous != last) tables_.erase(previous);
    tables_.emplace(table.name.name, Entry{table, last_plan_scope_});
  }
}

void ParseHistory::record_plan(std::shared_ptr<const QueryPlan> plan,
                               SettingsState::Pointer settings) {
  if (last_plan_ && settings_->search_path == settings->search_path) {
    archive_last_plan();
  } else {
    tables_.clear();
  }
  last_plan_ = std::move(plan);
  last_plan_scope_ = scope_;
  settings_ = std::move(settings);
}

std::vector<TableDependency> ParseHistory::list_tables(const std::string& name,
                                                       const SessionSettings& settings) const {
  std::vector<TableDependency> tables;
  if (!last_plan_ || settings_->search_path != settings.search_path) return tables;
  for (auto [entry, last] = tables_.equal_range(name); entry != last; ++entry) {
    if (is_active(entry->second.scope)) tables.push_back(entry->second.table);
  }
  for (const TableDependency& table : last_plan_->get_table_dependencies()) {
    if (table.name.name == name && is_active(last_plan_scope_)) tables.push_back(table);
  }
  std::ranges::reverse(tables);
  return tables;
}

}  // namespace fenceline
