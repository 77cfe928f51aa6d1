#include "sql/query/token_cursor.h"

#include <gmock/gmock.h>

#include "support/result_matchers.h"

namespace fenceline {
namespace {

template <typename T>
Result<T> parse_all(std::string_view sql, std::optional<T> (TokenCursor::*consume)()) {
  ASSIGN_OR_RETURN(const std::vector<Token> tokens, read_tokens(sql));
  TokenCursor cursor(sql, tokens);
  const std::optional<T> value = (cursor.*consume)();
  RETURN_IF_ERROR(cursor.finish(value.has_value()));
  return value.value_or(T());
}

Result<DataType> parse_type(std::string_view sql) {
  return parse_all(sql, &TokenCursor::consume_data_type);
}

TEST(TokenCursor, resolves_each_spelling_of_a_type) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"INT", "integer"},
      {"pg_catalog.int8", "bigint"},
      {"dec(10, 2)", "numeric(10,2)"},
      {"float", "double precision"},
      {"float(24)", "real"},
      {"char varying(5)", "character varying(5)"},
      {"char", "character(1)"},
      {"\"char\"", "\"char\""},
      {"timestamp(6) with time zone", "timestamp with time zone"},
      {"time without time zone", "time without time zone"},
      {"int[3][]", "integer[]"},
      {"text array", "text[]"},
  };
  for (const auto& [sql, expected] : cases) {
    EXPECT_EQ(format_as(expect_ok(parse_type(sql))), expected) << sql;
  }
}

TEST(TokenCursor, distinguishes_invalid_unknown_and_unsupported_types) {
  const std::pair<std::string_view, ErrorCode> cases[] = {
      {"int with time zone", ErrorCode::kSyntaxError},
      {"varchar(1.5)", ErrorCode::kSyntaxError},
      {"varchar(4294967297)", ErrorCode::kSyntaxError},
      {"\"integer\"", ErrorCode::kUndefinedObject},
      {"public.int4", ErrorCode::kUndefinedObject},
      {"float(54)", ErrorCode::kInvalidParameterValue},
      {"time with time zone", ErrorCode::kFeatureNotSupported},
      {"interval day", ErrorCode::kFeatureNotSupported},
  };
  for (const auto& [sql, expected] : cases) {
    EXPECT_EQ(get_error_code(parse_type(sql)), expected) << sql;
  }
}

TEST(TokenCursor, continues_a_string_only_after_a_line_break) {
  EXPECT_EQ(expect_ok(parse_all("'a'\n 'b''' \n'c'", &TokenCursor::consume_string)), "ab'c");
  EXPECT_EQ(get_error_code(parse_all("'a' 'b'", &TokenCursor::consume_string)),
            ErrorCode::kSyntaxError);
}

}  // namespace
}  // namespace fenceline
