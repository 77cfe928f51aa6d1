#include "sql/engine/write/conflict_filter.h"

#include <ranges>

#include "sql/dialect/check_constraints.h"
#include "transaction/content_validation.h"
#include "transaction/row_search.h"
#include "transaction/transaction.h"
#include "transaction/unique_check.h"

namespace fenceline {
namespace {

class ConflictFilter final : public RowStream {
 public:
  ConflictFilter(std::unique_ptr<RowStream> source, const TableDependency& target,
                 std::shared_ptr<const TableVersion> table, const StatementContext& context)
      : source_(std::move(source)), target_(target), table_(std::move(table)), context_(context) {
    const TableDefinition& definition = *table_->definition;
    const auto add_key = [&](std::span<const ColumnId> columns) {
      keys_.push_back({columns, get_column_indexes(definition, columns)});
    };
    if (!definition.primary_key.empty()) add_key(definition.primary_key);
    for (const IndexDefinition& index : definition.indexes) {
      if (index.is_unique()) add_key(index.columns);
    }
  }

  Task<Result<std::optional<RowBatch>>> fetch_batch() override {
    while (true) {
      CO_ASSIGN_OR_RETURN(const std::optional<RowBatch> batch, co_await source_->fetch_batch());
      if (!batch) co_return std::nullopt;
      // As in PostgreSQL, these constraints also apply to the skipped rows.
      RowBatch proposed = *batch;
      proposed.columns.resize(table_->definition->columns.size());
      const std::string& name = target_.name.name;
      CO_RETURN_IF_ERROR(check_not_null(name, *target_.definition, proposed));
      CO_RETURN_IF_ERROR(co_await check_new_rows(context_, name, target_.definition, proposed));
      for (Key& key : keys_) CO_RETURN_IF_ERROR(co_await add_stored_counts(key, *batch));
      std::vector<std::uint32_t> rows;
      for (std::size_t row = batch->offset; row < batch->offset + batch->row_count; ++row) {
        if (try_insert_row(*batch, row)) rows.push_back(static_cast<std::uint32_t>(row));
      }
      if (rows.empty()) continue;
      std::vector<ColumnVector> columns;
      for (const auto& column : batch->columns)
        columns.emplace_back(column->physical_type).append_rows(*column, rows);
      co_return make_row_batch(std::move(columns));
    }
  }

  std::uint64_t get_affected_row_count() const override { return 0; }

 private:
  struct Key {
    std::span<const ColumnId> columns;
    std::vector<std::size_t> indexes;
    /// The stored and the inserted rows, for each proposed value.
    UniqueKeyCounts counts;
  };

  Task<Status> add_stored_counts(Key& key, const RowBatch& batch) {
    UniqueKeyCounts counts;
    EncodedKey value;
    for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
      if (encode_unique_key(value, batch, key.indexes, row) && !key.counts.contains(value) &&
          counts.try_emplace(value).second)
        memory_size_ += value.size() + kKeyOverheadSize;
    }
    CO_RETURN_IF_ERROR(memory_.resize(memory_size_));
    if (counts.empty()) co_return Status();
    Transaction& transaction = *context_.transaction;
    const auto values = counts | std::views::keys | std::ranges::to<std::vector>();
    std::vector<RowKey> stored_rows;
    const MatchVisitor add_stored_row = [&](const EncodedKey& stored_value, RowKey row) {
      ++counts.at(stored_value);
      stored_rows.push_back(std::move(row));
      return true;
    };
    CO_RETURN_IF_ERROR(co_await visit_matching_rows(transaction.get_writer_services(), table_,
                                                    key.columns, values, add_stored_row));
    key.counts.merge(counts);
    co_return co_await transaction.get_row_locker().wait_for_row_writers(target_.id, stored_rows);
  }

  bool try_insert_row(const RowBatch& batch, std::size_t row) {
    std::vector<std::size_t*> counts;
    EncodedKey value;
    for (Key& key : keys_) {
      if (encode_unique_key(value, batch, key.indexes, row) &&
          *counts.emplace_back(&key.counts.at(value)) > 0)
        return false;
    }
    for (std::size_t* count : counts) ++*count;
    return true;
  }

  const std::unique_ptr<RowStream> source_;
  const TableDependency& target_;
  const std::shared_ptr<const TableVersion> table_;
  const StatementContext& context_;
  std::vector<Key> keys_;
  std::size_t memory_size_ = 0;
  MemoryReservation memory_{"the keys of ON CONFLICT"};
};

}  // namespace

std::unique_ptr<RowStream> skip_conflicting_rows(std::unique_ptr<RowStream> source,
                                                 const TableDependency& target,
                                                 std::shared_ptr<const TableVersion> table,
                                                 const StatementContext& context) {
  return std::make_unique<ConflictFilter>(std::move(source), target, std::move(table), context);
}

}  // namespace fenceline
