#include "rpc/peer_network.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <mutex>

#include "common/byte_order.h"
#include "common/tcp_listener.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxQueuedBytes = std::size_t{128} << 20;
constexpr std::size_t kReadSize = 64 << 10;
constexpr Duration kHandshakeTimeout = 3s;
/// Ends a connection whose data stays unacknowledged. Otherwise, after a network partition, it
/// would stay silent until the next retransmission, which may be two minutes away.
constexpr unsigned int kDeliveryTimeoutMs = 10'000;

void configure_socket(TcpSocket& socket) {
  socket.set_option(asio::ip::tcp::no_delay(true));
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kDeliveryTimeoutMs,
             sizeof(kDeliveryTimeoutMs));
}

class TlsChannel final : public Channel, public std::enable_shared_from_this<TlsChannel> {
 public:
  TlsChannel(TcpSocket socket, asio::ssl::context& context)
      : stream_(std::move(socket), context), executor_(stream_.get_executor()) {}

  void send_message(std::string_view header, std::string_view payload) override {
    std::unique_lock lock(mutex_);
    if (is_closed_) return;
    if (queued_.size() + header.size() + payload.size() > kMaxQueuedBytes) return close();
    append_big_endian(queued_, static_cast<std::uint32_t>(header.size() + payload.size()));
    queued_.append(header).append(payload);
    if (std::exchange(is_writer_busy_, true)) return;
    lock.unlock();
    spawn_task(executor_, write_queued(shared_from_this()));
  }

  void close() override {
    is_closed_ = true;
    asio::post(executor_, [self = shared_from_this()] {
      boost::system::error_code ignored;
      self->stream_.next_layer().close(ignored);
    });
  }

  static Task<> run_client(std::shared_ptr<TlsChannel> self, NetworkAddress address,
                           PeerService service, ChannelHandlers handlers) {
    try {
      asio::steady_timer timer = self->start_handshake_timer();
      asio::ip::tcp::resolver resolver(self->executor_);
      const auto endpoints =
          co_await resolver.async_resolve(address.host, std::to_string(address.port));
      // Connecting would reopen the socket.
      if (self->is_closed_) co_return handlers.on_close();
      co_await asio::async_connect(self->stream_.next_layer(), endpoints);
      configure_socket(self->stream_.next_layer());
      // No certificate is trusted, so a server that offers one in place of the key is refused.
      self->stream_.set_verify_mode(asio::ssl::verify_peer);
      co_await self->stream_.async_handshake(asio::ssl::stream_base::client);
      co_await asio::async_write(self->stream_, asio::buffer(&service, 1));
      timer.cancel();
      co_await self->read_messages(handlers);
    } catch (const boost::system::system_error& error) {
      spdlog::debug("connection to peer {} ended: {}", address, error.code().message());
      self->close();
    }
    handlers.on_close();
  }

  static Task<> run_server(std::shared_ptr<TlsChannel> self,
                           const std::map<PeerService, PeerNetwork::AcceptHandler>& services) {
    ChannelHandlers handlers;
    try {
      asio::steady_timer timer = self->start_handshake_timer();
      configure_socket(self->stream_.next_layer());
      co_await self->stream_.async_handshake(asio::ssl::stream_base::server);
      PeerService service{};
      co_await asio::async_read(self->stream_, asio::buffer(&service, 1));
      timer.cancel();
      if (!services.contains(service)) co_return;
      handlers = services.at(service)(self);
      co_await self->read_messages(handlers);
    } catch (const boost::system::system_error& error) {
      spdlog::debug("connection from a peer ended: {}", error.code().message());
      self->close();
    }
    if (handlers.on_close) handlers.on_close();
  }

 private:
  asio::steady_timer start_handshake_timer() {
    asio::steady_timer timer(executor_, kHandshakeTimeout);
    timer.async_wait([self = shared_from_this()](boost::system::error_code error) {
      if (!error) self->close();
    });
    return timer;
  }

