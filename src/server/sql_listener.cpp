#include "server/sql_listener.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/byte_order.h"
#include "common/cryptography.h"
#include "common/database_name.h"
#include "common/metrics.h"
#include "common/time_slice.h"
#include "pgwire/backend_messages.h"
#include "pgwire/proxy_messages.pb.h"
#include "pgwire/proxy_protocol.h"
#include "server/client_handshake.h"
#include "server/login_token.h"
#include "server/proxied_session.h"
#include "server/query_handler.h"
#include "sql/query/setting_values.h"
#include "sql/session/login.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using namespace pgwire;

constexpr Duration kHandshakeTimeout = 30s;
/// How long a stopping server waits for the proxies to notice that, and to close their connections.
constexpr Duration kProxyDepartureTimeout = 1s;
constexpr std::string_view kProtocolOptionPrefix = "_pq_.";

std::string find_parameter(const StartupMessage& startup, std::string_view name) {
  const auto parameter =
      std::ranges::find(startup.parameters, name, [](const auto& pair) { return pair.first; });
  return parameter == startup.parameters.end() ? "" : parameter->second;
}

/// Splits at white space. A backslash makes the next character literal.
std::vector<std::string> split_command_line(std::string_view text) {
  std::vector<std::string> words(1);
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (absl::ascii_isspace(text[index])) {
      words.emplace_back();
    } else if (text[index] != '\\' || ++index < text.size()) {
      words.back() += text[index];
    }
  }
  std::erase(words, "");
  return words;
}

/// Applies libpq's `options`, such as "-c search_path=billing --statement-timeout=5s".
Status apply_command_line(Session& session, std::string_view options) {
  for (std::string_view word : split_command_line(options)) {
    if (word == "-c") continue;
    if (!absl::ConsumePrefix(&word, "--")) absl::ConsumePrefix(&word, "-c");
    const std::pair<std::string_view, std::string_view> setting =
        absl::StrSplit(word, absl::MaxSplits('=', 1));
    RETURN_IF_ERROR(
        session.set_parameter(absl::StrReplaceAll(setting.first, {{"-", "_"}}), setting.second));
  }
  return {};
}

Status apply_parameters(Session& session, const StartupMessage& startup) {
  RETURN_IF_ERROR(apply_command_line(session, find_parameter(startup, "options")));
  for (const auto& [name, value] : startup.parameters) {
    if (name == "user" || name == "database" || name == "options" ||
        name.starts_with(kProtocolOptionPrefix))
      continue;
    if (name == "replication") {
      if (parse_boolean_setting(value) == false) continue;
      return make_error(ErrorCode::kFeatureNotSupported,
                        "replication connections are not supported");
    }
    RETURN_IF_ERROR(session.set_parameter(name, value));
  }
  return {};
}

void negotiate_protocol(std::string& output, const StartupMessage& startup) {
  std::vector<std::string> unknown_options;
  for (const auto& [name, value] : startup.parameters) {
    if (name.starts_with(kProtocolOptionPrefix) && name != kPortParameter &&
        name != kTokenParameter)
      unknown_options.push_back(name);
  }
  if (startup.minor_version > 0 || !unknown_options.empty())
    append_protocol_negotiation(output, unknown_options);
}

/// `token` is empty unless a proxy has sent one. Assigns `client_key`.
Task<Result<UserDefinition>> authenticate_user(ClientSocket& socket,
                                               const SessionServices& services,
                                               const std::string& user, const std::string& token,
                                               const std::string& cluster_secret,
                                               std::string& client_key) {
  const auto make_read_error = [](const Error& cause) {
    return make_error(ErrorCode::kCannotConnectNow, "cannot read the list of users: {}",
                      cause.message);
  };
  const auto login = co_await find_login(services, user);
  if (!login) co_return make_read_error(login.error());
  const UserDefinition verified = login->value_or(UserDefinition());
  if (token.empty()) {
    CO_ASSIGN_OR_RETURN(client_key, co_await authenticate_client(
                                        socket, user, verified.scram_verifier, cluster_secret));
  } else {
    CO_ASSIGN_OR_RETURN(client_key, open_login_token(token, cluster_secret, user,
                                                     verified.scram_verifier, absl::Now()));
    append_authentication(socket.get_output(), AuthenticationStep::kOk, "");
  }
  // The client can delay the exchange until after NOLOGIN or a change of the password.
  const auto current = co_await find_login(services, user);
  if (!current) co_return make_read_error(current.error());
  if (*current && (*current)->id == verified.id &&
      (*current)->scram_verifier == verified.scram_verifier) {
    co_return **current;
  }
  co_return make_error(ErrorCode::kInvalidAuthorization,
                       "role \"{}\" lost LOGIN or its password during the login", user);
}

