#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "schema/data_type.h"

/// PostgreSQL's lexical structure, with standard_conforming_strings on.
namespace fenceline {

inline constexpr std::size_t kMaxStatementLength = std::size_t{16} << 20;
inline constexpr std::size_t kMaxTokenCount = 2'000'000;
inline constexpr int kMaxNestingDepth = 500;

enum class TokenKind : std::uint8_t {
  kEnd,
  kWord,              ///< A keyword or an unquoted identifier
  kQuotedIdentifier,  ///< "a"
  kString,            ///< 'a', E'a' or $$a$$
  kOtherLiteral,      ///< B'1', X'f', N'a', U&'a' or U&"a"
  kNumber,
  kParameter,  ///< $1
  kSymbol,     ///< An operator or a punctuation mark
  kInvalid,    ///< An unterminated quotation or comment, or a number with trailing letters
};

struct Token {
  TokenKind kind = TokenKind::kEnd;
  /// The token as written, which points into the statement.
  std::string_view text;

  /// `keyword` is in lower case.
  bool is_keyword(std::string_view keyword) const {
    return kind == TokenKind::kWord && std::ranges::equal(text, keyword, {}, [](char character) {
             return absl::ascii_tolower(character);
           });
  }
  bool is_symbol(std::string_view symbol) const {
    return kind == TokenKind::kSymbol && text == symbol;
  }
};

/// Skips white space and comments. Does not allocate.
class Lexer {
 public:
  explicit Lexer(std::string_view sql) : sql_(sql) {}

  /// Returns kEnd at the end, any number of times.
  Token read_token();

 private:
  std::string_view sql_;
  std::size_t offset_ = 0;
};

/// Returns the tokens of `sql`, without kEnd. Errors: kSyntaxError for an invalid token;
/// kProgramLimitExceeded beyond kMaxTokenCount.
[[nodiscard]] Result<std::vector<Token>> read_tokens(std::string_view sql);

/// Splits `sql` at semicolons and omits empty statements. Each result runs from the first token of
/// a statement to its last. Errors: kSyntaxError for an invalid token; kCharacterNotInRepertoire;
/// kProgramLimitExceeded and kStatementTooComplex beyond kMaxStatementLength and kMaxNestingDepth.
[[nodiscard]] Result<std::vector<std::string_view>> split_statements(std::string_view sql);

/// Folds a kWord to lower case or unquotes a kQuotedIdentifier, and truncates it as PostgreSQL
/// does.
std::string decode_identifier(const Token& token);
/// Returns the value of a kString.
[[nodiscard]] Result<std::string> decode_string(const Token& token);

/// Returns `name` in double quotes, unless it is a lower-case word that is not reserved.
std::string quote_identifier(std::string_view name);
/// True if `token` is a keyword that cannot name a table or a column.
bool is_reserved_word(const Token& token);

/// Returns the value for `Error::position` of `part`, which points into `sql`.
std::uint32_t get_position(std::string_view sql, std::string_view part);
/// The 42601 error at `token` of `sql`.
std::unexpected<Error> make_syntax_error(std::string_view sql, const Token& token);

}  // namespace fenceline
