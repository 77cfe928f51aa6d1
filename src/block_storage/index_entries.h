#pragma once

#include <string>
#include <vector>

#include "block_storage/block_reader.h"
#include "block_storage/index_shard.h"
#include "block_storage/parquet_codec.h"
#include "block_storage/sorted_rows.h"

/// Derives index entries from rows: one for each distinct value of each row group. Its locator is
/// a short pair of key prefixes that lies within the row group. NULL has no entry.
namespace fenceline {

/// Entries in memory.
class EntryList {
 public:
  std::size_t size() const { return entries_.size(); }
  std::size_t get_memory_size() const {
    return entries_.capacity() * sizeof(StoredEntry) + keys_.capacity();
  }
  void add_entry(const IndexEntry& entry);
  void visit_entries(const auto& visit) const {
    const char* key = keys_.data();
    for (const StoredEntry& entry : entries_) {
      const std::string_view first(key, entry.first_size);
      const std::string_view last(key + entry.first_size, entry.last_size);
      visit(IndexEntry{entry.hash, first, last.empty() ? first : last});
      key += entry.first_size + entry.last_size;
    }
  }

 private:
  struct StoredEntry {
    std::uint64_t hash = 0;
    std::uint32_t first_size = 0;
    /// 0 if both keys are equal.
    std::uint32_t last_size = 0;
  };

  std::vector<StoredEntry> entries_;
  std::string keys_;
};

/// Stands for the keys of a row group in a table without a primary key. Unlike a key, it changes
/// whenever the block is rewritten.
EncodedKey make_row_group_key(const Block& block, std::size_t ordinal);

/// Returns the entries of those of `rows` that `block` holds. `column_index` selects the indexed
/// column. The table has a primary key.
EntryList list_row_entries(const Block& block, const SortedRows& rows, std::size_t column_index);

/// Returns the entries of all rows of `block`, whose file is `bytes`, for each of `columns`.
[[nodiscard]] Result<std::vector<EntryList>> list_block_entries(const BlockReader& reader,
                                                                const Block& block,
                                                                std::string_view bytes,
                                                                std::span<const ColumnId> columns);

}  // namespace fenceline
