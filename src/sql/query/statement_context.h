#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <memory>
#include <stop_token>
#include <string>

#include "common/clock.h"
#include "common/identifiers.h"
#include "common/result.h"
#include "schema/table_definition.h"
#include "sql/query/session_settings.h"

namespace fenceline {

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
  /// Includes the transaction's own changes.
  std::shared_ptr<const CatalogSnapshot> snapshot;
  /// Null unless the statement writes. Its target table is locked.
  Transaction* transaction = nullptr;
  std::shared_ptr<const SessionSettings> settings;
  std::shared_ptr<const SessionAuthorization> authorization;
  /// The value of fenceline_commit_lsn().
  Lsn last_commit_lsn;
  /// The value of now().
  absl::Time transaction_start_time;
  absl::Time statement_start_time;
  /// From statement_timeout.
  Deadline deadline = kNoDeadline;
  /// Stopped by a cancel request.
  std::stop_token cancellation;

  /// Errors: kQueryCanceled after a cancel request or `deadline`.
  [[nodiscard]] Status check_interrupts() const {
    if (cancellation.stop_requested()) {
      return make_error(ErrorCode::kQueryCanceled, "canceling statement due to user request");
    }
    if (deadline != kNoDeadline && Clock::now() >= deadline) {
      return make_error(ErrorCode::kQueryCanceled, "canceling statement due to statement timeout");
    }
    return {};
  }
};

}  // namespace fenceline
