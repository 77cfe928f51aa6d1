#include "maintenance/index_migrator.h"

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "maintenance/index_rebuild.h"

namespace fenceline {
namespace {

constexpr Duration kLockTimeout = std::chrono::seconds(30);
/// These bound the work that a failure or a conflict wastes.
constexpr std::size_t kMaxStepPartitionCount = 128;
constexpr std::uint64_t kMaxStepByteCount = 256 << 20;
constexpr std::size_t kMaxConcurrentPartitions = 4;
/// Each pass reads only the blocks that were written during the previous one.
constexpr int kMaxUnlockedPassCount = 3;
constexpr Duration kMaxBackoffDelay = std::chrono::hours(1);

/// The work of one step on one partition.
struct PartitionBuild {
  Partition base;
  std::size_t base_index = 0;
  /// Otherwise the partition has degraded indexes of format 2.
  bool is_migration = false;
  PreparedIndexes prepared;
  std::optional<PartitionContent> rebuilt;
};

std::vector<PartitionBuild> select_partitions(
    const TableVersion& table, std::size_t max_count,
    absl::FunctionRef<bool(std::string_view)> is_eligible) {
  std::vector<PartitionBuild> builds;
  std::uint64_t byte_count = 0;
  for (std::size_t index = 0; index < table.partitions.size() && builds.size() < max_count &&
                              byte_count < kMaxStepByteCount;
       ++index) {
    const ContentView content = table.partitions.get_view(index).content;
    const bool is_migration = lacks_indexes(*table.definition, content);
    if (!is_migration && !has_degraded_index(*table.definition, content)) continue;
    if (!is_eligible(table.partitions.get_view(index).name)) continue;
    builds.push_back({table.partitions[index], index, is_migration});
    byte_count += content.byte_count;
  }
  return builds;
}

/// A partition whose build has failed comes last and alone, so that it cannot fail the others.
std::vector<PartitionBuild> plan_step(const TableVersion& table, const BuildBackoffs& backoffs) {
  std::vector<PartitionBuild> builds =
      select_partitions(table, kMaxStepPartitionCount,
                        [&](std::string_view name) { return !backoffs.contains(name); });
  if (!builds.empty() || backoffs.empty()) return builds;
  return select_partitions(table, 1, [&](std::string_view name) {
    return Clock::now() >= backoffs.at(name).retry_time;
  });
}

bool needs_any_build(const TableVersion& table) {
  return !select_partitions(table, 1, [](std::string_view) { return true; }).empty();
}

/// Whether an index that was built for one definition is valid for the other.
bool have_same_index_entries(const TableDefinition& left, const TableDefinition& right) {
  return left.primary_key == right.primary_key &&
         left.get_indexed_columns() == right.get_indexed_columns();
}

std::optional<std::size_t> find_partition(const TableVersion& table, const PartitionBuild& build) {
  if (build.base_index < table.partitions.size() &&
      table.partitions.get_view(build.base_index).name == build.base.name) {
    return build.base_index;
  }
  return table.partitions.find_by_name(build.base.name);
}

/// Returns nothing if another transaction has dropped, emptied or indexed the partition.
std::optional<std::size_t> find_unmigrated_partition(const TableVersion& table,
                                                     const PartitionBuild& build) {
  const std::optional<std::size_t> index = find_partition(table, build);
  if (index && lacks_indexes(*table.definition, table.partitions.get_view(*index).content))
    return index;
  return std::nullopt;
}

Task<Status> advance_build(WriterServices services, const TableVersion& table,
                           PartitionBuild& build) {
  if (!build.is_migration) {
    if (build.rebuilt) co_return Status();
    CO_ASSIGN_OR_RETURN(build.rebuilt,
                        co_await rebuild_indexes(services, *table.definition, build.base.content));
  } else if (const auto index = find_unmigrated_partition(table, build)) {
    const PartitionWriter writer(services, *table.definition);
    CO_RETURN_IF_ERROR(
        co_await writer.prepare_indexes(table.partitions[*index].content, build.prepared));
  }
  co_return Status();
}

/// Like `advance_build`. Each failure doubles the partition's delay, beginning with `min_delay`.
Task<Status> try_build(WriterServices services, const TableVersion& table, PartitionBuild& build,
                       BuildBackoffs& backoffs, Duration min_delay) {
  const Status status = co_await advance_build(services, table, build);
  if (status) co_return status;
  BuildBackoff& backoff = backoffs[build.base.name];
  backoff.delay = std::min(std::max(2 * backoff.delay, min_delay), kMaxBackoffDelay);
  backoff.retry_time = make_deadline(backoff.delay);
  co_return status;
}

/// Returns whether the partition still needed the indexes of `build`.
Task<Result<bool>> install_migration(WriterServices services, PartitionBuild build,
                                     TableVersion& table) {
  const std::optional<std::size_t> index = find_unmigrated_partition(table, build);
  if (!index) {
    for (const PartitionIndex& unused : unpack_indexes(build.prepared.indexes))
      discard_segments(services.sink, unused.segments);
    co_return false;
  }
  const PartitionWriter writer(services, *table.definition);
  CO_ASSIGN_OR_RETURN(
      PartitionContent content,
      co_await writer.install_indexes(table.partitions[*index].content, std::move(build.prepared)));
  table.partitions.set_content(*index, std::move(content));
  co_return true;
}

/// Returns false if the partition has changed in a way that the rebuilt indexes cannot follow.
bool install_rebuild(ObjectSink& sink, const PartitionBuild& build, TableVersion& table) {
  const std::optional<std::size_t> index = find_partition(table, build);
  if (!index || !build.rebuilt) return false;
  std::optional<PartitionContent> content = adopt_rebuilt_indexes(
      sink, build.base.content, *build.rebuilt, table.partitions[*index].content);
  if (!content) return false;
  table.partitions.set_content(*index, *std::move(content));
  return true;
}

/// Returns nothing if the table no longer has its name.
Task<Result<std::optional<TableState>>> lock_table(Transaction& transaction,
                                                   const TableEntry& entry) {
  CO_ASSIGN_OR_RETURN(auto table, co_await transaction.lock_relation(entry.name));
  if (table && table->entry.id != entry.id) co_return std::nullopt;
  co_return table;
}

}  // namespace

IndexMigrator::IndexMigrator(Catalog& catalog, ObjectCache& cache, TransactionManager& transactions,
                             const ReplicationStatus& replication, Duration interval)
    : catalog_(catalog),
      cache_(cache),
      transactions_(transactions),
      replication_(replication),
      interval_(interval) {
  spawn_task(loop_.get_executor(), run_rounds());
}

Task<> IndexMigrator::run_rounds() {
  while (true) {
    co_await sleep_for(interval_);
    if (replication_.get_role() != ServerRole::kPrimary) continue;
    std::vector<std::pair<TableId, ObjectId>> changed_versions;
    {
      const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
      absl::erase_if(examined_versions_, [&](const auto& version) {
        const TableEntry* entry = snapshot->find_table(version.first);
        return entry == nullptr || entry->version.id != version.second;
      });
      absl::erase_if(backoffs_, [&](const auto& entry) {
        return snapshot->find_table(entry.first) == nullptr;
      });
      for (const TableEntry* entry : snapshot->list_tables()) {
        if (!entry->index_names.empty() && !examined_versions_.contains(entry->id))
          changed_versions.emplace_back(entry->id, entry->version.id);
      }
    }
    for (const auto& version : changed_versions) {
      if (replication_.get_role() != ServerRole::kPrimary) break;
      const Result<StepOutcome> outcome = co_await migrate_table(version.first);
      if (!outcome) {
        spdlog::warn("cannot migrate the indexes of table_id={}, will retry: {}", version.first,
                     outcome.error().message);
      } else if (*outcome == StepOutcome::kFinished) {
        examined_versions_.insert(version);
        backoffs_.erase(version.first);
      }
    }
  }
}

Task<Result<IndexMigrator::StepOutcome>> IndexMigrator::migrate_table(TableId id) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const StepOutcome outcome, co_await migrate_partitions(id));
    if (outcome != StepOutcome::kCommitted) co_return outcome;
  }
}

