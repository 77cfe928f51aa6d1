#include "sql/query/token_cursor.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

namespace fenceline {
namespace {

/// Removes and returns the part of `text` before the first `separator`.
std::string_view consume_part(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

bool is_label(const Token& token) {
  return token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedIdentifier;
}

bool starts_column_constraint(const Token& token, const Token& previous) {
  constexpr std::array kKeywords{"check", "collate", "constraint", "default",    "generated",
                                 "not",   "null",    "primary",    "references", "unique"};
  const bool is_operand =
      previous.kind == TokenKind::kSymbol && !previous.is_symbol(")") && !previous.is_symbol("]");
  return !is_operand && std::ranges::any_of(kKeywords, [&](const char* keyword) {
    return token.is_keyword(keyword);
  });
}

}  // namespace

const Token* TokenCursor::consume_token(auto accept) {
  if (position != end && !error_ && accept(*position)) return position++;
  furthest_mismatch_ = std::max(furthest_mismatch_, position);
  return nullptr;
}

std::optional<std::string> TokenCursor::consume_text_until(auto is_terminator) {
  const Token* const start = position;
  int depth = 0;
  const auto accept = [&](const Token& token) {
    if (token.is_symbol(";") || (depth == 0 && is_terminator(token))) return false;
    if (token.is_symbol("(") || token.is_symbol("[")) ++depth;
    if (token.is_symbol(")") || token.is_symbol("]")) --depth;
    return depth >= 0;
  };
  while (consume_token(accept)) {
  }
  if (position == start || depth > 0) return std::nullopt;
  return std::string(start->text.begin(), position[-1].text.end());
}

bool TokenCursor::consume_phrase(std::string_view phrase) {
  while (!phrase.empty()) {
    const std::string_view word = consume_part(phrase, ' ');
    const auto accept = [&](const Token& token) {
      return token.is_keyword(word) || token.is_symbol(word);
    };
    if (!consume_token(accept)) return false;
  }
  return true;
}

std::optional<std::string_view> TokenCursor::consume_any_phrase(std::string_view phrases) {
  for (const Token* const start = position; !phrases.empty(); position = start) {
    const std::string_view phrase = consume_part(phrases, '|');
    if (consume_phrase(phrase)) return phrase;
  }
  return std::nullopt;
}

std::optional<std::string> TokenCursor::consume_identifier() {
  const Token* token = consume_token(
      [](const Token& candidate) { return is_label(candidate) && !is_reserved_word(candidate); });
  if (!token) return std::nullopt;
  return decode_identifier(*token);
}

std::optional<std::string> TokenCursor::consume_label() {
  const Token* token = consume_token(is_label);
  if (!token) return std::nullopt;
  return decode_identifier(*token);
}

std::optional<std::string> TokenCursor::consume_string() {
  const Token* token =
      consume_token([](const Token& candidate) { return candidate.kind == TokenKind::kString; });
  if (!token) return std::nullopt;
  Result<std::string> value = decode_string(*token);
  if (!value) return fail(std::move(value).error());
  return *std::move(value);
}

std::optional<std::string> TokenCursor::consume_number() {
  const bool is_negative = consume_any_phrase("+|-") == "-";
  const Token* token =
      consume_token([](const Token& candidate) { return candidate.kind == TokenKind::kNumber; });
  if (!token) return std::nullopt;
  return std::string(is_negative ? "-" : "").append(token->text);
}

std::optional<std::int64_t> TokenCursor::consume_integer() {
  const std::optional<std::string> text = consume_number();
  if (std::int64_t value = 0; text && absl::SimpleAtoi(*text, &value)) return value;
  return std::nullopt;
}

std::optional<TableName> TokenCursor::consume_table_name() {
  std::optional<std::string> first = consume_identifier();
  if (!first) return std::nullopt;
  if (!consume_phrase(".")) return TableName{"", *std::move(first)};
  std::optional<std::string> second = consume_label();
  if (!second) return std::nullopt;
  if (consume_phrase(".")) return fail_as_unsupported("a database name in a table name");
  return TableName{*std::move(first), *std::move(second)};
}

std::optional<std::string> TokenCursor::consume_expression() {
  const Token* const start = position;
  int open_case_count = 0;
  return consume_text_until([&](const Token& token) {
    if (token.is_keyword("case")) ++open_case_count;
    if (token.is_keyword("end")) --open_case_count;
    return token.is_symbol(",") || (position != start && open_case_count == 0 &&
                                    starts_column_constraint(token, position[-1]));
  });
}

std::optional<std::string> TokenCursor::consume_query() {
  return consume_text_until([](const Token&) { return false; });
}

std::nullopt_t TokenCursor::fail(Error error) {
  if (!error_) error_ = std::move(error);
  return std::nullopt;
}

std::nullopt_t TokenCursor::fail_as_unsupported(std::string_view feature) {
  return fail({.code = ErrorCode::kFeatureNotSupported,
               .message = fmt::format("{} is not supported", feature),
               .position = get_position(sql_, position[-1].text)});
}

Status TokenCursor::finish(bool is_match) {
  if (error_) return std::unexpected(*error_);
  if (is_match && position == end) return {};
  const Token* token = is_match ? std::max(position, furthest_mismatch_) : furthest_mismatch_;
  return make_syntax_error(
      sql_, token == end ? Token{TokenKind::kEnd, sql_.substr(sql_.size())} : *token);
}

}  // namespace fenceline
