#include "sql/session/table_from_query.h"

#include "sql/dialect/binder/type_rules.h"
#include "sql/dialect/output_domains.h"
#include "sql/session/query_portal.h"
#include "sql/session/session_state.h"
#include "sql/session/statement_binding.h"

namespace fenceline {
namespace {

Status remove_position(Status status) {
  if (!status) status.error().position = 0;
  return status;
}

/// Returns the domain of each result column of the SELECT `query`, or null.
Task<Result<std::vector<UserTypePointer>>> list_output_domains(const PlannedQuery& query,
                                                               const StatementContext& context) {
  std::vector<UserTypePointer> domains(query.get_plan()->get_result_columns().size());
  const auto has_domain = [](const TableDependency& table) {
    return table.definition->user_type != nullptr ||
           std::ranges::any_of(table.definition->columns, [](const ColumnDefinition& column) {
             return column.domain != nullptr;
           });
  };
  if (std::ranges::none_of(query.get_plan()->get_table_dependencies(), has_domain))
    co_return domains;
  CO_ASSIGN_OR_RETURN(const auto bound,
                      co_await context.planner->bind_statement(query.get_sql(), context));
  for (std::size_t index = 0; index < domains.size(); ++index)
    domains[index] = find_output_domain(*bound->query, index);
  co_return domains;
}

/// Compares what determines the result columns of a query.
bool has_same_columns(const TableDependency& left, const TableDependency& right) {
  const auto get_column_key = [](const ColumnDefinition& column) {
    return std::tie(column.id, column.name, column.type, column.domain);
  };
  return left.name == right.name && left.definition->view == right.definition->view &&
         left.definition->user_type == right.definition->user_type &&
         std::ranges::equal(left.definition->columns, right.definition->columns, {}, get_column_key,
                            get_column_key);
}

/// Whether `dependencies` include each source of `table`.
bool has_same_sources(const NewTable& table, const std::vector<TableDependency>& dependencies) {
  return std::ranges::all_of(table.sources, [&](const TableDependency& source) {
    return std::ranges::any_of(dependencies, std::bind_front(has_same_columns, std::cref(source)));
  });
}

std::unexpected<Error> make_changed_source_error() {
  return make_error(ErrorCode::kSerializationFailure,
                    "the columns of a table changed while CREATE TABLE AS read it; retry the "
                    "statement");
}

}  // namespace

Task<Result<NewTable>> describe_new_table(SessionState& session, const ddl::CreateTableAs& command,
                                          const PreparedStatement& statement,
                                          std::span<const Value> parameters) {
  CO_ASSIGN_OR_RETURN(const auto source, co_await prepare_nested_query(session, command.query,
                                                                       statement.parameter_types));
  // It is null for a call of set_config().
  auto* const query = std::get_if<PlannedQuery>(source->body.get());
  if (query == nullptr || query->get_plan()->get_kind() != QueryKind::kSelect)
    co_return make_error(ErrorCode::kSyntaxError,
                         "CREATE TABLE AS needs a SELECT, TABLE or VALUES");
  if (source->parameter_types.size() != parameters.size())
    co_return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}",
                         source->parameter_types.size());
  CO_ASSIGN_OR_RETURN(const StatementContext context,
                      co_await session.make_context(query, parameters));
  CO_RETURN_IF_ERROR(remove_position(co_await query->update_plan(session, context)));
  const std::shared_ptr<QueryPlan> plan = query->get_plan();
  if (command.columns.size() > plan->get_result_columns().size())
    co_return make_error(ErrorCode::kSyntaxError, "too many column names were specified");
  CO_ASSIGN_OR_RETURN(const auto domains, co_await list_output_domains(*query, context));
  ddl::CreateTable table{command.name, command.if_not_exists};
  for (const ResultColumn& column : plan->get_result_columns()) {
    const std::size_t index = table.elements.size();
    table.elements.emplace_back(ddl::ColumnSpecification{
        .name = index < command.columns.size() ? command.columns[index] : column.name,
        .resolved_type =
            apply_type_modifier(dialect::get_base_type(column.type), column.type_modifier)});
    if (const UserType* domain = domains[index]) {
      auto& specification = std::get<ddl::ColumnSpecification>(table.elements.back());
      specification.type = {.name = domain->name.name, .schema = domain->name.schema};
      specification.resolved_type.reset();
    }
  }
  co_return NewTable{std::move(table), plan->get_table_dependencies()};
}

Task<Result<CommandResult>> fill_new_table(SessionState& session, const ddl::CreateTableAs& command,
                                           const PreparedStatement& statement,
                                           const NewTable& table, std::vector<Value> parameters) {
  const TableName& name = command.name;
  const std::string sql = fmt::format(
      "INSERT INTO {}{} {}", name.schema.empty() ? "" : quote_identifier(name.schema) + ".",
      quote_identifier(name.name), command.query);
  // Unlike a prepared statement, it is first planned at the AS OF positions of `parameters`.
  const auto insertion =
      std::make_shared<PlannedQuery>(sql, statement.parameter_types, SnapshotUse::kRead);
  const auto portal = co_await QueryPortal::bind(session, insertion, parameters);
  if (!portal) {
    const auto later_table = co_await describe_new_table(session, command, statement, parameters);
    if (later_table && !has_same_sources(table, later_table->sources) &&
        portal.error().code != ErrorCode::kQueryCanceled)
      co_return make_changed_source_error();
    CO_RETURN_IF_ERROR(remove_position(std::unexpected(portal.error())));
  }
  const QueryPlan& plan = *insertion->get_plan();
  if (std::ranges::count(plan.get_table_dependencies(), plan.get_write_target()->id,
                         &TableDependency::id) > 1) {
    co_return make_error(
        ErrorCode::kFeatureNotSupported,
        "the new table \"{}\" hides a table that its query reads; name the schema of that one",
        name);
  }
  const auto status = co_await (*portal)->fetch_batch(Portal::kAllRows);
  // The statement plans again after each wait. An error ends the transaction's changes.
  if (!has_same_sources(table, insertion->get_plan()->get_table_dependencies()))
    co_return make_changed_source_error();
  CO_RETURN_IF_ERROR(status);
  const std::string tag = (*portal)->get_command_tag(0);
  co_return CommandResult{"SELECT" + tag.substr(tag.rfind(' '))};
}

}  // namespace fenceline
