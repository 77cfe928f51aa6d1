#include "sql/query/statement_planner.h"

#include <optional>

#include "common/assertion.h"
#include "sql/query/lexer.h"

namespace fenceline {
namespace {

bool contains_token(std::string_view expression, auto predicate) {
  Lexer lexer(expression);
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd;
       token = lexer.read_token()) {
    if (predicate(token)) return true;
  }
  return false;
}

bool is_subquery_or_parameter(const Token& token) {
  return token.kind == TokenKind::kParameter || token.is_keyword("select") ||
         token.is_keyword("table");
}

/// Returns nothing unless `expression` is a literal that needs no planner.
std::optional<Result<Value>> parse_literal(std::string_view expression, const DataType& type,
                                           const FormatOptions& options) {
  Lexer lexer(expression);
  const Token token = lexer.read_token();
  if (lexer.read_token().kind != TokenKind::kEnd) return std::nullopt;
  if (token.is_keyword("null")) return Value();
  if (token.kind == TokenKind::kString) {
    return decode_string(token).and_then(
        [&](const std::string& text) { return parse_text(type, text, options); });
  }
  if (token.kind == TokenKind::kNumber && is_exact_number_type(type.id)) {
    if (Result<Value> value = parse_text(type, token.text, options)) return value;
  }
  return std::nullopt;
}

/// Appends the only column of `batch`, which has the type `source`, to `values` as `target`.
Status append_converted(ColumnVector& values, const DataType& target, const RowBatch& batch,
                        const DataType& source, const FormatOptions& options) {
  const ColumnVector& column = *batch.columns[0];
  if (source == target) {
    values.append_range(column, batch.offset, batch.row_count);
    return {};
  }
  for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
    if (column.is_null(row)) {
      values.append_null();
    } else {
      const std::string text = format_text(source, column.get_value(row), options);
      RETURN_IF_ERROR(append_parsed_text(values, target, text, options));
    }
  }
  return {};
}

}  // namespace

Task<Result<std::shared_ptr<QueryPlan>>> StatementPlanner::plan_query(
    std::string_view sql, std::span<const DataType> parameter_types,
    const StatementContext& context) const {
  for (QueryPlanner* planner : planners_) {
    CO_ASSIGN_OR_RETURN(auto plan, co_await planner->prepare(sql, parameter_types, context));
    if (plan) co_return plan;
  }
  fail_assertion("the last planner accepts every statement");
}

Task<Result<Value>> StatementPlanner::evaluate_constant(std::string_view expression, DataType type,
                                                        const StatementContext& context) const {
  if (auto literal = parse_literal(expression, type, context.settings->format_options)) {
    co_return *std::move(literal);
  }
  CO_ASSIGN_OR_RETURN(const ColumnVector values,
                      co_await evaluate_for_rows(expression, type, 1, context));
  co_return values.get_value(0);
}

Task<Result<ColumnVector>> StatementPlanner::evaluate_for_rows(
    std::string_view expression, DataType type, std::size_t row_count,
    const StatementContext& context) const {
  if (contains_token(expression, is_subquery_or_parameter)) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "cannot use a subquery or a parameter in the constant expression {}",
                         expression);
  }
  // A cast to varchar(n) would truncate a value that an assignment refuses.
  DataType cast_type = type;
  cast_type.max_length = 0;
  std::string sql = fmt::format("SELECT CAST(({}) AS {})", expression, cast_type);
  if (row_count != 1) sql += fmt::format(" FROM generate_series(1, {})", row_count);
  Result<std::shared_ptr<QueryPlan>> plan = co_await plan_query(sql, {}, context);
  if (!plan) {
    plan.error().position = 0;
    co_return std::unexpected(std::move(plan).error());
  }
  CO_ASSIGN_OR_RETURN(const auto stream, co_await (*plan)->start(context, {}));
  ColumnVector values(type.get_physical_type());
  while (values.size() <= row_count) {
    CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await stream->fetch_batch());
    if (!batch) break;
    CO_RETURN_IF_ERROR(check_batch_size(values.bytes.size() + batch->columns[0]->bytes.size()));
    CO_RETURN_IF_ERROR(append_converted(values, type, *batch, (*plan)->get_result_columns()[0].type,
                                        context.settings->format_options));
  }
  if (values.size() == row_count) co_return values;
  co_return make_error(ErrorCode::kFeatureNotSupported,
                       "cannot use a set-returning function in the constant expression {}",
                       expression);
}

bool is_volatile_expression(std::string_view expression) {
  return contains_token(expression, [](const Token& token) {
    if (token.kind != TokenKind::kWord && token.kind != TokenKind::kQuotedIdentifier) return false;
    const std::string name = decode_identifier(token);
    return name.contains("random") || name.contains("uuidv") || name == "clock_timestamp" ||
           name == "timeofday";
  });
}

}  // namespace fenceline
