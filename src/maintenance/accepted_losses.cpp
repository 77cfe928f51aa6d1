#include "maintenance/accepted_losses.h"

#include <algorithm>
#include <ranges>

#include "catalog/table_version.h"
#include "common/concurrency.h"
#include "maintenance/repeated_reads.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

/// Returns the last version of each relation that exists, or that a restore can bring back.
Task<Result<std::vector<ObjectReference>>> list_last_versions(ObjectReader& reader,
                                                              const LogState& state) {
  std::vector<ObjectReference> versions;
  for (const TableEntry& entry : state.tables | std::views::values)
    versions.push_back(entry.version);
  const HistoryReader history(
      make_retrying_loader(reader),
      std::make_shared<CatalogSnapshot>(CatalogSnapshot().apply_changes(state.lsn, {})),
      std::make_shared<HistoryState>(state.history));
  CommitScan scan;
  scan.visit_commit = [&](const proto::HistoryCommit& commit) {
    for (const proto::TableChange& change : commit.undo_changes()) {
      const auto version = decode_reference(change.new_entry().version());
      if (version && !change.has_base_version()) versions.push_back(*version);
    }
    return true;
  };
  scan.handle_damage = [](const proto::HistorySegmentReference&, const Error&) {};
  CO_RETURN_IF_ERROR(co_await history.scan_commits(scan));
  co_return versions;
}

Task<Status> add_counter_id(ObjectReader& reader, ObjectReference version,
                            std::set<std::string>& counter_ids) {
  const ObjectLoader load_object = make_retrying_loader(reader);
  const Result<SharedBytes> bytes = co_await load_object(version);
  if (!bytes && is_object_damage(bytes.error())) co_return Status();
  CO_RETURN_IF_ERROR(bytes);
  CO_ASSIGN_OR_RETURN(const StoredTableVersion stored, decode_table_version(bytes->get_view()));
  if (const auto& sequence = stored.version.definition->sequence)
    counter_ids.insert(sequence->counter_id);
  co_return Status();
}

}  // namespace

Task<Status> record_accepted_losses(ObjectReader& reader, RecoveryPoint& point) {
  HistoryState& history = point.state.history;
  const auto objects = std::make_shared<std::set<ObjectId>>(*history.lost_objects);
  objects->insert(point.losses.reported_objects.begin(), point.losses.reported_objects.end());
  history.lost_objects = objects;

  const auto has_counters = [&](TableId table) {
    return point.state.tables.at(table).name == kCounterTableName;
  };
  if (std::ranges::none_of(point.losses.lost_tables, has_counters)) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto versions, co_await list_last_versions(reader, point.state));
  const auto counter_ids = std::make_shared<std::set<std::string>>();
  const auto start_read = [&](std::size_t index) {
    return add_counter_id(reader, versions[index], *counter_ids);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(versions.size(), kMaxConcurrentReads, start_read));
  history.lost_counter_ids = counter_ids;
  co_return Status();
}

}  // namespace fenceline