/// A client that looks for the primary and is told "standby" tries the other candidates again,
/// which costs its whole `connect_timeout` if the old primary is frozen.
Task<> wait_for_imminent_takeover(const ReplicationStatus& replication) {
  // libpq's lowest `connect_timeout` before version 17 is 2 s.
  const Deadline deadline = make_deadline(std::chrono::seconds(1));
  while (replication.is_takeover_imminent() && Clock::now() < deadline)
    co_await sleep_for(std::chrono::milliseconds(10));
}

}  // namespace

Status SqlListener::listen() {
  RETURN_IF_ERROR(start_tcp_listener(
      runtime_.get_io_executor(), options_.sql_address,
      [this] { return runtime_.get_io_executor(); },
      std::bind_front(&SqlListener::serve_connection, this)));
  return {};
}

void SqlListener::open_sessions(const SessionServices& services, std::string cluster_secret,
                                std::function<bool()> may_have_successor,
                                std::function<std::vector<std::string>()> list_servers) {
  may_have_successor_ = std::move(may_have_successor);
  cluster_secret_ = std::move(cluster_secret);
  list_servers_ = std::move(list_servers);
  services_ = &services;
}

Task<> SqlListener::serve_connection(TcpSocket connection) {
  static auto& gauge = get_gauge("fenceline_connections", "Open client connections");
  gauge.Increment();
  ClientSocket socket(std::move(connection));
  Status status;
  try {
    status = co_await serve_client(socket);
  } catch (const std::exception& exception) {
    spdlog::error("a connection ended with an exception: {}", exception.what());
    socket.get_output().clear();
  }
  if (!status && status.error().code != ErrorCode::kConnectionFailure) {
    append_error(socket.get_output(), status.error(), true);
  }
  socket.set_deadline(make_deadline(kHandshakeTimeout));
  std::ignore = co_await socket.flush();
  co_await socket.shut_down_tls();
  gauge.Decrement();
}

Task<Status> SqlListener::serve_client(ClientSocket& socket) {
  socket.set_deadline(make_deadline(kHandshakeTimeout));
  CO_ASSIGN_OR_RETURN(InitialMessage message,
                      co_await read_startup_message(socket, tls_, handshake_pool_));
  while (std::holds_alternative<StatusRequest>(message)) {
    append_server_status(socket.get_output());
    if (is_time_slice_over()) co_await yield_time_slice();
    CO_ASSIGN_OR_RETURN(message, co_await read_startup_message(socket, tls_, handshake_pool_));
  }
  if (const auto* key = std::get_if<CancelKey>(&message)) {
    cancel_statement(*key);
    co_return Status();
  }
  const SessionServices* services = services_;
  if (services == nullptr) {
    co_return make_error(ErrorCode::kCannotConnectNow,
                         "the database system is starting up or shutting down");
  }
  const Status confirmation = co_await services->replication.wait_for_confirmation();
  if (!confirmation)
    co_return make_error(ErrorCode::kCannotConnectNow, "{}", confirmation.error().message);
  {
    const std::scoped_lock lock(mutex_);
    CO_RETURN_IF_ERROR(check_session_limit());
  }
  if (tls_ != nullptr && !socket.has_tls()) {
    co_return make_error(ErrorCode::kInvalidAuthorization,
                         "this server requires TLS; connect with sslmode=verify-full");
  }
  co_return co_await run_session(socket, *services, std::get<StartupMessage>(message));
}

