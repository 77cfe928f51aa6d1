#include "sql/query/lexer.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "support/result_matchers.h"

namespace fenceline {
namespace {

using testing::ElementsAre;

std::vector<std::string_view> get_token_texts(std::string_view sql) {
  std::vector<std::string_view> texts;
  for (const Token& token : expect_ok(read_tokens(sql))) texts.push_back(token.text);
  return texts;
}

TEST(Lexer, separates_operators_numbers_and_parameters) {
  EXPECT_THAT(get_token_texts("a<=-1.5e3::int||$12--x\n.5 1_000"),
              ElementsAre("a", "<=", "-", "1.5e3", "::", "int", "||", "$12", ".5", "1_000"));
}

TEST(Lexer, splits_only_at_semicolons_outside_quotes_and_comments) {
  EXPECT_THAT(
      expect_ok(split_statements(R"(;select ';''', "a;" ; /* /* ; */ ; */ x $t$;$$$t$ E'\';';;)")),
      ElementsAre(R"(select ';''', "a;")", R"(x $t$;$$$t$ E'\';')"));
  EXPECT_THAT(expect_ok(split_statements(" -- nothing")), ElementsAre());
}

TEST(Lexer, reports_the_character_position_of_an_invalid_token) {
  for (const std::string_view sql :
       {"é 'secret", "é \"a", "é /* /* */", "é $$a", "é 1x", "é \"\""}) {
    const Error error = split_statements(sql).error();
    EXPECT_EQ(error.code, ErrorCode::kSyntaxError) << sql;
    EXPECT_EQ(error.position, 3) << sql;
    EXPECT_FALSE(error.message.contains("secret"));
  }
}

TEST(Lexer, refuses_statements_beyond_the_limits) {
  EXPECT_EQ(get_error_code(split_statements(std::string(kMaxNestingDepth + 1, '('))),
            ErrorCode::kStatementTooComplex);
  EXPECT_EQ(get_error_code(split_statements(std::string(kMaxStatementLength + 1, 'a'))),
            ErrorCode::kProgramLimitExceeded);
}

TEST(Lexer, decodes_strings_and_identifiers) {
  EXPECT_EQ(expect_ok(decode_string(Lexer(R"(e'a''\n\x41\101\u00e9\ud83d\ude00\\')").read_token())),
            "a'\nAAé😀\\");
  EXPECT_EQ(expect_ok(decode_string(Lexer("$q$a'$$q$").read_token())), "a'$");
  EXPECT_EQ(get_error_code(decode_string(Lexer(R"(E'\xff')").read_token())),
            ErrorCode::kCharacterNotInRepertoire);
  EXPECT_EQ(decode_identifier(Lexer("MiXed").read_token()), "mixed");
  EXPECT_EQ(decode_identifier({TokenKind::kWord, std::string(62, 'a') + "é"}),
            std::string(62, 'a'));
}

TEST(Lexer, reads_back_a_quoted_identifier) {
  EXPECT_TRUE(rc::check([] {
    const auto name = *rc::gen::nonEmpty(
        rc::gen::container<std::string>(rc::gen::elementOf(std::string("aZ1_\" .$"))));
    RC_PRE(name.size() <= kMaxNameSize);
    RC_ASSERT(decode_identifier(Lexer(quote_identifier(name)).read_token()) == name);
  }));
}

}  // namespace
}  // namespace fenceline
