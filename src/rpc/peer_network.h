#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/network_address.h"
#include "rpc/channel.h"
#include "rpc/tls_session.h"

namespace fenceline {

class TlsChannel;

/// The byte that follows the protocol version on a connection.
enum class PeerService : char {
  kCache = 'F',
  kBackgroundCache = 'B',
  kLogStream = 'L',
  kPositionProbe = 'P',
  kResidencyPlan = 'R'
};

/// Opens and accepts channels. The simulator has an implementation without sockets.
class ChannelNetwork {
 public:
  /// Called on the channel's executor, so calls may be concurrent.
  using AcceptHandler = std::function<ChannelHandlers(std::shared_ptr<Channel>)>;

  virtual ~ChannelNetwork() = default;

  /// Until then, connections to `service` are closed.
  virtual void add_service(PeerService service, AcceptHandler handler) = 0;

  /// Messages may be sent at once; they wait for the connection. Thread-safe.
  virtual std::shared_ptr<Channel> connect(const NetworkAddress& address, PeerService service,
                                           ChannelHandlers handlers) = 0;
};

/// Connects the servers of one database over TLS 1.3. A pre-shared key authenticates both sides, so
/// a server of another database or incarnation cannot connect. Thread-safe.
class PeerNetwork final : public ChannelNetwork {
 public:
  using ServiceExecutors = std::map<PeerService, std::vector<Executor>>;

  /// `executor` accepts connections. A service's channels use its `service_executors` in rotation,
  /// or `executor` if it has none. Each executor has one thread; stop them all before destroying
  /// this. `secret` has 32 bytes.
  PeerNetwork(Executor executor, std::string secret, ServiceExecutors service_executors = {})
      : executor_(std::move(executor)),
        tls_context_(std::move(secret)),
        service_executors_(std::move(service_executors)) {}

  void add_service(PeerService service, AcceptHandler handler) override;

  /// Returns the bound port.
  [[nodiscard]] Result<std::uint16_t> listen(const NetworkAddress& address);

  std::shared_ptr<Channel> connect(const NetworkAddress& address, PeerService service,
                                   ChannelHandlers handlers) override;

 private:
  const Executor& choose_executor(PeerService service);
  Task<> accept_channel(std::shared_ptr<TlsChannel> channel);

  Executor executor_;
  TlsContext tls_context_;
  const ServiceExecutors service_executors_;
  std::atomic<std::size_t> channel_count_ = 0;
  std::map<PeerService, AcceptHandler> services_;
};

}  // namespace fenceline
