#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using enum ExpressionKind;

Expression parse_subquery(TokenStream& tokens, ExpressionKind kind, std::uint32_t position) {
  Expression expression{kind, position};
  expression.subquery = std::make_shared<Query>(tokens.parse_in_parentheses(parse_query));
  return expression;
}

Expression parse_parenthesized(TokenStream& tokens, std::uint32_t position) {
  tokens.expect("(");
  Expression expression{kScalarSubquery, position};
  if (tokens.has_query()) {
    expression.subquery = std::make_shared<Query>(parse_query(tokens));
  } else if (std::vector<Expression> fields = parse_expression_list(tokens); fields.size() == 1) {
    expression = std::move(fields[0]);
  } else {
    expression = make_expression(kRow, position, "", std::move(fields));
  }
  tokens.expect(")");
  if (!tokens.accept(".")) return expression;
  // The only records are those of information_schema._pg_expandarray.
  if (!tokens.matches_any({"x", "n"})) throw_unsupported("field selection", tokens.get_position());
  return make_expression(kFunction, position, "." + tokens.take().text,
                         make_arguments(std::move(expression)));
}

Expression parse_case(TokenStream& tokens, std::uint32_t position) {
  std::vector<Expression> arguments;
  const bool has_operand = !tokens.matches("when");
  if (has_operand) arguments.push_back(parse_expression(tokens));
  tokens.expect("when");
  do {
    arguments.push_back(parse_expression(tokens));
    tokens.expect("then");
    arguments.push_back(parse_expression(tokens));
  } while (tokens.accept("when"));
  arguments.push_back(tokens.accept("else") ? parse_expression(tokens) : Expression{});
  tokens.expect("end");
  return make_expression(has_operand ? kSimpleCase : kCase, position, "", std::move(arguments));
}

Expression parse_array(TokenStream& tokens, std::uint32_t position) {
  if (tokens.matches("(")) return parse_subquery(tokens, kArray, position);
  tokens.expect("[");
  if (tokens.matches("[")) throw_unsupported("a multidimensional array", position);
  std::vector<Expression> elements;
  if (!tokens.matches("]")) elements = parse_expression_list(tokens);
  tokens.expect("]");
  return make_expression(kArray, position, "", std::move(elements));
}

Expression parse_cast(TokenStream& tokens, std::uint32_t position) {
  tokens.expect("(");
  Expression operand = parse_expression(tokens);
  tokens.expect("as");
  TypeSyntax type = parse_type_name(tokens);
  tokens.expect(")");
  return make_cast(std::move(operand), std::move(type), position);
}

/// Parses a column reference or a function call.
Expression parse_name(TokenStream& tokens, std::uint32_t position) {
  const bool is_function_keyword = tokens.matches_any({"left", "right"}) && tokens.matches("(", 1);
  std::vector<std::string> names{is_function_keyword ? tokens.take().text : tokens.take_name()};
  bool is_star = false;
  while (!is_star && tokens.accept(".")) {
    is_star = tokens.accept("*");
    names.push_back(is_star ? "" : tokens.take_label());
  }
  if (names.size() > 3) throw_unsupported("a cross-database reference", position);
  std::string qualifier = names.size() > 1 ? names[names.size() - 2] : "";
  if (!is_star && tokens.matches("(")) {
    const bool is_builtin = qualifier.empty() || qualifier == "pg_catalog";
    return parse_function_call(tokens, is_builtin ? names.back() : qualifier + "." + names.back(),
                               position);
  }
  return {.kind = is_star ? kStar : kColumn,
          .position = position,
          .text = std::move(names.back()),
          .qualifier = std::move(qualifier)};
}

Expression parse_word(TokenStream& tokens, std::uint32_t position) {
  if (tokens.accept("null")) return {kNull, position};
  if (tokens.accept("default")) return {kDefault, position};
  if (tokens.matches_any({"true", "false"})) return {kBoolean, position, tokens.take().text};
  if (tokens.accept("case")) return parse_case(tokens, position);
  if (tokens.accept("cast")) return parse_cast(tokens, position);
  if (tokens.accept("array")) return parse_array(tokens, position);
  if (tokens.matches("(", 1)) {
    if (tokens.accept("exists")) return parse_subquery(tokens, kExists, position);
    if (tokens.accept("row")) {
      return make_expression(kRow, position, "",
                             tokens.parse_in_parentheses(parse_expression_list));
    }
  }
  tokens.reject_keywords({"current_time", "system_user"});
  if (tokens.matches_any({"current_date", "current_timestamp", "localtime", "localtimestamp",
                          "current_user", "current_role", "session_user", "user", "current_catalog",
                          "current_schema"})) {
    std::string name = tokens.take().text;
    if (tokens.matches("(")) return parse_function_call(tokens, std::move(name), position);
    return {kFunction, position, std::move(name)};
  }
  if (std::optional<Expression> literal = parse_typed_literal(tokens)) return *std::move(literal);
  return parse_name(tokens, position);
}

}  // namespace

Expression parse_primary(TokenStream& tokens) {
  const std::uint32_t position = tokens.get_position();
  switch (tokens.peek().kind) {
    case TokenKind::kNumber:
      return {kNumber, position, tokens.take().text};
    case TokenKind::kString:
      return {kString, position, tokens.take().text};
    case TokenKind::kParameter:
      return {kParameter, position, tokens.take().text};
    case TokenKind::kWord:
    case TokenKind::kQuotedIdentifier:
      return parse_word(tokens, position);
    default:
      return parse_parenthesized(tokens, position);
  }
}

}  // namespace fenceline::dialect
