#include "sql/dialect/statement_translation.h"

#include <duckdb/common/error_data.hpp>

#include "sql/dialect/analyzer/translation.h"
#include "sql/dialect/parser/grammar.h"

namespace fenceline {
namespace {

using namespace dialect;

/// Some constructs repeat their operands, so nesting them expands a short statement exponentially.
constexpr std::size_t kBaseSqlLength = std::size_t{1} << 20;
constexpr std::size_t kMaxExpansionFactor = 64;

/// Turns what `translate` throws into an error whose position counts the characters of `sql`.
auto catch_errors(std::string_view sql, auto translate) -> Result<decltype(translate())> {
  try {
    return translate();
  } catch (const duckdb::Exception& exception) {
    Error error = translate_exception(duckdb::ErrorData(exception));
    if (error.position != 0) error.position = get_position(sql, sql.substr(error.position - 1));
    return std::unexpected(std::move(error));
  }
}

void collect_required_values(const Expression& condition, std::vector<RequiredValue>& values) {
  if (condition.kind == ExpressionKind::kAnd) {
    for (const Expression& term : condition.arguments) collect_required_values(term, values);
    return;
  }
  if (condition.kind != ExpressionKind::kOperator || condition.text != "=" ||
      condition.arguments.size() != 2 || condition.arguments[0].kind != ExpressionKind::kColumn) {
    return;
  }
  const std::string& column = condition.arguments[0].text;
  const Expression& operand = condition.arguments[1];
  if (operand.kind == ExpressionKind::kString) values.push_back({column, operand.text});
  if (operand.kind == ExpressionKind::kParameter)
    values.push_back({column, std::stoul(operand.text) - 1});
}

/// `query` must have been translated, which validates its parameter numbers.
std::vector<RequiredValue> find_required_values(const Query& query) {
  std::vector<RequiredValue> values;
  if (query.where && query.with.tables.empty() && query.from.size() == 1 &&
      query.from[0].kind == FromKind::kTable && query.from[0].column_aliases.empty()) {
    collect_required_values(*query.where, values);
  }
  return values;
}

}  // namespace

Status check_query_syntax(std::string_view sql) {
  ASSIGN_OR_RETURN(const std::vector<Token> tokens, read_tokens(sql));
  QueryCursor cursor(sql, tokens);
  return catch_errors(sql, [&] { return parse_statement(cursor); }).transform([](const Statement&) {
  });
}

Result<TranslatedStatement> translate_statement(std::string_view sql,
                                                const TranslationContext& context) {
  ASSIGN_OR_RETURN(const std::vector<Token> tokens, read_tokens(sql));
  return catch_errors(sql, [&] {
    QueryCursor cursor(sql, tokens);
    const Statement statement = parse_statement(cursor);
    StatementState state{context,
                         {context.parameter_types.begin(), context.parameter_types.end()},
                         kBaseSqlLength + kMaxExpansionFactor * sql.size()};
    Scope scope{state};
    const bool is_select = statement.kind == RelationUse::kSelect;
    const bool is_merge = statement.kind == RelationUse::kMerge;
    TranslatedQuery query = is_select  ? translate_query(statement.query, scope)
                            : is_merge ? translate_merge(statement, scope)
                                       : translate_row_change(statement, scope);
    if (statement.locked_tables) resolve_locked_table(statement, query, state);
    if (is_select && query.columns.empty()) throw_unsupported("a result without columns");
    state.count_generated_bytes(query.sql.size());

    TranslatedStatement result{statement.kind, statement.explain_mode, std::move(query.sql)};
    result.has_row_ids =
        is_merge || statement.kind == RelationUse::kDelete || !statement.assignments.empty();
    result.has_conflict_clause = statement.on_conflict.has_value();
    if (is_select) result.required_values = find_required_values(statement.query);
    for (const DataType& type : state.parameter_types) {
      result.parameter_types.push_back(type);
      if (!is_unknown(type)) continue;
      throw_error(ErrorCode::kIndeterminateDatatype,
                  "could not determine data type of parameter ${}", result.parameter_types.size());
    }
    for (ScopeColumn& column : query.columns)
      result.result_columns.push_back(
          {std::move(column.name), column.value.type, column.value.type_modifier});
    return result;
  });
}

}  // namespace fenceline
