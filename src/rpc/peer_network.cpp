#include "rpc/peer_network.h"

#include <boost/asio/post.hpp>

#include "rpc/tls_channel.h"

namespace fenceline {
namespace {

Task<> run_client(std::shared_ptr<TlsChannel> channel, NetworkAddress address, PeerService service,
                  ChannelHandlers handlers) {
  co_await channel->connect(std::move(address), std::to_underlying(service));
  co_await channel->read_messages(handlers.on_message);
  handlers.on_close();
}

Task<> run_server(std::shared_ptr<TlsChannel> channel, PeerNetwork::AcceptHandler accept) {
  const ChannelHandlers handlers = accept(channel);
  co_await channel->read_messages(handlers.on_message);
  handlers.on_close();
}

}  // namespace

void PeerNetwork::add_service(PeerService service, AcceptHandler handler) {
  asio::post(executor_, [=, this] { services_.emplace(service, handler); });
}

const Executor& PeerNetwork::choose_executor(PeerService service) {
  const auto entry = service_executors_.find(service);
  if (entry == service_executors_.end()) return executor_;
  return entry->second[channel_count_++ % entry->second.size()];
}

Task<> PeerNetwork::accept_channel(std::shared_ptr<TlsChannel> channel) {
  const std::optional<char> preamble = co_await channel->accept();
  const auto service = preamble ? services_.find(PeerService{*preamble}) : services_.end();
  if (service == services_.end()) co_return channel->close();
  channel->move_to_executor(choose_executor(service->first));
  spawn_task(channel->get_executor(), run_server(channel, service->second));
}

Result<std::uint16_t> PeerNetwork::listen(const NetworkAddress& address) {
  const auto serve = [this](TcpSocket socket) {
    return accept_channel(
        std::make_shared<TlsChannel>(std::move(socket), tls_context_, TlsSession::Role::kServer));
  };
  ASSIGN_OR_RETURN(const auto endpoint,
                   start_tcp_listener(executor_, address, [this] { return executor_; }, serve));
  return endpoint.port();
}

std::shared_ptr<Channel> PeerNetwork::connect(const NetworkAddress& address, PeerService service,
                                              ChannelHandlers handlers) {
  auto channel = std::make_shared<TlsChannel>(TcpSocket(choose_executor(service)), tls_context_,
                                              TlsSession::Role::kClient);
  // Posted, so that no handler runs within this call.
  asio::post(channel->get_executor(), [=, handlers = std::move(handlers)] {
    spawn_task(channel->get_executor(), run_client(channel, address, service, handlers));
  });
  return channel;
}

}  // namespace fenceline
