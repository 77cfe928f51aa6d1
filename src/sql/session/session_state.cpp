#include "sql/session/session_state.h"

#include <algorithm>

#include "catalog/catalog.h"
#include "replication/replication_status.h"
#include "sql/query/system_table.h"

namespace fenceline {
namespace {

constexpr std::size_t kStatementCacheCapacity = std::size_t{32} << 20;
constexpr NamedObjectKind kStatementKind{"prepared statement",
                                         "prepared statements",
                                         ErrorCode::kDuplicatePreparedStatement,
                                         ErrorCode::kInvalidStatementName,
                                         100'000,
                                         std::size_t{1024} << 20};

SessionSettings make_initial_settings(const SessionIdentity& identity) {
  SessionSettings settings;
  settings.text_values["session_authorization"] = identity.user;
  return settings;
}

/// A user that was dropped and created again has another ID, and does not inherit the session.
Result<std::shared_ptr<const SessionAuthorization>> authorize_user(
    const SessionIdentity& identity, std::shared_ptr<const SystemDefinition> system,
    const SessionAuthorization* previous) {
  const UserDefinition* user = system->find_user(identity.user);
  if (!user || (previous && previous->user_id != user->id)) {
    return make_error(ErrorCode::kInvalidAuthorization, "role \"{}\" does not exist",
                      identity.user);
  }
  return std::make_shared<const SessionAuthorization>(identity, user->id, user->is_superuser,
                                                      std::move(system));
}

}  // namespace

SessionState::SessionState(const SessionServices& session_services,
                           SessionIdentity session_identity)
    : services(session_services),
      identity(std::move(session_identity)),
      planner(services.planners),
      settings(make_initial_settings(identity)),
      statement_cache(kStatementCacheCapacity),
      statements(kStatementKind),
      transaction(services, settings, *activity.get_interruption()) {}

void SessionState::start_statement() {
  update_server_values();
  activity.start(settings.get_current()->statement_timeout);
  transaction.record_statement_start(activity.get_start_time());
}

void SessionState::update_server_values() {
  const bool is_primary = services.replication.get_role() == ServerRole::kPrimary;
  was_primary_ |= is_primary;
  settings.set_server_values(!is_primary, authorization_ ? authorization_->is_superuser : false);
}

bool SessionState::needs_latest_lsn() const {
  if (transaction.get_pinned_snapshot()) return false;
  const SessionSettings& current = *settings.get_current();
  // A primary reads the log too: its lease proves nothing if a monotonic clock jumped or stopped.
  return current.read_consistency == ReadConsistency::kLatest ||
         (current.is_hot_standby && was_primary_);
}

Task<Status> SessionState::wait_for_required_lsn() {
  const SettingsState::Pointer current = settings.get_current();
  Lsn required_lsn = current->min_lsn;
  if (const CatalogSnapshot* pinned = transaction.get_pinned_snapshot()) {
    co_return make_error(
        ErrorCode::kSerializationFailure,
        "fenceline.min_lsn={} is after the transaction's snapshot at lsn={}; retry the transaction",
        required_lsn, pinned->get_lsn());
  }
  const Deadline deadline = std::min(activity.get_interruption()->deadline.load(),
                                     make_deadline(current->replay_timeout));
  if (needs_latest_lsn()) {
    const Result<Lsn> latest_lsn = co_await services.replication.fetch_latest_lsn(deadline);
    if (!latest_lsn) {
      co_return make_error(ErrorCode::kSerializationFailure,
                           "cannot obtain the latest position: {}; retry the query",
                           latest_lsn.error().message);
    }
    required_lsn = std::max(required_lsn, *latest_lsn);
  }
  const bool has_replayed = co_await services.catalog.wait_for_lsn(required_lsn, deadline);
  if (has_replayed) co_return Status();
  CO_RETURN_IF_ERROR(activity.get_interruption()->check());
  co_return make_error(
      ErrorCode::kSerializationFailure,
      "the statement requires lsn={}, but replay_lsn={} after timeout_ms={}; retry the query",
      required_lsn, services.catalog.get_snapshot()->get_lsn(), current->replay_timeout.count());
}

Task<Status> SessionState::update_authorization(const CatalogSnapshot& snapshot) {
  CO_ASSIGN_OR_RETURN(auto system,
                      co_await services.system_cache->load_definition(
                          services.catalog, services.cache, snapshot, transaction.find_writer()));
  if (!authorization_ || authorization_->system != system) {
    CO_ASSIGN_OR_RETURN(authorization_,
                        authorize_user(identity, std::move(system), authorization_.get()));
  }
  authorization_lsn_ = transaction.find_writer() ? std::nullopt : std::optional(snapshot.get_lsn());
  co_return Status();
}

Task<Result<StatementContext>> SessionState::make_context() {
  const Lsn min_lsn = settings.get_current()->min_lsn;
  const CatalogSnapshot* pinned = transaction.get_pinned_snapshot();
  const bool is_behind =
      min_lsn != Lsn() &&
      min_lsn > (pinned ? pinned->get_lsn() : services.catalog.get_snapshot()->get_lsn());
  if (is_behind || needs_latest_lsn()) CO_RETURN_IF_ERROR(co_await wait_for_required_lsn());

  std::shared_ptr<const CatalogSnapshot> snapshot = transaction.take_snapshot();
  if (transaction.find_writer() || authorization_lsn_ != snapshot->get_lsn()) {
    CO_RETURN_IF_ERROR(co_await update_authorization(*snapshot));
  }
  co_return StatementContext{.catalog = &services.catalog,
                             .snapshot = std::move(snapshot),
                             .transaction = transaction.find_writer(),
                             .settings = settings.get_current(),
                             .authorization = authorization_,
                             .last_commit_lsn = transaction.get_last_commit_lsn(),
                             .transaction_start_time = transaction.get_start_time(),
                             .statement_start_time = activity.get_start_time(),
                             .interruption = activity.get_interruption()};
}

}  // namespace fenceline
