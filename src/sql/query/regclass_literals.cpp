#include "sql/query/regclass_literals.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

namespace fenceline {
namespace {

constexpr auto kRelationFunctions = std::to_array<std::string_view>(
    {"pg_relation_size", "pg_table_size", "pg_total_relation_size"});

/// Consumes the name of the built-in type `type_name`, or nothing.
bool accept_type(TokenCursor& cursor, std::string_view type_name) {
  const Token* const first = cursor.position;
  std::optional<std::string> name = cursor.consume_identifier();
  if (name == "pg_catalog" && cursor.accept(".")) name = cursor.consume_identifier();
  if (name != type_name) cursor.position = first;
  return name == type_name;
}

std::optional<NameLiteral> consume_name_literal(TokenCursor& cursor) {
  const Token* const first = cursor.position;
  std::optional<std::string> value = cursor.consume_string();
  if (!value) return std::nullopt;
  return NameLiteral{*std::move(value), {first->text.begin(), cursor.position[-1].text.end()}};
}

bool accept_cast_operator(TokenCursor& cursor) {
  return cursor.accept("::") || cursor.accept("as");
}

std::vector<NameLiteral> list_cast_literals(std::string_view text, std::string_view type_name) {
  const std::vector<Token> tokens = read_tokens(text).value_or(std::vector<Token>());
  std::vector<NameLiteral> literals;
  for (TokenCursor cursor(text, tokens); cursor.position != cursor.end;) {
    const Token* const first = cursor.position;
    const bool is_typed = accept_type(cursor, type_name);
    std::optional<NameLiteral> literal = consume_name_literal(cursor);
    if (!literal) {
      cursor.position = first + 1;
      continue;
    }
    // The parentheses of a call belong to no literal.
    for (const Token* open = first; open != tokens.data() && open[-1].is_symbol("("); --open) {
      const bool is_call = open - 1 != tokens.data() &&
                           TokenCursor(text, std::span(open - 2, cursor.end)).has_identifier();
      if (is_call || !cursor.accept(")")) break;
    }
    if (is_typed || (accept_cast_operator(cursor) && accept_type(cursor, type_name)))
      literals.push_back(*std::move(literal));
  }
  return literals;
}

}  // namespace

std::optional<std::string> consume_regclass_literal(TokenCursor& cursor) {
  std::size_t depth = 0;
  while (cursor.accept("(") || cursor.accept("cast", "(")) ++depth;
  accept_type(cursor, "regclass");
  std::optional<std::string> name = cursor.consume_string();
  while (name) {
    if (accept_cast_operator(cursor)) {
      if (!accept_type(cursor, "regclass")) return std::nullopt;
    } else if (depth == 0) {
      break;
    } else if (cursor.accept(")")) {
      --depth;
    } else {
      return std::nullopt;
    }
  }
  return name;
}

std::size_t count_regclass_literals(std::string_view text) {
  return list_cast_literals(text, "regclass").size();
}

std::vector<NameLiteral> list_relation_arguments(std::string_view text) {
  const std::vector<Token> tokens = read_tokens(text).value_or(std::vector<Token>());
  std::vector<NameLiteral> literals;
  for (const Token& token : tokens) {
    TokenCursor cursor(text, tokens);
    cursor.position = &token;
    const std::optional<std::string> function = cursor.consume_identifier();
    if (!function || !std::ranges::contains(kRelationFunctions, *function)) continue;
    std::size_t depth = 0;
    while (cursor.accept("(")) ++depth;
    std::optional<NameLiteral> literal = depth > 0 ? consume_name_literal(cursor) : std::nullopt;
    while (depth > 0 && cursor.accept(")")) --depth;
    if (literal && depth == 0) literals.push_back(*std::move(literal));
  }
  return literals;
}

std::vector<NameLiteral> list_regtype_literals(std::string_view text) {
  return list_cast_literals(text, "regtype");
}

std::optional<TypeSyntax> parse_type_literal(const NameLiteral& literal) {
  const std::vector<Token> tokens = read_tokens(literal.value).value_or(std::vector<Token>());
  TokenCursor cursor(literal.value, tokens);
  std::optional<TypeSyntax> syntax = cursor.consume_type_syntax();
  return cursor.finish(syntax.has_value()) ? syntax : std::nullopt;
}

std::string quote_name_literal(std::string_view name) {
  return fmt::format("'{}'", absl::StrReplaceAll(name, {{"'", "''"}}));
}

std::string replace_name_literals(
    std::string_view text, std::span<const NameLiteral> literals,
    absl::FunctionRef<std::optional<std::string>(const NameLiteral&)> replace) {
  std::string result;
  const char* copied_end = text.begin();
  for (const NameLiteral& literal : literals) {
    const std::optional<std::string> value = replace(literal);
    if (!value) continue;
    result.append(std::exchange(copied_end, literal.text.end()), literal.text.begin());
    result += quote_name_literal(*value);
  }
  return result.append(copied_end, text.end());
}

}  // namespace fenceline
