#include "proxy/session_relay.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "common/assertion.h"
#include "pgwire/backend_messages.h"
#include "pgwire/proxy_protocol.h"

namespace fenceline::proxy {
namespace {

constexpr std::size_t kHeaderSize = 5;
/// An estimate of the memory of an empty entry.
constexpr std::size_t kStateEntrySize = 96;
constexpr std::size_t kIdleBufferSize = 4 << 10;

/// `input` starts with a header.
Result<std::size_t> read_message_size(std::string_view input, std::size_t max_size) {
  RETURN_IF_ERROR(pgwire::find_frame(input, true, max_size));
  return std::size_t{1} + load_big_endian<std::uint32_t>(input.data() + 1);
}

/// Whether the proxy reads the body, and so needs the whole message.
bool is_interpreted(char type) {
  return type == 'E' || type == pgwire::kSessionReportType || type == pgwire::kRefusalType ||
         type == 'Z';
}

/// Whether the client's message runs a statement.
bool is_execution(char type) { return type == 'Q' || type == 'E'; }

std::unexpected<Error> make_server_message_error(char type) {
  return make_error(ErrorCode::kProtocolViolation, "the server sent an invalid message of type {}",
                    int{type});
}

std::unexpected<Error> make_changed_description_error() {
  return make_error(ErrorCode::kSerializationFailure,
                    "the session has moved to a server that describes the statement differently; "
                    "reconnect and retry");
}

}  // namespace

Status SessionRelay::attach_server(proto::SessionReport report) {
  state_.clear();
  state_size_ = 0;
  message_count_ = 0;
  can_move_ = report.can_move();
  return apply_report(report);
}

bool SessionRelay::record_parameter(std::string_view body) {
  const std::size_t hash = absl::HashOf(body);
  return std::exchange(parameter_hashes_[absl::HashOf(body.substr(0, body.find('\0')))], hash) !=
         hash;
}

void SessionRelay::forward_parameter(std::string_view body) {
  if (record_parameter(body)) pgwire::append_frame(client_output, 'S', body);
}

void SessionRelay::detach_server() {
  FENCELINE_ASSERT(can_move());
  if (!discards_client_message_) unread_client_size_ = 0;
  client_input.insert(0, stored_request_);
  for (std::string* buffer : {&stored_request_, &held_reply_, &server_input, &server_output})
    buffer->clear();
  request_ = {};
  reported_message_count_.reset();
}

std::string SessionRelay::encode_restoration() const {
  proto::SessionRestoration message;
  message.set_lsn(lsn_);
  for (const auto& [key, value] : state_) {
    proto::StateEntry& entry = *message.add_entries();
    entry.set_key(key);
    entry.set_value(value);
  }
  return message.SerializeAsString();
}

Status SessionRelay::apply_report(proto::SessionReport& report) {
  lsn_ = std::max(lsn_, report.lsn());
  if (report.has_login_token()) login_token_ = report.login_token();
  if (report.has_directory()) directory_ = std::move(*report.mutable_directory());
  for (proto::StateEntry& change : *report.mutable_changes()) {
    auto [entry, is_new] = state_.try_emplace(change.key());
    if (!is_new) state_size_ -= kStateEntrySize + entry->first.size() + entry->second.size();
    if (change.has_value()) {
      entry->second = std::move(*change.mutable_value());
      state_size_ += kStateEntrySize + entry->first.size() + entry->second.size();
    } else {
      state_.erase(entry);
    }
  }
  if (state_size_ <= pgwire::kMaxSessionStateSize) return {};
  return make_error(ErrorCode::kProtocolViolation, "the state of the session exceeds {} bytes",
                    pgwire::kMaxSessionStateSize);
}

bool SessionRelay::has_waiting_request() const {
  return !request_.is_active && unread_client_size_ == 0 && client_input.size() >= kHeaderSize &&
         client_input[0] != 'X' && pgwire::is_counted_message(client_input[0]);
}

void SessionRelay::prevent_move() {
  can_move_ = false;
  stored_request_.clear();
}

Result<SessionRelay::Event> SessionRelay::forward_client_input(bool may_begin_request) {
  std::string_view input = client_input;
  while (!input.empty() && server_output.size() < kBufferSize) {
    if (unread_client_size_ == 0) {
      const bool is_complete = request_.terminator != 0 && request_.open_copy_count <= 0;
      if (is_complete || input.size() < kHeaderSize) break;
      const char type = input[0];
      ASSIGN_OR_RETURN(const std::size_t size, read_message_size(input, pgwire::kMaxMessageSize));
      if (type == 'X') return Event::kEnd;
      if (is_execution(type) && has_unmatched_reply()) {
        request_pending_replies();
        break;
      }
      // The rest of a COPY that has failed, which a server would ignore.
      discards_client_message_ = !request_.is_active && !pgwire::is_counted_message(type);
      if (!discards_client_message_) {
        if (!request_.is_active && !may_begin_request) break;
        begin_client_message(type);
      }
      unread_client_size_ = size;
    }
    const std::string_view part = input.substr(0, unread_client_size_);
    input.remove_prefix(part.size());
    unread_client_size_ -= part.size();
    if (discards_client_message_) continue;
    server_output += part;
    if (stored_request_.size() + part.size() > kMaxStoredRequestSize) prevent_move();
    if (can_move_) stored_request_ += part;
  }
  client_input.erase(0, client_input.size() - input.size());
  return Event::kNone;
}

void SessionRelay::request_pending_replies() {
  if (std::exchange(request_.has_added_flush, true)) return;
  pgwire::append_frame(server_output, 'H', "");
  if (pgwire::is_counted_message('H')) ++message_count_;
}

void SessionRelay::begin_client_message(char type) {
  request_.is_active = request_.lacks_reply = true;
  request_.has_flush |= type == 'H';
  request_.is_extended |= std::string_view("PBDEC").contains(type);
  request_.may_commit |= is_execution(type);
  if (pgwire::is_counted_message(type)) ++message_count_;
  // A server ignores Sync during COPY, so the extended protocol needs another one after it.
  if (type == 'c' || type == 'f') {
    if (request_.open_copy_count-- > 0 && request_.terminator == 'S') request_.terminator = 0;
  } else if ((type == 'S' || ((type == 'Q' || type == 'F') && !request_.needs_sync)) &&
             request_.open_copy_count <= 0) {
    request_.terminator = type;
  }
}

Result<SessionRelay::Event> SessionRelay::forward_server_input() {
  std::string_view input = server_input;
  Event event = Event::kNone;
  while (!input.empty() && event == Event::kNone) {
    request_.lacks_reply = false;
    if (unread_server_size_ > 0) {
      const std::string_view part = input.substr(0, unread_server_size_);
      client_output += part;
      unread_server_size_ -= part.size();
      input.remove_prefix(part.size());
      continue;
    }
    if (input.size() < kHeaderSize) break;
    const char type = input[0];
    ASSIGN_OR_RETURN(
        const std::size_t size,
        read_message_size(input, is_interpreted(type) ? pgwire::kMaxSessionStateSize : INT32_MAX));
    if (size > kMaxHeldReplySize && !is_interpreted(type)) {
      RETURN_IF_ERROR(deliver_all_reply());
      unread_server_size_ = size;
      continue;
    }
    if (input.size() < size) break;
    ASSIGN_OR_RETURN(event, handle_server_message(type, input.substr(0, size)));
    input.remove_prefix(size);
  }
  server_input.erase(0, server_input.size() - input.size());
  // A client awaits no part of a complete request's reply before the end of that reply.
  const bool holds_reply = can_move_ && request_.terminator != 0 && !request_.has_flush &&
                           held_reply_.size() <= kMaxHeldReplySize;
  if (!holds_reply && event == Event::kNone) RETURN_IF_ERROR(deliver_reply());
  return event;
}

Result<SessionRelay::Event> SessionRelay::handle_server_message(char type,
                                                                std::string_view message) {
  const std::string_view body = message.substr(kHeaderSize);
  if (type == pgwire::kSessionReportType) {
    proto::SessionReport report;
    if (!report.ParseFromString(body)) return make_server_message_error(type);
    // The state is no longer the one with which the request began.
    prevent_move();
    is_reported_movable_ = report.can_move();
    reported_message_count_ = report.message_count();
    RETURN_IF_ERROR(apply_report(report));
    return Event::kNone;
  }
  if (type == pgwire::kRefusalType) {
    // Unless the caller detaches the server now, the error follows, and prevents a move.
    request_.may_commit = false;
    return body == pgwire::kStopRefusal ? Event::kStop : Event::kRefusal;
  }
  if (type == 'Z') {
    RETURN_IF_ERROR(end_request(message));
    return Event::kNone;
  }
  held_reply_ += message;
  request_.has_result |= !std::string_view("123tTn").contains(type);
  if (type == 'S') {
    record_parameter(body);
  } else if (type == 'G') {
    ++request_.open_copy_count;
    RETURN_IF_ERROR(deliver_all_reply());
  } else if (type == 'E') {
    const bool has_ignored_sync = std::exchange(request_.open_copy_count, 0) > 0;
    request_.needs_sync |= request_.is_extended;
    if (request_.terminator == 'S' ? has_ignored_sync : request_.needs_sync)
      request_.terminator = 0;
    RETURN_IF_ERROR(deliver_all_reply());
    if (body.starts_with("SFATAL")) return Event::kEnd;
  }
  return Event::kNone;
}

Status SessionRelay::deliver_reply() {
  if (held_reply_.empty()) return {};
  std::string_view reply = held_reply_;
  const std::string_view expected =
      std::string_view(delivered_reply_).substr(request_.matched_size, reply.size());
  if (!reply.starts_with(expected)) return make_changed_description_error();
  request_.matched_size += expected.size();
  reply.remove_prefix(expected.size());
  client_output += reply;
  const bool is_too_long = delivered_reply_.size() + reply.size() > kMaxHeldReplySize;
  // After Execute or Query, another server might send `reply` only once it has run the statement.
  if (request_.is_active && (request_.has_result || request_.may_commit || is_too_long))
    prevent_move();
  if (request_.is_active && can_move_) {
    delivered_reply_ += reply;
    request_.matched_size += reply.size();
  }
  request_.has_result = false;
  held_reply_.clear();
  return {};
}

Status SessionRelay::deliver_all_reply() {
  prevent_move();
  RETURN_IF_ERROR(deliver_reply());
  if (has_unmatched_reply()) return make_changed_description_error();
  return {};
}

Status SessionRelay::end_request(std::string_view message) {
  const std::optional<std::uint64_t> read_count = std::exchange(reported_message_count_, {});
  if (!read_count || message.size() != kHeaderSize + 1) return make_server_message_error('Z');
  RETURN_IF_ERROR(deliver_all_reply());
  client_output += message;
  transaction_status_ = message.back();
  delivered_reply_.clear();
  ++request_number_;
  // After an error, the server can have received the start of the next request.
  const bool has_further_messages = *read_count != message_count_;
  request_ = {.is_active = has_further_messages,
              .needs_sync = has_further_messages,
              .may_commit = has_further_messages,
              .lacks_reply = has_further_messages};
  can_move_ = is_reported_movable_ && !has_further_messages && unread_client_size_ == 0;
  return {};
}

void SessionRelay::append_final_error(const Error& error) {
  if (unread_server_size_ > 0) return;
  pgwire::append_error(client_output, error, true);
  // psycopg reports no SQLSTATE if the connection closes before ReadyForQuery.
  if (error.code == ErrorCode::kCommitOutcomeUnknown && request_.terminator != 0)
    pgwire::append_ready_for_query(client_output, 'I');
}

void SessionRelay::release_buffers() {
  for (std::string* buffer : {&client_input, &client_output, &server_input, &server_output,
                              &stored_request_, &delivered_reply_, &held_reply_}) {
    if (buffer->empty() && buffer->capacity() > kIdleBufferSize) buffer->shrink_to_fit();
  }
}

}  // namespace fenceline::proxy
