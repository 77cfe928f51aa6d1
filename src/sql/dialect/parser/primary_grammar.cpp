#include "sql/dialect/parser/grammar.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using enum ExpressionKind;

Expression parse_subquery(QueryCursor& cursor, ExpressionKind kind, std::uint32_t position) {
  Expression expression{kind, position};
  expression.subquery = cursor.arena.create_object(cursor.parse_in_parentheses(parse_query));
  return expression;
}

Expression parse_parenthesized(QueryCursor& cursor, std::uint32_t position) {
  cursor.expect("(");
  Expression expression{kScalarSubquery, position};
  if (cursor.has_query()) {
    expression.subquery = cursor.arena.create_object(parse_query(cursor));
  } else if (const ExpressionList fields = parse_expression_list(cursor); fields.size() == 1) {
    expression = fields[0];
  } else {
    expression = {kRow, position, "", fields};
  }
  cursor.expect(")");
  if (!cursor.accept(".")) return expression;
  // The only records are those of information_schema._pg_expandarray.
  if (!cursor.matches_any({"x", "n"}))
    throw_unsupported("field selection", cursor.get_byte_position());
  return {kFunction, position, cursor.take_text() == "x" ? ".x" : ".n",
          make_arguments(cursor, expression)};
}

Expression parse_case(QueryCursor& cursor, std::uint32_t position) {
  ExpressionBuffer arguments;
  const bool has_operand = !cursor.matches("when");
  if (has_operand) arguments.push_back(parse_expression(cursor));
  cursor.expect("when");
  do {
    arguments.push_back(parse_expression(cursor));
    cursor.expect("then");
    arguments.push_back(parse_expression(cursor));
  } while (cursor.accept("when"));
  arguments.push_back(cursor.accept("else") ? parse_expression(cursor) : Expression{});
  cursor.expect("end");
  return {has_operand ? kSimpleCase : kCase, position, "", cursor.arena.copy_range(arguments)};
}

Expression parse_array(QueryCursor& cursor, std::uint32_t position) {
  if (cursor.matches("(")) return parse_subquery(cursor, kArray, position);
  cursor.expect("[");
  if (cursor.matches("[")) throw_unsupported("a multidimensional array", position);
  ExpressionList elements;
  if (!cursor.matches("]")) elements = parse_expression_list(cursor);
  cursor.expect("]");
  return {kArray, position, "", elements};
}

Expression parse_cast(QueryCursor& cursor, std::uint32_t position) {
  cursor.expect("(");
  Expression operand = parse_expression(cursor);
  cursor.expect("as");
  const TypeSyntax* type = cursor.take_type();
  cursor.expect(")");
  return make_cast(cursor, operand, type, position);
}

/// Parses a column reference or a function call.
Expression parse_name(QueryCursor& cursor, std::uint32_t position) {
  const bool is_function_keyword = cursor.matches_any({"left", "right"}) && cursor.matches("(", 1);
  absl::InlinedVector<std::string_view, 4> names{is_function_keyword ? cursor.take_text()
                                                                     : cursor.take_identifier()};
  bool is_star = false;
  while (!is_star && cursor.accept(".")) {
    is_star = cursor.accept("*");
    names.push_back(is_star ? "" : cursor.take_label());
  }
  if (names.size() > 3) throw_unsupported("a cross-database reference", position);
  std::string_view qualifier = names.size() > 1 ? names[names.size() - 2] : "";
  if (!is_star && cursor.matches("(")) {
    const bool is_builtin = qualifier.empty() || qualifier == "pg_catalog";
    return parse_function_call(
        cursor,
        is_builtin ? names.back()
                   : cursor.arena.copy_text(fmt::format("{}.{}", qualifier, names.back())),
        position);
  }
  // The only argument of a reference is the schema of its table, if it names one.
  ExpressionList schema;
  if (names.size() == 3)
    schema = cursor.arena.copy_range(std::array{Expression{kString, position, names[0]}});
  return {.kind = is_star ? kStar : kColumn,
          .position = position,
          .text = names.back(),
          .arguments = schema,
          .qualifier = qualifier};
}

Expression parse_word(QueryCursor& cursor, std::uint32_t position) {
  if (cursor.accept("null")) return {kNull, position};
  if (cursor.accept("default")) return {kDefault, position};
  if (cursor.matches_any({"true", "false"})) return {kBoolean, position, cursor.take_text()};
  if (cursor.accept("case")) return parse_case(cursor, position);
  if (cursor.accept("cast")) return parse_cast(cursor, position);
  if (cursor.accept("array")) return parse_array(cursor, position);
  if (cursor.matches("(", 1)) {
    if (cursor.accept("exists")) return parse_subquery(cursor, kExists, position);
    if (cursor.accept("row")) {
      return {kRow, position, "", cursor.parse_in_parentheses(parse_expression_list)};
    }
  }
  cursor.reject_keywords({"current_time", "system_user"});
  if (cursor.matches_any({"current_date", "current_timestamp", "localtime", "localtimestamp",
                          "current_user", "current_role", "session_user", "user", "current_catalog",
                          "current_schema"})) {
    std::string_view name = cursor.take_text();
    if (cursor.matches("(")) return parse_function_call(cursor, name, position);
    return {kFunction, position, name};
  }
  if (std::optional<Expression> literal = parse_typed_literal(cursor)) return *literal;
  return parse_name(cursor, position);
}

}  // namespace

Expression parse_primary(QueryCursor& cursor) {
  const std::uint32_t position = cursor.get_byte_position();
  switch (cursor.peek().kind) {
    case TokenKind::kNumber:
      return {kNumber, position, cursor.take_text()};
    case TokenKind::kString:
      return {kString, position, cursor.take_text()};
    case TokenKind::kParameter:
      return {kParameter, position, cursor.take_text()};
    case TokenKind::kWord:
    case TokenKind::kQuotedIdentifier:
      return parse_word(cursor, position);
    default:
      return parse_parenthesized(cursor, position);
  }
}

}  // namespace fenceline::dialect
