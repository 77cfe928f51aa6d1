#include "sql/session/index_build_wait.h"

#include <algorithm>

#include "catalog/index_progress.h"
#include "maintenance/table_job_runner.h"
#include "sql/session/session_state.h"

namespace fenceline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

/// An index has no ID, so a new name for the same columns is taken for a rename.
struct AwaitedIndex {
  /// Returns the index in the next `definition` of its table, or null if it is dropped.
  const IndexDefinition* find_index(const TableDefinition& definition) {
    const std::vector<IndexDefinition>& indexes = definition.indexes;
    const auto former = std::ranges::find(last_indexes, name, &IndexDefinition::name);
    auto index = std::ranges::find(indexes, name, &IndexDefinition::name);
    if (former != last_indexes.end() &&
        (index == indexes.end() || index->columns != former->columns)) {
      const auto renamed = std::ranges::find_if(indexes, [&](const IndexDefinition& other) {
        const auto namesake = std::ranges::find(last_indexes, other.name, &IndexDefinition::name);
        return other.columns == former->columns &&
               (namesake == last_indexes.end() || namesake->columns != other.columns);
      });
      if (renamed != indexes.end()) index = renamed;
    }
    if (index == indexes.end()) return nullptr;
    name = index->name;
    last_indexes = indexes;
    return &*index;
  }

  std::string name;
  /// Those of the last definition that had it.
  std::vector<IndexDefinition> last_indexes;
};

Task<Result<bool>> is_index_valid(const SessionServices& services, TableId table,
                                  AwaitedIndex& awaited, const Interruption& interruption) {
  const std::shared_ptr<const CatalogSnapshot> snapshot = services.catalog.get_snapshot();
  if (const TableEntry* entry = snapshot->find_table(table)) {
    const CacheReader reader = services.catalog.make_reader(&interruption);
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_table_version(reader, entry->version,
                                                                        RequestClass::kCollection));
    if (const IndexDefinition* index = awaited.find_index(*version->definition))
      co_return is_index_finished(version->partitions, index->columns.front());
  }
  co_return make_error(ErrorCode::kUndefinedObject, "index \"{}\" was dropped during its build",
                       awaited.name);
}

Task<Status> poll_index(const SessionServices& services, TableId table, AwaitedIndex& awaited,
                        const Interruption& interruption) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_valid,
                        co_await is_index_valid(services, table, awaited, interruption));
    if (is_valid) co_return Status();
    CO_RETURN_IF_ERROR(interruption.check());
    if (services.replication.get_role() != ServerRole::kPrimary) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "cannot finish index \"{}\": this server is no longer the primary",
                           awaited.name);
    }
    if (const Status status = co_await services.table_jobs->request_work(table); !status) {
      co_return make_error(ErrorCode::kIoError, "cannot finish index \"{}\": {}", awaited.name,
                           status.error().message);
    }
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace

Task<Status> commit_and_wait_for_index(SessionState& session, TableId table,
                                       std::string index_name) {
  AwaitedIndex awaited{
      std::move(index_name),
      session.transaction.find_writer()->get_write_set().find_version(table)->definition->indexes};
  CO_RETURN_IF_ERROR(co_await session.commit_transaction());
  Status status =
      co_await poll_index(session.services, table, awaited, *session.activity.get_interruption());
  // The commit of this empty transaction moves fenceline_commit_lsn() past the last step.
  if (status) status = session.transaction.get_writer("CREATE INDEX").transform([](const auto&) {});
  if (status) status = co_await session.commit_transaction();
  if (!status && status.error().code != ErrorCode::kUndefinedObject) {
    // Most other codes mean that nothing has changed, and a retry would add a second index.
    ErrorCode& code = status.error().code;
    if (code != ErrorCode::kQueryCanceled && code != ErrorCode::kIoError)
      code = ErrorCode::kObjectNotInPrerequisiteState;
    status.error().detail = fmt::format(
        "Index \"{}\" exists, and is invalid until the primary has built it. DROP INDEX stops the "
        "build.",
        awaited.name);
  }
  co_return status;
}

}  // namespace fenceline
