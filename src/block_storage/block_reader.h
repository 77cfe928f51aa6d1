#pragma once

#include <optional>
#include <span>
#include <vector>

#include "block_storage/manifest.h"
#include "block_storage/row_group_slice.h"
#include "schema/table_definition.h"

namespace fenceline {

/// Selects rows and columns of one row group.
struct SliceRequest {
  std::vector<ChunkLocation> chunks;
  /// See `encode_slice_request`.
  std::string encoded;
};

/// Reads columns of one table version's blocks. Its arguments must outlive it. Thread-safe.
class BlockReader {
 public:
  BlockReader(ObjectCache& cache, const TableDefinition& definition)
      : cache_(cache), definition_(definition) {}

  const TableDefinition& get_definition() const { return definition_; }

  /// Returns nothing unless every column is cached in decoded form.
  std::optional<RowBatch> find_row_group(const Block& block, const RowGroup& row_group,
                                         std::span<const ColumnId> columns) const;

  /// Decodes and caches the columns that are not cached. Takes at most one ranged GET.
  Task<Result<RowBatch>> read_row_group(const Block& block, const RowGroup& row_group,
                                        Placement placement, std::span<const ColumnId> columns,
                                        RequestOptions options) const;

  /// Returns nothing if `selector` needs a column that the block does not store.
  std::optional<SliceRequest> make_slice_request(const Block& block, const RowGroup& row_group,
                                                 std::span<const ColumnId> columns,
                                                 const RowSelector& selector) const;

  /// Returns nothing unless the slice is cached.
  std::optional<RowBatch> find_slice(const Block& block, const RowGroup& row_group,
                                     std::span<const ColumnId> columns,
                                     const SliceRequest& request) const;

  /// Returns the selected rows, which the server that caches `row_group` decodes. Returns nothing
  /// if they are too large or its reply is malformed. Takes at most one ranged GET.
  Task<Result<std::optional<RowBatch>>> read_slice(const Block& block, const RowGroup& row_group,
                                                   Placement placement,
                                                   std::span<const ColumnId> columns,
                                                   SliceRequest request) const;

  /// Decodes one column from the bytes of `row_group`, without the cache.
  [[nodiscard]] Result<ColumnVector> decode_column(const Block& block, const RowGroup& row_group,
                                                   ColumnId column,
                                                   std::string_view row_group_bytes) const;

  /// Decodes one column of `row_groups` from the whole file `bytes`.
  [[nodiscard]] Result<ColumnVector> decode_column(const Block& block,
                                                   std::span<const RowGroup> row_groups,
                                                   ColumnId column, std::string_view bytes) const;

  /// Decodes every column of the definition likewise.
  [[nodiscard]] Result<std::vector<ColumnVector>> decode_row_groups(
      const Block& block, std::span<const RowGroup> row_groups, std::string_view bytes) const;

 private:
  struct DecodedRowGroup;

  /// Returns nothing if `decoded`, which may be null, lacks a column that the block stores.
  std::optional<RowBatch> select_columns(const Block& block, const RowGroup& row_group,
                                         const DecodedRowGroup* decoded,
                                         std::span<const ColumnId> columns) const;
  ChunkLocation locate_chunk(const RowGroup& row_group, std::size_t position,
                             ColumnId column) const;
  /// Returns an empty chunk for a column that the block does not store.
  std::vector<ChunkLocation> locate_chunks(const Block& block, const RowGroup& row_group,
                                           std::span<const ColumnId> columns) const;
  std::optional<RowBatch> convert_slice(const Block& block, std::span<const ColumnId> columns,
                                        std::span<const ChunkLocation> chunks,
                                        std::string_view slice) const;
  ColumnVector make_constant_column(const Block& block, ColumnId column,
                                    std::size_t row_count) const;

  ObjectCache& cache_;
  const TableDefinition& definition_;
};

}  // namespace fenceline
