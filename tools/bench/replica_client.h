#pragma once

#include <boost/asio/experimental/channel.hpp>
#include <deque>
#include <string>
#include <vector>

#include "bench/answer_checker.h"
#include "bench/connection.h"

namespace fenceline::bench {

/// Blocks until each replica has replayed `lsn`.
[[nodiscard]] Status wait_for_replay(std::span<const std::string> replica_dsns, std::uint64_t lsn);

/// One thread's connections to one replica. Each carries one query at a time, so that a query
/// that waits for the store delays no other. Not thread-safe.
class ReplicaClient {
 public:
  ReplicaClient(const Executor& executor, const std::string& dsn, std::size_t connection_count,
                Duration silence_timeout);

  /// Opens every connection, and waits until the replica has replayed `lsn`.
  Task<Status> open_connections(std::uint64_t lsn);

  /// Waits for an idle connection, executes `statement`, and sets the times of `execution`.
  /// Errors: as for `Connection`; kQueryCanceled, without sending it, if `is_answered` became true
  /// during that wait.
  Task<Result<std::string>> execute_statement(const Statement& statement, Deadline deadline,
                                              Execution& execution, const bool& is_answered);

  /// False for a short time after a connection has failed, and while the replica has queries but
  /// has answered none for `silence_timeout`.
  bool is_available() const;
  /// False for the same time after a connection has failed.
  bool has_idle_connection() const;

 private:
  std::deque<Connection> connections_;
  /// A stack, so that few connections are used and their statements are mostly prepared already.
  std::vector<Connection*> idle_connections_;
  /// A semaphore: it holds one element for each connection in use.
  asio::experimental::channel<void(boost::system::error_code)> busy_tokens_;
  Duration silence_timeout_;
  TimePoint available_time_;
  /// The last answer, or the first query after a time without any.
  TimePoint silence_start_time_;
};

}  // namespace fenceline::bench
