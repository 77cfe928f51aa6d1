#include "sql/dialect/printer/decimal_arithmetic.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "sql/dialect/functions/function_catalog.h"
#include "sql/dialect/printer/conversion.h"

namespace fenceline::dialect {
namespace {

/// A ScaledDecimal repeats its operands, so nesting doubles its length.
constexpr std::size_t kMaxScaledDecimalLength = 8192;

/// A product whose type would exceed 38 digits remains a decimal if its scale and integer digits
/// are within these bounds. It is then an error if a value does exceed 38 digits.
constexpr int kMaxCheckedProductScale = 14;
constexpr int kMaxCheckedProductDigits = 40;

int get_integer_digits(const DataType& type) { return type.precision - type.scale; }

TypedSql rescale(const TypedSql& value, const DataType& target, RoundingMode mode) {
  return make_sql(target, "pg_decimal_rescale({}, {}, {})", value.sql, std::to_underlying(mode),
                  encode_type(target));
}

std::optional<DataType> find_result_type(std::string_view name, const DataType& left,
                                         const DataType& right) {
  const int integer_digits = std::max(get_integer_digits(left), get_integer_digits(right));
  const bool is_product = name == "*";
  const int scale = is_product ? left.scale + right.scale : std::max(left.scale, right.scale);
  const int precision = is_product ? left.precision + right.precision : integer_digits + scale + 1;
  const bool is_checked = is_product && scale <= kMaxCheckedProductScale &&
                          precision - scale <= kMaxCheckedProductDigits;
  if (precision > kMaxNumericPrecision && !is_checked) return std::nullopt;
  return make_decimal_type(std::min(precision, kMaxNumericPrecision), scale);
}

std::optional<TypedSql> print_binary(std::string_view name, const TypedSql& left,
                                     const TypedSql& right) {
  const TypedSql& left_decimal = get_fastest_form(left);
  const TypedSql& right_decimal = get_fastest_form(right);
  if (!is_decimal(right_decimal.type)) return std::nullopt;
  const std::optional<DataType> type =
      find_result_type(name, left_decimal.type, right_decimal.type);
  if (!type) return std::nullopt;
  // Beyond 18 digits, DuckDB's operators keep 64 bits and overflow.
  TypedSql result =
      type->precision <= kMaxIntegerPrecision
          ? make_duckdb_cast(fmt::format("{} {} {}", left_decimal.sql, name, right_decimal.sql),
                             *type)
          : make_sql(*type, "pg_decimal_{}({}, {}, {})",
                     name == "*"   ? "multiply"
                     : name == "+" ? "add"
                                   : "subtract",
                     left_decimal.sql, right_decimal.sql, encode_type(*type));
  if (!left.scaled_decimal && !right.scaled_decimal) return result;
  if (name == "*") {
    return make_scaled_decimal(result,
                               fmt::format("({} + {})", get_scale_sql(left), get_scale_sql(right)));
  }
  const auto sets_scale = [&](const TypedSql& operand) {
    return is_decimal(operand.type) && operand.type.scale == type->scale;
  };
  if (sets_scale(left) || sets_scale(right)) return result;
  return make_scaled_decimal(
      result, fmt::format("greatest({}, {})", get_scale_sql(left), get_scale_sql(right)));
}

/// Returns the decimal that holds the rounding of a number with `integer_digits` to the scale in
/// `arguments`, if that is a literal.
std::optional<DataType> find_rounded_type(std::span<const TypedSql> arguments, int integer_digits) {
  int scale = 0;
  const bool is_known =
      arguments.size() == 1 || absl::SimpleAtoi(arguments[1].literal.value_or(""), &scale);
  if (!is_known || scale < 0 || scale > kMaxNumericPrecision - integer_digits) return std::nullopt;
  return make_decimal_type(std::max(integer_digits + scale, 1), scale);
}

std::optional<TypedSql> print_rounding(std::span<const TypedSql> arguments, RoundingMode mode) {
  const TypedSql& value = get_fastest_form(arguments[0]);
  return find_rounded_type(arguments, get_integer_digits(value.type))
      .transform([&](const DataType& type) {
        return type.scale <= value.type.scale ? round_decimal(value, type.scale, mode)
                                              : cast_decimal(value, type);
      });
}

std::optional<TypedSql> round_quotient(std::span<const TypedSql> arguments) {
  const DecimalQuotient& quotient = *arguments[0].quotient;
  const int integer_digits =
      get_integer_digits(quotient.dividend.type) + quotient.divisor.type.scale + 1;
  return find_rounded_type(arguments, integer_digits).transform([&](const DataType& type) {
    return cast_quotient(quotient, type);
  });
}

TypedSql divide_decimals(const TypedSql& dividend, const TypedSql& divisor) {
  TypedSql result = cast_quotient({dividend, divisor}, kNumericType);
  result.quotient = std::make_shared<DecimalQuotient>(dividend, divisor);
  return result;
}

}  // namespace

const TypedSql& get_fastest_form(const TypedSql& value) {
  return value.scaled_decimal ? value.scaled_decimal->decimal : value;
}

std::string get_scale_sql(const TypedSql& value) {
  if (value.literal) return std::to_string(value.type.scale);
  return fmt::format(
      "CASE WHEN {} IS NOT NULL THEN {} END", get_fastest_form(value).sql,
      value.scaled_decimal ? value.scaled_decimal->scale_sql : std::to_string(value.type.scale));
}

TypedSql make_scaled_decimal(TypedSql decimal, std::string scale_sql) {
  TypedSql result = make_sql(kNumericType, "pg_shorten_fraction({}, {})",
                             make_output_text(decimal).sql, scale_sql);
  if (result.sql.size() <= kMaxScaledDecimalLength) {
    result.scaled_decimal =
        std::make_shared<ScaledDecimal>(std::move(decimal), std::move(scale_sql));
  }
  return result;
}

std::optional<DataType> find_common_decimal(std::span<const DataType> types) {
  int integer_digits = 0;
  int scale = 0;
  for (const DataType& type : types) {
    if (!is_decimal(type)) return std::nullopt;
    integer_digits = std::max(integer_digits, get_integer_digits(type));
    scale = std::max<int>(scale, type.scale);
  }
  if (integer_digits + scale > kMaxNumericPrecision) return std::nullopt;
  return make_decimal_type(integer_digits + scale, scale);
}

TypedSql cast_decimal(const TypedSql& value, const DataType& target) {
  if (value.type == target) return value;
  // DuckDB derives statistics and moves filters through its own casts, but they are slow on 128
  // bits.
  const bool is_lossless =
      is_integer(value.type) || (target.scale >= value.type.scale &&
                                 get_integer_digits(target) >= get_integer_digits(value.type));
  if (is_lossless && target.precision <= kMaxIntegerPrecision)
    return make_duckdb_cast(value.sql, target);
  return rescale(value, target, RoundingMode::kHalfAwayFromZero);
}

TypedSql round_decimal(const TypedSql& value, int scale, RoundingMode mode) {
  if (scale == value.type.scale) return {value.sql, value.type};
  return rescale(value, make_decimal_type(get_integer_digits(value.type) + scale + 1, scale), mode);
}

TypedSql cast_quotient(const DecimalQuotient& quotient, const DataType& target) {
  return make_sql(target, "pg_decimal_divide({}, {}, {})", quotient.dividend.sql,
                  quotient.divisor.sql, encode_type(target));
}

std::optional<TypedSql> print_decimal_call(std::string_view name,
                                           std::span<const TypedSql> arguments) {
  const TypedSql& value = get_fastest_form(arguments[0]);
  if (name == "round" && value.quotient) return round_quotient(arguments);
  if (!is_decimal(value.type)) return std::nullopt;
  if (name == "/" && is_decimal(arguments[0].type) && is_decimal(arguments[1].type))
    return divide_decimals(value, arguments[1]);
  if (name == "round") return print_rounding(arguments, RoundingMode::kHalfAwayFromZero);
  if (name == "trunc") return print_rounding(arguments, RoundingMode::kTowardZero);
  if (name == "floor") return print_rounding(arguments, RoundingMode::kFloor);
  if (name == "ceil" || name == "ceiling") return print_rounding(arguments, RoundingMode::kCeiling);
  if (arguments.size() == 2 && (name == "+" || name == "-" || name == "*")) {
    return print_binary(name, arguments[0], arguments[1]);
  }
  if (name != "-" && name != "abs") return std::nullopt;
  TypedSql result = make_duckdb_cast(fmt::format("{}({})", name, value.sql), value.type);
  if (!arguments[0].scaled_decimal) return result;
  return make_scaled_decimal(std::move(result), arguments[0].scaled_decimal->scale_sql);
}

}  // namespace fenceline::dialect
