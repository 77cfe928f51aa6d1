#pragma once

#include <vector>

#include "bench/archive/archive_layout.h"
#include "block_storage/block_builder.h"

namespace fenceline::bench {

/// Encodes one of the files that all blocks alias. `definition` is that of an archive table.
[[nodiscard]] Result<EncodedBlock> encode_archive_file(const ArchiveLayout& layout,
                                                       const TableDefinition& definition,
                                                       std::uint32_t file);

/// Returns the block with the ordinal `ledger` in the partition that starts on `period`, as an
/// alias of `file`.
Block make_alias_block(const TableDefinition& definition, Block file, std::uint32_t ledger,
                       const Value& period);

}  // namespace fenceline::bench
