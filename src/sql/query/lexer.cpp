#include "sql/query/lexer.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/utf8.h"
#include "schema/text_format.h"
#include "sql/query/escape_sequence.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxStatementCount = 1'000'000;

constexpr std::size_t kUnterminated = std::string_view::npos;
constexpr std::string_view kOperatorCharacters = "+-*/<>=~!@#%^&|`?";
constexpr std::string_view kNonStandardOperatorCharacters = "~!@#%^&|`?";
constexpr std::string_view kReservedWords =
    "all analyse analyze and any array as asc asymmetric authorization binary both case cast check "
    "collate collation column concurrently constraint create cross current_catalog current_date "
    "current_role current_schema current_time current_timestamp current_user default deferrable "
    "desc distinct do else end except false fetch for foreign freeze from full grant group having "
    "ilike in initially inner intersect into is isnull join lateral leading left like limit "
    "localtime localtimestamp natural not notnull null offset on only or order outer overlaps "
    "placing primary references returning right select session_user similar some symmetric "
    "system_user table tablesample then to trailing true union unique user using variadic verbose "
    "when where window with";

char get_character(std::string_view text, std::size_t index) {
  return index < text.size() ? text[index] : '\0';
}

bool is_digit(char character) { return character >= '0' && character <= '9'; }

bool is_word_start(char character) {
  return absl::ascii_isalpha(character) || character == '_' || (character & 0x80) != 0;
}

bool is_word_part(char character) {
  return is_word_start(character) || is_digit(character) || character == '$';
}

/// Each of the skip functions returns the index after what it skips in `text`.
template <typename Predicate>
std::size_t skip_while(std::string_view text, std::size_t index, Predicate predicate) {
  while (index < text.size() && predicate(text[index])) ++index;
  return index;
}

std::size_t skip_block_comment(std::string_view text, std::size_t index) {
  for (int depth = 0; index + 1 < text.size();) {
    const std::string_view pair = text.substr(index, 2);
    const int change = pair == "/*" ? 1 : pair == "*/" ? -1 : 0;
    index += change == 0 ? 1 : 2;
    depth += change;
    if (depth == 0) return index;
  }
  return kUnterminated;
}

std::size_t skip_quotation(std::string_view text, std::size_t index, bool has_escapes) {
  const char quote = text[index];
  for (++index; index < text.size(); ++index) {
    if (text[index] == quote && get_character(text, index + 1) != quote) return index + 1;
    if (text[index] == quote || (has_escapes && text[index] == '\\')) ++index;
  }
  return kUnterminated;
}

std::size_t skip_digits(std::string_view text, std::size_t index) {
  while (is_digit(get_character(text, index))) {
    index +=
        get_character(text, index + 1) == '_' && is_digit(get_character(text, index + 2)) ? 2 : 1;
  }
  return index;
}

Token make_token(TokenKind kind, std::string_view text, std::size_t length) {
  return {length == kUnterminated ? TokenKind::kInvalid : kind, text.substr(0, length)};
}

/// Each of the read functions returns the token at the start of `text`.
Token read_number(std::string_view text) {
  if (text[0] == '0' && std::string_view("xXoObB").contains(get_character(text, 1))) {
    return make_token(TokenKind::kNumber, text, skip_while(text, 2, is_word_part));
  }
  std::size_t end = skip_digits(text, 0);
  if (get_character(text, end) == '.') end = skip_digits(text, end + 1);
  if (absl::ascii_tolower(get_character(text, end)) == 'e') {
    const char sign = get_character(text, end + 1);
    const std::size_t exponent = end + (sign == '+' || sign == '-' ? 2 : 1);
    if (is_digit(get_character(text, exponent))) end = skip_digits(text, exponent);
  }
  if (is_word_start(get_character(text, end))) {
    return make_token(TokenKind::kInvalid, text, skip_while(text, end, is_word_part));
  }
  return make_token(TokenKind::kNumber, text, end);
}

Token read_word(std::string_view text) {
  const char prefix = absl::ascii_tolower(text[0]);
  if (get_character(text, 1) == '\'') {
    if (prefix == 'e') return make_token(TokenKind::kString, text, skip_quotation(text, 1, true));
    if (prefix == 'b' || prefix == 'x' || prefix == 'n') {
      return make_token(TokenKind::kOtherLiteral, text, skip_quotation(text, 1, false));
    }
  }
  if (prefix == 'u' && (text.substr(1, 2) == "&'" || text.substr(1, 2) == "&\"")) {
    return make_token(TokenKind::kOtherLiteral, text, skip_quotation(text, 2, false));
  }
  return make_token(TokenKind::kWord, text, skip_while(text, 1, is_word_part));
}

