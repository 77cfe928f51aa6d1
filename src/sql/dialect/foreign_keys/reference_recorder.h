#pragma once

#include "sql/dialect/foreign_keys/reference_event.h"
#include "sql/query/statement_context.h"

namespace fenceline {

/// Derives the `ReferenceEvent`s from one statement's changes of one table.
class ReferenceRecorder {
 public:
  /// `table` is locked, and has the version that the row IDs refer to.
  ReferenceRecorder(Transaction& transaction, TableState table);

  /// Precedes `record_changes`.
  Task<Status> find_referencing_tables(const StatementContext& context);

  /// `rows` has every column of the table.
  Task<Status> record_insertions(const RowBatch& rows) {
    return record_changes(nullptr, rows, nullptr);
  }
  /// Each of `rows` replaces the row in `row_ids`, unless that is null or NULL. It is a deletion if
  /// `rows` has no columns, or if it is 0 in `new_row_flags`, which may be null.
  Task<Status> record_changes(const ColumnVector* row_ids, const RowBatch& rows,
                              const ColumnVector* new_row_flags);

  /// Leaves the events in the transaction, for `enforce_statement_references`.
  Task<Status> finish();

 private:
  struct Observer {
    ReferenceEvent event;
    /// The indexes of the key's columns in the table, and in `old_columns_`.
    std::vector<std::size_t> new_indexes;
    std::vector<std::size_t> old_indexes;
  };

  void add_observer(ReferenceEvent::Kind kind, TableId referencing_table,
                    const ForeignKeyDefinition& key);
  /// `old_row` is empty for an insertion, and `rows` is null for a deletion.
  static void record_row(Observer& observer, std::span<const Value> old_row, const RowBatch* rows,
                         std::size_t row);

  Transaction& transaction_;
  const TableState table_;
  std::vector<Observer> observers_;
  std::vector<ColumnId> old_columns_;
  MemoryReservation memory_{"the changed values of foreign keys"};
};

}  // namespace fenceline
