#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "sql/dialect/parser/query_cursor.h"
#include "sql/dialect/parser/syntax_tree.h"

/// The rules of PostgreSQL's grammar for queries and row changes. Each consumes its tokens, and
/// throws kSyntaxError, or kFeatureNotSupported for valid syntax that is not implemented.
namespace fenceline::dialect {

// statement_grammar.cpp
/// Each of these two parses all of `sql`, which must outlive the tree, as `arena` must.
Statement parse_statement(std::string_view sql, Arena& arena);
Expression parse_stored_expression(std::string_view sql, Arena& arena,
                                   std::size_t* nesting_depth = nullptr);

// query_grammar.cpp
Query parse_query(QueryCursor& cursor);
/// Parses the rest of a query whose WITH clause is already consumed.
Query parse_query_after(QueryCursor& cursor, WithClause with);
/// Parses LIMIT, FETCH and OFFSET, unless `query` has them already.
void parse_row_limits(QueryCursor& cursor, Query& query);
WithClause parse_with_clause(QueryCursor& cursor);
SelectItem parse_select_item(QueryCursor& cursor);
FromItem parse_from_item(QueryCursor& cursor);
FromItem parse_table_name(QueryCursor& cursor);
/// Parses `(name, ...)`.
NameList parse_name_list(QueryCursor& cursor);
/// Returns no item if no ORDER BY follows.
std::span<const SortItem> parse_order_by(QueryCursor& cursor);
/// Parses the content of the parentheses after OVER.
Window parse_window(QueryCursor& cursor);

// operator_grammar.cpp
Expression parse_expression(QueryCursor& cursor);
ExpressionList parse_expression_list(QueryCursor& cursor);
/// Parses an expression that ends before IN, LIKE, BETWEEN and any weaker operator.
Expression parse_operand(QueryCursor& cursor);

// primary_grammar.cpp
Expression parse_primary(QueryCursor& cursor);

// function_grammar.cpp
/// Parses the parentheses and clauses that follow the function name `name`.
Expression parse_function_call(QueryCursor& cursor, std::string_view name, std::uint32_t position);

// typed_literal_grammar.cpp
/// Parses a literal such as DATE '2026-01-01', or consumes nothing.
std::optional<Expression> parse_typed_literal(QueryCursor& cursor);

using ExpressionBuffer = absl::InlinedVector<Expression, 4>;

ExpressionList make_arguments(QueryCursor& cursor,
                              const std::same_as<Expression> auto&... arguments) {
  return cursor.arena.copy_range(std::array{arguments...});
}

inline Expression make_cast(QueryCursor& cursor, const Expression& operand, const TypeSyntax* type,
                            std::uint32_t position) {
  return {.kind = ExpressionKind::kCast,
          .position = position,
          .arguments = make_arguments(cursor, operand),
          .type = type};
}

}  // namespace fenceline::dialect
