#pragma once

#include <optional>
#include <span>

#include "schema/column_vector.h"
#include "sql/dialect/binder/bound_tree.h"

/// The rows of an INSERT whose values and defaults are only constants and parameters.
namespace fenceline {

/// Whether `statement` is such an INSERT, without any further clause.
bool is_values_insert(const dialect::BoundStatement& statement);

/// Requires `is_values_insert`. Returns nothing if a parameter needs rounding to an integer or does
/// not fit its column, or if the rows are too large for one batch.
std::optional<RowBatch> make_inserted_rows(const dialect::BoundStatement& statement,
                                           std::span<const Value> parameters,
                                           const FormatOptions& options);

}  // namespace fenceline
