#include "sql/dialect/printer/typed_sql.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "schema/pg_lsn.h"
#include "schema/text_format.h"
#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {
namespace {

using enum TypeId;

/// Whether DuckDB reads PostgreSQL's output `text` as the same value.
bool is_portable_text(const DataType& type, std::string_view text) {
  if (type.is_array || type.id == kInterval || type.id == kBytea || type.id == kPgLsn) return false;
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

std::vector<std::string> get_sql_list(std::span<const TypedSql> values) {
  std::vector<std::string> list;
  for (const TypedSql& value : values) list.push_back(value.sql);
  return list;
}

std::string quote_string(std::string_view text) {
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
}

TypedSql make_duckdb_cast(std::string_view sql, const DataType& type) {
  return make_sql(type, "CAST({} AS {})", sql, get_duckdb_type_name(type));
}

std::string format_enum_labels(const DataType& type) {
  const std::vector<std::string>& labels = type.enum_type->labels;
  return quote_string(join_array_text(std::vector<ArrayElement>(labels.begin(), labels.end())));
}

TypedSql make_input(const TypedSql& text, const DataType& type) {
  TypedSql result = make_sql(type, "pg_input({}, {})", text.sql, encode_type(type));
  if (text.type == kTextType) result.input_text = text.input_text;
  return result;
}

TypedSql make_constant(const DataType& type, const Value& value) {
  const ArrayElement text = is_null(value) ? ArrayElement() : format_text(type, value, {});
  const TypedSql literal{text ? quote_string(*text) : "NULL"};
  TypedSql constant = !text || is_portable_text(type, *text) ? make_duckdb_cast(literal.sql, type)
                                                             : make_input(literal, type);
  constant.input_text = text;
  if (is_string(type) || (!type.is_array && is_exact_number_type(type.id))) constant.literal = text;
  return constant;
}

TypedSql make_numeric_constant(std::string_view text) {
  const std::size_t point = text.find('.');
  const auto scale = static_cast<int>(point == text.npos ? 0 : text.size() - point - 1);
  const auto digit_count = static_cast<int>(std::ranges::count_if(text, absl::ascii_isdigit));
  const DataType type =
      digit_count <= kMaxNumericPrecision ? make_decimal_type(digit_count, scale) : kNumericType;
  TypedSql constant = make_duckdb_cast(quote_string(text), type);
  constant.input_text = constant.literal = std::string(text);
  return constant;
}

std::string make_minimum_check(const TypedSql& value, int minimum, const Error& error) {
  return fmt::format("pg_check_minimum({}, {}, {}, {}, {})", value.sql, minimum,
                     std::to_underlying(error.code), quote_string(error.message),
                     quote_string(encode_error_subject(error)));
}

DataType make_decimal_type(int precision, int scale) {
  return {kNumeric, static_cast<std::uint8_t>(precision), static_cast<std::uint8_t>(scale)};
}

}  // namespace fenceline::dialect
