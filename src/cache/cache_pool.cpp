#include "cache/cache_pool.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "cache/peer_messages.pb.h"
#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/event.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// An owner that is silent for this long is sent a probe, which it answers without the store.
constexpr Duration kProbeDelay = 40ms;
constexpr Duration kRecoveryProbeInterval = 1s;
constexpr std::uint64_t kProbeRequestId = 0;

/// A reply is the request ID, an outcome byte, and the extent or an error message.
enum class Outcome : char { kBytes = 'B', kThrottled = 'T', kFailed = 'F' };
constexpr std::size_t kReplyHeaderSize = sizeof(std::uint64_t) + 1;

void send_reply(Channel& channel, std::uint64_t request_id, Outcome outcome,
                std::string_view body) {
  std::string header;
  append_big_endian(header, request_id);
  channel.send_message(header + std::to_underlying(outcome), body);
}

Task<> answer_request(std::shared_ptr<Channel> channel, std::uint64_t request_id,
                      Task<Result<SharedBytes>> read) {
  const Result<SharedBytes> bytes = co_await std::move(read);
  if (bytes) co_return send_reply(*channel, request_id, Outcome::kBytes, bytes->get_view());
  const bool is_throttled = bytes.error().code == ErrorCode::kThrottled;
  send_reply(*channel, request_id, is_throttled ? Outcome::kThrottled : Outcome::kFailed,
             bytes.error().message);
}

/// No reference holds the checksum of a slice, so its owner computes one.
Task<Result<SharedBytes>> append_slice_checksum(Task<Result<SharedBytes>> read) {
  CO_ASSIGN_OR_RETURN(const SharedBytes slice, co_await std::move(read));
  std::string body(slice.get_view());
  append_big_endian(body, compute_checksum(slice.get_view()).value);
  co_return SharedBytes(std::move(body));
}

/// Returns the extent or the slice in `body`, or nothing if it does not match its checksum.
std::optional<SharedBytes> verify_reply(const Extent& extent, bool is_slice,
                                        const SharedBytes& body) {
  if (!is_slice) return verify_extent(extent, body.get_view()) ? std::optional(body) : std::nullopt;
  if (body.size() < sizeof(std::uint64_t)) return std::nullopt;
  SharedBytes slice = body.slice(0, body.size() - sizeof(std::uint64_t));
  const auto checksum = load_big_endian<std::uint64_t>(body.get_view().substr(slice.size()).data());
  if (compute_checksum(slice.get_view()).value != checksum) return std::nullopt;
  return slice;
}

/// The SplitMix64 finalizer. Every server must compute the same score.
std::uint64_t compute_score(std::uint64_t member_hash, Placement placement) {
  std::uint64_t score = member_hash ^ placement.value;
  score = (score ^ (score >> 30)) * 0xbf58476d1ce4e5b9;
  score = (score ^ (score >> 27)) * 0x94d049bb133111eb;
  return score ^ (score >> 31);
}

}  // namespace

/// The connection to one other member.
class CachePool::Peer : public std::enable_shared_from_this<Peer> {
 public:
  /// Nothing if the peer gave no usable answer.
  using Reply = std::optional<Result<SharedBytes>>;

  Peer(ChannelNetwork& network, NetworkAddress address, const CachePoolOptions& options)
      : network_(network), address_(std::move(address)), options_(options) {}
  ~Peer() {
    if (channel_) channel_->close();
  }

  /// Probes a bypassed peer in the background, so that no read waits to find out that it is back.
  bool check_availability(TimePoint now) {
    if (!is_bypassed_) return true;
    if (now >= next_probe_time_.load()) {
      next_probe_time_ = now + kRecoveryProbeInterval;
      send_probe();
    }
    return false;
  }

