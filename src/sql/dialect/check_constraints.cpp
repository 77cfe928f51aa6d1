#include "sql/dialect/check_constraints.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include "common/utf8.h"
#include "schema/text_format.h"
#include "sql/dialect/binder/type_rules.h"
#include "sql/dialect/explicit_casts.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/stored_expression.h"
#include "sql/query/lexer.h"
#include "sql/query/token_cursor.h"

namespace fenceline {
namespace {

/// Every version of the table stores the expression.
constexpr std::size_t kMaxExpressionSize = 64 << 10;
/// PostgreSQL's limit for each value in the detail of an error.
constexpr std::size_t kMaxShownValueSize = 64;
/// The lookup path takes no larger parameters.
constexpr std::size_t kMaxParameterRowSize = 32 << 10;

template <typename T>
Result<T> remove_position(Result<T> result) {
  if (!result) result.error().position = 0;
  return result;
}

void collect_columns(const dialect::Expression& expression,
                     std::map<std::size_t, const dialect::Expression*>& columns) {
  if (expression.kind == dialect::ExpressionKind::kColumn ||
      expression.kind == dialect::ExpressionKind::kStar)
    columns[expression.position - 1] = &expression;
  for (const dialect::Expression& argument : expression.arguments)
    collect_columns(argument, columns);
}

std::span<const Token> remove_outer_parentheses(std::string_view text,
                                                std::span<const Token> tokens) {
  while (true) {
    TokenCursor cursor(text, tokens);
    if (!cursor.accept("(") || !cursor.consume_query() || !cursor.accept(")") ||
        cursor.position != cursor.end)
      return tokens;
    tokens = tokens.subspan(1, tokens.size() - 2);
  }
}

/// Replaces the columns of the valid expression `text` with parameters, and drops its comments.
Result<CheckDefinition> replace_columns(const TableDefinition& table, std::string_view text) {
  dialect::Arena arena;
  ASSIGN_OR_RETURN(const dialect::Expression syntax, parse_constant_expression(text, arena));
  std::map<std::size_t, const dialect::Expression*> columns;
  collect_columns(syntax, columns);
  ASSIGN_OR_RETURN(const std::vector<Token> all_tokens, read_tokens(text));
  const std::span<const Token> tokens = remove_outer_parentheses(text, all_tokens);
  CheckDefinition check;
  for (auto token = tokens.begin(); token != tokens.end(); ++token) {
    if (token != tokens.begin() && token[-1].text.end() != token->text.begin()) {
      const bool continues_string =
          token->kind == TokenKind::kString && token[-1].kind == TokenKind::kString;
      check.expression += continues_string ? '\n' : ' ';
    }
    const auto column = columns.find(token->text.begin() - text.begin());
    if (column == columns.end()) {
      check.expression += token->text;
      continue;
    }
    const std::optional<std::size_t> index = table.find_column_index(column->second->text);
    if (!index)
      return make_error(ErrorCode::kFeatureNotSupported,
                        "a whole row in a check constraint is not supported");
    while (tokens.end() - token > 2 && token[1].is_symbol(".")) token += 2;
    const ColumnId id = table.columns[*index].id;
    if (!std::ranges::contains(check.columns, id)) check.columns.push_back(id);
    // A quoted name needs no space around it, but a parameter does.
    if (!check.expression.empty() && absl::ascii_isalpha(check.expression.back()))
      check.expression += ' ';
    check.expression +=
        fmt::format("${}", std::ranges::find(check.columns, id) - check.columns.begin() + 1);
    if (token->text.end() != text.end() && absl::ascii_isalpha(*token->text.end()))
      check.expression += ' ';
  }
  return check;
}

std::string describe_row(const TableDefinition& table, const RowBatch& rows, std::size_t row,
                         const FormatOptions& options) {
  std::vector<std::string> texts;
  for (const auto& [column, values] : std::views::zip(table.columns, rows.columns)) {
    std::string& text = texts.emplace_back(
        values->is_null(row) ? "null" : format_text(column.type, values->get_value(row), options));
    if (text.size() > kMaxShownValueSize)
      text = fmt::format("{}...", truncate_text(text, kMaxShownValueSize));
  }
  return fmt::format("Failing row contains ({}).", fmt::join(texts, ", "));
}

bool depends_on_settings(const DataType& source, const DataType& target) {
  using enum TypeId;
  const auto is_read_or_shown = [](const DataType& type, const DataType& other) {
    return type.id == kTimestampTz ||
           (std::ranges::contains(std::array{kDate, kTimestamp, kInterval}, type.id) &&
            dialect::is_string(get_element_type(other)));
  };
  return is_read_or_shown(source, target) || is_read_or_shown(target, source);
}

/// Whether `call` is immutable in PostgreSQL although its kernel receives the settings.
bool ignores_settings(const dialect::BoundExpression& call) {
  if (call.name == "extract" || call.name == "date_part")
    return call.arguments.back()->type.id != TypeId::kTimestampTz;
  return (call.name == "timezone" && call.arguments.size() == 2) ||
         (call.name == "date_trunc" && call.arguments.size() == 3);
}

bool is_immutable(dialect::Bound node) {
  using enum dialect::BoundKind;
  if (node->flags.is_volatile ||
      (node->kind == kCast && depends_on_settings(node->arguments[0]->type, node->type)))
    return false;
  if (node->kind == kCall && !ignores_settings(*node)) {
    const dialect::ScalarKernel* kernel = node->function->kernel;
    if (kernel ? kernel->stability != dialect::Stability::kImmutable
               : dialect::find_builtin_functions(node->name).empty())
      return false;
  }
  // These show their arguments as text.
  if (node->kind == kGenericCall && (node->name.contains("concat") || node->name.contains("json") ||
                                     node->name == "format" || node->name == "array_to_string"))
    return false;
  return std::ranges::all_of(node->arguments, is_immutable);
}

/// Binds `expression` between `prefix` and `suffix` as a condition. Returns its stored form.
Task<Result<std::pair<CheckDefinition, BoundStatementPointer>>> bind_row_expression(
    const StatementContext& context, std::string_view table_name, const TableDefinition& table,
    std::string prefix, std::string_view expression, std::string_view suffix) {
  if (expression.size() > kMaxExpressionSize) {
    co_return make_error(ErrorCode::kProgramLimitExceeded,
                         "a check constraint or a column's expression cannot exceed {} bytes",
                         kMaxExpressionSize);
  }
  dialect::Arena arena;
  CO_RETURN_IF_ERROR(parse_constant_expression(expression, arena));
  const StatementContext check_context =
      make_check_context(context, {std::make_shared<TableDefinition>(table)});
  prefix = fmt::format("SELECT 1 FROM {} AS {} WHERE {}", kCheckedRowsName,
                       quote_identifier(table_name), prefix);
  const std::string sql = fmt::format("{}{}{}", prefix, expression, suffix);
  CO_ASSIGN_OR_RETURN(
      const BoundStatementPointer statement,
      remove_position(co_await context.planner->bind_statement(sql, check_context)));
  if (!statement->sequences.empty())
    co_return make_error(
        ErrorCode::kFeatureNotSupported,
        "a sequence in a check constraint or a column's expression is not supported");
  CO_RETURN_IF_ERROR(remove_position(co_await context.planner->prepare(sql, {}, check_context)));
  CO_ASSIGN_OR_RETURN(const std::string text, make_session_independent(*statement));
  CO_ASSIGN_OR_RETURN(
      CheckDefinition stored,
      replace_columns(table,
                      text.substr(prefix.size(), text.size() - prefix.size() - suffix.size())));
  co_return std::pair(std::move(stored), statement);
}

/// Returns a FROM item with the checked columns of the only row of `rows`, and fills `parameters`
/// with their values. Unlike `kCheckedRowsName`, the lookup path can read it, which spares a DuckDB
/// plan.
Result<std::string> format_parameter_row(const TableDefinition& table, const RowBatch& rows,
                                         std::vector<DataType>& types,
                                         std::vector<Value>& parameters) {
  std::set<ColumnId> checked_columns;
  for (const CheckDefinition& check : table.checks)
    checked_columns.insert(check.columns.begin(), check.columns.end());
  std::vector<std::string> outputs;
  for (const auto& [column, values] : std::views::zip(table.columns, rows.columns)) {
    if (column.domain == nullptr && !checked_columns.contains(column.id)) continue;
    const DataType& type = types.emplace_back(dialect::get_base_type(column.type));
    Value& value = parameters.emplace_back(values->get_value(rows.offset));
    // A parameter has no length or precision.
    const bool needs_cast = type != column.type;
    if (needs_cast && !is_null(value)) {
      ASSIGN_OR_RETURN(value, parse_text(type, format_text(column.type, value, {}), {}));
    }
    outputs.push_back(fmt::format("${}{} AS {}", types.size(),
                                  needs_cast ? fmt::format("::{}", column.type) : "",
                                  quote_identifier(column.name)));
  }
  return fmt::format("(SELECT {}) AS checked_row", fmt::join(outputs, ", "));
}

}  // namespace

StatementContext make_check_context(StatementContext context, CheckedRows rows) {
  context.checked_rows = std::make_shared<const CheckedRows>(std::move(rows));
  context.latest_snapshot = nullptr;
  return context;
}

Task<Result<CheckDefinition>> define_check(const StatementContext& context,
                                           std::string_view table_name,
                                           const TableDefinition& table,
                                           std::string_view expression) {
  CO_ASSIGN_OR_RETURN(auto bound,
                      co_await bind_row_expression(context, table_name, table, "", expression, ""));
  co_return std::move(bound.first);
}

Task<Result<CheckDefinition>> convert_check(StatementContext context, std::string_view table_name,
                                            const TableDefinition& former,
                                            const TableDefinition& changed, CheckDefinition check) {
  const std::string text = format_check(former, check);
  context.records_names = true;
  CO_ASSIGN_OR_RETURN(const auto former_binding,
                      co_await bind_row_expression(context, table_name, former, "", text, ""));
  const auto binding = co_await bind_row_expression(context, table_name, changed, "", text, "");
  const dialect::BoundStatement& statement = *former_binding.second;
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> converted_text,
                      add_explicit_casts(statement, binding ? binding->second.get() : nullptr,
                                         statement.text.size() - text.size()));
  if (!converted_text) co_return binding.transform([&](const auto&) { return check; });
  CO_ASSIGN_OR_RETURN(CheckDefinition converted,
                      co_await define_check(context, table_name, changed, *converted_text));
  check.expression = std::move(converted.expression);
  check.columns = std::move(converted.columns);
  co_return check;
}

