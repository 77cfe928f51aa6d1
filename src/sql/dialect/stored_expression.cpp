#include "sql/dialect/stored_expression.h"

#include <map>

#include "schema/text_format.h"
#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"
#include "sql/query/sequence_access.h"

namespace fenceline {
namespace {

using dialect::Expression;
using dialect::ExpressionKind;

bool has_subquery_or_parameter(const Expression& expression) {
  return expression.subquery != nullptr || expression.kind == ExpressionKind::kParameter ||
         std::ranges::any_of(expression.arguments, has_subquery_or_parameter);
}

}  // namespace

Result<Expression> parse_text_of_expression(std::string_view text, dialect::Arena& arena) {
  Expression expression;
  Status status = dialect::catch_errors(
      text, [&] { expression = dialect::parse_stored_expression(text, arena); });
  if (!status) status.error().position = 0;
  return status.transform([&] { return expression; });
}

Result<Expression> parse_constant_expression(std::string_view text, dialect::Arena& arena) {
  ASSIGN_OR_RETURN(const Expression syntax, parse_text_of_expression(text, arena));
  if (!has_subquery_or_parameter(syntax)) return syntax;
  return make_error(ErrorCode::kFeatureNotSupported,
                    "cannot use a subquery or a parameter in the expression {}", text);
}

std::string make_session_independent(const dialect::BoundStatement& statement) {
  std::map<std::size_t, dialect::Bound> literals;
  for (const dialect::Bound literal : statement.datetime_literals)
    literals.emplace(literal->position - 1, literal);
  // A literal that is read as two types, as the operand of BETWEEN can be, has no single value.
  for (const dialect::Bound literal : statement.datetime_literals) {
    const auto entry = literals.find(literal->position - 1);
    if (entry != literals.end() && entry->second->type != literal->type) literals.erase(entry);
  }
  // By offset, the end of the replaced text and its replacement.
  std::map<std::size_t, std::pair<std::size_t, std::string>> replacements;
  for (const auto& [offset, literal] : literals) {
    auto& [end, replacement] = replacements[offset];
    replacement = fmt::format("'{}'", format_text(literal->type, *literal->value, {}));
    // A literal can continue in further tokens.
    Lexer lexer(statement.text.substr(offset));
    for (Token token = lexer.read_token(); token.kind == TokenKind::kString;
         token = lexer.read_token())
      end = static_cast<std::size_t>(token.text.end() - statement.text.begin());
  }
  for (const dialect::TypeReference& type : statement.user_types) {
    if (type.name_size == 0) continue;
    replacements[type.name_offset] = {
        type.name_offset + type.name_size,
        quote_qualified_name(type.relation.definition->user_type->name)};
  }
  std::string text;
  std::size_t copied_size = 0;
  for (const auto& [offset, replacement] : replacements) {
    text.append(statement.text.substr(copied_size, offset - copied_size))
        .append(replacement.second);
    copied_size = replacement.first;
  }
  return text.append(statement.text.substr(copied_size));
}

}  // namespace fenceline
