#include <algorithm>
#include <array>

#include "sql/dialect/analyzer/comparison.h"
#include "sql/dialect/analyzer/decimal_arithmetic.h"
#include "sql/dialect/analyzer/json_translation.h"
#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

constexpr auto kAggregateNames = std::to_array<std::string_view>({"any_value",
                                                                  "array_agg",
                                                                  "avg",
                                                                  "bit_and",
                                                                  "bit_or",
                                                                  "bit_xor",
                                                                  "bool_and",
                                                                  "bool_or",
                                                                  "count",
                                                                  "every",
                                                                  "json_agg",
                                                                  "json_object_agg",
                                                                  "max",
                                                                  "min",
                                                                  "mode",
                                                                  "percentile_cont",
                                                                  "percentile_disc",
                                                                  "stddev",
                                                                  "stddev_pop",
                                                                  "stddev_samp",
                                                                  "string_agg",
                                                                  "sum",
                                                                  "var_pop",
                                                                  "var_samp",
                                                                  "variance"});

constexpr auto kRegressionNames = std::to_array<std::string_view>(
    {"corr", "covar_pop", "covar_samp", "regr_avgx", "regr_avgy", "regr_count", "regr_intercept",
     "regr_r2", "regr_slope", "regr_sxx", "regr_sxy", "regr_syy"});

bool is_regression(std::string_view name) { return std::ranges::contains(kRegressionNames, name); }

/// A sum of decimals with more integer digits than this is unconstrained. Any other is a decimal of
/// 38 digits, and an error if it exceeds them.
constexpr int kMaxSummedIntegerDigits = 32;

/// One aggregate call, with its clauses translated. It may expand to several DuckDB aggregates.
class AggregateCall {
 public:
  AggregateCall(const Expression& call, Scope& scope);
  TypedSql translate();

 private:
  void translate_arguments(const Expression& call, Scope& scope);
  [[noreturn]] void throw_undefined() const {
    throw_undefined_function(name_, get_types(arguments_));
  }
  /// Calls a DuckDB aggregate with the clauses of this call.
  std::string apply(std::string_view function, std::string_view arguments) const {
    return fmt::format("{}({}{}{}){}{}", function, clauses_.is_distinct ? "DISTINCT " : "",
                       arguments, order_sql_, filter_sql_, over_sql_);
  }
  /// Resolves the argument among `types`, and converts it unless the result is numeric.
  TypedSql resolve_argument(std::initializer_list<TypeId> types) const;

  /// PostgreSQL removes duplicates by sorting, and queries rely on that order.
  void sort_distinct_values(const TypedSql& value) {
    if (clauses_.is_distinct && order_sql_.empty())
      order_sql_ = " ORDER BY " + format_sort_item(value.sql, {});
  }

  TypedSql translate_row_count() const;
  TypedSql translate_sum(const TypedSql& value) const;
  TypedSql translate_average();
  TypedSql translate_dispersion() const;
  TypedSql translate_regression() const;
  TypedSql translate_extremum() const;
  TypedSql translate_string_aggregation();
  TypedSql translate_ordered_set();

  std::string_view name_;
  const CallClauses& clauses_;
  StatementState& state_;
  std::vector<TypedSql> arguments_;
  std::string order_sql_;
  std::string filter_sql_;
  std::string over_sql_;
};

const CallClauses kNoClauses;

