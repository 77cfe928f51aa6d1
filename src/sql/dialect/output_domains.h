#pragma once

#include "sql/dialect/binder/bound_tree.h"

namespace fenceline {

/// Returns the domain that PostgreSQL gives to the output `index` of `query`, or null.
const UserType* find_output_domain(const dialect::BoundQuery& query, std::size_t index);

}  // namespace fenceline
