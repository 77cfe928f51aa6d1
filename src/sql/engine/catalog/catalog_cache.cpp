#include "sql/engine/catalog/catalog_cache.h"

#include <algorithm>

#include "common/concurrency.h"
#include "sql/query/name_resolution.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentLoads = 32;

using Summaries = std::vector<std::shared_ptr<const TableSummary>>;

Task<Status> load_summary(const StatementContext& context, const TableEntry& entry,
                          std::shared_ptr<const TableSummary>& target) {
  CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, entry));
  TableSummary summary{entry, version->definition, version->partitions.size()};
  for (std::size_t index = 0; index < summary.partition_count; ++index) {
    const ContentView content = version->partitions.get_view(index).content;
    summary.row_count += content.row_count;
    summary.byte_count += content.byte_count;
  }
  target = std::make_shared<const TableSummary>(std::move(summary));
  co_return Status();
}

/// Returns null unless `summaries` has the version that the statement sees.
std::shared_ptr<const TableSummary> find_summary(const StatementContext& context,
                                                 const Summaries& summaries,
                                                 const TableEntry& entry) {
  if (context.transaction && context.transaction->find_version(entry.id)) return nullptr;
  const auto found = std::ranges::lower_bound(
      summaries, entry.id, {}, [](const auto& summary) { return summary->entry.id; });
  return found != summaries.end() && (*found)->entry.version == entry.version ? *found : nullptr;
}

bool have_same_definitions(const Summaries& left, const Summaries& right) {
  return std::ranges::equal(left, right, [](const auto& first, const auto& second) {
    return first->entry.id == second->entry.id &&
           first->entry.definition_version == second->entry.definition_version;
  });
}

}  // namespace

struct CatalogCache::Entry {
  Lsn lsn;
  std::shared_ptr<const SystemDefinition> system;
  std::vector<std::string> search_schemas;
  /// In the order of their IDs.
  Summaries tables;
  std::shared_ptr<const CatalogObjects> objects;
};

Task<Result<std::shared_ptr<const CatalogObjects>>> CatalogCache::load_objects(
    const StatementContext& context, Executor executor) {
  std::shared_ptr<const Entry> previous;
  {
    const std::scoped_lock lock(mutex_);
    previous = entry_ ? entry_ : std::make_shared<const Entry>();
  }
  Entry next{context.snapshot->get_lsn(), context.authorization->system,
             get_search_schemas(context)};
  const bool is_comparable = context.transaction == nullptr && next.system == previous->system;
  if (is_comparable && next.lsn == previous->lsn && next.search_schemas == previous->search_schemas)
    co_return previous->objects;

  // The session's thread is suspended, so other threads may read its transaction.
  const auto list_entries = [&] {
    std::vector<const TableEntry*> entries = list_tables(context);
    std::ranges::sort(entries, {}, &TableEntry::id);
    return entries;
  };
  const std::vector<const TableEntry*> entries = co_await run_on(executor, list_entries);
  std::vector<std::size_t> missing;
  for (const TableEntry* entry : entries) {
    next.tables.push_back(find_summary(context, previous->tables, *entry));
    if (!next.tables.back()) missing.push_back(next.tables.size() - 1);
  }
  const auto start_load = [&](std::size_t index) {
    return load_summary(context, *entries[missing[index]], next.tables[missing[index]]);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(missing.size(), kMaxConcurrentLoads, start_load));

  const auto collect = [&] {
    const std::shared_ptr<CatalogObjects> objects = collect_catalog_objects(context, next.tables);
    objects->definition_rows = is_comparable && have_same_definitions(next.tables, previous->tables)
                                   ? previous->objects->definition_rows
                                   : std::make_shared<ViewRowCache>();
    next.objects = objects;
    if (context.transaction == nullptr) {
      const std::scoped_lock lock(mutex_);
      entry_ = std::make_shared<const Entry>(std::move(next));
    }
    previous.reset();
    return objects;
  };
  co_return co_await run_on(executor, collect);
}

}  // namespace fenceline
