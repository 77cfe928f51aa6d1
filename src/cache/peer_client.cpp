#include "cache/peer_client.h"

#include "cache/peer_codec.h"
#include "common/assertion.h"
#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// A peer that is silent for this long is sent a probe, which it answers without the store.
constexpr Duration kProbeDelay = 40ms;
constexpr Duration kRecoveryProbeInterval = 1s;
/// A reported state expires, because a peer that gets no requests cannot report its end.
constexpr Duration kStallReportLifetime = 1s;
constexpr Duration kLoadingReportLifetime = 4s;
/// A thread of low priority can be preempted between reading the clock and sending its probe, and a
/// false bypass would send the peer's lookups to the store.
constexpr int kBackgroundProbeTimeoutFactor = 10;

prometheus::Gauge& get_bypassed_gauge() {
  static auto& gauge =
      get_gauge("fenceline_cache_bypassed_members", "Replicas that this server bypasses");
  return gauge;
}

void abandon_requests(auto& pending_replies) {
  for (const auto& [request_id, reply] : std::exchange(pending_replies, {})) reply.set({});
}

}  // namespace

PeerClient::~PeerClient() {
  end_bypass();
  for (const Connection* connection : {&foreground_, &background_}) {
    if (connection->channel) connection->channel->close();
  }
}

bool PeerClient::check_availability(TimePoint now) {
  // A lookup that found out whether the peer is still loading would make it read the store.
  if ((is_bypassed_ || is_loading(now)) && now >= next_probe_time_.load()) {
    next_probe_time_ = now + kRecoveryProbeInterval;
    send_probe();
  }
  return !is_bypassed_;
}

bool PeerClient::is_demoted(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return ranking_.is_demoted(now);
}

void PeerClient::record_timely_reply() {
  const std::scoped_lock lock(mutex_);
  ranking_.record_timely_reply();
}

void PeerClient::record_lost_race() {
  static auto& demotion_count = get_counter(
      "fenceline_cache_demotions_total", "Times that a slow owner was ranked below other copies");
  const std::scoped_lock lock(mutex_);
  if (ranking_.record_lost_race(Clock::now())) demotion_count.Increment();
}

auto PeerClient::start_request(const PeerRequest& request) -> PendingRequest {
  static auto& message_count =
      get_counter("fenceline_cache_request_batches_total", "Messages sent to cache owners");
  message_count.Increment();
  const ReadContext& context = request.context;
  const std::scoped_lock lock(mutex_);
  const TimePoint now = Clock::now();
  PendingRequest pending{++last_request_id_, is_background(context.request_class), now,
                         request.expected_checksum};
  Connection& connection = get_connection(pending);
  const bool is_new = connection.pending_replies.emplace(pending.id, pending.reply).second;
  FENCELINE_ASSERT(is_new && pending.id != kProbeRequestId);
  const auto header = encode_request_header(
      {pending.id, request.kind, context.request_class, context.spare_attempt_count, context.user,
       std::min(context.deadline - now, timeouts_.request_timeout), now});
  open_channel(connection).send_message({header.data(), header.size()}, request.body);
  return pending;
}

void PeerClient::cancel_request(const PendingRequest& request) {
  const std::scoped_lock lock(mutex_);
  Connection& connection = get_connection(request);
  if (!connection.pending_replies.contains(request.id)) return;
  std::string message;
  append_big_endian(message, request.id);
  open_channel(connection).send_message(message);
}

Task<PeerReply> PeerClient::finish_request(std::shared_ptr<PeerClient> client,
                                           PendingRequest request, ReadContext context,
                                           Deadline deadline) {
  const SharedBytes reply = co_await client->wait_for_reply(request, deadline);
  if (reply.size() > 0) co_return client->decode_reply(request, context, reply);
  context.record_wait(WaitReason::kPeer, request.start_time);
  client->cancel_request(request);
  const std::scoped_lock lock(client->mutex_);
  client->get_connection(request).pending_replies.erase(request.id);
  co_return std::nullopt;
}

