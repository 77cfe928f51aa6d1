#include "sql/engine/write/row_locking.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "sql/engine/buffered_stream.h"
#include "sql/query/name_resolution.h"
#include "transaction/row_changes.h"
#include "transaction/row_search.h"

namespace fenceline {
namespace {

/// Each run of SKIP LOCKED that finds too few free rows multiplies the LIMIT of the next.
constexpr std::uint64_t kLimitGrowthFactor = 8;

/// One run of a SELECT with a locking clause.
class LockingRun {
 public:
  LockingRun(Transaction& transaction, const TableState& table, const LockingSource& description)
      : transaction_(transaction),
        table_(table),
        clause_(description.clause),
        has_order_by_(description.has_order_by) {}

  /// Reads all of `source`, and returns the number of its rows.
  Task<Result<std::uint64_t>> read_rows(RowStream& source,
                                        const std::optional<RowIdSet>& eligible_rows) {
    std::size_t size = 0;
    while (true) {
      CO_ASSIGN_OR_RETURN(std::optional<RowBatch> batch, co_await source.fetch_batch());
      if (!batch) co_return rows_.size();
      const ColumnVector& ids = *batch->columns.back();
      skipped_count_ = batch->columns[batch->columns.size() - 2]->integers[0];
      for (std::size_t row = 0; row < batch->row_count; ++row) {
        // An outer join yields NULL.
        const auto id = ids.is_null(row) ? std::nullopt : std::optional(ids.integers[row]);
        rows_.push_back({id, !id || !eligible_rows || eligible_rows->contains(*id)});
      }
      size += result_->batches.emplace_back(*std::move(batch)).get_memory_size();
      CO_RETURN_IF_ERROR(result_->memory.resize(size + rows_.capacity() * sizeof(Row)));
    }
  }

  Task<Status> lock_all_rows() {
    std::vector<RowId> ids;
    for (const Row& row : rows_) {
      if (row.id && row.is_returned) ids.push_back(*row.id);
    }
    co_return co_await lock_rows(ids, ids.size() <= kMaxKeyLockCount &&
                                          transaction_.get_locks().has_memory_for_keys(ids.size()));
  }

  /// Keeps the first `max_count` rows whose locks are free, and returns their number.
  Task<Result<std::uint64_t>> lock_free_rows(std::uint64_t max_count) {
    std::uint64_t count = 0;
    // No partition lock can replace these, so the statement fails unless all would fit again.
    MemoryReservation lock_memory("row locks");
    for (const auto& [index, row] : std::views::enumerate(rows_)) {
      row.is_returned = count < max_count;
      if (row.is_returned && row.id) {
        if (index % kMaxKeyLockCount == kMaxKeyLockCount - 1) co_await yield_executor();
        CO_RETURN_IF_ERROR(transaction_.check_interrupts());
        CO_RETURN_IF_ERROR(lock_memory.resize(transaction_.get_locks().get_key_lock_size()));
        const Status status = co_await lock_rows(std::span(&*row.id, 1), true);
        if (!status && status.error().code != ErrorCode::kLockNotAvailable)
          co_return std::unexpected(status.error());
        row.is_returned = status.has_value();
      }
      count += row.is_returned ? 1 : 0;
    }
    co_return count;
  }

  std::unique_ptr<RowStream> take_result() {
    auto row = rows_.begin();
    for (const RowBatch& batch : std::exchange(result_->batches, {})) {
      std::vector<std::uint32_t> indexes;
      for (std::uint32_t index = 0; index < batch.row_count; ++index) {
        if (row++->is_returned && skipped_count_-- <= 0) indexes.push_back(index);
      }
      RowBatch returned = select_columns(batch, 0, batch.columns.size() - 2);
      if (indexes.size() < batch.row_count) returned = copy_rows(returned, indexes);
      if (!indexes.empty()) result_->batches.push_back(std::move(returned));
      result_->affected_row_count += indexes.size();
    }
    return std::move(result_);
  }

 private:
  struct Row {
    std::optional<RowId> id;
    bool is_returned = true;
  };

  Task<Status> lock_rows(std::span<const RowId> ids, bool may_lock_keys) {
    RowLocker& locker = transaction_.get_row_locker();
    // Where a change locks the partition, two holders of keys would deadlock in their changes.
    const TableDefinition& definition = *table_.version->definition;
    if (!may_lock_keys || definition.primary_key.empty()) {
      const auto partitions = ids | std::views::transform(get_row_partition) |
                              std::ranges::to<std::set>() | std::ranges::to<std::vector>();
      const LockMode mode =
          clause_.mode <= LockMode::kRowShare ? LockMode::kShared : LockMode::kExclusive;
      co_return co_await locker.lock_partitions(table_.entry.id, partitions, mode, true,
                                                clause_.wait_policy);
    }
    CO_ASSIGN_OR_RETURN(
        std::vector<RowKey> keys,
        co_await read_row_keys(transaction_.get_writer_services().cache, table_.version, ids));
    // Applications avoid deadlocks with ORDER BY. Otherwise the order is that of a change.
    if (!has_order_by_) std::ranges::sort(keys);
    std::vector<KeyLock> locks;
    locks.reserve(keys.size());
    for (RowKey& key : keys) locks.push_back({std::move(key), clause_.mode});
    co_return co_await locker.lock_keys(table_.entry.id, locks, true, clause_.wait_policy);
  }

