#include "maintenance/index_migrator.h"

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

std::vector<std::size_t> select_partitions(const TableVersion& table) {
  std::vector<std::size_t> indexes;
  std::uint64_t byte_count = 0;
  for (std::size_t index = 0;
       index < table.partitions.size() && indexes.size() < kMaxStepPartitionCount &&
       byte_count < kMaxStepByteCount;
       ++index) {
    const ContentView content = table.partitions.get_view(index).content;
    if (!lacks_indexes(*table.definition, content) &&
        !has_degraded_index(*table.definition, content)) {
      continue;
    }
    indexes.push_back(index);
    byte_count += content.byte_count;
  }
  return indexes;
}

Task<Status> build_indexes(WriterServices services, const TableDefinition& definition,
                           PartitionContent old_content, PartitionContent& content) {
  const PartitionWriter writer(services, definition);
  const bool is_migration = lacks_indexes(definition, old_content.get_view());
  Task<Result<PartitionContent>> building =
      is_migration ? writer.build_indexes(old_content)
                   : rebuild_indexes(services, definition, old_content);
  CO_ASSIGN_OR_RETURN(content, co_await std::move(building));
  co_return Status();
}

/// Puts `built`, which derives from `base`, into the partition at `index`. Returns false if that
/// has changed since in a way that `built` cannot follow.
bool install_indexes(ObjectSink& sink, const Partition& base, PartitionContent built,
                     std::size_t index, TableVersion& version) {
  if (index >= version.partitions.size()) return false;
  const Partition current = version.partitions[index];
  std::optional<PartitionContent> content;
  if (!lacks_indexes(*version.definition, base.content.get_view())) {
    content = adopt_rebuilt_indexes(sink, base.content, built, current.content);
  } else if (encode_partition(current) == encode_partition(base)) {
    content = std::move(built);
  }
  if (!content) return false;
  version.partitions.set_content(index, *std::move(content));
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
    : catalog_(catalog), cache_(cache), transactions_(transactions), replication_(replication) {
  spawn_task(loop_.get_executor(), run_rounds(interval));
}

Task<> IndexMigrator::run_rounds(Duration interval) {
  while (true) {
    co_await sleep_for(interval);
    if (replication_.get_role() != ServerRole::kPrimary) continue;
    std::vector<std::pair<TableId, ObjectId>> changed_versions;
    {
      const std::shared_ptr<const CatalogSnapshot> snapshot = catalog_.get_snapshot();
      absl::erase_if(examined_versions_, [&](const auto& version) {
        const TableEntry* entry = snapshot->find_table(version.first);
        return entry == nullptr || entry->version.id != version.second;
      });
      for (const TableEntry* entry : snapshot->list_tables()) {
        if (!entry->index_names.empty() && !examined_versions_.contains(entry->id))
          changed_versions.emplace_back(entry->id, entry->version.id);
      }
    }
    for (const auto& version : changed_versions) {
      if (replication_.get_role() != ServerRole::kPrimary) break;
      const Status status = co_await migrate_table(version.first);
      if (status) {
        examined_versions_.insert(version);
      } else {
        spdlog::warn("cannot migrate the indexes of table_id={}, will retry: {}", version.first,
                     status.error().message);
      }
    }
  }
}

Task<Status> IndexMigrator::migrate_table(TableId id) {
  for (StepOutcome outcome = StepOutcome::kCommitted; outcome != StepOutcome::kFinished;) {
    CO_ASSIGN_OR_RETURN(outcome,
                        co_await migrate_partitions(id, outcome == StepOutcome::kConflict));
  }
  co_return Status();
}

Task<Result<IndexMigrator::StepOutcome>> IndexMigrator::migrate_partitions(TableId id,
                                                                           bool locks_first) {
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
  if (base.version->index_summaries.empty() && select_partitions(*base.version).empty())
    co_return StepOutcome::kFinished;

  const Interruption interruption;
  CO_ASSIGN_OR_RETURN(const auto transaction,
                      Transaction::begin(transactions_, nullptr, interruption));
  transaction->set_lock_timeout(kLockTimeout);
  WriterServices services = transaction->get_writer_services();
  // After a rename or a drop, the next round examines the table's new version.
  if (locks_first) {
    CO_ASSIGN_OR_RETURN(const auto locked, co_await lock_table(*transaction, *entry));
    if (!locked) co_return StepOutcome::kFinished;
    base = *locked;
  } else {
    services.read_class = RequestClass::kCollection;
  }
  const PartitionMap& base_partitions = base.version->partitions;
  const std::vector<std::size_t> indexes = select_partitions(*base.version);
  std::vector<PartitionContent> contents(indexes.size());
  const TableDefinition& definition = *base.version->definition;
  const auto start_build = [&](std::size_t position) {
    return build_indexes(services, definition, base_partitions[indexes[position]].content,
                         contents[position]);
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(indexes.size(), kMaxConcurrentPartitions, start_build));

  CO_ASSIGN_OR_RETURN(const auto current, co_await lock_table(*transaction, *entry));
  if (!current) co_return StepOutcome::kFinished;
  // A change of columns, indexes or partitions gives the table a new definition version.
  if (current->entry.definition_version != base.entry.definition_version)
    co_return StepOutcome::kConflict;
  TableVersion version = *current->version;
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    const std::size_t index = indexes[position];
    if (!install_indexes(services.sink, base_partitions[index], std::move(contents[position]),
                         index, version)) {
      co_return StepOutcome::kConflict;
    }
  }
  // The commit that leaves no partition without an index releases the table's summaries.
  transaction->update_indexes(std::move(version), current->entry);
  CO_RETURN_IF_ERROR(co_await transaction->commit());
  migrated_count.Increment(static_cast<double>(indexes.size()));
  co_return StepOutcome::kCommitted;
}

}  // namespace fenceline
