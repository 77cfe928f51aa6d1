#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "schema/data_type.h"
#include "sql/query/lexer.h"
#include "sql/query/table_name.h"

namespace fenceline {

/// The state of parsing one statement, and the terminals of the grammars. A terminal that fails
/// may leave `position` anywhere.
class TokenCursor {
 public:
  /// `tokens` are those of `sql`.
  TokenCursor(std::string_view sql, std::span<const Token> tokens)
      : position(tokens.data()),
        end(tokens.data() + tokens.size()),
        sql_(sql),
        furthest_mismatch_(position) {}

  /// Consumes the space-separated keywords and symbols of `phrase`.
  bool consume_phrase(std::string_view phrase);
  /// Consumes one of the `|`-separated `phrases` and returns it.
  std::optional<std::string_view> consume_any_phrase(std::string_view phrases);
  /// An identifier that is not a reserved word.
  std::optional<std::string> consume_identifier();
  /// An identifier or any keyword.
  std::optional<std::string> consume_label();
  std::optional<std::string> consume_string();
  /// The text of a number with its optional sign.
  std::optional<std::string> consume_number();
  std::optional<std::int64_t> consume_integer();
  std::optional<TableName> consume_table_name();
  std::optional<DataType> consume_data_type();
  /// The text up to a comma, a closing parenthesis or a column constraint outside parentheses.
  std::optional<std::string> consume_expression();
  /// The text up to an unmatched closing parenthesis or the end.
  std::optional<std::string> consume_query();

  /// Makes `error` the result of the parse, unless there is one already.
  std::nullopt_t fail(Error error);
  std::nullopt_t fail_as_unsupported(std::string_view feature);
  bool has_failed() const { return error_.has_value(); }

  /// Returns the error of `fail`, or else a syntax error at the furthest token that did not match
  /// unless `is_match` is true and every token is consumed.
  [[nodiscard]] Status finish(bool is_match);

  const Token* position;
  const Token* const end;

 private:
  /// Returns the next token if `accept` holds for it, or else null.
  const Token* consume_token(auto accept);
  std::optional<std::string> consume_text_until(auto is_terminator);

  std::string_view sql_;
  const Token* furthest_mismatch_;
  std::optional<Error> error_;
};

}  // namespace fenceline
