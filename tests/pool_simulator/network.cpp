#include "pool_simulator/network.h"

#include <boost/asio/post.hpp>

#include "common/assertion.h"

namespace fenceline::pool_simulator {
namespace {

constexpr std::size_t kMaxEndpointCount = 1 << 15;
constexpr Duration kMaxLatency = 2ms;
/// A reply of this size carries the content of an extent.
constexpr std::size_t kMinCorruptedSize = 16;

}  // namespace

class Network::Endpoint final : public Channel {
 public:
  Endpoint(Network& network, Host& owner, PeerService service, bool is_server)
      : host(owner), network_(network), service_(service), is_server_(is_server) {}

  /// The network owns the endpoint.
  std::shared_ptr<Channel> get_channel() {
    return {this, [](Channel*) {}};
  }

  void send_message(std::string_view header, std::string_view payload) override {
    if (is_closed_ || remote == nullptr) return;
    std::string message = std::string(header).append(payload);
    Environment& environment = network_.environment_;
    simulator::Scheduler& scheduler = environment.scheduler;
    Duration delay{};
    if (service_ != PeerService::kLogStream) {
      if (environment.scenario.defect == Defect::kIgnoresProbes && message.empty()) return;
      if (scheduler.draw_chance(environment.faults.reset_rate)) return close();
      if (scheduler.draw_chance(environment.faults.message_delay_rate))
        delay = environment.draw_fault_duration();
      if (is_server_ && message.size() >= kMinCorruptedSize &&
          scheduler.draw_chance(environment.faults.reply_corruption_rate)) {
        message.back() ^= 1;
      }
    }
    transmit_event(delay, [receiver = remote, message = std::move(message)] {
      if (!receiver->is_closed_) receiver->handlers.on_message(message);
    });
  }

  void send_shared_message(SharedBytes message) override { send_message(message.get_view(), {}); }
  void close() override { close_with_delay({}); }
  Executor get_executor() const override { return host.executor_; }

  void close_with_delay(Duration notice_delay) {
    if (std::exchange(is_closed_, true)) return;
    asio::post(host.executor_, [this] {
      if (handlers.on_close) handlers.on_close();
    });
    if (remote != nullptr) transmit_event(notice_delay, [receiver = remote] { receiver->close(); });
  }

  /// Runs `event` on the remote host, after all earlier events of this endpoint.
  void transmit_event(Duration delay, std::function<void()> event) {
    simulator::Scheduler& scheduler = network_.environment_.scheduler;
    const Duration now = scheduler.get_time();
    if (scheduler.draw_chance(host.extra_delay_probability_)) delay += host.extra_delay_;
    arrival_time_ =
        std::max({arrival_time_, host.isolation_end_time_, remote->host.isolation_end_time_,
                  network_.block_end_times_[{&host, &remote->host}],
                  now + delay + scheduler.draw_duration(kMaxLatency)});
    scheduler.schedule_action(arrival_time_ - now, [this, event = std::move(event)] {
      asio::post(remote->host.executor_, event);
    });
  }

  Host& host;
  Endpoint* remote = nullptr;
  ChannelHandlers handlers;

 private:
  Network& network_;
  PeerService service_;
  bool is_server_;
  bool is_closed_ = false;
  Duration arrival_time_{};
};

Network::Network(Environment& environment) : environment_(environment) {
  endpoints_.reserve(kMaxEndpointCount);
}

Network::~Network() = default;

void Network::block_link(const Host& sender, const Host& receiver, Duration duration) {
  block_end_times_[{&sender, &receiver}] = environment_.scheduler.get_time() + duration;
}

void Network::isolate_host(Host& host, Duration duration) {
  host.isolation_end_time_ = environment_.scheduler.get_time() + duration;
}

void Network::disconnect_host(Host& host, Duration notice_delay) {
  host.is_connected_ = false;
  for (Endpoint& endpoint : endpoints_) {
    if (&endpoint.host == &host) endpoint.close_with_delay(notice_delay);
  }
}

std::shared_ptr<Channel> Network::open_channel(Host& client, const NetworkAddress& address,
                                               PeerService service, ChannelHandlers handlers) {
  FENCELINE_ASSERT(endpoints_.size() + 2 <= kMaxEndpointCount);
  Endpoint& local = endpoints_.emplace_back(*this, client, service, false);
  local.handlers = std::move(handlers);
  Host& server = *listeners_.at(address);
  if (!client.is_connected_ || !server.is_connected_) {
    local.close();
    return local.get_channel();
  }
  Endpoint& remote = endpoints_.emplace_back(*this, server, service, true);
  local.remote = &remote;
  remote.remote = &local;
  local.transmit_event({}, [&remote, service] {
    remote.handlers = remote.host.services_.at(service)(remote.get_channel());
  });
  return local.get_channel();
}

Host::Host(Network& network, NetworkAddress address, Executor executor)
    : network_(network), address_(std::move(address)), executor_(std::move(executor)) {
  network.listeners_[address_] = this;
}

}  // namespace fenceline::pool_simulator
