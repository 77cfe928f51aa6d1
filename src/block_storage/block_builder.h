#pragma once

#include <set>
#include <string>
#include <vector>

#include "block_storage/block_reader.h"
#include "block_storage/parquet_codec.h"
#include "block_storage/sorted_rows.h"

namespace fenceline {

inline constexpr std::size_t kRowsPerGroup = 1024;

/// A block whose objects have no IDs yet.
struct EncodedBlock {
  Block block;
  /// Empty if the block keeps its file.
  std::string parquet_bytes;
  /// Empty if the block needs no index, or keeps its index object.
  std::string index_bytes;
};

std::set<ColumnId> list_summarized_columns(const TableDefinition& definition);

/// The approximate memory size of all rows of `columns`, or of `rows`.
std::size_t get_decoded_size(std::span<const ColumnVector> columns);
std::size_t get_decoded_size(std::span<const ColumnVector> columns, RowList rows);

/// The size of `block` relative to its target: by stored size, decoded size or row count, whichever
/// is the largest. `block` may lack its row groups.
double get_fill_ratio(const Block& block, std::uint64_t row_count);

/// About the number of row groups that the rows of `block` would fill.
std::size_t estimate_row_group_count(const Block& block);

/// Divides `rows.order` into blocks with a fill ratio of up to about 1.
std::vector<RowList> divide_into_blocks(const TableDefinition& definition, const SortedRows& rows);

/// Returns a block with summaries, but without indexes.
EncodedBlock encode_rows(const TableDefinition& definition, const SortedRows& rows,
                         RowList block_rows);
EncodedBlock encode_block(const TableDefinition& definition, const SortedRows& rows,
                          RowList block_rows);

/// Replaces the indexes of `encoded.block`, whose file is `bytes`, and adds the summaries that its
/// indexed columns lack.
[[nodiscard]] Status rebuild_indexes(const BlockReader& reader, std::string_view bytes,
                                     EncodedBlock& encoded);

/// Removes the indexes and summaries that `definition` does not call for. Returns the index object
/// if the block no longer references it.
std::optional<ObjectReference> prune_indexes(const TableDefinition& definition, Block& block);

}  // namespace fenceline
