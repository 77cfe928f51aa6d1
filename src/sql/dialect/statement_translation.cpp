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
    TranslatedQuery query = is_select ? translate_query(statement.query, scope)
                                      : translate_row_change(statement, scope);
    if (is_select && query.columns.empty()) throw_unsupported("a result without columns");
    state.count_generated_bytes(query.sql.size());

    TranslatedStatement result{statement.kind, statement.explain_mode, std::move(query.sql)};
    result.has_row_ids = statement.kind == RelationUse::kDelete || !statement.assignments.empty();
    result.has_conflict_clause = statement.on_conflict.has_value();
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
