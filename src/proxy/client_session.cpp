#include "proxy/client_session.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>

#include "common/cryptography.h"
#include "common/metrics.h"
#include "pgwire/backend_messages.h"
#include "pgwire/proxy_protocol.h"

namespace fenceline::proxy {
namespace {

using Event = SessionRelay::Event;

/// So that a read which makes servers fail does not reach them all.
constexpr int kMaxResendCount = 2;
constexpr Duration kMinReviewInterval = std::chrono::seconds(1);
constexpr Duration kMaxReviewInterval = std::chrono::minutes(1);
/// How long a request waits for a move while its server is usable.
constexpr Duration kOptionalMoveTimeout = std::chrono::milliseconds(500);
constexpr Duration kMaxWatchInterval = std::chrono::milliseconds(250);
/// How often to check whether a client has closed while its input is not read.
constexpr Duration kCloseCheckInterval = std::chrono::milliseconds(20);
/// The transfers after which a busy session lets the others run.
constexpr int kMaxTransferCount = 8;

prometheus::Counter& get_resend_counter(const std::string& reason) {
  return get_counter("fenceline_proxy_resends_total", "Requests that were sent again",
                     {{"reason", reason}});
}

Task<> send_cancel_request(ProxyState& state, ServerPointer server, pgwire::CancelKey key) {
  std::string body;
  append_big_endian(body, pgwire::kCancelRequestCode);
  append_big_endian(body, key.process_id);
  append_big_endian(body, key.secret);
  std::string message;
  pgwire::append_frame(message, 0, body);
  ServerLink link(std::move(server));
  const Deadline deadline = make_deadline(kServerLoginTimeout);
  const Status status = co_await link.open_connection(
      state.tls, std::make_shared<Waiter>(state.executor), std::move(message), deadline);
  // The server closes after it has acted, so the request cannot cancel a later statement.
  if (status) std::ignore = co_await link.read_reply(deadline);
}

Task<> ignore_cancel_request() { co_return; }

}  // namespace

struct ClientSession::Move {
  static Task<> run(std::shared_ptr<Move> move, ProxyState& state, std::string messages,
                    std::shared_ptr<Waiter> session_waiter) {
    const auto waiter = std::make_shared<Waiter>(
        state.executor, [handle = std::weak_ptr(move)] { return handle.use_count() == 1; });
    Status status = co_await move->link->open_connection(state.tls, waiter, std::move(messages),
                                                         move->deadline);
    if (status) status = co_await move->link->finish_login(move->deadline);
    move->outcome = std::move(status);
    session_waiter->wake();
  }

