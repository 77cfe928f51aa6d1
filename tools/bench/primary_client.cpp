#include "bench/primary_client.h"

#include <absl/strings/numbers.h>

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "common/concurrency.h"
#include "common/runtime.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryTimeout = 60s;
constexpr Duration kRetryDelay = 50ms;
/// Each attempt starts at a random host, so a short first timeout leaves a frozen one sooner.
constexpr Duration kConnectTimeoutStep = 1s;
constexpr Duration kMaxConnectTimeout = 5s;
constexpr const char* kReplayLsnQuery = "SELECT fenceline_replay_lsn()";

Task<Status> store_rows(Connection& connection, const std::string& script, std::string& rows) {
  CO_ASSIGN_OR_RETURN(rows,
                      co_await connection.execute_script(script, make_deadline(kPrimaryTimeout)));
  co_return Status();
}

template <typename Integer>
Result<Integer> parse_integer(std::string_view rows) {
  if (Integer value = 0; absl::SimpleAtoi(rows, &value)) return value;
  return make_error(ErrorCode::kInternal, "expected one integer, but received {:?}", rows);
}

}  // namespace

Status run_on_connections(const std::string& dsn, std::size_t connection_count,
                          std::size_t task_count,
                          const std::function<Task<Status>(Connection&, std::size_t)>& start_task,
                          int niceness) {
  std::atomic<std::size_t> next_index = 0;
  std::once_flag error_flag;
  Status first_error;
  const auto run_tasks = [&] {
    EventLoop loop("primary-client", 1, niceness);
    Connection connection(loop.get_executor(), dsn);
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      if (Status status = block_on(loop.get_executor(), start_task(connection, index)); !status) {
        next_index = task_count;
        std::call_once(error_flag, [&] { first_error = std::move(status); });
      }
    }
  };
  std::vector<std::jthread> threads(std::min(connection_count, task_count));
  for (std::jthread& thread : threads) thread = std::jthread(run_tasks);
  threads.clear();
  return first_error;
}

Task<Status> retry_operation(Connection& connection, std::function<Task<Status>()> start_attempt,
                             Duration outage_duration) {
  Deadline deadline = kNoDeadline;
  for (Duration connect_timeout{};;) {
    connect_timeout = std::min(connect_timeout + kConnectTimeoutStep, kMaxConnectTimeout);
    Status status = co_await connection.open(make_deadline(connect_timeout));
    if (status) status = co_await start_attempt();
    if (status || !is_retryable(status.error()) || Clock::now() > deadline) co_return status;
    deadline = std::min(deadline, make_deadline(kRetryTimeout + outage_duration));
    connection.close();
    co_await sleep_for(kRetryDelay);
  }
}

Result<std::string> execute_script(const std::string& dsn, const std::string& script) {
  std::string rows;
  RETURN_IF_ERROR(run_on_connections(dsn, 1, 1, [&](Connection& connection, std::size_t) {
    return retry_operation(connection, [&] { return store_rows(connection, script, rows); });
  }));
  return rows;
}

Result<std::uint64_t> fetch_primary_lsn(const std::string& dsn) {
  return execute_script(dsn, kReplayLsnQuery).and_then(parse_integer<std::uint64_t>);
}

Task<Result<std::uint64_t>> fetch_lsn(Connection& connection, std::string script,
                                      Duration timeout) {
  CO_ASSIGN_OR_RETURN(const std::string rows,
                      co_await connection.execute_script(script, make_deadline(timeout)));
  co_return parse_integer<std::uint64_t>(rows);
}

Task<Result<std::uint64_t>> fetch_replay_lsn(Connection& connection, Duration timeout) {
  return fetch_lsn(connection, kReplayLsnQuery, timeout);
}

Task<Result<Generation>> fetch_generation(Connection& connection, const Dataset& dataset,
                                          std::uint32_t table, std::uint32_t partition) {
  const std::string script = fmt::format(
      "SELECT generation FROM {} WHERE account_id = '{}' AND billed_on >= '{}' AND billed_on < "
      "'{}' "
      "LIMIT 1",
      dataset.get_table_name(table), dataset.format_key(Dataset::get_account_id(0)),
      dataset.format_start_date(table, partition), dataset.format_start_date(table, partition + 1));
  std::string rows;
  CO_RETURN_IF_ERROR(co_await store_rows(connection, script, rows));
  if (rows.empty()) co_return kAbsent;
  co_return parse_integer<Generation>(rows);
}

}  // namespace fenceline::bench
