#include "sql/query/value_columns.h"

#include <algorithm>
#include <map>

#include "sql/query/token_cursor.h"

namespace fenceline {
namespace {

/// Returns an empty string for a token that is no name.
std::string decode_name(const Token& token) {
  const bool is_name = token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedIdentifier;
  return is_name ? decode_identifier(token) : "";
}

/// Returns the first token of each item of a FROM clause.
std::vector<const Token*> list_from_items(std::string_view query, std::span<const Token> tokens) {
  enum class Clause { kNone, kSelect, kFrom };
  std::vector<const Token*> items;
  // One for each open parenthesis or bracket.
  std::vector<Clause> clauses{Clause::kNone};
  bool expects_item = false;
  for (TokenCursor cursor(query, tokens); cursor.position != cursor.end; ++cursor.position) {
    const bool is_item = std::exchange(expects_item, false);
    if (is_item) items.push_back(cursor.position);
    if (cursor.matches_any({"(", "["})) {
      clauses.push_back(is_item ? Clause::kFrom : Clause::kNone);
      expects_item = is_item;
    } else if (cursor.matches_any({")", "]"})) {
      if (clauses.size() > 1) clauses.pop_back();
    } else if (cursor.matches_any({".", "as"}) && !decode_name(cursor.peek(1)).empty()) {
      ++cursor.position;
    } else if (cursor.matches("distinct") && cursor.matches("from", 1)) {
      ++cursor.position;
    } else if (is_item && cursor.matches("with")) {
      clauses.back() = Clause::kNone;
    } else if (cursor.matches("select")) {
      clauses.back() = Clause::kSelect;
    } else if (clauses.back() == Clause::kSelect && cursor.matches("from")) {
      clauses.back() = Clause::kFrom;
      expects_item = true;
    } else if (clauses.back() == Clause::kFrom) {
      expects_item = cursor.matches_any({",", "join", "lateral"});
      if (cursor.matches_any({"group", "order", "window"})) clauses.back() = Clause::kNone;
    }
  }
  return items;
}

}  // namespace

std::string add_former_column_aliases(std::string_view query) {
  const std::vector<Token> tokens = read_tokens(query).value_or(std::vector<Token>());
  // By offset.
  std::map<std::size_t, std::string, std::greater<>> insertions;
  TokenCursor cursor(query, tokens);
  for (const Token* item : list_from_items(query, tokens)) {
    cursor.position = item;
    cursor.accept("pg_catalog", ".");
    const Token& function = cursor.peek();
    if (!decode_name(function).contains("_array_elements") || !cursor.matches("(", 1)) continue;
    ++cursor.position;
    for (int depth = 0; cursor.position != cursor.end;) {
      depth += int{cursor.matches("(")} - int{cursor.matches(")")};
      ++cursor.position;
      if (depth == 0) break;
    }
    cursor.accept("with", "ordinality");
    const bool has_alias = cursor.accept("as") || cursor.has_identifier();
    if (has_alias) ++cursor.position;
    if (cursor.matches("(")) continue;
    const std::string_view last_text = cursor.position[-1].text;
    insertions[last_text.data() + last_text.size() - query.data()] =
        has_alias ? fmt::format("({})", last_text) : fmt::format(" {0}({0})", function.text);
  }
  std::string text(query);
  for (const auto& [offset, insertion] : insertions) text.insert(offset, insertion);
  return text;
}

}  // namespace fenceline