  Task<Reply> read_extent(const Extent& extent, RequestClass request_class,
                          std::string_view slice_request) {
    const AsyncValue<Reply> pending;
    const std::uint64_t request_id = queue_request(extent, request_class, slice_request, pending);
    // The query's other reads start first, and those for this owner join the batch.
    co_await yield_executor();
    send_batch();
    const Deadline deadline = make_deadline(options_.owner_timeout);
    std::optional<Reply> reply = co_await pending.wait_until(make_deadline(kProbeDelay));
    // The owner may be waiting for the store, and reading the store here too would not be faster.
    while (!reply && Clock::now() < deadline) {
      const TimePoint probe_time = Clock::now();
      // Any reply shows that the owner is alive, and the waiting reads share one probe.
      const TimePoint silence_start = probe_time - kProbeDelay;
      if (last_reply_time_.load() < silence_start && last_probe_time_.load() < silence_start) {
        last_probe_time_ = probe_time;
        send_probe();
      }
      reply = co_await pending.wait_until(probe_time + options_.probe_timeout);
      if (!reply && last_reply_time_.load() < silence_start - kProbeDelay) {
        start_bypass();
        break;
      }
    }
    if (!reply) {
      const std::scoped_lock lock(mutex_);
      pending_.erase(request_id);
      co_return std::nullopt;
    }
    if (!*reply || !**reply) co_return *std::move(reply);
    const std::optional<SharedBytes> bytes = verify_reply(extent, !slice_request.empty(), ***reply);
    if (bytes) co_return *bytes;
    start_bypass();
    co_return std::nullopt;
  }

 private:
  void start_bypass() {
    static auto& bypass_count = get_counter("fenceline_cache_bypasses_total",
                                            "Times that a cache owner was found unusable");
    next_probe_time_ = make_deadline(kRecoveryProbeInterval);
    if (!is_bypassed_.exchange(true)) bypass_count.Increment();
  }

  /// The caller holds `mutex_`.
  void send_message(const proto::RequestBatch& batch) {
    if (!channel_) channel_ = network_.connect(address_, PeerService::kCache, make_handlers());
    channel_->send_message(batch.SerializeAsString());
  }

  void send_batch() {
    static auto& batch_count =
        get_counter("fenceline_cache_request_batches_total", "Messages sent to cache owners");
    const std::scoped_lock lock(mutex_);
    if (batch_.requests().empty()) return;
    send_message(batch_);
    batch_.Clear();
    batch_count.Increment();
  }

  std::uint64_t queue_request(const Extent& extent, RequestClass request_class,
                              std::string_view slice_request, const AsyncValue<Reply>& reply) {
    const std::scoped_lock lock(mutex_);
    proto::ExtentRequest& request = *batch_.add_requests();
    encode_reference({extent.object, extent.size, extent.checksum}, *request.mutable_extent());
    request.set_offset(extent.offset);
    request.set_slice_request(slice_request);
    request.set_request_class(std::to_underlying(request_class));
    request.set_request_id(++last_request_id_);
    pending_.emplace(request.request_id(), reply);
    return request.request_id();
  }

  void send_probe() {
    const std::scoped_lock lock(mutex_);
    send_message(proto::RequestBatch());
  }

  ChannelHandlers make_handlers() {
    return {[weak = weak_from_this()](std::string_view message) {
              if (const auto self = weak.lock()) self->handle_reply(message);
            },
            [weak = weak_from_this()] {
              if (const auto self = weak.lock()) self->handle_close();
            }};
  }

  void handle_reply(std::string_view message) {
    if (message.size() < kReplyHeaderSize) return;
    last_reply_time_ = Clock::now();
    const auto request_id = load_big_endian<std::uint64_t>(message.data());
    if (request_id == kProbeRequestId) is_bypassed_ = false;
    std::unique_lock lock(mutex_);
    const auto node = pending_.extract(request_id);
    lock.unlock();
    if (node.empty()) return;
    const std::string_view body = message.substr(kReplyHeaderSize);
    switch (static_cast<Outcome>(message[kReplyHeaderSize - 1])) {
      case Outcome::kBytes:
        node.mapped().set(SharedBytes(std::string(body)));
        break;
      case Outcome::kThrottled:
        node.mapped().set(make_error(ErrorCode::kThrottled, "cache owner {}: {}", address_, body));
        break;
      default:
        node.mapped().set(std::nullopt);
    }
  }

