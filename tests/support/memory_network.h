#pragma once

#include <boost/asio/post.hpp>
#include <map>
#include <memory>
#include <vector>

#include "rpc/peer_network.h"

namespace fenceline {

/// Connects every address to its own services, without faults. Delivers messages on `executor`,
/// which has one thread. A channel stays open until the network is destroyed.
class MemoryNetwork final : public ChannelNetwork {
 public:
  explicit MemoryNetwork(Executor executor) : executor_(std::move(executor)) {}
  // A handler may own its channel.
  ~MemoryNetwork() override {
    for (const auto& endpoint : endpoints_) endpoint->handlers = {};
  }

  void add_service(PeerService service, AcceptHandler handler) override {
    services_[service] = std::move(handler);
  }

  std::shared_ptr<Channel> connect(const NetworkAddress&, PeerService service,
                                   ChannelHandlers handlers) override {
    const auto client = endpoints_.emplace_back(std::make_shared<Endpoint>(executor_));
    const auto server = endpoints_.emplace_back(std::make_shared<Endpoint>(executor_));
    client->peer = server.get();
    server->peer = client.get();
    client->handlers = std::move(handlers);
    server->handlers = services_.at(service)(server);
    return client;
  }

 private:
  struct Endpoint final : Channel {
    explicit Endpoint(Executor executor) : executor(std::move(executor)) {}

    void send_message(std::string_view header, std::string_view payload) override {
      send_shared_message(SharedBytes(std::string(header).append(payload)));
    }
    void send_shared_message(SharedBytes message) override {
      asio::post(executor, [this, message] { peer->handlers.on_message(message.get_view()); });
    }
    void close() override {}
    Executor get_executor() const override { return executor; }

    Executor executor;
    Endpoint* peer = nullptr;
    ChannelHandlers handlers;
  };

  Executor executor_;
  std::map<PeerService, AcceptHandler> services_;
  std::vector<std::shared_ptr<Endpoint>> endpoints_;
};

}  // namespace fenceline
