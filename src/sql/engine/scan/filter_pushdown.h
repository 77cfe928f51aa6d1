#pragma once

#include <duckdb/planner/expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "sql/engine/scan/disjunction.h"

namespace fenceline {

/// Returns what `filter` implies about single columns of `scan`. The result only prunes: DuckDB
/// still applies the filter.
Disjunction derive_disjunction(const duckdb::Expression& filter, const duckdb::LogicalGet& scan,
                               std::span<const ColumnDefinition> columns);

/// Adds what `filter` implies about `column` to `constraints`.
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
