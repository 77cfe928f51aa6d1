#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "common/result.h"

/// Decodes the messages that a client sends. Views refer to the input. Every malformed message is
/// kProtocolViolation.
namespace fenceline::pgwire {

/// Applies until the client is authenticated.
inline constexpr std::size_t kMaxStartupMessageSize = 10'000;
inline constexpr std::size_t kMaxMessageSize = std::size_t{64} << 20;

struct Frame {
  /// 0 for the first message of a connection, which has no type byte.
  char type = 0;
  std::string_view body;
  /// The number of input bytes that the frame occupies.
  std::size_t size = 0;
};

/// Returns the frame at the start of `input`, or nothing if it is incomplete.
/// Errors: kProgramLimitExceeded as soon as the header announces more than `max_size` bytes.
[[nodiscard]] Result<std::optional<Frame>> find_frame(std::string_view input, bool has_type,
                                                      std::size_t max_size);

/// Identifies a connection to a cancel request.
struct CancelKey {
  std::int32_t process_id = 0;
  std::int32_t secret = 0;
};

struct TlsRequest {};
struct GssEncryptionRequest {};
/// See proxy_protocol.h.
struct StatusRequest {};
struct StartupMessage {
  std::uint16_t minor_version = 0;
  std::vector<std::pair<std::string, std::string>> parameters;
};
using InitialMessage =
    std::variant<TlsRequest, GssEncryptionRequest, CancelKey, StartupMessage, StatusRequest>;

[[nodiscard]] Result<InitialMessage> decode_initial_message(std::string_view body);

struct SaslInitialResponse {
  std::string_view mechanism;
  std::string_view data;
};

[[nodiscard]] Result<SaslInitialResponse> decode_sasl_initial_response(std::string_view body);

/// The body of Query and of CopyFail.
[[nodiscard]] Result<std::string_view> decode_text_message(std::string_view body);

struct ParseMessage {
  std::string_view statement_name;
  std::string_view sql;
  /// 0 leaves a type to be inferred.
  absl::InlinedVector<std::uint32_t, 8> parameter_oids;
};

[[nodiscard]] Result<ParseMessage> decode_parse(std::string_view body);

/// Says which parameters or columns are binary: no entry for none, one for all, or one for each.
struct FormatCodes {
  absl::InlinedVector<bool, 16> entries;

  bool is_binary(std::size_t index) const {
    return !entries.empty() && entries[entries.size() == 1 ? 0 : index];
  }
  bool covers(std::size_t count) const { return entries.size() <= 1 || entries.size() == count; }
};

struct BindMessage {
  std::string_view portal_name;
  std::string_view statement_name;
  FormatCodes parameter_formats;
  /// Nothing for NULL.
  absl::InlinedVector<std::optional<std::string_view>, 8> parameters;
  FormatCodes result_formats;
};

[[nodiscard]] Result<BindMessage> decode_bind(std::string_view body);

/// The body of Describe and of Close.
struct TargetMessage {
  bool is_portal = false;
  std::string_view name;
};

[[nodiscard]] Result<TargetMessage> decode_target(std::string_view body);

struct ExecuteMessage {
  std::string_view portal_name;
  /// 0 for all rows.
  std::size_t max_row_count = 0;
};

[[nodiscard]] Result<ExecuteMessage> decode_execute(std::string_view body);

}  // namespace fenceline::pgwire
