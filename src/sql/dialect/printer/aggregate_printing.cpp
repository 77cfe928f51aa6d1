#include <algorithm>

#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/decimal_arithmetic.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

bool depends_on_input_order(std::string_view name) {
  return name == "array_agg" || name == "string_agg" || name.starts_with("json_");
}

/// DuckDB's aggregates can hold a `real` or an array as a sort key, which has no -0. A text has.
std::string cast_to_text(const TypedSql& value) {
  return make_duckdb_cast(value.sql, value.type.is_array ? get_array_type(kTextType) : kTextType)
      .sql;
}

/// A sum of decimals with more integer digits than this is unconstrained. Any other is a decimal of
/// 38 digits, and an error if it exceeds them.
constexpr int kMaxSummedIntegerDigits = 32;

/// One aggregate call, with its clauses printed. It may expand to several DuckDB aggregates.
class AggregateCall {
 public:
  AggregateCall(const BoundExpression& call, Printer& printer);
  TypedSql print_call();

 private:
  void print_order(const BoundExpression& call, Printer& printer);
  void print_filter(const BoundExpression& call, Printer& printer);
  /// DuckDB also evaluates an input, which may fail, for the rows that the filter rejects. Makes
  /// `value`, the printed `input`, NULL for those.
  TypedSql apply_filter_guard(Bound input, TypedSql value) const;
  /// Calls a DuckDB aggregate with the clauses of this call.
  std::string apply(std::string_view function, std::string_view arguments) const {
    const std::string filter =
        filter_sql_.empty() ? "" : fmt::format(" FILTER (WHERE {})", filter_sql_);
    const std::string sql = fmt::format("{}({}{}{}){}{}", collects_inputs_ ? "list" : function,
                                        clauses_.is_distinct ? "DISTINCT " : "", arguments,
                                        order_sql_, filter, over_sql_);
    return collects_inputs_ ? fmt::format("list_aggregate({}, '{}')", sql, function) : sql;
  }

  /// As `apply`, for an aggregate that adds inputs of `type`. Floats have their own window forms.
  std::string apply_additive(std::string function, const DataType& type,
                             std::string_view arguments) const {
    if (clauses_.window && is_float_type(type.id)) function += "_over";
    return apply(function, arguments);
  }

  /// PostgreSQL removes duplicates by sorting, and queries rely on that order.
  void sort_distinct_values(const TypedSql& value) {
    if (clauses_.is_distinct && order_sql_.empty())
      order_sql_ = " ORDER BY " + format_sort_key({value.sql});
  }

  TypedSql print_row_count() const;
  TypedSql print_sum(const TypedSql& value) const;
  TypedSql print_average();
  TypedSql print_dispersion() const;
  TypedSql print_regression() const;
  TypedSql print_extremum() const;
  TypedSql print_string_aggregation();
  TypedSql print_ordered_set();

  std::string_view name_;
  const BoundCall& clauses_;
  bool is_volatile_;
  std::vector<TypedSql> arguments_;
  std::string order_sql_;
  std::string filter_sql_;
  std::string over_sql_;
  /// Whether the DuckDB aggregates read one list of the inputs, which are then evaluated once.
  bool collects_inputs_ = false;
};

bool is_ordered_set(std::string_view name) {
  return name == "mode" || name.starts_with("percentile_");
}

AggregateCall::AggregateCall(const BoundExpression& call, Printer& printer)
    : name_(call.name), clauses_(*call.call), is_volatile_(call.flags.is_volatile) {
  if (clauses_.window) over_sql_ = print_over_clause(call, printer);
  arguments_ = name_.starts_with("json_") ? std::vector{print_json_aggregate_input(call, printer)}
                                          : print_expressions(call.arguments, printer);
  if (clauses_.filter != nullptr) print_filter(call, printer);
  if (!is_ordered_set(name_)) print_order(call, printer);
  if (const auto condition = printer.make_unique_call_condition(call))
    filter_sql_ += (filter_sql_.empty() ? "" : " AND ") + condition->sql;
  if (!clauses_.window) printer.level->calls_aggregates = true;
}

void AggregateCall::print_order(const BoundExpression& call, Printer& printer) {
  std::vector<SortKey> keys;
  for (const auto& [key, is_descending, has_nulls_first] : clauses_.order_by) {
    // With DISTINCT, DuckDB requires the text of the argument, and each subquery has new aliases.
    const bool is_argument = clauses_.is_distinct && arguments_[0].type == key->type &&
                             are_equal(*key, *strip_implicit_cast(call.arguments[0]));
    keys.push_back(
        {make_sort_key(is_argument ? arguments_[0]
                                   : apply_filter_guard(key, print_expression(key, printer))),
         is_descending, has_nulls_first});
  }
  if (!clauses_.is_distinct && !clauses_.window && depends_on_input_order(name_)) {
    std::ranges::copy(keys.empty() ? get_input_order(printer) : get_tie_order(printer),
                      std::back_inserter(keys));
  }
  order_sql_ = format_order_by(keys);
}

