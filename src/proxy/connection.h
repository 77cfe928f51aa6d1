#pragma once

#include <openssl/types.h>

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <string>

#include "common/network_address.h"
#include "common/task.h"
#include "pgwire/frontend_messages.h"

namespace fenceline::proxy {

using StreamSocket = asio::generic::stream_protocol::socket;

/// Lets one task wait for the first of several events.
class Waiter {
 public:
  /// Once `is_abandoned` returns true, each deadline counts as expired.
  explicit Waiter(const Executor& executor, std::function<bool()> is_abandoned = {})
      : timer_(executor), is_abandoned_(std::move(is_abandoned)) {}

  bool has_expired(Deadline deadline) const {
    return Clock::now() >= deadline || (is_abandoned_ && is_abandoned_());
  }

  /// Ends the current wait, or else the next one.
  void wake();
  Task<> wait(Deadline deadline);

 private:
  asio::steady_timer timer_;
  std::function<bool()> is_abandoned_;
  bool is_woken_ = false;
};

/// A socket that never blocks. After a call that would have, it wakes its waiter once it is ready.
/// Errors: kConnectionFailure; kTimeout.
class Connection {
 public:
  Connection(StreamSocket socket, std::shared_ptr<Waiter> waiter);

  void set_waiter(std::shared_ptr<Waiter> waiter) { readiness_->waiter = std::move(waiter); }

  /// Appends what has arrived, and returns whether there was any. The end of the input is an error.
  [[nodiscard]] Result<bool> read_available(std::string& input);
  /// Removes what the socket accepts from `output`, and returns whether there was any.
  [[nodiscard]] Result<bool> write_available(std::string& output);
  /// Whether the peer has closed, even if input is unread.
  bool is_closed_by_peer();

  /// Waits until `output` is empty.
  Task<Status> write_all(std::string& output, Deadline deadline);
  /// Waits until it has appended to `input`.
  Task<Status> read_more(std::string& input, Deadline deadline);

  struct Message {
    char type = 0;
    std::string body;
  };
  /// Removes one message from `input`, once it has arrived. Errors: also those of `find_frame`.
  Task<Result<Message>> read_message(std::string& input, bool has_type, std::size_t max_size,
                                     Deadline deadline);

  /// Verifies the server's certificate for `host`, unless that is empty.
  Task<Status> start_tls(SSL_CTX& context, const std::string& host, Deadline deadline);

 private:
  /// Outlives the socket, whose destruction completes its waits.
  struct Readiness {
    std::shared_ptr<Waiter> waiter;
    bool awaits_input = false;
    bool awaits_output = false;
  };

  void await_readiness(bool is_input);
  /// `result` is that of a failed TLS call. Succeeds if the call must be repeated.
  Status handle_tls_failure(int result);
  Task<Status> wait_until_woken(Deadline deadline);

  StreamSocket socket_;
  std::shared_ptr<Readiness> readiness_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
};

struct TcpConnection {
  std::unique_ptr<Connection> connection;
  bool is_loopback = false;
};

/// Tries each address of the host. Errors: kConnectionFailure; kTimeout.
Task<Result<TcpConnection>> connect_tcp(NetworkAddress address, bool allows_loopback,
                                        std::shared_ptr<Waiter> waiter, Deadline deadline);

}  // namespace fenceline::proxy
