#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/task.h"
#include "log/table_change.h"

namespace fenceline {

enum class ServerRole : std::uint8_t { kReplica, kStandby, kPrimary };

struct ReplicaStatus {
  std::string name;
  std::string peer_address;
  ServerRole role = ServerRole::kReplica;
  Lsn replay_lsn;
  Lsn oldest_pinned_lsn;
  /// The store reads per second that it asks for.
  double store_demand = 0;
  /// Empty if the server is a zone of its own.
  std::string zone;
  std::string sql_address;
  /// Its reported staleness plus the age of that report.
  double lag_seconds = 0;

  /// Returns the number of commits up to `lsn` that it has not applied.
  auto compute_lag(Lsn lsn) const { return lsn.value - std::min(lsn, replay_lsn).value; }
};

struct PendingChange {
  TransactionId transaction;
  std::vector<TableChange> changes;
  /// Of the INTENT, in microseconds since 1970. Its COMMIT gets no earlier time.
  std::int64_t time = 0;
};

/// What SQL sessions and monitoring observe of replication. Thread-safe.
class ReplicationStatus {
 public:
  virtual ~ReplicationStatus() = default;

  /// kPrimary only while the lease is valid. Cheap enough for each statement.
  virtual ServerRole get_role() const = 0;
  /// Whether this standby is taking over, or will try to within a quarter of a lease period.
  virtual bool is_takeover_imminent() const = 0;

  /// Returns the time since this server last confirmed that it had every acknowledged commit.
  virtual Duration get_staleness() const = 0;
  /// Call it before taking a snapshot. Cheap enough for each statement.
  /// Errors: kSerializationFailure if the staleness exceeds `--max-staleness`.
  virtual Status check_staleness() const = 0;
  /// Like `check_staleness`, but first waits for the next confirmation if that is imminent, as
  /// after a jump of the wall clock. Waits for at most a second.
  virtual Task<Status> wait_for_confirmation() const = 0;

  /// Returns a position at or after every commit acknowledged before the call.
  virtual Task<Result<Lsn>> fetch_latest_lsn(Deadline deadline) = 0;
  /// Waits until `lease` records each visible commit whose client may have lost its outcome in a
  /// takeover or a commit timeout. Only for a session that has begun a write transaction.
  /// Errors: kSerializationFailure.
  virtual Task<Status> confirm_unknown_outcomes() = 0;

  /// The servers that follow the primary, as last reported.
  virtual std::vector<ReplicaStatus> get_replicas() const = 0;
  /// Absent unless this server is the primary, and a backup has connected to it.
  virtual std::optional<Duration> get_backup_lag() const { return std::nullopt; }
  virtual std::vector<PendingChange> get_pending_changes() const = 0;
};

}  // namespace fenceline
