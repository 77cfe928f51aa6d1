#include "sql/dialect/parser/query_cursor.h"

#include <absl/strings/ascii.h>

#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {

void check_nesting_depth(std::size_t depth) {
  check_statement_limits();
  if (depth <= kMaxNestingDepth) return;
  throw_error(ErrorCode::kStatementTooComplex, "statement is nested more than {} levels deep",
              kMaxNestingDepth);
}

QueryCursor::QueryCursor(std::string_view sql, std::span<const Token> tokens, Arena& tree_arena)
    : TokenCursor(sql, tokens),
      arena(tree_arena),
      first_token_(position),
      group_ends_(
          arena.generate_array(tokens.size(), [](std::size_t) { return std::uint32_t{0}; })) {
  absl::InlinedVector<std::uint32_t, 16> open_groups;
  for (std::uint32_t index = 0; index < tokens.size(); ++index) {
    const Token& token = tokens[index];
    if (token.kind == TokenKind::kOtherLiteral) {
      throw_unsupported("a literal with the prefix B, N, U& or X");
    } else if (token.is_symbol("(")) {
      open_groups.push_back(index);
      check_nesting_depth(open_groups.size());
    } else if (token.is_symbol(")") && !open_groups.empty()) {
      group_ends_[open_groups.back()] = index + 1;
      open_groups.pop_back();
    }
  }
}

std::uint32_t QueryCursor::get_byte_position(const Token& token) const {
  return static_cast<std::uint32_t>(token.text.data() - get_sql().data()) + 1;
}

std::string_view QueryCursor::take_identifier() {
  if (!has_identifier()) throw_syntax_error();
  return take_label();
}

std::string_view QueryCursor::take_label() {
  const Token& token = peek();
  const bool is_folded = token.kind == TokenKind::kWord && token.text.size() <= kMaxNameSize &&
                         std::ranges::none_of(token.text, absl::ascii_isupper);
  return is_folded ? position++->text : arena.copy_text(require_match(consume_label()));
}

std::string_view QueryCursor::take_text() {
  const Token& token = peek();
  switch (token.kind) {
    case TokenKind::kEnd:
      throw_syntax_error();
    case TokenKind::kWord:
    case TokenKind::kQuotedIdentifier:
      return take_label();
    case TokenKind::kString:
      // Most strings have no escape, and no other string continues them.
      if (token.text[0] == '\'' && token.text.find('\'', 1) + 1 == token.text.size() &&
          peek(1).kind != TokenKind::kString) {
        return position++->text.substr(1, token.text.size() - 2);
      }
      return arena.copy_text(require_match(consume_string()));
    default:
      ++position;
      if (token.kind == TokenKind::kParameter) return token.text.substr(1);
      return token.text == "!=" ? "<>" : token.text;
  }
}

bool QueryCursor::has_operator() const {
  return peek().kind == TokenKind::kSymbol &&
         !std::string_view("()[]{},;.:$\\").contains(peek().text[0]);
}

bool QueryCursor::has_query() const {
  const auto index = static_cast<std::size_t>(position - first_token_);
  std::size_t distance = 0;
  for (; matches("(", distance); ++distance) {
    const std::size_t group_end = group_ends_[index + distance];
    if (group_end == 0 ||
        !matches_any({")", "union", "intersect", "except", "order", "limit", "offset", "fetch"},
                     group_end - index)) {
      return false;
    }
  }
  return matches_any({"select", "with", "table"}, distance) ||
         (matches("values", distance) && matches("(", distance + 1));
}

void QueryCursor::throw_syntax_error() {
  record_mismatch();
  throw_parse_error();
}

void QueryCursor::throw_parse_error() {
  Error error = finish(false).error();
  error.position = get_byte_position(get_error_token());
  throw_error(error);
}

void QueryCursor::reject_keywords(std::initializer_list<std::string_view> keywords) const {
  if (!matches_any(keywords)) return;
  throw_unsupported(absl::AsciiStrToUpper(peek().text) + " in this position", get_byte_position());
}

}  // namespace fenceline::dialect
