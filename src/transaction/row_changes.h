#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "catalog/table_scan.h"
#include "transaction/external_sorter.h"

namespace fenceline {

/// Applies one statement's row changes to a locked table. It enforces NOT NULL, the partition
/// bounds and the primary key. Rows that exceed its buffer are written at once if they arrive in
/// order, and are otherwise sorted on disk first.
class RowChanges {
 public:
  /// A write would shift the row IDs, so with `may_delete` nothing is written before `finish`.
  RowChanges(Transaction& transaction, TableState table, bool may_delete);

  /// No row may be deleted twice. Errors: kOutOfMemory.
  [[nodiscard]] Status delete_row(RowId row);

  /// `rows` has every column of the table.
  Task<Status> insert_rows(RowBatch rows);

  /// Writes the remaining changes, and makes them visible to the transaction.
  Task<Status> finish();

 private:
  Status check_not_null(const RowBatch& rows) const;
  Status route_rows(const RowBatch& rows);
  RowBuffer take_buffer();
  /// Whether writing the buffer now rewrites little of what this statement has already written.
  Result<bool> check_buffer_order();
  Task<Status> write_sorted_rows();
  Task<Status> write_rows(RowBuffer rows);
  Task<Status> write_partition(std::size_t index, RowBuffer& rows, RowList row_list);

  Transaction& transaction_;
  TableEntry entry_;
  TableVersion version_;
  const bool may_delete_;
  std::optional<RowBuffer> buffer_;
  /// Ordinals by partition index. They are applied with the first write to their partition.
  std::map<std::size_t, std::vector<std::uint64_t>> deleted_rows_;
  std::size_t deleted_row_count_ = 0;
  MemoryReservation deletion_memory_{"the IDs of changed rows"};
  /// The last sort key that was written to each partition.
  absl::flat_hash_map<std::uint32_t, EncodedKey> last_keys_;
  std::optional<ExternalSorter> sorter_;
  bool has_changes_ = false;
};

}  // namespace fenceline
