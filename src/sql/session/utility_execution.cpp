#include "sql/session/utility_execution.h"

#include <absl/functional/overload.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "common/assertion.h"
#include "sql/activity/advisory_locks.h"
#include "sql/query/sequence_access.h"
#include "sql/query/setting_values.h"
#include "sql/session/command_portal.h"
#include "sql/session/fetch_portal.h"
#include "sql/session/held_cursor.h"
#include "sql/session/lock_execution.h"
#include "sql/session/session_state.h"
#include "sql/session/session_transfer.h"
#include "sql/session/set_constraints.h"
#include "sql/session/statement_binding.h"
#include "sql/session/vacuum_execution.h"

namespace fenceline {
namespace {

using PortalPointer = std::shared_ptr<SessionPortal>;
using Execution = Task<Result<CommandResult>>;

constexpr DataType kTextType{TypeId::kText};

Status apply_assignments(SessionState& session, const std::vector<utility::Assignment>& assignments,
                         bool is_local) {
  for (const auto& [name, values] : assignments) {
    std::optional<std::string> value;
    if (!values.empty()) value = join_setting_values(name, values);
    RETURN_IF_ERROR(assign_setting(session, name, value, is_local));
  }
  return {};
}

Status check_mode_change(const SessionState& session, const SessionSettings& before,
                         const SessionSettings& after) {
  // A driver may begin such a transaction for fenceline_commit_lsn(). A write in it still fails.
  if (after.is_hot_standby && after.is_read_only == false && before.is_read_only != false &&
      !session.transaction.follows_commit()) {
    // A replica answers like PostgreSQL. The client of a candidate must look for the new primary.
    return make_error(session.services.transactions ? ErrorCode::kReadOnlyTransaction
                                                    : ErrorCode::kFeatureNotSupported,
                      "cannot set transaction read-write mode during recovery");
  }
  if (!session.transaction.has_taken_snapshot() && !session.transaction.has_savepoints()) return {};
  if (before.get_isolation_level() != after.get_isolation_level()) {
    return make_error(
        ErrorCode::kActiveTransaction,
        "SET TRANSACTION ISOLATION LEVEL must be called before any query or savepoint");
  }
  if (before.is_transaction_read_only() && !after.is_transaction_read_only()) {
    return make_error(ErrorCode::kActiveTransaction,
                      "transaction read-write mode must be set before any query or savepoint");
  }
  return {};
}

/// Gives the current transaction the modes that are in effect in `source`.
Status copy_transaction_modes(SettingsState& settings, SessionSettings source) {
  source.is_hot_standby = false;
  for (const std::string_view name : {"transaction_isolation", "transaction_read_only"}) {
    ASSIGN_OR_RETURN(const SettingValue mode, get_setting(source, name));
    RETURN_IF_ERROR(settings.set(name, mode.value, true));
  }
  return {};
}

Execution execute(SessionState& session, const utility::Set& set) {
  CO_RETURN_IF_ERROR(apply_assignments(session, set.assignments, set.is_local));
  CO_RETURN_IF_ERROR(co_await session.update_role());
  co_return CommandResult{std::string(set.command_tag)};
}

Execution execute(SessionState& session, const utility::ResetAll&) {
  CO_RETURN_IF_ERROR(copy_transaction_modes(session.settings, *session.settings.get_current()));
  session.settings.reset_all();
  co_return CommandResult{"RESET"};
}

Execution execute(SessionState& session, const utility::Show& show) {
  const SessionSettings& settings = *session.settings.get_current();
  std::vector<std::vector<Value>> rows;
  if (show.name.empty()) {
    for (const SettingValue& setting : list_settings(settings)) {
      rows.push_back({setting.name, setting.value, std::string(setting.description)});
    }
  } else {
    CO_ASSIGN_OR_RETURN(const SettingValue setting, get_setting(settings, show.name));
    rows.push_back({setting.value});
  }
  co_return CommandResult{"SHOW", make_text_rows(rows)};
}

Execution execute(SessionState& session, const utility::Begin& begin) {
  if (session.transaction.get_status() != TransactionStatus::kIdle) {
    session.notices.push_back({NoticeSeverity::kWarning, ErrorCode::kActiveTransaction,
                               "there is already a transaction in progress"});
  }
  CO_RETURN_IF_ERROR(apply_assignments(session, begin.modes, true));
  session.transaction.begin_block();
  co_return CommandResult{std::string(begin.command_tag)};
}

Execution execute(SessionState& session, const utility::EndTransaction& end) {
  SessionTransaction& transaction = session.transaction;
  if (end.is_chained) CO_RETURN_IF_ERROR(transaction.check_in_block("AND CHAIN"));
  if (transaction.get_status() == TransactionStatus::kIdle) {
    session.notices.push_back({NoticeSeverity::kWarning, ErrorCode::kNoActiveTransaction,
                               "there is no transaction in progress"});
  }
  const SettingsState::Pointer settings = session.settings.get_current();
  const bool is_commit = end.is_commit && transaction.get_status() != TransactionStatus::kFailed;
  if (is_commit) {
    CO_RETURN_IF_ERROR(co_await session.commit_transaction());
  } else {
    transaction.roll_back();
  }
  if (end.is_chained) {
    CO_RETURN_IF_ERROR(copy_transaction_modes(session.settings, *settings));
    transaction.begin_block();
  }
  co_return CommandResult{is_commit ? "COMMIT" : "ROLLBACK"};
}

Execution execute(SessionState& session, const utility::LockTables& lock) {
  CO_RETURN_IF_ERROR(co_await execute_lock(session, lock));
  co_return CommandResult{"LOCK TABLE"};
}

Execution execute(SessionState& session, const utility::SetConstraints& statement) {
  CO_RETURN_IF_ERROR(co_await execute_set_constraints(session, statement));
  co_return CommandResult{"SET CONSTRAINTS"};
}

Execution execute(SessionState& session, const utility::DefineSavepoint& savepoint) {
  CO_RETURN_IF_ERROR(session.transaction.define_savepoint(savepoint.name));
  co_return CommandResult{"SAVEPOINT"};
}

Execution execute(SessionState& session, const utility::ReleaseSavepoint& savepoint) {
  CO_RETURN_IF_ERROR(session.transaction.release_savepoint(savepoint.name));
  co_return CommandResult{"RELEASE"};
}

Execution execute(SessionState& session, const utility::RollBackToSavepoint& savepoint) {
  CO_RETURN_IF_ERROR(session.transaction.roll_back_to_savepoint(savepoint.name));
  co_return CommandResult{"ROLLBACK"};
}

Execution execute(SessionState& session, const utility::CloseCursor& close) {
  NamedObjects<SessionPortal>& portals = session.transaction.get_portals();
  if (close.name.empty()) {
    portals.remove_all_named();
    co_return CommandResult{"CLOSE CURSOR ALL"};
  }
  CO_RETURN_IF_ERROR(portals.find(close.name));
  portals.remove(close.name);
  co_return CommandResult{"CLOSE CURSOR"};
}

Execution execute(SessionState& session, const utility::Prepare& prepare) {
  CO_ASSIGN_OR_RETURN(const auto statement, co_await prepare_nested_query(session, prepare.query,
                                                                          prepare.parameter_types));
  CO_RETURN_IF_ERROR(session.statements.add(prepare.name, statement, get_memory_size(*statement)));
  co_return CommandResult{"PREPARE"};
}

Execution execute(SessionState& session, const utility::Deallocate& deallocate) {
  if (deallocate.name.empty()) {
    session.statements.remove_all_named();
    co_return CommandResult{"DEALLOCATE ALL"};
  }
  CO_RETURN_IF_ERROR(session.statements.find(deallocate.name));
  session.statements.remove(deallocate.name);
  co_return CommandResult{"DEALLOCATE"};
}

Execution execute(SessionState& session, const utility::DiscardAll&) {
  if (session.transaction.get_status() != TransactionStatus::kIdle || session.is_implicit_block) {
    co_return make_error(ErrorCode::kActiveTransaction,
                         "DISCARD ALL cannot run inside a transaction block");
  }
  if (AdvisoryLocks* locks = session.transaction.find_advisory_locks())
    locks->release_session_locks();
  session.transaction.get_portals().remove_all_named();
  session.statements.remove_all_named();
  CO_RETURN_IF_ERROR(session.settings.reset("role", false));
  session.settings.reset_all();
  session.sequences->discard_values();
  co_return CommandResult{"DISCARD ALL"};
}

Execution execute(SessionState& session, const utility::DiscardSequences&) {
  session.sequences->discard_values();
  co_return CommandResult{"DISCARD SEQUENCES"};
}

Execution execute(SessionState& session, const utility::Vacuum& vacuum) {
  if (vacuum.is_full) CO_RETURN_IF_ERROR(co_await rewrite_tables(session, vacuum.tables));
  co_return CommandResult{"VACUUM"};
}

Execution execute(SessionState&, const utility::NoOperation& operation) {
  co_return CommandResult{absl::AsciiStrToUpper(operation.command)};
}

Execution declare_cursor(SessionState& session, const utility::DeclareCursor& declare,
                         const PreparedStatement& statement, std::vector<Value> parameters) {
  if (!declare.is_holdable && !session.is_implicit_block)
    CO_RETURN_IF_ERROR(session.transaction.check_in_block("DECLARE CURSOR"));
  CO_ASSIGN_OR_RETURN(
      PortalPointer cursor,
      co_await bind_nested_query(session, declare.query, statement, std::move(parameters)));
  if (!cursor->is_read()) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "DECLARE CURSOR must not contain a row change or a row locking clause");
  }
  cursor->is_named = true;
  if (declare.is_holdable) cursor = make_held_cursor(session, std::move(cursor));
  CO_RETURN_IF_ERROR(session.transaction.add_portal(declare.name, std::move(cursor)));
  co_return CommandResult{"DECLARE CURSOR"};
}

