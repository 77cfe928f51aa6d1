#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "log/table_change.h"
#include "schema/table_definition.h"

namespace fenceline {

/// Decides between the cancellation of a purge and its first record in the log. Thread-safe.
class PurgeCancellation {
 public:
  /// Returns false if it is too late.
  bool try_cancel() { return try_enter(Phase::kCanceled); }
  /// Returns false if the purge is canceled.
  bool try_begin_commit() { return try_enter(Phase::kCommitting); }
  bool is_canceled() const { return phase_ == Phase::kCanceled; }

 private:
  enum class Phase : std::uint8_t { kPlanning, kCanceled, kCommitting };

  bool try_enter(Phase phase) {
    Phase expected = Phase::kPlanning;
    return phase_.compare_exchange_strong(expected, phase);
  }

  std::atomic<Phase> phase_ = Phase::kPlanning;
};

/// The operation that the history records for the rewrite of a partition.
inline constexpr std::string_view kRewriteCommand = "VACUUM FULL";
inline constexpr std::string_view kPurgeCommand = "PURGE HISTORY";

/// A partition that has received removed values of a purged table. It can be absent.
struct StalePartition {
  /// As of the purge's plan.
  TableEntry table;
  std::string name;
};

struct PurgeRequest {
  /// The candidates, in the order of search_path.
  std::vector<QualifiedName> names;
  /// Optional. Returns the `CommitProposal::description` that logs the purge of one of `names`.
  /// Called on another thread.
  std::function<std::string(const QualifiedName&)> describe_purge;
  std::shared_ptr<PurgeCancellation> cancellation = std::make_shared<PurgeCancellation>();
  /// The caller has rewritten all stale partitions of a plan that is not older than this position.
  /// The purge then ignores the stale partitions, unless a restore has followed that position.
  std::optional<Lsn> rewritten_lsn = Lsn{UINT64_MAX};
};

struct PurgeReport {
  QualifiedName name;
  /// The other existing tables whose former versions end.
  std::vector<QualifiedName> other_tables;
  /// The existing tables that had `name`, and keep their former versions.
  std::vector<QualifiedName> renamed_tables;
  /// If there are any, nothing is purged.
  std::vector<StalePartition> stale_partitions;
  /// A table still references an object that a recovery point has given up. That prevents the
  /// search for orphans.
  bool keeps_orphans = false;
};

}  // namespace fenceline
