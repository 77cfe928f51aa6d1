#include "sql/dialect/check_constraints.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include "common/utf8.h"
#include "schema/text_format.h"
#include "sql/dialect/stored_expression.h"
#include "sql/query/lexer.h"
#include "sql/query/token_cursor.h"

namespace fenceline {
namespace {

/// Every version of the table stores the expression.
constexpr std::size_t kMaxExpressionSize = 64 << 10;
/// PostgreSQL's limit for each value in the detail of an error.
constexpr std::size_t kMaxShownValueSize = 64;

StatementContext make_check_context(StatementContext context, CheckedRows rows) {
  context.checked_rows = std::make_shared<const CheckedRows>(std::move(rows));
  context.latest_snapshot = nullptr;
  return context;
}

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

}  // namespace

Task<Result<CheckDefinition>> define_check(const StatementContext& context,
                                           std::string_view table_name,
                                           const TableDefinition& table,
                                           std::string_view expression) {
  if (expression.size() > kMaxExpressionSize) {
    co_return make_error(ErrorCode::kProgramLimitExceeded,
                         "a check constraint cannot exceed {} bytes", kMaxExpressionSize);
  }
  dialect::Arena arena;
  CO_RETURN_IF_ERROR(parse_constant_expression(expression, arena));
  const StatementContext check_context =
      make_check_context(context, {std::make_shared<TableDefinition>(table)});
  const std::string prefix =
      fmt::format("SELECT 1 FROM {} AS {} WHERE ", kCheckedRowsName, quote_identifier(table_name));
  const std::string sql = prefix + std::string(expression);
  CO_ASSIGN_OR_RETURN(
      const BoundStatementPointer statement,
      remove_position(co_await context.planner->bind_statement(sql, check_context)));
  if (!statement->sequences.empty())
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "a sequence in a check constraint is not supported");
  CO_RETURN_IF_ERROR(remove_position(co_await context.planner->prepare(sql, {}, check_context)));
  co_return replace_columns(table, replace_datetime_literals(*statement).substr(prefix.size()));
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

std::unexpected<Error> make_check_error(std::string_view table_name, const CheckDefinition& check) {
  return add_subject(make_error(ErrorCode::kCheckViolation,
                                "new row for relation \"{}\" violates check constraint \"{}\"",
                                table_name, check.name),
                     {.constraint = check.name});
}

Task<Status> check_new_rows(const StatementContext& context, std::string_view table_name,
                            std::shared_ptr<const TableDefinition> table, const RowBatch& rows) {
  if (table->checks.empty() || rows.columns.empty() || rows.row_count == 0) co_return Status();
  std::string sql = "SELECT CASE";
  for (const auto& [index, check] : std::views::enumerate(table->checks))
    sql += fmt::format(" WHEN NOT ({}) THEN {}", format_check(*table, check), index);
  sql += fmt::format(" ELSE -1 END FROM {}", kCheckedRowsName);
  const StatementContext check_context = make_check_context(context, {table, nullptr, rows});
  CO_ASSIGN_OR_RETURN(const auto plan,
                      remove_position(co_await context.planner->prepare(sql, {}, check_context)));
  CO_ASSIGN_OR_RETURN(const auto stream, co_await plan->start(check_context, {}));
  for (std::size_t row = rows.offset;;) {
    CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await stream->fetch_batch());
    if (!batch) {
      FENCELINE_ASSERT(row == rows.offset + rows.row_count);
      co_return Status();
    }
    for (const std::int64_t index :
         std::span(batch->columns[0]->integers).subspan(batch->offset, batch->row_count)) {
      if (index >= 0) {
        std::unexpected<Error> error = make_check_error(table_name, table->checks[index]);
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
