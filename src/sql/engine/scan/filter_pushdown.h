#pragma once

#include <duckdb/planner/expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "catalog/scan_constraint.h"

namespace fenceline {

/// Adds what `filter` implies about single columns of `scan` to `constraints`. They only prune:
/// DuckDB still applies the filter.
void derive_constraints(const duckdb::Expression& filter, const duckdb::LogicalGet& scan,
                        const TableDefinition& definition, ScanConstraints& constraints);

void derive_constraints(const duckdb::TableFilter& filter, const ColumnDefinition& column,
                        ScanConstraints& constraints);

struct RequiredSubstring {
  /// In the table's definition.
  std::size_t column_index = 0;
  std::string text;
};

/// Returns a nonempty text that a column of `scan` contains in every row that satisfies `filter`.
std::optional<RequiredSubstring> find_required_substring(const duckdb::Expression& filter,
                                                         const duckdb::LogicalGet& scan);

}  // namespace fenceline
