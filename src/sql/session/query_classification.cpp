#include "sql/session/query_classification.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <initializer_list>

#include "sql/query/lexer.h"

namespace fenceline {
namespace {

bool is_any_keyword(const Token& token, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords,
                             [&](std::string_view keyword) { return token.is_keyword(keyword); });
}

bool is_name(const Token& token, std::string_view name) {
  return token.is_keyword(name) || (token.kind == TokenKind::kQuotedIdentifier &&
                                    token.text.substr(1, token.text.size() - 2) == name);
}

}  // namespace

// SELECT [{* | column} FROM] [CAST(] [pg_catalog.]function() [AS type)] [::type ...] [[AS] alias]
bool is_commit_lsn_query(std::string_view sql) {
  Lexer lexer(sql);
  Token token = lexer.read_token();
  const auto consume_if = [&](bool matches) {
    if (matches) token = lexer.read_token();
    return matches;
  };
  const auto consume_symbol = [&](std::string_view symbol) {
    return consume_if(token.is_symbol(symbol));
  };
  if (!consume_if(token.is_keyword("select"))) return false;
  if (Lexer lookahead = lexer; lookahead.read_token().is_keyword("from")) {
    lexer = lookahead;
    token = lexer.read_token();
  }
  const bool has_cast = consume_if(token.is_keyword("cast")) && consume_symbol("(");
  if (consume_if(is_name(token, "pg_catalog")) && !consume_symbol(".")) return false;
  if (!consume_if(is_name(token, "fenceline_commit_lsn") ||
                  is_name(token, "pg_advisory_unlock_all")) ||
      !consume_symbol("(") || !consume_symbol(")")) {
    return false;
  }
  while (consume_symbol("::") || consume_if(token.is_keyword("as"))) {
    token = lexer.read_token();
    if (has_cast) consume_symbol(")");
  }
  consume_if(token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedIdentifier);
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

bool uses_process_ids(std::string_view sql) {
  // The first test is cheap enough for the longest statement.
  if (!sql.contains("g_") && !sql.contains("G_")) return false;
  return std::ranges::any_of(
      std::array{"pg_backend_pid", "pg_stat_activity", "pg_locks"},
      [&](std::string_view name) { return absl::StrContainsIgnoreCase(sql, name); });
}

}  // namespace fenceline