Task<Result<ColumnExpression>> define_column_expression(const StatementContext& context,
                                                        std::string_view table_name,
                                                        const TableDefinition& table,
                                                        std::string_view expression) {
  dialect::Arena arena;
  CO_ASSIGN_OR_RETURN(const dialect::Expression syntax,
                      parse_text_of_expression(expression, arena));
  if (syntax.kind == dialect::ExpressionKind::kRow)
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "a row value is not supported for a column");
  CO_ASSIGN_OR_RETURN(auto bound, co_await bind_row_expression(context, table_name, table, "(",
                                                               expression, ") IS NULL"));
  const dialect::Bound value = bound.second->query->where->arguments[0];
  const bool is_untyped = syntax.kind == dialect::ExpressionKind::kString ||
                          syntax.kind == dialect::ExpressionKind::kNull;
  const dialect::Bound operand =
      value->kind == dialect::BoundKind::kCast ? value->arguments[0] : value;
  co_return ColumnExpression{std::move(bound.first), is_untyped ? DataType() : value->type,
                             is_immutable(value), operand->kind == dialect::BoundKind::kColumn};
}

std::string format_generation(const TableDefinition& table, const ColumnDefinition& column) {
  return format_check(table, {"", column.generation_expression, column.generation_columns});
}

std::string format_check(const TableDefinition& table, const CheckDefinition& check) {
  std::string text;
  const std::string_view expression = check.expression;
  const char* copied_end = expression.begin();
  Lexer lexer(expression);
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd;
       token = lexer.read_token()) {
    std::size_t number = 0;
    if (token.kind != TokenKind::kParameter || !absl::SimpleAtoi(token.text.substr(1), &number))
      continue;
    text.append(std::exchange(copied_end, token.text.end()), token.text.begin());
    text += quote_identifier(table.get_column(check.columns.at(number - 1)).name);
  }
  return text.append(copied_end, expression.end());
}