void AggregateCall::print_filter(const BoundExpression& call, Printer& printer) {
  filter_sql_ = print_expression(clauses_.filter, printer).sql;
  // The direct arguments of an ordered-set aggregate are not evaluated for each row.
  const std::size_t first_index = is_ordered_set(name_) ? arguments_.size() - 1 : 0;
  for (std::size_t index = first_index; index < arguments_.size(); ++index)
    arguments_[index] = apply_filter_guard(call.arguments[index], std::move(arguments_[index]));
}

TypedSql AggregateCall::apply_filter_guard(Bound input, TypedSql value) const {
  const bool can_fail = value.type == kJsonType || (input->flags.can_fail && !value.is_constant);
  if (!can_fail || clauses_.filter == nullptr || clauses_.filter->flags.is_volatile) return value;
  return make_null_unless({filter_sql_, kBooleanType}, std::move(value));
}

TypedSql AggregateCall::print_row_count() const {
  if (!clauses_.window) return {apply("count", "*"), kBigintType};
  // DuckDB's count(*) visits every row of each frame to apply a filter, and is negative for a frame
  // that ends before it starts.
  return make_sql(kBigintType, "greatest({}, 0)",
                  apply("count", clauses_.filter != nullptr ? "true" : "*"));
}

TypedSql AggregateCall::print_sum(const TypedSql& value) const {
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
    return {apply_additive(fmt::format("pg_{}_sum", describe_type(type.id).internal_name), type,
                           convert(value, base_type).sql),
            base_type};
  }
  TypedSql sum{apply("sum", decimal.sql),
               make_decimal_type(kMaxNumericPrecision, decimal.type.scale)};
  return value.scaled_decimal
             ? make_scaled_decimal(std::move(sum), apply("max", get_scale_sql(value)))
             : sum;
}

TypedSql AggregateCall::print_average() {
  TypedSql value = arguments_[0];
  if (value.type.id == kReal) value = convert(std::move(value), kDoubleType);
  // The sum and the count must see the same NULLs and the same results of the filter.
  // For a window, `project_window_inputs` has ensured that.
  collects_inputs_ = is_volatile_ && !clauses_.window;
  TypedSql sum = print_sum(value);
  TypedSql count{apply("count", get_fastest_form(value).sql), kBigintType};
  // Unlike `sum`, PostgreSQL's average starts from 0, so that of -0 is 0.
  if (sum.type == kDoubleType) sum = call_builtin("+", {sum, make_constant(kDoubleType, 0.0)});
  // Without rows the sum is NULL, so there is no division by zero.
  if (!is_exact_number_type(sum.type.id))
    return call_builtin("/", {std::move(sum), convert(std::move(count), kDoubleType)});
  return call_builtin("/",
                      {convert_to_numeric(std::move(sum)), convert_to_numeric(std::move(count))});
}

TypedSql AggregateCall::print_dispersion() const {
  const TypedSql& value = arguments_[0];
  const DataType type = is_float_type(value.type.id) ? kDoubleType : kNumericType;
  const std::string_view name = name_ == "variance" ? "var_samp"
                                : name_ == "stddev" ? "stddev_samp"
                                                    : name_;
  return {apply_additive(fmt::format("pg_{}_{}", describe_type(type.id).internal_name, name), type,
                         convert(value, type).sql),
          type};
}

TypedSql AggregateCall::print_regression() const {
  const std::string pair = fmt::format("{}, {}", arguments_[0].sql, arguments_[1].sql);
  const std::string result = apply_additive(fmt::format("pg_{}", name_), kDoubleType, pair);
  if (name_ != "regr_count") return {result, kDoubleType};
  return make_duckdb_cast(fmt::format("coalesce({}, 0)", result), kBigintType);
}

/// Whether min and max of `type` choose by the sort key, for lack of an aggregate of their own.
bool has_keyed_extremum(const DataType& type) {
  return type.id == kBpchar || type.id == kEnum || type.id == kInet;
}

TypedSql AggregateCall::print_extremum() const {
  const TypedSql& value = arguments_[0];
  const DataType& type = value.type;
  if (type.is_array && is_float_type(type.id) && !value.is_volatile) {
    return make_duckdb_cast(
        apply(fmt::format("arg_{}", name_), fmt::format("{}, {}", cast_to_text(value), value.sql)),
        type);
  }
  // In a given order, the last of 0 and -0 is the result. DuckDB's aggregates return the first.
  const bool has_ordered_floats =
      !type.is_array && is_float_type(type.id) && (clauses_.window || !order_sql_.empty());
  if (!needs_sort_key(value.type) && !has_ordered_floats)
    return {apply(name_, value.sql), value.type};
  if (type.is_array) throw_unsupported(fmt::format("{}({})", name_, type));
  if (has_keyed_extremum(type)) {
    return {
        apply(fmt::format("arg_{}", name_), fmt::format("{}, {}", value.sql, make_sort_key(value))),
        type};
  }
  return {
      apply(fmt::format("pg_{}_{}", describe_type(value.type.id).internal_name, name_), value.sql),
      value.type};
}

