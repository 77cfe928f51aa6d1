// Input: the text of a simple Query. Covers the lexer and every grammar except that of queries.

#include "fuzzer.h"
#include "schema/text_format.h"
#include "sql/activity/statement_label.h"
#include "sql/copy/copy_statement.h"
#include "sql/ddl/ddl_statement.h"
#include "sql/query/sequence_access.h"
#include "sql/query/setting_values.h"
#include "sql/session/utility_statement.h"

namespace fenceline {
namespace {

void parse_setting(std::string_view text) {
  parse_boolean_setting(text);
  parse_name_list(text);
  parse_time_zone_setting(text);
  if (const auto duration = parse_duration_setting(text)) {
    FENCELINE_ASSERT(parse_duration_setting(format_duration_setting(*duration)) == duration);
  }
}

void check_token(const Token& token) {
  if (token.kind == TokenKind::kString) {
    if (const Result<std::string> text = decode_string(token)) parse_setting(*text);
  } else if (token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedIdentifier) {
    const std::string name = decode_identifier(token);
    const std::string quoted_name = quote_identifier(name);
    FENCELINE_ASSERT(decode_identifier(Lexer(quoted_name).read_token()) == name);
  }
}

}  // namespace

void check_input(std::string_view input) {
  FENCELINE_ASSERT(validate_text(redact_statement(input, input.size() / 2)).has_value());
  const std::string normalized = normalize_statement(make_statement_label(input)->text);
  FENCELINE_ASSERT(!validate_text(input) || validate_text(normalized));
  std::ignore = is_sole_call(input, "pg_");
  const auto statements = split_statements(input);
  if (!statements) return;
  for (const std::string_view sql : *statements) {
    const Result<std::vector<Token>> tokens = read_tokens(sql);
    FENCELINE_ASSERT(tokens && !tokens->empty());
    for (const Token& token : *tokens) check_token(token);
    for (const std::string& name : list_sequence_names(sql))
      FENCELINE_ASSERT(parse_nextval_call(make_nextval_call(name)) == name);
    std::ignore = ddl::parse_statement(sql, *tokens);
    std::ignore = utility::parse_statement(sql, *tokens);
    std::ignore = parse_copy_statement(sql, *tokens);
  }
}

}  // namespace fenceline
