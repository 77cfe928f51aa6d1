#include "sql/query/token_cursor.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "common/database_name.h"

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

/// A string in plain quotes continues after a line break.
bool continues_string(const Token& previous, const Token& token) {
  return previous.text.starts_with('\'') && token.text.starts_with('\'') &&
         std::string_view(previous.text.end(), token.text.begin()).contains('\n');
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

bool TokenCursor::matches_any(std::initializer_list<std::string_view> texts,
                              std::size_t distance) const {
  return std::ranges::any_of(texts, [&](std::string_view text) { return matches(text, distance); });
}

bool TokenCursor::has_identifier() const { return is_label(peek()) && !is_reserved_word(peek()); }

const Token* TokenCursor::consume_token_if(bool is_match) {
  if (is_match && position != end && !error_) return position++;
  record_mismatch();
  return nullptr;
}

const Token* TokenCursor::accept_kind(TokenKind kind) {
  return consume_token_if(peek().kind == kind);
}

std::optional<std::string> TokenCursor::consume_text_until(auto is_terminator) {
  const Token* const start = position;
  int depth = 0;
  const auto is_inside = [&](const Token& token) {
    if (token.is_symbol(";") || (depth == 0 && is_terminator(token))) return false;
    if (token.is_symbol("(") || token.is_symbol("[")) ++depth;
    if (token.is_symbol(")") || token.is_symbol("]")) --depth;
    return depth >= 0;
  };
  while (consume_token_if(is_inside(peek()))) {
  }
  if (position == start || depth > 0) return std::nullopt;
  return std::string(start->text.begin(), position[-1].text.end());
}

bool TokenCursor::consume_phrase(std::string_view phrase) {
  while (!phrase.empty()) {
    if (!consume_token_if(matches(consume_part(phrase, ' ')))) return false;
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
  const Token* token = consume_token_if(has_identifier());
  if (!token) return std::nullopt;
  return decode_identifier(*token);
}

std::optional<std::string> TokenCursor::consume_label() {
  const Token* token = consume_token_if(is_label(peek()));
  if (!token) return std::nullopt;
  return decode_identifier(*token);
}

std::optional<std::string> TokenCursor::consume_string() {
  const Token* token = accept_kind(TokenKind::kString);
  if (!token) return std::nullopt;
  Result<std::string> value = decode_string(*token);
  if (!value) return fail(std::move(value).error(), *token);
  for (; continues_string(position[-1], peek()); ++position) *value += *decode_string(peek());
  return *std::move(value);
}

std::optional<std::string> TokenCursor::consume_number() {
  const bool is_negative = !accept("+") && accept("-");
  const Token* token = accept_kind(TokenKind::kNumber);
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
  if (!accept(".")) return TableName{"", *std::move(first)};
  std::optional<std::string> second = consume_label();
  if (!second) return std::nullopt;
  if (accept(".")) {
    if (first != kDatabaseName) return fail_as_unsupported("a cross-database reference");
    first = std::exchange(second, consume_label());
    if (!second) return std::nullopt;
  }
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

std::optional<std::string> TokenCursor::consume_list_item() {
  return consume_text_until([](const Token& token) { return token.is_symbol(","); });
}

std::optional<std::string> TokenCursor::consume_query() {
  return consume_text_until([](const Token&) { return false; });
}

std::nullopt_t TokenCursor::fail(Error error, const Token& token) {
  if (error_) return std::nullopt;
  error_ = std::move(error);
  error_token_ = token;
  return std::nullopt;
}

std::nullopt_t TokenCursor::fail_as_unsupported(std::string_view feature) {
  return fail({ErrorCode::kFeatureNotSupported, fmt::format("{} is not supported", feature)},
              position[-1]);
}

const Token& TokenCursor::get_error_token() const {
  if (error_) return error_token_;
  return furthest_mismatch_ == end ? end_token_ : *furthest_mismatch_;
}

Status TokenCursor::finish(bool is_match) {
  if (error_) {
    error_->position = get_position(sql_, error_token_.text);
    return std::unexpected(*error_);
  }
  if (is_match && position == end) return {};
  if (is_match) record_mismatch();
  return make_syntax_error(sql_, get_error_token());
}

}  // namespace fenceline