Result<PortalPointer> bind_fetch(SessionState& session, const utility::Fetch& fetch) {
  ASSIGN_OR_RETURN(PortalPointer cursor, session.transaction.get_portals().find(fetch.cursor));
  if (!cursor->is_read() || (fetch.row_count && *fetch.row_count <= 0)) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "cursor \"{}\" can only scan a query forward", fetch.cursor);
  }
  return std::make_shared<FetchPortal>(std::move(cursor), fetch);
}

Task<Result<PortalPointer>> bind_execute(SessionState& session, const utility::Execute& command) {
  CO_RETURN_IF_ERROR(co_await prepare_moved_statement(session, command.name));
  CO_ASSIGN_OR_RETURN(auto statement, session.statements.find(command.name));
  if (command.arguments.size() != statement->parameter_types.size()) {
    co_return make_error(
        ErrorCode::kSyntaxError,
        "wrong number of parameters for prepared statement \"{}\": expected {}, got {}",
        command.name, statement->parameter_types.size(), command.arguments.size());
  }
  // A protocol-level statement can itself be an EXECUTE, which could recurse without end.
  if (std::get_if<utility::Statement>(statement->body.get())) {
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "EXECUTE of a utility statement is not supported");
  }
  auto* query = std::get_if<PlannedQuery>(statement->body.get());
  CO_ASSIGN_OR_RETURN(const StatementContext context, co_await session.make_context(query));
  if (query && !query->is_current(context)) {
    const Status status = co_await query->update_plan(session, context);
    if (!query->has_outdated_types()) CO_RETURN_IF_ERROR(status);
  }
  if (needs_type_inference(*statement)) {
    CO_ASSIGN_OR_RETURN(
        statement, co_await prepare_statement(session, statement->sql, statement->declared_types));
  }
  const std::vector<DataType>& types = statement->parameter_types;
  std::vector<Value> parameters(types.size());
  for (std::size_t index = 0; index < types.size(); ++index) {
    // An argument needs an assignment cast, like a default. The evaluation reports other errors.
    const auto assignment =
        co_await session.planner.normalize_default(command.arguments[index], types[index], context);
    if (!assignment && assignment.error().code == ErrorCode::kDatatypeMismatch) {
      co_return make_error(ErrorCode::kDatatypeMismatch,
                           "parameter ${} cannot be coerced to the expected type {}", index + 1,
                           types[index]);
    }
    CO_ASSIGN_OR_RETURN(parameters[index], co_await session.planner.evaluate_constant(
                                               command.arguments[index], types[index], context));
  }
  co_return co_await bind_statement(session, std::move(statement), std::move(parameters));
}

}  // namespace

