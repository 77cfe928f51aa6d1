#include "transaction/key_changes.h"

#include <algorithm>
#include <ranges>

#include "transaction/unique_changes.h"

namespace fenceline {
namespace {

/// Returns the first new row whose locked key the table already has.
Task<Result<std::optional<std::size_t>>> find_duplicate(Transaction& transaction, TableId table,
                                                        const KeyChanges& changes) {
  const PendingRows& pending_rows = transaction.get_write_set().get_table(table).pending_rows;
  std::vector<std::size_t> duplicates;
  std::vector<RowKey> keys;
  for (const auto& [key, change] : changes) {
    if (change.old_row) continue;
    const PendingRow* pending = pending_rows.find_row(key);
    if (pending == nullptr) keys.push_back(key);
    if (pending != nullptr && !pending->is_deletion()) duplicates.push_back(change.new_row.value());
  }
  if (!keys.empty()) {
    CO_ASSIGN_OR_RETURN(const auto version,
                        co_await transaction.get_tables().load_written_version(table));
    CO_ASSIGN_OR_RETURN(
        const auto stored_rows,
        co_await find_row_ids(transaction.get_writer_services().cache, version, keys));
    for (const auto& [key, stored] : std::views::zip(keys, stored_rows)) {
      if (stored) duplicates.push_back(changes.at(key).new_row.value());
    }
  }
  if (duplicates.empty()) co_return std::nullopt;
  co_return std::ranges::min(duplicates);
}

PendingRowList make_pending_rows(const KeyChanges& changes, const RowBuffer& new_rows) {
  PendingRowList rows;
  for (const auto& [key, change] : changes) {
    PendingRow row{key};
    if (change.new_row) {
      row.values.reserve(new_rows.columns.size());
      for (const ColumnVector& column : new_rows.columns)
        row.values.push_back(column.get_value(*change.new_row));
    }
    rows.push_back(std::make_shared<PendingRow>(std::move(row)));
  }
  return rows;
}

}  // namespace

Task<Status> change_rows_by_key(Transaction& transaction, const TableState& table,
                                const FoundRows& found_rows, const RowBuffer& new_rows,
                                bool reads_table) {
  const std::span<const RowId> deleted_rows = found_rows.deleted_rows;
  const TableId id = table.entry.id;
  const TableDefinition& definition = *table.version->definition;
  const bool has_key = !definition.primary_key.empty();
  FENCELINE_ASSERT(has_key || deleted_rows.empty());
  CO_ASSIGN_OR_RETURN(
      const std::vector<RowKey> old_keys,
      co_await read_row_keys(transaction.get_writer_services().cache, table.version, deleted_rows));
  CO_ASSIGN_OR_RETURN(const ColumnVector new_keys,
                      encode_primary_keys(definition, new_rows.columns));
  KeyChanges changes;
  for (const auto& [row, key] : std::views::enumerate(old_keys)) changes[key].old_row = row;
  std::optional<std::size_t> duplicate;
  for (std::size_t row = 0; row < new_rows.partitions.size(); ++row) {
    RowKey key{new_rows.partitions[row], has_key ? EncodedKey(new_keys.get_bytes(row))
                                                 : transaction.get_tables().make_row_number()};
    if (std::exchange(changes[std::move(key)].new_row, row) && !duplicate) duplicate = row;
  }

  UniqueChanges unique_changes(transaction, table, changes);
  CO_RETURN_IF_ERROR(co_await unique_changes.compare_rows(deleted_rows, new_rows));
  std::vector<KeyLock> locks;
  bool changes_keys = false;
  for (const auto& [key, change] : changes) {
    if (!change.old_row) {
      locks.push_back({key, LockMode::kAccessExclusive, KeyUse::kNewRow});
      continue;
    }
    // The key can also have passed to another row.
    const std::optional<std::size_t> replacement = found_rows.replacements[*change.old_row];
    const bool keeps_key = replacement && replacement == change.new_row;
    changes_keys |= replacement && !keeps_key;
    const bool is_key_update = !keeps_key || change.changes_unique_value;
    locks.push_back({key, is_key_update ? LockMode::kAccessExclusive : LockMode::kExclusive,
                     KeyUse::kChangedRow});
  }
  CO_ASSIGN_OR_RETURN(std::vector<RowKey> locked_keys,
                      co_await read_row_keys(transaction.get_writer_services().cache, table.version,
                                             found_rows.locked_rows));
  for (RowKey& key : locked_keys) locks.push_back({std::move(key), LockMode::kExclusive});
  // All changes lock their keys in one order, so that no two of them deadlock.
  if (!locked_keys.empty()) std::ranges::sort(locks, std::less<RowKey>());
  CO_RETURN_IF_ERROR(co_await transaction.get_row_locker().lock_keys(
      id, locks, reads_table, LockWaitPolicy::kWait, unique_changes.get_locks()));
  if (has_key && !duplicate) {
    CO_ASSIGN_OR_RETURN(duplicate, co_await find_duplicate(transaction, id, changes));
  }
  if (duplicate) co_return make_duplicate_error(definition, new_rows.columns, *duplicate);
  CO_RETURN_IF_ERROR(co_await unique_changes.check_new_values());
  if (!changes.empty())
    transaction.add_pending_rows(id, make_pending_rows(changes, new_rows), changes_keys);
  co_return Status();
}

}  // namespace fenceline
