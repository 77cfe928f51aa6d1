#pragma once

#include <memory>
#include <string_view>

#include "sql/dialect/binder/bound_tree.h"

namespace fenceline::dialect {

/// Only parses what `bind_statement` binds.
[[nodiscard]] Status check_query_syntax(std::string_view sql);

/// Parses and binds one SELECT, VALUES, TABLE, INSERT, UPDATE, DELETE or MERGE, with optional WITH
/// and EXPLAIN. The result does not refer to `sql`.
/// Errors have PostgreSQL's codes; kFeatureNotSupported for valid SQL outside the supported subset.
[[nodiscard]] Result<std::shared_ptr<const BoundStatement>> bind_statement(
    std::string_view sql, const BindingContext& context);

}  // namespace fenceline::dialect
