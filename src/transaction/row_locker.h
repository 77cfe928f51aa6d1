#pragma once

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "transaction/commit_dependencies.h"

namespace fenceline {

/// What a statement does with a key. It has found a row for each but kNewRow.
enum class KeyUse : std::uint8_t { kLockedRow, kChangedRow, kNewRow };

struct KeyLock : RowKey {
  LockMode mode = LockMode::kAccessShare;
  KeyUse use = KeyUse::kLockedRow;
};

/// Returns the lock of the value that `row` has in the unique `index` of `table`, or nothing if a
/// part of that value is NULL.
std::optional<LockTarget> make_unique_target(const TableState& table, const IndexDefinition& index,
                                             std::span<const Value> row);

/// Locks the keys and the partitions that a statement has found in an open table, and checks that
/// the statement has read their newest state; see write_history.h.
///
/// If it has not, a function fails with kSerializationFailure. Under READ COMMITTED, `take_restart`
/// is then true, and the statement runs again with the locks that it has. Before that run waits, it
/// releases those that it has not requested again, so it waits as a first run would.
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
  /// `discard_effects` undoes what a run has changed in its session.
  void begin_statement(bool may_read_proposals, std::function<void()> discard_effects = {});
  /// Returns whether the statement must run again, and then begins that run.
  bool take_restart();
  /// Follows `take_restart`, before the run takes its snapshot. Inherited locks do not protect the
  /// rows that are new to a run. So after several restarts, this makes the transactions wait that
  /// begin to write in the contended partitions. It does not await the open writers: each of them
  /// can cause only one more restart. Errors: kQueryCanceled.
  Task<Status> exclude_writers();
  /// Ends that exclusion, once a run has locked its rows.
  void admit_writers();
  /// Precedes a further run that the statement starts by itself.
  void discard_run_effects() const {
    if (statement_.discard_effects) statement_.discard_effects();
  }
  /// The rows that the previous run has found, if it has locked them all and none can have changed
  /// its key in between. These are the rows that PostgreSQL checks again.
  const std::optional<std::vector<RowKey>>& get_found_rows() const { return statement_.found_rows; }

  /// Locks `keys` in their order. `were_read` is false if the statement does not depend on their
  /// state. In a table without a primary key, only their partitions count.
  /// `unique_values` are the sorted locks of those that these rows gain or lose.
  /// With kSkip, a statement restarts only once: a row that changes during a later run was locked
  /// during that run, and counts as locked. Errors: those of `LockSet::acquire_lock` too.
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

  /// Declares that the statement updates or deletes rows of `partition`, which it has locked.
  Task<Status> mark_changed_partition(TableId table, std::uint32_t partition);
  /// For the rows because of which ON CONFLICT DO NOTHING skips others. Awaits the transactions
  /// that have changed them, and keeps no lock. Has no effect after several restarts: that run
  /// precedes the writers.
  Task<Status> wait_for_row_writers(TableId table, std::span<const RowKey> keys);
  /// Follows the last `wait_for_row_writers` of a run. Reports a conflict if one of the rows may be
  /// gone or, under REPEATABLE READ, has changed.
  [[nodiscard]] Status check_awaited_rows(TableId table);
  /// Returns false only if `wait_for_row_writers` has no effect for any row of `partition`.
  bool may_have_row_writers(TableId table, std::uint32_t partition) const;

  /// The locks under which the transaction has changed `table`.
  std::vector<LockUse> list_writes(const OpenTable& table) const;

 private:
  struct StatementState {
    bool may_read_proposals = true;
    std::function<void()> discard_effects;
    /// The row locks between these two counts are those of the earlier runs.
    std::size_t initial_lock_count = 0;
    std::size_t inherited_lock_count = 0;
    /// The requests of the current run, if it has inherited locks.
    std::set<std::pair<LockTarget, LockMode>> requested_locks;
    bool needs_restart = false;
    std::size_t restart_count = 0;
    bool has_changed_awaited_row = false;
    /// How long a wait for a lock prolongs the exclusion. It doubles whenever that was too short.
    Duration exclusion_timeout = std::chrono::milliseconds(100);
    /// One for each partition in which a run has found changed rows.
    std::set<LockTarget> exclusion_targets;
    std::optional<std::vector<RowKey>> found_rows;
  };

  /// Whether rows have changed since they were read. kPossible if the writes are forgotten.
  enum class UnreadChange : std::uint8_t { kNone, kPossible, kCertain };

  Task<Status> acquire_lock(const LockUse& lock, LockWaitPolicy policy);
  bool is_excluding_writers() const;
  /// Awaits the exclusions of other statements, if `lock` is the first to write in a partition.
  Task<Status> wait_for_admission(const LockUse& lock);
  /// Returns false if the wait has outlasted `exclusion_timeout`, or would deadlock.
  Task<Result<bool>> acquire_lock_during_exclusion(const LockUse& lock);
  void release_inherited_locks(absl::FunctionRef<bool(const LockTarget&, LockMode)> is_released);
  /// Precedes each wait.
  void release_unrequested_locks();
  /// Acquires `lock` only if that waits, and releases it at once.
  Task<Status> wait_for_holders(LockUse lock);
  /// Returns whether rows under `locks` or `table_mode` have changed since they were read. After
  /// an error, none of the new locks is held.
  Task<Result<bool>> acquire_locks(const OpenTable& table, std::vector<LockUse> locks,
                                   LockMode table_mode, LockWaitPolicy policy);
  Task<Status> wait_for_proposals(const OpenTable& table, std::span<const LockUse> locks,
                                  LockWaitPolicy policy);
  ReadPosition get_read_position(const OpenTable& table) const;
  UnreadChange find_unread_change(const OpenTable& table, std::span<const LockUse> locks) const;
  /// Returns those of `locks` that the current run has acquired.
  std::vector<LockUse> select_new_locks(std::span<const LockUse> locks) const;
  /// `exclude_writers` then applies to the partitions of `partition_locks`.
  std::unexpected<Error> report_conflict(const OpenTable& table,
                                         std::span<const LockUse> partition_locks);

  const Catalog& catalog_;
  const ProposedVersions& proposed_versions_;
  LockSet& locks_;
  const WriteSet& write_set_;
  CommitDependencies& dependencies_;
  const std::shared_ptr<const CatalogSnapshot>& pinned_snapshot_;
  StatementState statement_;
};

}  // namespace fenceline
