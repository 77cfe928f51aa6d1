#include "sql/dialect/analyzer/coercion.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/assertion.h"
#include "schema/object_identifier.h"
#include "schema/text_format.h"
#include "sql/dialect/analyzer/decimal_arithmetic.h"
#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

/// Gives an untyped value the type `target`, which has no precision or length.
TypedSql assign_type(const TypedSql& value, const DataType& target) {
  if (value.parameter_type != nullptr) {
    if (is_unknown(*value.parameter_type)) *value.parameter_type = target;
    return make_duckdb_cast(value.sql, *value.parameter_type);
  }
  const Result<Value> parsed = parse_text(target, *value.literal, {});
  if (!parsed) throw_error_at(value.position, parsed.error().code, "{}", parsed.error().message);
  if (target == kNumericType) return make_numeric_constant(*value.literal);
  if (has_id(target, kJson) && !nlohmann::json::accept(*value.literal)) {
    throw_error_at(value.position, ErrorCode::kInvalidTextRepresentation,
                   "invalid input syntax for type json");
  }
  // The time zone is that of the session that executes the statement.
  return target.id == kTimestampTz ? make_input(value, target) : make_constant(target, *parsed);
}

TypedSql convert_to_string(TypedSql value, const DataType& target, CastContext context) {
  const bool may_exceed_length =
      target.max_length != 0 &&
      (value.type.max_length == 0 || value.type.max_length > target.max_length);
  value = value.type == kBooleanType ? make_duckdb_cast(value.sql, kTextType)
                                     : make_output_text(std::move(value));
  if (may_exceed_length && context == CastContext::kExplicit) {
    return make_sql(target, "pg_truncate_text({}, {})", value.sql, target.max_length);
  }
  if (may_exceed_length || target.id == kName || target.id == kChar)
    return make_input(value, target);
  return {std::move(value.sql), target};
}

TypedSql call_cast_function(const TypedSql& value, const DataType& target) {
  const auto casts = find_builtin_functions("cast");
  const auto cast = std::ranges::find_if(casts, [&](const FunctionSignature& signature) {
    return signature.argument_types[0] == value.type && signature.result_type == target;
  });
  FENCELINE_ASSERT(cast != casts.end());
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

TypedSql convert(TypedSql value, const DataType& target, CastContext context) {
  const DataType source = value.type;
  if (source == target) return value;
  if (source.is_array && target.is_array) {
    return transform_elements(value, [&](TypedSql element) {
      return convert(std::move(element), get_element_type(target), context);
    });
  }
  if (is_string(target)) return convert_to_string(std::move(value), target, context);
  if (is_string(source)) return make_input(value, target);
  if (is_oid_alias(source))
    return make_duckdb_cast(fmt::format("pg_alias_oid({})", value.sql), target);
  if (value.literal && (target.id == kNumeric || (is_integer(source) && is_integer(target)))) {
    if (const auto parsed = parse_text(target, *value.literal, {}))
      return make_constant(target, *parsed);
  }
  if (source.id == kNumeric) return convert_numeric(value, target);
  if (target.id == kNumeric) {
    return convert(is_integer(source) ? coerce_to_numeric(std::move(value))
                                      : call_cast_function(value, kNumericType),
                   target, context);
  }
  if (source.id == kBigint && target.id == kOid) return make_input(make_output_text(value), target);
  const bool is_integral = is_integer(source) || source.id == kOid;
  if ((is_integral && target.id != kBoolean) || target.id == kDouble) {
    return make_duckdb_cast(value.sql, target);
  }
  return call_cast_function(value, target);
}

}  // namespace

TypedSql coerce(TypedSql value, const DataType& target, CastContext context) {
  if (is_null_literal(value)) return make_constant(target, Null());
  const std::uint32_t position = value.position;
  if (is_unknown(value.type)) value = assign_type(value, get_base_type(target));
  if (!can_cast(value.type, target, context)) {
    throw_error_at(position, ErrorCode::kCannotCoerce, "cannot cast type {} to {}",
                   get_base_type(value.type), get_base_type(target));
  }
  return convert(std::move(value), target, context);
}

TypedSql coerce_argument(TypedSql value, const DataType& target, std::string_view construct) {
  if (!can_cast(value.type, target, CastContext::kAssignment)) {
    throw_error_at(value.position, ErrorCode::kDatatypeMismatch,
                   "argument of {} must be type {}, not type {}", construct, target,
                   get_base_type(value.type));
  }
  return coerce(std::move(value), target, CastContext::kAssignment);
}

TypedSql coerce_to_numeric(TypedSql value, CastContext context) {
  if (is_null_literal(value)) return make_constant(make_decimal_type(1, 0), Null());
  if (is_unknown(value.type)) value = assign_type(value, kNumericType);
  if (has_id(value.type, kNumeric)) return value;
  if (!is_integer(value.type)) return coerce(std::move(value), kNumericType, context);
  if (value.literal) return make_numeric_constant(*value.literal);
  const int precision = value.type.id == kSmallint ? 5 : value.type.id == kInteger ? 10 : 19;
  return cast_decimal(value, make_decimal_type(precision, 0));
}

TypedSql resolve_unknown(TypedSql value) {
  if (!is_unknown(value.type)) return value;
  return value.parameter_type != nullptr ? assign_type(value, kTextType)
                                         : coerce(std::move(value), kTextType);
}

TypedSql make_output_text(TypedSql value) {
  value = resolve_unknown(std::move(value));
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

DataType choose_common_type(std::span<TypedSql> values, std::string_view construct) {
  std::vector<DataType> types = get_types(values);
  const std::optional<DataType> common = find_common_type(types);
  if (!common) {
    std::erase_if(types, is_unknown);
    const auto conflict = std::ranges::find_if(
        types, [&](const DataType& type) { return !find_common_type(std::array{types[0], type}); });
    throw_error(ErrorCode::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
                get_base_type(types[0]),
                get_base_type(conflict != types.end() ? *conflict : types.back()));
  }
  if (*common != kNumericType) {
    const bool are_identical =
        !types.empty() && std::ranges::count(types, types[0]) == std::ssize(types);
    return are_identical && !is_unknown(types[0]) ? types[0] : *common;
  }
  types.clear();
  for (TypedSql& value : values) {
    if (is_null_literal(value)) continue;
    value = coerce_to_numeric(std::move(value));
    types.push_back(value.type);
  }
  const bool have_one_scale =
      std::ranges::count(types, types[0].scale, &DataType::scale) == std::ssize(types);
  return have_one_scale ? find_common_decimal(types).value_or(kNumericType) : kNumericType;
}

DataType unify_types(std::span<TypedSql> values, std::string_view construct) {
  const std::int32_t type_modifier = find_common_type_modifier(values);
  const DataType type = choose_common_type(values, construct);
  for (TypedSql& value : values)
    value = with_type_modifier(coerce(std::move(value), type), type_modifier);
  return type;
}

}  // namespace fenceline::dialect
