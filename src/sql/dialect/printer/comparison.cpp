#include "sql/dialect/printer/comparison.h"

#include <algorithm>

#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/printer/conversion.h"
#include "sql/dialect/printer/decimal_arithmetic.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

/// The greatest and the least value of a column's type that enclose a constant.
struct Bounds {
  std::string floor;
  std::string ceiling;
};

/// Finds bounds where casting `column` to the type of `constant` would hide it from the scan.
std::optional<Bounds> find_bounds(const TypedSql& column, const TypedSql& constant) {
  if (column.is_constant || !constant.is_constant) return std::nullopt;
  if (has_id(column.type, kDate) && constant.type.id != kDate) {
    return Bounds{fmt::format("pg_date_floor({})", constant.sql),
                  fmt::format("pg_date_ceiling({})", constant.sql)};
  }
  if (!is_decimal(column.type) ||
      find_common_decimal(std::array{column.type, constant.type}) == column.type) {
    return std::nullopt;
  }
  const auto make_bound = [&](RoundingMode mode) {
    return fmt::format("pg_decimal_bound({}, {}, {})", convert(constant, kNumericType).sql,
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

bool needs_sort_key(const DataType& type) {
  return (type.id == kNumeric && type.precision == 0) || type.id == kInterval ||
         type.id == kBpchar || type.id == kEnum || type.id == kInet || type.id == kJsonb;
}

std::string make_sort_key(const TypedSql& value) {
  const TypedSql& number = get_fastest_form(value);
  if (!needs_sort_key(number.type)) return number.sql;
  if (value.type.is_array) {
    return transform_elements(
               value,
               [](const TypedSql& element) { return TypedSql{make_sort_key(element), {kBytea}}; })
        .sql;
  }
  if (value.type.id == kBpchar) return fmt::format("encode({})", remove_padding(value).sql);
  if (value.type.id == kEnum)
    return fmt::format("pg_enum_key({}, {})", value.sql, format_enum_labels(value.type));
  return fmt::format("pg_{}_key({})", describe_type(value.type.id).internal_name, value.sql);
}

std::vector<TypedSql> make_comparison_keys(std::vector<TypedSql> values, std::string_view name) {
  DataType type = get_base_type(values[0].type);
  // A scan can prune only by a column itself.
  if ((name == "=" || name == "<>") && needs_sort_key(type) && has_physical_equality(type)) {
    for (TypedSql& value : values) value = {std::move(value.sql), kTextType};
    return values;
  }
  if (type == kNumericType) {
    for (TypedSql& value : values) value = TypedSql(get_fastest_form(value));
    type = find_common_decimal(get_types(values)).value_or(kNumericType);
  }
  const DataType key_type =
      needs_sort_key(type) ? DataType{.id = kBytea, .is_array = type.is_array} : type;
  for (TypedSql& value : values) {
    value = convert(std::move(value), type);
    value.scaled_decimal = nullptr;
    value = {make_sort_key(value), key_type};
  }
  return values;
}

TypedSql make_comparison(std::string_view name, TypedSql left, TypedSql right) {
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
