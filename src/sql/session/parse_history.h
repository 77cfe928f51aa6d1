#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sql/query/query_plan.h"
#include "sql/session/settings_state.h"

namespace fenceline {

/// Records from which table definitions the client of one transaction can have taken types.
/// PostgreSQL locks those tables instead. Each savepoint begins a scope with a higher number.
class ParseHistory {
 public:
  std::uint64_t get_scope() const { return scope_; }
  std::uint64_t begin_scope() { return ++scope_; }
  /// False for a scope of an earlier transaction, and after `end_scopes_from`.
  bool is_active(std::uint64_t scope) const;
  void end_scopes_from(std::uint64_t first_scope);
  void end_transaction();

  /// Forgets the earlier plans if `settings` has another search_path.
  void record_plan(std::shared_ptr<const QueryPlan> plan, SettingsState::Pointer settings);
  /// Returns the latest use of `name` with each schema qualifier, newest first. Empty if `settings`
  /// has another search_path than the last plan.
  std::vector<TableDependency> list_tables(const std::string& name,
                                           const SessionSettings& settings) const;

 private:
  struct Entry {
    TableDependency table;
    std::uint64_t scope = 0;
  };

  void archive_last_plan();

  std::uint64_t scope_ = 0;
  std::uint64_t first_scope_ = 0;
  /// The first and last scope of disjoint ranges.
  std::map<std::uint64_t, std::uint64_t> ended_scopes_;
  /// Separate from `tables_`, so that a transaction of one query allocates nothing.
  std::shared_ptr<const QueryPlan> last_plan_;
  std::uint64_t last_plan_scope_ = 0;
  SettingsState::Pointer settings_;
  /// By unqualified name, oldest first.
  std::multimap<std::string, Entry> tables_;
};

}  // namespace fenceline