AggregateCall::AggregateCall(const Expression& call, Scope& scope)
    : name_(call.text), clauses_(call.clauses ? *call.clauses : kNoClauses), state_(scope.state) {
  const bool is_ordered_set = name_ == "mode" || name_.starts_with("percentile_");
  if (is_ordered_set != clauses_.is_within_group) {
    throw_error_at(call.position, ErrorCode::kWrongObjectType,
                   "WITHIN GROUP is {} for aggregate {}",
                   is_ordered_set ? "required" : "not allowed", name_);
  }
  if (clauses_.window) {
    if (clauses_.is_distinct || !clauses_.order_by.empty()) {
      throw_unsupported("DISTINCT or ORDER BY in a window function call", call.position);
    }
    over_sql_ = translate_over_clause(call, scope);
  }
  ++state_.variable_count;
  const std::size_t local_count = scope.local_reference_count;
  const std::size_t outer_count = scope.outer_reference_count;
  translate_arguments(call, scope);
  if (clauses_.window) return;
  if (scope.local_reference_count == local_count && scope.outer_reference_count > outer_count) {
    throw_unsupported("an aggregate of an outer query inside a subquery", call.position);
  }
  if (scope.clause > Clause::kWindow) {
    throw_error_at(call.position, ErrorCode::kGroupingError,
                   "aggregate functions are not allowed in {}", scope.clause);
  }
  scope.has_aggregates = true;
}

void AggregateCall::translate_arguments(const Expression& call, Scope& scope) {
  const ClauseGuard guard(scope, clauses_.window ? Clause::kWindow : Clause::kAggregate);
  const bool counts_values = name_ == "count" && call.arguments.size() == 1;
  if (name_.starts_with("json_")) {
    arguments_.push_back(translate_json_aggregate_input(call, scope));
  } else if (const auto row = counts_values && !clauses_.is_distinct
                                  ? scope.resolve_whole_row(call.arguments[0])
                                  : std::nullopt) {
    arguments_.push_back(make_null_unless(row->is_present, row->is_present));
  } else if (counts_values && call.arguments[0].kind == ExpressionKind::kRow) {
    std::vector<std::string> keys;
    for (const TypedSql& field : translate_expressions(call.arguments[0].arguments, scope)) {
      keys.push_back(make_sort_key(field));
    }
    arguments_.push_back(make_sql(kTextType, "row({})", fmt::join(keys, ", ")));
  } else {
    // The direct arguments of an ordered-set aggregate are evaluated once for each group.
    const ClauseGuard direct(scope, clauses_.is_within_group ? Clause::kHaving : scope.clause);
    arguments_ = translate_expressions(call.arguments, scope);
  }
  if (clauses_.is_within_group) {
    for (const SortItem& item : clauses_.order_by) {
      arguments_.push_back(resolve_unknown(translate_expression(item.expression, scope)));
    }
  } else {
    order_sql_ = translate_sort_items(clauses_.order_by, scope);
  }
  if (!clauses_.filter) return;
  const TypedSql filter =
      coerce_argument(translate_expression(*clauses_.filter, scope), kBooleanType, "FILTER");
  filter_sql_ = fmt::format(" FILTER (WHERE {})", filter.sql);
  // DuckDB also evaluates the argument, which may fail, for the rows that the filter rejects.
  for (std::size_t index = 0; !clauses_.is_within_group && index < arguments_.size(); ++index) {
    const bool is_column = call.arguments[index].kind == ExpressionKind::kColumn &&
                           arguments_[index].type != kJsonType;
    if (!is_column && !arguments_[index].is_constant)
      arguments_[index] = make_null_unless(filter, std::move(arguments_[index]));
  }
}

TypedSql AggregateCall::resolve_argument(std::initializer_list<TypeId> types) const {
  std::vector<FunctionSignature> signatures;
  signatures.reserve(types.size());
  std::vector<const FunctionSignature*> candidates;
  for (const TypeId id : types) {
    candidates.push_back(&signatures.emplace_back("", std::vector{DataType{id}}, DataType{id}));
  }
  const DataType type = resolve_overload(name_, candidates, get_types(arguments_)).result_type;
  return type == kNumericType ? coerce_to_numeric(arguments_[0]) : coerce(arguments_[0], type);
}

TypedSql AggregateCall::translate_row_count() const {
  if (!clauses_.window) return {apply("count", "*"), kBigintType};
  // DuckDB's count(*) visits every row of each frame to apply a filter, and is negative for a frame
  // that ends before it starts.
  return make_sql(kBigintType, "greatest({}, 0)", apply("count", clauses_.filter ? "true" : "*"));
}

