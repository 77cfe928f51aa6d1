#include <boost/asio/io_context.hpp>

#include "cache/cache_pool.h"
#include "cache/peer_server.h"
#include "support/memory_network.h"
#include "support/property.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

struct Request {
  PeerRequestKind kind;
  RequestClass request_class;
  std::string body;

  friend bool operator==(const Request&, const Request&) = default;
};

struct Exchange {
  Request request;
  Result<SharedBytes> owner_result;
  /// Reorders the replies.
  int yield_count = 0;
  std::optional<Result<SharedBytes>> reply;
};

Exchange draw_exchange() {
  const std::string body = draw_bytes();
  Exchange exchange{{*rc::gen::element(PeerRequestKind::kExtent, PeerRequestKind::kFragment),
                     *rc::gen::element(RequestClass::kMetadata, RequestClass::kLookup,
                                       RequestClass::kScan, RequestClass::kCollection),
                     draw_bytes()},
                    SharedBytes(body),
                    draw_integer(4)};
  if (draw_integer(3) == 0) {
    exchange.owner_result =
        make_error(draw_boolean() ? ErrorCode::kThrottled : ErrorCode::kUnavailable, "{}", body);
  }
  return exchange;
}

Task<Result<SharedBytes>> answer_request(const Exchange& exchange) {
  for (int count = 0; count < exchange.yield_count; ++count) co_await yield_executor();
  co_return exchange.owner_result;
}

Task<> send_request(CachePool& client, Exchange& exchange) {
  const Request& request = exchange.request;
  const Placement placement;
  PeerRequest message{request.kind, {request.request_class}, request.body};
  exchange.reply = co_await client.ask_owner(placement, std::move(message));
}

/// Sends all requests concurrently and sets their replies. Returns the requests that the owner got.
std::vector<Request> run_exchanges(std::vector<Exchange>& exchanges) {
  asio::io_context context;
  MemoryNetwork network(context.get_executor());
  CachePool client(&network, {.probe_timeout = 30s, .request_timeout = 60s});
  std::vector<Request> received;
  PeerHandlers handlers;
  for (const PeerRequestKind kind : {PeerRequestKind::kExtent, PeerRequestKind::kFragment}) {
    handlers[kind] = [&, kind](std::string body, RequestOptions options) {
      received.emplace_back(kind, options.request_class, std::move(body));
      return answer_request(exchanges.at(received.size() - 1));
    };
  }
  CachePool owner(&network);
  serve_peers(network, handlers, owner);
  client.set_members(std::array{PoolMember{{"owner", 1}}}, {{"client", 1}});
  for (Exchange& exchange : exchanges)
    spawn_task(context.get_executor(), send_request(client, exchange));
  context.run();
  return received;
}

TEST(PeerMessages, requests_and_replies_round_trip) {
  check_property([] {
    std::vector<Exchange> exchanges = draw_list(1, 8, draw_exchange);
    const std::vector<Request> received = run_exchanges(exchanges);
    RC_ASSERT(received.size() == exchanges.size());
    for (std::size_t index = 0; index < exchanges.size(); ++index) {
      const auto& [request, result, yield_count, reply] = exchanges[index];
      RC_ASSERT(received[index] == request);
      if (result) {
        RC_ASSERT(reply && *reply && **reply == *result);
      } else if (result.error().code == ErrorCode::kThrottled) {
        RC_ASSERT(reply && !*reply && reply->error().code == ErrorCode::kThrottled);
        RC_ASSERT(reply->error().message.ends_with(result.error().message));
      } else {
        RC_ASSERT(!reply);
      }
    }
  });
}

}  // namespace
}  // namespace fenceline
