#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "block_storage/block_builder.h"
#include "block_storage/index_writer.h"
#include "block_storage/manifest_writer.h"

namespace fenceline {

/// Derives new contents of a table's partitions from old ones. It rewrites only the blocks that
/// change, and discards the objects that it replaces. Its arguments must outlive it.
class PartitionWriter {
 public:
  PartitionWriter(WriterServices services, const TableDefinition& definition)
      : services_(services), definition_(definition), reader_(services.cache, definition) {}

  /// `inserted` has every column of the definition. `deleted_rows` holds sorted, distinct ordinals
  /// in `content`. Errors: kUniqueViolation.
  Task<Result<PartitionContent>> change_rows(PartitionContent content,
                                             std::vector<ColumnVector> inserted,
                                             std::span<const std::uint64_t> deleted_rows) const;

  /// Builds the indexes of the definition that `content` lacks.
  Task<Result<PartitionContent>> build_indexes(PartitionContent content) const;

  /// Takes over `content` from a table whose columns match by position, but whose column IDs and
  /// initial values may differ. Writes at most manifests.
  Task<Result<PartitionContent>> adopt_content(PartitionContent content,
                                               const TableDefinition& source) const;

 private:
  Task<Result<SharedBytes>> read_block(const Block& block) const;
  /// Discards the objects of `old_blocks` that `new_blocks` do not reference.
  void discard_replaced_objects(std::span<const ManifestBlock> old_blocks,
                                std::span<const ManifestBlock> new_blocks) const;
  Task<Result<std::vector<ManifestBlock>>> rewrite_blocks(const BlockRewrite& rewrite,
                                                          IndexWriter& indexes) const;
  Task<Result<std::vector<ManifestBlock>>> write_merged_blocks(std::span<const MergeStep> steps,
                                                               IndexWriter& indexes) const;
  Task<Result<std::vector<ManifestBlock>>> write_patched_block(const Block& block, RowDelta delta,
                                                               IndexWriter& indexes) const;
  Task<Result<std::vector<ManifestBlock>>> write_blocks(const SortedRows& rows,
                                                        IndexWriter& indexes) const;
  Task<Status> write_block(const SortedRows& rows, RowList block_rows, ManifestBlock& stored,
                           IndexWriter& indexes) const;
  Task<Status> reindex_block(ManifestBlock& stored, IndexWriter& indexes) const;
  Task<Result<ManifestBlock>> store_block(EncodedBlock encoded, IndexWriter& indexes) const;
  /// Returns the content that has `blocks` in place of the selected manifests, with its indexes.
  static Task<Result<PartitionContent>> finish_content(const ManifestWriter& manifests,
                                                       std::vector<ManifestBlock> blocks,
                                                       IndexWriter& indexes);
  ManifestWriter edit_manifests(const PartitionContent& content) const {
    return {services_.cache, services_.sink, definition_, content.get_view()};
  }

  WriterServices services_;
  const TableDefinition& definition_;
  BlockReader reader_;
};

}  // namespace fenceline
