#include "sql/engine/catalog/catalog_cache.h"

#include <algorithm>
#include <ranges>

#include "common/concurrency.h"
#include "sql/query/name_resolution.h"
#include "sql/query/partition_tables.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentLoads = 32;

using Summaries = std::vector<std::shared_ptr<const TableSummary>>;

PartitionMap list_partition_tables(std::string_view table_name, const TableVersion& table) {
  std::vector<std::shared_ptr<const PartitionPage>> pages;
  for (const auto& page : table.partitions.get_pages()) {
    std::string records;
    for (const PartitionView& view : page->list_views()) {
      if (!is_partition_table(table_name, *table.definition, view)) continue;
      Partition partition = view.copy_partition();
      partition.content = {};
      records += encode_partition(partition);
    }
    records.shrink_to_fit();
    if (!records.empty())
      pages.push_back(std::make_shared<const PartitionPage>(std::move(records)));
  }
  return PartitionMap(std::move(pages));
}

bool have_same_partitions(const PartitionMap& left, const PartitionMap& right) {
  const auto get_fields = [](const PartitionView& view) {
    return std::tie(view.name, view.lower_bound, view.upper_bound, view.list_values);
  };
  return left.size() == right.size() &&
         std::ranges::all_of(std::views::iota(0UZ, left.size()), [&](std::size_t index) {
           return get_fields(left.get_view(index)) == get_fields(right.get_view(index));
         });
}

Task<Status> load_summary(const StatementContext& context, const TableEntry& entry,
                          std::shared_ptr<const TableSummary>& target) {
  std::shared_ptr<const TableVersion> version = find_loaded_version(context, entry);
  if (!version && context.settings->is_hot_standby) {
    CO_ASSIGN_OR_RETURN(version, co_await load_version(context, entry));
  } else if (!version) {
    // The primary has a reserve for this class, so these reads neither starve nor fail writes.
    const CacheReader reader = context.catalog->make_reader(context.interruption.get());
    CO_ASSIGN_OR_RETURN(
        version, co_await load_table_version(reader, entry.version, RequestClass::kCollection));
  }
  TableSummary summary{entry, version->definition, version->partitions.size()};
  for (std::size_t index = 0; index < summary.partition_count; ++index) {
    const PartitionView partition = version->partitions.get_view(index);
    const ContentView& content = partition.content;
    summary.row_count += content.row_count;
    summary.byte_count += content.byte_count;
  }
  summary.partition_tables = list_partition_tables(entry.name.name, *version);
  for (const ColumnId column : version->definition->get_indexed_columns()) {
    const IndexProgress progress = compute_index_progress(version->partitions, column);
    if (progress.finished_partition_count < summary.partition_count)
      summary.unfinished_indexes[column] = progress;
  }
  target = std::make_shared<const TableSummary>(std::move(summary));
  co_return Status();
}

/// Returns null unless `summaries` has the version that the statement sees.
std::shared_ptr<const TableSummary> find_summary(const StatementContext& context,
                                                 const Summaries& summaries,
                                                 const TableEntry& entry) {
  if (context.transaction && context.transaction->get_write_set().find_version(entry.id))
    return nullptr;
  const auto found = std::ranges::lower_bound(
      summaries, entry.id, {}, [](const auto& summary) { return summary->entry.id; });
  return found != summaries.end() && (*found)->entry == entry ? *found : nullptr;
}

bool have_same_definitions(const Summaries& left, const Summaries& right) {
  return std::ranges::equal(left, right, [](const auto& first, const auto& second) {
    return first == second ||
           (first->entry.id == second->entry.id && first->entry.name == second->entry.name &&
            *first->definition == *second->definition &&
            first->has_only_partition_tables() == second->has_only_partition_tables() &&
            have_same_partitions(first->partition_tables, second->partition_tables) &&
            std::ranges::equal(first->unfinished_indexes | std::views::keys,
                               second->unfinished_indexes | std::views::keys));
  });
}

}  // namespace

Task<Result<std::shared_ptr<const CatalogCache::Entry>>> CatalogCache::load_entry(
    const StatementContext& context, Executor executor) {
  std::shared_ptr<const Entry> previous;
  {
    const std::scoped_lock lock(mutex_);
    previous = entry_ ? entry_ : std::make_shared<const Entry>();
  }
  Entry next{context.snapshot, context.authorization->system, get_search_schemas(context)};
  const bool has_same_system = next.system == previous->system;
  const bool has_same_path = next.search_schemas == previous->search_schemas;
  if (context.transaction == nullptr && context.snapshot == previous->snapshot.lock() &&
      has_same_system && has_same_path) {
    co_return previous;
  }

  const auto summaries = std::make_shared<TableSummaries>();
  Summaries& tables = summaries->tables;
  next.summaries = summaries;
  std::vector<const TableEntry*> entries;
  // The session's thread is suspended, so other threads may read its transaction.
  const auto list_missing = [&] {
    entries = list_tables(context);
    std::ranges::sort(entries, {}, &TableEntry::id);
    std::vector<std::size_t> missing;
    for (const TableEntry* entry : entries) {
      tables.push_back(find_summary(context, previous->summaries->tables, *entry));
      if (!tables.back()) missing.push_back(tables.size() - 1);
    }
    return missing;
  };
  const std::vector<std::size_t> missing = co_await run_on(executor, list_missing);
  const auto start_load = [&](std::size_t index) {
    return load_summary(context, *entries[missing[index]], tables[missing[index]]);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(missing.size(), kMaxConcurrentLoads, start_load));

  const auto collect = [&]() -> Result<std::shared_ptr<const Entry>> {
    const MemoryAccountScope scope(context.memory);
    const bool is_unchanged =
        has_same_system && have_same_definitions(tables, previous->summaries->tables);
    if (is_unchanged && has_same_path) {
      next.objects = previous->objects;
    } else {
      ASSIGN_OR_RETURN(
          const std::shared_ptr<CatalogObjects> objects,
          collect_catalog_objects(context, *summaries,
                                  is_unchanged ? previous->objects->partitions : nullptr));
      if (context.transaction == nullptr) objects->memory.set_account(nullptr);
      objects->definition_rows =
          is_unchanged ? previous->objects->definition_rows : std::make_shared<ViewRowCache>();
      next.objects = objects;
    }
    auto entry = std::make_shared<const Entry>(std::move(next));
    if (context.transaction == nullptr) {
      const std::scoped_lock lock(mutex_);
      entry_ = entry;
    }
    previous.reset();
    return entry;
  };
  co_return co_await run_on(executor, collect);
}

}  // namespace fenceline
