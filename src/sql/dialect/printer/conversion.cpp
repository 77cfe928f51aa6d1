#include "sql/dialect/printer/conversion.h"

#include <algorithm>

#include "schema/object_identifier.h"
#include "schema/text_format.h"
#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/printer/decimal_arithmetic.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

TypedSql convert_to_string(TypedSql value, const DataType& target, CastContext context) {
  const bool may_exceed_length =
      target.max_length != 0 && (value.type.is_array || value.type.max_length == 0 ||
                                 value.type.max_length > target.max_length);
  if (has_id(value.type, kInet)) value = make_sql(kTextType, "pg_inet_text({})", value.sql);
  value = value.type == kBooleanType ? make_duckdb_cast(value.sql, kTextType)
                                     : make_output_text(std::move(value));
  if (may_exceed_length && context == CastContext::kExplicit) {
    value = make_sql(target, "pg_truncate_text({}, {})", value.sql, target.max_length);
    if (target.id != kBpchar) return value;
  }
  if (may_exceed_length || (target.id == kBpchar && target.max_length != 0) || target.id == kName ||
      target.id == kChar)
    return make_input(value, target);
  return {std::move(value.sql), target};
}

TypedSql call_cast_function(const TypedSql& value, const DataType& target) {
  const auto casts = find_builtin_functions("cast");
  const auto cast = std::ranges::find_if(casts, [&](const FunctionSignature& signature) {
    return signature.argument_types[0] == value.type && signature.result_type == target;
  });
  if (cast == casts.end())
    throw_unsupported(fmt::format("a cast from {} to {}", value.type, target));
  return expand_template(target, cast->duckdb_sql, {&value, 1});
}

TypedSql convert_numeric(const TypedSql& value, const DataType& target) {
  if (target == kNumericType) return {make_output_text(value).sql, target};
  const TypedSql& number = get_fastest_form(value);
  if (is_integer(target) && is_decimal(number.type)) {
    const TypedSql rounded = round_decimal(number, 0, RoundingMode::kHalfAwayFromZero);
    return make_duckdb_cast(rounded.sql, target);
  }
  if (is_integer(target)) return call_cast_function(value, target);
  if (is_decimal(target) && value.quotient) return cast_quotient(*value.quotient, target);
  if (is_decimal(target) && is_decimal(number.type)) return cast_decimal(number, target);
  return make_input(make_output_text(value), target);
}

/// `value` is a string, or has another version of the enum type.
TypedSql convert_to_enum(const TypedSql& value, const DataType& target) {
  if (target.is_array) return convert(make_input(value, get_array_type(kTextType)), target);
  return make_sql(target, "pg_enum_input({}, {}, {})", value.sql, format_enum_labels(target),
                  quote_string(target.enum_type->name.name));
}

TypedSql convert_value(TypedSql value, const DataType& target, CastContext context) {
  const DataType source = value.type;
  if (source.is_array && target.is_array) {
    return transform_elements(value, [&](TypedSql element) {
      if (target.id != kBpchar) element = remove_padding(std::move(element));
      return convert(std::move(element), get_element_type(target), context);
    });
  }
  if (is_string(target)) return convert_to_string(std::move(value), target, context);
  if (target.id == kEnum) return convert_to_enum(value, target);
  if (is_string(source) || source.id == kJson) return make_input(value, target);
  if (target.id == kJson) return {value.sql, target};
  if (source.id == kJsonb && target.id != kBoolean)
    return convert(call_cast_function(value, kNumericType), target, context);
  if (is_oid_alias(source))
    return make_duckdb_cast(fmt::format("pg_alias_oid({})", value.sql), target);
  if (value.literal && (target.id == kNumeric || (is_integer(source) && is_integer(target)))) {
    if (const auto parsed = parse_text(target, *value.literal, {}))
      return make_constant(target, *parsed);
  }
  if (source.id == kNumeric) return convert_numeric(value, target);
  if (target.id == kNumeric) {
    return convert(is_integer(source) ? convert_to_numeric(std::move(value))
                                      : call_cast_function(value, kNumericType),
                   target, context);
  }
  if (source.id == kBigint && target.id == kOid) {
    const Error error{ErrorCode::kNumericValueOutOfRange, "OID out of range"};
    return make_input(make_output_text({make_minimum_check(value, 0, error), source}), target);
  }
  // An oid and a 32-bit integer convert by their bits.
  if (is_integer(source) && target.id == kOid)
    return make_sql(target, "(CAST({} AS BIGINT) & 4294967295)", value.sql);
  if (source.id == kOid && target.id == kInteger)
    return make_duckdb_cast(fmt::format("xor({}, 2147483648) - 2147483648", value.sql), target);
  const bool is_integral = is_integer(source) || source.id == kOid;
  if ((is_integral && target.id != kBoolean) || target.id == kDouble) {
    return make_duckdb_cast(value.sql, target);
  }
  return call_cast_function(value, target);
}

}  // namespace

TypedSql convert(TypedSql value, const DataType& target, CastContext context) {
  if (value.type == target) return value;
  const bool is_constant = value.is_constant;
  const bool is_volatile = value.is_volatile;
  value = is_null_constant(value) ? make_constant(target, Null())
                                  : convert_value(std::move(value), target, context);
  value.is_constant = is_constant;
  value.is_volatile = is_volatile;
  return value;
}

TypedSql remove_padding(TypedSql value) {
  if (!has_id(value.type, kBpchar)) return value;
  return make_sql(kTextType, "rtrim({}, ' ')", value.sql);
}

TypedSql convert_to_numeric(TypedSql value) {
  if (has_id(value.type, kNumeric)) return value;
  if (!is_integer(value.type)) return convert(std::move(value), kNumericType);
  const int precision = value.type.id == kSmallint ? 5 : value.type.id == kInteger ? 10 : 19;
  return cast_decimal(value, make_decimal_type(precision, 0));
}

TypedSql make_output_text(TypedSql value) {
  if (value.type == kTextType || value.type == DataType{kVarchar}) {
    return {
        .sql = std::move(value.sql), .type = kTextType, .input_text = std::move(value.input_text)};
  }
  if (is_string(value.type) || value.type == kNumericType) return {std::move(value.sql), kTextType};
  if (value.literal) return make_constant(kTextType, *value.literal);
  if (value.type == get_array_type({kTimestampTz})) {
    return make_output_text(transform_elements(value, make_output_text));
  }
  return make_sql(kTextType, "pg_output({}, {})", value.sql, encode_type(value.type));
}

std::vector<DataType> get_types(std::span<const TypedSql> values) {
  std::vector<DataType> types;
  for (const TypedSql& value : values) types.push_back(value.type);
  return types;
}

DataType choose_representation(std::span<const TypedSql> values) {
  std::vector<DataType> types;
  for (const TypedSql& value : values) {
    if (!is_null_constant(value)) types.push_back(value.type);
  }
  if (types.empty()) return values[0].type;
  if (std::ranges::count(types, types[0]) == std::ssize(types)) return types[0];
  const bool have_one_scale =
      std::ranges::count(types, types[0].scale, &DataType::scale) == std::ssize(types);
  const DataType base_type = get_base_type(types[0]);
  return have_one_scale ? find_common_decimal(types).value_or(base_type) : base_type;
}

DataType unify_representations(std::span<TypedSql> values) {
  const DataType type = choose_representation(values);
  for (TypedSql& value : values) value = convert(std::move(value), type);
  return type;
}

}  // namespace fenceline::dialect
