#include "sql/query/system_table.h"

#include "transaction/row_changes.h"
#include "transaction/table_editor.h"

namespace fenceline {
namespace {

constexpr DataType kContentType{TypeId::kBytea};

Task<Result<SystemDefinition>> read_definition(CacheReader cache,
                                               std::shared_ptr<const TableVersion> table) {
  const std::array columns{table->definition->columns[0].id};
  const TableScan scan(cache, std::move(table), columns, {});
  CO_ASSIGN_OR_RETURN(const auto locations, co_await scan.select_row_groups(scan.get_partitions()));
  if (locations.empty()) co_return SystemDefinition();
  CO_ASSIGN_OR_RETURN(const auto batches,
                      co_await scan.read_row_groups(locations, RequestClass::kMetadata));
  co_return decode_system_definition(batches[0].columns[0]->get_bytes(batches[0].offset));
}

}  // namespace

Task<Result<SystemDefinition>> lock_system_definition(Transaction& transaction) {
  CO_RETURN_IF_ERROR(co_await transaction.apply_deferred_changes());
  CO_ASSIGN_OR_RETURN(const auto table, co_await transaction.lock_relation(kSystemTableName));
  if (table)
    co_return co_await read_definition(transaction.get_writer_services().cache, table->version);
  TableEditor editor(transaction, kSystemTableName, UserId());
  CO_RETURN_IF_ERROR(editor.add_column({.name = "content", .type = kContentType}));
  editor.finish();
  co_return SystemDefinition();
}

Task<Status> store_system_definition(Transaction& transaction, const SystemDefinition& definition) {
  CO_ASSIGN_OR_RETURN(auto table, co_await transaction.lock_relation(kSystemTableName));
  // The next holder of any of its locks must see the new users and privileges.
  transaction.keep_locks_until_decision();
  const bool has_row = table->version->partitions.get_view(0).content.row_count != 0;
  RowChanges changes(transaction, *std::move(table), has_row);
  if (has_row) CO_RETURN_IF_ERROR(changes.delete_row(0));
  std::vector<ColumnVector> columns(1, ColumnVector(kContentType.get_physical_type()));
  columns[0].append_bytes(encode_system_definition(definition));
  CO_RETURN_IF_ERROR(co_await changes.insert_rows(make_row_batch(std::move(columns))));
  co_return co_await changes.finish();
}

Task<Result<std::shared_ptr<const SystemDefinition>>> SystemDefinitionCache::load_definition(
    const Catalog& catalog, const CatalogSnapshot& snapshot, const Transaction* transaction,
    const Interruption* interruption) {
  const TableEntry* entry =
      transaction ? transaction->get_write_set().find_relation(snapshot, kSystemTableName)
                  : snapshot.find_relation(kSystemTableName);
  if (!entry) co_return std::make_shared<const SystemDefinition>();
  std::shared_ptr<const TableVersion> table =
      transaction ? transaction->get_write_set().find_version(entry->id) : nullptr;
  const bool is_committed = table == nullptr;
  if (is_committed) {
    if (const std::scoped_lock lock(mutex_); version_ == entry->version) co_return definition_;
    CO_ASSIGN_OR_RETURN(table, co_await catalog.load_table(*entry, interruption));
  }
  CO_ASSIGN_OR_RETURN(
      SystemDefinition loaded,
      co_await read_definition(catalog.make_reader(interruption), std::move(table)));
  auto definition = std::make_shared<const SystemDefinition>(std::move(loaded));
  if (const std::scoped_lock lock(mutex_); is_committed && snapshot.get_lsn() >= lsn_) {
    lsn_ = snapshot.get_lsn();
    version_ = entry->version;
    definition_ = definition;
  }
  co_return definition;
}

}  // namespace fenceline
