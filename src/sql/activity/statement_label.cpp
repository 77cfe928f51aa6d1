#include "sql/activity/statement_label.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <array>

#include "common/checksum.h"
#include "common/utf8.h"
#include "schema/text_format.h"
#include "sql/query/lexer.h"

namespace fenceline {
namespace {

enum class TermKind : std::uint8_t { kToken, kConstant, kList };

/// An invalid token can be a truncated string.
bool is_literal(const Token& token) {
  using enum TokenKind;
  return token.kind == kString || token.kind == kOtherLiteral || token.kind == kNumber ||
         token.kind == kInvalid;
}

/// If `token` is a minus sign before a number, reads that number and returns both as one token.
Token join_sign(Lexer& lexer, const Token& token) {
  if (!token.is_symbol("-")) return token;
  Lexer lookahead = lexer;
  const Token number = lookahead.read_token();
  if (number.kind != TokenKind::kNumber) return token;
  lexer = lookahead;
  return {TokenKind::kNumber, {token.text.begin(), number.text.end()}};
}

/// If `first` begins a complete list of several constants or parameters, reads the others and
/// extends `first` over them.
bool extend_over_list(Lexer& lexer, Token& first) {
  Lexer lookahead = lexer;
  for (Token last = first; is_literal(last) || last.kind == TokenKind::kParameter;
       last = join_sign(lookahead, lookahead.read_token())) {
    const Lexer after_last = lookahead;
    const Token separator = lookahead.read_token();
    const auto is_truncated = [&] { return Lexer(lookahead).read_token().kind == TokenKind::kEnd; };
    if (separator.is_symbol(",") && !is_truncated()) continue;
    const bool is_closed = separator.is_symbol(")") || separator.is_symbol("]");
    if (last.text.begin() == first.text.begin() || !(is_closed || is_truncated())) return false;
    lexer = is_closed ? after_last : lookahead;
    first.text = {first.text.begin(), last.text.end()};
    return true;
  }
  return false;
}

/// Calls `visit(kind, token)` for each term of `sql`.
void visit_terms(std::string_view sql, auto visit) {
  Lexer lexer(sql);
  // In ORDER BY and GROUP BY, a number by itself names a column.
  bool is_in_key_list = false;
  for (Token previous, token = lexer.read_token(); token.kind != TokenKind::kEnd;
       previous = std::exchange(token, lexer.read_token())) {
    if (token.kind == TokenKind::kWord) {
      is_in_key_list = token.is_keyword("by") || (is_in_key_list && !token.is_keyword("select"));
    } else if (token.is_symbol("(") || token.is_symbol(")")) {
      is_in_key_list = false;
    } else if (token.is_symbol("-") &&
               (previous.kind == TokenKind::kSymbol ? previous.text != ")" && previous.text != "]"
                                                    : is_reserved_word(previous))) {
      token = join_sign(lexer, token);
    }
    const bool is_ordinal = is_in_key_list && token.kind == TokenKind::kNumber &&
                            (previous.is_keyword("by") || previous.is_symbol(","));
    if (is_ordinal || (!is_literal(token) && token.kind != TokenKind::kParameter)) {
      visit(TermKind::kToken, token);
      if (token.is_symbol("(") ? !previous.is_keyword("in")
                               : !token.is_symbol("[") || !previous.is_keyword("array")) {
        continue;
      }
      Lexer lookahead = lexer;
      Token list = join_sign(lookahead, lookahead.read_token());
      if (!extend_over_list(lookahead, list)) continue;
      lexer = lookahead;
      visit(TermKind::kList, list);
    } else {
      visit(TermKind::kConstant, token);
    }
  }
}

/// Returns the size of the prefix of `sql` that cannot contain a password. In a statement about a
/// user, any literal can be one, since the keyword may be misspelled.
std::size_t measure_public_prefix(std::string_view sql) {
  Lexer lexer(sql);
  bool defines_user = false;
  for (Token previous, token = lexer.read_token(); token.kind != TokenKind::kEnd;
       previous = std::exchange(token, lexer.read_token())) {
    const bool follows_keyword = previous.is_keyword("password");
    if (is_literal(token) ? defines_user || follows_keyword : defines_user && follows_keyword)
      return token.text.begin() - sql.begin();
    if (token.is_symbol(";")) defines_user = false;
    defines_user |= (previous.is_keyword("create") || previous.is_keyword("alter")) &&
                    (token.is_keyword("user") || token.is_keyword("role"));
  }
  return sql.size();
}

}  // namespace

std::shared_ptr<const StatementLabel> make_statement_label(std::string_view sql) {
  sql = truncate_text(sql, kMaxMonitoredTextSize);
  // NOLINTNEXTLINE(*-member-init): only the written prefix is read.
  std::array<char, 2 * kMaxMonitoredTextSize> terms;
  char* end = terms.data();
  visit_terms(sql, [&](TermKind kind, const Token& token) {
    if (token.is_symbol(";")) return;
    if (token.kind == TokenKind::kWord) {
      end = std::ranges::transform(token.text, end, [](char letter) {
              return absl::ascii_tolower(letter);
            }).out;
    } else if (kind == TermKind::kToken) {
      end = std::ranges::copy(token.text, end).out;
    }
    *end++ = static_cast<char>(kind);
  });
  const std::string_view form(terms.data(), end);
  constexpr std::string_view kAdvisoryPrefix = "pg_advisory_";
  return std::make_shared<const StatementLabel>(
      static_cast<std::int64_t>(compute_checksum(form).value), std::string(sql),
      form.contains(kAdvisoryPrefix) && is_sole_call(sql, kAdvisoryPrefix));
}

std::string normalize_statement(std::string_view sql) {
  std::int64_t parameter_count = 0;
  std::string_view trimmed;
  visit_terms(sql, [&](TermKind kind, const Token& token) {
    int number = 0;
    if (kind == TermKind::kConstant && token.kind == TokenKind::kParameter &&
        absl::SimpleAtoi(token.text.substr(1), &number)) {
      parameter_count = std::max<std::int64_t>(parameter_count, number);
    }
    if (!token.is_symbol(";"))
      trimmed = {trimmed.empty() ? token.text.begin() : trimmed.begin(), token.text.end()};
  });
  std::string text;
  const char* copied_end = trimmed.begin();
  visit_terms(trimmed, [&](TermKind kind, const Token& token) {
    if (kind == TermKind::kToken || (kind == TermKind::kConstant && !is_literal(token))) return;
    text.append(std::exchange(copied_end, token.text.end()), token.text.begin());
    text += fmt::format("${}{}", ++parameter_count, kind == TermKind::kList ? " /*, ... */" : "");
  });
  return text.append(copied_end, trimmed.end());
}

std::string redact_statement(std::string_view sql, std::size_t max_size) {
  sql = truncate_text(sql, max_size);
  std::string text(sql.substr(0, measure_public_prefix(sql)));
  if (text.size() < sql.size()) text += "<redacted>";
  if (!validate_text(text)) {
    std::ranges::replace_if(
        text, [](char byte) { return byte == 0 || !absl::ascii_isascii(byte); }, '?');
  }
  return text;
}

bool is_sole_call(std::string_view sql, std::string_view prefix) {
  const auto has_prefix = [&](const Token& token) {
    return absl::StartsWithIgnoreCase(token.text.substr(token.text.starts_with('"') ? 1 : 0),
                                      prefix);
  };
  Lexer lexer(sql);
  if (sql.size() >= kMaxMonitoredTextSize / 2 || !lexer.read_token().is_keyword("select"))
    return false;
  Token token = lexer.read_token();
  if (token.is_keyword("pg_catalog") && lexer.read_token().is_symbol("."))
    token = lexer.read_token();
  if (!has_prefix(token) || !lexer.read_token().is_symbol("(")) return false;
  for (int depth = 1; depth > 0;) {
    token = lexer.read_token();
    if (token.kind == TokenKind::kEnd || has_prefix(token)) return false;
    if (token.is_symbol("(")) ++depth;
    if (token.is_symbol(")")) --depth;
  }
  token = lexer.read_token();
  if (token.is_keyword("as")) token = lexer.read_token();
  if (token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedIdentifier)
    token = lexer.read_token();
  return token.kind == TokenKind::kEnd || token.is_symbol(";");
}

}  // namespace fenceline
