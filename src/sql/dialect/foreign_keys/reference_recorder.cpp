#include "sql/dialect/foreign_keys/reference_recorder.h"

#include "sql/dialect/foreign_keys/reference_check.h"
#include "transaction/row_search.h"
#include "transaction/unique_check.h"

namespace fenceline {

using enum ReferenceEvent::Kind;

ReferenceRecorder::ReferenceRecorder(Transaction& transaction, TableState table)
    : transaction_(transaction), table_(std::move(table)) {
  for (const ForeignKeyDefinition& key : table_.version->definition->foreign_keys)
    add_observer(kNewReference, table_.entry.id, key);
}

void ReferenceRecorder::add_observer(ReferenceEvent::Kind kind, TableId referencing_table,
                                     const ForeignKeyDefinition& key) {
  if (!key.is_enforced) return;
  const TableDefinition& definition = *table_.version->definition;
  const std::vector<ColumnId>& columns =
      kind == kNewReference ? key.columns : key.referenced_columns;
  Observer observer{{kind, referencing_table, key}, get_column_indexes(definition, columns)};
  for (const ColumnId id : columns) {
    if (!std::ranges::contains(old_columns_, id)) old_columns_.push_back(id);
    observer.old_indexes.push_back(std::ranges::find(old_columns_, id) - old_columns_.begin());
  }
  for (std::size_t index = 0; observer.event.cascades_update() && index < 2 * columns.size();
       ++index) {
    observer.event.key_changes.emplace_back(
        definition.get_column(columns[index % columns.size()]).type.get_physical_type());
  }
  observers_.push_back(std::move(observer));
}

Task<Status> ReferenceRecorder::find_referencing_tables(const StatementContext& context) {
  const StatementContext newest = make_newest_context(context);
  CO_ASSIGN_OR_RETURN(const auto references, co_await list_references(newest, table_.entry.id));
  for (const auto& [table, key] : references) {
    add_observer(kDeletedKey, table, key);
    add_observer(kUpdatedKey, table, key);
  }
  co_return Status();
}

void ReferenceRecorder::record_row(Observer& observer, std::span<const Value> old_row,
                                   const RowBatch* rows, std::size_t row) {
  ReferenceEvent& event = observer.event;
  const auto get_old_value = [&](std::size_t index) -> const Value& { return old_row[index]; };
  const auto get_new_value = [&](std::size_t index) {
    return rows->columns[index]->get_value(row);
  };
  const auto old_values = observer.old_indexes | std::views::transform(get_old_value);
  const auto new_values = observer.new_indexes | std::views::transform(get_new_value);
  const auto is_equal = [](const Value& left, const Value& right) {
    return compare_values(left, right) == 0;
  };
  if ((rows == nullptr) != (event.kind == kDeletedKey) ||
      (rows != nullptr && !old_row.empty() &&
       std::ranges::equal(old_values, new_values, is_equal))) {
    return;
  }
  EncodedKey key;
  if (event.kind == kNewReference) {
    if (encode_unique_key(key, *rows, observer.new_indexes, row)) return event.keys.add_key(key);
    event.has_partial_null |=
        event.foreign_key.is_match_full && !std::ranges::all_of(new_values, is_null);
    return;
  }
  if (old_row.empty() || std::ranges::any_of(old_values, is_null)) return;
  for (const Value& value : old_values) append_key_value(key, value);
  event.keys.add_key(key);
  if (!event.cascades_update()) return;
  auto column = event.key_changes.begin();
  for (const Value& value : old_values) column++->append_value(value);
  for (const Value& value : new_values) column++->append_value(value);
}

Task<Status> ReferenceRecorder::record_changes(const ColumnVector* row_ids, const RowBatch& rows,
                                               const ColumnVector* new_row_flags) {
  if (observers_.empty()) co_return Status();
  const auto has_old_row = [&](std::size_t row) {
    return row_ids != nullptr && !row_ids->is_null(row);
  };
  std::vector<RowId> ids;
  for (std::size_t row = rows.offset; row < rows.offset + rows.row_count; ++row) {
    if (has_old_row(row)) ids.push_back(row_ids->integers[row]);
  }
  const WriterServices services = transaction_.get_writer_services();
  CO_ASSIGN_OR_RETURN(const auto old_rows,
                      co_await read_row_values(services.cache, table_.version, ids, old_columns_));
  std::size_t memory_size = 0;
  for (Observer& observer : observers_) {
    const auto record_rows = [&] {
      auto old_row = old_rows.begin();
      for (std::size_t row = rows.offset; row < rows.offset + rows.row_count; ++row) {
        const bool is_deletion =
            rows.columns.empty() || (new_row_flags != nullptr && new_row_flags->integers[row] == 0);
        record_row(observer, has_old_row(row) ? *old_row++ : std::span<const Value>(),
                   is_deletion ? nullptr : &rows, row);
      }
      return observer.event.get_memory_size();
    };
    memory_size += co_await services.compute(rows.row_count * kKeyOverheadSize, record_rows);
    CO_RETURN_IF_ERROR(co_await observer.event.keys.spill_if_full(transaction_));
  }
  co_return memory_.resize(memory_size);
}

Task<Status> ReferenceRecorder::finish() {
  memory_.shrink(0);
  for (Observer& observer : std::exchange(observers_, {})) {
    CO_RETURN_IF_ERROR(co_await observer.event.keys.finish_input(transaction_));
    if (observer.event.keys.is_empty() && !observer.event.has_partial_null) continue;
    const auto event = std::make_shared<const ReferenceEvent>(std::move(observer.event));
    CO_RETURN_IF_ERROR(
        transaction_.get_references().statement.add_event(event, event->get_memory_size()));
  }
  co_return Status();
}

}  // namespace fenceline
