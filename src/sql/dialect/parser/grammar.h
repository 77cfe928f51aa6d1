#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/dialect/parser/syntax_tree.h"
#include "sql/dialect/parser/token_stream.h"

/// The rules of PostgreSQL's grammar for queries and row changes. Each consumes its tokens, and
/// throws kSyntaxError, or kFeatureNotSupported for valid syntax that has no translation.
namespace fenceline::dialect {

// statement_grammar.cpp
/// Consumes every token.
Statement parse_statement(TokenStream& tokens);

// query_grammar.cpp
Query parse_query(TokenStream& tokens);
/// Parses the rest of a query whose WITH clause is already consumed.
Query parse_query_after(TokenStream& tokens, WithClause with);
WithClause parse_with_clause(TokenStream& tokens);
SelectItem parse_select_item(TokenStream& tokens);
FromItem parse_from_item(TokenStream& tokens);
FromItem parse_table_name(TokenStream& tokens);
/// Parses `(name, ...)`.
std::vector<std::string> parse_name_list(TokenStream& tokens);
/// Returns no item if no ORDER BY follows.
std::vector<SortItem> parse_order_by(TokenStream& tokens);
/// Parses the content of the parentheses after OVER.
Window parse_window(TokenStream& tokens);

// operator_grammar.cpp
Expression parse_expression(TokenStream& tokens);
std::vector<Expression> parse_expression_list(TokenStream& tokens);
/// Parses an expression that ends before IN, LIKE, BETWEEN and any weaker operator.
Expression parse_operand(TokenStream& tokens);

// primary_grammar.cpp
Expression parse_primary(TokenStream& tokens);

// function_grammar.cpp
/// Parses the parentheses and clauses that follow the function name `name`.
Expression parse_function_call(TokenStream& tokens, std::string name, std::uint32_t position);

// type_grammar.cpp
TypeSyntax parse_type_name(TokenStream& tokens);
/// Parses a literal such as DATE '2026-01-01', or consumes nothing.
std::optional<Expression> parse_typed_literal(TokenStream& tokens);

template <std::same_as<Expression>... Arguments>
std::vector<Expression> make_arguments(Arguments... arguments) {
  std::vector<Expression> list;
  list.reserve(sizeof...(arguments));
  (list.push_back(std::move(arguments)), ...);
  return list;
}

inline Expression make_expression(ExpressionKind kind, std::uint32_t position, std::string text,
                                  std::vector<Expression> arguments = {}) {
  return {kind, position, std::move(text), std::move(arguments)};
}

inline Expression make_cast(Expression operand, TypeSyntax type, std::uint32_t position) {
  Expression cast =
      make_expression(ExpressionKind::kCast, position, "", make_arguments(std::move(operand)));
  cast.type = std::move(type);
  return cast;
}

}  // namespace fenceline::dialect
