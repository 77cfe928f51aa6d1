#include "proxy/client_login.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "pgwire/backend_messages.h"
#include "pgwire/proxy_protocol.h"
#include "proxy/client_session.h"

namespace fenceline::proxy {
namespace {

/// For each step that a client takes before its session, and for its last reply.
constexpr Duration kClientTimeout = std::chrono::seconds(30);

/// The steps of a client's connection up to its session.
class ClientLogin {
 public:
  ClientLogin(ProxyState& state, Port port, StreamSocket socket)
      : state_(state), port_(port), client_(std::move(socket), waiter_) {}

  Task<> run() {
    static auto& gauge = get_gauge("fenceline_proxy_connections", "Open client connections");
    gauge.Increment();
    state_.client_waiters.insert(waiter_.get());
    const absl::Cleanup unregister = [this] {
      state_.client_waiters.erase(waiter_.get());
      gauge.Decrement();
    };
    const Status status = co_await serve_connection();
    if (!status && link_ && !link_->error_response.empty()) {
      pgwire::append_frame(output_, 'E', link_->error_response);
    } else if (!status) {
      pgwire::append_error(output_, status.error(), true);
    }
    link_.reset();
    std::ignore = co_await client_.write_all(output_, make_deadline(kClientTimeout));
  }

 private:
  Task<Status> serve_connection() {
    CO_ASSIGN_OR_RETURN(const pgwire::InitialMessage message, co_await read_initial_message());
    if (const auto* key = std::get_if<pgwire::CancelKey>(&message)) {
      const auto entry = state_.sessions.find({key->process_id, key->secret});
      if (entry != state_.sessions.end()) co_await entry->second->cancel_request();
      co_return Status();
    }
    const auto* startup = std::get_if<pgwire::StartupMessage>(&message);
    if (startup == nullptr)
      co_return make_error(ErrorCode::kProtocolViolation, "this is a proxy, and not a server");
    if (state_.client_waiters.size() > state_.options.max_connection_count) {
      co_return make_error(ErrorCode::kTooManyConnections,
                           "too many clients of the proxy: max_connections={}",
                           state_.options.max_connection_count);
    }
    CO_RETURN_IF_ERROR(co_await request_challenge(*startup));
    CO_RETURN_IF_ERROR(co_await relay_authentication());
    ClientSession session(state_, port_, *startup, client_, waiter_);
    output_ = co_await session.run(std::move(link_), std::move(input_), std::move(output_));
    co_return Status();
  }

  /// Declines encryption, so that the client asks the server for no channel binding.
  Task<Result<pgwire::InitialMessage>> read_initial_message() {
    const Deadline deadline = make_deadline(kClientTimeout);
    for (int request_count = 0; request_count <= 2; ++request_count) {
      CO_ASSIGN_OR_RETURN(
          const Connection::Message frame,
          co_await client_.read_message(input_, false, pgwire::kMaxStartupMessageSize, deadline));
      CO_ASSIGN_OR_RETURN(pgwire::InitialMessage message,
                          pgwire::decode_initial_message(frame.body));
      if (!std::holds_alternative<pgwire::TlsRequest>(message) &&
          !std::holds_alternative<pgwire::GssEncryptionRequest>(message)) {
        co_return message;
      }
      output_ += 'N';
      CO_RETURN_IF_ERROR(co_await client_.write_all(output_, deadline));
    }
    co_return make_error(ErrorCode::kProtocolViolation, "too many requests for encryption");
  }

  /// Tries servers until one offers SCRAM. Each is at least a source of the other addresses.
  Task<Status> request_challenge(const pgwire::StartupMessage& startup) {
    const Deadline deadline = make_deadline(state_.options.failover_timeout);
    std::vector<ServerPointer> excluded;
    Status failure;
    while (!state_.is_stopping && !client_.is_closed_by_peer()) {
      const TimePoint now = Clock::now();
      ServerPointer server = state_.servers.choose_server(port_, excluded, now);
      if (!server) server = state_.servers.choose_server(Port::kRead, excluded, now);
      if (server) {
        excluded.push_back(server);
        link_ = std::make_unique<ServerLink>(server);
        const Status status = co_await read_challenge(startup, excluded);
        if (status || status.error().code == ErrorCode::kInvalidAuthorization) co_return status;
        failure = make_error(ErrorCode::kCannotConnectNow, "the proxy cannot log in at {}: {}",
                             server->address, status.error().message);
        continue;
      }
      CO_RETURN_IF_ERROR(failure);
      if (now >= deadline || state_.servers.are_all_unreachable())
        co_return make_no_server_error(state_.servers, Port::kRead);
      co_await waiter_->wait(std::min(deadline, now + kServerRetryInterval));
    }
    co_return make_error(ErrorCode::kCannotConnectNow, "the proxy is shutting down");
  }

