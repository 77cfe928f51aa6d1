#include "bench/answer_checker.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>

namespace fenceline::bench {
namespace {

constexpr std::size_t kMaximumDescribedViolations = 10;

std::string describe_difference(std::string_view actual, std::string_view expected) {
  const auto split_rows = [](std::string_view rows) -> std::vector<std::string_view> {
    return absl::StrSplit(rows, '\n', absl::SkipEmpty());
  };
  const auto actual_rows = split_rows(actual);
  const auto expected_rows = split_rows(expected);
  const auto [actual_row, expected_row] = std::ranges::mismatch(actual_rows, expected_rows);
  return fmt::format("row_count={}, expected {}; row {} is {:?}, expected {:?}", actual_rows.size(),
                     expected_rows.size(), actual_row - actual_rows.begin() + 1,
                     actual_row == actual_rows.end() ? "" : *actual_row,
                     expected_row == expected_rows.end() ? "" : *expected_row);
}

}  // namespace

AnswerChecker::AnswerChecker(const Dataset& dataset, const DatabaseState& initial_state,
                             std::span<const ChangeSequence> sequences, std::size_t replica_count)
    : dataset_(dataset),
      initial_state_(initial_state),
      tables_(dataset.get_table_count()),
      observations_(replica_count) {
  for (const ChangeSequence& sequence : sequences) {
    for (const Change& change : sequence) {
      tables_[change.content.table].changes.push_back(change.content);
    }
  }
}

void AnswerChecker::record_submission(std::uint32_t table) { ++tables_[table].submitted_count; }

void AnswerChecker::record_commit(std::uint32_t table, LsnBounds lsn) {
  const std::lock_guard lock(mutex_);
  tables_[table].commits.push_back(lsn);
}

std::vector<std::vector<LsnBounds>> AnswerChecker::get_commits() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::to<std::vector>(tables_ | std::views::transform(&TableHistory::commits));
}

std::string AnswerChecker::compute_version_answer(const Query& query, std::uint32_t version) const {
  const auto changes = std::span(tables_[query.table].changes).first(version);
  return compute_answer(dataset_, query, [&](std::uint32_t partition) {
    const auto last = std::ranges::find_last(changes, partition, &PartitionContent::partition);
    return last.empty() ? initial_state_.get_generation(query.table, partition)
                        : last.front().generation;
  });
}

AnswerChecker::Versions AnswerChecker::find_matching_versions(const Query& query,
                                                              std::uint32_t newest_version,
                                                              std::string_view rows) const {
  const auto changes_answer = [&](std::uint32_t version) {
    const std::uint32_t partition = tables_[query.table].changes[version - 1].partition;
    return partition >= query.first_partition && partition < query.end_partition;
  };
  Versions versions;
  bool is_match = false;
  for (std::uint32_t version = 0; version <= newest_version; ++version) {
    if (version == 0 || changes_answer(version)) {
      is_match = rows == compute_version_answer(query, version);
    }
    if (is_match) versions.push_back(version);
  }
  return versions;
}

void AnswerChecker::check_answer(const Execution& execution, std::string_view rows) {
  const Query& query = execution.query;
  Observation observation{execution};
  if (query.kind == QueryKind::kPosition) {
    if (!absl::SimpleAtoi(rows, &observation.position)) {
      return record_violation(execution, fmt::format("{:?} is not a position", rows));
    }
  } else {
    const std::uint32_t newest_version = tables_[query.table].submitted_count;
    observation.versions = find_matching_versions(query, newest_version, rows);
    if (observation.versions.empty()) {
      return record_violation(
          execution,
          fmt::format("no version gives these rows; compared with version={}: {}", newest_version,
                      describe_difference(rows, compute_version_answer(query, newest_version))));
    }
    if (observation.versions.size() > newest_version) {
      if (query.min_lsn == 0) return;
      observation.versions.clear();
    }
  }
  const std::lock_guard lock(mutex_);
  observations_[execution.replica].push_back(std::move(observation));
}

std::optional<std::uint64_t> AnswerChecker::find_position(const Observation& observation,
                                                          std::uint64_t lower_bound) const {
  const Query& query = observation.execution.query;
  if (query.kind == QueryKind::kPosition) {
    return observation.position < lower_bound ? std::nullopt : std::optional(observation.position);
  }
  if (observation.versions.empty()) return lower_bound;
  const std::vector<LsnBounds>& commits = tables_[query.table].commits;
  const auto get_commit = [&](std::uint32_t version) {
    return version > 0 && version <= commits.size() ? commits[version - 1] : LsnBounds();
  };
  for (const std::uint32_t version : observation.versions) {
    const std::uint64_t position = std::max(lower_bound, get_commit(version).lowest);
    if (position < get_commit(version + 1).highest) return position;
  }
  return std::nullopt;
}

void AnswerChecker::check_replica_order(std::deque<Observation>& observations) {
  std::ranges::sort(observations, {}, [](const auto& item) { return item.execution.send_time; });
  // A position binds only the queries that are sent after the answer that implies it is received.
  std::multimap<TimePoint, std::uint64_t> pending_positions;
  std::uint64_t replica_position = 0;
  for (const Observation& observation : observations) {
    const Execution& execution = observation.execution;
    while (!pending_positions.empty() && pending_positions.begin()->first < execution.send_time) {
      replica_position = std::max(replica_position, pending_positions.begin()->second);
      pending_positions.erase(pending_positions.begin());
    }
    const std::uint64_t lower_bound = std::max(replica_position, execution.query.min_lsn);
    if (const auto position = find_position(observation, lower_bound)) {
      pending_positions.emplace(execution.receive_time, *position);
    } else if (execution.query.kind == QueryKind::kPosition) {
      record_violation(execution, fmt::format("stale position={}, expected at least {}",
                                              observation.position, lower_bound));
    } else {
      record_violation(execution,
                       fmt::format("stale rows of versions={}, none of which is current at lsn>={}",
                                   observation.versions, lower_bound));
    }
  }
}

void AnswerChecker::check_order() {
  for (std::deque<Observation>& observations : observations_) check_replica_order(observations);
}

void AnswerChecker::record_violation(const Execution& execution, std::string_view reason) {
  if (violation_count_++ >= kMaximumDescribedViolations) return;
  const std::lock_guard lock(mutex_);
  violations_.push_back(fmt::format("replica {} answered {}: {}", execution.replica + 1,
                                    describe_query(dataset_, execution.query), reason));
}

std::vector<std::string> AnswerChecker::get_violations() const {
  const std::lock_guard lock(mutex_);
  return violations_;
}

}  // namespace fenceline::bench