  std::unique_ptr<ServerLink> link;
  Deadline deadline;
  std::optional<Status> outcome;
};

std::unexpected<Error> make_no_server_error(const ServerTable& servers, Port port) {
  constexpr std::size_t kMaxListedCount = 5;
  auto error = make_error(ErrorCode::kCannotConnectNow, "the proxy reaches no {}; retry",
                          port == Port::kWrite ? "primary" : "server that answers queries");
  for (const ServerPointer& server : servers.get_servers() | std::views::take(kMaxListedCount)) {
    std::string cause = server->failure_time ? server->failure_message : "no answer";
    if (server->role && !server->is_silent(Clock::now()))
      cause = absl::AsciiStrToLower(proto::ServerStatus::Role_Name(*server->role));
    std::string& detail = error.error().detail;
    detail += fmt::format("{}{}: {}.", detail.empty() ? "" : " ", server->address, cause);
  }
  return error;
}

ClientSession::ClientSession(ProxyState& state, Port port, const pgwire::StartupMessage& startup,
                             Connection& client, std::shared_ptr<Waiter> waiter)
    : state_(state),
      port_(port),
      startup_(startup),
      client_(client),
      waiter_(std::move(waiter)),
      review_interval_(kMinReviewInterval) {}

ClientSession::~ClientSession() {
  if (client_key_) state_.sessions.erase({client_key_->process_id, client_key_->secret});
}

Task<std::string> ClientSession::run(std::unique_ptr<ServerLink> link, std::string input,
                                     std::string output) {
  relay_.client_input = std::move(input);
  relay_.client_output = std::move(output);
  Status status = co_await finish_login(std::move(link));
  if (status) status = co_await relay_messages();
  link_.reset();
  if (!status) relay_.append_final_error(status.error());
  co_return std::move(relay_.client_output);
}

Task<Status> ClientSession::finish_login(std::unique_ptr<ServerLink> link) {
  // The server knows its role better than the last probe.
  if (port_ == Port::kWrite && !link->report.is_primary()) {
    // The client has done nothing yet, so the session begins on the primary.
    link->parameters.clear();
    link->report.clear_changes();
    link->report.set_can_move(true);
    CO_RETURN_IF_ERROR(attach_link(std::move(link)));
    drop_link();
    while (!link_) {
      const TimePoint now = Clock::now();
      wake_time_ = now + kServerRetryInterval;
      CO_RETURN_IF_ERROR(complete_move(now));
      if (link_) break;
      CO_RETURN_IF_ERROR(find_first_server(now));
      if (client_.is_closed_by_peer() || state_.is_stopping)
        co_return make_error(ErrorCode::kCannotConnectNow, "the proxy is shutting down");
      co_await waiter_->wait(wake_time_);
    }
    attempts_.reset();
  } else {
    CO_RETURN_IF_ERROR(attach_link(std::move(link)));
  }
  pgwire::CancelKey key = link_->cancel_key;
  do {
    key.secret = load_big_endian<std::int32_t>(generate_random_bytes(sizeof(key.secret)).data());
  } while (!state_.sessions.try_emplace({key.process_id, key.secret}, this).second);
  client_key_ = key;
  pgwire::append_backend_key(relay_.client_output, key);
  pgwire::append_ready_for_query(relay_.client_output, 'I');
  co_return Status();
}

Task<Status> ClientSession::relay_messages() {
  for (int transfer_count = 0;;) {
    wake_time_ = kNoDeadline;
    // Replies come first, so that no request goes to a server that has closed.
    CO_ASSIGN_OR_RETURN(bool has_progress, receive_replies());
    if (has_ended_) co_return Status();
    const Result<bool> has_written = client_.write_available(relay_.client_output);
    if (!has_written) co_return Status();
    has_progress |= *has_written;
    CO_ASSIGN_OR_RETURN(const bool has_sent, send_requests());
    if (has_ended_) co_return Status();
    if (!has_progress && !has_sent) {
      if (!relay_.has_active_request()) relay_.release_buffers();
      transfer_count = 0;
      co_await waiter_->wait(wake_time_);
    } else if (++transfer_count % kMaxTransferCount == 0) {
      co_await yield_executor();
    }
  }
}

Result<bool> ClientSession::receive_replies() {
  if (!link_ || holds_refusal_ || relay_.client_output.size() >= SessionRelay::kBufferSize)
    return false;
  const Result<bool> has_read = link_->get_connection().read_available(relay_.server_input);
  if (!has_read) return handle_lost_link(has_read.error().message).transform([] { return true; });
  for (Event event = Event::kRefusal;
       link_ && event != Event::kNone && !has_ended_ && !holds_refusal_;) {
    ASSIGN_OR_RETURN(event, relay_.forward_server_input());
    has_ended_ = event == Event::kEnd;
    if (const auto directory = relay_.take_directory())
      state_.monitor.apply_directory(*directory, link_->is_loopback());
    if (event == Event::kRefusal || event == Event::kStop) handle_refusal(event == Event::kStop);
  }
  return *has_read;
}

Result<bool> ClientSession::send_requests() {
  const TimePoint now = Clock::now();
  Result<bool> has_read = false;
  if (relay_.client_input.size() < SessionRelay::kBufferSize) {
    has_read = client_.read_available(relay_.client_input);
  } else {
    has_ended_ = client_.is_closed_by_peer();
    wake_time_ = now + kCloseCheckInterval;
  }
  has_ended_ |= !has_read;
  if (has_ended_) return false;
  RETURN_IF_ERROR(route_request(now));
  const std::size_t input_size = relay_.client_input.size();
  const bool may_begin_request = link_ && !holds_request_ && relay_.has_waiting_request();
  ASSIGN_OR_RETURN(const Event event, relay_.forward_client_input(may_begin_request));
  has_ended_ = event == Event::kEnd;
  const bool has_progress = *has_read || relay_.client_input.size() != input_size;
  if (!link_ || has_ended_) return has_progress;
  const Result<bool> has_written = link_->get_connection().write_available(relay_.server_output);
  // The server's last messages, which the next reads return, say what has happened.
  if (!has_written) relay_.server_output.clear();
  return has_progress || has_written.value_or(true);
}

ClientSession::Attempts& ClientSession::get_attempts() {
  if (!attempts_ || attempts_->request_number != relay_.get_request_number()) {
    attempts_ = Attempts{relay_.get_request_number(), Clock::now()};
    move_.reset();
    state_.budget.record_request();
  }
  return *attempts_;
}

Status ClientSession::route_request(TimePoint now) {
  holds_request_ = false;
  if (state_.is_stopping && !relay_.has_active_request() && !relay_.is_in_transaction()) {
    return make_error(ErrorCode::kAdminShutdown,
                      "the proxy is shutting down and did not run the statement; reconnect");
  }
  if (!relay_.has_active_request() && !relay_.has_waiting_request()) {
    move_.reset();
    // A stopping server waits for this, so that it closes no connection during a request.
    if (link_ && can_move() && link_->get_server()->role == proto::ServerStatus::STOPPING)
      drop_link();
    return {};
  }
  const bool is_canceled = get_attempts().is_canceled;
  if (is_canceled && !relay_.has_active_request()) {
    return make_error(ErrorCode::kQueryCanceled,
                      "canceling statement due to user request, while it waited for a server");
  }
  // The previous server has begun to answer.
  if (!relay_.can_move()) move_.reset();
  const ServerLink* const previous_link = link_.get();
  RETURN_IF_ERROR(complete_move(now));
  if (!link_) return find_first_server(now);
  if (holds_refusal_ && !move_) move_refused_request(now);
  if (relay_.has_active_request()) return watch_active_request(now);
  return link_.get() == previous_link ? review_server(now) : Status();
}

Status ClientSession::complete_move(TimePoint now) {
  if (!move_) return {};
  const ServerPointer server = move_->link->get_server();
  Attempts& attempts = get_attempts();
  if (!move_->outcome) {
    wake_time_ = std::min(wake_time_, now + ServerState::kMinSilence);
    state_.monitor.request_probe(*server);
    // The server is in `excluded_servers`, so the caller starts a move to the other one.
    if (server->is_silent(now) && choose_other_server(now)) move_.reset();
    return {};
  }
  const std::shared_ptr<Move> move = std::exchange(move_, nullptr);
  if (const Status& outcome = *move->outcome; !outcome) {
    attempts.failure_message = fmt::format("{}: {}", server->address, outcome.error().message);
    // One server can be behind the creation of the user.
    attempts.has_refused_login |= outcome.error().code == ErrorCode::kInvalidAuthorization;
    is_login_revoked_ = attempts.has_refused_login && !choose_other_server(now);
    review_interval_ = std::min(2 * review_interval_, kMaxReviewInterval);
    review_time_ = now + review_interval_;
    return {};
  }
  if (port_ == Port::kWrite && !move->link->report.is_primary()) return {};
  static auto& move_count = get_counter("fenceline_proxy_moves_total", "Sessions that have moved");
  move_count.Increment();
  if (relay_.has_active_request())
    get_resend_counter(holds_refusal_ ? "refused" : "silent").Increment();
  if (link_) drop_link();
  review_interval_ = kMinReviewInterval;
  review_time_ = now + review_interval_;
  return attach_link(std::move(move->link));
}

Status ClientSession::check_failover_deadline(TimePoint now) {
  Attempts& attempts = get_attempts();
  if (!attempts.failover_deadline)
    attempts.failover_deadline = now + state_.options.failover_timeout;
  wake_time_ = std::min(wake_time_, now + kServerRetryInterval);
  if (now < *attempts.failover_deadline) return {};
  auto error = make_no_server_error(state_.servers, port_);
  if (!attempts.failure_message.empty())
    error.error().detail += fmt::format(" Last attempt: {}.", attempts.failure_message);
  return error;
}

Status ClientSession::find_first_server(TimePoint now) {
  Attempts& attempts = get_attempts();
  if (is_login_revoked_) {
    return make_error(ErrorCode::kAdminShutdown,
                      "the session has lost its server, and cannot continue at {}; reconnect",
                      attempts.failure_message);
  }
  RETURN_IF_ERROR(check_failover_deadline(now));
  if (move_) return {};
  if (attempts.retry_time && now >= *attempts.retry_time) {
    attempts.retry_time.reset();
    attempts.excluded_servers.clear();
  }
  if (const ServerPointer server = choose_other_server(now)) {
    attempts.retry_time.reset();
    start_move(server, now + kServerLoginTimeout);
  } else if (!attempts.retry_time) {
    attempts.retry_time = now + kServerRetryInterval;
  }
  return {};
}

Status ClientSession::review_server(TimePoint now) {
  const ServerState& current = *link_->get_server();
  if (!move_ && can_move()) {
    if (!current.is_usable(port_, now)) {
      if (const ServerPointer server = choose_other_server(now)) {
        start_move(server, now + kServerLoginTimeout);
      } else if (port_ == Port::kWrite && current.is_silent(now)) {
        // A write that is sent to a failed primary has an unknown outcome.
        holds_request_ = true;
        return check_failover_deadline(now);
      }
    } else if (port_ == Port::kRead && now >= review_time_) {
      review_time_ = now + review_interval_;
      if (const ServerPointer server = state_.servers.find_better_server(current, now))
        start_move(server, now + kOptionalMoveTimeout);
    }
  }
  holds_request_ = move_ != nullptr;
  return {};
}

Status ClientSession::watch_active_request(TimePoint now) {
  if (!relay_.is_awaiting_reply()) return {};
  Attempts& attempts = get_attempts();
  const ServerState& current = *link_->get_server();
  const Duration elapsed_time = now - attempts.start_time;
  wake_time_ = std::min(
      wake_time_,
      now + std::clamp(elapsed_time / 4, ServerMonitor::kMinProbeInterval, kMaxWatchInterval));
  if (elapsed_time < ServerMonitor::kMinProbeInterval) return {};
  if (port_ == Port::kWrite) {
    if (!state_.servers.is_replaced(current, now)) return {};
    waiter_->wake();
    return handle_lost_link("it does not answer, and another server is the primary");
  }
  if (move_ || !can_resend()) return {};
  if (elapsed_time < kMaxWatchInterval) state_.monitor.request_probe(current);
  if (!current.is_silent(now)) return {};
  const ServerPointer server = choose_other_server(now);
  if (server && state_.budget.try_take_resend(now)) start_move(server, now + kServerLoginTimeout);
  return {};
}

bool ClientSession::can_resend() const {
  return can_move() && (port_ == Port::kWrite || attempts_.value().resend_count < kMaxResendCount);
}

ServerPointer ClientSession::choose_other_server(TimePoint now) {
  return state_.servers.choose_server(port_, get_attempts().excluded_servers, now);
}

void ClientSession::start_move(const ServerPointer& server, Deadline deadline) {
  get_attempts().excluded_servers.push_back(server);
  std::string messages = encode_startup_message(startup_, port_, relay_.get_login_token());
  pgwire::append_frame(messages, pgwire::kSessionRestorationType, relay_.encode_restoration());
  move_ = std::make_shared<Move>(std::make_unique<ServerLink>(server), deadline);
  spawn_task(state_.executor, Move::run(move_, state_, std::move(messages), waiter_));
  wake_time_ = std::min(wake_time_, make_deadline(ServerState::kMinSilence));
}

Status ClientSession::attach_link(std::unique_ptr<ServerLink> link) {
  link_ = std::move(link);
  link_->get_connection().set_waiter(waiter_);
  // It may have woken only its former waiter.
  waiter_->wake();
  RETURN_IF_ERROR(relay_.attach_server(std::exchange(link_->report, {})));
  relay_.server_input = std::exchange(link_->input, {});
  for (const std::string& body : std::exchange(link_->parameters, {}))
    relay_.forward_parameter(body);
  if (const auto directory = relay_.take_directory())
    state_.monitor.apply_directory(*directory, link_->is_loopback());
  return {};
}

void ClientSession::drop_link() {
  if (relay_.has_active_request()) {
    Attempts& attempts = get_attempts();
    ++attempts.resend_count;
    attempts.excluded_servers.push_back(link_->get_server());
  }
  state_.monitor.request_probe(*link_->get_server());
  relay_.detach_server();
  holds_refusal_ = false;
  link_.reset();
}

void ClientSession::handle_refusal(bool is_stop) {
  Attempts& attempts = get_attempts();
  if (!(is_stop ? can_move() : can_resend())) return;
  if (port_ == Port::kRead && !is_stop) {
    // Otherwise the client receives the server's error.
    const TimePoint now = Clock::now();
    attempts.excluded_servers.push_back(link_->get_server());
    holds_refusal_ = move_ || (choose_other_server(now) && state_.budget.try_take_resend(now));
    return;
  }
  get_resend_counter("refused").Increment();
  drop_link();
}

void ClientSession::move_refused_request(TimePoint now) {
  if (const ServerPointer server = can_move() ? choose_other_server(now) : nullptr) {
    start_move(server, now + kServerLoginTimeout);
  } else {
    holds_refusal_ = false;
    waiter_->wake();
  }
}

Status ClientSession::handle_lost_link(std::string_view cause) {
  const bool has_request = relay_.has_active_request();
  if (has_request) get_attempts();
  if (has_request ? can_resend() : can_move()) {
    if (has_request) get_resend_counter("lost").Increment();
    drop_link();
    return {};
  }
  const NetworkAddress& address = link_->get_server()->address;
  if (relay_.may_have_committed()) {
    return make_error(ErrorCode::kCommitOutcomeUnknown,
                      "the proxy lost server {} during a request, which may have committed: {}",
                      address, cause);
  }
  return make_error(
      ErrorCode::kConnectionFailure,
      "the proxy lost server {}, and the session cannot move: {}; reconnect and retry", address,
      cause);
}

Task<> ClientSession::cancel_request() {
  if (!relay_.has_active_request() && !relay_.has_waiting_request()) return ignore_cancel_request();
  get_attempts().is_canceled = true;
  waiter_->wake();
  if (!relay_.has_active_request()) return ignore_cancel_request();
  relay_.prevent_move();
  return send_cancel_request(state_, link_->get_server(), link_->cancel_key);
}

}  // namespace fenceline::proxy
