#include "cache/peer_server.h"

#include "cache/peer_codec.h"
#include "cache/queueing_delay.h"
#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/exceptions.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

prometheus::Counter& get_dropped_counter(const std::string& cause) {
  return get_counter("fenceline_cache_dropped_requests_total",
                     "Requests of other servers that were no longer needed", {{"cause", cause}});
}

/// The owner's end of one channel. Used only on the channel's executor.
class RequestServer : public std::enable_shared_from_this<RequestServer> {
 public:
  RequestServer(std::shared_ptr<const PeerHandlers> handlers, const CachePool& pool,
                std::shared_ptr<Channel> channel)
      : handlers_(std::move(handlers)), pool_(pool), channel_(std::move(channel)) {}

  void handle_message(std::string_view message) {
    if (message.empty()) return send_reply({kProbeRequestId});
    if (message.size() == kCancellationSize)
      return cancel_request(load_big_endian<std::uint64_t>(message.data()));
    const std::optional<RequestHeader> header = decode_request_header(message);
    if (!header || waiting_requests_.contains(header->id)) return channel_->close();
    start_request(*header, message.substr(kRequestHeaderSize));
  }

  void abandon_requests() {
    for (const auto& [id, account] : std::exchange(waiting_requests_, {})) account->abandon();
  }

 private:
  void start_request(const RequestHeader& header, std::string_view body) {
    const TimePoint now = Clock::now();
    const TimePoint arrival_time = now - delays_.estimate_delay(header.send_time, now);
    const ReadContext context{
        header.request_class,
        arrival_time + std::min(header.remaining_time, pool_.get_timeouts().request_timeout),
        header.user, header.spare_attempt_count, std::make_shared<ReadAccount>()};
    context.account->record_wait(WaitReason::kQueue, arrival_time, now);
    const auto handler = handlers_->find(header.kind);
    if (now >= context.deadline) expired_count_.Increment();
    if (now >= context.deadline || handler == handlers_->end())
      return send_failure(header.id, *context.account);
    PeerAnswer answer;
    try {
      answer = handler->second(std::string(body), context);
    } catch (...) {
      answer = translate_current_exception();
    }
    const auto* result = std::get_if<Result<SharedBytes>>(&answer);
    if (result != nullptr && !is_background(context.request_class))
      return send_result(header.id, *context.account, *result);
    waiting_requests_.emplace(header.id, context.account);
    spawn_task(channel_->get_executor(), finish_request(shared_from_this(), header.id, context,
                                                        await_answer(std::move(answer))));
  }

  static Task<> finish_request(std::shared_ptr<RequestServer> self, std::uint64_t id,
                               ReadContext context, Task<Result<SharedBytes>> computation) {
    const Result<SharedBytes> result = co_await await_without_exceptions(std::move(computation));
    if (result && is_background(context.request_class) && !context.is_abandoned())
      co_await self->pool_.pace_transfer(CachePool::Direction::kSent, result->size());
    if (context.is_abandoned()) co_return;
    self->waiting_requests_.erase(id);
    self->send_result(id, *context.account, result);
  }

  void cancel_request(std::uint64_t id) {
    const auto request = waiting_requests_.extract(id);
    if (request.empty()) return;
    canceled_count_.Increment();
    request.mapped()->abandon();
    send_failure(id, *request.mapped());
  }

  void send_result(std::uint64_t id, const ReadAccount& account,
                   const Result<SharedBytes>& result) {
    if (result) {
      return send_reply({.id = id,
                         .costs = account.get_costs(),
                         .checksum = compute_checksum(result->get_view())},
                        result->get_view());
    }
    const bool is_throttled = result.error().code == ErrorCode::kThrottled;
    send_reply({.id = id,
                .outcome = is_throttled ? PeerOutcome::kThrottled : PeerOutcome::kFailed,
                .costs = account.get_costs()},
               result.error().message);
  }

  void send_failure(std::uint64_t id, const ReadAccount& account) {
    send_reply({.id = id, .outcome = PeerOutcome::kFailed, .costs = account.get_costs()});
  }

  void send_reply(ReplyHeader header, std::string_view payload = {}) {
    header.is_stalled = pool_.is_stalled();
    header.is_loading = pool_.is_loading();
    const auto bytes = encode_reply_header(header);
    channel_->send_message({bytes.data(), bytes.size()}, payload);
  }

  const std::shared_ptr<const PeerHandlers> handlers_;
  const CachePool& pool_;
  const std::shared_ptr<Channel> channel_;
  QueueingDelayEstimator delays_;
  /// Those that have no reply yet, by ID. An account is abandoned when it leaves without a result.
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<ReadAccount>> waiting_requests_;
  prometheus::Counter& expired_count_ = get_dropped_counter("expired");
  prometheus::Counter& canceled_count_ = get_dropped_counter("canceled");
};

}  // namespace

void serve_peers(ChannelNetwork& network, PeerHandlers handlers, CachePool& pool) {
  const auto shared = std::make_shared<const PeerHandlers>(std::move(handlers));
  pool.set_local_handlers(shared);
  const auto accept = [shared, &pool](std::shared_ptr<Channel> channel) {
    const auto server = std::make_shared<RequestServer>(shared, pool, std::move(channel));
    return ChannelHandlers{std::bind_front(&RequestServer::handle_message, server),
                           std::bind_front(&RequestServer::abandon_requests, server)};
  };
  network.add_service(PeerService::kCache, accept);
  network.add_service(PeerService::kBackgroundCache, accept);
}

}  // namespace fenceline
