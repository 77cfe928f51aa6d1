#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "common/network_address.h"
#include "common/task.h"

namespace boost::asio::ssl {
class context;
}

namespace fenceline {

/// An ordered stream of messages between two servers. Thread-safe.
class Channel {
 public:
  virtual ~Channel() = default;

  /// Never blocks. Closes the channel instead of queueing without bound for a slow peer, so
  /// the peer receives a prefix of the messages, without a gap.
  virtual void send_message(std::string_view header, std::string_view payload = {}) = 0;
  /// Discards the messages that are still queued in either direction.
  virtual void close() = 0;
};

/// Called on the network's executor. `on_close` is called once, also if the connection fails.
struct ChannelHandlers {
  std::function<void(std::string_view)> on_message;
  std::function<void()> on_close;
};

/// The first byte on a connection.
enum class PeerService : char { kCache = 'C', kLogStream = 'L' };

/// Opens and accepts channels. The simulator has an implementation without sockets.
class ChannelNetwork {
 public:
  using AcceptHandler = std::function<ChannelHandlers(std::shared_ptr<Channel>)>;

  virtual ~ChannelNetwork() = default;

  /// Until then, connections to `service` are closed.
  virtual void add_service(PeerService service, AcceptHandler handler) = 0;

  /// Messages may be sent at once; they wait for the connection. Thread-safe.
  virtual std::shared_ptr<Channel> connect(const NetworkAddress& address, PeerService service,
                                           ChannelHandlers handlers) = 0;
};

/// Connects the servers of one database over TLS 1.3. A pre-shared key authenticates both sides, so
/// a server of another database or incarnation cannot connect.
class PeerNetwork final : public ChannelNetwork {
 public:
  /// `executor` has one thread. `secret` has 32 bytes. Stop `executor` before destroying this.
  PeerNetwork(Executor executor, std::string secret);
  ~PeerNetwork() override;

  void add_service(PeerService service, AcceptHandler handler) override;

  /// Returns the bound port.
  [[nodiscard]] Result<std::uint16_t> listen(const NetworkAddress& address);

  std::shared_ptr<Channel> connect(const NetworkAddress& address, PeerService service,
                                   ChannelHandlers handlers) override;

 private:
  Executor executor_;
  std::string secret_;
  std::unique_ptr<asio::ssl::context> tls_context_;
  std::map<PeerService, AcceptHandler> services_;
};

}  // namespace fenceline
