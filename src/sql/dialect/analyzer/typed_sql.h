#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "schema/array_text.h"
#include "schema/data_type.h"
#include "schema/value.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {

inline constexpr DataType kBooleanType{TypeId::kBoolean};
inline constexpr DataType kIntegerType{TypeId::kInteger};
inline constexpr DataType kBigintType{TypeId::kBigint};
inline constexpr DataType kDoubleType{TypeId::kDouble};
inline constexpr DataType kNumericType{TypeId::kNumeric};
inline constexpr DataType kTextType{TypeId::kText};

struct ScaledDecimal;
struct DecimalQuotient;

/// A translated expression. A numeric with a precision is a DuckDB DECIMAL, and is called a decimal
/// here; every value of it shows the same scale in PostgreSQL. Any other numeric is text.
struct TypedSql {
  /// A DuckDB expression of type `to_duckdb_type(type)` that needs no parentheses as an operand.
  std::string sql;
  /// kUnknown for NULL, a string literal or a parameter whose type is not yet inferred.
  DataType type;
  std::uint32_t position = 0;
  /// Whether the expression has the same value for every row. Only selects among equivalent plans.
  bool is_constant = false;
  /// PostgreSQL's modifier of the expression, which comes from a table's column or a cast.
  std::int32_t type_modifier = -1;
  /// The text of a string or number literal.
  std::optional<std::string> literal;
  /// For some constants, the text that the input function of `type` reads as this value.
  std::optional<ArrayElement> input_text;
  /// For a parameter of type kUnknown, where its inferred type is recorded.
  DataType* parameter_type = nullptr;
  /// A faster form of an unconstrained numeric, if it has one.
  std::shared_ptr<const ScaledDecimal> scaled_decimal;
  /// The operands of a division of decimals, which is faster if its result is rounded at once.
  std::shared_ptr<const DecimalQuotient> quotient;
};

/// A numeric whose scale varies by row up to that of a decimal, such as `coalesce(amount, 0)`.
struct ScaledDecimal {
  TypedSql decimal;
  /// An INTEGER expression.
  std::string scale_sql;
};

struct DecimalQuotient {
  TypedSql dividend;
  TypedSql divisor;
};

inline constexpr std::size_t kMaxSqlLength = std::size_t{64} << 20;

/// Throws kStatementTooComplex if generated SQL of `length` bytes exceeds `limit` or kMaxSqlLength.
void check_sql_length(std::size_t length, std::size_t limit = kMaxSqlLength);

template <typename... Arguments>
TypedSql make_sql(const DataType& type, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  TypedSql result{fmt::format(format, std::forward<Arguments>(arguments)...), type};
  check_sql_length(result.sql.size());
  return result;
}

inline TypedSql with_type_modifier(TypedSql value, std::int32_t type_modifier) {
  value.type_modifier = type_modifier;
  return value;
}

/// Replaces {0}, {1}, ... in `sql_template`.
TypedSql expand_template(const DataType& type, std::string_view sql_template,
                         std::span<const TypedSql> arguments);

std::vector<std::string> get_sql_list(std::span<const TypedSql> values);
std::string quote_string(std::string_view text);
std::string get_duckdb_type_name(const DataType& type);
/// Uses DuckDB's cast, which must agree with PostgreSQL's for these types. A call of one of
/// DuckDB's DECIMAL or list functions also needs it: with a constant NULL argument, its result has
/// no type.
TypedSql make_duckdb_cast(std::string_view sql, const DataType& type);
/// Reads `text` with the input function of `type`.
TypedSql make_input(const TypedSql& text, const DataType& type);
TypedSql make_constant(const DataType& type, const Value& value);
/// Gives the number literal `text` the first of integer, bigint and numeric that holds it.
TypedSql make_number_constant(std::string_view text);
/// Makes a decimal if the value fits one.
TypedSql make_numeric_constant(std::string_view text);
/// Returns a BIGINT expression that throws `error` if `value` is less than `minimum`.
std::string make_minimum_check(const TypedSql& value, int minimum, const Error& error);

/// Whether two evaluations of `sql` for one row may differ.
bool is_volatile(std::string_view sql);

/// Returns `build(value)`, which may repeat its argument, with `value` evaluated only once.
template <typename Build>
TypedSql evaluate_once(TypedSql value, Build build) {
  if (!is_volatile(value.sql)) return build(std::move(value));
  // Nested calls have different operands, which need different names.
  const std::string name = fmt::format("operand{}", std::hash<std::string>()(value.sql));
  const TypedSql result = build(TypedSql{name, value.type});
  return make_duckdb_cast(
      fmt::format("list_transform([{}], lambda {}: {})[1]", value.sql, name, result.sql),
      result.type);
}

/// Removes the precision, scale and length.
DataType get_base_type(const DataType& type);
DataType get_array_type(DataType type);
DataType make_decimal_type(int precision, int scale);

inline bool has_id(const DataType& type, TypeId id) { return type.id == id && !type.is_array; }
inline bool is_unknown(const DataType& type) { return has_id(type, TypeId::kUnknown); }
inline bool is_decimal(const DataType& type) { return type.precision != 0 && !type.is_array; }
inline bool is_vector(const DataType& type) {
  return has_id(type, TypeId::kInt2Vector) || has_id(type, TypeId::kOidVector);
}
/// Returns the modifier that all `values` share, which a choice among them keeps, or else -1.
std::int32_t find_common_type_modifier(std::span<const TypedSql> values);
bool is_integer(const DataType& type);
bool is_string(const DataType& type);

}  // namespace fenceline::dialect
