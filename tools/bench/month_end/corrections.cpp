#include "bench/month_end/corrections.h"

#include <absl/random/discrete_distribution.h>
#include <absl/random/distributions.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "bench/primary_client.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

/// Enough for 20 corrections each second that take up to a second each.
constexpr std::size_t kConnectionCount = 20;
constexpr std::size_t kRevertConnectionCount = 4;
constexpr Duration kStopCheckInterval = 100ms;

Task<Status> execute_without_rows(Connection& connection, std::string script) {
  CO_RETURN_IF_ERROR(co_await connection.execute_script(script, make_deadline(kPrimaryTimeout)));
  co_return Status();
}

std::string format_reversal(const Dataset& dataset, std::uint32_t table) {
  return fmt::format(
      "DELETE FROM {0} WHERE billed_on >= '{1}' AND line_no = 0; "
      "UPDATE {0} SET quantity = quantity - {2}, amount = amount - {2} * unit_price "
      "WHERE billed_on >= '{1}' AND quantity > {2}",
      dataset.get_table_name(table),
      dataset.format_start_date(table, dataset.get_partition_count(table) - kRecentPartitionCount),
      kCorrectionQuantity);
}

}  // namespace

Result<std::vector<Correction>> plan_corrections(const Dataset& dataset, const DatabaseState& state,
                                                 std::span<const ChangeSequence> sequences,
                                                 std::size_t count, std::uint64_t seed) {
  constexpr std::size_t kDrawsPerCorrection = 100;
  std::set<std::pair<std::uint32_t, std::uint32_t>> changed_partitions;
  for (const Change& change : std::views::join(sequences)) {
    changed_partitions.emplace(change.content.table, change.content.partition);
  }
  std::vector<double> table_sizes;
  for (std::uint32_t table = 0; table < dataset.get_parameters().table_count; ++table) {
    table_sizes.push_back(dataset.get_account_count(table));
  }
  absl::discrete_distribution<std::uint32_t> tables(table_sizes.begin(), table_sizes.end());
  std::mt19937_64 random(seed);
  std::set<Correction> planned_corrections;
  std::vector<Correction> corrections;
  for (std::size_t draw_count = 0; corrections.size() < count; ++draw_count) {
    if (draw_count == count * kDrawsPerCorrection) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "the recent months have too few invoices for correction_count={}; load "
                        "more --rows, or lower --correction-rate",
                        count);
    }
    const std::uint32_t table = tables(random);
    const std::uint32_t partition =
        state.get_end_partition(table) - 1 - absl::Uniform(random, 0U, kRecentPartitionCount);
    const Correction correction{
        table, partition, absl::Uniform(random, 0U, dataset.get_account_count(table, partition)),
        absl::Uniform(random, 0U, kInvoicesPerAccount)};
    if (!changed_partitions.contains({table, partition}) &&
        state.get_generation(table, partition) != kAbsent &&
        dataset.has_rows(table, partition, correction.account) &&
        planned_corrections.insert(correction).second) {
      corrections.push_back(correction);
    }
  }
  return corrections;
}

std::string format_correction(const Dataset& dataset, const Correction& correction,
                              Generation generation) {
  std::string rows;
  dataset.append_invoice_lines({correction.table, correction.partition, generation},
                               correction.account, correction.invoice, rows, {&correction, 1});
  rows.resize(rows.find('\n'));
  const std::vector<std::string_view> values = absl::StrSplit(rows, '\t');
  return fmt::format(
      "INSERT INTO {0} VALUES ('{1}'); "
      "UPDATE {0} SET quantity = quantity + {2}, amount = amount + {2} * unit_price "
      "WHERE account_id = '{3}' AND billed_on = '{4}' AND invoice_id = '{5}' AND line_no = 1",
      dataset.get_table_name(correction.table), fmt::join(values, "', '"), kCorrectionQuantity,
      values[0], values[1], values[2]);
}

Status revert_corrections(const std::string& primary_dsn, const Dataset& dataset) {
  const auto start_task = [&](Connection& connection, std::size_t table) {
    return retry_operation(connection, [&, table] {
      return execute_without_rows(connection, format_reversal(dataset, table));
    });
  };
  return run_on_connections(primary_dsn, kRevertConnectionCount,
                            dataset.get_parameters().table_count, start_task);
}

CorrectionLoad::CorrectionLoad(std::string primary_dsn, const Dataset& dataset,
                               const DatabaseState& state, AnswerChecker& checker,
                               ReadLoad& read_load, Duration attempt_timeout,
                               Duration outage_duration)
    : primary_dsn_(std::move(primary_dsn)),
      dataset_(dataset),
      state_(state),
      checker_(checker),
      log_(checker.get_correction_log()),
      read_load_(read_load),
      attempt_timeout_(attempt_timeout),
      outage_duration_(outage_duration),
      progress_(log_.get_corrections().size()) {}

