#pragma once

#include <vector>

#include "sql/dialect/parser/query_cursor.h"
#include "sql/dialect/parser/syntax_tree.h"

namespace fenceline::dialect {

/// FOR SYSTEM_TIME AS OF operand, or FOR SYSTEM_VERSION AS OF operand.
struct AsOfClause {
  /// All of it, as written.
  std::string_view text;
  std::string_view operand_text;
  /// Of the operand: timestamptz or bigint.
  DataType type;
  Expression operand;
  /// The operand then has no subquery.
  bool has_parameter = false;
};

/// Returns null, and consumes nothing, if no such clause follows.
const AsOfClause* parse_as_of_clause(QueryCursor& cursor);

/// False only if `sql` has no such clause. Much cheaper than reading its tokens.
bool may_have_as_of_clause(std::string_view sql);

/// Returns the clauses in `sql`, except those within the operand of another. Throws like the
/// parser.
std::vector<const AsOfClause*> list_as_of_clauses(std::string_view sql, Arena& arena);

}  // namespace fenceline::dialect
