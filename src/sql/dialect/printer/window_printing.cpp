#include <algorithm>
#include <array>

#include "common/assertion.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/decimal_arithmetic.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

bool reads_other_row(std::string_view name) {
  return name == "lag" || name == "lead" || name == "first_value" || name == "last_value" ||
         name == "nth_value";
}

bool is_window_function(std::string_view name) {
  return reads_other_row(name) || name.ends_with("rank") || name == "row_number" ||
         name == "cume_dist" || name == "ntile";
}

/// Whether DuckDB may compute a function over `window` with its streaming operator. That ignores
/// the frame of first_value, and restarts lag, lead and running aggregates for each input of a
/// UNION ALL and for the unmatched rows of a join. They get equivalent forms that it cannot stream.
bool can_stream(const BoundWindow& window) {
  return window.partition_by.empty() && window.order_by.empty();
}

/// Whether `function_name` over `window`, which has no ORDER BY, depends on the positions of the
/// rows, but not on all of them being peers.
bool reads_by_position(std::string_view function_name, const BoundWindow& window) {
  if (function_name.ends_with("rank") || function_name == "cume_dist") return false;
  if (!window.frame) return is_window_function(function_name) || function_name.ends_with("_agg");
  return window.frame->unit == "rows" && window.frame->exclusion != "group" &&
         window.frame->exclusion != "ties";
}

/// Whether `function_name` depends on the order of peers, and gives the same result for each of
/// them if further keys of `window` make them differ.
bool accepts_tie_order(std::string_view function_name, const BoundWindow& window) {
  if (function_name == "row_number" || function_name == "ntile" || function_name == "lag" ||
      function_name == "lead")
    return !window.frame || reads_by_position(function_name, window);
  const BoundFrame frame = window.frame.value_or(BoundFrame());
  if (frame.unit == "rows") return reads_by_position(function_name, window);
  if (frame.start != FrameBoundKind::kStart || (window.frame && frame.exclusion != "no others"))
    return false;
  if (frame.end == FrameBoundKind::kEnd)
    return reads_other_row(function_name) || function_name.ends_with("_agg");
  return function_name == "first_value" && frame.end == FrameBoundKind::kCurrentRow;
}

/// Converts the sort key of a RANGE frame to a type on which DuckDB's offsets cannot overflow.
TypedSql prepare_range_key(const TypedSql& key) {
  const TypedSql& value = get_fastest_form(key);
  if (is_integer(value.type)) return {fmt::format("CAST({} AS HUGEINT)", value.sql), kBigintType};
  if (is_decimal(value.type))
    return cast_decimal(value, make_decimal_type(kMaxNumericPrecision, value.type.scale));
  if (has_id(value.type, kReal) || has_id(value.type, kDouble)) return convert(value, kDoubleType);
  if (has_id(value.type, kDate) || has_id(value.type, kTimestamp))
    return convert(value, {kTimestamp});
  if (has_id(value.type, kTimestampTz))
    return {fmt::format("pg_to_utc_time({})", value.sql), value.type};
  throw_unsupported(fmt::format("RANGE with an offset on type {}", key.type));
}

/// Makes `offset_sql` fail with `error` unless `condition` holds.
std::string guard_offset(std::string_view offset_sql, const std::string& condition,
                         const Error& error) {
  return fmt::format("CASE WHEN {} = 1 THEN {} END",
                     make_minimum_check(make_duckdb_cast(condition, kBigintType), 1, error),
                     offset_sql);
}

/// `is_inner` holds for a FOLLOWING start and a PRECEDING end.
std::string print_offset(Bound expression, const std::optional<TypedSql>& range_key, bool is_inner,
                         Printer& printer) {
  TypedSql offset = print_expression(expression, printer);
  const Error negative{ErrorCode::kInvalidWindowFrameOffset, "frame offset must not be negative"};
  const Error null{ErrorCode::kNullValueNotAllowed, "frame offset must not be null"};
  // DuckDB accepts a NULL offset.
  const auto reject_null = [&](const TypedSql& value, std::string_view sql) {
    return guard_offset(sql, fmt::format("({} IS NOT NULL)", value.sql), null);
  };
  if (!range_key) {
    // DuckDB adds the offset to a row index without an overflow check. No partition is this long.
    constexpr std::int64_t kMaxOffset = std::int64_t{1} << 62;
    return reject_null(
        offset, fmt::format("least({}, {})", make_minimum_check(offset, 0, negative), kMaxOffset));
  }
  const DataType& key_type = range_key->type;
  const bool is_time = key_type.id == kTimestamp || key_type.id == kTimestampTz;
  const DataType type = is_time ? offset.type : key_type;
  if (is_decimal(type) && (!is_decimal(offset.type) || offset.type.scale > type.scale)) {
    // The keys are multiples of one unit, so rounding the bound into the frame selects the same
    // rows.
    const std::string rounded =
        fmt::format("pg_decimal_bound({}, {}, {})", convert(offset, kNumericType).sql,
                    std::to_underlying(is_inner ? RoundingMode::kCeiling : RoundingMode::kFloor),
                    encode_type(type));
    offset = {guard_offset(rounded, make_comparison(">=", offset, make_numeric_constant("0")).sql,
                           negative),
              type};
  }
  offset = convert(std::move(offset), type);
  if (has_id(type, kDouble)) {
    // DuckDB accepts NaN, and a negative offset that does not change the key.
    offset.sql = guard_offset(offset.sql, fmt::format("(NOT isnan({0}) AND {0} >= 0)", offset.sql),
                              negative);
  }
  const std::string sql = is_time ? fmt::format("pg_check_frame_offset({}, {})", offset.sql,
                                                key_type.id == kTimestampTz)
                          : is_integer(type) ? make_minimum_check(offset, 0, negative)
                                             : offset.sql;
  return reject_null(offset, sql);
}

