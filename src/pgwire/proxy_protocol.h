#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/byte_order.h"

/// What `fenceline proxy` and a server add to PostgreSQL's protocol. No client receives any of it.
/// A server trusts none of it: each authenticated client can send it too.
namespace fenceline::pgwire {

inline constexpr std::uint32_t kCancelRequestCode = 80877102;
inline constexpr std::uint32_t kTlsRequestCode = 80877103;
/// An initial message that needs no login, and that a connection can repeat.
inline constexpr std::uint32_t kStatusRequestCode = 80877200;

inline constexpr std::string_view kProxyParameterPrefix = "_pq_.fenceline_";
/// A start-up parameter that requests session reports. A session of `kReadPort` is read-only.
inline constexpr std::string_view kPortParameter = "_pq_.fenceline_port";
inline constexpr std::string_view kReadPort = "read";
inline constexpr std::string_view kWritePort = "write";
/// A start-up parameter that replaces the SCRAM exchange.
inline constexpr std::string_view kTokenParameter = "_pq_.fenceline_token";

/// Message types. See proxy_messages.proto.
inline constexpr char kServerStatusType = 'w';
inline constexpr char kSessionReportType = 'x';
inline constexpr char kSessionRestorationType = 'M';
/// Precedes an ErrorResponse if its request has committed nothing, and another server may succeed.
inline constexpr char kRefusalType = 'y';
/// Its body if the server stops. Otherwise that is empty.
inline constexpr std::string_view kStopRefusal = "stop";

/// Of a session report, and of a session's whole state.
inline constexpr std::size_t kMaxSessionStateSize = 8 << 20;

/// Whether `SessionReport::message_count` includes a client's message of `type`.
inline bool is_counted_message(char type) { return type != 'd' && type != 'c' && type != 'f'; }

/// `type` is 0 for an initial message.
inline void append_frame(std::string& output, char type, std::string_view body) {
  if (type != 0) output.push_back(type);
  append_big_endian(output, static_cast<std::uint32_t>(sizeof(std::uint32_t) + body.size()));
  output.append(body);
}

/// Appends an initial message that has only a `code`.
inline void append_initial_request(std::string& output, std::uint32_t code) {
  append_big_endian(output, static_cast<std::uint32_t>(2 * sizeof(code)));
  append_big_endian(output, code);
}

}  // namespace fenceline::pgwire
