#include "catalog/table_loader.h"

#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 16;
/// Fewer tables are soon loaded by their first queries.
constexpr std::size_t kMinLoadedTableCount = 64;

}  // namespace

void TableLoader::start_loading_tables() { spawn_task(executor_, load_tables(++current_pass_)); }

Task<> TableLoader::load_tables(std::uint64_t pass) {
  std::vector<TableId> tables;
  {
    const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
    for (const TableEntry* entry : snapshot->list_tables()) tables.push_back(entry->id);
  }
  if (tables.size() < kMinLoadedTableCount) co_return;
  // After an error, lookups read what is missing.
  std::ignore = co_await run_concurrently(
      tables.size(), kMaxConcurrentReads,
      [&](std::size_t index) { return load_owned_table(tables[index], pass); });
}

Task<Status> TableLoader::load_owned_table(TableId id, std::uint64_t pass) {
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* entry = snapshot->find_table(id);
  if (pass == current_pass_ && entry != nullptr &&
      cache_.get_pool().is_owner(get_default_placement(entry->version.get_extent()))) {
    CO_RETURN_IF_ERROR(
        co_await load_table_version(cache_, entry->version, RequestClass::kCollection));
  }
  co_return Status();
}

}  // namespace fenceline