TimePoint CorrectionLoad::get_scheduled_time(std::size_t index) const {
  return start_time_ + convert_from_seconds(static_cast<double>(index) / rate_);
}

Query CorrectionLoad::make_read_query(std::size_t index, std::uint64_t min_lsn) const {
  const Correction& correction = log_.get_corrections()[index];
  return {.kind = QueryKind::kCorrectedLines,
          .table = correction.table,
          .first_partition = correction.partition,
          .end_partition = correction.partition + 1,
          .account = correction.account,
          .min_lsn = min_lsn};
}

Status CorrectionLoad::execute_corrections(double rate, std::uint64_t initial_lsn) {
  rate_ = rate;
  start_time_ = Clock::now();
  known_lsn_ = initial_lsn;
  return run_on_connections(primary_dsn_, kConnectionCount, progress_.size(),
                            [this](Connection& connection, std::size_t index) {
                              return execute_correction(connection, index);
                            });
}

Task<Status> CorrectionLoad::execute_correction(Connection& connection, std::size_t index) {
  const TimePoint scheduled_time = get_scheduled_time(index);
  while (Clock::now() < std::min(scheduled_time, stop_time_.load())) {
    co_await sleep_for(std::min(scheduled_time - Clock::now(), kStopCheckInterval));
  }
  if (Clock::now() >= stop_time_.load()) co_return Status();
  const std::uint64_t earlier_lsn = known_lsn_;
  const auto start_attempt = [&] { return attempt_commit(connection, index, earlier_lsn); };
  CO_RETURN_IF_ERROR(co_await retry_operation(connection, start_attempt, outage_duration_));
  Progress& progress = progress_[index];
  progress.wait_ms = convert_to_milliseconds(Clock::now() - scheduled_time);
  known_lsn_ = progress.lsn->highest;
  log_.record_commit(index, *progress.lsn);
  read_load_.submit_query(make_read_query(index, progress.lsn->highest));
  co_return Status();
}

Task<Status> CorrectionLoad::attempt_commit(Connection& connection, std::size_t index,
                                            std::uint64_t earlier_lsn) {
  Progress& progress = progress_[index];
  ++progress.attempt_count;
  const Correction& correction = log_.get_corrections()[index];
  const std::string script =
      "BEGIN; " + format_correction(dataset_, correction,
                                    state_.get_generation(correction.table, correction.partition));
  const Result<std::string> rows =
      co_await connection.execute_script(script, make_deadline(attempt_timeout_));
  if (!rows) {
    if (rows.error().code != ErrorCode::kUniqueViolation || !progress.is_submitted)
      co_return std::unexpected(rows.error());
    // An earlier attempt, whose outcome was unknown, has committed.
    connection.close();
    CO_ASSIGN_OR_RETURN(const std::uint64_t later_lsn,
                        co_await fetch_replay_lsn(connection, attempt_timeout_));
    progress.lsn = LsnBounds{earlier_lsn + 1, later_lsn};
    co_return Status();
  }
  progress.is_submitted = true;
  log_.record_submission(index);
  CO_ASSIGN_OR_RETURN(
      const std::uint64_t lsn,
      co_await fetch_lsn(connection, "COMMIT; SELECT fenceline_commit_lsn()", attempt_timeout_));
  progress.lsn = LsnBounds{lsn, lsn};
  co_return Status();
}

Task<Status> CorrectionLoad::check_correction(Connection& connection, Execution execution) {
  const Query& query = execution.query;
  const Statement statement{format_statement_name(query), format_statement(dataset_, query),
                            format_parameters(dataset_, query)};
  execution.send_time = Clock::now();
  CO_ASSIGN_OR_RETURN(const std::string rows, co_await connection.execute_statement(
                                                  statement, make_deadline(kPrimaryTimeout)));
  execution.receive_time = Clock::now();
  checker_.check_answer(execution, rows);
  co_return Status();
}

Status CorrectionLoad::check_on_primary(std::uint32_t primary_index) {
  std::vector<Query> queries;
  for (const auto& [index, progress] : std::views::enumerate(progress_)) {
    if (progress.lsn) queries.push_back(make_read_query(index, progress.lsn->highest));
  }
  const auto start_task = [&](Connection& connection, std::size_t index) {
    return retry_operation(connection, [&, index] {
      return check_correction(connection, {queries[index], primary_index});
    });
  };
  return run_on_connections(primary_dsn_, kConnectionCount, queries.size(), start_task);
}

CorrectionRecord CorrectionLoad::make_record() const {
  CorrectionRecord record;
  for (const auto& [index, progress] : std::views::enumerate(progress_)) {
    if (progress.attempt_count == 0 && get_scheduled_time(index) >= stop_time_.load()) continue;
    ++record.scheduled_count;
    record.retry_count += std::max(progress.attempt_count, 1U) - 1;
    if (progress.lsn) record.waits_ms.push_back(progress.wait_ms);
  }
  return record;
}

}  // namespace fenceline::bench
