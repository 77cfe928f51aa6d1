#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bench/correction_log.h"
#include "bench/job_plan.h"
#include "bench/query.h"
#include "common/clock.h"

namespace fenceline::bench {

/// One execution of a query that returned rows.
struct Execution {
  Query query;
  /// The index after that of the last replica stands for the primary.
  std::uint32_t replica = 0;
  TimePoint send_time;
  TimePoint receive_time;
};

/// Checks answers against the table versions that a replica may legally show. Version `n` of a
/// table is its state after its first `n` changes. Thread-safe.
///
/// `check_answer` finds the versions that give exactly the answer's rows. Whether one of those was
/// recent enough depends on LSNs that may be unknown at that time, so `check_order` decides that
/// after the run. Corrections commit concurrently, so their order is unknown until then too: an
/// answer that one may have changed is kept, and compared with the states that their LSNs allow.
class AnswerChecker {
 public:
  AnswerChecker(const Dataset& dataset, const DatabaseState& initial_state,
                std::span<const ChangeSequence> sequences, std::size_t replica_count,
                std::vector<Correction> corrections = {});

  /// No correction may be in a partition that one of `sequences` changes.
  CorrectionLog& get_correction_log() { return corrections_; }

  /// Call before the next change of `table` is first sent to the primary.
  void record_submission(std::uint32_t table);
  /// Call when the oldest uncommitted change of `table` is known to be committed.
  void record_commit(std::uint32_t table, LsnBounds lsn);

  /// Returns the arguments of `record_commit`, by table.
  std::vector<std::vector<LsnBounds>> get_commits() const;

  /// Records a violation unless `rows` is the complete answer for one submitted version.
  void check_answer(const Execution& execution, std::string_view rows);

  /// Records a violation for each answer that is older than its `min_lsn`, or than an answer
  /// that the same replica gave before the query was sent. Call once, after all other calls.
  void check_order();

  std::uint64_t get_violation_count() const { return violation_count_; }
  /// Describes the first few violations.
  std::vector<std::string> get_violations() const;

 private:
  using Versions = absl::InlinedVector<std::uint32_t, 4>;

  struct TableHistory {
    std::vector<PartitionContent> changes;
    /// The index after that of the newest partition of any version.
    std::uint32_t end_partition = 0;
    std::atomic<std::uint32_t> submitted_count = 0;
    /// Guarded by `mutex_`.
    std::vector<LsnBounds> commits;
  };

  struct DeferredAnswer {
    std::string rows;
    // What had been submitted when the answer arrived.
    std::uint32_t newest_version = 0;
    std::vector<std::uint32_t> correction_indexes;
  };

  struct Observation {
    Execution execution;
    /// Ascending. Empty if the answer says nothing about the version.
    Versions versions;
    /// The answer of a kPosition query.
    std::uint64_t position = 0;
    /// If set, it replaces `versions`.
    std::unique_ptr<DeferredAnswer> deferred_answer;
  };

  std::string compute_version_answer(Query query, std::uint32_t version,
                                     Corrections corrections = {}) const;
  Versions find_matching_versions(const Query& query, std::uint32_t newest_version,
                                  std::string_view rows, Corrections corrections = {}) const;
  // These return the lowest position from `lower_bound` on at which a replica gives that answer.
  std::optional<std::uint64_t> find_position(const Observation& observation,
                                             std::uint64_t lower_bound) const;
  std::optional<std::uint64_t> find_version_position(std::uint32_t table, const Versions& versions,
                                                     std::uint64_t lower_bound) const;
  std::optional<std::uint64_t> find_deferred_position(const Query& query,
                                                      const DeferredAnswer& answer,
                                                      std::uint64_t lower_bound) const;
  std::string describe_wrong_rows(const Query& query, std::uint32_t version, std::string_view rows,
                                  Corrections corrections = {}) const;
  /// Explains why `find_position` found none.
  std::string describe_missing_position(const Observation& observation,
                                        std::uint64_t lower_bound) const;
  void check_replica_order(std::deque<Observation>& observations);
  void record_violation(const Execution& execution, std::string_view reason);

  const Dataset& dataset_;
  const DatabaseState& initial_state_;
  std::vector<TableHistory> tables_;
  CorrectionLog corrections_;
  std::atomic<std::uint64_t> violation_count_ = 0;

  mutable std::mutex mutex_;
  /// By `Execution::replica`.
  std::vector<std::deque<Observation>> observations_;
  std::vector<std::string> violations_;
};

}  // namespace fenceline::bench
