#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proxy/proxy_state.h"
#include "proxy/server_link.h"
#include "proxy/session_relay.h"

namespace fenceline::proxy {

inline constexpr Duration kServerLoginTimeout = std::chrono::seconds(10);
/// The pause after all usable servers have been tried.
inline constexpr Duration kServerRetryInterval = std::chrono::milliseconds(100);

/// Errors: kCannotConnectNow, with what the proxy knows about some servers.
std::unexpected<Error> make_no_server_error(const ServerTable& servers, Port port);

/// Performs the I/O of a `SessionRelay`, and moves its session between servers.
class ClientSession {
 public:
  /// The references outlive it. `waiter` is that of `client`.
  ClientSession(ProxyState& state, Port port, const pgwire::StartupMessage& startup,
                Connection& client, std::shared_ptr<Waiter> waiter);
  ClientSession(const ClientSession&) = delete;
  ~ClientSession();

  /// `link` has finished its login. `input` and `output` are the client's unprocessed bytes.
  /// Closes its server connection, and returns the last output for the client.
  Task<std::string> run(std::unique_ptr<ServerLink> link, std::string input, std::string output);

  /// The result does not refer to the session.
  Task<> cancel_request();

 private:
  /// A login with the token and the state, while the previous server may still answer.
  struct Move;

  /// What the session has tried for the current request.
  struct Attempts {
    std::uint64_t request_number = 0;
    TimePoint start_time;
    std::optional<Deadline> failover_deadline;
    /// When to try `excluded_servers` again.
    std::optional<TimePoint> retry_time;
    std::vector<ServerPointer> excluded_servers;
    int resend_count = 0;
    bool is_canceled = false;
    bool has_refused_login = false;
    /// Why the last move has failed.
    std::string failure_message;
  };

  Task<Status> relay_messages();
  /// Moves the session to the primary if necessary, and sends the end of the login.
  Task<Status> finish_login(std::unique_ptr<ServerLink> link);
  /// These return whether bytes were transferred, and set `has_ended_`.
  Result<bool> receive_replies();
  Result<bool> send_requests();

  /// Starts and ends moves. Sets `wake_time_` and `holds_request_`.
  Status route_request(TimePoint now);
  Status complete_move(TimePoint now);
  Status find_first_server(TimePoint now);
  Status review_server(TimePoint now);
  Status watch_active_request(TimePoint now);
  void start_move(const ServerPointer& server, Deadline deadline);
  Status attach_link(std::unique_ptr<ServerLink> link);
  void drop_link();
  void handle_refusal(bool is_stop);
  /// Starts the next move for a refused request, or else lets the client receive the error.
  void move_refused_request(TimePoint now);
  Status handle_lost_link(std::string_view cause);
  Status check_failover_deadline(TimePoint now);
  bool can_move() const { return relay_.can_move() && !is_login_revoked_; }
  bool can_resend() const;
  ServerPointer choose_other_server(TimePoint now);
  Attempts& get_attempts();

  ProxyState& state_;
  const Port port_;
  const pgwire::StartupMessage& startup_;
  Connection& client_;
  const std::shared_ptr<Waiter> waiter_;
  SessionRelay relay_{port_};
  /// Null while the session is on no server.
  std::unique_ptr<ServerLink> link_;
  std::shared_ptr<Move> move_;
  std::optional<Attempts> attempts_;
  std::optional<pgwire::CancelKey> client_key_;
  /// The servers have refused the token, as after a change of the password.
  bool is_login_revoked_ = false;
  bool has_ended_ = false;
  bool holds_request_ = false;
  /// The error that follows a refusal stays unread until the login on another server has ended.
  bool holds_refusal_ = false;
  Deadline wake_time_ = kNoDeadline;
  /// When to look for a better server than a usable one.
  TimePoint review_time_;
  Duration review_interval_;
};

}  // namespace fenceline::proxy
