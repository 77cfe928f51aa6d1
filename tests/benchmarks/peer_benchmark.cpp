// Measures the cost of a round trip between servers, and of the primary's fan-out.

#include "common/byte_order.h"
#include "common/event.h"
#include "rpc/peer_network.h"
#include "throughput.h"

namespace fenceline {
namespace {

constexpr std::size_t kThreadCount = 4;

/// Has the threads of a server with 4 cores.
struct Node {
  explicit Node(PeerService service)
      : network(loop.get_executor(), std::string(32, 's'),
                {{service, runtime.get_io_executors()}}) {
    address.port = network.listen(address).value();
  }
  ~Node() {
    runtime.stop();
    loop.stop();
  }

  EventLoop loop{"peer"};
  Runtime runtime{kThreadCount, 0};
  PeerNetwork network;
  NetworkAddress address{"127.0.0.1", 0};
};

/// Releases the reply once it has arrived.
Task<Status> wait_for_reply(AsyncValue<SharedBytes>& reply) {
  const auto bytes = co_await reply.wait_until(make_deadline(std::chrono::seconds(10)));
  reply = {};
  if (!bytes) co_return make_error(ErrorCode::kTimeout, "no reply arrived in 10 s");
  co_return Status();
}

/// A request and its reply start with the index of the request.
void measure_round_trips(std::size_t reply_size, std::size_t channel_count, Workload workload) {
  const std::string request_body(64, 'q');
  const std::string reply_body(reply_size, 'r');
  std::vector<AsyncValue<SharedBytes>> replies(workload.operation_count);
  Node client(PeerService::kCache);
  Node owner(PeerService::kCache);
  owner.network.add_service(PeerService::kCache, [&](const std::shared_ptr<Channel>& channel) {
    const auto send_reply = [&, channel](std::string_view request) {
      channel->send_message(request.substr(0, sizeof(std::size_t)), reply_body);
    };
    return ChannelHandlers{send_reply, [] {}};
  });
  const auto handle_reply = [&](std::string_view reply) {
    replies[load_big_endian<std::size_t>(reply.data())].set(SharedBytes(std::string(reply)));
  };
  std::vector<std::shared_ptr<Channel>> channels(channel_count);
  for (auto& channel : channels) {
    channel = client.network.connect(owner.address, PeerService::kCache, {handle_reply, [] {}});
  }
  workload.name = fmt::format("reply_size={} channels={} in_flight={}", reply_size, channel_count,
                              workload.thread_count * workload.concurrency_per_thread);
  measure_throughput(client.runtime, workload, [&](std::size_t index) {
    std::string header;
    append_big_endian(header, index);
    channels[index % channel_count]->send_message(header, request_body);
    return wait_for_reply(replies[index]);
  });
}

/// One operation lasts until every follower has received the message.
void measure_fan_out(std::size_t message_size, std::size_t follower_count) {
  constexpr std::size_t kMessageCount = 500;
  std::vector<AsyncValue<SharedBytes>> deliveries(kMessageCount);
  std::atomic<std::size_t> received_count = 0;
  Node primary(PeerService::kLogStream);
  Node followers(PeerService::kLogStream);
  const auto count_message = [&](std::string_view) {
    const std::size_t count = ++received_count;
    if (count % follower_count == 0) deliveries[count / follower_count - 1].set({});
  };
  followers.network.add_service(PeerService::kLogStream, [&](const std::shared_ptr<Channel>&) {
    return ChannelHandlers{count_message, [] {}};
  });
  std::vector<std::shared_ptr<Channel>> channels(follower_count);
  for (auto& channel : channels) {
    channel = primary.network.connect(followers.address, PeerService::kLogStream, {{}, [] {}});
  }
  const SharedBytes message(std::string(message_size, 'm'));
  Runtime publisher(1, 0);
  const Workload workload{
      fmt::format("fan-out message_size={} followers={}", message_size, follower_count),
      kMessageCount};
  measure_throughput(publisher, workload, [&](std::size_t index) {
    for (const auto& channel : channels) channel->send_shared_message(message);
    return wait_for_reply(deliveries[index]);
  });
}

}  // namespace
}  // namespace fenceline

int main() try {
  using namespace fenceline;
  for (const std::size_t reply_size : {1'000, 30'000}) {
    measure_round_trips(reply_size, 39, {"", 20'000});
    measure_round_trips(reply_size, 39, {"", 100'000, kThreadCount, 16});
  }
  measure_round_trips(1'000, 199, {"", 100'000, kThreadCount, 16});
  for (const std::size_t message_size : {1'000, 15'000}) measure_fan_out(message_size, 200);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
