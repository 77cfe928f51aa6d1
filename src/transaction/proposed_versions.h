#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "catalog/catalog.h"
#include "transaction/write_history.h"
#include "transaction/write_set.h"

namespace fenceline {

struct NewestVersion {
  /// Absent if the newest version is in each snapshot that is taken afterwards.
  std::optional<TableState> state;
  /// Null if it is decided. A durable version is visible before `lease` records its slot.
  ProposalPointer proposal;
  /// See `ReadPosition`.
  std::uint64_t proposal_count = 0;
};

/// The table versions that are proposed but undecided. The next writer builds on the newest one
/// instead of waiting, so that the writers of one table share log slots. Thread-safe.
class ProposedVersions {
 public:
  explicit ProposedVersions(Catalog& catalog) : catalog_(catalog) {}

  NewestVersion find_newest(TableId table) const;
  /// Returns the proposal of the last durable version of `table`, or null if it is decided.
  ProposalPointer find_durable_proposal(TableId table) const;
  ConflictingWrites find_writes(std::span<const LockUse> locks, ReadPosition position) const;

  /// Adds `states`, which result from `changes`. Returns false, and adds nothing, if a base
  /// version has failed: a successor would build on this proposal and fail too, without end.
  [[nodiscard]] bool add_proposal(const ProposalPointer& proposal,
                                  std::span<const TableChange> changes,
                                  std::span<const TableState> states,
                                  std::span<const LockUse> writes);

  /// Records a proposal that changes definitions. `change` is one that has no proposed version.
  void add_definition_change(TableChange change, CommitDecision decision);
  /// Returns the unset decisions of such proposals whose changes are already in the catalog.
  std::vector<CommitDecision> list_visible_definition_changes() const;

  /// Removes the versions of `changes` and, after a failure, those that are based on them.
  void remove_proposal(const ProposalPointer& proposal, std::span<const TableChange> changes,
                       bool is_committed);
  /// Also removes the proposal.
  void record_decision(const ProposalPointer& proposal, std::span<const TableChange> changes,
                       const Result<Lsn>& result);

 private:
  struct ProposedVersion {
    TableState state;
    ProposalPointer proposal;
  };

  bool has_newest_base(const TableChange& change) const;
  void remove_versions(const ProposalPointer& proposal, std::span<const TableChange> changes,
                       bool is_committed);

  Catalog& catalog_;
  mutable std::mutex mutex_;
  /// Each version is based on the one before it. No chain is empty.
  absl::flat_hash_map<TableId, std::deque<ProposedVersion>> chains_;
  absl::flat_hash_map<TableId, ProposalPointer> durable_proposals_;
  std::vector<std::pair<TableChange, CommitDecision>> definition_changes_;
  WriteHistory history_;
};

}  // namespace fenceline
