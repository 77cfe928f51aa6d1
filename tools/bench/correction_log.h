#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <limits>
#include <optional>
#include <vector>

#include "bench/query.h"

namespace fenceline::bench {

/// Inclusive bounds of a commit's LSN. They are equal unless the acknowledgement was lost.
struct LsnBounds {
  std::uint64_t lowest = 0;
  std::uint64_t highest = std::numeric_limits<std::uint64_t>::max();
};

/// The corrections that a run plans, and what is known about their commits. At log position `p`, a
/// server shows exactly those whose LSN is at most `p`. Thread-safe, if each correction is recorded
/// by one thread.
class CorrectionLog {
 public:
  /// Returns the lowest position from `first_position` on at which an answer is right, given that
  /// exactly `corrections` are visible.
  using PositionFinder = absl::FunctionRef<std::optional<std::uint64_t>(
      Corrections corrections, std::uint64_t first_position)>;

  /// `corrections` are distinct.
  explicit CorrectionLog(std::vector<Correction> corrections);

  Corrections get_corrections() const { return corrections_; }

  /// Call before the correction's COMMIT is first sent.
  void record_submission(std::uint32_t index) { states_[index].is_submitted = true; }
  void record_commit(std::uint32_t index, LsnBounds lsn) { states_[index].lsn = lsn; }

  /// Returns the LSN of each correction, for `record_commit` in another client. One that was never
  /// submitted has the highest LSN, which no server reaches.
  std::vector<LsnBounds> get_commits() const;

  /// Returns the indexes of the submitted corrections that may change the answer to `query`.
  std::vector<std::uint32_t> find_submitted_corrections(const Query& query) const;

  /// Returns the lowest position from `lower_bound` on that `find_position` accepts for a subset of
  /// `indexes` which can be the visible one there. Call after the last `record_commit`.
  std::optional<std::uint64_t> find_lowest_position(std::vector<std::uint32_t> indexes,
                                                    std::uint64_t lower_bound,
                                                    PositionFinder find_position) const;

 private:
  struct CommitState {
    std::atomic<bool> is_submitted = false;
    LsnBounds lsn;
  };
  using IndexMap =
      absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, std::vector<std::uint32_t>>;

  std::vector<Correction> corrections_;
  std::vector<CommitState> states_;
  IndexMap indexes_by_table_and_account_;
  IndexMap indexes_by_table_and_partition_;
};

}  // namespace fenceline::bench
