#pragma once

#include "sql/dialect/binder/bound_tree.h"

namespace fenceline::lookup {

/// Returns the query of `statement` with the FROM items and conditions of each simple view in place
/// of that view, so that keys can bound the view's tables. A simple view only joins, filters and
/// computes. The new nodes are in `arena`. Throws if the result is too large for a lookup.
const dialect::BoundQuery& merge_views(const dialect::BoundStatement& statement,
                                       dialect::Arena& arena);

}  // namespace fenceline::lookup
