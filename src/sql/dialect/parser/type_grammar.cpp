#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

std::int64_t parse_modifier(TokenStream& tokens) {
  const bool is_negative = tokens.accept("-");
  std::int32_t value = 0;
  if (tokens.peek().kind != TokenKind::kNumber || !absl::SimpleAtoi(tokens.peek().text, &value)) {
    tokens.throw_syntax_error();
  }
  tokens.take();
  return is_negative ? -value : value;
}

std::string parse_base_name(TokenStream& tokens) {
  static const absl::flat_hash_map<std::string_view, std::string_view> kKeywordTypes = {
      {"bigint", "int8"}, {"boolean", "bool"},    {"char", "bpchar"}, {"character", "bpchar"},
      {"dec", "numeric"}, {"decimal", "numeric"}, {"int", "int4"},    {"integer", "int4"},
      {"real", "float4"}, {"smallint", "int2"}};
  if (tokens.accept("pg_catalog", ".")) return tokens.take_label();
  if (tokens.accept("double", "precision")) return "float8";
  if (tokens.accept("character", "varying") || tokens.accept("char", "varying")) return "varchar";
  const bool is_keyword = tokens.peek().kind == TokenKind::kWord;
  std::string name = tokens.take_name();
  if (tokens.accept(".")) return name + "." + tokens.take_label();
  const auto keyword = kKeywordTypes.find(name);
  return is_keyword && keyword != kKeywordTypes.end() ? std::string(keyword->second) : name;
}

bool has_interval_field(const TokenStream& tokens) {
  return tokens.matches_any({"year", "month", "day", "hour", "minute", "second"});
}

TypeSyntax parse_element_type(TokenStream& tokens) {
  TypeSyntax type{parse_base_name(tokens)};
  if (tokens.accept("(")) {
    type.modifiers = tokens.parse_list(parse_modifier);
    tokens.expect(")");
  }
  if (type.name == "float")
    return {std::string(describe_type(get_or_throw(resolve_type(type)).id).internal_name)};
  if (type.name == "timestamp" || type.name == "time") {
    if (tokens.accept("with", "time", "zone")) type.name += "tz";
    tokens.accept("without", "time", "zone");
  }
  if (type.name == "interval" && has_interval_field(tokens)) {
    throw_unsupported("an interval type with fields", tokens.get_position());
  }
  return type;
}

/// Whether a type name and a string follow.
bool has_typed_literal(const TokenStream& tokens) {
  if (!tokens.has_name()) return false;
  std::size_t distance = tokens.matches("pg_catalog") && tokens.matches(".", 1) ? 3 : 1;
  if (tokens.matches_any({"precision", "varying"}, distance)) ++distance;
  if (tokens.matches("(", distance)) {
    do {
      distance += 2;
    } while (tokens.peek(distance - 1).kind == TokenKind::kNumber && tokens.matches(",", distance));
    if (!tokens.matches(")", distance++)) return false;
  }
  if (tokens.matches_any({"with", "without"}, distance) && tokens.matches("time", distance + 1)) {
    distance += 3;
  }
  return tokens.peek(distance).kind == TokenKind::kString;
}

/// Moves the field of INTERVAL '3' DAY into the string.
void apply_interval_field(TokenStream& tokens, std::string& text) {
  const std::uint32_t position = tokens.get_position();
  const std::string field = tokens.take().text;
  std::int64_t integer = 0;
  double fraction = 0;
  const bool is_number =
      absl::SimpleAtoi(text, &integer) || (field == "second" && absl::SimpleAtod(text, &fraction));
  if (!is_number || tokens.matches_any({"to", "("})) {
    throw_unsupported("an interval field with anything but one number", position);
  }
  text += " " + field;
}

}  // namespace

TypeSyntax parse_type_name(TokenStream& tokens) {
  TypeSyntax type = parse_element_type(tokens);
  type.is_array = tokens.accept("array");
  while (tokens.accept("[")) {
    if (tokens.peek().kind == TokenKind::kNumber) tokens.take();
    tokens.expect("]");
    type.is_array = true;
  }
  return type;
}

std::optional<Expression> parse_typed_literal(TokenStream& tokens) {
  if (!has_typed_literal(tokens)) return std::nullopt;
  TypeSyntax type = parse_element_type(tokens);
  const std::uint32_t position = tokens.get_position();
  if (tokens.peek().kind != TokenKind::kString) tokens.throw_syntax_error();
  std::string text = tokens.take().text;
  if (type.name == "interval" && has_interval_field(tokens)) apply_interval_field(tokens, text);
  return make_cast(make_expression(ExpressionKind::kString, position, std::move(text)),
                   std::move(type), position);
}

}  // namespace fenceline::dialect
