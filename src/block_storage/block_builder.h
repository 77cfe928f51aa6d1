#pragma once

#include <set>
#include <string>
#include <vector>

#include "block_storage/block_reader.h"
#include "block_storage/parquet_codec.h"
#include "block_storage/sorted_rows.h"

namespace fenceline {

inline constexpr std::size_t kRowsPerGroup = 1024;

/// A block whose object has no ID yet.
struct EncodedBlock {
  Block block;
  std::string parquet_bytes;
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

/// About the decoded size of a full block of rows like those of `columns`, which are in key order.
std::size_t estimate_full_block_size(const TableDefinition& definition,
                                     std::span<const ColumnVector> columns);

/// Divides `rows.order` into blocks with a fill ratio of up to about 1.
std::vector<RowList> divide_into_blocks(const TableDefinition& definition, const SortedRows& rows);

/// Returns row groups for `splice_parquet`. Unlike in a stored block, even an only one has
/// summaries.
EncodedBlock encode_rows(const TableDefinition& definition, const SortedRows& rows,
                         RowList block_rows);
EncodedBlock encode_block(const TableDefinition& definition, const SortedRows& rows,
                          RowList block_rows);

/// Replaces the summaries of the row groups of `block`, whose files are `bytes`, and adds those
/// that its indexed columns lack.
[[nodiscard]] Status summarize_indexed_columns(const BlockReader& reader, std::string_view bytes,
                                               Block& block);

/// Removes the summaries of `block` that `definition` does not call for.
void prune_summaries(const TableDefinition& definition, Block& block);

}  // namespace fenceline
