#include <algorithm>
#include <array>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/decimal_arithmetic.h"
#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

struct WindowFunction {
  std::string_view name;
  std::size_t min_argument_count;
  std::size_t max_argument_count;
  /// kUnknown for the type of the first argument.
  TypeId result_type;
};

constexpr auto kWindowFunctions = std::to_array<WindowFunction>({
    {"row_number", 0, 0, kBigint},
    {"rank", 0, 0, kBigint},
    {"dense_rank", 0, 0, kBigint},
    {"percent_rank", 0, 0, kDouble},
    {"cume_dist", 0, 0, kDouble},
    {"ntile", 1, 1, kInteger},
    {"lag", 1, 3, kUnknown},
    {"lead", 1, 3, kUnknown},
    {"first_value", 1, 1, kUnknown},
    {"last_value", 1, 1, kUnknown},
    {"nth_value", 2, 2, kUnknown},
});

/// Adds the clauses of the window that `window` refers to, which is one of `definitions`.
Window resolve_window(Window window, std::span<const Window> definitions) {
  if (window.base_name.empty()) return window;
  const auto definition = std::ranges::find(definitions, window.base_name, &Window::name);
  if (definition == definitions.end()) {
    throw_error(ErrorCode::kUndefinedObject, "window \"{}\" does not exist", window.base_name);
  }
  Window base = resolve_window(*definition, {definitions.begin(), definition});
  if (!window.partition_by.empty() || (!window.order_by.empty() && !base.order_by.empty()) ||
      (base.frame && (window.frame || !window.order_by.empty()))) {
    throw_error(ErrorCode::kWindowingError, "cannot override a clause of window \"{}\"",
                window.base_name);
  }
  if (!window.order_by.empty()) base.order_by = std::move(window.order_by);
  if (window.frame) base.frame = std::move(window.frame);
  return base;
}

/// Whether DuckDB may compute a function over `window` with its streaming operator. That ignores
/// the frame of first_value, and restarts lag, lead and running aggregates for each input of a
/// UNION ALL and for the unmatched rows of a join. They get equivalent forms that it cannot stream.
bool can_stream(const Window& window) {
  return window.partition_by.empty() && window.order_by.empty();
}

bool has_offset(const FrameBound& bound) {
  return bound.kind == FrameBoundKind::kPreceding || bound.kind == FrameBoundKind::kFollowing;
}

/// Converts the sort key of a RANGE frame to a type on which DuckDB's offsets cannot overflow.
TypedSql prepare_range_key(const TypedSql& key) {
  const TypedSql& value = get_fastest_form(key);
  if (is_integer(value.type)) return {fmt::format("CAST({} AS HUGEINT)", value.sql), value.type};
  if (is_decimal(value.type))
    return cast_decimal(value, make_decimal_type(kMaxNumericPrecision, value.type.scale));
  if (has_id(value.type, kReal) || has_id(value.type, kDouble)) return coerce(value, kDoubleType);
  if (has_id(value.type, kDate) || has_id(value.type, kTimestamp))
    return coerce(value, {kTimestamp});
  if (has_id(value.type, kTimestampTz))
    return {fmt::format("pg_to_utc_time({})", value.sql), value.type};
  throw_unsupported(fmt::format("RANGE with an offset on type {}", key.type));
}

bool is_zero_constant(const TypedSql& value) {
  const std::string text = value.input_text.value_or(std::nullopt).value_or("");
  return text.contains('0') && text.find_first_of("123456789") == text.npos;
}

/// Makes `offset_sql` fail with `error` unless `condition` holds.
std::string guard_offset(std::string_view offset_sql, const std::string& condition,
                         const Error& error) {
  return fmt::format("CASE WHEN {} = 1 THEN {} END",
                     make_minimum_check(make_duckdb_cast(condition, kBigintType), 1, error),
                     offset_sql);
}

/// Makes `offset_sql`, the final form of the RANGE offset `offset`, fail if that is zero.
std::string reject_zero_offset(const TypedSql& offset, std::string_view offset_sql) {
  return guard_offset(offset_sql, make_comparison("<>", offset, {.sql = "'0'", .literal = "0"}).sql,
                      {ErrorCode::kFeatureNotSupported,
                       "a computed RANGE offset of zero is not supported here; use CURRENT ROW"});
}