  /// Releases the messages that waited for the handshake, and reads until the channel closes.
  Task<> read_messages(const ChannelHandlers& handlers) {
    spawn_task(executor_, write_queued(shared_from_this()));
    std::string input(kReadSize, '\0');
    std::size_t size = 0;
    while (!is_closed_ && size <= kMaxQueuedBytes) {
      if (size == input.size()) input.resize(2 * size);
      size += co_await stream_.async_read_some(asio::buffer(&input[size], input.size() - size));
      std::string_view rest(input.data(), size);
      while (!is_closed_ && rest.size() >= sizeof(std::uint32_t)) {
        const std::size_t length = load_big_endian<std::uint32_t>(rest.data());
        if (rest.size() - sizeof(std::uint32_t) < length) break;
        handlers.on_message(rest.substr(sizeof(std::uint32_t), length));
        rest.remove_prefix(sizeof(std::uint32_t) + length);
      }
      if (rest.size() < size) std::memmove(input.data(), rest.data(), rest.size());
      size = rest.size();
    }
    close();
  }

  static Task<> write_queued(std::shared_ptr<TlsChannel> self) {
    try {
      for (std::string output = self->take_queued(); !output.empty();
           output = self->take_queued()) {
        co_await asio::async_write(self->stream_, asio::buffer(output));
      }
    } catch (const boost::system::system_error&) {
      self->close();
    }
  }

  std::string take_queued() {
    const std::scoped_lock lock(mutex_);
    is_writer_busy_ = !queued_.empty();
    return std::exchange(queued_, {});
  }

  asio::ssl::stream<TcpSocket> stream_;
  Executor executor_;
  std::atomic<bool> is_closed_ = false;
  std::mutex mutex_;
  std::string queued_;
  /// Also true until the handshake has ended.
  bool is_writer_busy_ = true;
};

int get_secret_index() {
  static const int index = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

unsigned int copy_secret(SSL* connection, const char*, unsigned char* key, unsigned int capacity) {
  const auto& secret = *static_cast<const std::string*>(
      SSL_CTX_get_ex_data(SSL_get_SSL_CTX(connection), get_secret_index()));
  return static_cast<unsigned int>(secret.copy(reinterpret_cast<char*>(key), capacity));
}

unsigned int copy_identity_and_secret(SSL* connection, const char* hint, char* identity,
                                      unsigned int identity_capacity, unsigned char* key,
                                      unsigned int capacity) {
  std::snprintf(identity, identity_capacity, "fenceline");
  return copy_secret(connection, hint, key, capacity);
}

}  // namespace

PeerNetwork::PeerNetwork(Executor executor, std::string secret)
    : executor_(std::move(executor)),
      secret_(std::move(secret)),
      tls_context_(std::make_unique<asio::ssl::context>(asio::ssl::context::tlsv13)) {
  SSL_CTX* context = tls_context_->native_handle();
  SSL_CTX_set_ex_data(context, get_secret_index(), &secret_);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_psk_client_callback(context, copy_identity_and_secret);
  SSL_CTX_set_psk_server_callback(context, copy_secret);
}

PeerNetwork::~PeerNetwork() = default;

void PeerNetwork::add_service(PeerService service, AcceptHandler handler) {
  asio::post(executor_, [=, this] { services_.emplace(service, handler); });
}

Result<std::uint16_t> PeerNetwork::listen(const NetworkAddress& address) {
  const auto serve = [this](TcpSocket socket) {
    return TlsChannel::run_server(std::make_shared<TlsChannel>(std::move(socket), *tls_context_),
                                  services_);
  };
  ASSIGN_OR_RETURN(const auto endpoint,
                   start_tcp_listener(executor_, address, [this] { return executor_; }, serve));
  return endpoint.port();
}

std::shared_ptr<Channel> PeerNetwork::connect(const NetworkAddress& address, PeerService service,
                                              ChannelHandlers handlers) {
  auto channel = std::make_shared<TlsChannel>(TcpSocket(executor_), *tls_context_);
  // Posted, so that no handler runs before this call returns.
  asio::post(executor_, [=, this, handlers = std::move(handlers)] {
    spawn_task(executor_, TlsChannel::run_client(channel, address, service, handlers));
  });
  return channel;
}

}  // namespace fenceline
