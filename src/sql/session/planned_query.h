#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/query/query_plan.h"
#include "sql/session/query_classification.h"

namespace fenceline {

class ParseHistory;
struct SessionState;

/// A query with its most recent plan, which is replaced when a definition or the search path
/// changes. As in PostgreSQL, a plan keeps the values of its literals when the time zone changes.
class PlannedQuery {
 public:
  /// Parameter types that are kUnknown or missing are inferred by the first plan.
  PlannedQuery(std::string sql, std::vector<DataType> parameter_types, SnapshotUse snapshot_use)
      : sql_(std::move(sql)),
        declared_types_(parameter_types),
        parameter_types_(std::move(parameter_types)),
        snapshot_use_(snapshot_use) {}

  const std::string& get_sql() const { return sql_; }
  SnapshotUse get_snapshot_use() const { return snapshot_use_; }

  /// True if an earlier `update_plan` has done the work for `context`. This is the fast path.
  bool is_current(const StatementContext& context) const;

  /// Call this when the client has parsed the query. See `ParseHistory`.
  void record_parse(const ParseHistory& history);

  /// Precedes a write's wait for its table, which PostgreSQL has in Parse. If the query has not run
  /// since its Parse, `update_plan` checks its types until `confirm_parameter_types`.
  void begin_lock_wait() {
    if (type_state_ == TypeState::kInferred) type_state_ = TypeState::kProvisional;
  }
  void confirm_parameter_types() { type_state_ = TypeState::kConfirmed; }
  bool has_outdated_types() const { return type_state_ == TypeState::kOutdated; }
  const std::vector<DataType>& get_declared_types() const { return declared_types_; }

  /// Makes the plan valid for `context`, and checks the user's privileges.
  /// Errors: kSerializationFailure if REPEATABLE READ would read an outdated definition, or if a
  /// concurrent change has outdated the parameter types that this transaction has just inferred;
  /// kFeatureNotSupported for each later use of those types.
  Task<Status> update_plan(SessionState& session, const StatementContext& context);

  /// Null before the first `update_plan`.
  const std::shared_ptr<QueryPlan>& get_plan() const { return plan_; }

  /// Whether the plan can serve a statement with the same text that is prepared with `settings`.
  /// Only the first plan is known to match the statement's description.
  bool matches_new_statement(const SessionSettings& settings) const;

 private:
  enum class TypeState : std::uint8_t { kInferred, kProvisional, kOutdated, kConfirmed };

  Task<Result<bool>> has_same_definitions(const StatementContext& context,
                                          bool ignores_own_changes = false) const;
  Task<Status> check_inferred_types(SessionState& session, const StatementContext& context);
  Task<Status> replace_plan(SessionState& session, const StatementContext& context);

  std::string sql_;
  std::vector<DataType> declared_types_;
  std::vector<DataType> parameter_types_;
  std::optional<std::uint64_t> parse_scope_;
  TypeState type_state_ = TypeState::kInferred;
  SnapshotUse snapshot_use_;
  std::shared_ptr<QueryPlan> plan_;
  std::size_t plan_count_ = 0;
  /// The tables of `plan_` whose name or columns were uncommitted at the last `update_plan`.
  std::vector<TableId> altered_tables_;
  /// The settings with which `plan_` was made.
  std::vector<std::string> search_path_;
  FormatOptions format_options_;
  /// The committed position at which `update_plan` last succeeded.
  std::optional<Lsn> validated_lsn_;
};

}  // namespace fenceline