TypedSql AggregateCall::translate_sum(const TypedSql& value) const {
  const DataType& type = value.type;
  if (is_integer(type)) {
    const TypedSql sum{apply("sum", value.sql), kBigintType};
    return type.id == kBigint ? cast_decimal(sum, make_decimal_type(kMaxNumericPrecision, 0))
                              : make_duckdb_cast(sum.sql, kBigintType);
  }
  const TypedSql& decimal = get_fastest_form(value);
  if (!is_decimal(decimal.type) ||
      decimal.type.precision - decimal.type.scale > kMaxSummedIntegerDigits ||
      decimal.type.scale > kMaxIntegerPrecision) {
    const DataType base_type = get_base_type(type);
    return {apply(fmt::format("pg_{}_sum", describe_type(type.id).internal_name),
                  coerce(value, base_type).sql),
            base_type};
  }
  TypedSql sum{apply("sum", decimal.sql),
               make_decimal_type(kMaxNumericPrecision, decimal.type.scale)};
  return value.scaled_decimal
             ? make_scaled_decimal(std::move(sum), apply("max", get_scale_sql(value)))
             : sum;
}

TypedSql AggregateCall::translate_average() {
  TypedSql value =
      resolve_argument({kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble, kInterval});
  if (value.type.id == kReal) value = coerce(std::move(value), kDoubleType);
  TypedSql sum = translate_sum(value);
  if (is_integer(sum.type)) sum = coerce_to_numeric(std::move(sum));
  // Without rows the sum is NULL, so there is no division by zero.
  return call_function(
      "/", {std::move(sum), {apply("count", get_fastest_form(value).sql), kBigintType}}, state_);
}

TypedSql AggregateCall::translate_dispersion() const {
  const TypedSql value = resolve_argument({kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble});
  const DataType type = is_float_type(value.type.id) ? kDoubleType : kNumericType;
  const std::string_view name = name_ == "variance" ? "var_samp"
                                : name_ == "stddev" ? "stddev_samp"
                                                    : name_;
  return {apply(fmt::format("pg_{}_{}", describe_type(type.id).internal_name, name),
                coerce(value, type).sql),
          type};
}

TypedSql AggregateCall::translate_regression() const {
  const auto is_number = [](const TypedSql& value) {
    return can_cast(value.type, kDoubleType, CastContext::kImplicit);
  };
  if (arguments_.size() != 2 || !std::ranges::all_of(arguments_, is_number)) throw_undefined();
  const std::string pair = fmt::format("{}, {}", coerce(arguments_[0], kDoubleType).sql,
                                       coerce(arguments_[1], kDoubleType).sql);
  const std::string result = apply(fmt::format("pg_{}", name_), pair);
  if (name_ != "regr_count") return {result, kDoubleType};
  return make_duckdb_cast(fmt::format("coalesce({}, 0)", result), kBigintType);
}

TypedSql AggregateCall::translate_extremum() const {
  const DataType& type = arguments_[0].type;
  const TypedSql value =
      type.is_array
          ? arguments_[0]
          : resolve_argument({kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble, kOid, kText,
                              kBytea, kDate, kTime, kTimestamp, kTimestampTz, kInterval});
  if (!needs_sort_key(value.type)) return {apply(name_, value.sql), value.type};
  if (type.is_array) throw_unsupported(fmt::format("{}({})", name_, type));
  return {
      apply(fmt::format("pg_{}_{}", describe_type(value.type.id).internal_name, name_), value.sql),
      value.type};
}

TypedSql AggregateCall::translate_string_aggregation() {
  const auto is_text = [](const TypedSql& value) {
    return can_cast(value.type, kTextType, CastContext::kImplicit);
  };
  if (arguments_.size() != 2 || !std::ranges::all_of(arguments_, is_text)) throw_undefined();
  const TypedSql value = coerce(arguments_[0], kTextType);
  sort_distinct_values(value);
  return {
      apply(clauses_.window ? "pg_string_agg" : "string_agg",
            fmt::format("{}, coalesce({}, '')", value.sql, coerce(arguments_[1], kTextType).sql)),
      kTextType};
}

