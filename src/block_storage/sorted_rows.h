#pragma once

#include <cstdint>
#include <functional>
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

using KeyPrefixWriter = std::function<void(std::string& key, std::size_t row)>;

/// Errors: kProgramLimitExceeded for a long key.
[[nodiscard]] Result<ColumnVector> encode_primary_keys(const TableDefinition& definition,
                                                       std::span<const ColumnVector> columns,
                                                       const KeyPrefixWriter& append_prefix = {});

/// Returns whether the primary keys of the rows from `first_row`, of which there is at least one,
/// ascend strictly from `last_key`. Sets `last_key` to that of the last row. True without a key.
bool check_ascending_keys(const TableDefinition& definition, std::span<const ColumnVector> columns,
                          std::size_t first_row, std::string& last_key);

/// Returns row numbers in the order of `keys`. Keys that are already in order keep it.
std::vector<std::uint32_t> sort_keys(const ColumnVector& keys);

/// The kUniqueViolation for the primary key of `row`.
std::unexpected<Error> make_duplicate_error(const TableDefinition& definition,
                                            std::span<const ColumnVector> columns, std::size_t row);
/// `values` has one for each column of `key`.
std::unexpected<Error> make_duplicate_error(const TableDefinition& definition,
                                            const IndexDefinition& key,
                                            std::span<const Value> values);

/// Errors: kUniqueViolation; kProgramLimitExceeded for a long key.
[[nodiscard]] Result<SortedRows> sort_rows(const TableDefinition& definition,
                                           std::vector<ColumnVector> columns);

std::vector<ColumnVector> gather_rows(std::span<const ColumnVector> columns,
                                      std::span<const std::uint32_t> rows);
std::vector<ColumnVector> make_empty_columns(const TableDefinition& definition);

}  // namespace fenceline
