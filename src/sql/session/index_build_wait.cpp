#include "sql/session/index_build_wait.h"

#include "catalog/index_progress.h"
#include "maintenance/table_job_runner.h"
#include "sql/session/session_state.h"

namespace fenceline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

Task<Result<bool>> is_index_valid(const SessionServices& services, TableId table,
                                  const std::string& index_name, const Interruption& interruption) {
  const std::shared_ptr<const CatalogSnapshot> snapshot = services.catalog.get_snapshot();
  if (const TableEntry* entry = snapshot->find_table(table)) {
    const CacheReader reader = services.catalog.make_reader(&interruption);
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_table_version(reader, entry->version,
                                                                        RequestClass::kCollection));
    for (const IndexDefinition& index : version->definition->indexes) {
      if (index.name == index_name)
        co_return is_index_finished(version->partitions, index.columns.front());
    }
  }
  co_return make_error(ErrorCode::kUndefinedObject, "index \"{}\" was dropped during its build",
                       index_name);
}

Task<Status> poll_index(const SessionServices& services, TableId table,
                        const std::string& index_name, const Interruption& interruption) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_valid,
                        co_await is_index_valid(services, table, index_name, interruption));
    if (is_valid) co_return Status();
    CO_RETURN_IF_ERROR(interruption.check());
    if (services.replication.get_role() != ServerRole::kPrimary) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "cannot finish index \"{}\": this server is no longer the primary",
                           index_name);
    }
    if (const Status status = co_await services.table_jobs->request_work(table); !status) {
      co_return make_error(ErrorCode::kIoError, "cannot finish index \"{}\": {}", index_name,
                           status.error().message);
    }
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace

Task<Status> commit_and_wait_for_index(SessionState& session, TableId table,
                                       std::string index_name) {
  CO_RETURN_IF_ERROR(co_await session.commit_transaction());
  Status status = co_await poll_index(session.services, table, index_name,
                                      *session.activity.get_interruption());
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
        index_name);
  }
  co_return status;
}

}  // namespace fenceline
