#include "bench/replica_client.h"

#include "bench/primary_client.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOpenTimeout = 60s;
constexpr Duration kReconnectDelay = 250ms;

Task<Status> wait_for_position(Connection& connection, std::uint64_t lsn, Deadline deadline) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::uint64_t position, co_await fetch_replay_lsn(connection));
    if (position >= lsn) co_return Status();
    if (Clock::now() > deadline) {
      co_return make_error(ErrorCode::kTimeout, "a replica is at lsn={}, expected {}", position,
                           lsn);
    }
    co_await sleep_for(10ms);
  }
}

}  // namespace

Status wait_for_replay(std::span<const std::string> replica_dsns, std::uint64_t lsn) {
  for (const std::string& dsn : replica_dsns) {
    RETURN_IF_ERROR(run_on_connections(dsn, 1, 1, [lsn](Connection& connection, std::size_t) {
      return wait_for_position(connection, lsn, make_deadline(kOpenTimeout));
    }));
  }
  return {};
}

ReplicaClient::ReplicaClient(const Executor& executor, const std::string& dsn,
                             std::size_t connection_count, Duration silence_timeout)
    : busy_tokens_(executor, connection_count), silence_timeout_(silence_timeout) {
  while (connections_.size() < connection_count) {
    idle_connections_.push_back(&connections_.emplace_back(executor, dsn));
  }
}

bool ReplicaClient::is_available() const {
  const TimePoint now = Clock::now();
  const bool has_queries = idle_connections_.size() < connections_.size();
  return now >= available_time_ && !(has_queries && now - silence_start_time_ > silence_timeout_);
}

bool ReplicaClient::has_idle_connection() const {
  return !idle_connections_.empty() && Clock::now() >= available_time_;
}

Task<Status> ReplicaClient::open_connections(std::uint64_t lsn) {
  const Deadline deadline = make_deadline(kOpenTimeout);
  for (Connection& connection : connections_)
    CO_RETURN_IF_ERROR(co_await connection.open(deadline));
  co_return co_await wait_for_position(connections_[0], lsn, deadline);
}

Task<Result<std::string>> ReplicaClient::execute_statement(const Statement& statement,
                                                           Deadline deadline, Execution& execution,
                                                           const bool& is_answered) {
  const bool is_queued = !busy_tokens_.try_send(boost::system::error_code());
  if (is_queued) co_await busy_tokens_.async_send(boost::system::error_code(), asio::use_awaitable);
  Result<std::string> rows;
  execution.send_time = Clock::now();
  if (execution.send_time < available_time_) {
    rows = make_error(ErrorCode::kConnectionFailure, "the replica is unavailable");
  } else if (is_queued && is_answered) {
    rows = make_error(ErrorCode::kQueryCanceled, "another replica has answered");
  } else if (execution.send_time >= deadline) {
    rows =
        make_error(ErrorCode::kConnectionFailure, "no connection became idle before the timeout");
  } else {
    if (idle_connections_.size() == connections_.size()) silence_start_time_ = execution.send_time;
    Connection* connection = idle_connections_.back();
    idle_connections_.pop_back();
    rows = co_await connection->execute_statement(statement, deadline);
    idle_connections_.push_back(connection);
    if (!rows && rows.error().code == ErrorCode::kConnectionFailure) {
      available_time_ = make_deadline(kReconnectDelay);
    } else {
      silence_start_time_ = Clock::now();
    }
  }
  execution.receive_time = Clock::now();
  busy_tokens_.try_receive([](boost::system::error_code) {});
  co_return rows;
}

}  // namespace fenceline::bench
