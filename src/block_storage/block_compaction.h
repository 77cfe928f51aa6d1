#pragma once

#include "block_storage/partition_content.h"
#include "block_storage/writer_services.h"

/// Copies the slices of a block into fewer files, without decoding them. Only the changes that made
/// the slices pay for that: a bounded number of bytes for each file and each replaced byte that the
/// copy removes. See journal/block-compaction.md.
namespace fenceline {

/// Returns the indexes of the files of `block` that are worth merging. It may lack its row groups.
std::vector<std::size_t> select_compacted_files(const TableDefinition& definition,
                                                const Block& block);

/// Returns the suffix of `ManifestEntry::summaries` that `needs_compaction` reads.
std::string make_compaction_marker(const TableDefinition& definition,
                                   std::span<const ManifestBlock> blocks);
bool needs_compaction(const ManifestEntry& entry);

/// Returns `content` with some compacted manifests, which list at most about 256 MiB of blocks.
/// The rows keep their ordinals, and the indexes stay valid.
Task<Result<PartitionContent>> compact_blocks(WriterServices services,
                                              const TableDefinition& definition,
                                              PartitionContent content);

}  // namespace fenceline
