#pragma once

#include <cstddef>
#include <string_view>

#include "schema/column_vector.h"

namespace fenceline {

/// Returns `batch` without most of the rows whose text at `position` does not contain `needle`,
/// which must not be empty. It searches the column's bytes as a whole, which is several times
/// faster than a search in each value.
RowBatch prune_by_substring(RowBatch batch, std::size_t position, std::string_view needle);

}  // namespace fenceline
