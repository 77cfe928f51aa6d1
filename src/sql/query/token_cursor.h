#pragma once

#include <algorithm>
#include <concepts>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"
#include "schema/data_type.h"
#include "sql/query/lexer.h"
#include "sql/query/table_name.h"
#include "sql/query/type_syntax.h"

namespace fenceline {

/// The state of parsing one statement, and the terminals that every grammar shares. Keywords are
/// given in lower case. A `consume_` function that fails may leave `position` anywhere. Not
/// thread-safe.
class TokenCursor {
 public:
  /// `tokens` are those of `sql`. Both must outlive the cursor.
  TokenCursor(std::string_view sql, std::span<const Token> tokens)
      : position(tokens.data()),
        end(tokens.data() + tokens.size()),
        sql_(sql),
        end_token_{TokenKind::kEnd, sql.substr(sql.size())},
        furthest_mismatch_(position) {}

  /// Returns kEnd beyond the last token.
  const Token& peek(std::size_t distance = 0) const {
    return distance < static_cast<std::size_t>(end - position) ? position[distance] : end_token_;
  }
  /// Whether a token is the keyword or symbol `text`.
  bool matches(std::string_view text, std::size_t distance = 0) const {
    const Token& token = peek(distance);
    return token.is_keyword(text) || token.is_symbol(text);
  }
  bool matches_any(std::initializer_list<std::string_view> texts, std::size_t distance = 0) const;
  /// Whether `consume_identifier` would succeed.
  bool has_identifier() const;
  /// Whether YEAR, MONTH or another field of an interval type follows.
  bool has_interval_field() const;

  /// Consumes the keywords and symbols `texts` if they all follow, and otherwise nothing.
  bool accept(std::convertible_to<std::string_view> auto... texts) {
    std::size_t distance = 0;
    if (!(matches(texts, distance++) && ...)) return record_mismatch();
    position += sizeof...(texts);
    return true;
  }
  /// Consumes and returns the next token if it is of `kind`, and otherwise returns null.
  const Token* accept_kind(TokenKind kind);

  /// Consumes the space-separated keywords and symbols of `phrase`.
  bool consume_phrase(std::string_view phrase);
  /// Consumes one of the `|`-separated `phrases` and returns it.
  std::optional<std::string_view> consume_any_phrase(std::string_view phrases);
  /// An identifier that is not a reserved word.
  std::optional<std::string> consume_identifier();
  /// An identifier or any keyword.
  std::optional<std::string> consume_label();
  /// A string literal, with those that continue it after a line break.
  std::optional<std::string> consume_string();
  /// The text of a number with its optional sign.
  std::optional<std::string> consume_number();
  std::optional<std::int64_t> consume_integer();
  std::optional<TableName> consume_table_name();
  std::optional<TypeSyntax> consume_type_syntax();
  /// Like `consume_type_syntax`, and fails with the errors of `resolve_type`.
  std::optional<DataType> consume_data_type();
  /// The text up to a comma, a closing parenthesis or a column constraint outside parentheses.
  std::optional<std::string> consume_expression();
  /// The text up to a comma or a closing parenthesis outside parentheses.
  std::optional<std::string> consume_list_item();
  /// The text up to an unmatched closing parenthesis or the end.
  std::optional<std::string> consume_query();

  /// Makes `error`, at `token`, the result of the parse, unless there is one already.
  std::nullopt_t fail(Error error, const Token& token);
  /// Fails with kFeatureNotSupported at the last token that was consumed.
  std::nullopt_t fail_as_unsupported(std::string_view feature);
  std::string_view get_sql() const { return sql_; }
  bool has_failed() const { return error_.has_value(); }

  /// Returns the error of `fail`, or else a syntax error at the furthest token that did not match
  /// unless `is_match` is true and every token is consumed.
  [[nodiscard]] Status finish(bool is_match);

  const Token* position;
  const Token* const end;

 protected:
  /// The token of the error that `finish(false)` returns.
  const Token& get_error_token() const;
  /// Makes the next token a candidate for the syntax error. Returns false.
  bool record_mismatch() {
    furthest_mismatch_ = std::max(furthest_mismatch_, position);
    return false;
  }

 private:
  /// Returns the next token if `is_match` and the parse has not failed, and otherwise null.
  const Token* consume_token_if(bool is_match);
  std::optional<std::string> consume_text_until(auto is_terminator);

  std::string_view sql_;
  Token end_token_;
  const Token* furthest_mismatch_;
  std::optional<Error> error_;
  Token error_token_;
};

}  // namespace fenceline
