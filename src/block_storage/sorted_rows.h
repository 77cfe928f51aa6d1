#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "schema/column_vector.h"
#include "schema/table_definition.h"

namespace fenceline {

/// Rows with all columns of a table, and the order in which they are stored.
struct SortedRows {
  std::vector<ColumnVector> columns;
  /// The encoded primary key of each row. All are empty in a table without one.
  ColumnVector keys{PhysicalType::kBytes};
  /// Row numbers in key order. Rows without a key keep their order.
  std::vector<std::uint32_t> order;
};

/// Errors: kUniqueViolation; kProgramLimitExceeded for a long key.
[[nodiscard]] Result<SortedRows> sort_rows(const TableDefinition& definition,
                                           std::vector<ColumnVector> columns);

std::vector<ColumnVector> make_empty_columns(const TableDefinition& definition);

}  // namespace fenceline
