#include "cache/peer_server.h"

#include <algorithm>

#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/exceptions.h"

namespace fenceline {
namespace {

std::string make_reply_header(const CachePool& pool, std::uint64_t request_id,
                              PeerOutcome outcome) {
  std::string header;
  append_big_endian(header, request_id);
  return header +=
         static_cast<char>(std::to_underlying(outcome) | (pool.is_stalled() ? kStalledFlag : 0) |
                           (pool.is_loading() ? kLoadingFlag : 0));
}

Task<> answer_request(const CachePool& pool, std::shared_ptr<Channel> channel,
                      std::uint64_t request_id, RequestClass request_class,
                      Task<Result<SharedBytes>> computation) {
  const Result<SharedBytes> result = co_await await_without_exceptions(std::move(computation));
  if (!result) {
    const bool is_throttled = result.error().code == ErrorCode::kThrottled;
    const PeerOutcome outcome = is_throttled ? PeerOutcome::kThrottled : PeerOutcome::kFailed;
    co_return channel->send_message(make_reply_header(pool, request_id, outcome),
                                    result.error().message);
  }
  if (is_background(request_class))
    co_await pool.pace_transfer(CachePool::Direction::kSent, result->size());
  std::string header = make_reply_header(pool, request_id, PeerOutcome::kResult);
  append_big_endian(header, compute_checksum(result->get_view()).value);
  channel->send_message(header, result->get_view());
}

void handle_request(const std::shared_ptr<const PeerHandlers>& handlers, const CachePool& pool,
                    const std::shared_ptr<Channel>& channel, std::string_view message) {
  if (message.empty())
    return channel->send_message(make_reply_header(pool, kProbeRequestId, PeerOutcome::kResult));
  if (message.size() < kRequestHeaderSize) return channel->close();
  const auto request_id = load_big_endian<std::uint64_t>(message.data());
  const auto handler = handlers->find(PeerRequestKind{message[sizeof(request_id)]});
  if (handler == handlers->end())
    return channel->send_message(make_reply_header(pool, request_id, PeerOutcome::kFailed));
  // The classes above kMetadata bypass the quota.
  const RequestOptions options{
      std::clamp(static_cast<RequestClass>(message[sizeof(request_id) + 1]),
                 RequestClass::kMetadata, RequestClass::kCollection),
      make_deadline(pool.get_timeouts().request_timeout)};
  std::string body(message.substr(kRequestHeaderSize));
  spawn_task(channel->get_executor(),
             answer_request(pool, channel, request_id, options.request_class,
                            handler->second(std::move(body), options)));
}

}  // namespace

void serve_peers(ChannelNetwork& network, PeerHandlers handlers, CachePool& pool) {
  const auto shared = std::make_shared<const PeerHandlers>(std::move(handlers));
  pool.set_local_handlers(shared);
  const auto accept = [shared, &pool](const std::shared_ptr<Channel>& channel) {
    return ChannelHandlers{std::bind_front(handle_request, shared, std::cref(pool), channel),
                           [] {}};
  };
  network.add_service(PeerService::kCache, accept);
  network.add_service(PeerService::kBackgroundCache, accept);
}

}  // namespace fenceline
