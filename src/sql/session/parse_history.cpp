#include "sql/session/parse_history.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "sql/query/name_resolution.h"
#include "transaction/transaction.h"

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

void ParseHistory::roll_back_descriptions(std::uint64_t first_scope) {
  archive_last_plan();
  for (Entry& entry : tables_ | std::views::values) {
    if (entry.scope >= first_scope) entry.scope.reset();
  }
}

void ParseHistory::archive_last_plan(const Transaction* ddl_writer) {
  if (!last_plan_) return;
  ++plan_count_;
  for (const TableDependency& table : last_plan_->get_table_dependencies()) {
    if (ddl_writer != nullptr && ddl_writer->has_changed_name_or_columns(table.id)) continue;
    const auto [first, last] = tables_.equal_range(table.id);
    auto match = std::find_if(first, last, [&](const auto& entry) {
      const TableDependency& known = entry.second.table;
      return known.name == table.name && (known.definition == table.definition ||
                                          known.definition->columns == table.definition->columns);
    });
    if (match == last) match = tables_.emplace(table.id, Entry{table});
    Entry& entry = match->second;
    if (!entry.scope) entry.scope = last_plan_scope_;
    entry.plan_number = plan_count_;
    entry.settings = settings_;
  }
  last_plan_ = nullptr;
}

void ParseHistory::record_plan(std::shared_ptr<const QueryPlan> plan,
                               SettingsState::Pointer settings, const Transaction* ddl_writer) {
  archive_last_plan();
  last_plan_ = std::move(plan);
  last_plan_scope_ = scope_;
  settings_ = std::move(settings);
  if (ddl_writer != nullptr) archive_last_plan(ddl_writer);
}

std::vector<std::shared_ptr<const TableDefinition>> ParseHistory::list_definitions(
    const StatementContext& committed_context, TableId table) {
  archive_last_plan();
  std::vector<std::shared_ptr<const TableDefinition>> definitions;
  const Entry* latest = nullptr;
  for (const auto& [id, entry] : tables_) {
    const TableName& name = entry.table.name;
    const bool has_same_schemas =
        !name.schema.empty() ||
        entry.settings->search_path == committed_context.settings->search_path;
    if (id != table && !(has_same_schemas && resolves_to_table(committed_context, name, table)))
      continue;
    if (entry.scope) definitions.push_back(entry.table.definition);
    if (latest == nullptr || entry.plan_number > latest->plan_number) latest = &entry;
  }
  if (latest != nullptr && !latest->scope) definitions.push_back(latest->table.definition);
  return definitions;
}

}  // namespace fenceline
