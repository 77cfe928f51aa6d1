#pragma once

#include <vector>

#include "sql/dialect/parser/syntax_tree.h"

namespace fenceline::dialect {

/// Returns the items of `with`, each after the other items that it refers to. Only WITH RECURSIVE
/// can refer to a later item. Throws kFeatureNotSupported for mutual recursion, as PostgreSQL does.
std::vector<const CommonTable*> sort_common_tables(const WithClause& with);

}  // namespace fenceline::dialect
