#include "transaction/unique_changes.h"

#include "block_storage/sorted_rows.h"
#include "transaction/row_search.h"
#include "transaction/unique_check.h"

namespace fenceline {

Task<Status> UniqueChanges::compare_values(const IndexDefinition& index,
                                           std::span<const RowId> deleted_rows,
                                           const RowBuffer& new_rows) {
  CO_ASSIGN_OR_RETURN(const auto old_rows,
                      co_await read_row_values(transaction_.get_writer_services().cache,
                                               table_.version, deleted_rows, index.columns));
  const std::vector<std::size_t> columns =
      get_column_indexes(*table_.version->definition, index.columns);
  IndexChanges values{&index};
  std::vector<Value> old_row(new_rows.columns.size());
  std::vector<Value> new_row(new_rows.columns.size());
  for (KeyChange& change : std::views::values(changes_)) {
    for (const auto& [position, column] : std::views::enumerate(columns)) {
      old_row[column] = change.old_row ? old_rows[*change.old_row][position] : Value();
      new_row[column] =
          change.new_row ? new_rows.columns[column].get_value(*change.new_row) : Value();
    }
    const std::optional<LockTarget> old_value = make_unique_target(table_, index, old_row);
    const std::optional<LockTarget> new_value = make_unique_target(table_, index, new_row);
    if (new_value) ++values.row_counts[new_value->element];
    if (old_row == new_row) continue;
    change.changes_unique_value = true;
    if (old_value) locks_.push_back(*old_value);
    if (!new_value) continue;
    locks_.push_back(*new_value);
    values.gained_values.push_back(new_value->element);
    values.may_be_pending |=
        transaction_.get_locks().holds_lock(*new_value, LockMode::kAccessExclusive);
  }
  std::ranges::sort(values.gained_values);
  if (!values.gained_values.empty()) indexes_.push_back(std::move(values));
  co_return Status();
}

Task<Status> UniqueChanges::compare_rows(std::span<const RowId> deleted_rows,
                                         const RowBuffer& new_rows) {
  for (const IndexDefinition& index : table_.version->definition->indexes) {
    if (index.is_unique())
      CO_RETURN_IF_ERROR(co_await compare_values(index, deleted_rows, new_rows));
  }
  std::ranges::sort(locks_);
  co_return Status();
}

Task<Status> UniqueChanges::count_other_rows(IndexChanges& values) const {
  const TableId id = table_.entry.id;
  const PendingRows& pending_rows = transaction_.get_write_set().get_table(id).pending_rows;
  std::set<const PendingRow*> candidates;
  for (const auto& row : values.may_be_pending ? pending_rows.list_rows() : PendingRowList())
    candidates.insert(row.get());
  const MatchVisitor count_stored_row = [&](const EncodedKey& value, const RowKey& key) {
    // A pending row that keeps its stored value has no lock on it.
    if (const PendingRow* pending = pending_rows.find_row(key)) {
      candidates.insert(pending);
    } else if (!changes_.contains(key)) {
      ++values.row_counts.at(value);
    }
    return true;
  };
  CO_ASSIGN_OR_RETURN(const auto version,
                      co_await transaction_.get_tables().load_written_version(id));
  CO_RETURN_IF_ERROR(co_await visit_matching_rows(transaction_.get_writer_services(), version,
                                                  values.index->columns, values.gained_values,
                                                  count_stored_row));
  for (const PendingRow* row : candidates) {
    if (row->is_deletion() || changes_.contains(*row)) continue;
    const std::optional<LockTarget> value = make_unique_target(table_, *values.index, row->values);
    if (value && values.row_counts.contains(value->element)) ++values.row_counts[value->element];
  }
  co_return Status();
}

Task<Status> UniqueChanges::check_new_values() {
  const TableDefinition& definition = *table_.version->definition;
  for (IndexChanges& values : indexes_) {
    CO_RETURN_IF_ERROR(co_await count_other_rows(values));
    for (const auto& [value, row_count] : values.row_counts) {
      if (row_count > 1)
        co_return make_duplicate_error(definition, *values.index,
                                       decode_unique_key(value, definition, values.index->columns));
    }
  }
  co_return Status();
}

}  // namespace fenceline