TypedSql AggregateCall::print_string_aggregation() {
  const TypedSql& value = arguments_[0];
  sort_distinct_values(value);
  return {apply(clauses_.window ? "pg_string_agg" : "string_agg",
                fmt::format("{}, coalesce({}, '')", value.sql, arguments_[1].sql)),
          kTextType};
}

TypedSql AggregateCall::print_ordered_set() {
  const TypedSql& fraction = arguments_[0];
  const TypedSql& value = arguments_.back();
  const bool is_continuous = name_ == "percentile_cont";
  const BoundSortKey& key = clauses_.order_by[0];
  order_sql_ = " ORDER BY " +
               format_sort_key({make_sort_key(value), key.is_descending, key.has_nulls_first});
  if (name_ == "mode") {
    if (needs_sort_key(value.type)) throw_unsupported(fmt::format("mode({})", value.type));
    if (!is_float_type(value.type.id) || value.type.is_array)
      return {apply("mode", value.sql), value.type};
    // DuckDB counts each NaN as another value, so a second call counts texts. Adding 0 makes -0 0.
    const std::string text =
        fmt::format("CASE WHEN isnan({0}) THEN 'NaN' ELSE CAST({0} + 0 AS VARCHAR) END", value.sql);
    return make_sql(value.type, "CASE WHEN {} = 'NaN' THEN {} ELSE {} END", apply("mode", text),
                    make_duckdb_cast("'NaN'", value.type).sql, apply("mode", value.sql));
  }
  const std::string list =
      fmt::format("list_filter({}, lambda input: input IS NOT NULL)", apply("list", value.sql));
  const auto select_percentile = [&](const TypedSql& position) {
    if (is_continuous)
      return make_sql(value.type, "pg_percentile_cont({}, {})", list, position.sql);
    return make_duckdb_cast(
        fmt::format("list_extract({0}, pg_percentile_index(len({0}), {1}))", list, position.sql),
        value.type);
  };
  if (!fraction.type.is_array) return select_percentile(fraction);
  return make_null_unless(make_sql(kBooleanType, "(len({}) > 0)", list),
                          transform_elements(fraction, select_percentile));
}

TypedSql AggregateCall::print_call() {
  if (is_ordered_set(name_)) return print_ordered_set();
  if (name_ == "string_agg") return print_string_aggregation();
  if (arguments_.size() == 2) return print_regression();
  if (arguments_.empty()) return print_row_count();
  const TypedSql& value = arguments_[0];
  if (name_ == "count") {
    return {apply(name_, clauses_.is_distinct ? make_sort_key(value) : get_fastest_form(value).sql),
            kBigintType};
  }
  if (name_ == "min" || name_ == "max") return print_extremum();
  if (clauses_.is_distinct && needs_sort_key(value.type)) {
    if (name_ != "array_agg" || !clauses_.order_by.empty() || value.is_volatile ||
        !has_physical_equality(value.type))
      throw_unsupported(fmt::format("this form of {}(DISTINCT {})", name_, value.type));
    order_sql_ = " ORDER BY " + value.sql;
    const TypedSql values{apply("list", value.sql), get_array_type(value.type)};
    return make_duckdb_cast(fmt::format("list_select({}, list_grade_up({}, 'ASC', 'NULLS LAST'))",
                                        values.sql, make_sort_key(values)),
                            values.type);
  }
  if (name_ == "sum") return print_sum(value);
  if (name_ == "avg") return print_average();
  if (name_.starts_with("var") || name_.starts_with("stddev")) return print_dispersion();
  if (name_ == "any_value" && is_float_type(value.type.id))
    return make_duckdb_cast(apply(name_, cast_to_text(value)), value.type);
  if (name_ != "array_agg" && !name_.starts_with("json_"))
    return {apply(name_ == "every" ? "bool_and" : name_, value.sql), value.type};
  if (clauses_.is_distinct && value.type == kJsonType)
    throw_unsupported("DISTINCT of rows, arrays or JSON in an aggregate");
  sort_distinct_values(value);
  const TypedSql array{apply("list", value.sql), get_array_type(value.type)};
  return name_ == "array_agg" ? array : finish_json_aggregate(name_, array);
}

}  // namespace

bool repeats_volatile_input(const BoundExpression& call) {
  if (!call.flags.is_volatile) return false;
  if (call.name == "min" || call.name == "max") return has_keyed_extremum(call.type);
  return call.call->window ? call.name == "avg" : call.name == "mode";
}

TypedSql print_aggregate(const BoundExpression& call, Printer& printer) {
  return AggregateCall(call, printer).print_call();
}

}  // namespace fenceline::dialect