Task<Status> SqlListener::run_session(ClientSocket& socket, const SessionServices& services,
                                      const StartupMessage& startup) {
  const CancelKey key{static_cast<std::int32_t>(++last_process_id_ & 0x7fffffff),
                      load_big_endian<std::int32_t>(generate_random_bytes(4).data())};
  SessionIdentity identity{find_parameter(startup, "user"), find_parameter(startup, "database"),
                           key.process_id};
  if (identity.database.empty()) identity.database = identity.user;
  negotiate_protocol(socket.get_output(), startup);
  const std::string port = find_parameter(startup, kPortParameter);
  const std::string token = port.empty() ? "" : find_parameter(startup, kTokenParameter);
  std::string client_key;
  CO_ASSIGN_OR_RETURN(const UserDefinition user,
                      co_await authenticate_user(socket, services, identity.user, token,
                                                 cluster_secret_, client_key));
  identity.login_id = user.id;
  identity.is_superuser_at_login = user.is_superuser;
  if (identity.database != kDatabaseName) {
    co_return make_error(ErrorCode::kInvalidCatalogName,
                         "database \"{}\" does not exist; connect to \"{}\"", identity.database,
                         kDatabaseName);
  }
  socket.set_deadline(kNoDeadline);

  co_await wait_for_imminent_takeover(services.replication);
  Session session(services, identity);
  socket.set_memory_account(session.get_memory_account());
  CO_RETURN_IF_ERROR(session.set_role_defaults(user.settings));
  CO_RETURN_IF_ERROR(apply_parameters(session, startup));
  ConnectionActivity activity(socket, session, *services.activity);
  std::optional<ProxiedSession> proxied;
  QueryHandler handler(socket, session, activity, runtime_, is_draining_, may_have_successor_);
  if (!port.empty()) {
    handler.set_proxied_session(proxied.emplace(session, services, port == kReadPort, list_servers_,
                                                cluster_secret_, std::move(client_key)));
    if (!token.empty()) {
      socket.set_deadline(make_deadline(kHandshakeTimeout));
      CO_RETURN_IF_ERROR(co_await proxied->restore_state(socket, handler.get_descriptions()));
      socket.set_deadline(kNoDeadline);
    }
  }
  {
    const std::scoped_lock lock(mutex_);
    CO_RETURN_IF_ERROR(check_session_limit());
    sessions_[key.process_id] = {key.secret, &session, &handler, proxied ? &*proxied : nullptr};
  }
  const absl::Cleanup unregister = [&] {
    const std::scoped_lock lock(mutex_);
    sessions_.erase(key.process_id);
  };
  append_backend_key(socket.get_output(), key);
  const Status status = co_await handler.run();
  if (!activity.is_terminated()) co_return status;
  activity.append_termination_error();
  co_return Status();
}

Status SqlListener::check_session_limit() const {
  if (sessions_.size() < options_.max_connection_count) return {};
  return make_error(ErrorCode::kTooManyConnections, "too many clients: max_connections={}",
                    options_.max_connection_count);
}

void SqlListener::cancel_statement(const CancelKey& key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = sessions_.find(key.process_id);
  if (entry != sessions_.end() && entry->second.secret == key.secret)
    entry->second.session->cancel();
}

bool SqlListener::are_all_sessions_idle() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(sessions_,
                             [](const auto& entry) { return entry.second.handler->is_idle(); });
}

bool SqlListener::has_movable_session() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(sessions_, [](const auto& entry) {
    return entry.second.proxied != nullptr && entry.second.proxied->can_move();
  });
}

void SqlListener::append_server_status(std::string& output) const {
  using proto::ServerStatus;
  ServerStatus status;
  status.set_zone(options_.replication.zone);
  const SessionServices* services = services_;
  if (is_draining_) {
    status.set_role(ServerStatus::STOPPING);
  } else if (services != nullptr && services->replication.check_staleness()) {
    const ServerRole role = services->replication.get_role();
    status.set_role(role == ServerRole::kPrimary   ? ServerStatus::PRIMARY
                    : role == ServerRole::kStandby ? ServerStatus::STANDBY
                                                   : ServerStatus::REPLICA);
  }
  append_frame(output, kServerStatusType, status.SerializeAsString());
}

Task<> SqlListener::drain(Deadline deadline) {
  services_ = nullptr;
  is_draining_ = true;
  while (!are_all_sessions_idle() && Clock::now() < deadline) co_await sleep_for(1ms);
  // A proxy cannot tell whether a write has run if the connection closes while it sends one.
  const Deadline departure_deadline = std::min(deadline, make_deadline(kProxyDepartureTimeout));
  while (has_movable_session() && Clock::now() < departure_deadline) co_await sleep_for(1ms);
}

}  // namespace fenceline