/// Returns nothing for CURRENT ROW. `is_inner` holds for a FOLLOWING start and a PRECEDING end,
/// where DuckDB omits peers of the current row if a RANGE offset is zero.
std::optional<std::string> translate_offset(const Expression& expression,
                                            const std::optional<TypedSql>& range_key, bool is_inner,
                                            Scope& scope) {
  TypedSql offset = translate_in_clause(expression, scope, Clause::kLimit);
  const Error negative{ErrorCode::kInvalidWindowFrameOffset, "frame offset must not be negative"};
  const Error null{ErrorCode::kNullValueNotAllowed, "frame offset must not be null"};
  if (is_null_literal(offset)) throw_error(null.code, "{}", null.message);
  // DuckDB accepts a NULL offset.
  const auto reject_null = [&](const TypedSql& value, std::string_view sql) {
    return guard_offset(sql, fmt::format("({} IS NOT NULL)", value.sql), null);
  };
  if (!range_key) {
    offset = coerce_argument(offset, kBigintType, "ROWS");
    return reject_null(offset, make_minimum_check(offset, 0, negative));
  }
  const DataType& key_type = range_key->type;
  const bool is_time = key_type.id == kTimestamp || key_type.id == kTimestampTz;
  const DataType type = is_time                ? DataType{kInterval}
                        : is_integer(key_type) ? kBigintType
                                               : key_type;
  if (is_decimal(type)) offset = coerce_to_numeric(std::move(offset));
  if (!can_cast(offset.type, type, CastContext::kImplicit) ||
      (is_decimal(type) && (!is_decimal(offset.type) || offset.type.scale > type.scale))) {
    throw_unsupported(fmt::format("a RANGE offset of type {} on type {}", offset.type, key_type),
                      expression.position);
  }
  if (is_inner && is_zero_constant(offset)) return std::nullopt;
  offset = coerce(std::move(offset), type);
  const std::string sql = is_time ? fmt::format("pg_check_frame_offset({}, {})", offset.sql,
                                                key_type.id == kTimestampTz)
                          : is_integer(type) ? make_minimum_check(offset, 0, negative)
                                             : offset.sql;
  return reject_null(offset, is_inner ? reject_zero_offset(offset, sql) : sql);
}