Token read_dollar_token(std::string_view text) {
  if (is_digit(get_character(text, 1))) {
    return make_token(TokenKind::kParameter, text, skip_while(text, 1, is_digit));
  }
  const std::size_t tag_end = skip_while(
      text, 1, [](char character) { return character != '$' && is_word_part(character); });
  if (get_character(text, tag_end) != '$') return make_token(TokenKind::kSymbol, text, 1);
  const std::string_view delimiter = text.substr(0, tag_end + 1);
  const std::size_t closing = text.find(delimiter, delimiter.size());
  return make_token(TokenKind::kString, text,
                    closing == kUnterminated ? kUnterminated : closing + delimiter.size());
}

Token read_operator(std::string_view text) {
  std::size_t end = 1;
  while (end < text.size() && end <= kMaxNameSize && kOperatorCharacters.contains(text[end]) &&
         text.substr(end, 2) != "--" && text.substr(end, 2) != "/*") {
    ++end;
  }
  // In `a=-1` the sign belongs to the operand.
  if (text.substr(0, end).find_first_of(kNonStandardOperatorCharacters) == kUnterminated) {
    while (end > 1 && (text[end - 1] == '+' || text[end - 1] == '-')) --end;
  }
  return make_token(TokenKind::kSymbol, text, end);
}

Token read_first_token(std::string_view text) {
  const char first = text[0];
  if (is_word_start(first)) return read_word(text);
  if (is_digit(first) || (first == '.' && is_digit(get_character(text, 1)))) {
    return read_number(text);
  }
  if (first == '\'') return make_token(TokenKind::kString, text, skip_quotation(text, 0, false));
  if (first == '"') {
    const std::size_t end = skip_quotation(text, 0, false);
    return make_token(end == 2 ? TokenKind::kInvalid : TokenKind::kQuotedIdentifier, text, end);
  }
  if (first == '$') return read_dollar_token(text);
  if (kOperatorCharacters.contains(first)) return read_operator(text);
  return make_token(TokenKind::kSymbol, text, text.starts_with("::") ? 2 : 1);
}

std::string_view describe_invalid_token(std::string_view text) {
  if (text.starts_with("/*")) return "unterminated /* comment";
  if (text == "\"\"") return "zero-length delimited identifier";
  if (text[0] == '"') return "unterminated quoted identifier";
  if (is_digit(text[0]) || text[0] == '.') return "trailing junk after numeric literal";
  return "unterminated quoted string";
}

Result<std::string> decode_escape_string(std::string_view content) {
  std::string value;
  while (!content.empty()) {
    const char character = content.front();
    content.remove_prefix(character == '\'' ? 2 : 1);
    if (character != '\\') {
      value.push_back(character);
    } else if (absl::ascii_tolower(content.front()) == 'u') {
      RETURN_IF_ERROR(consume_unicode_escape(content, value));
    } else {
      value.push_back(consume_byte_escape(content));
    }
  }
  RETURN_IF_ERROR(validate_text(value));
  return value;
}

}  // namespace

Token Lexer::read_token() {
  Token token;
  while (true) {
    offset_ = skip_while(sql_, offset_, absl::ascii_isspace);
    token = {TokenKind::kEnd, sql_.substr(offset_)};
    if (token.text.empty()) return token;
    if (token.text.starts_with("--")) {
      offset_ = std::min(sql_.find_first_of("\r\n", offset_), sql_.size());
    } else if (!token.text.starts_with("/*")) {
      token = read_first_token(token.text);
      break;
    } else if (const std::size_t end = skip_block_comment(sql_, offset_); end != kUnterminated) {
      offset_ = end;
    } else {
      token.kind = TokenKind::kInvalid;
      break;
    }
  }
  offset_ += token.text.size();
  return token;
}

Result<std::vector<Token>> read_tokens(std::string_view sql) {
  constexpr std::size_t kUsualTokenCount = 16;
  std::vector<Token> tokens;
  tokens.reserve(kUsualTokenCount);
  Lexer lexer(sql);
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd;
       token = lexer.read_token()) {
    if (token.kind == TokenKind::kInvalid) return make_syntax_error(sql, token);
    if (tokens.size() == kMaxTokenCount) {
      return make_error(ErrorCode::kProgramLimitExceeded, "statement has more than {} tokens",
                        kMaxTokenCount);
    }
    tokens.push_back(token);
  }
  return tokens;
}

