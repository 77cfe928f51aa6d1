#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "block_storage/block_builder.h"
#include "block_storage/object_sink.h"

namespace fenceline {

struct WriterServices {
  ObjectCache& cache;
  ObjectSink& sink;
  /// Sorts, decodes and encodes.
  Runtime& runtime;
};

/// Derives new contents of a table's partitions from old ones. It rewrites only the blocks that
/// change, and discards the objects that it replaces. Its arguments must outlive it.
class PartitionWriter {
 public:
  PartitionWriter(WriterServices services, const TableDefinition& definition)
      : services_(services), definition_(definition) {}

  /// `inserted` has every column of the definition. `deleted_rows` holds sorted ordinals in
  /// `content`. Errors: kUniqueViolation.
  Task<Result<PartitionContent>> change_rows(PartitionContent content,
                                             std::vector<ColumnVector> inserted,
                                             std::span<const std::uint64_t> deleted_rows) const;

  /// Builds the indexes of the definition.
  Task<Result<PartitionContent>> build_indexes(PartitionContent content) const;

  /// Takes over `content` from a table whose columns match by position, but whose column IDs and
  /// initial values may differ. Writes at most a manifest.
  Task<Result<PartitionContent>> adopt_content(PartitionContent content,
                                               const TableDefinition& source) const;

 private:
  /// The changes that fall into the key range of one block, and the blocks that then replace it.
  struct BlockChange {
    const Block* block = nullptr;
    RowList inserted;
    std::span<const std::uint64_t> deleted_rows;
    std::vector<Block> result;
  };

  Task<Result<std::vector<Block>>> load_blocks(const PartitionContent& content) const;
  Task<Result<std::vector<ColumnVector>>> read_block(const Block& block) const;
  Task<Status> change_block(BlockChange& change, const SortedRows& inserted) const;
  Task<Status> write_blocks(const SortedRows& rows, std::vector<Block>& blocks) const;
  Task<Status> write_block(const SortedRows& rows, RowList block_rows, Block& block) const;
  Task<Status> reindex_block(Block& block) const;
  Task<Result<Block>> store_block(EncodedBlock encoded) const;
  Task<Result<PartitionContent>> replace_manifest(const PartitionContent& content,
                                                  std::vector<Block> blocks) const;

  WriterServices services_;
  const TableDefinition& definition_;
};

}  // namespace fenceline