std::string translate_order_and_frame(const Window& window, Scope& scope) {
  if (!window.frame) return translate_sort_items(window.order_by, scope);
  const WindowFrame& frame = *window.frame;
  std::optional<TypedSql> range_key;
  if (frame.unit == "range" && (has_offset(frame.start) || has_offset(frame.end))) {
    if (window.order_by.size() != 1) {
      throw_error(ErrorCode::kWindowingError,
                  "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    range_key = prepare_range_key(translate_expression(window.order_by[0].expression, scope));
  } else if (frame.unit == "groups" && window.order_by.empty()) {
    throw_error(ErrorCode::kWindowingError, "GROUPS mode requires an ORDER BY clause");
  }
  // DuckDB returns rows for such a frame if it ends before it starts.
  if (frame.exclusion == "ties" && has_offset(frame.start) && frame.start.kind == frame.end.kind)
    throw_unsupported("EXCLUDE TIES between two PRECEDING or two FOLLOWING offsets");
  const auto format_bound = [&](const FrameBound& bound) {
    if (bound.kind == FrameBoundKind::kCurrentRow) {
      const bool avoids_streaming =
          can_stream(window) && frame.unit == "rows" && &bound == &frame.end;
      return std::string(avoids_streaming ? "0 FOLLOWING" : "CURRENT ROW");
    }
    const bool is_preceding = bound.kind < FrameBoundKind::kCurrentRow;
    const std::optional<std::string> offset =
        has_offset(bound) ? translate_offset(bound.offset, range_key,
                                             is_preceding == (&bound == &frame.end), scope)
                          : "UNBOUNDED";
    if (!offset) return std::string("CURRENT ROW");
    return fmt::format("{} {}", *offset, is_preceding ? "PRECEDING" : "FOLLOWING");
  };
  const std::string order =
      range_key ? " ORDER BY " + format_sort_item(range_key->sql, window.order_by[0])
                : translate_sort_items(window.order_by, scope);
  return fmt::format("{} {} BETWEEN {} AND {} EXCLUDE {}", order, frame.unit,
                     format_bound(frame.start), format_bound(frame.end), frame.exclusion);
}

}  // namespace

bool is_window_function(std::string_view function_name) {
  return std::ranges::contains(kWindowFunctions, function_name, &WindowFunction::name);
}

TypedSql translate_window_function(const Expression& call, Scope& scope) {
  const WindowFunction& function =
      *std::ranges::find(kWindowFunctions, call.text, &WindowFunction::name);
  if (call.clauses &&
      (call.clauses->is_distinct || call.clauses->filter || !call.clauses->order_by.empty())) {
    throw_unsupported(fmt::format("DISTINCT, FILTER or ORDER BY with {}", call.text),
                      call.position);
  }
  if (!call.clauses || !call.clauses->window) {
    throw_error_at(call.position, ErrorCode::kWrongObjectType,
                   "window function {} requires an OVER clause", call.text);
  }
  const std::string over = translate_over_clause(call, scope);
  const ClauseGuard guard(scope, Clause::kWindow);
  std::vector<TypedSql> arguments = translate_expressions(call.arguments, scope);
  const std::size_t count_index = function.name == "ntile" ? 0 : 1;
  if (arguments.size() < function.min_argument_count ||
      arguments.size() > function.max_argument_count ||
      (count_index < arguments.size() &&
       !can_cast(arguments[count_index].type, kIntegerType, CastContext::kImplicit))) {
    throw_undefined_function(call.text, get_types(arguments));
  }
  if (count_index < arguments.size())
    arguments[count_index] = coerce(arguments[count_index], kIntegerType);
  if (function.name == "nth_value") {
    arguments[1].sql = make_minimum_check(arguments[1], 1,
                                          {ErrorCode::kInvalidArgumentForNthValue,
                                           "argument of nth_value must be greater than zero"});
  }
  if (arguments.size() == 3) {
    std::array values{arguments[0], arguments[2]};
    unify_types(values, call.text);
    std::tie(arguments[0], arguments[2]) = std::tuple_cat(values);
  }
  if (!arguments.empty()) arguments[0] = resolve_unknown(std::move(arguments[0]));
  std::string_view name = function.name;
  if (can_stream(resolve_window(*call.clauses->window, scope.windows))) {
    if (name == "first_value") name = "nth_value";
    if (function.result_type == kUnknown && name != "last_value") {
      if (arguments.size() == 1) arguments.push_back(make_number_constant("1"));
      arguments[1] = make_null_unless({"pg_opaque_true()"}, arguments[1]);
    }
  }
  const std::string sql =
      fmt::format("{}({}){}", name, fmt::join(get_sql_list(arguments), ", "), over);
  return make_duckdb_cast(
      sql, function.result_type == kUnknown ? arguments[0].type : DataType{function.result_type});
}

std::string translate_over_clause(const Expression& call, Scope& scope) {
  if (scope.clause != Clause::kSelectList) {
    throw_error_at(
        call.position,
        scope.clause == Clause::kAggregate ? ErrorCode::kGroupingError : ErrorCode::kWindowingError,
        "window functions are not allowed in {}", scope.clause);
  }
  ++scope.state.variable_count;
  const ClauseGuard guard(scope, Clause::kWindow);
  const Window window = resolve_window(*call.clauses->window, scope.windows);
  std::string partition;
  for (const Expression& expression : window.partition_by) {
    partition += (partition.empty() ? "PARTITION BY " : ", ") +
                 make_sort_key(translate_expression(expression, scope));
  }
  return fmt::format(" OVER ({}{})", partition, translate_order_and_frame(window, scope));
}

std::string format_sort_item(std::string_view key_sql, const SortItem& item) {
  return fmt::format("{} {} NULLS {}", key_sql, item.is_descending ? "DESC" : "ASC",
                     item.has_nulls_first ? "FIRST" : "LAST");
}

std::string translate_sort_items(std::span<const SortItem> items, Scope& scope) {
  std::string sql;
  for (const SortItem& item : items) {
    sql += sql.empty() ? " ORDER BY " : ", ";
    sql += format_sort_item(make_sort_key(translate_expression(item.expression, scope)), item);
  }
  return sql;
}

}  // namespace fenceline::dialect
