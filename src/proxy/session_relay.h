#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "common/result.h"
#include "pgwire/proxy_messages.pb.h"
#include "proxy/port.h"

/// A *request* is a client's messages up to the one that ReadyForQuery answers.
///
/// Invariant: while `can_move`, the stored state and request are all that the client has seen or
/// caused, so another server that receives both gives an answer that the first could have given.
///
/// Race: a server that refuses one request could still run the next one, and a repetition of both
/// would apply that twice. So a server receives the next request only after its ReadyForQuery.
///
/// Race: a migration can commit between a Describe and its repetition. So a server receives Execute
/// or Query only after it has repeated all replies that the client has.
namespace fenceline::proxy {

/// Passes the messages of one authenticated client to a succession of servers. Performs no I/O, and
/// reads no clock. After an error, only `append_final_error` may be called.
class SessionRelay {
 public:
  /// The caller reads no more into a buffer of this size, or whose consumer has one.
  static constexpr std::size_t kBufferSize = 128 << 10;
  /// A longer request is not repeated.
  static constexpr std::size_t kMaxStoredRequestSize = 1 << 20;
  /// A longer reply reaches the client in parts, and is then not repeated.
  static constexpr std::size_t kMaxHeldReplySize = 64 << 10;

  enum class Event : std::uint8_t {
    kNone,
    /// The client has sent Terminate, or the server a fatal error.
    kEnd,
    /// The request has changed nothing, and an error follows. See `pgwire::kRefusalType`.
    kRefusal,
    /// The same from a server that stops.
    kStop,
  };

  explicit SessionRelay(Port port) : port_(port) {}

  /// Begins a server connection, whose login has ended with `report`.
  [[nodiscard]] Status attach_server(proto::SessionReport report);
  /// Passes a ParameterStatus of that login to the client, unless it already has the value.
  void forward_parameter(std::string_view body);
  /// Ends it, and returns the request to `client_input`. Requires `can_move`.
  void detach_server();
  /// What the next server needs.
  const std::string& get_login_token() const { return login_token_; }
  std::string encode_restoration() const;
  std::optional<proto::ServerDirectory> take_directory() { return std::exchange(directory_, {}); }

  /// Consumes a part of `client_input`. Without `may_begin_request`, it stops before a request.
  /// Errors: kProtocolViolation; kProgramLimitExceeded.
  [[nodiscard]] Result<Event> forward_client_input(bool may_begin_request);
  /// Consumes `server_input` up to the next event. Errors: kProtocolViolation;
  /// kSerializationFailure if a repeated request has another description than the client received.
  [[nodiscard]] Result<Event> forward_server_input();
  /// Appends nothing if the client has received a part of a message.
  void append_final_error(const Error& error);

  /// Whether `client_input` starts with a request that no server has.
  bool has_waiting_request() const;
  bool has_active_request() const { return request_.is_active; }
  bool is_awaiting_reply() const {
    return request_.terminator != 0 || request_.lacks_reply || has_unmatched_reply();
  }
  /// Increases at the end of each request.
  std::uint64_t get_request_number() const { return request_number_; }
  bool is_in_transaction() const { return transaction_status_ != 'I'; }
  /// Whether the active request can have changed data, as far as the proxy knows.
  bool may_have_committed() const { return port_ == Port::kWrite && request_.may_commit; }
  bool can_move() const { return can_move_ && !may_have_committed(); }
  /// Lasts until the next ReadyForQuery.
  void prevent_move();
  /// Frees the large buffers that are empty.
  void release_buffers();

  std::string client_input;
  std::string client_output;
  std::string server_input;
  std::string server_output;

 private:
  /// What one server has received and answered of the active request.
  struct Request {
    bool is_active = false;
    /// The type of the message that has completed it, or 0.
    char terminator = 0;
    bool has_flush = false;
    bool has_added_flush = false;
    bool is_extended = false;
    /// After an error in the extended protocol, a server skips all messages up to Sync.
    bool needs_sync = false;
    bool may_commit = false;
    bool lacks_reply = false;
    /// The CopyInResponse messages minus the CopyDone and CopyFail messages.
    std::int64_t open_copy_count = 0;
    /// Whether `held_reply_` has more than descriptions and acknowledgements.
    bool has_result = false;
    /// How much of `delivered_reply_` this server has sent.
    std::size_t matched_size = 0;
  };

  bool has_unmatched_reply() const { return request_.matched_size < delivered_reply_.size(); }
  /// Sends one Flush, because a server can defer BindComplete until the next message.
  void request_pending_replies();
  void begin_client_message(char type);
  Result<Event> handle_server_message(char type, std::string_view message);
  /// Returns whether the value has changed.
  bool record_parameter(std::string_view body);
  Status apply_report(proto::SessionReport& report);
  /// Passes `held_reply_` to the client, except what a previous server has already sent.
  Status deliver_reply();
  /// The same before something that a repetition cannot follow.
  Status deliver_all_reply();
  Status end_request(std::string_view message);

  const Port port_;
  std::string login_token_;
  std::optional<proto::ServerDirectory> directory_;
  std::map<std::string, std::string> state_;
  std::size_t state_size_ = 0;
  /// The hash of the last ParameterStatus, by that of its name.
  absl::flat_hash_map<std::size_t, std::size_t> parameter_hashes_;
  std::uint64_t lsn_ = 0;
  char transaction_status_ = 'I';
  bool can_move_ = false;
  /// Of the report that awaits its ReadyForQuery.
  bool is_reported_movable_ = false;
  std::optional<std::uint64_t> reported_message_count_;
  std::uint64_t message_count_ = 0;
  std::uint64_t request_number_ = 0;

  Request request_;
  /// Empty unless `can_move_`.
  std::string stored_request_;
  /// The descriptions and acknowledgements that the client has received while `can_move_`.
  std::string delivered_reply_;
  std::string held_reply_;
  /// The rest of a message that passes in parts.
  std::size_t unread_client_size_ = 0;
  std::size_t unread_server_size_ = 0;
  bool discards_client_message_ = false;
};

}  // namespace fenceline::proxy
