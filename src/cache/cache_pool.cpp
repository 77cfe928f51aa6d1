#include "cache/cache_pool.h"

#include <algorithm>
#include <array>

#include "cache/peer_messages.pb.h"
#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/event.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// An owner that is silent for this long is sent a probe, which it answers without the store.
constexpr Duration kProbeDelay = 40ms;
/// An owner that does not answer a probe in this time is bypassed.
constexpr Duration kProbeTimeout = 60ms;
constexpr Duration kBypassPeriod = 1s;
constexpr Duration kOwnerTimeout = 3s;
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

/// The SplitMix64 finalizer. Every server must compute the same score.
std::uint64_t compute_score(std::uint64_t member_hash, const Extent& extent) {
  std::uint64_t score = member_hash ^ extent.checksum.value;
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

  Peer(PeerNetwork& network, NetworkAddress address)
      : network_(network), address_(std::move(address)) {}
  ~Peer() {
    if (channel_) channel_->close();
  }

  bool is_bypassed(TimePoint now) const { return now < bypass_end_.load(); }

  Task<Reply> read_extent(const Extent& extent, RequestOptions options) {
    const AsyncValue<Reply> pending;
    const std::uint64_t request_id = send_request(extent, options.request_class, pending);
    const Deadline deadline = std::min(options.deadline, make_deadline(kOwnerTimeout));
    std::optional<Reply> reply = co_await pending.wait_until(make_deadline(kProbeDelay));
    // The owner may be waiting for the store, and reading the store here too would not be faster.
    while (!reply && Clock::now() < deadline) {
      const TimePoint probe_time = Clock::now();
      send_probe();
      reply = co_await pending.wait_until(probe_time + kProbeTimeout);
      if (!reply && last_reply_time_.load() < probe_time) {
        start_bypass();
        break;
      }
    }
    if (!reply) {
      const std::scoped_lock lock(mutex_);
      pending_.erase(request_id);
      co_return std::nullopt;
    }
    if (*reply && **reply && !verify_extent(extent, (**reply)->get_view())) {
      start_bypass();
      co_return std::nullopt;
    }
    co_return *std::move(reply);
  }

 private:
  void start_bypass() { bypass_end_ = make_deadline(kBypassPeriod); }

  std::uint64_t send_request(const Extent& extent, RequestClass request_class,
                             const AsyncValue<Reply>& reply) {
    proto::ExtentRequest request;
    encode_reference({extent.object, extent.size, extent.checksum}, *request.mutable_extent());
    request.set_offset(extent.offset);
    request.set_request_class(std::to_underlying(request_class));
    const std::scoped_lock lock(mutex_);
    request.set_request_id(++last_request_id_);
    pending_.emplace(request.request_id(), reply);
    if (!channel_) channel_ = network_.connect(address_, PeerService::kCache, make_handlers());
    channel_->send_message(request.SerializeAsString());
    return request.request_id();
  }

  void send_probe() {
    const std::scoped_lock lock(mutex_);
    if (channel_) channel_->send_message(proto::ExtentRequest().SerializeAsString());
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
    std::unique_lock lock(mutex_);
    const auto node = pending_.extract(load_big_endian<std::uint64_t>(message.data()));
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
    for (const auto& [request_id, reply] : std::exchange(pending_, {})) reply.set(std::nullopt);
  }

  PeerNetwork& network_;
  NetworkAddress address_;
  std::atomic<TimePoint> bypass_end_;
  std::atomic<TimePoint> last_reply_time_;
  std::mutex mutex_;
  std::shared_ptr<Channel> channel_;
  std::uint64_t last_request_id_ = kProbeRequestId;
  absl::flat_hash_map<std::uint64_t, AsyncValue<Reply>> pending_;
};

void CachePool::serve_peers(const Executor& executor, ReadLocally read_locally) {
  const auto handle_request = [=](const std::shared_ptr<Channel>& channel,
                                  std::string_view message) {
    proto::ExtentRequest request;
    if (!request.ParseFromString(message)) return channel->close();
    if (request.request_id() == kProbeRequestId) {
      return send_reply(*channel, kProbeRequestId, Outcome::kBytes, "");
    }
    const Result<ObjectReference> reference = decode_reference(request.extent());
    if (!reference) return channel->close();
    const Extent extent{reference->id, request.offset(), reference->size, reference->checksum};
    const RequestOptions options{std::clamp(static_cast<RequestClass>(request.request_class()),
                                            RequestClass::kMetadata, RequestClass::kCollection),
                                 make_deadline(kOwnerTimeout)};
    spawn_task(executor,
               answer_request(channel, request.request_id(), read_locally(extent, options)));
  };
  network_.add_service(PeerService::kCache, [=](const std::shared_ptr<Channel>& channel) {
    return ChannelHandlers{std::bind_front(handle_request, channel), [] {}};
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
      updated.push_back(
          {hash, address == own_address ? nullptr : std::make_shared<Peer>(network_, address)});
    }
  }
  members_ = std::move(updated);
}

std::shared_ptr<CachePool::Peer> CachePool::find_owner(const Extent& extent) const {
  const TimePoint now = Clock::now();
  const std::scoped_lock lock(mutex_);
  const Member* owner = nullptr;
  std::uint64_t best_score = 0;
  for (const Member& member : members_) {
    const std::uint64_t score = compute_score(member.hash, extent);
    if (score < best_score || (member.peer && member.peer->is_bypassed(now))) continue;
    owner = &member;
    best_score = score;
  }
  return owner == nullptr ? nullptr : owner->peer;
}

Task<std::optional<Result<SharedBytes>>> CachePool::read_from_owner(Extent extent,
                                                                    RequestOptions options) {
  const std::shared_ptr<Peer> owner = find_owner(extent);
  if (!owner) co_return std::nullopt;
  co_return co_await owner->read_extent(extent, options);
}

}  // namespace fenceline
