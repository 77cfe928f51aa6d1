#pragma once

#include <optional>
#include <span>
#include <vector>

#include "catalog/table_scan.h"
#include "transaction/pending_rows.h"

/// Converts between the keys and the row IDs of one version of a table with a primary key.
namespace fenceline {

inline std::uint32_t get_row_partition(RowId row) {
  return static_cast<std::uint32_t>(row >> kRowOrdinalBitCount);
}

inline std::uint64_t get_row_ordinal(RowId row) {
  return static_cast<std::uint64_t>(row) % (std::uint64_t{1} << kRowOrdinalBitCount);
}

/// Returns the row that has each of `keys`, if there is one.
Task<Result<std::vector<std::optional<RowId>>>> find_row_ids(
    CacheReader cache, std::shared_ptr<const TableVersion> table, std::span<const RowKey> keys);

Task<Result<std::vector<RowKey>>> read_row_keys(CacheReader cache,
                                                std::shared_ptr<const TableVersion> table,
                                                std::span<const RowId> rows);

}  // namespace fenceline
