#include "sql/dialect/parser/as_of_grammar.h"

#include <absl/strings/match.h>

#include "sql/dialect/parser/grammar.h"

namespace fenceline::dialect {
namespace {

std::string_view get_text(const Token* first, const Token* end) {
  return {first->text.begin(), end[-1].text.end()};
}

bool has_subquery(const Expression& expression) {
  return expression.subquery != nullptr || std::ranges::any_of(expression.arguments, has_subquery);
}

}  // namespace

const AsOfClause* parse_as_of_clause(QueryCursor& cursor) {
  const Token* const start = cursor.position;
  const bool is_time = cursor.accept("for", "system_time", "as", "of");
  if (!is_time && !cursor.accept("for", "system_version", "as", "of")) return nullptr;
  const Token* const operand_start = cursor.position;
  AsOfClause clause{.type = {is_time ? TypeId::kTimestampTz : TypeId::kBigint},
                    .operand = parse_operand(cursor)};
  clause.text = get_text(start, cursor.position);
  clause.operand_text = get_text(operand_start, cursor.position);
  clause.has_parameter =
      std::ranges::contains(operand_start, cursor.position, TokenKind::kParameter, &Token::kind);
  if (clause.has_parameter && has_subquery(clause.operand))
    throw_unsupported("AS OF with both a parameter and a subquery", clause.operand.position);
  return cursor.arena.create_object(std::move(clause));
}

bool may_have_as_of_clause(std::string_view sql) {
  for (std::size_t index = sql.find('_'); index != std::string_view::npos;
       index = sql.find('_', index + 1)) {
    if (absl::EndsWithIgnoreCase(sql.substr(0, index), "system")) return true;
  }
  return false;
}

std::vector<const AsOfClause*> list_as_of_clauses(std::string_view sql, Arena& arena) {
  const std::vector<Token> tokens = get_or_throw(read_tokens(sql));
  QueryCursor cursor(sql, tokens, arena);
  std::vector<const AsOfClause*> clauses;
  while (cursor.position != cursor.end) {
    if (const AsOfClause* clause = parse_as_of_clause(cursor)) {
      clauses.push_back(clause);
    } else {
      ++cursor.position;
    }
  }
  return clauses;
}

}  // namespace fenceline::dialect
