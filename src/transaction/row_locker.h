#pragma once

#include <optional>
#include <span>
#include <vector>

#include "transaction/commit_dependencies.h"

namespace fenceline {

struct KeyLock : RowKey {
  LockMode mode = LockMode::kAccessShare;
};

/// Returns the lock of the value that `row` has in the unique `index` of `table`, or nothing if a
/// part of that value is NULL.
std::optional<LockTarget> make_unique_target(const TableState& table, const IndexDefinition& index,
                                             std::span<const Value> row);

/// Locks the keys and the partitions that a statement has found in an open table, and checks that
/// the statement has read their newest state; see write_history.h.
///
/// If it has not, a function fails with kSerializationFailure. Under READ COMMITTED, `take_restart`
/// is then true, and the statement runs again with the locks that it has.
class RowLocker {
 public:
  RowLocker(const Catalog& catalog, const ProposedVersions& proposed_versions, LockSet& locks,
            const WriteSet& write_set, CommitDependencies& dependencies,
            const std::shared_ptr<const CatalogSnapshot>& pinned_snapshot)
      : catalog_(catalog),
        proposed_versions_(proposed_versions),
        locks_(locks),
        write_set_(write_set),
        dependencies_(dependencies),
        pinned_snapshot_(pinned_snapshot) {}

  /// With `may_read_proposals`, an undecided commit of the locked rows becomes a predecessor.
  /// Otherwise the statement awaits its decision.
  void begin_statement(bool may_read_proposals) { statement_ = {may_read_proposals}; }
  bool take_restart() { return std::exchange(statement_.needs_restart, false); }
  /// The keys of the statement's first run, if it has restarted and no row has changed its key.
  /// PostgreSQL evaluates only those rows again.
  const std::optional<std::vector<RowKey>>& get_first_keys() const { return statement_.first_keys; }
  void discard_first_keys() { statement_.first_keys.reset(); }

  /// `keys` are sorted. `were_read` is false if the statement does not depend on their state. In a
  /// table without a primary key they are those of new rows, and only their partitions count.
  /// `unique_values` are the sorted locks of those that these rows gain or lose.
  /// Errors: those of `LockSet::acquire_lock` too.
  Task<Status> lock_keys(TableId table, std::span<const KeyLock> keys, bool were_read,
                         LockWaitPolicy policy = LockWaitPolicy::kWait,
                         std::span<const LockTarget> unique_values = {});
  /// `partitions` are sorted indexes, and `mode` is kShared or kExclusive.
  Task<Status> lock_partitions(TableId table, std::span<const std::uint32_t> partitions,
                               LockMode mode, bool were_read,
                               LockWaitPolicy policy = LockWaitPolicy::kWait);
  /// Returns false, and takes no lock, if `lock_partitions` would wait or fail.
  Task<Result<bool>> try_lock_partitions(TableId table, std::span<const std::uint32_t> partitions);
  bool holds_keys(TableId table, std::uint32_t partition) const;

  /// The locks under which the transaction has changed `table`.
  std::vector<LockUse> list_writes(const OpenTable& table) const;

 private:
  struct StatementState {
    bool may_read_proposals = true;
    bool needs_restart = false;
    bool has_restarted = false;
    std::optional<std::vector<RowKey>> first_keys;
  };

  /// Returns whether rows under `locks` or `table_mode` have changed since they were read. After
  /// an error, none of the new locks is held.
  Task<Result<bool>> acquire_locks(const OpenTable& table, std::vector<LockUse> locks,
                                   LockMode table_mode, LockWaitPolicy policy);
  Task<Status> wait_for_writers(const OpenTable& table, std::span<const LockUse> locks,
                                LockWaitPolicy policy);
  bool has_unread_change(const OpenTable& table, std::span<const LockUse> locks) const;
  std::unexpected<Error> report_conflict(const OpenTable& table);

  const Catalog& catalog_;
  const ProposedVersions& proposed_versions_;
  LockSet& locks_;
  const WriteSet& write_set_;
  CommitDependencies& dependencies_;
  const std::shared_ptr<const CatalogSnapshot>& pinned_snapshot_;
  StatementState statement_;
};

}  // namespace fenceline
