#include "sql/dialect/parser/token_stream.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

constexpr std::size_t kMaxTokenCount = 2'000'000;

/// A string in plain quotes continues after a line break.
bool continues_string(const DecodedToken& previous, const Token& token) {
  return previous.source.starts_with('\'') && token.text.starts_with('\'') &&
         std::string_view(previous.source.end(), token.text.begin()).contains('\n');
}

std::string decode_token(const Token& token) {
  switch (token.kind) {
    case TokenKind::kWord:
    case TokenKind::kQuotedIdentifier:
      return decode_identifier(token);
    case TokenKind::kString:
      return get_or_throw(decode_string(token));
    case TokenKind::kParameter:
      return std::string(token.text.substr(1));
    case TokenKind::kOtherLiteral:
      throw_unsupported("a literal with the prefix B, N, U& or X");
    default:
      return std::string(token.text == "!=" ? "<>" : token.text);
  }
}

}  // namespace

void check_nesting_depth(std::size_t depth) {
  if (depth <= kMaxNestingDepth) return;
  throw_error(ErrorCode::kStatementTooComplex, "statement is nested more than {} levels deep",
              kMaxNestingDepth);
}

TokenStream::TokenStream(std::string_view sql) : sql_(sql) {
  Lexer lexer(sql);
  std::vector<std::size_t> open_groups;
  do {
    if (tokens_.size() == kMaxTokenCount) {
      throw_error(ErrorCode::kProgramLimitExceeded, "statement has more than {} tokens",
                  kMaxTokenCount);
    }
    const Token token = lexer.read_token();
    if (token.kind == TokenKind::kInvalid) {
      throw_error_at(static_cast<std::uint32_t>(token.text.data() - sql.data()) + 1,
                     ErrorCode::kSyntaxError, "{}", make_syntax_error(sql, token).error().message);
    }
    if (!tokens_.empty() && continues_string(tokens_.back(), token)) {
      tokens_.back().text += decode_token(token);
      tokens_.back().source = {tokens_.back().source.begin(), token.text.end()};
      continue;
    }
    tokens_.push_back({token.kind, decode_token(token), token.text});
    group_ends_.push_back(0);
    if (tokens_.back().source == "(") {
      open_groups.push_back(tokens_.size() - 1);
      check_nesting_depth(open_groups.size());
    } else if (tokens_.back().source == ")" && !open_groups.empty()) {
      group_ends_[open_groups.back()] = static_cast<std::uint32_t>(tokens_.size());
      open_groups.pop_back();
    }
  } while (tokens_.back().kind != TokenKind::kEnd);
}

const DecodedToken& TokenStream::peek(std::size_t distance) const {
  return tokens_[std::min(index_ + distance, tokens_.size() - 1)];
}

const DecodedToken& TokenStream::take() {
  if (peek().kind == TokenKind::kEnd) throw_syntax_error();
  return tokens_[index_++];
}

bool TokenStream::matches(std::string_view text, std::size_t distance) const {
  const DecodedToken& token = peek(distance);
  return token.text == text && (token.kind == TokenKind::kWord || token.kind == TokenKind::kSymbol);
}

bool TokenStream::matches_any(std::initializer_list<std::string_view> texts,
                              std::size_t distance) const {
  return std::ranges::any_of(texts, [&](std::string_view text) { return matches(text, distance); });
}

bool TokenStream::has_operator() const {
  return peek().kind == TokenKind::kSymbol &&
         !std::string_view("()[]{},;.:$\\").contains(peek().text[0]);
}

bool TokenStream::has_name() const {
  return peek().kind == TokenKind::kQuotedIdentifier ||
         (peek().kind == TokenKind::kWord && !is_reserved_word({peek().kind, peek().source}));
}

std::string TokenStream::take_name() {
  if (!has_name()) throw_syntax_error();
  return take().text;
}

std::string TokenStream::take_label() {
  return peek().kind == TokenKind::kWord ? take().text : take_name();
}

bool TokenStream::has_query() const {
  std::size_t distance = 0;
  for (; matches("(", distance); ++distance) {
    const std::size_t group_end = group_ends_[index_ + distance];
    if (group_end == 0 ||
        !matches_any({")", "union", "intersect", "except", "order", "limit", "offset", "fetch"},
                     group_end - index_)) {
      return false;
    }
  }
  return matches_any({"select", "with", "table"}, distance) ||
         (matches("values", distance) && matches("(", distance + 1));
}

void TokenStream::throw_syntax_error() const {
  if (peek().kind == TokenKind::kEnd) {
    throw_error_at(get_position(), ErrorCode::kSyntaxError, "syntax error at end of input");
  }
  throw_error_at(get_position(), ErrorCode::kSyntaxError, "syntax error at or near \"{}\"",
                 peek().source);
}

void TokenStream::reject_keywords(std::initializer_list<std::string_view> keywords) const {
  if (!matches_any(keywords)) return;
  throw_unsupported(absl::AsciiStrToUpper(peek().text) + " in this position", get_position());
}

}  // namespace fenceline::dialect