  Transaction& transaction_;
  const TableState& table_;
  const RowLockClause clause_;
  const bool has_order_by_;
  /// Those of the batches of `result_`.
  std::vector<Row> rows_;
  /// The first rows, which OFFSET skips.
  std::int64_t skipped_count_ = 0;
  std::unique_ptr<BufferedStream> result_ = std::make_unique<BufferedStream>();
};

}  // namespace

Result<TableState> get_target_state(const QueryPlan& plan, const StatementContext& context) {
  ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, plan.get_write_target()->name));
  return TableState{*entry, context.transaction->get_write_set().find_version(entry->id)};
}

Task<Result<std::optional<RowIdSet>>> find_eligible_rows(const TableState& table,
                                                         Transaction& transaction) {
  const auto& keys = transaction.get_row_locker().get_found_rows();
  if (!keys) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(
      const auto rows,
      co_await find_row_ids(transaction.get_writer_services().cache, table.version, *keys));
  RowIdSet eligible_rows;
  for (const std::optional<RowId>& row : rows) {
    if (row) eligible_rows.insert(*row);
  }
  co_return eligible_rows;
}

Task<Status> wait_for_row_writers(const TableState& table, std::span<const RowId> rows,
                                  Transaction& transaction) {
  RowLocker& locker = transaction.get_row_locker();
  const auto share_partition = [](RowId left, RowId right) {
    return get_row_partition(left) == get_row_partition(right);
  };
  for (const std::span<const RowId> partition_rows : rows | std::views::chunk_by(share_partition)) {
    const std::uint32_t partition = get_row_partition(partition_rows[0]);
    if (!locker.may_have_row_writers(table.entry.id, partition)) continue;
    for (const std::span<const RowId> chunk :
         partition_rows | std::views::chunk(kMaxKeyLockCount)) {
      CO_RETURN_IF_ERROR(transaction.check_interrupts());
      std::vector<RowKey> keys(1, RowKey{partition});
      if (!table.version->definition->primary_key.empty()) {
        CO_ASSIGN_OR_RETURN(keys, co_await read_row_keys(transaction.get_writer_services().cache,
                                                         table.version, chunk));
      }
      CO_RETURN_IF_ERROR(co_await locker.wait_for_row_writers(table.entry.id, keys));
      if (chunk.size() == kMaxKeyLockCount) co_await yield_executor();
    }
  }
  co_return Status();
}

RowBatch select_columns(const RowBatch& batch, std::size_t first, std::size_t count) {
  const auto columns = std::span(batch.columns).subspan(first, count);
  return {{columns.begin(), columns.end()}, batch.offset, batch.row_count};
}

RowBatch copy_rows(const RowBatch& batch, std::span<const std::uint32_t> rows) {
  std::vector<ColumnVector> columns;
  for (const auto& column : batch.columns)
    columns.emplace_back(column->physical_type).append_rows(*column, rows);
  return make_row_batch(std::move(columns));
}

Task<Result<std::unique_ptr<RowStream>>> lock_selected_rows(const QueryPlan& plan,
                                                            LockingSource description,
                                                            LockingQuery start_query,
                                                            const StatementContext& context) {
  Transaction& transaction = *context.transaction;
  CO_ASSIGN_OR_RETURN(const TableState table, get_target_state(plan, context));
  std::optional<RowIdSet> eligible_rows;
  const bool skips_locked_rows = description.clause.wait_policy == LockWaitPolicy::kSkip;
  // SKIP LOCKED locks each row by itself, so its runs have no `RowLocker::get_found_rows`.
  if (description.is_row_local && !skips_locked_rows) {
    CO_ASSIGN_OR_RETURN(eligible_rows, co_await find_eligible_rows(table, transaction));
  }
  const std::size_t held_count = transaction.get_locks().get_row_lock_count();
  std::optional<std::uint64_t> limit;
  std::uint64_t expected_count = 0;
  while (true) {
    LockingRun run(transaction, table, description);
    CO_ASSIGN_OR_RETURN(std::unique_ptr<RowStream> source, co_await start_query(limit));
    CO_ASSIGN_OR_RETURN(const std::uint64_t row_count,
                        co_await run.read_rows(*source, eligible_rows));
    source.reset();
    if (!skips_locked_rows) {
      CO_RETURN_IF_ERROR(co_await run.lock_all_rows());
      co_return run.take_result();
    }
    if (!limit) expected_count = row_count;
    const Result<std::uint64_t> locked_count = co_await run.lock_free_rows(expected_count);
    if (locked_count &&
        (locked_count == expected_count || !description.has_limit || row_count < limit))
      co_return run.take_result();
    // The next run may return other rows.
    transaction.get_locks().release_row_locks(held_count);
    CO_RETURN_IF_ERROR(locked_count);
    transaction.get_row_locker().discard_run_effects();
    limit = row_count * kLimitGrowthFactor;
  }
}

}  // namespace fenceline
