#pragma once

#include <optional>
#include <span>
#include <vector>

#include "block_storage/partition_writer.h"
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

/// Returns the values of `columns` in each of `rows`. The table needs no primary key.
Task<Result<std::vector<std::vector<Value>>>> read_row_values(
    CacheReader cache, std::shared_ptr<const TableVersion> table, std::span<const RowId> rows,
    std::span<const ColumnId> columns);

/// Receives one of the searched values and a row that has it, whose key is empty in a table without
/// a primary key. Returns false to end the search.
using MatchVisitor = std::function<bool(const EncodedKey&, RowKey)>;

/// Finds the rows whose `columns` have one of `values`, which are sorted.
Task<Status> visit_matching_rows(WriterServices services, std::shared_ptr<const TableVersion> table,
                                 std::span<const ColumnId> columns,
                                 std::span<const EncodedKey> values, const MatchVisitor& visit);

/// The inverse of `encode_unique_key`.
std::vector<Value> decode_unique_key(std::string_view key, const TableDefinition& definition,
                                     std::span<const ColumnId> columns);

}  // namespace fenceline