TypedSql AggregateCall::translate_ordered_set() {
  if (arguments_.size() != (name_ == "mode" ? 1 : 2) || clauses_.order_by.size() != 1)
    throw_undefined();
  const TypedSql fraction = arguments_[0];
  arguments_.erase(arguments_.begin(), arguments_.end() - 1);
  const bool is_continuous = name_ == "percentile_cont";
  const TypedSql value = is_continuous ? resolve_argument({kDouble, kInterval}) : arguments_[0];
  order_sql_ = " ORDER BY " + format_sort_item(make_sort_key(value), clauses_.order_by[0]);
  if (name_ == "mode") {
    if (needs_sort_key(value.type))
      throw_unsupported("mode of an interval or a numeric of varying scale");
    return {apply("mode", value.sql), value.type};
  }
  const std::string list =
      fmt::format("list_filter({}, lambda input: input IS NOT NULL)", apply("list", value.sql));
  const auto select_percentile = [&](const TypedSql& position) {
    const std::string position_sql = coerce(position, kDoubleType).sql;
    if (is_continuous)
      return make_sql(value.type, "pg_percentile_cont({}, {})", list, position_sql);
    return make_duckdb_cast(
        fmt::format("list_extract({0}, pg_percentile_index(len({0}), {1}))", list, position_sql),
        value.type);
  };
  if (!fraction.type.is_array) return select_percentile(fraction);
  return make_null_unless(make_sql(kBooleanType, "(len({}) > 0)", list),
                          transform_elements(fraction, select_percentile));
}

TypedSql AggregateCall::translate() {
  if (clauses_.is_within_group) return translate_ordered_set();
  if (name_ == "string_agg") return translate_string_aggregation();
  if (is_regression(name_)) return translate_regression();
  if (name_ == "count" && clauses_.has_star) return translate_row_count();
  if (name_ == "count" && arguments_.empty()) {
    throw_error(ErrorCode::kWrongObjectType,
                "count(*) must be used to call a parameterless aggregate function");
  }
  if (arguments_.size() != 1) throw_undefined();
  if (name_ == "count") {
    return {
        apply(name_, clauses_.is_distinct ? make_sort_key(arguments_[0])
                                          : resolve_unknown(get_fastest_form(arguments_[0])).sql),
        kBigintType};
  }
  if (name_ == "min" || name_ == "max") return translate_extremum();
  if (clauses_.is_distinct && needs_sort_key(arguments_[0].type)) {
    throw_unsupported(
        fmt::format("{}(DISTINCT) of an interval or a numeric of varying scale", name_));
  }
  if (name_ == "sum") {
    return translate_sum(
        resolve_argument({kSmallint, kInteger, kBigint, kNumeric, kReal, kDouble, kInterval}));
  }
  if (name_ == "avg") return translate_average();
  if (name_.starts_with("var") || name_.starts_with("stddev")) return translate_dispersion();
  const bool is_boolean = name_.starts_with("bool_") || name_ == "every";
  const TypedSql value = is_boolean ? resolve_argument({kBoolean})
                         : name_.starts_with("bit_")
                             ? resolve_argument({kSmallint, kInteger, kBigint})
                             : resolve_unknown(arguments_[0]);
  if (name_ != "array_agg" && !name_.starts_with("json_"))
    return {apply(name_ == "every" ? "bool_and" : name_, value.sql), value.type};
  if (clauses_.is_distinct && value.type == kJsonType)
    throw_unsupported("DISTINCT of rows, arrays or JSON in an aggregate");
  sort_distinct_values(value);
  const TypedSql array{apply("list", value.sql), get_array_type(value.type)};
  return name_ == "array_agg" ? array : finish_json_aggregate(name_, array);
}

}  // namespace

bool is_aggregate(std::string_view function_name) {
  return std::ranges::contains(kAggregateNames, function_name) || is_regression(function_name);
}

TypedSql translate_aggregate(const Expression& call, Scope& scope) {
  return AggregateCall(call, scope).translate();
}

}  // namespace fenceline::dialect
