#pragma once

#include <map>
#include <span>
#include <vector>

#include "catalog/table_scan.h"
#include "transaction/transaction.h"

namespace fenceline {

/// Applies one statement's row changes to a locked table. It enforces NOT NULL, the partition
/// bounds and the primary key, and buffers a bounded amount of rows.
class RowChanges {
 public:
  RowChanges(Transaction& transaction, TableState table)
      : transaction_(transaction),
        entry_(std::move(table.entry)),
        version_(*table.version),
        total_buffered_size_(transaction.get_buffered_row_size()) {}
  RowChanges(const RowChanges&) = delete;
  RowChanges& operator=(const RowChanges&) = delete;
  ~RowChanges() { total_buffered_size_ -= buffered_size_; }

  /// All deletions must precede the first insertion, and no row may be deleted twice.
  void delete_row(RowId row);

  /// `rows` has every column of the table.
  Task<Status> insert_rows(RowBatch rows);

  /// Writes the remaining changes, and makes them visible to the transaction.
  Task<Status> finish();

 private:
  struct PartitionChanges {
    std::vector<ColumnVector> inserted;
    std::vector<std::uint64_t> deleted_rows;
  };

  PartitionChanges& get_changes(std::size_t partition_index);
  Status check_not_null(const RowBatch& rows) const;
  Status route_rows(const RowBatch& rows);
  Task<Status> flush_changes();
  Task<Status> flush_partition(std::size_t index, PartitionChanges changes);

  Transaction& transaction_;
  TableEntry entry_;
  TableVersion version_;
  std::map<std::size_t, PartitionChanges> changes_;
  std::size_t buffered_size_ = 0;
  std::atomic<std::size_t>& total_buffered_size_;
  bool has_changes_ = false;
};

}  // namespace fenceline
