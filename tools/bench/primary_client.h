#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "bench/connection.h"
#include "bench/dataset.h"

namespace fenceline::bench {

/// Bounds one round trip or COPY on the primary.
inline constexpr Duration kPrimaryTimeout = std::chrono::minutes(2);

/// Calls `start_task(connection, index)` for each index below `task_count`, in order of index, on
/// `connection_count` connections with a thread each. Blocks. After an error it starts no further
/// task, and returns the first error.
Status run_on_connections(const std::string& dsn, std::size_t connection_count,
                          std::size_t task_count,
                          const std::function<Task<Status>(Connection&, std::size_t)>& start_task,
                          int niceness = 0);

/// Repeats `start_attempt` after each retryable error, on a new connection, for long enough that a
/// standby can take over after `outage_duration`.
Task<Status> retry_operation(Connection& connection, std::function<Task<Status>()> start_attempt,
                             Duration outage_duration = {});

/// Executes the idempotent `script` on a new connection, with retries. Blocks.
Result<std::string> execute_script(const std::string& dsn, const std::string& script);
/// Like `fetch_replay_lsn`, on a new connection and with retries. Blocks.
Result<std::uint64_t> fetch_primary_lsn(const std::string& dsn);

/// Executes a `script` whose last statement returns an LSN.
Task<Result<std::uint64_t>> fetch_lsn(Connection& connection, std::string script,
                                      Duration timeout = kPrimaryTimeout);
Task<Result<std::uint64_t>> fetch_replay_lsn(Connection& connection,
                                             Duration timeout = kPrimaryTimeout);

/// Reads the generation that a partition has in the database.
Task<Result<Generation>> fetch_generation(Connection& connection, const Dataset& dataset,
                                          std::uint32_t table, std::uint32_t partition);

}  // namespace fenceline::bench
