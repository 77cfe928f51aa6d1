#include "sql/session/table_from_query.h"

#include "sql/dialect/binder/type_rules.h"
#include "sql/dialect/output_domains.h"
#include "sql/session/session_state.h"
#include "sql/session/statement_binding.h"

namespace fenceline {
namespace {

/// Returns null for a call of set_config().
const QueryPlan* find_plan(const PreparedStatement& statement) {
  const auto* query = std::get_if<PlannedQuery>(statement.body.get());
  return query != nullptr ? query->get_plan().get() : nullptr;
}

/// Returns the domain of each result column of the SELECT `statement`, or null.
Task<Result<std::vector<const UserType*>>> list_output_domains(SessionState& session,
                                                               const PreparedStatement& statement) {
  std::vector<const UserType*> domains(statement.result_columns.size());
  const auto has_domain = [](const TableDependency& table) {
    return table.definition->user_type != nullptr ||
           std::ranges::any_of(table.definition->columns, [](const ColumnDefinition& column) {
             return column.domain != nullptr;
           });
  };
  const auto& query = std::get<PlannedQuery>(*statement.body);
  if (std::ranges::none_of(query.get_plan()->get_table_dependencies(), has_domain))
    co_return domains;
  CO_ASSIGN_OR_RETURN(const StatementContext context, co_await session.make_context(&query));
  CO_ASSIGN_OR_RETURN(const auto bound,
                      co_await context.planner->bind_statement(query.get_sql(), context));
  // Concurrent DDL can change the number of outputs between the two bindings.
  for (std::size_t index = 0; index < std::min(domains.size(), bound->query->column_count); ++index)
    domains[index] = find_output_domain(*bound->query, index);
  co_return domains;
}

}  // namespace

Task<Result<ddl::Statement>> describe_new_table(SessionState& session,
                                                const ddl::CreateTableAs& command,
                                                const PreparedStatement& statement) {
  CO_ASSIGN_OR_RETURN(const auto query, co_await prepare_nested_query(session, command.query,
                                                                      statement.parameter_types));
  if (const QueryPlan* plan = find_plan(*query); !plan || plan->get_kind() != QueryKind::kSelect)
    co_return make_error(ErrorCode::kSyntaxError,
                         "CREATE TABLE AS needs a SELECT, TABLE or VALUES");
  if (command.columns.size() > query->result_columns.size())
    co_return make_error(ErrorCode::kSyntaxError, "too many column names were specified");
  CO_ASSIGN_OR_RETURN(const auto domains, co_await list_output_domains(session, *query));
  ddl::CreateTable table{command.name, command.if_not_exists};
  for (const ResultColumn& column : query->result_columns) {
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
  co_return table;
}

Task<Result<CommandResult>> fill_new_table(SessionState& session, const ddl::CreateTableAs& command,
                                           const PreparedStatement& statement,
                                           std::vector<Value> parameters) {
  const TableName& name = command.name;
  const std::string sql = fmt::format(
      "INSERT INTO {}{} {}", name.schema.empty() ? "" : quote_identifier(name.schema) + ".",
      quote_identifier(name.name), command.query);
  CO_ASSIGN_OR_RETURN(auto insertion,
                      co_await prepare_nested_query(session, sql, statement.parameter_types));
  if (insertion->parameter_types.size() != parameters.size())
    co_return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}",
                         insertion->parameter_types.size());
  const QueryPlan& plan = *find_plan(*insertion);
  if (std::ranges::count(plan.get_table_dependencies(), plan.get_write_target()->id,
                         &TableDependency::id) > 1) {
    co_return make_error(
        ErrorCode::kFeatureNotSupported,
        "the new table \"{}\" hides a table that its query reads; name the schema of that one",
        name);
  }
  CO_ASSIGN_OR_RETURN(const auto portal, co_await bind_statement(session, std::move(insertion),
                                                                 std::move(parameters)));
  CO_RETURN_IF_ERROR(co_await portal->fetch_batch(Portal::kAllRows));
  const std::string tag = portal->get_command_tag(0);
  co_return CommandResult{"SELECT" + tag.substr(tag.rfind(' '))};
}

}  // namespace fenceline