std::string print_order_and_frame(std::string_view function_name, const BoundWindow& window,
                                  Printer& printer) {
  const BoundFrame frame = window.frame.value_or(BoundFrame());
  const bool has_offsets = frame.start_offset != nullptr || frame.end_offset != nullptr;
  std::optional<TypedSql> range_key;
  std::vector<SortKey> keys;
  for (const auto& [key, is_descending, has_nulls_first] : window.order_by) {
    const TypedSql value = print_expression(key, printer);
    if (frame.unit == "range" && has_offsets) range_key = prepare_range_key(value);
    keys.push_back(
        {range_key ? range_key->sql : make_sort_key(value), is_descending, has_nulls_first});
  }
  if (!keys.empty() && !printer.level->query.is_grouped && accepts_tie_order(function_name, window))
    std::ranges::copy(get_tie_order(printer), std::back_inserter(keys));
  if (!window.frame) return format_order_by(keys);
  // DuckDB returns rows for such a frame if it ends before it starts.
  if (frame.exclusion == "ties" && has_offsets && frame.start == frame.end)
    throw_unsupported("EXCLUDE TIES between two PRECEDING or two FOLLOWING offsets");
  const auto print_bound = [&](FrameBoundKind kind, Bound offset, bool is_end) -> std::string {
    if (kind == FrameBoundKind::kCurrentRow)
      return can_stream(window) && frame.unit == "rows" && is_end ? "0 FOLLOWING" : "CURRENT ROW";
    const bool is_preceding = kind < FrameBoundKind::kCurrentRow;
    const std::string distance =
        offset != nullptr ? print_offset(offset, range_key, is_preceding == is_end, printer)
                          : "UNBOUNDED";
    return fmt::format("{} {}", distance, is_preceding ? "PRECEDING" : "FOLLOWING");
  };
  return fmt::format("{} {} BETWEEN {} AND {} EXCLUDE {}", format_order_by(keys), frame.unit,
                     print_bound(frame.start, frame.start_offset, false),
                     print_bound(frame.end, frame.end_offset, true), frame.exclusion);
}

}  // namespace

const BoundWindow& get_window(const BoundExpression& call) {
  const std::optional<BoundWindow>& window = call.call->window;
  FENCELINE_ASSERT(window.has_value());
  return *window;
}

TypedSql print_window_call(const BoundExpression& call, Printer& printer) {
  std::string_view name = call.name;
  if (!is_window_function(name)) return print_aggregate(call, printer);
  const std::string over = print_over_clause(call, printer);
  std::vector<TypedSql> arguments = print_expressions(call.arguments, printer);
  if (name == "nth_value") {
    arguments[1] = {make_minimum_check(arguments[1], 1,
                                       {ErrorCode::kInvalidArgumentForNthValue,
                                        "argument of nth_value must be greater than zero"}),
                    kBigintType};
  }
  if (arguments.size() == 3) {
    std::array values{arguments[0], arguments[2]};
    unify_representations(values);
    std::tie(arguments[0], arguments[2]) = std::tuple_cat(values);
  }
  const DataType type = reads_other_row(name) ? arguments[0].type : call.type;
  if (const auto condition =
          arguments.empty() ? std::nullopt : printer.make_unique_call_condition(call))
    arguments[0] = make_null_unless(*condition, arguments[0]);
  if (can_stream(get_window(call)) && reads_other_row(name) && name != "last_value") {
    if (name == "first_value") name = "nth_value";
    if (arguments.size() == 1) arguments.push_back(make_constant(kIntegerType, std::int64_t{1}));
    arguments[1] = make_null_unless({"pg_opaque_true()"}, arguments[1]);
  }
  return make_duckdb_cast(
      fmt::format("{}({}){}", name, fmt::join(get_sql_list(arguments), ", "), over), type);
}

std::string print_over_clause(const BoundExpression& call, Printer& printer) {
  const BoundWindow& window = get_window(call);
  std::string partition;
  for (const Bound key : window.partition_by) {
    partition += (partition.empty() ? "PARTITION BY " : ", ") +
                 make_sort_key(print_expression(key, printer));
  }
  printer.level->has_sorting_windows |= !can_stream(window);
  std::string order_and_frame = print_order_and_frame(call.name, window, printer);
  if (window.order_by.empty() && printer.level->query.group_keys.empty() &&
      reads_by_position(call.name, window) && !has_streamed_windows(printer)) {
    const std::string order = format_order_by(get_input_order(printer));
    if (!order.empty() && !window.frame)
      order_and_frame = " ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING";
    order_and_frame.insert(0, order);
  }
  return fmt::format(" OVER ({}{})", partition, order_and_frame);
}

}  // namespace fenceline::dialect
