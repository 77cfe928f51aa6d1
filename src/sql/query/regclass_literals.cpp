#include "sql/query/regclass_literals.h"

namespace fenceline {
namespace {

/// Consumes the name of that type, or nothing.
bool accept_regclass(TokenCursor& cursor) {
  const Token* const first = cursor.position;
  std::optional<std::string> name = cursor.consume_identifier();
  if (name == "pg_catalog" && cursor.accept(".")) name = cursor.consume_identifier();
  if (name != "regclass") cursor.position = first;
  return name == "regclass";
}

bool accept_cast_operator(TokenCursor& cursor) {
  return cursor.accept("::") || cursor.accept("as");
}

}  // namespace

std::optional<std::string> consume_regclass_literal(TokenCursor& cursor) {
  std::size_t depth = 0;
  while (cursor.accept("(") || cursor.accept("cast", "(")) ++depth;
  accept_regclass(cursor);
  std::optional<std::string> name = cursor.consume_string();
  while (name) {
    if (accept_cast_operator(cursor)) {
      if (!accept_regclass(cursor)) return std::nullopt;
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
  const std::vector<Token> tokens = read_tokens(text).value_or(std::vector<Token>());
  std::size_t count = 0;
  for (TokenCursor cursor(text, tokens); cursor.position != cursor.end;) {
    const Token* const first = cursor.position;
    const bool is_typed = accept_regclass(cursor);
    if (!cursor.consume_string()) {
      cursor.position = first + 1;
      continue;
    }
    // The parentheses of a call belong to no literal.
    for (const Token* open = first; open != tokens.data() && open[-1].is_symbol("("); --open) {
      const bool is_call = open - 1 != tokens.data() &&
                           TokenCursor(text, std::span(open - 2, cursor.end)).has_identifier();
      if (is_call || !cursor.accept(")")) break;
    }
    if (is_typed || (accept_cast_operator(cursor) && accept_regclass(cursor))) ++count;
  }
  return count;
}

}  // namespace fenceline