std::vector<RowCheck> list_row_checks(std::string_view table_name, const TableDefinition& table) {
  std::vector<RowCheck> checks;
  const auto add_check = [&](const CheckDefinition& check, std::unexpected<Error> error,
                             const QualifiedName& domain = {}) {
    checks.push_back(
        {format_check(table, check),
         add_subject(std::move(error),
                     {.schema = domain.schema, .constraint = check.name, .data_type = domain.name})
             .error()});
  };
  for (const ColumnDefinition& column : table.columns) {
    for (const UserType* domain = column.domain; domain != nullptr; domain = domain->base->domain) {
      const QualifiedName& name = column.domain->name;
      if (!domain->base->is_nullable)
        add_check({"", "$1 IS NOT NULL", {column.id}},
                  make_error(ErrorCode::kNotNullViolation, "domain {} does not allow null values",
                             name.name),
                  name);
      for (const CheckDefinition& check : domain->checks) {
        add_check({check.name, check.expression, {column.id}},
                  make_error(ErrorCode::kCheckViolation,
                             "value for domain {} violates check constraint \"{}\"", name.name,
                             check.name),
                  name);
      }
    }
  }
  for (const CheckDefinition& check : table.checks) {
    add_check(check, make_error(ErrorCode::kCheckViolation,
                                "new row for relation \"{}\" violates check constraint \"{}\"",
                                table_name, check.name));
  }
  return checks;
}

