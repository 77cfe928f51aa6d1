#include "sql/dialect/statement_planner.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "common/memory_budget.h"
#include "schema/object_identifier.h"
#include "sql/dialect/binder/type_rules.h"
#include "sql/dialect/check_constraints.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/stored_expression.h"
#include "sql/query/lexer.h"

namespace fenceline {
namespace {

using dialect::Expression;
using dialect::ExpressionKind;

/// Includes the casts to OID alias types, which `can_cast` omits since they are function calls.
bool has_assignment_cast(const DataType& source, const DataType& target) {
  using enum TypeId;
  if (dialect::can_cast(source, target, dialect::CastContext::kAssignment)) return true;
  if (!is_oid_alias(target) || source.is_array) return false;
  return dialect::is_integer(source) || source.id == kOid ||
         (target.id == kRegclass && (source.id == kText || source.id == kVarchar));
}

/// Returns a type whose text the input function of `type` completes into an assignment. A cast to
/// varchar(n) would truncate a value, and the name of an enum type may not be visible.
std::string format_cast_type(DataType type) {
  if (type.id == TypeId::kBpchar) return type.is_array ? "bpchar[]" : "bpchar";
  type.max_length = 0;
  if (type.id == TypeId::kEnum) type = {.id = TypeId::kText, .is_array = type.is_array};
  return format_as(type);
}

bool calls_volatile_function(const Expression& expression) {
  return (expression.kind == ExpressionKind::kFunction &&
          dialect::is_volatile_function(expression.text)) ||
         std::ranges::any_of(expression.arguments, calls_volatile_function);
}

/// The names in calls of sequence functions. The empty name stands for any sequence.
struct SequenceUses {
  void add_calls(const Expression& expression) {
    for (const Expression& argument : expression.arguments) add_calls(argument);
    const std::string_view function = expression.text;
    if (expression.kind != ExpressionKind::kFunction) return;
    if (function == "lastval") read_names.emplace();
    if (!dialect::takes_sequence(function) || expression.arguments.empty()) return;
    // A stored default has the qualified name, with a cast to regclass.
    const Expression& argument = expression.arguments[0];
    const bool has_name = argument.kind == ExpressionKind::kCast &&
                          argument.arguments[0].kind == ExpressionKind::kString &&
                          argument.arguments[0].text.contains('.');
    (function == "currval" ? read_names : written_names)
        .emplace(has_name ? argument.arguments[0].text : "");
  }

  std::set<std::string> read_names;
  std::set<std::string> written_names;
};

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
  CO_RETURN_IF_ERROR(parse_constant_expression(expression, arena));

  std::string sql = fmt::format("SELECT CAST(({}) AS {})", expression, format_cast_type(type));
  if (context.checked_rows) {
    sql += fmt::format(" FROM {}", kCheckedRowsName);
  } else if (row_count != 1) {
    sql += fmt::format(" FROM generate_series(1, {})", row_count);
  }
  Result<std::shared_ptr<QueryPlan>> plan = co_await plan_query(sql, {}, context);
  if (!plan) {
    plan.error().position = 0;
    co_return std::unexpected(std::move(plan).error());
  }
  CO_ASSIGN_OR_RETURN(const auto stream, co_await (*plan)->start(context, {}));
  ColumnVector values(type.get_physical_type());
  MemoryReservation memory("default values");
  while (values.size() <= row_count) {
    CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await stream->fetch_batch());
    if (!batch) break;
    const std::size_t size = values.bytes.size() + batch->columns[0]->bytes.size();
    CO_RETURN_IF_ERROR(check_batch_size(size));
    CO_RETURN_IF_ERROR(memory.resize(size));
    CO_RETURN_IF_ERROR(append_converted(values, type, *batch, (*plan)->get_result_columns()[0].type,
                                        context.settings->format_options));
  }
  if (values.size() == row_count) co_return values;
  co_return make_error(ErrorCode::kFeatureNotSupported,
                       "cannot use a set-returning function in the constant expression {}",
                       expression);
}

Task<Result<ColumnVector>> StatementPlanner::compute_column(
    std::string_view expression, DataType type, std::shared_ptr<const TableDefinition> table,
    const RowBatch& rows, const StatementContext& context) const {
  const StatementContext row_context =
      make_check_context(context, {std::move(table), nullptr, rows});
  co_return co_await evaluate_for_rows(expression, type, rows.row_count, row_context);
}

Task<Result<std::string>> StatementPlanner::normalize_default(
    std::string_view expression, DataType type, const StatementContext& context) const {
  dialect::Arena arena;
  CO_ASSIGN_OR_RETURN(const Expression syntax, parse_constant_expression(expression, arena));
  if (syntax.kind == ExpressionKind::kNull) co_return std::string();
  if (syntax.kind == ExpressionKind::kNumber && is_number_type(type.id))
    co_return std::string(expression);
  // Unlike a select list, VALUES allows no aggregate, window or set-returning function.
  const bool is_untyped = syntax.kind == ExpressionKind::kString;
  const std::string_view prefix = is_untyped ? "VALUES (CAST(" : "VALUES (";
  const std::string suffix = is_untyped ? fmt::format(" AS {}))", format_cast_type(type)) : ")";
  const std::string sql = fmt::format("{}{}{}", prefix, expression, suffix);
  Result<BoundStatementPointer> statement = co_await planner_.bind_statement(sql, context);
  if (!statement) {
    statement.error().position = 0;
    co_return std::unexpected(std::move(statement).error());
  }
  const DataType& source = (*statement)->get_outputs()[0].expression->type;
  if (!is_untyped && !has_assignment_cast(source, type)) {
    co_return make_error(ErrorCode::kDatatypeMismatch,
                         "column is of type {} but default expression {} is of type {}", type,
                         expression, source);
  }
  CO_ASSIGN_OR_RETURN(const std::string text, make_session_independent(**statement));
  co_return text.substr(prefix.size(), text.size() - prefix.size() - suffix.size());
}

bool is_volatile_expression(std::string_view expression) {
  dialect::Arena arena;
  return !expression.empty() && parse_text_of_expression(expression, arena)
                                    .transform(calls_volatile_function)
                                    .value_or(true);
}

bool reads_advanced_sequence(std::span<const std::string_view> defaults) {
  SequenceUses uses;
  for (const std::string_view expression : defaults) {
    dialect::Arena arena;
    if (const auto syntax = parse_text_of_expression(expression, arena)) uses.add_calls(*syntax);
  }
  return !uses.written_names.empty() &&
         std::ranges::any_of(uses.read_names, [&](const std::string& name) {
           return name.empty() || uses.written_names.contains(name) ||
                  uses.written_names.contains("");
         });
}

}  // namespace fenceline
