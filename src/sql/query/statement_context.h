#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <memory>
#include <string>

#include "common/identifiers.h"
#include "common/interruption.h"
#include "common/result.h"
#include "schema/table_definition.h"
#include "sql/query/session_settings.h"

namespace fenceline {

class Catalog;
class CatalogSnapshot;
class Transaction;
struct SystemDefinition;

struct SessionIdentity {
  std::string user;
  std::string database;
  std::int32_t process_id = 0;
};

/// A session's user and the schemas, as of one version of the system definition.
struct SessionAuthorization {
  SessionIdentity identity;
  UserId user_id;
  bool is_superuser = false;
  std::shared_ptr<const SystemDefinition> system;
};

/// Everything that one execution of a statement observes. A copy may be read on any thread, but
/// only the session's thread may use `transaction`.
struct StatementContext {
  /// Errors: kQueryCanceled after a cancel request or statement_timeout.
  [[nodiscard]] Status check_interrupts() const { return interruption->check(); }

  Catalog* catalog = nullptr;
  /// The committed state. The functions of name_resolution.h add the changes of `transaction`.
  std::shared_ptr<const CatalogSnapshot> snapshot;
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
};

}  // namespace fenceline
