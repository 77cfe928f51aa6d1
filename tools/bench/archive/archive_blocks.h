#pragma once

#include <vector>

#include "bench/archive/archive_layout.h"
#include "block_storage/block_builder.h"
#include "block_storage/index_entries.h"

namespace fenceline::bench {

struct ArchiveFile {
  /// With and without the invoice numbers.
  Block indexed_block;
  Block block;
  SharedBytes bytes;
  /// Of the invoice numbers. The keys lack the constant columns.
  EntryList entries;
};

Value parse_period(const std::string& date);
/// Returns the encoded constant columns, with which each key of a block begins.
EncodedKey encode_key_prefix(std::uint32_t ledger, const Value& period);

/// Encodes one of the files that all blocks alias. `definition` is that of an archive table.
[[nodiscard]] Result<ArchiveFile> encode_archive_file(const ArchiveLayout& layout,
                                                      const TableDefinition& definition,
                                                      std::uint32_t file);

/// Returns the block with the ordinal `ledger` in the partition that starts on `period`, as an
/// alias of `file`.
Block make_alias_block(const TableDefinition& definition, Block file, std::uint32_t ledger,
                       const Value& period);

}  // namespace fenceline::bench
