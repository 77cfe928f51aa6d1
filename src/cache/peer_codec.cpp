#include "cache/peer_codec.h"

#include <algorithm>
#include <limits>

#include "common/assertion.h"
#include "common/byte_order.h"

namespace fenceline {
namespace {

using Microseconds = std::chrono::microseconds;

constexpr std::uint8_t kStalledFlag = 0x80;
constexpr std::uint8_t kLoadingFlag = 0x20;
/// About 35 years, so that no difference of two send times overflows.
constexpr std::int64_t kMaxSendTimeUs = std::int64_t{1} << 50;

template <std::size_t kSize>
class HeaderWriter {
 public:
  void append_field(std::integral auto value) {
    FENCELINE_ASSERT(size_ + sizeof(value) <= kSize);
    store_big_endian(bytes_.data() + size_, value);
    size_ += sizeof(value);
  }
  void append_count(std::uint64_t count) {
    append_field(static_cast<std::uint32_t>(
        std::min<std::uint64_t>(count, std::numeric_limits<std::uint32_t>::max())));
  }
  void append_duration(Duration duration) {
    append_count(std::chrono::floor<Microseconds>(std::max(duration, Duration())).count());
  }
  std::array<char, kSize> get_bytes() const {
    FENCELINE_ASSERT(size_ == kSize);
    return bytes_;
  }

 private:
  std::array<char, kSize> bytes_{};
  std::size_t size_ = 0;
};

/// The caller has checked the size of `input`.
template <std::integral T>
T take_field(std::string_view& input) {
  const T value = load_big_endian<T>(input.data());
  input.remove_prefix(sizeof(T));
  return value;
}

}  // namespace

std::array<char, kRequestHeaderSize> encode_request_header(const RequestHeader& header) {
  HeaderWriter<kRequestHeaderSize> writer;
  writer.append_field(header.id);
  writer.append_field(std::to_underlying(header.kind));
  writer.append_field(std::to_underlying(header.request_class));
  writer.append_field(header.spare_attempt_count);
  writer.append_field(header.user.value);
  writer.append_duration(header.remaining_time);
  writer.append_field(
      std::int64_t{std::chrono::floor<Microseconds>(header.send_time.time_since_epoch()).count()});
  return writer.get_bytes();
}

std::optional<RequestHeader> decode_request_header(std::string_view message) {
  if (message.size() < kRequestHeaderSize) return std::nullopt;
  RequestHeader header;
  header.id = take_field<std::uint64_t>(message);
  header.kind = PeerRequestKind{take_field<char>(message)};
  header.request_class = std::clamp(RequestClass{take_field<std::uint8_t>(message)},
                                    RequestClass::kMetadata, RequestClass::kCollection);
  header.spare_attempt_count = take_field<std::uint8_t>(message);
  header.user = UserId{take_field<std::uint32_t>(message)};
  header.remaining_time = Microseconds(take_field<std::uint32_t>(message));
  header.send_time = TimePoint(
      Microseconds(std::clamp<std::int64_t>(take_field<std::int64_t>(message), 0, kMaxSendTimeUs)));
  return header;
}

std::array<char, kReplyHeaderSize> encode_reply_header(const ReplyHeader& header) {
  HeaderWriter<kReplyHeaderSize> writer;
  writer.append_field(header.id);
  writer.append_field(static_cast<std::uint8_t>(std::to_underlying(header.outcome) |
                                                (header.is_stalled ? kStalledFlag : 0) |
                                                (header.is_loading ? kLoadingFlag : 0)));
  for (const Duration wait : header.costs.waits) writer.append_duration(wait);
  writer.append_count(header.costs.store_request_count);
  writer.append_field(header.checksum.value);
  return writer.get_bytes();
}

std::optional<ReplyHeader> decode_reply_header(std::string_view message) {
  if (message.size() < kReplyHeaderSize) return std::nullopt;
  ReplyHeader header;
  header.id = take_field<std::uint64_t>(message);
  const auto flags = take_field<std::uint8_t>(message);
  header.outcome = static_cast<PeerOutcome>(flags & ~(kStalledFlag | kLoadingFlag));
  if (header.outcome != PeerOutcome::kResult && header.outcome != PeerOutcome::kThrottled)
    header.outcome = PeerOutcome::kFailed;
  header.is_stalled = (flags & kStalledFlag) != 0;
  header.is_loading = (flags & kLoadingFlag) != 0;
  for (Duration& wait : header.costs.waits) wait = Microseconds(take_field<std::uint32_t>(message));
  header.costs.store_request_count = take_field<std::uint32_t>(message);
  header.checksum = Checksum{take_field<std::uint64_t>(message)};
  return header;
}

}  // namespace fenceline
