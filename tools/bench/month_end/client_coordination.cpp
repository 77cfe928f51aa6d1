#include "bench/month_end/client_coordination.h"

#include "bench/primary_client.h"
#include "bench/run_outcome.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

// The row with ID 1 has the `RunOutcome`.
constexpr std::uint32_t kSeedRowId = 2;
constexpr std::uint32_t kStartTimeRowId = 3;
/// Each client after the first inserts the row at this ID plus its index.
constexpr std::uint32_t kFirstClientRowId = 1000;
/// In addition to the length of the warm-up.
constexpr Duration kCoordinationTimeout = 5min;
/// Covers the commit of the start time, and the other clients' next query.
constexpr Duration kCommonStartDelay = 2s;

Status insert_row(const std::string& dsn, std::uint32_t id, const auto& value) {
  RETURN_IF_ERROR(execute_script(
      dsn, fmt::format("INSERT INTO bench_outcome VALUES ({}, '{}') ON CONFLICT DO NOTHING", id,
                       value)));
  return {};
}

/// Repeats `query` until it returns a row.
Result<std::string> wait_for_rows(const std::string& dsn, const BenchmarkOptions& options,
                                  const std::string& query, std::string_view description) {
  const Duration timeout = kCoordinationTimeout + convert_from_seconds(options.warm_up_seconds);
  for (const Deadline deadline = make_deadline(timeout); Clock::now() < deadline;
       std::this_thread::sleep_for(200ms)) {
    ASSIGN_OR_RETURN(std::string rows, execute_script(dsn, query));
    if (!rows.empty()) return rows;
  }
  return make_error(ErrorCode::kTimeout, "client {} waited {:.0f} s for {}", options.client_index,
                    convert_to_seconds(timeout), description);
}

std::string format_row_query(std::uint32_t id) {
  return fmt::format("SELECT outcome FROM bench_outcome WHERE id = {}", id);
}

}  // namespace

Status announce_run(const std::string& primary_dsn, const BenchmarkOptions& options) {
  RETURN_IF_ERROR(execute_script(primary_dsn, "DELETE FROM bench_outcome"));
  return insert_row(primary_dsn, kSeedRowId, options.seed);
}

Status wait_for_run(const std::string& primary_dsn, const BenchmarkOptions& options) {
  // An interrupted run may have left its seed, but then also its start time.
  RETURN_IF_ERROR(wait_for_rows(
      primary_dsn, options,
      fmt::format("{} AND outcome = '{}' AND NOT EXISTS ({})", format_row_query(kSeedRowId),
                  options.seed, format_row_query(kStartTimeRowId)),
      fmt::format("a client 0 with --seed={}", options.seed)));
  return {};
}

Status wait_for_other_clients(const std::string& primary_dsn, const BenchmarkOptions& options) {
  for (std::uint32_t index = 1; index < options.client_count; ++index) {
    RETURN_IF_ERROR(wait_for_rows(primary_dsn, options, format_row_query(kFirstClientRowId + index),
                                  fmt::format("the warm-up of client {}", index)));
  }
  return {};
}

Result<TimePoint> wait_for_common_start(const std::string& primary_dsn,
                                        const BenchmarkOptions& options) {
  TimePoint start_time = make_deadline(kCommonStartDelay);
  if (options.client_index == 0) {
    RETURN_IF_ERROR(insert_row(primary_dsn, kStartTimeRowId, convert_to_wall_clock(start_time)));
  } else {
    RETURN_IF_ERROR(insert_row(primary_dsn, kFirstClientRowId + options.client_index, "ready"));
    ASSIGN_OR_RETURN(const std::string rows,
                     wait_for_rows(primary_dsn, options, format_row_query(kStartTimeRowId),
                                   "the start time from client 0"));
    start_time = convert_from_wall_clock(std::stoll(rows));
  }
  std::this_thread::sleep_until(start_time);
  return start_time;
}

}  // namespace fenceline::bench
