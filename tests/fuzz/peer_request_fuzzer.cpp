// Input: the messages that an owner or an asking server receives on a cache channel. It opens no
// socket.

#include <boost/asio/io_context.hpp>

#include "cache/peer_codec.h"
#include "cache/peer_server.h"
#include "common/byte_order.h"
#include "common/checksum.h"
#include "fuzzer.h"

namespace fenceline {
namespace {

/// One channel, whose other end is the fuzzer.
class ScriptedNetwork final : public ChannelNetwork {
 public:
  struct Endpoint final : Channel {
    explicit Endpoint(Executor executor) : executor(std::move(executor)) {}

    void send_message(std::string_view header, std::string_view payload) override {
      sent_messages.push_back(std::string(header).append(payload));
    }
    void send_shared_message(SharedBytes message) override { send_message(message.get_view(), {}); }
    void close() override { is_closed = true; }
    Executor get_executor() const override { return executor; }

    Executor executor;
    std::vector<std::string> sent_messages;
    bool is_closed = false;
  };

  void add_service(PeerService, AcceptHandler accept) override { handlers = accept(endpoint); }
  std::shared_ptr<Channel> connect(const NetworkAddress&, PeerService,
                                   ChannelHandlers client_handlers) override {
    handlers = std::move(client_handlers);
    return endpoint;
  }

  void run_handlers() {
    loop.restart();
    loop.poll();
  }

  asio::io_context loop{1};
  std::shared_ptr<Endpoint> endpoint = std::make_shared<Endpoint>(loop.get_executor());
  ChannelHandlers handlers;
};

/// Begins with one of a few IDs, so that messages often refer to each other.
std::string make_channel_message(FuzzedDataProvider& provider) {
  std::string message;
  if (provider.ConsumeBool())
    append_big_endian(message, provider.ConsumeIntegralInRange<std::uint64_t>(0, 3));
  return message + provider.ConsumeRandomLengthString();
}

void check_headers(std::string_view message) {
  if (const auto header = decode_request_header(message)) {
    const auto bytes = encode_request_header(*header);
    FENCELINE_ASSERT(decode_request_header({bytes.data(), bytes.size()}) == header);
  }
  if (const auto header = decode_reply_header(message)) {
    const auto bytes = encode_reply_header(*header);
    FENCELINE_ASSERT(decode_reply_header({bytes.data(), bytes.size()}) == header);
  }
}

/// Each request and each probe gets one reply.
void check_owner(FuzzedDataProvider& provider) {
  ScriptedNetwork network;
  CachePool pool(&network);
  const AsyncValue<Result<SharedBytes>> release;
  const auto answer = [&](std::string body, const ReadContext& context) -> PeerAnswer {
    FENCELINE_ASSERT(context.request_class >= RequestClass::kMetadata);
    if (body.size() % 2 == 0) return release.wait();
    return SharedBytes(std::move(body));
  };
  serve_peers(network, {{PeerRequestKind::kExtent, answer}}, pool);
  const ScriptedNetwork::Endpoint& endpoint = *network.endpoint;
  std::size_t expected_count = 0;
  while (provider.remaining_bytes() > 0 && !endpoint.is_closed) {
    std::string message = make_channel_message(provider);
    if (message.size() > kCancellationSize && provider.ConsumeBool())
      message[kCancellationSize] = std::to_underlying(PeerRequestKind::kExtent);
    network.handlers.on_message(message);
    network.run_handlers();
    if (message.size() != kCancellationSize && !endpoint.is_closed) ++expected_count;
  }
  release.set(SharedBytes());
  network.loop.restart();
  network.loop.run();
  FENCELINE_ASSERT(endpoint.sent_messages.size() == expected_count);
  for (const std::string& reply : endpoint.sent_messages)
    FENCELINE_ASSERT(decode_reply_header(reply));
}

/// A request accepts only the expected result, and reports no more waiting than it has seen.
void check_asker(FuzzedDataProvider& provider) {
  ScriptedNetwork network;
  const auto client = std::make_shared<PeerClient>(network, NetworkAddress(), PeerTimeouts());
  const PeerRequest request{.context = {.account = std::make_shared<ReadAccount>()},
                            .expected_checksum = compute_checksum("R")};
  const PeerClient::PendingRequest pending = client->start_request(request);
  while (provider.remaining_bytes() > 0) {
    const std::string message = make_channel_message(provider);
    network.handlers.on_message(message);
    if (provider.ConsumeBool()) client->cancel_request(pending);
    const PeerReply reply = client->decode_reply(pending, request.context, SharedBytes(message));
    FENCELINE_ASSERT(!reply || !*reply || reply->value().get_view() == "R");
  }
  for (const Duration wait : request.context.account->get_costs().waits)
    FENCELINE_ASSERT(wait >= Duration() && wait <= Clock::now() - pending.start_time);
}

}  // namespace

void check_input(std::string_view input) {
  check_headers(input);
  FuzzedDataProvider provider = make_provider(input);
  provider.PickValueInArray({check_owner, check_asker})(provider);
}

}  // namespace fenceline