Task<SharedBytes> PeerClient::wait_for_reply(const PendingRequest& request, Deadline deadline) {
  const AsyncValue<SharedBytes>& pending = request.reply;
  const int timeout_factor = request.is_background ? kBackgroundProbeTimeoutFactor : 1;
  std::optional<SharedBytes> reply = co_await pending.wait_until(request.start_time + kProbeDelay);
  // The peer may be waiting for the store, and reading the store here too would not be faster.
  while (!reply && Clock::now() < deadline) {
    const TimePoint probe_time = Clock::now();
    // Any reply shows that the peer is alive, and the waiting requests share one probe.
    const TimePoint silence_start = probe_time - kProbeDelay;
    if (last_reply_time_.load() < silence_start && last_probe_time_.load() < silence_start) {
      send_probe();
      last_probe_time_ = probe_time;
    }
    // A background request also ends once a lookup has found the peer silent.
    for (int count = 0; count < timeout_factor && !reply; ++count) {
      if (count > 0 && is_bypassed_) co_return SharedBytes();
      reply = co_await pending.wait_until(probe_time + timeouts_.probe_timeout * (count + 1));
    }
    if (!reply && last_reply_time_.load() < silence_start - kProbeDelay) {
      start_bypass();
      // Each later request would otherwise wait as long for the same finding.
      const std::scoped_lock lock(mutex_);
      abandon_requests(foreground_.pending_replies);
      break;
    }
  }
  co_return std::move(reply).value_or(SharedBytes());
}

PeerReply PeerClient::decode_reply(const PendingRequest& request, const ReadContext& context,
                                   const SharedBytes& reply) {
  const std::optional<ReplyHeader> header = decode_reply_header(reply.get_view());
  if (!header) return std::nullopt;
  context.record_wait(WaitReason::kPeer, request.start_time, header->costs);
  SharedBytes payload = reply.slice(kReplyHeaderSize, reply.size() - kReplyHeaderSize);
  if (header->outcome == PeerOutcome::kThrottled)
    return make_error(ErrorCode::kThrottled, "cache owner {}: {}", address_, payload.get_view());
  if (header->outcome != PeerOutcome::kResult) return std::nullopt;
  if (compute_checksum(payload.get_view()) == request.expected_checksum.value_or(header->checksum))
    return payload;
  start_bypass();
  return std::nullopt;
}

void PeerClient::start_bypass() {
  static auto& bypass_count =
      get_counter("fenceline_cache_bypasses_total", "Times that a cache owner was found unusable");
  next_probe_time_ = make_deadline(kRecoveryProbeInterval);
  if (is_bypassed_.exchange(true)) return;
  bypass_count.Increment();
  get_bypassed_gauge().Increment();
}

void PeerClient::end_bypass() {
  if (is_bypassed_.exchange(false)) get_bypassed_gauge().Decrement();
}

void PeerClient::send_probe() {
  const std::scoped_lock lock(mutex_);
  probe_times_.push_back(Clock::now());
  open_channel(foreground_).send_message("");
}

Channel& PeerClient::open_channel(Connection& connection) {
  if (connection.channel) return *connection.channel;
  const auto on_message = [weak = weak_from_this(), &connection](std::string_view message) {
    if (const auto self = weak.lock()) self->handle_reply(connection, message);
  };
  const auto on_close = [weak = weak_from_this(), &connection] {
    if (const auto self = weak.lock()) self->handle_close(connection);
  };
  connection.channel = network_.connect(address_, connection.service, {on_message, on_close});
  return *connection.channel;
}

void PeerClient::handle_reply(Connection& connection, std::string_view message) {
  const std::optional<ReplyHeader> header = decode_reply_header(message);
  if (!header) return;
  const TimePoint now = Clock::now();
  // A lost packet can block the lookups' connection while the other one carries replies.
  if (&connection == &foreground_) last_reply_time_ = now;
  stall_end_time_ = header->is_stalled ? now + kStallReportLifetime : now;
  loading_end_time_ = header->is_loading ? now + kLoadingReportLifetime : now;
  if (header->id == kProbeRequestId) return handle_probe_reply();
  std::unique_lock lock(mutex_);
  const auto pending = connection.pending_replies.extract(header->id);
  lock.unlock();
  if (pending.empty()) return;
  FENCELINE_ASSERT(!pending.mapped().is_set());
  pending.mapped().set(SharedBytes(std::string(message)));
}

/// A late reply does not end a bypass, because the peer's network may still be slow.
void PeerClient::handle_probe_reply() {
  std::unique_lock lock(mutex_);
  if (probe_times_.empty()) return;
  if (Clock::now() <= probe_times_.front() + timeouts_.probe_timeout) end_bypass();
  probe_times_.pop_front();
  const bool needs_probe = is_bypassed_ && probe_times_.empty();
  lock.unlock();
  if (needs_probe) send_probe();
}

void PeerClient::handle_close(Connection& connection) {
  start_bypass();
  const std::scoped_lock lock(mutex_);
  connection.channel = nullptr;
  if (&connection == &foreground_) probe_times_.clear();
  abandon_requests(connection.pending_replies);
}

}  // namespace fenceline
