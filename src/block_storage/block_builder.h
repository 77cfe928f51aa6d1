#pragma once

#include <string>
#include <vector>

#include "block_storage/parquet_codec.h"
#include "block_storage/sorted_rows.h"

namespace fenceline {

inline constexpr std::size_t kTargetBlockSize = 4 << 20;

/// A block whose objects have no IDs yet.
struct EncodedBlock {
  Block block;
  std::string parquet_bytes;
  /// Empty if the block needs no index.
  std::string index_bytes;
};

/// Divides `rows.order` into blocks of about kTargetBlockSize.
std::vector<RowList> divide_into_blocks(const TableDefinition& definition, const SortedRows& rows);

EncodedBlock encode_block(const TableDefinition& definition, const SortedRows& rows,
                          RowList block_rows);

/// Replaces the summaries and the indexes of `encoded.block`, whose row groups are `row_groups`.
void index_block(const TableDefinition& definition, std::span<const ColumnVector> columns,
                 std::span<const RowList> row_groups, EncodedBlock& encoded);

}  // namespace fenceline
