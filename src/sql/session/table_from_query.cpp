#include "sql/session/table_from_query.h"

#include "sql/dialect/binder/type_rules.h"
#include "sql/session/statement_binding.h"

namespace fenceline {
namespace {

/// Returns null for a call of set_config().
const QueryPlan* find_plan(const PreparedStatement& statement) {
  const auto* query = std::get_if<PlannedQuery>(statement.body.get());
  return query != nullptr ? query->get_plan().get() : nullptr;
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
  ddl::CreateTable table{command.name, command.if_not_exists};
  for (const ResultColumn& column : query->result_columns) {
    const std::size_t index = table.elements.size();
    table.elements.emplace_back(ddl::ColumnSpecification{
        .name = index < command.columns.size() ? command.columns[index] : column.name,
        .resolved_type =
            apply_type_modifier(dialect::get_base_type(column.type), column.type_modifier)});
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