Task<Result<IndexMigrator::StepOutcome>> IndexMigrator::migrate_partitions(TableId id) {
  static auto& migrated_count =
      get_counter("fenceline_migrated_partitions_total",
                  "Partitions whose missing or degraded indexes were built");
  // Pinning the snapshot defers the collection of the blocks that a build reads.
  const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
  const TableEntry* entry = snapshot->find_table(id);
  if (entry == nullptr) co_return StepOutcome::kFinished;
  TableState base{*entry};
  CO_ASSIGN_OR_RETURN(
      base.version, co_await load_table_version(cache_, entry->version, RequestClass::kCollection));
  BuildBackoffs& backoffs = backoffs_[id];
  std::vector<PartitionBuild> builds = plan_step(*base.version, backoffs);
  if (builds.empty() && !backoffs.empty() && needs_any_build(*base.version))
    co_return StepOutcome::kDeferred;
  if (base.version->index_summaries.empty() && builds.empty()) co_return StepOutcome::kFinished;

  const Interruption interruption;
  CO_ASSIGN_OR_RETURN(const auto transaction,
                      Transaction::begin(transactions_, nullptr, interruption));
  transaction->set_lock_timeout(kLockTimeout);
  WriterServices services = transaction->get_writer_services();
  services.read_class = RequestClass::kCollection;
  const TableDefinition& definition = *base.version->definition;
  TableState latest = base;
  for (int pass_count = 1;; ++pass_count) {
    const auto start_build = [&](std::size_t position) {
      return try_build(services, *latest.version, builds[position], backoffs, interval_);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(builds.size(), kMaxConcurrentPartitions, start_build));
    const std::shared_ptr<const CatalogSnapshot> later_snapshot = catalog_.get_snapshot();
    const TableEntry* later_entry = later_snapshot->find_table(id);
    if (later_entry == nullptr) co_return StepOutcome::kFinished;
    if (later_entry->version.id == latest.entry.version.id || pass_count == kMaxUnlockedPassCount)
      break;
    latest.entry = *later_entry;
    CO_ASSIGN_OR_RETURN(latest.version, co_await load_table_version(cache_, later_entry->version,
                                                                    RequestClass::kCollection));
    if (!have_same_index_entries(definition, *latest.version->definition))
      co_return StepOutcome::kFinished;
  }

  CO_ASSIGN_OR_RETURN(const auto current, co_await lock_table(*transaction, latest.entry));
  if (!current) co_return StepOutcome::kFinished;
  if (!have_same_index_entries(definition, *current->version->definition))
    co_return StepOutcome::kFinished;
  TableVersion version = *current->version;
  std::size_t installed_count = builds.size();
  for (PartitionBuild& build : builds) {
    if (build.is_migration) {
      // Writers wait for these reads, so they do not use the quota of garbage collection.
      CO_ASSIGN_OR_RETURN(const bool is_installed,
                          co_await install_migration(transaction->get_writer_services(),
                                                     std::move(build), version));
      if (!is_installed) --installed_count;
    } else if (!install_rebuild(services.sink, build, version)) {
      co_return StepOutcome::kFinished;
    }
  }
  // The commit that leaves no partition without an index releases the table's summaries.
  transaction->update_table(current->entry, std::move(version), ChangeKind::kStorageLayout);
  CO_RETURN_IF_ERROR(co_await transaction->commit());
  migrated_count.Increment(static_cast<double>(installed_count));
  co_return StepOutcome::kCommitted;
}

}  // namespace fenceline
