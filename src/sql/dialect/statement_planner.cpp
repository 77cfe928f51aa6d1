#include "sql/dialect/statement_planner.h"

#include <algorithm>
#include <optional>

#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/parser/grammar.h"

namespace fenceline {
namespace {

using dialect::Expression;
using dialect::ExpressionKind;

/// The result refers to `text` and `arena`. An error has no position.
Result<Expression> parse_text_of_expression(std::string_view text, dialect::Arena& arena) {
  Expression expression;
  Status status = dialect::catch_errors(
      text, [&] { expression = dialect::parse_stored_expression(text, arena); });
  if (!status) status.error().position = 0;
  return status.transform([&] { return expression; });
}

bool has_subquery_or_parameter(const Expression& expression) {
  return expression.subquery != nullptr || expression.kind == ExpressionKind::kParameter ||
         std::ranges::any_of(expression.arguments, has_subquery_or_parameter);
}

bool calls_volatile_function(const Expression& expression) {
  return (expression.kind == ExpressionKind::kFunction &&
          dialect::is_volatile_function(expression.text)) ||
         std::ranges::any_of(expression.arguments, calls_volatile_function);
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

Task<Result<Value>> StatementPlanner::evaluate_constant(std::string_view expression, DataType type,
                                                        const StatementContext& context) const {
  dialect::Arena arena;
  CO_ASSIGN_OR_RETURN(const Expression syntax, parse_text_of_expression(expression, arena));
  if (syntax.kind == ExpressionKind::kNull) co_return Value();
  // A literal needs no plan.
  const bool is_string = syntax.kind == ExpressionKind::kString;
  if (is_string || (syntax.kind == ExpressionKind::kNumber && is_exact_number_type(type.id))) {
    Result<Value> value = parse_text(type, syntax.text, context.settings->format_options);
    if (value || is_string) co_return value;
  }
  CO_ASSIGN_OR_RETURN(const ColumnVector values,
                      co_await evaluate_for_rows(expression, type, 1, context));
  co_return values.get_value(0);
}

Task<Result<ColumnVector>> StatementPlanner::evaluate_for_rows(
    std::string_view expression, DataType type, std::size_t row_count,
    const StatementContext& context) const {
  dialect::Arena arena;
  CO_ASSIGN_OR_RETURN(const Expression syntax, parse_text_of_expression(expression, arena));
  if (has_subquery_or_parameter(syntax)) {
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
  dialect::Arena arena;
  return !expression.empty() && parse_text_of_expression(expression, arena)
                                    .transform(calls_volatile_function)
                                    .value_or(true);
}

}  // namespace fenceline
