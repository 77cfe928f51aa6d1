#pragma once

#include "bench/archive/archive_layout.h"
#include "object_store/s3_store.h"

namespace fenceline::bench {

struct ArchiveSize {
  std::uint64_t partition_count = 0;
  std::uint64_t manifest_count = 0;
  std::uint64_t block_count = 0;
  std::uint64_t full_block_count = 0;
  std::uint64_t row_count = 0;
  /// As if every block were full.
  std::uint64_t byte_count = 0;
  std::uint64_t index_byte_count = 0;
  std::uint64_t merged_index_byte_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ArchiveSize, partition_count, manifest_count, block_count,
                                   full_block_count, row_count, byte_count, index_byte_count,
                                   merged_index_byte_count)

/// Writes the tables of `layout` to the store emulator with the server's encoders, and commits them
/// as the primary of a new epoch would. The cluster must be idle, and must lack these tables.
/// Blocks until its primary has taken over again.
[[nodiscard]] Result<ArchiveSize> generate_archive(const ArchiveLayout& layout, ObjectStore& store,
                                                   const std::string& primary_dsn);

}  // namespace fenceline::bench
