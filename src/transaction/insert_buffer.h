#pragma once

#include <map>
#include <memory>

#include "common/memory_budget.h"
#include "transaction/write_set.h"

namespace fenceline {

class Transaction;

/// Collects the rows of a transaction's consecutive small INSERT statements, each of which would
/// otherwise rewrite and upload a block. The transaction's tables do not include these rows, so
/// `flush_rows` must precede every other use of a table and every savepoint.
class InsertBuffer {
 public:
  explicit InsertBuffer(Transaction& transaction);
  ~InsertBuffer();

  /// Checks every constraint at once. `table` is locked. Errors: those of `RowChanges`.
  Task<Status> insert_rows(TableState table, RowBatch rows);
  Task<Status> flush_rows();
  void discard_rows();
  bool is_empty() const { return tables_.empty(); }

 private:
  struct TableRows;

  Transaction& transaction_;
  std::map<TableId, std::unique_ptr<TableRows>> tables_;
  bool has_inserted_ = false;
  std::size_t size_ = 0;
  MemoryReservation memory_{"buffered inserts", MemoryPriority::kOptional};
};

}  // namespace fenceline