TableDefinition define_domain_table(const UserType& domain) {
  return {.columns = {{.id = {1}, .name = "value", .type = domain.base->type, .domain = &domain}}};
}

Task<Status> check_new_rows(const StatementContext& context, std::string_view table_name,
                            std::shared_ptr<const TableDefinition> table, const RowBatch& rows) {
  const std::vector<RowCheck> checks = list_row_checks(table_name, *table);
  if (checks.empty() || rows.columns.empty() || rows.row_count == 0) co_return Status();
  std::string sql = "SELECT CASE";
  for (const auto& [index, check] : std::views::enumerate(checks))
    sql += fmt::format(" WHEN NOT ({}) THEN {}", check.condition, index);
  std::string source = fmt::to_string(kCheckedRowsName);
  std::vector<DataType> types;
  std::vector<Value> parameters;
  if (rows.row_count == 1 && rows.get_memory_size() <= kMaxParameterRowSize) {
    CO_ASSIGN_OR_RETURN(source, format_parameter_row(*table, rows, types, parameters));
  }
  sql += " ELSE -1 END FROM " + source;
  const StatementContext check_context = make_check_context(context, {table, nullptr, rows});
  CO_ASSIGN_OR_RETURN(const auto plan, remove_position(co_await context.planner->prepare(
                                           sql, types, check_context)));
  CO_ASSIGN_OR_RETURN(const auto stream,
                      remove_position(co_await plan->start(check_context, parameters)));
  for (std::size_t row = rows.offset;;) {
    CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await stream->fetch_batch());
    if (!batch) {
      FENCELINE_ASSERT(row == rows.offset + rows.row_count);
      co_return Status();
    }
    for (const std::int64_t index :
         std::span(batch->columns[0]->integers).subspan(batch->offset, batch->row_count)) {
      if (index >= 0) {
        std::unexpected<Error> error(checks[index].error);
        error.error().detail = describe_row(*table, rows, row, context.settings->format_options);
        co_return error;
      }
      ++row;
    }
  }
}

Task<Status> validate_check(const StatementContext& context, const QualifiedName& name,
                            std::shared_ptr<const TableVersion> table,
                            const CheckDefinition& check) {
  const std::string sql = fmt::format("SELECT 1 FROM {} WHERE NOT ({}) LIMIT 1", kCheckedRowsName,
                                      format_check(*table->definition, check));
  const StatementContext check_context = make_check_context(context, {table->definition, table});
  CO_ASSIGN_OR_RETURN(const auto plan,
                      remove_position(co_await context.planner->prepare(sql, {}, check_context)));
  CO_ASSIGN_OR_RETURN(const auto stream, co_await plan->start(check_context, {}));
  CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> violation, co_await stream->fetch_batch());
  if (!violation) co_return Status();
  co_return add_subject(
      make_error(ErrorCode::kCheckViolation,
                 "check constraint \"{}\" of relation \"{}\" is violated by some row", check.name,
                 name.name),
      {name.schema, name.name, "", check.name});
}

}  // namespace fenceline
