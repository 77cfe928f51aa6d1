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
#include "sql/dialect/binder/type_rules.h"
#include "sql/dialect/duckdb_type_names.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {

struct ScaledDecimal;
struct DecimalQuotient;

/// A printed expression. A numeric with a precision is a DuckDB DECIMAL, and is called a decimal
/// here; every value of it shows the same scale in PostgreSQL. Any other numeric is text.
struct TypedSql {
  /// A DuckDB expression of type `to_duckdb_type(type)` that needs no parentheses as an operand.
  std::string sql;
  /// That of the bound expression, except that an unconstrained numeric may have become a decimal.
  DataType type;
  /// These two are set for the result of `print_expression`, and kept by `convert`.
  bool is_constant = false;
  bool is_volatile = false;
  /// The text of a constant number or string.
  std::optional<std::string> literal;
  /// For some constants, the text that the input function of `type` reads as this value.
  std::optional<ArrayElement> input_text;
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

inline bool is_null_constant(const TypedSql& value) {
  return value.input_text && !*value.input_text;
}

/// Replaces {0}, {1}, ... in `sql_template`.
TypedSql expand_template(const DataType& type, std::string_view sql_template,
                         std::span<const TypedSql> arguments);

std::vector<std::string> get_sql_list(std::span<const TypedSql> values);
std::string quote_string(std::string_view text);
/// Uses DuckDB's cast, which must agree with PostgreSQL's for these types. A call of one of
/// DuckDB's DECIMAL or list functions also needs it: with a constant NULL argument, its result has
/// no type.
TypedSql make_duckdb_cast(std::string_view sql, const DataType& type);
/// Returns the labels of the enum `type`, as the enum functions take them.
std::string format_enum_labels(const DataType& type);
/// Reads `text` with the input function of `type`.
TypedSql make_input(const TypedSql& text, const DataType& type);
TypedSql make_constant(const DataType& type, const Value& value);
/// Makes a decimal if the value of the output text `text` fits one.
TypedSql make_numeric_constant(std::string_view text);
/// Returns a BIGINT expression that throws `error` if `value` is less than `minimum`.
std::string make_minimum_check(const TypedSql& value, int minimum, const Error& error);

/// Returns `build(value)`, which may repeat its argument, with `value` evaluated only once.
template <typename Build>
TypedSql evaluate_once(TypedSql value, Build build) {
  if (!value.is_volatile) return build(std::move(value));
  // Nested calls have different operands, which need different names.
  const std::string name = fmt::format("operand{}", std::hash<std::string>()(value.sql));
  const TypedSql result = build(TypedSql{name, value.type});
  return {.sql = make_duckdb_cast(fmt::format("list_transform([{}], lambda {}: {})[1]", value.sql,
                                              name, result.sql),
                                  result.type)
                     .sql,
          .type = result.type,
          .is_volatile = true};
}

DataType make_decimal_type(int precision, int scale);
inline bool is_decimal(const DataType& type) { return type.precision != 0 && !type.is_array; }

}  // namespace fenceline::dialect