Result<std::vector<ResultColumn>> describe_utility(SessionState& session,
                                                   const utility::Statement& command) {
  using Columns = std::vector<ResultColumn>;
  if (const auto* show = std::get_if<utility::Show>(&command)) {
    if (show->name.empty())
      return Columns{{"name", kTextType}, {"setting", kTextType}, {"description", kTextType}};
    ASSIGN_OR_RETURN(const SettingValue setting,
                     get_setting(*session.settings.get_current(), show->name));
    return Columns{{setting.name, kTextType}};
  }
  if (const auto* fetch = std::get_if<utility::Fetch>(&command)) {
    if (const auto portal = bind_fetch(session, *fetch)) return (*portal)->get_result_columns();
  }
  if (const auto* execute = std::get_if<utility::Execute>(&command)) {
    if (const auto statement = session.statements.find(execute->name))
      return (*statement)->result_columns;
  }
  return Columns();
}

Task<Result<PortalPointer>> bind_utility(SessionState& session,
                                         std::shared_ptr<const PreparedStatement> statement,
                                         const utility::Statement& command,
                                         std::vector<Value> parameters) {
  const auto make_portal = [&](Execution execution) {
    return std::make_shared<CommandPortal>(session, statement, statement->result_columns,
                                           std::move(execution));
  };
  if (const auto* prepared = std::get_if<utility::Execute>(&command))
    co_return co_await bind_execute(session, *prepared);
  co_return std::visit<Result<PortalPointer>>(
      absl::Overload{
          [&](const utility::Execute&) -> PortalPointer { fail_assertion("Execute is bound"); },
          [&](const utility::Fetch& fetch) { return bind_fetch(session, fetch); },
          [&](const utility::DeclareCursor& declare) {
            return make_portal(declare_cursor(session, declare, *statement, std::move(parameters)));
          },
          [&](const auto& other) { return make_portal(execute(session, other)); }},
      command);
}

Status assign_setting(SessionState& session, std::string_view name,
                      std::optional<std::string_view> value, bool is_local) {
  SettingsState& settings = session.settings;
  const SettingsState::Pointer before = settings.get_current();
  RETURN_IF_ERROR(value ? settings.set(name, *value, is_local) : settings.reset(name, is_local));
  if (absl::StartsWithIgnoreCase(name, "default_transaction_"))
    return copy_transaction_modes(settings, *before);
  return check_mode_change(session, *before, *settings.get_current());
}

}  // namespace fenceline
