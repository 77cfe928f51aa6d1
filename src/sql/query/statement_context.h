#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "common/identifiers.h"
#include "common/interruption.h"
#include "common/result.h"
#include "schema/table_definition.h"
#include "sql/query/session_settings.h"

namespace fenceline {

class Catalog;
class CatalogSnapshot;
class HistoryService;
class MemoryAccount;
class QueryPlanner;
class SessionSequences;
class PastTables;
class SystemDefinitionCache;
class Transaction;
struct CheckedRows;
struct SystemDefinition;

struct SessionIdentity {
  std::string user;
  std::string database;
  std::int32_t process_id = 0;
  /// The user whose password was verified. If absent, the first statement resolves `user`.
  std::optional<UserId> login_id;
  bool is_superuser_at_login = false;
};

/// A session's user and the schemas, as of one version of the system definition.
struct SessionAuthorization {
  SessionIdentity identity;
  /// The current role, which differs from the user after SET ROLE.
  UserId user_id;
  bool is_superuser = false;
  std::shared_ptr<const SystemDefinition> system;
  std::string role_name;
  UserId session_user_id;
  /// The other roles whose privileges the current role has.
  std::set<UserId> inherited_roles;
  /// Whether the current role is the owner that a referential action runs as, whatever SET ROLE is.
  bool is_role_fixed = false;

  bool has_privileges_of(UserId role) const {
    return role == user_id || inherited_roles.contains(role);
  }
};

/// Everything that one execution of a statement observes. A copy may be read on any thread, but
/// only the session's thread may use `transaction`.
struct StatementContext {
  /// Errors: kQueryCanceled after a cancel request or statement_timeout.
  [[nodiscard]] Status check_interrupts() const { return interruption->check(); }

  /// The snapshot that `authorization` is from.
  const CatalogSnapshot& get_newest_snapshot() const {
    return latest_snapshot ? *latest_snapshot : *snapshot;
  }

  /// Returns the context for planning again a statement whose first plan had `planning_settings`,
  /// so that its literals keep their values.
  StatementContext copy_with_settings(
      std::shared_ptr<const SessionSettings> planning_settings) const {
    StatementContext copy = *this;
    copy.settings = std::move(planning_settings);
    return copy;
  }

  Catalog* catalog = nullptr;
  SystemDefinitionCache* system_cache = nullptr;
  HistoryService* history = nullptr;
  /// Null unless the statement has an AS OF clause, or fenceline.as_of is set.
  std::shared_ptr<const PastTables> past_tables;
  /// The committed state. The functions of name_resolution.h add the changes of `transaction`.
  std::shared_ptr<const CatalogSnapshot> snapshot;
  /// Null unless REPEATABLE READ has pinned `snapshot`. The server's newest position, which
  /// privileges and definitions come from.
  std::shared_ptr<const CatalogSnapshot> latest_snapshot;
  /// Null until the session's transaction writes. A read may use it only while it is planned and
  /// started.
  Transaction* transaction = nullptr;
  std::shared_ptr<const SessionSettings> settings;
  std::shared_ptr<const SessionAuthorization> authorization;
  /// The value of fenceline_commit_lsn().
  Lsn last_commit_lsn;
  /// The value of now().
  absl::Time transaction_start_time;
  absl::Time statement_start_time;
  /// Shared by the statements of the session.
  std::shared_ptr<Interruption> interruption;
  /// What work on other threads charges, with a `MemoryAccountScope`. Null during planning.
  std::shared_ptr<MemoryAccount> memory;
  /// Shared by the statements of the session.
  std::shared_ptr<SessionSequences> sequences;
  /// Plans the queries that evaluate CHECK constraints.
  QueryPlanner* planner = nullptr;
  /// Null except in those queries.
  std::shared_ptr<const CheckedRows> checked_rows;
  /// Makes the binder fill in `BoundStatement::names`.
  bool records_names = false;
};

}  // namespace fenceline