Result<std::vector<std::string_view>> split_statements(std::string_view sql) {
  RETURN_IF_ERROR(validate_text(sql));
  std::vector<std::string_view> statements;
  std::string_view statement;
  int depth = 0;
  Lexer lexer(sql);
  while (true) {
    const Token token = lexer.read_token();
    if (token.kind == TokenKind::kInvalid) return make_syntax_error(sql, token);
    if (token.kind == TokenKind::kEnd || (depth == 0 && token.is_symbol(";"))) {
      if (!statement.empty()) statements.push_back(std::exchange(statement, {}));
      if (statements.size() > kMaxStatementCount) {
        return make_error(ErrorCode::kProgramLimitExceeded,
                          "query exceeds the limit of {} statements", kMaxStatementCount);
      }
      if (token.kind == TokenKind::kEnd) return statements;
      continue;
    }
    statement = {statement.empty() ? token.text.begin() : statement.begin(), token.text.end()};
    if (token.is_symbol("(") || token.is_symbol("[")) ++depth;
    if (depth > 0 && (token.is_symbol(")") || token.is_symbol("]"))) --depth;
    if (depth > kMaxNestingDepth) {
      return make_error(ErrorCode::kStatementTooComplex,
                        "statement exceeds the nesting limit of {} parentheses", kMaxNestingDepth);
    }
    if (statement.size() > kMaxStatementLength) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        "statement exceeds the length limit of {} bytes; use COPY for bulk data",
                        kMaxStatementLength);
    }
  }
}

std::string decode_identifier(const Token& token) {
  std::string name =
      token.kind == TokenKind::kWord
          ? absl::AsciiStrToLower(token.text)
          : absl::StrReplaceAll(token.text.substr(1, token.text.size() - 2), {{"\"\"", "\""}});
  if (name.size() > kMaxNameSize) name.resize(truncate_text(name, kMaxNameSize).size());
  return name;
}

Result<std::string> decode_string(const Token& token) {
  const std::string_view text = token.text;
  if (text[0] == '\'') return absl::StrReplaceAll(text.substr(1, text.size() - 2), {{"''", "'"}});
  if (text[0] != '$') return decode_escape_string(text.substr(2, text.size() - 3));
  const std::size_t delimiter_size = text.find('$', 1) + 1;
  return std::string(text.substr(delimiter_size, text.size() - 2 * delimiter_size));
}

std::string quote_identifier(std::string_view name) {
  const auto is_plain = [](char character) {
    return absl::ascii_islower(character) || is_digit(character) || character == '_';
  };
  if (!name.empty() && !is_digit(name[0]) && std::ranges::all_of(name, is_plain) &&
      !is_reserved_word({TokenKind::kWord, name})) {
    return std::string(name);
  }
  return fmt::format("\"{}\"", absl::StrReplaceAll(name, {{"\"", "\"\""}}));
}

bool is_reserved_word(const Token& token) {
  static const absl::flat_hash_set<std::string_view> words = absl::StrSplit(kReservedWords, ' ');
  return token.kind == TokenKind::kWord && words.contains(absl::AsciiStrToLower(token.text));
}

std::uint32_t get_position(std::string_view sql, std::string_view part) {
  return static_cast<std::uint32_t>(1 + count_characters({sql.begin(), part.begin()}));
}

std::unexpected<Error> make_syntax_error(std::string_view sql, const Token& token) {
  Error error{.code = ErrorCode::kSyntaxError, .position = get_position(sql, token.text)};
  // A message never repeats a string literal, which may be a password.
  if (token.kind == TokenKind::kEnd) {
    error.message = "syntax error at end of input";
  } else if (token.kind == TokenKind::kInvalid) {
    error.message = describe_invalid_token(token.text);
  } else if (token.kind == TokenKind::kString || token.kind == TokenKind::kOtherLiteral) {
    error.message = "syntax error at or near a string literal";
  } else {
    error.message =
        fmt::format("syntax error at or near \"{}\"", truncate_text(token.text, kMaxNameSize));
  }
  return std::unexpected(std::move(error));
}

}  // namespace fenceline
