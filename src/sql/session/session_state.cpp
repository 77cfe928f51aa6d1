#include "sql/session/session_state.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "catalog/catalog.h"
#include "common/exceptions.h"
#include "common/interruptible_wait.h"
#include "replication/replication_status.h"
#include "sql/dialect/as_of_evaluation.h"
#include "sql/query/authorization.h"
#include "sql/query/past_tables.h"
#include "sql/query/sequence_access.h"
#include "sql/query/system_table.h"
#include "sql/session/set_constraints.h"

namespace fenceline {
namespace {

constexpr std::size_t kStatementCacheCapacity = std::size_t{32} << 20;
constexpr NamedObjectKind kStatementKind{"prepared statement",
                                         "prepared statements",
                                         ErrorCode::kDuplicatePreparedStatement,
                                         ErrorCode::kInvalidStatementName,
                                         100'000,
                                         std::size_t{1024} << 20};

SessionSettings make_initial_settings(const SessionServices& services,
                                      const SessionIdentity& identity) {
  SessionSettings settings;
  settings.min_logged_duration = services.min_logged_duration;
  settings.is_superuser = identity.is_superuser_at_login;
  settings.text_values["session_authorization"] = identity.user;
  return settings;
}

}  // namespace

SessionState::SessionState(const SessionServices& session_services,
                           SessionIdentity session_identity)
    : services(session_services),
      identity(std::move(session_identity)),
      planner(*services.planner),
      sequences(std::make_shared<SessionSequences>(services.sequences)),
      settings(make_initial_settings(services, identity)),
      activity(identity.login_id.value_or(UserId())),
      statement_cache(kStatementCacheCapacity),
      statements(kStatementKind),
      transaction(services, settings, *sequences, *activity.get_interruption(),
                  identity.process_id) {}

void SessionState::start_statement() {
  update_server_values();
  activity.start(settings.get_current()->statement_timeout);
  transaction.record_statement_start(activity.get_start_time());
  if (Transaction* writer = transaction.find_writer())
    writer->set_lock_timeout(settings.get_current()->lock_timeout);
}

void SessionState::update_server_values() {
  const bool is_primary = !is_read_port && services.replication.get_role() == ServerRole::kPrimary;
  was_primary_ |= is_primary;
  settings.set_server_values(
      !is_primary, authorization_ ? authorization_->is_superuser : identity.is_superuser_at_login);
}

Task<Status> SessionState::update_role() {
  const std::string& role = authorization_ ? authorization_->role_name : identity.user;
  if (role == get_role_name(*settings.get_current(), identity)) co_return Status();
  // Unlike `make_context`, this pins no snapshot.
  if (!transaction.get_pinned_snapshot()) CO_RETURN_IF_ERROR(co_await wait_for_freshness());
  StatementContext context{.catalog = &services.catalog,
                           .system_cache = services.system_cache.get(),
                           .snapshot = services.catalog.get_snapshot(),
                           .transaction = transaction.find_writer(),
                           .settings = settings.get_current(),
                           .authorization = authorization_,
                           .interruption = activity.get_interruption()};
  CO_RETURN_IF_ERROR(co_await update_authorization(context, identity));
  authorization_ = context.authorization;
  authorization_lsn_.reset();
  update_server_values();
  co_return Status();
}

Task<Status> SessionState::commit_transaction() {
  const bool has_writer = transaction.find_writer() != nullptr;
  try {
    const ConstraintModes all_immediate{.default_mode = false};
    if (Status status = co_await run_deferred_checks(*this, all_immediate); !status) {
      status = co_await transaction.finish_write(std::move(status));
      transaction.roll_back();
      co_return status;
    }
    co_return co_await transaction.commit();
  } catch (...) {
    const std::unexpected<Error> failure = translate_current_exception();
    transaction.roll_back();
    if (!has_writer) co_return failure;
    // The changes may have been proposed to the log.
    co_return make_error(ErrorCode::kCommitOutcomeUnknown,
                         "the outcome of the commit is unknown: {}", failure.error().message);
  }
}

bool SessionState::needs_latest_lsn() const {
  const SessionSettings& current = *settings.get_current();
  if (transaction.get_pinned_snapshot())
    return current.read_consistency == ReadConsistency::kLatest &&
           !transaction.is_snapshot_latest();
  // A primary reads the log too: its lease proves nothing if a monotonic clock jumped or stopped.
  return current.read_consistency == ReadConsistency::kLatest ||
         (current.is_hot_standby && was_primary_);
}

bool SessionState::lacks_required_lsn() const {
  if (needs_latest_lsn()) return true;
  const Lsn min_lsn = settings.get_current()->min_lsn;
  const CatalogSnapshot* pinned = transaction.get_pinned_snapshot();
  return min_lsn != Lsn() &&
         min_lsn > (pinned ? pinned->get_lsn() : services.catalog.get_snapshot()->get_lsn());
}

Task<Status> SessionState::wait_for_required_lsn() {
  const SettingsState::Pointer current = settings.get_current();
  Lsn required_lsn = current->min_lsn;
  transaction.release_unread_snapshot();
  const Interruption& interruption = *activity.get_interruption();
  const Deadline deadline = make_deadline(current->replay_timeout);
  if (needs_latest_lsn()) {
    CO_ASSIGN_OR_RETURN(latest_lsn_, co_await transaction.fetch_latest_lsn(deadline));
    required_lsn = std::max(required_lsn, latest_lsn_);
  }
  if (const CatalogSnapshot* pinned = transaction.get_pinned_snapshot();
      pinned != nullptr && pinned->get_lsn() < required_lsn) {
    co_return make_error(
        ErrorCode::kSerializationFailure,
        "{} requires lsn={}, which is after the transaction's snapshot at lsn={}; "
        "retry the transaction, and set it before the first query",
        required_lsn == current->min_lsn ? "fenceline.min_lsn" : "fenceline.read_consistency",
        required_lsn, pinned->get_lsn());
  }
  do {
    const Deadline check_time = std::min(deadline, get_next_check_time(interruption));
    const bool has_replayed = co_await services.catalog.wait_for_lsn(required_lsn, check_time);
    if (has_replayed) co_return Status();
    CO_RETURN_IF_ERROR(interruption.check());
  } while (Clock::now() < deadline);
  co_return make_error(
      ErrorCode::kSerializationFailure,
      "the statement requires lsn={}, but replay_lsn={} after timeout_ms={}; retry the query",
      required_lsn, services.catalog.get_snapshot()->get_lsn(), current->replay_timeout.count());
}

Task<Status> SessionState::wait_for_freshness() {
  if (!lacks_required_lsn() && services.replication.check_staleness()) co_return Status();
  // A stopped loop can destroy this task after the session.
  const absl::Cleanup record_wait = [interruption = activity.get_interruption(),
                                     start_time = Clock::now()] {
    interruption->record_wait(WaitReason::kReplay, start_time);
  };
  if (lacks_required_lsn()) CO_RETURN_IF_ERROR(co_await wait_for_required_lsn());
  if (services.replication.check_staleness()) co_return Status();
  co_return co_await run_interruptibly(services.replication.wait_for_confirmation(),
                                       *activity.get_interruption());
}

Result<std::shared_ptr<Transaction>> SessionState::get_writer(std::string_view command) {
  ASSIGN_OR_RETURN(auto writer, transaction.get_writer(command));
  const auto& values = settings.get_current()->text_values;
  const auto application = values.find("application_name");
  ChangeRecorder& recorder = writer->get_recorder();
  recorder.set_author(identity.user, application == values.end() ? "" : application->second);
  recorder.set_statement_command(command);
  return writer;
}

StatementContext SessionState::build_context(
    std::shared_ptr<const CatalogSnapshot> snapshot) const {
  return {.catalog = &services.catalog,
          .system_cache = services.system_cache.get(),
          .history = services.history,
          .snapshot = std::move(snapshot),
          .transaction = transaction.find_writer(),
          .settings = settings.get_current(),
          .authorization = authorization_,
          .last_commit_lsn = transaction.get_last_commit_lsn(),
          .transaction_start_time = transaction.get_start_time(),
          .statement_start_time = activity.get_start_time(),
          .interruption = activity.get_interruption(),
          .sequences = sequences,
          .planner = services.planner};
}

bool SessionState::has_current_authorization(const StatementContext& context) const {
  return !context.transaction &&
         authorization_lsn_ == context.get_newest_snapshot().get_structure_lsn() &&
         authorization_->role_name == get_role_name(*context.settings, identity);
}

std::optional<StatementContext> SessionState::try_make_context(const PlannedQuery& query) {
  const SessionSettings& current = *settings.get_current();
  if (query.get_snapshot_use() != SnapshotUse::kRead || query.may_have_as_of_clause() ||
      current.as_of || transaction.find_writer() || transaction.get_pinned_snapshot() ||
      current.get_isolation_level() == IsolationLevel::kRepeatableRead || lacks_required_lsn() ||
      !services.replication.check_staleness()) {
    return std::nullopt;
  }
  StatementContext context = build_context(transaction.take_snapshot(true));
  if (!has_current_authorization(context) || !query.is_current(context)) return std::nullopt;
  return context;
}

Task<Result<StatementContext>> SessionState::make_context(const PlannedQuery* query,
                                                          std::span<const Value> parameters) {
  const SnapshotUse use = query ? query->get_snapshot_use() : SnapshotUse::kRead;
  // A retryable error directly after COMMIT would make a script repeat its transaction.
  const bool needs_snapshot = use != SnapshotUse::kCommitLsn || transaction.find_writer();
  const bool is_latest_read = needs_snapshot && needs_latest_lsn();
  if (needs_snapshot && (lacks_required_lsn() || !services.replication.check_staleness())) {
    const Status status = co_await wait_for_freshness();
    // Only kReadOnlyTransaction makes a client look for the new primary.
    if (!status && status.error().code == ErrorCode::kSerializationFailure && query &&
        has_write_keywords(query->get_sql())) {
      CO_RETURN_IF_ERROR(transaction.check_writable("a write"));
    }
    CO_RETURN_IF_ERROR(status);
  }

  StatementContext context =
      build_context(needs_snapshot ? transaction.take_snapshot(use == SnapshotUse::kRead)
                                   : services.catalog.get_snapshot());
  // A slot that the stream delivered after the read of the log may have been discarded by a
  // restore.
  if (is_latest_read && context.snapshot->get_lsn() > latest_lsn_) {
    const Deadline deadline = make_deadline(context.settings->replay_timeout);
    CO_RETURN_IF_ERROR(co_await transaction.fetch_latest_lsn(deadline));
  }
  if (transaction.get_pinned_snapshot()) context.latest_snapshot = services.catalog.get_snapshot();
  if (context.transaction) CO_RETURN_IF_ERROR(context.transaction->check_locks());
  const Lsn newest_lsn = context.get_newest_snapshot().get_structure_lsn();
  if (!has_current_authorization(context)) {
    CO_RETURN_IF_ERROR(co_await update_authorization(context, identity));
    authorization_ = context.authorization;
    authorization_lsn_ = context.transaction ? std::nullopt : std::optional(newest_lsn);
  }
  if (context.settings->keeps_snapshot && context.settings->is_transaction_read_only() &&
      !context.settings->as_of && !context.transaction && !transaction.get_held_system() &&
      context.snapshot.get() == transaction.get_pinned_snapshot()) {
    CO_ASSIGN_OR_RETURN(
        auto system, co_await services.system_cache->load_definition(
                         services.catalog, *context.snapshot, nullptr, context.interruption.get()));
    transaction.hold_definitions(std::move(system));
  }
  if (const auto& system = transaction.get_held_system()) {
    context.past_tables = std::make_shared<PastTables>(
        PastTables::Snapshots{{"", context.snapshot}}, services.catalog.get_history(), system);
  }
  const bool has_clause = query != nullptr && query->may_have_as_of_clause();
  // set_config() must be able to replace a position that has expired.
  if (use == SnapshotUse::kRead && (has_clause || context.settings->as_of)) {
    // The evaluation can suspend, so the types must not belong to a plan that is replaced.
    const std::shared_ptr<const QueryPlan> plan = parameters.empty() ? nullptr : query->get_plan();
    StatementParameters bound{.values = parameters};
    if (plan) bound.types = plan->get_parameter_types();
    const std::string_view sql = has_clause ? std::string_view(query->get_sql()) : "";
    CO_RETURN_IF_ERROR(co_await load_past_tables(context, planner, sql, bound));
  }
  co_return context;
}

}  // namespace fenceline