  void handle_close() {
    start_bypass();
    const std::scoped_lock lock(mutex_);
    channel_ = nullptr;
    batch_.Clear();
    for (const auto& [request_id, reply] : std::exchange(pending_, {})) reply.set(std::nullopt);
  }

  ChannelNetwork& network_;
  NetworkAddress address_;
  CachePoolOptions options_;
  std::atomic<bool> is_bypassed_ = false;
  std::atomic<TimePoint> next_probe_time_;
  std::atomic<TimePoint> last_probe_time_;
  std::atomic<TimePoint> last_reply_time_;
  std::mutex mutex_;
  std::shared_ptr<Channel> channel_;
  /// The requests that are not sent yet.
  proto::RequestBatch batch_;
  std::uint64_t last_request_id_ = kProbeRequestId;
  absl::flat_hash_map<std::uint64_t, AsyncValue<Reply>> pending_;
};

void CachePool::serve_peers(ReadLocally read_locally, ReadSliceLocally read_slice) {
  const auto handle_request = [=, this](const std::shared_ptr<Channel>& channel,
                                        proto::ExtentRequest& request) {
    const Result<ObjectReference> reference = decode_reference(request.extent());
    std::string& slice_request = *request.mutable_slice_request();
    if (!reference || (!slice_request.empty() && !read_slice)) return channel->close();
    const Extent extent{reference->id, request.offset(), reference->size, reference->checksum};
    const RequestOptions options{std::clamp(static_cast<RequestClass>(request.request_class()),
                                            RequestClass::kMetadata, RequestClass::kCollection),
                                 make_deadline(options_.owner_timeout)};
    spawn_task(
        channel->get_executor(),
        answer_request(channel, request.request_id(),
                       slice_request.empty() ? read_locally(extent, options)
                                             : append_slice_checksum(read_slice(
                                                   extent, std::move(slice_request), options))));
  };
  const auto handle_batch = [=](const std::shared_ptr<Channel>& channel, std::string_view message) {
    proto::RequestBatch batch;
    if (!batch.ParseFromString(message)) return channel->close();
    if (batch.requests().empty()) send_reply(*channel, kProbeRequestId, Outcome::kBytes, "");
    for (proto::ExtentRequest& request : *batch.mutable_requests())
      handle_request(channel, request);
  };
  network_.add_service(PeerService::kCache, [=](const std::shared_ptr<Channel>& channel) {
    return ChannelHandlers{std::bind_front(handle_batch, channel), [] {}};
  });
}

void CachePool::set_members(const std::vector<NetworkAddress>& members,
                            const NetworkAddress& own_address) {
  const std::scoped_lock lock(mutex_);
  std::vector<Member> updated;
  for (const NetworkAddress& address : members) {
    const std::uint64_t hash = compute_checksum(format_as(address)).value;
    if (const auto known = std::ranges::find(members_, hash, &Member::hash);
        known != members_.end()) {
      updated.push_back(*known);
    } else {
      updated.push_back({hash, address == own_address
                                   ? nullptr
                                   : std::make_shared<Peer>(network_, address, options_)});
    }
  }
  members_ = std::move(updated);
}

std::shared_ptr<CachePool::Peer> CachePool::find_owner(Placement placement) const {
  const TimePoint now = Clock::now();
  const std::scoped_lock lock(mutex_);
  const Member* owner = nullptr;
  std::uint64_t best_score = 0;
  for (const Member& member : members_) {
    const std::uint64_t score = compute_score(member.hash, placement);
    if (score < best_score || (member.peer && !member.peer->check_availability(now))) continue;
    owner = &member;
    best_score = score;
  }
  return owner == nullptr ? nullptr : owner->peer;
}

Task<std::optional<Result<SharedBytes>>> CachePool::read_from_owner(
    Extent extent, Placement placement, RequestClass request_class,
    std::string_view slice_request) {
  const std::shared_ptr<Peer> owner = find_owner(placement);
  if (!owner) co_return std::nullopt;
  co_return co_await owner->read_extent(extent, request_class, slice_request);
}

}  // namespace fenceline
