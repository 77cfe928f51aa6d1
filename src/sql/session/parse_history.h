#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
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

  /// Lets a later description of the same table replace those since `first_scope`.
  void roll_back_descriptions(std::uint64_t first_scope);

  /// Omits the tables whose name or columns `ddl_writer`, unless null, has changed.
  void record_plan(std::shared_ptr<const QueryPlan> plan, SettingsState::Pointer settings,
                   const Transaction* ddl_writer);
  /// Returns the described definitions of `table`, and of the tables that had its name.
  /// `committed_context` has no transaction.
  std::vector<std::shared_ptr<const TableDefinition>> list_definitions(
      const StatementContext& committed_context, TableId table);

 private:
  struct Entry {
    TableDependency table;
    /// The scope of the first description that was not rolled back, if there is one.
    std::optional<std::uint64_t> scope;
    /// `plan_number` and `settings` are those of the last description.
    std::uint64_t plan_number = 0;
    SettingsState::Pointer settings;
  };

  void archive_last_plan(const Transaction* ddl_writer = nullptr);

  std::uint64_t scope_ = 0;
  std::uint64_t first_scope_ = 0;
  /// The first and last scope of disjoint ranges.
  std::map<std::uint64_t, std::uint64_t> ended_scopes_;
  /// Separate from `tables_`, so that a transaction of one query allocates nothing.
  std::shared_ptr<const QueryPlan> last_plan_;
  std::uint64_t last_plan_scope_ = 0;
  SettingsState::Pointer settings_;
  std::uint64_t plan_count_ = 0;
  /// One entry for each name and list of columns with which a table was described.
  std::multimap<TableId, Entry> tables_;
};

}  // namespace fenceline
