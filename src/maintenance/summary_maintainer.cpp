#include "maintenance/summary_maintainer.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "maintenance/summary_builder.h"

namespace fenceline {
namespace {

constexpr Duration kLockTimeout = std::chrono::seconds(30);

}  // namespace

SummaryMaintainer::SummaryMaintainer(Catalog& catalog, ObjectCache& cache,
                                     TransactionManager& transactions,
                                     const ReplicationStatus& replication, Duration interval)
    : catalog_(catalog), cache_(cache), transactions_(transactions), replication_(replication) {
  spawn_task(loop_.get_executor(), run_rounds(interval));
}

Task<> SummaryMaintainer::run_rounds(Duration interval) {
  while (true) {
    co_await sleep_for(interval);
    if (replication_.get_role() != ServerRole::kPrimary) continue;
    std::vector<std::pair<TableId, ObjectId>> changed_versions;
    {
      const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
      absl::erase_if(maintained_versions_, [&](const auto& version) {
        const TableEntry* entry = snapshot->find_table(version.first);
        return entry == nullptr || entry->version.id != version.second;
      });
      for (const TableEntry* entry : snapshot->list_tables()) {
        if (!entry->index_names.empty() && !maintained_versions_.contains(entry->id))
          changed_versions.emplace_back(entry->id, entry->version.id);
      }
    }
    for (const auto& version : changed_versions) {
      if (replication_.get_role() != ServerRole::kPrimary) break;
      const Status status = co_await maintain_table(version.first);
      if (status) {
        maintained_versions_.insert(version);
      } else {
        spdlog::warn("cannot maintain the index summaries of table_id={}, will retry: {}",
                     version.first, status.error().message);
      }
    }
  }
}

Task<Status> SummaryMaintainer::maintain_table(TableId id) {
  // Pinning the snapshot defers the collection of the blocks that a build reads.
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* entry = snapshot->find_table(id);
  if (entry == nullptr) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto table, co_await load_table_version(cache_, entry->version,
                                                                    RequestClass::kCollection));
  const RequestOptions options{RequestClass::kCollection};
  for (const ColumnId column : table->definition->get_indexed_columns()) {
    const std::optional<ObjectReference> stored = table->find_index_summary(column);
    if (!has_overlapping_ranges(*table, column)) {
      if (stored) CO_RETURN_IF_ERROR(co_await replace_summary(*entry, *table, column, nullptr));
      continue;
    }
    auto previous = std::make_shared<const IndexSummary>();
    if (stored) {
      CO_ASSIGN_OR_RETURN(previous, co_await cache_.load_decoded<IndexSummary>(
                                        stored->get_extent(), options, decode_index_summary));
    }
    if (!is_summary_outdated(*previous, *table)) continue;
    CO_RETURN_IF_ERROR(co_await replace_summary(*entry, *table, column, previous.get()));
  }
  co_return Status();
}

Task<Status> SummaryMaintainer::replace_summary(const TableEntry& entry, const TableVersion& table,
                                                ColumnId column, const IndexSummary* previous) {
  static auto& commit_count = get_counter("fenceline_index_summary_commits_total",
                                          "Index summaries created, renewed or removed");
  Interruption interruption;
  CO_ASSIGN_OR_RETURN(const auto transaction,
                      Transaction::begin(transactions_, nullptr, interruption));
  const WriterServices services = transaction->get_writer_services();
  const std::optional<ObjectReference> replaced = table.find_index_summary(column);
  std::optional<ObjectReference> built;
  if (previous != nullptr) {
    CO_ASSIGN_OR_RETURN(built, co_await build_index_summary(services, table, column, *previous));
    if (replaced) services.sink.discard_object({*replaced});
  }

  interruption.deadline = make_deadline(kLockTimeout);
  CO_ASSIGN_OR_RETURN(const auto current, co_await transaction->lock_relation(entry.name));
  // After a rename or a drop, the next round examines the table's new version.
  if (!current || current->entry.id != entry.id ||
      !current->version->definition->get_indexed_columns().contains(column) ||
      current->version->find_index_summary(column) != replaced) {
    co_return Status();
  }
  TableVersion version = *current->version;
  version.index_summaries.erase(column);
  if (built) version.index_summaries.emplace(column, *built);
  transaction->update_table(current->entry, std::move(version), false);
  CO_RETURN_IF_ERROR(co_await transaction->commit());
  commit_count.Increment();
  co_return Status();
}

}  // namespace fenceline
