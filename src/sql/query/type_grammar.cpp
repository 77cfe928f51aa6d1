#include <array>
#include <utility>
#include <vector>

#include "sql/query/token_cursor.h"

namespace fenceline {
namespace {

constexpr std::int64_t kMaxRealPrecision = 24;
constexpr std::int64_t kMaxDoublePrecision = 53;

/// The keywords that stand for a type of another name, unless they are quoted.
constexpr auto kTypeKeywords = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"bigint", "int8"},
    {"boolean", "bool"},
    {"char", "bpchar"},
    {"character", "bpchar"},
    {"dec", "numeric"},
    {"decimal", "numeric"},
    {"int", "int4"},
    {"integer", "int4"},
    {"real", "float4"},
    {"smallint", "int2"},
});

std::optional<TableName> consume_base_name(TokenCursor& cursor) {
  if (cursor.accept("double", "precision")) return TableName{"", "float8"};
  if (cursor.accept("character", "varying") || cursor.accept("char", "varying"))
    return TableName{"", "varchar"};
  for (const auto& [keyword, name] : kTypeKeywords) {
    if (cursor.accept(keyword)) return TableName{"", std::string(name)};
  }
  std::optional<std::string> name = cursor.consume_identifier();
  if (!name) return std::nullopt;
  if (!cursor.accept(".")) return TableName{"", *std::move(name)};
  return cursor.consume_label().transform(
      [&](const std::string& label) { return TableName{*name, label}; });
}

std::optional<std::vector<std::int64_t>> consume_modifiers(TokenCursor& cursor) {
  std::vector<std::int64_t> modifiers;
  if (!cursor.accept("(")) return modifiers;
  do {
    const std::optional<std::int64_t> modifier = cursor.consume_integer();
    if (!modifier || !std::in_range<std::int32_t>(*modifier)) return std::nullopt;
    modifiers.push_back(*modifier);
  } while (cursor.accept(","));
  if (!cursor.accept(")")) return std::nullopt;
  return modifiers;
}

/// Returns the name of the type that FLOAT with `modifiers` stands for.
Result<std::string> get_float_name(std::span<const std::int64_t> modifiers) {
  const std::int64_t precision = modifiers.empty() ? kMaxDoublePrecision : modifiers[0];
  if (modifiers.size() > 1 || precision < 1 || precision > kMaxDoublePrecision) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "precision for type float must be one number between 1 and {}",
                      kMaxDoublePrecision);
  }
  return precision <= kMaxRealPrecision ? "float4" : "float8";
}

}  // namespace

bool TokenCursor::has_interval_field() const {
  return matches_any({"year", "month", "day", "hour", "minute", "second"});
}

std::optional<TypeSyntax> TokenCursor::consume_type_syntax() {
  const Token& first_token = peek();
  std::optional<TableName> name = consume_base_name(*this);
  if (!name) return std::nullopt;
  const std::string_view name_text(first_token.text.begin(), position[-1].text.end());
  std::optional<std::vector<std::int64_t>> modifiers = consume_modifiers(*this);
  if (!modifiers) return std::nullopt;
  TypeSyntax type{std::move(name->name),
                  *std::move(modifiers),
                  false,
                  std::move(name->schema),
                  static_cast<std::size_t>(name_text.begin() - sql_.begin()),
                  name_text.size()};
  if (type.name == "float") {
    Result<std::string> float_name = get_float_name(type.modifiers);
    if (!float_name) return fail(std::move(float_name).error(), first_token);
    type = {*std::move(float_name)};
  } else if (type.name == "bpchar" && type.modifiers.empty()) {
    if (first_token.is_keyword("char") || first_token.is_keyword("character")) type.modifiers = {1};
  } else if (type.name == "timestamp" || type.name == "time") {
    if (!accept("without", "time", "zone") && accept("with", "time", "zone")) type.name += "tz";
  } else if (type.name == "interval" && has_interval_field()) {
    ++position;
    return fail_as_unsupported("an interval type with fields");
  }
  type.is_array = accept("array");
  while (accept("[")) {
    accept_kind(TokenKind::kNumber);
    if (!accept("]")) return std::nullopt;
    type.is_array = true;
  }
  return type;
}

std::optional<DataType> TokenCursor::consume_data_type() {
  const Token& first_token = peek();
  const std::optional<TypeSyntax> syntax = consume_type_syntax();
  if (!syntax) return std::nullopt;
  Result<DataType> type = resolve_type(*syntax);
  if (!type) return fail(std::move(type).error(), first_token);
  return *type;
}

}  // namespace fenceline
