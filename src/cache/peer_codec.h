#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "cache/peer_protocol.h"

/// The messages between the caches of two servers. Numbers are big-endian, and times are in
/// microseconds.
///
///   Probe         empty
///   Cancellation  ID (8)
///   Request       ID (8), kind (1), class (1), spare attempts (1), user (4), remaining time (4),
///                 send time (8), body
///   Reply         ID (8), outcome and flags (1), each wait (4), store requests (4), checksum of
///   the
///                 payload (8), payload
///
/// Invariant: each request gets one reply, also if it is canceled, so silence always means a fault.
/// A cancellation that arrives after the reply is ignored. IDs are never reused on a channel.
namespace fenceline {

/// That of the reply to a probe.
inline constexpr std::uint64_t kProbeRequestId = 0;
inline constexpr std::size_t kCancellationSize = 8;
inline constexpr std::size_t kRequestHeaderSize = 27;
inline constexpr std::size_t kReplyHeaderSize = 21 + 4 * kWaitReasonNames.size();

struct RequestHeader {
  friend bool operator==(const RequestHeader&, const RequestHeader&) = default;

  std::uint64_t id = 0;
  PeerRequestKind kind = PeerRequestKind::kExtent;
  RequestClass request_class = RequestClass::kLookup;
  std::uint8_t spare_attempt_count = 0;
  UserId user;
  /// From `send_time` on.
  Duration remaining_time{};
  /// On the sender's clock. See `QueueingDelayEstimator`.
  TimePoint send_time;
};

/// The payload is the result, or else an error message.
enum class PeerOutcome : char { kResult = 'R', kThrottled = 'T', kFailed = 'F' };

struct ReplyHeader {
  friend bool operator==(const ReplyHeader&, const ReplyHeader&) = default;

  std::uint64_t id = 0;
  PeerOutcome outcome = PeerOutcome::kResult;
  /// The sender's reads of its disk or of the store are stalled.
  bool is_stalled = false;
  /// The sender lacks much of its part of the residency plan.
  bool is_loading = false;
  ReadCosts costs;
  Checksum checksum;
};

/// A number that exceeds its field is clamped.
std::array<char, kRequestHeaderSize> encode_request_header(const RequestHeader& header);
std::array<char, kReplyHeaderSize> encode_reply_header(const ReplyHeader& header);

/// These two accept any bytes, and return nothing if `message` is too short. The first never
/// returns a class that bypasses the quota, and the second maps an unknown outcome to kFailed.
std::optional<RequestHeader> decode_request_header(std::string_view message);
std::optional<ReplyHeader> decode_reply_header(std::string_view message);

}  // namespace fenceline
