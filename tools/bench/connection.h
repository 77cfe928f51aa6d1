#pragma once

#include <absl/container/flat_hash_set.h>
#include <libpq-fe.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/task.h"

namespace fenceline::bench {

struct Statement {
  /// The name under which the connection prepares it on first use; empty for an unnamed one.
  std::string name;
  std::string text;
  std::vector<std::string> parameters;
  /// If not empty, a SET statement that is sent first, in the same round trip.
  std::string setting;
};

/// A non-blocking libpq connection, which connects whenever it is used while closed. One
/// operation at a time, on a single-threaded executor.
///
/// An operation returns the rows of its last result in the format of `Dataset`.
/// Errors: kSerializationFailure if the server asks for a retry; kConnectionFailure, which closes
/// the connection, if that is lost, `deadline` expires or the outcome is otherwise unknown;
/// kUniqueViolation; kInternal for any other SQLSTATE.
class Connection {
 public:
  Connection(const Executor& executor, std::string dsn);

  /// Does nothing if the connection is open.
  Task<Status> open(Deadline deadline);
  /// Closing rolls back the open transaction.
  void close();

  /// Uses the extended query protocol.
  Task<Result<std::string>> execute_statement(const Statement& statement, Deadline deadline);
  /// Uses the simple query protocol. `script` may have several statements.
  Task<Result<std::string>> execute_script(const std::string& script, Deadline deadline);
  /// Sends what `append_rows` appends to its argument, until it returns false.
  Task<Status> copy_rows(const std::string& table, std::function<bool(std::string&)> append_rows,
                         Deadline deadline);
  /// Executes a COPY TO STDOUT, and passes each row to `consume_row`. Also fails if the server is
  /// silent for `silence_timeout`.
  Task<Status> export_rows(const std::string& script,
                           std::function<void(std::string_view)> consume_row,
                           Duration silence_timeout, Deadline deadline);

  /// Returns the server's port. The connection must be open.
  std::string get_port() const { return PQport(connection_.get()); }

 private:
  using WaitType = asio::posix::stream_descriptor::wait_type;

  /// Closes the connection and returns libpq's error message.
  std::unexpected<Error> fail_connection();
  Task<Status> wait_for_socket(WaitType type, Deadline deadline);
  Task<Status> flush_output(Deadline deadline);
  /// Reads until the server awaits the client. `successful_count` receives the number of results
  /// that are not errors.
  Task<Result<std::string>> receive_results(Deadline deadline,
                                            std::size_t* successful_count = nullptr);

  std::string dsn_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
  /// A duplicate of libpq's descriptor, which libpq may close at any time.
  asio::posix::stream_descriptor socket_;
  absl::flat_hash_set<std::string> prepared_names_;
};

bool is_retryable(const Error& error);

}  // namespace fenceline::bench
