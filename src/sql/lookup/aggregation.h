#pragma once

#include <optional>
#include <span>

#include "sql/lookup/row_selection.h"

namespace fenceline::lookup {

/// Returns one row of `columns` for each group of `input`, or nothing if a value is out of range.
/// An aggregate of type numeric is held as an unscaled wide integer, so that it can be sorted.
std::optional<RowSelection> aggregate_rows(const RowSelection& input,
                                           std::span<const Expression> columns);

/// Returns the values of a numeric(p,`scale`) column as an unconstrained numeric.
std::shared_ptr<const ColumnVector> convert_to_unconstrained(const ColumnVector& decimals,
                                                             int scale);

/// Converts the numeric aggregates of `groups` to the representation of their result type.
void finalize_aggregates(RowSelection& groups, std::span<const Expression> columns);

}  // namespace fenceline::lookup
