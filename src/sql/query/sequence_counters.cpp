#include "sql/query/sequence_counters.h"

#include "catalog/table_scan.h"
#include "common/cryptography.h"
#include "sql/query/statement_context.h"
#include "transaction/row_changes.h"
#include "transaction/table_editor.h"

namespace fenceline {
namespace {

/// A counter ID that shares this many bytes with a lost one is lost too. The rest keeps it unique.
constexpr std::size_t kLostPrefixSize = 8;
constexpr std::array kColumnNames{"counter_id", "value", "is_called"};
constexpr std::array<DataType, 3> kColumnTypes{
    {{TypeId::kBytea}, {TypeId::kBigint}, {TypeId::kBoolean}}};
constexpr std::array<ColumnId, 3> kColumnIds{{{1}, {2}, {3}}};

Task<Result<LockedCounter>> find_counter(CacheReader cache,
                                         std::shared_ptr<const TableVersion> table,
                                         const SequenceDefinition& sequence) {
  ScanConstraints constraints;
  constraints.add_comparison(kColumnIds[0], Comparison::kEqual, sequence.counter_id);
  const TableScan scan(cache, std::move(table), kColumnIds, std::move(constraints));
  CO_ASSIGN_OR_RETURN(const auto locations, co_await scan.select_row_groups(scan.get_partitions()));
  CO_ASSIGN_OR_RETURN(const auto batches,
                      co_await scan.read_row_groups(locations, RequestClass::kMetadata));
  for (const auto& [location, batch] : std::views::zip(locations, batches)) {
    for (std::size_t row = batch.offset; row < batch.offset + batch.row_count; ++row) {
      if (batch.columns[0]->get_bytes(row) != sequence.counter_id) continue;
      co_return LockedCounter{
          {batch.columns[1]->integers[row], batch.columns[2]->integers[row] != 0},
          location.get_row_id(row)};
    }
  }
  co_return LockedCounter{{sequence.first_value}};
}

Task<Status> create_counter_table(Transaction& transaction) {
  TableEditor editor(transaction, kCounterTableName, UserId());
  for (const auto& [name, type] : std::views::zip(kColumnNames, kColumnTypes))
    CO_RETURN_IF_ERROR(editor.add_column({.name = name, .type = type}));
  const std::vector<std::string> key{kColumnNames[0]};
  CO_RETURN_IF_ERROR(co_await editor.set_primary_key("", key));
  editor.finish();
  co_return Status();
}

}  // namespace

Result<SequenceRange> compute_next_range(const SequenceDefinition& sequence, std::string_view name,
                                         SequencePosition position, std::int64_t max_count) {
  const bool is_ascending = sequence.increment > 0;
  const std::int64_t limit = is_ascending ? sequence.maximum : sequence.minimum;
  Int128 first = Int128{position.value} + (position.is_called ? sequence.increment : 0);
  if (is_ascending ? first > limit : first < limit) {
    if (!sequence.is_cyclic) {
      return make_error(ErrorCode::kSequenceLimitExceeded,
                        "nextval: reached {} value of sequence \"{}\" ({})",
                        is_ascending ? "maximum" : "minimum", name, limit);
    }
    first = is_ascending ? sequence.minimum : sequence.maximum;
  }
  const Int128 count = std::min<Int128>(max_count, (limit - first) / sequence.increment + 1);
  return SequenceRange{static_cast<std::int64_t>(count),
                       {static_cast<std::int64_t>(first + (count - 1) * sequence.increment), true}};
}

Status check_initial_position(const Catalog& catalog, const SequenceDefinition& sequence) {
  const auto lost_ids = catalog.get_history()->lost_counter_ids;
  const std::string prefix = sequence.counter_id.substr(0, kLostPrefixSize);
  const auto lost_id = lost_ids->lower_bound(prefix);
  if (lost_id == lost_ids->end() || !lost_id->starts_with(prefix)) return {};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "a recovery point has lost the position of a sequence; set it with setval() or "
                    "ALTER SEQUENCE ... RESTART WITH");
}

std::string make_lost_counter_id(std::string_view lost_id) {
  return generate_random_bytes(lost_id.size())
      .replace(0, kLostPrefixSize, lost_id, 0, kLostPrefixSize);
}

Task<Result<SequencePosition>> read_counter(const StatementContext& context,
                                            const SequenceDefinition& sequence) {
  const std::shared_ptr<const CatalogSnapshot> snapshot = context.catalog->get_snapshot();
  co_return co_await read_counter(context, sequence, *snapshot);
}

Task<Result<SequencePosition>> read_counter(const StatementContext& context,
                                            const SequenceDefinition& sequence,
                                            const CatalogSnapshot& snapshot) {
  const TableEntry* entry = snapshot.find_relation(kCounterTableName);
  LockedCounter counter{{sequence.first_value}};
  if (entry != nullptr) {
    const Interruption* interruption = context.interruption.get();
    CO_ASSIGN_OR_RETURN(const auto table,
                        co_await context.catalog->load_table(*entry, interruption));
    CO_ASSIGN_OR_RETURN(counter, co_await find_counter(context.catalog->make_reader(interruption),
                                                       table, sequence));
  }
  if (!counter.row_id) CO_RETURN_IF_ERROR(check_initial_position(*context.catalog, sequence));
  co_return counter.position;
}

Task<Result<LockedCounter>> lock_counter(Transaction& transaction,
                                         const SequenceDefinition& sequence) {
  CO_ASSIGN_OR_RETURN(const auto table, co_await transaction.lock_relation(kCounterTableName));
  if (table)
    co_return co_await find_counter(transaction.get_writer_services().cache, table->version,
                                    sequence);
  CO_RETURN_IF_ERROR(co_await create_counter_table(transaction));
  co_return LockedCounter{{sequence.first_value}};
}

Task<Status> store_counter(Transaction& transaction, const SequenceDefinition& sequence,
                           LockedCounter counter) {
  CO_ASSIGN_OR_RETURN(auto table, co_await transaction.lock_relation(kCounterTableName));
  RowChanges changes(transaction, *std::move(table), counter.row_id.has_value());
  if (counter.row_id) CO_RETURN_IF_ERROR(changes.delete_row(*counter.row_id));
  const std::vector<Value> row{sequence.counter_id, counter.position.value,
                               std::int64_t{counter.position.is_called}};
  CO_RETURN_IF_ERROR(
      co_await changes.insert_rows(make_row_batch(kColumnTypes, std::span(&row, 1))));
  co_return co_await changes.finish();
}

}  // namespace fenceline
