#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/dialect/parser/query_cursor.h"
#include "sql/dialect/parser/syntax_tree.h"

/// The rules of PostgreSQL's grammar for queries and row changes. Each consumes its tokens, and
/// throws kSyntaxError, or kFeatureNotSupported for valid syntax that has no translation.
namespace fenceline::dialect {

// statement_grammar.cpp
/// Consumes every token.
Statement parse_statement(QueryCursor& cursor);

// query_grammar.cpp
Query parse_query(QueryCursor& cursor);
/// Parses the rest of a query whose WITH clause is already consumed.
Query parse_query_after(QueryCursor& cursor, WithClause with);
WithClause parse_with_clause(QueryCursor& cursor);
SelectItem parse_select_item(QueryCursor& cursor);
FromItem parse_from_item(QueryCursor& cursor);
FromItem parse_table_name(QueryCursor& cursor);
/// Parses `(name, ...)`.
std::vector<std::string> parse_name_list(QueryCursor& cursor);
/// Returns no item if no ORDER BY follows.
std::vector<SortItem> parse_order_by(QueryCursor& cursor);
/// Parses the content of the parentheses after OVER.
Window parse_window(QueryCursor& cursor);

// operator_grammar.cpp
Expression parse_expression(QueryCursor& cursor);
std::vector<Expression> parse_expression_list(QueryCursor& cursor);
/// Parses an expression that ends before IN, LIKE, BETWEEN and any weaker operator.
Expression parse_operand(QueryCursor& cursor);

// primary_grammar.cpp
Expression parse_primary(QueryCursor& cursor);

// function_grammar.cpp
/// Parses the parentheses and clauses that follow the function name `name`.
Expression parse_function_call(QueryCursor& cursor, std::string name, std::uint32_t position);

// typed_literal_grammar.cpp
/// Parses a literal such as DATE '2026-01-01', or consumes nothing.
std::optional<Expression> parse_typed_literal(QueryCursor& cursor);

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