  Task<Status> read_challenge(const pgwire::StartupMessage& startup,
                              const std::vector<ServerPointer>& excluded) {
    const auto is_abandoned = [&servers = state_.servers, server = link_->get_server(), excluded] {
      const TimePoint now = Clock::now();
      return server->is_silent(now) && servers.choose_server(Port::kRead, excluded, now);
    };
    const Deadline deadline = make_deadline(kServerLoginTimeout);
    CO_RETURN_IF_ERROR(co_await link_->open_connection(
        state_.tls, std::make_shared<Waiter>(state_.executor, is_abandoned),
        encode_startup_message(startup, port_, ""), deadline));
    CO_ASSIGN_OR_RETURN(Connection::Message reply, co_await link_->read_reply(deadline));
    std::string messages;
    if (reply.type == 'v') {
      pgwire::append_frame(messages, reply.type, reply.body);
      CO_ASSIGN_OR_RETURN(reply, co_await link_->read_reply(deadline));
    }
    if (!is_authentication_step(reply, pgwire::AuthenticationStep::kSasl))
      co_return make_error(ErrorCode::kProtocolViolation, "it did not offer SCRAM");
    // The client's exchange now depends on this server.
    link_->get_connection().set_waiter(waiter_);
    output_ += messages;
    // Without the mechanism that binds the channel, which for the client ends at the proxy.
    using namespace std::string_view_literals;
    pgwire::append_authentication(output_, pgwire::AuthenticationStep::kSasl,
                                  "SCRAM-SHA-256\0\0"sv);
    co_return Status();
  }

  Task<Status> relay_authentication() {
    const Deadline deadline = make_deadline(kClientTimeout);
    for (const auto step :
         {pgwire::AuthenticationStep::kContinue, pgwire::AuthenticationStep::kFinal}) {
      CO_RETURN_IF_ERROR(co_await client_.write_all(output_, deadline));
      CO_ASSIGN_OR_RETURN(
          const Connection::Message response,
          co_await client_.read_message(input_, true, pgwire::kMaxStartupMessageSize, deadline));
      if (response.type != 'p') {
        co_return make_error(ErrorCode::kProtocolViolation,
                             "expected SASL response, got message type {}", int{response.type});
      }
      std::string request;
      pgwire::append_frame(request, response.type, response.body);
      CO_RETURN_IF_ERROR(
          convert_login_failure(co_await link_->get_connection().write_all(request, deadline)));
      const auto reply = co_await link_->read_reply(make_deadline(kServerLoginTimeout));
      if (!reply) co_return convert_login_failure(std::unexpected(reply.error()));
      if (!is_authentication_step(*reply, step))
        co_return make_error(ErrorCode::kProtocolViolation, "the server left the SCRAM exchange");
      pgwire::append_frame(output_, reply->type, reply->body);
    }
    const Status status = co_await link_->finish_login(make_deadline(kServerLoginTimeout));
    // As on a server, an error about the database or a parameter follows the authentication.
    pgwire::append_authentication(output_, pgwire::AuthenticationStep::kOk, "");
    co_return convert_login_failure(status);
  }

  Status convert_login_failure(const Status& status) const {
    if (status) return {};
    return make_error(ErrorCode::kCannotConnectNow, "the login at {} failed: {}; retry",
                      link_->get_server()->address, status.error().message);
  }

  static bool is_authentication_step(const Connection::Message& message,
                                     pgwire::AuthenticationStep step) {
    return message.type == 'R' && message.body.size() >= sizeof(std::uint32_t) &&
           load_big_endian<std::uint32_t>(message.body.data()) == std::to_underlying(step);
  }

  ProxyState& state_;
  const Port port_;
  const std::shared_ptr<Waiter> waiter_ = std::make_shared<Waiter>(state_.executor);
  Connection client_;
  std::string input_;
  std::string output_;
  std::unique_ptr<ServerLink> link_;
};

}  // namespace

Task<> serve_client(ProxyState& state, Port port, StreamSocket socket) {
  try {
    ClientLogin login(state, port, std::move(socket));
    co_await login.run();
  } catch (const std::exception& exception) {
    spdlog::error("a connection ended with an exception: {}", exception.what());
  }
}

}  // namespace fenceline::proxy
