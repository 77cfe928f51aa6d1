#include "sql/dialect/analyzer/typed_sql.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

#include "schema/number_text.h"
#include "schema/text_format.h"
#include "sql/dialect/duckdb_conversion.h"
#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

/// Whether DuckDB reads PostgreSQL's output `text` as the same value.
bool is_portable_text(const DataType& type, std::string_view text) {
  if (type.is_array || type.id == kInterval || type.id == kBytea) return false;
  const bool has_year = type.id == kDate || type.id == kTimestamp;
  return has_year ? text[4] == '-' && !text.ends_with("BC") : type.id != kTimestampTz;
}

}  // namespace

void check_sql_length(std::size_t length, std::size_t limit) {
  limit = std::min(limit, kMaxSqlLength);
  if (length <= limit) return;
  throw_error(ErrorCode::kStatementTooComplex, "statement expands to more than {} bytes", limit);
}

TypedSql expand_template(const DataType& type, std::string_view sql_template,
                         std::span<const TypedSql> arguments) {
  std::vector<std::pair<std::string, std::string_view>> replacements;
  for (const TypedSql& argument : arguments) {
    replacements.emplace_back(fmt::format("{{{}}}", replacements.size()), argument.sql);
  }
  return make_sql(type, "{}", absl::StrReplaceAll(sql_template, replacements));
}

bool is_volatile(std::string_view sql) {
  constexpr std::array kCalls = {"(random())", "(uuidv4())", "(uuidv7())", "(pg_clock_timestamp_"};
  return std::ranges::any_of(kCalls, [&](const char* call) { return sql.contains(call); });
}

std::vector<std::string> get_sql_list(std::span<const TypedSql> values) {
  std::vector<std::string> list;
  for (const TypedSql& value : values) list.push_back(value.sql);
  return list;
}

std::string quote_string(std::string_view text) {
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
}

std::string get_duckdb_type_name(const DataType& type) { return to_duckdb_type(type).ToString(); }

TypedSql make_duckdb_cast(std::string_view sql, const DataType& type) {
  return make_sql(type, "CAST({} AS {})", sql, get_duckdb_type_name(type));
}

TypedSql make_input(const TypedSql& text, const DataType& type) {
  TypedSql result = make_sql(type, "pg_input({}, {})", text.sql, encode_type(type));
  if (is_unknown(text.type) || text.type == kTextType) result.input_text = text.input_text;
  return result;
}

TypedSql make_constant(const DataType& type, const Value& value) {
  const ArrayElement text = is_null(value) ? ArrayElement() : format_text(type, value, {});
  const TypedSql literal{text ? quote_string(*text) : "NULL"};
  TypedSql constant = !text || is_portable_text(type, *text) ? make_duckdb_cast(literal.sql, type)
                                                             : make_input(literal, type);
  constant.input_text = text;
  return constant;
}

TypedSql make_number_constant(std::string_view text) {
  const Result<std::int64_t> integer = parse_integer(kBigint, text);
  if (!integer) return make_numeric_constant(text);
  TypedSql constant =
      make_constant(std::in_range<std::int32_t>(*integer) ? kIntegerType : kBigintType, *integer);
  constant.literal = std::to_string(*integer);
  return constant;
}

TypedSql make_numeric_constant(std::string_view text) {
  std::string normalized = get_or_throw(normalize_numeric_text(text));
  const std::size_t point = normalized.find('.');
  const auto scale = static_cast<int>(point == text.npos ? 0 : normalized.size() - point - 1);
  const auto digit_count = static_cast<int>(std::ranges::count_if(normalized, absl::ascii_isdigit));
  const DataType type =
      digit_count <= kMaxNumericPrecision ? make_decimal_type(digit_count, scale) : kNumericType;
  TypedSql constant = make_duckdb_cast(quote_string(normalized), type);
  constant.input_text = constant.literal = std::move(normalized);
  return constant;
}

std::string make_minimum_check(const TypedSql& value, int minimum, const Error& error) {
  return fmt::format("pg_check_minimum({}, {}, {}, {})", value.sql, minimum,
                     std::to_underlying(error.code), quote_string(error.message));
}

DataType get_base_type(const DataType& type) { return {.id = type.id, .is_array = type.is_array}; }

DataType get_array_type(DataType type) {
  if (std::exchange(type.is_array, true)) throw_unsupported("a multidimensional array");
  return type;
}

DataType make_decimal_type(int precision, int scale) {
  return {kNumeric, static_cast<std::uint8_t>(precision), static_cast<std::uint8_t>(scale)};
}

std::int32_t find_common_type_modifier(std::span<const TypedSql> values) {
  const bool is_common = !values.empty() && std::ranges::all_of(values, [&](const TypedSql& value) {
    return value.type_modifier == values[0].type_modifier && value.type.id == values[0].type.id;
  });
  return is_common ? values[0].type_modifier : -1;
}

bool is_integer(const DataType& type) { return !type.is_array && is_integer_type(type.id); }

bool is_string(const DataType& type) {
  return has_id(type, kText) || has_id(type, kVarchar) || has_id(type, kName) ||
         has_id(type, kBpchar) || has_id(type, kChar);
}

}  // namespace fenceline::dialect
