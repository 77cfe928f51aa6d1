#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/query/query_plan.h"
#include "sql/session/query_classification.h"

namespace fenceline {

struct SessionState;

/// For values that were converted to parameter types which a statement no longer has.
std::unexpected<Error> make_outdated_types_error();

/// A query with its most recent plan, which is replaced when a definition or the search path
/// changes. As in PostgreSQL, a plan keeps the values of its literals when the time zone changes.
class PlannedQuery {
 public:
  /// Parameter types that are kUnknown or missing are inferred.
  PlannedQuery(std::string sql, std::vector<DataType> parameter_types, SnapshotUse snapshot_use);

  const std::string& get_sql() const { return sql_; }
  SnapshotUse get_snapshot_use() const { return snapshot_use_; }
  bool may_have_as_of_clause() const { return may_have_as_of_clause_; }

  /// True if an earlier `update_plan` has done the work for `context`. This is the fast path.
  bool is_current(const StatementContext& context) const;

  /// Whether the last `update_plan` failed because it inferred other parameter types.
  bool has_outdated_types() const { return has_outdated_types_; }

  /// Makes the plan valid for `context`, and checks the user's privileges.
  /// Errors: kSerializationFailure if REPEATABLE READ would read an outdated definition, or if the
  /// inferred parameter types differ from those of the first plan, to which values were converted.
  Task<Status> update_plan(SessionState& session, const StatementContext& context);

  /// Null before the first `update_plan`.
  const std::shared_ptr<QueryPlan>& get_plan() const { return plan_; }

  /// Those with which the plan has converted its literals.
  const FormatOptions& get_format_options() const { return format_options_; }

  /// Whether the plan can serve a statement with the same text that is prepared with `settings`.
  /// Only the first plan is known to match the statement's description.
  bool matches_new_statement(const SessionSettings& settings) const;

 private:
  Task<Result<bool>> has_same_definitions(const StatementContext& context) const;
  Task<Status> replace_plan(SessionState& session, const StatementContext& context);

  std::string sql_;
  std::vector<DataType> declared_types_;
  bool has_outdated_types_ = false;
  SnapshotUse snapshot_use_;
  bool may_have_as_of_clause_;
  std::shared_ptr<QueryPlan> plan_;
  std::size_t plan_count_ = 0;
  /// The settings with which `plan_` was made.
  std::vector<std::string> search_path_;
  FormatOptions format_options_;
  /// The structure LSN of the snapshot in which `update_plan` last succeeded.
  std::optional<Lsn> validated_lsn_;
  UserId validated_role_;
};

}  // namespace fenceline
