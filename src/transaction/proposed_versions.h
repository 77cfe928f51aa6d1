#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "catalog/catalog.h"
#include "transaction/write_set.h"

namespace fenceline {

/// Set when the outcome of a proposed commit may be told to its client.
using CommitDecision = AsyncValue<Result<Lsn>>;

struct ProposedVersion {
  TableState state;
  CommitDecision decision;
  /// Set once the end of its uploads is reported to the log, or it is withdrawn.
  AsyncValue<Status> upload_report;
};

/// The table versions that are proposed but undecided. The next writer builds on the newest one
/// instead of waiting, so that the writers of one table share log slots. Thread-safe.
class ProposedVersions {
 public:
  explicit ProposedVersions(const Catalog& catalog) : catalog_(catalog) {}

  std::optional<ProposedVersion> find_newest(TableId table) const;
  /// Returns the decision of the last durable version of `table`, unless it is already set.
  std::optional<CommitDecision> find_durable_decision(TableId table) const;

  /// Adds `versions`, which result from `changes`. Returns false, and adds nothing, if a base
  /// version has failed: a successor would build on this proposal and fail too, without end.
  [[nodiscard]] bool add_proposal(std::span<const TableChange> changes,
                                  std::span<const ProposedVersion> versions);

  /// Records a proposal that adds no versions. `change` is any one of its changes.
  void add_definition_change(TableChange change, CommitDecision decision);
  /// Returns the unset decisions of such proposals whose changes are already in the catalog.
  std::vector<CommitDecision> list_visible_definition_changes() const;

  /// Removes the versions of `changes` and, after a failure, those that are based on them.
  void remove_proposal(std::span<const TableChange> changes, bool is_committed);

 private:
  bool has_newest_base(const TableChange& change) const;

  const Catalog& catalog_;
  mutable std::mutex mutex_;
  /// Each version is based on the one before it. No chain is empty.
  absl::flat_hash_map<TableId, std::deque<ProposedVersion>> chains_;
  absl::flat_hash_map<TableId, CommitDecision> durable_decisions_;
  std::vector<std::pair<TableChange, CommitDecision>> definition_changes_;
};

}  // namespace fenceline
