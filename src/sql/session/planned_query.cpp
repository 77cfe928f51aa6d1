#include "sql/session/planned_query.h"

#include <algorithm>

#include "catalog/catalog_snapshot.h"
#include "sql/query/authorization.h"
#include "sql/query/name_resolution.h"
#include "sql/query/privileges.h"
#include "sql/session/session_state.h"

namespace fenceline {
namespace {

bool resolves_to_same_tables(const StatementContext& context, const QueryPlan& plan) {
  return std::ranges::all_of(plan.get_table_dependencies(), [&](const TableDependency& table) {
    return resolves_to_table(context, table.name, table.id);
  });
}

/// Whether the transaction of `context` has changed the name or columns of `table`, or of the table
/// that now has its name.
bool has_own_definition_change(const StatementContext& context, const TableDependency& table) {
  if (!context.transaction) return false;
  const TableEntry* entry = find_table(context, table.name);
  return context.transaction->has_changed_name_or_columns(table.id) ||
         (entry != nullptr && context.transaction->has_changed_name_or_columns(entry->id));
}

/// Whether `table` matches the committed state, without the changes of the transaction.
Task<Result<bool>> has_committed_columns(StatementContext context, const TableDependency& table) {
  context.transaction = nullptr;
  const TableEntry* entry = find_table(context, table.name);
  if (entry == nullptr || entry->id != table.id) co_return false;
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
  co_return version->definition->columns == table.definition->columns;
}

}  // namespace

void PlannedQuery::record_parse(const ParseHistory& history) {
  // Statements with equal text share this object, and the earlier scope ends last.
  if (!parse_scope_ || !history.is_active(*parse_scope_)) parse_scope_ = history.get_scope();
  if (type_state_ == TypeState::kConfirmed) type_state_ = TypeState::kInferred;
}

bool PlannedQuery::is_current(const StatementContext& context) const {
  return validated_lsn_ == context.snapshot->get_lsn() && !context.transaction &&
         !context.latest_snapshot && search_path_ == context.settings->search_path;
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
  bool is_reusable = plan_ && search_path_ == context.settings->search_path;
  if (is_reusable) {
    CO_ASSIGN_OR_RETURN(is_reusable, co_await has_same_definitions(context));
    if (!is_reusable) CO_RETURN_IF_ERROR(co_await check_inferred_types(session, context));
  } else if (type_state_ == TypeState::kOutdated) {
    CO_RETURN_IF_ERROR(co_await check_inferred_types(session, context));
  } else if (plan_ && resolves_to_same_tables(context, *plan_)) {
    CO_ASSIGN_OR_RETURN(const bool is_unchanged, co_await has_same_definitions(context));
    if (!is_unchanged) CO_RETURN_IF_ERROR(co_await check_inferred_types(session, context));
  }
  if (!is_reusable) CO_RETURN_IF_ERROR(co_await replace_plan(session, context));
  altered_tables_.clear();
  for (const TableDependency& table : plan_->get_table_dependencies()) {
    if (context.transaction && context.transaction->has_changed_name_or_columns(table.id))
      altered_tables_.push_back(table.id);
  }

  for (const TableDependency& table : plan_->get_table_dependencies()) {
    if (context.latest_snapshot)
      CO_RETURN_IF_ERROR(co_await check_definition_current(context, table.name, table.privileges));
    CO_RETURN_IF_ERROR(check_privileges(*context.authorization, *table.definition, table.name.name,
                                        table.privileges));
  }
  if (!context.transaction) validated_lsn_ = context.snapshot->get_lsn();
  co_return Status();
}

Task<Result<bool>> PlannedQuery::has_same_definitions(const StatementContext& context,
                                                      bool ignores_own_changes) const {
  for (const TableDependency& dependency : plan_->get_table_dependencies()) {
    if (ignores_own_changes && has_own_definition_change(context, dependency)) {
      if (std::ranges::contains(altered_tables_, dependency.id)) continue;
      // Another transaction can have changed the table before this one locked it.
      CO_ASSIGN_OR_RETURN(const bool is_unchanged,
                          co_await has_committed_columns(context, dependency));
      if (!is_unchanged) co_return false;
      continue;
    }
    const TableEntry* entry = find_table(context, dependency.name);
    if (!entry || entry->id != dependency.id) co_return false;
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

Task<Status> PlannedQuery::check_inferred_types(SessionState& session,
                                                const StatementContext& context) {
  if (declared_types_ == parameter_types_) co_return Status();
  if (type_state_ != TypeState::kProvisional && type_state_ != TypeState::kOutdated) {
    // In PostgreSQL, Parse locks the tables until its transaction ends. Later ones keep the types.
    if (!parse_scope_ || !session.transaction.get_parse_history().is_active(*parse_scope_))
      co_return Status();
    CO_ASSIGN_OR_RETURN(const bool has_only_own_changes,
                        co_await has_same_definitions(context, /*ignores_own_changes=*/true));
    if (has_only_own_changes) co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const auto plan,
                      co_await session.planner.plan_query(sql_, declared_types_, context));
  if (plan->get_parameter_types() == parameter_types_) co_return Status();
  // A driver keeps a named statement for the retry. Only this error makes it prepare a new one.
  if (std::exchange(type_state_, TypeState::kOutdated) == TypeState::kOutdated) {
    co_return std::unexpected(
        Error{ErrorCode::kFeatureNotSupported, std::string(kChangedResultTypeMessage),
              "A change of a table has changed the parameter types. Prepare the statement again."});
  }
  co_return make_error(
      ErrorCode::kSerializationFailure,
      "a concurrent change of a table has changed the parameter types; retry the statement");
}

Task<Status> PlannedQuery::replace_plan(SessionState& session, const StatementContext& context) {
  Result<std::shared_ptr<QueryPlan>> plan =
      co_await session.planner.plan_query(sql_, parameter_types_, context);
  if (!plan && context.latest_snapshot) {
    // The error may stem from an outdated definition, such as one that lacks a new column.
    StatementContext latest_context = context;
    latest_context.snapshot = context.latest_snapshot;
    if (latest_context.snapshot->get_lsn() != context.snapshot->get_lsn()) {
      const auto latest_plan =
          co_await session.planner.plan_query(sql_, parameter_types_, latest_context);
      if (latest_plan) {
        co_return make_error(ErrorCode::kSerializationFailure,
                             "{} in the transaction's snapshot at lsn={}; retry the transaction",
                             plan.error().message, context.snapshot->get_lsn());
      }
    }
  }
  CO_ASSIGN_OR_RETURN(plan_, std::move(plan));
  ++plan_count_;
  parameter_types_ = plan_->get_parameter_types();
  search_path_ = context.settings->search_path;
  format_options_ = context.settings->format_options;
  co_return Status();
}

}  // namespace fenceline
