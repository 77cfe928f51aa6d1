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
                             std::span<const ChangeSequence> sequences, std::size_t replica_count,
                             std::vector<Correction> corrections)
    : dataset_(dataset),
      initial_state_(initial_state),
      tables_(dataset.get_table_count()),
      corrections_(std::move(corrections)),
      observations_(replica_count + 1) {
  for (auto [table, history] : std::views::enumerate(tables_)) {
    history.end_partition = initial_state.get_end_partition(table);
  }
  for (const Change& change : std::views::join(sequences)) {
    TableHistory& history = tables_[change.content.table];
    history.changes.push_back(change.content);
    history.end_partition = std::max(history.end_partition, change.content.partition + 1);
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

std::string AnswerChecker::compute_version_answer(Query query, std::uint32_t version,
                                                  Corrections corrections) const {
  query.end_partition = std::min(query.end_partition, tables_[query.table].end_partition);
  const auto changes = std::span(tables_[query.table].changes).first(version);
  const auto get_generation = [&](std::uint32_t partition) {
    const auto last = std::ranges::find_last(changes, partition, &PartitionContent::partition);
    return last.empty() ? initial_state_.get_generation(query.table, partition)
                        : last.front().generation;
  };
  return compute_answer(dataset_, query, get_generation, corrections);
}

AnswerChecker::Versions AnswerChecker::find_matching_versions(const Query& query,
                                                              std::uint32_t newest_version,
                                                              std::string_view rows,
                                                              Corrections corrections) const {
  const auto changes_answer = [&](std::uint32_t version) {
    return query.reads_partition(tables_[query.table].changes[version - 1].partition);
  };
  Versions versions;
  bool is_match = false;
  for (std::uint32_t version = 0; version <= newest_version; ++version) {
    if (version == 0 || changes_answer(version)) {
      is_match = rows == compute_version_answer(query, version, corrections);
    }
    if (is_match) versions.push_back(version);
  }
  return versions;
}

std::string AnswerChecker::describe_wrong_rows(const Query& query, std::uint32_t version,
                                               std::string_view rows,
                                               Corrections corrections) const {
  return fmt::format(
      "no version gives these rows; compared with version={} and correction_count={}: {}", version,
      corrections.size(),
      describe_difference(rows, compute_version_answer(query, version, corrections)));
}

void AnswerChecker::check_answer(const Execution& execution, std::string_view rows) {
  const Query& query = execution.query;
  Observation observation{execution};
  const std::uint32_t newest_version = tables_[query.table].submitted_count;
  if (query.kind == QueryKind::kPosition) {
    if (!absl::SimpleAtoi(rows, &observation.position)) {
      return record_violation(execution, fmt::format("{:?} is not a position", rows));
    }
  } else if (auto indexes = corrections_.find_submitted_corrections(query);
             !indexes.empty() || query.kind == QueryKind::kExport) {
    // The digest of an export takes seconds of CPU time, which the run must not lose.
    observation.deferred_answer =
        std::make_unique<DeferredAnswer>(std::string(rows), newest_version, std::move(indexes));
  } else {
    observation.versions = find_matching_versions(query, newest_version, rows);
    if (observation.versions.empty()) {
      return record_violation(execution, describe_wrong_rows(query, newest_version, rows));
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
  if (observation.deferred_answer)
    return find_deferred_position(query, *observation.deferred_answer, lower_bound);
  if (observation.versions.empty()) return lower_bound;
  return find_version_position(query.table, observation.versions, lower_bound);
}

std::optional<std::uint64_t> AnswerChecker::find_deferred_position(
    const Query& query, const DeferredAnswer& answer, std::uint64_t lower_bound) const {
  const auto find_in_state = [&](Corrections corrections, std::uint64_t first_position) {
    return find_version_position(
        query.table, find_matching_versions(query, answer.newest_version, answer.rows, corrections),
        first_position);
  };
  return corrections_.find_lowest_position(answer.correction_indexes, lower_bound, find_in_state);
}

std::optional<std::uint64_t> AnswerChecker::find_version_position(std::uint32_t table,
                                                                  const Versions& versions,
                                                                  std::uint64_t lower_bound) const {
  const std::vector<LsnBounds>& commits = tables_[table].commits;
  const auto get_commit = [&](std::uint32_t version) {
    return version > 0 && version <= commits.size() ? commits[version - 1] : LsnBounds();
  };
  for (const std::uint32_t version : versions) {
    const std::uint64_t position = std::max(lower_bound, get_commit(version).lowest);
    if (position < get_commit(version + 1).highest) return position;
  }
  return std::nullopt;
}

std::string AnswerChecker::describe_missing_position(const Observation& observation,
                                                     std::uint64_t lower_bound) const {
  const Query& query = observation.execution.query;
  if (query.kind == QueryKind::kPosition) {
    return fmt::format("stale position={}, expected at least {}", observation.position,
                       lower_bound);
  }
  if (!observation.deferred_answer) {
    return fmt::format("stale rows of versions={}, none of which is current at lsn>={}",
                       observation.versions, lower_bound);
  }
  if (const auto position = find_position(observation, 0)) {
    return fmt::format("stale rows of lsn={}, which are not current at lsn>={}", *position,
                       lower_bound);
  }
  const DeferredAnswer& answer = *observation.deferred_answer;
  std::vector<Correction> corrections;
  for (const std::uint32_t index : answer.correction_indexes)
    corrections.push_back(corrections_.get_corrections()[index]);
  return describe_wrong_rows(query, answer.newest_version, answer.rows, corrections);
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
    } else {
      record_violation(execution, describe_missing_position(observation, lower_bound));
    }
  }
}

void AnswerChecker::check_order() {
  for (std::deque<Observation>& observations : observations_) check_replica_order(observations);
}

void AnswerChecker::record_violation(const Execution& execution, std::string_view reason) {
  if (violation_count_++ >= kMaximumDescribedViolations) return;
  const std::lock_guard lock(mutex_);
  const std::size_t number = execution.replica + 1;
  const std::string server =
      number == observations_.size() ? "the primary" : fmt::format("replica {}", number);
  violations_.push_back(
      fmt::format("{} answered {}: {}", server, describe_query(dataset_, execution.query), reason));
}

std::vector<std::string> AnswerChecker::get_violations() const {
  const std::lock_guard lock(mutex_);
  return violations_;
}

}  // namespace fenceline::bench
