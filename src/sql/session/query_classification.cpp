#include "sql/session/query_classification.h"

#include <algorithm>
#include <initializer_list>

#include "sql/query/lexer.h"

namespace fenceline {
namespace {

bool is_any_keyword(const Token& token, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords,
                             [&](std::string_view keyword) { return token.is_keyword(keyword); });
}

}  // namespace

bool is_commit_lsn_query(std::string_view sql) {
  Lexer lexer(sql);
  if (!lexer.read_token().is_keyword("select") ||
      !is_any_keyword(lexer.read_token(), {"fenceline_commit_lsn", "pg_advisory_unlock_all"}) ||
      !lexer.read_token().is_symbol("(") || !lexer.read_token().is_symbol(")")) {
    return false;
  }
  // Only a cast and an alias may follow.
  Token token = lexer.read_token();
  for (; token.is_symbol("::") || token.is_keyword("as"); token = lexer.read_token())
    lexer.read_token();
  if (token.kind == TokenKind::kWord) token = lexer.read_token();
  return token.kind == TokenKind::kEnd;
}

bool has_write_keywords(std::string_view sql) {
  Lexer lexer(sql);
  // A row change begins the statement, or follows a WITH clause or the options of EXPLAIN.
  bool may_begin_change = true;
  bool follows_for = false;
  for (Token token = lexer.read_token();
       token.kind != TokenKind::kEnd && token.kind != TokenKind::kInvalid;
       token = lexer.read_token()) {
    if ((may_begin_change && is_any_keyword(token, {"insert", "update", "delete", "merge"})) ||
        (follows_for && is_any_keyword(token, {"update", "share", "no", "key"}))) {
      return true;
    }
    may_begin_change =
        token.is_symbol(")") || is_any_keyword(token, {"analyze", "analyse", "verbose"});
    follows_for = token.is_keyword("for");
  }
  return false;
}

}  // namespace fenceline
