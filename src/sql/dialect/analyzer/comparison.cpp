#include "sql/dialect/analyzer/comparison.h"

#include <algorithm>

#include "sql/dialect/analyzer/coercion.h"
#include "sql/dialect/analyzer/decimal_arithmetic.h"
#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

DataType choose_comparison_type(std::span<const TypedSql> values, std::string_view name) {
  std::vector<DataType> types = get_types(values);
  const auto is_text = [](const DataType& type) { return is_string(type) || is_unknown(type); };
  if (std::ranges::all_of(types, is_text)) return kTextType;
  const std::optional<DataType> type = find_common_type(types);
  if (!type || type->id == kJson)
    throw_undefined_function(name, std::array{types[0], types.back()});
  if (type->is_array && name != "=" && name != "<>")
    throw_unsupported(fmt::format("operator {} on arrays", name));
  // An operator compares a real with any other number in double precision.
  const bool is_mixed =
      values.size() == 2 && types[0] != types[1] && std::ranges::none_of(types, is_unknown);
  return has_id(*type, kReal) && is_mixed ? kDoubleType : *type;
}

/// The greatest and the least value of a column's type that enclose a constant.
struct Bounds {
  std::string floor;
  std::string ceiling;
};

/// Finds bounds where casting `column` to the type of `constant` would hide it from the scan.
std::optional<Bounds> find_bounds(const TypedSql& column, const TypedSql& constant) {
  if (column.is_constant || !constant.is_constant) return std::nullopt;
  if (has_id(column.type, kDate) && constant.type.id != kDate && !is_unknown(constant.type)) {
    const TypedSql date = coerce(constant, column.type, CastContext::kAssignment);
    return Bounds{date.sql, fmt::format("({} + CAST({} < {} AS INTEGER))", date.sql,
                                        coerce(date, constant.type).sql, constant.sql)};
  }
  if (!is_decimal(column.type) || is_float_type(constant.type.id)) {
    return std::nullopt;
  }
  const TypedSql number = coerce_to_numeric(constant);
  if (find_common_decimal(std::array{column.type, number.type}) == column.type) return std::nullopt;
  const auto make_bound = [&](RoundingMode mode) {
    return fmt::format("pg_decimal_bound({}, {}, {})", coerce(number, kNumericType).sql,
                       std::to_underlying(mode), encode_type(column.type));
  };
  return Bounds{make_bound(RoundingMode::kFloor), make_bound(RoundingMode::kCeiling)};
}

TypedSql compare_with_bounds(std::string_view name, const TypedSql& column, const Bounds& bounds) {
  if (name == "=" || name == "<>") {
    return make_sql(kBooleanType, "({} {}BETWEEN {} AND {})", column.sql, name == "=" ? "" : "NOT ",
                    bounds.ceiling, bounds.floor);
  }
  return make_sql(kBooleanType, "({} {} {})", column.sql, name,
                  name == "<" || name == ">=" ? bounds.ceiling : bounds.floor);
}

}  // namespace

bool is_comparison_operator(std::string_view name) {
  return name == "=" || name == "<>" || name == "<" || name == ">" || name == "<=" || name == ">=";
}

bool needs_sort_key(const DataType& type) {
  return (type.id == kNumeric && type.precision == 0) || type.id == kInterval;
}

std::string make_sort_key(const TypedSql& value) {
  const TypedSql& number = get_fastest_form(value);
  if (!needs_sort_key(number.type)) return resolve_unknown(number).sql;
  if (value.type.is_array) {
    return transform_elements(
               value,
               [](const TypedSql& element) { return TypedSql{make_sort_key(element), {kBytea}}; })
        .sql;
  }
  return fmt::format("pg_{}_key({})", describe_type(value.type.id).internal_name, value.sql);
}

std::vector<TypedSql> make_comparison_keys(std::vector<TypedSql> values, std::string_view name) {
  DataType type = choose_comparison_type(values, name);
  if (type == kNumericType) {
    for (TypedSql& value : values) value = TypedSql(get_fastest_form(coerce_to_numeric(value)));
    type = find_common_decimal(get_types(values)).value_or(kNumericType);
  }
  const DataType key_type =
      needs_sort_key(type) ? DataType{.id = kBytea, .is_array = type.is_array} : type;
  for (TypedSql& value : values) {
    value = coerce(std::move(value), type);
    value.scaled_decimal = nullptr;
    value = {make_sort_key(value), key_type};
  }
  return values;
}

TypedSql make_comparison(std::string_view name, TypedSql left, TypedSql right) {
  choose_comparison_type(std::array{left, right}, name);
  if (const auto bounds = find_bounds(left, right)) return compare_with_bounds(name, left, *bounds);
  if (const auto bounds = find_bounds(right, left)) {
    std::string mirrored(name);
    if (name != "=" && name != "<>") mirrored[0] = name[0] == '<' ? '>' : '<';
    return compare_with_bounds(mirrored, right, *bounds);
  }
  const std::vector<TypedSql> keys =
      make_comparison_keys({std::move(left), std::move(right)}, name);
  return make_sql(kBooleanType, "({} {} {})", keys[0].sql, name, keys[1].sql);
}

}  // namespace fenceline::dialect
