#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/memory_account.h"
#include "sql/dialect/statement_planner.h"
#include "sql/session/copy_descriptions.h"
#include "sql/session/named_objects.h"
#include "sql/session/planned_query.h"
#include "sql/session/session_transaction.h"
#include "sql/session/settings_state.h"
#include "sql/session/statement_activity.h"
#include "sql/session/statement_cache.h"

namespace fenceline {

class SpillFile;

/// What the statements of one session share.
struct SessionState {
  SessionState(const SessionServices& session_services, SessionIdentity session_identity);

  /// Starts the timeout of a statement.
  void start_statement();
  /// Brings in_hot_standby and is_superuser up to date.
  void update_server_values();
  /// Follows a statement that may have set the parameter `role`. See `update_authorization`.
  Task<Status> update_role();

  /// Returns the context of a statement that reads from now on, after the wait that the settings
  /// require. `query` is null for any other statement. Errors: kSerializationFailure if this server
  /// does not catch up in time, or else kReadOnlyTransaction if it would refuse `query` anyway.
  Task<Result<StatementContext>> make_context(const PlannedQuery* query = nullptr,
                                              std::span<const Value> parameters = {});
  /// Returns the same without a coroutine if nothing has to be awaited, loaded or checked again,
  /// and `query` is current in it. Otherwise the caller needs `make_context`.
  std::optional<StatementContext> try_make_context(const PlannedQuery& query);

  /// Like `SessionTransaction::get_writer`, and names this session and `command` for the history.
  [[nodiscard]] Result<std::shared_ptr<Transaction>> get_writer(std::string_view command);

  /// Calls `transaction.commit`, and ends the transaction after an exception too.
  Task<Status> commit_transaction();

  /// Precedes each execution step of a portal, which an earlier exchange may have bound.
  void resume_statement() {
    if (!activity.is_active()) start_statement();
  }

  const SessionServices services;
  const SessionIdentity identity;
  /// For what outlives a statement. It is the current account during construction.
  const std::shared_ptr<MemoryAccount> memory = MemoryAccountScope::get_current_account();
  const StatementPlanner planner;
  const std::shared_ptr<SessionSequences> sequences;
  SettingsState settings;
  /// The settings that the client knows from ParameterStatus messages.
  SettingsState::Pointer reported_settings;
  StatementActivity activity;
  StatementCache statement_cache;
  NamedObjects<const PreparedStatement> statements;
  CopyDescriptions copy_descriptions;
  std::vector<Notice> notices;
  /// See `Session::set_implicit_block`.
  bool is_implicit_block = false;
  /// See `Session::attach_to_proxy` and `Session::bind_to_server`.
  bool is_proxied = false;
  bool is_read_port = false;
  bool is_bound_to_server = false;
  /// Whether the session began on another server, and the structure LSN at that time.
  bool has_moved = false;
  Lsn login_structure_lsn;
  /// The settings of a proxied session at its move to this server, or else at its first plan, and
  /// whether any plan was made with other `format_options` than those.
  SettingsState::Pointer first_plan_settings;
  bool has_other_plan_options = false;
  /// The calls of `prepare_moved_statement` in progress.
  int moved_preparation_depth = 0;
  /// Shared by the cursors WITH HOLD, so that a session takes at most one file descriptor for them.
  std::weak_ptr<SpillFile> cursor_file;
  /// After the members that its portals use until they are destroyed.
  SessionTransaction transaction;

 private:
  StatementContext build_context(std::shared_ptr<const CatalogSnapshot> snapshot) const;
  bool has_current_authorization(const StatementContext& context) const;
  bool needs_latest_lsn() const;
  bool lacks_required_lsn() const;
  Task<Status> wait_for_required_lsn();
  /// Waits until the next snapshot satisfies the settings and `--max-staleness`.
  Task<Status> wait_for_freshness();

  /// The client may have chosen this server as the primary, and then relies on current reads.
  bool was_primary_ = false;
  /// The position that this session's last read of the log compared with the store.
  Lsn latest_lsn_;
  std::shared_ptr<const SessionAuthorization> authorization_;
  /// The structure LSN at which `authorization_` is current.
  std::optional<Lsn> authorization_lsn_;
};

}  // namespace fenceline
