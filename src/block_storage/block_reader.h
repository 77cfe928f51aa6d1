#pragma once

#include <optional>
#include <span>
#include <vector>

#include "block_storage/decoding_memory.h"
#include "block_storage/manifest.h"
#include "schema/column_vector.h"
#include "schema/table_definition.h"

namespace fenceline {

ColumnVector repeat_value(const ColumnDefinition& column, const Value& value,
                          std::size_t row_count);

/// Reads columns of one table version's blocks. Its arguments must outlive it. Thread-safe.
class BlockReader {
 public:
  BlockReader(CacheReader cache, const TableDefinition& definition)
      : cache_(cache), definition_(definition) {}

  const TableDefinition& get_definition() const { return definition_; }

  /// Returns nothing unless every column is cached in decoded form.
  std::optional<RowBatch> find_row_group(const Block& block, const RowGroup& row_group,
                                         std::span<const ColumnId> columns) const;

  /// Decodes and caches the columns that are not cached. Takes at most one ranged GET.
  /// Adds their size to `memory` first, unless that is null.
  Task<Result<RowBatch>> read_row_group(const Block& block, const RowGroup& row_group,
                                        Placement placement, std::span<const ColumnId> columns,
                                        RequestOptions options,
                                        DecodingMemory* memory = nullptr) const;

  /// Adds `batch`, which has all rows of `columns`, to the cached columns of `row_group`.
  void cache_columns(const Block& block, const RowGroup& row_group,
                     std::span<const ColumnId> columns, const RowBatch& batch) const;

  /// Returns the values of a column that `block` does not store.
  ColumnVector make_constant_column(const Block& block, ColumnId column,
                                    std::size_t row_count) const;

  /// Returns the decoded size of one row of `make_constant_column`, or 0 if `block` stores
  /// `column`.
  std::size_t get_constant_size(const Block& block, ColumnId column) const;

  /// Decodes one column from the bytes of `row_group`, without the cache.
  [[nodiscard]] Result<ColumnVector> decode_column(const Block& block, const RowGroup& row_group,
                                                   ColumnId column,
                                                   std::string_view row_group_bytes) const;

  /// Decodes one column of `row_groups` from `bytes`, the result of `read_block_files`.
  [[nodiscard]] Result<ColumnVector> decode_column(const Block& block,
                                                   std::span<const RowGroup> row_groups,
                                                   ColumnId column, std::string_view bytes) const;

  /// Decodes every column of the definition likewise.
  [[nodiscard]] Result<std::vector<ColumnVector>> decode_row_groups(
      const Block& block, std::span<const RowGroup> row_groups, std::string_view bytes) const;

 private:
  struct DecodedRowGroup;

  const Value& get_constant(const Block& block, ColumnId column) const;
  DecodedRowGroup copy_cached_columns(const Block& block, const RowGroup& row_group) const;
  /// Returns nothing if `decoded`, which may be null, lacks a column that the block stores.
  std::optional<RowBatch> select_columns(const Block& block, const RowGroup& row_group,
                                         const DecodedRowGroup* decoded,
                                         std::span<const ColumnId> columns) const;

  CacheReader cache_;
  const TableDefinition& definition_;
};

}  // namespace fenceline
