#include "sql/session/planned_query.h"

#include <algorithm>

#include "catalog/catalog_snapshot.h"
#include "sql/dialect/parser/as_of_grammar.h"
#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "sql/query/privileges.h"
#include "sql/session/session_state.h"

namespace fenceline {

std::unexpected<Error> make_outdated_types_error() {
  return make_error(ErrorCode::kSerializationFailure,
                    "a change of a table has changed the parameter types; retry the statement");
}

PlannedQuery::PlannedQuery(std::string sql, std::vector<DataType> parameter_types,
                           SnapshotUse snapshot_use)
    : sql_(std::move(sql)),
      declared_types_(std::move(parameter_types)),
      snapshot_use_(snapshot_use),
      may_have_as_of_clause_(dialect::may_have_as_of_clause(sql_)) {}

bool PlannedQuery::is_current(const StatementContext& context) const {
  return validated_lsn_ == context.snapshot->get_structure_lsn() && !context.transaction &&
         !context.latest_snapshot && !context.past_tables &&
         validated_role_ == context.authorization->user_id &&
         search_path_ == context.settings->search_path;
}

bool PlannedQuery::matches_new_statement(const SessionSettings& settings) const {
  // A plan does not record the system views that a new table in an earlier schema would hide.
  return plan_count_ == 1 && format_options_ == settings.format_options &&
         std::ranges::none_of(search_path_, [](const std::string& schema) {
           return is_system_schema(schema) && schema != "pg_catalog";
         });
}

Task<Status> PlannedQuery::update_plan(SessionState& session, const StatementContext& context) {
  validated_lsn_.reset();
  has_outdated_types_ = false;
  bool is_reusable = plan_ && search_path_ == context.settings->search_path;
  if (is_reusable) {
    CO_ASSIGN_OR_RETURN(is_reusable, co_await has_same_definitions(context));
  }
  if (!is_reusable) CO_RETURN_IF_ERROR(co_await replace_plan(session, context));

  for (const TableDependency& table : plan_->get_table_dependencies()) {
    if (context.latest_snapshot)
      CO_RETURN_IF_ERROR(co_await session.transaction.check_definition(
          context, table.id, table.name, table.view_owner ? 0 : table.privileges));
    CO_RETURN_IF_ERROR(check_privileges(*context.authorization, table));
  }
  if (context.latest_snapshot && plan_->reads_catalog())
    CO_RETURN_IF_ERROR(session.transaction.record_catalog_read(context));
  validated_role_ = context.authorization->user_id;
  if (!context.transaction && !context.past_tables)
    validated_lsn_ = context.snapshot->get_structure_lsn();
  co_return Status();
}

Task<Result<bool>> PlannedQuery::has_same_definitions(const StatementContext& context) const {
  for (const TableDependency& dependency : plan_->get_table_dependencies()) {
    const TableEntry* entry = find_table(context, dependency.name);
    if (!entry || entry->id != dependency.id) co_return false;
    // A new partition in an earlier schema hides the table, but has no entry of its own.
    CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, dependency.name));
    if (parent) co_return false;
    std::shared_ptr<const TableVersion> table = find_loaded_version(context, *entry);
    if (!table) {
      CO_ASSIGN_OR_RETURN(table, co_await load_version(context, *entry));
    }
    if (table->definition != dependency.definition &&
        *table->definition != *dependency.definition) {
      co_return false;
    }
  }
  co_return true;
}

Task<Status> PlannedQuery::replace_plan(SessionState& session, const StatementContext& context) {
  Result<std::shared_ptr<QueryPlan>> plan =
      co_await session.planner.plan_query(sql_, declared_types_, context);
  if (!plan && context.latest_snapshot) {
    // The error may stem from an outdated definition, such as one that lacks a new column.
    StatementContext latest_context = session.transaction.remove_held_position(context);
    latest_context.snapshot = context.latest_snapshot;
    if (latest_context.snapshot->get_lsn() != context.snapshot->get_lsn()) {
      const auto latest_plan =
          co_await session.planner.plan_query(sql_, declared_types_, latest_context);
      if (latest_plan) {
        co_return make_error(ErrorCode::kSerializationFailure,
                             "{} in the transaction's snapshot at lsn={}; retry the transaction",
                             plan.error().message, context.snapshot->get_lsn());
      }
    }
  }
  const auto has_other_types = [&] {
    return plan && plan_ && (*plan)->get_parameter_types() != plan_->get_parameter_types();
  };
  if (has_other_types() && may_have_as_of_clause_ && context.past_tables) {
    // The statement was described from today's tables, so no retry would infer the former types.
    const std::vector<DataType> described_types = plan_->get_parameter_types();
    plan = co_await session.planner.plan_query(sql_, described_types, context);
  }
  if (has_other_types()) {
    has_outdated_types_ = true;
    co_return make_outdated_types_error();
  }
  CO_ASSIGN_OR_RETURN(plan_, std::move(plan));
  ++plan_count_;
  search_path_ = context.settings->search_path;
  format_options_ = context.settings->format_options;
  if (session.is_proxied) {
    if (!session.first_plan_settings) session.first_plan_settings = context.settings;
    session.has_other_plan_options |=
        format_options_ != session.first_plan_settings->format_options;
  }
  co_return Status();
}

}  // namespace fenceline
