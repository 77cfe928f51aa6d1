#pragma once

#include <map>
#include <vector>

#include "pool_simulator/environment.h"
#include "rpc/peer_network.h"

namespace fenceline::pool_simulator {

class Host;

/// Carries messages as TCP does: in order and without a gap, but with any delay, or not at all.
class Network {
 public:
  explicit Network(Environment& environment);
  ~Network();

  /// Holds the messages from `sender` to `receiver` for `duration`.
  void block_link(const Host& sender, const Host& receiver, Duration duration);
  /// Holds the messages from and to `host` for `duration`.
  void isolate_host(Host& host, Duration duration);

 private:
  friend class Host;
  class Endpoint;

  void disconnect_host(Host& host, Duration notice_delay);
  std::shared_ptr<Channel> open_channel(Host& client, const NetworkAddress& address,
                                        PeerService service, ChannelHandlers handlers);

  Environment& environment_;
  std::map<NetworkAddress, Host*> listeners_;
  std::map<std::pair<const Host*, const Host*>, Duration> block_end_times_;
  /// Never reallocated. Addresses follow the order of creation, so that a map with channels as keys
  /// has the same order in each run.
  std::vector<Endpoint> endpoints_;
};

/// One process's access to the network. It replaces an earlier host with the same address.
class Host final : public ChannelNetwork {
 public:
  Host(Network& network, NetworkAddress address, Executor executor);

  const NetworkAddress& get_address() const { return address_; }
  bool is_connected() const { return is_connected_; }

  /// Closes its channels, and opens no more. Its peers notice that after `notice_delay`.
  void disconnect_host(Duration notice_delay) { network_.disconnect_host(*this, notice_delay); }

  /// Adds `delay` to the share `probability` of the messages that it sends, as a slow network or
  /// the retransmission of a lost packet does.
  void set_extra_delay(Duration delay, double probability) {
    extra_delay_ = delay;
    extra_delay_probability_ = probability;
  }

  void add_service(PeerService service, AcceptHandler handler) override {
    services_[service] = std::move(handler);
  }
  std::shared_ptr<Channel> connect(const NetworkAddress& address, PeerService service,
                                   ChannelHandlers handlers) override {
    return network_.open_channel(*this, address, service, std::move(handlers));
  }

 private:
  friend class Network;

  Network& network_;
  NetworkAddress address_;
  Executor executor_;
  bool is_connected_ = true;
  Duration isolation_end_time_{};
  Duration extra_delay_{};
  double extra_delay_probability_ = 0;
  std::map<PeerService, AcceptHandler> services_;
};

}  // namespace fenceline::pool_simulator
