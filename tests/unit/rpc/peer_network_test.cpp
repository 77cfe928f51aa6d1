#include "rpc/peer_network.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <filesystem>
#include <future>
#include <mutex>

#include "common/cryptography.h"
#include "common/runtime.h"
#include "common/tcp_listener.h"
#include "support/result_matchers.h"
#include "support/waiting.h"

namespace fenceline {
namespace {

using Messages = std::vector<std::string>;

/// Records what one end of a channel receives.
class Receiver {
 public:
  ChannelHandlers make_handlers() {
    return {[this](std::string_view message) {
              const std::scoped_lock lock(mutex_);
              messages_.emplace_back(message);
            },
            [this] { ++close_count; }};
  }

  Messages wait_for_messages(std::size_t count) {
    wait_until([&] {
      const std::scoped_lock lock(mutex_);
      return messages_.size() >= count;
    });
    const std::scoped_lock lock(mutex_);
    return messages_;
  }

  Messages wait_for_close() {
    wait_until([&] { return close_count > 0; });
    return wait_for_messages(0);
  }

  std::atomic<int> close_count = 0;

 private:
  std::mutex mutex_;
  Messages messages_;
};

/// A server that echoes on kCache, and a client.
class PeerNetworkTest : public testing::Test {
 protected:
  PeerNetworkTest() {
    // Creates the logger before any thread does: ThreadSanitizer cannot see spdlog's own guard.
    spdlog::default_logger();
    server_.add_service(PeerService::kCache, [this](const std::shared_ptr<Channel>& channel) {
      ++accept_count_;
      ChannelHandlers handlers = server_receiver_.make_handlers();
      handlers.on_message = [channel, record = handlers.on_message](std::string_view message) {
        record(message);
        channel->send_message(message);
      };
      return handlers;
    });
    address_.port = expect_ok(server_.listen(address_));
  }
  ~PeerNetworkTest() override {
    server_loop_.stop();
    service_loops_.stop();
    client_loop_.stop();
  }

  std::shared_ptr<Channel> connect(PeerService service = PeerService::kCache) {
    return client_.connect(address_, service, client_receiver_.make_handlers());
  }

  Receiver server_receiver_;
  Receiver client_receiver_;
  std::atomic<int> accept_count_ = 0;
  EventLoop server_loop_{"server"};
  EventLoopGroup service_loops_{"service", 2};
  EventLoop client_loop_{"client"};
  const std::string secret_ = generate_random_bytes(32);
  PeerNetwork server_{server_loop_.get_executor(),
                      secret_,
                      {{PeerService::kCache, service_loops_.get_executors()}}};
  PeerNetwork client_{client_loop_.get_executor(), secret_};
  PeerNetwork foreign_client_{client_loop_.get_executor(), generate_random_bytes(32)};
  NetworkAddress address_{"127.0.0.1", 0};
};

RC_GTEST_FIXTURE_PROP(PeerNetworkTest, preserves_message_boundaries_and_order, ()) {
  const auto sizes = *rc::gen::container<std::vector<std::size_t>>(
      rc::gen::inRange<std::size_t>(0, *rc::gen::element(4, 20'000, 300'000)));
  const auto channel = connect();
  Messages messages;
  for (const std::size_t size : sizes) {
    const std::string_view message = messages.emplace_back(generate_random_bytes(size));
    if (*rc::gen::arbitrary<bool>()) {
      channel->send_shared_message(SharedBytes(std::string(message)));
    } else {
      channel->send_message(message.substr(0, size / 3), message.substr(size / 3));
    }
  }
  RC_ASSERT(client_receiver_.wait_for_messages(sizes.size()) == messages);
}

TEST_F(PeerNetworkTest, keeps_order_of_each_sending_thread) {
  const auto channel = connect();
  std::vector<std::jthread> senders;
  for (const char sender : {'a', 'b', 'c', 'd'}) {
    senders.emplace_back([=] {
      for (int index = 0; index < 5000; ++index)
        channel->send_message(sender + std::to_string(index));
    });
  }
  std::map<char, int> next_indexes;
  for (const std::string& message : client_receiver_.wait_for_messages(20'000)) {
    ASSERT_EQ(message.substr(1), std::to_string(next_indexes[message[0]]++));
  }
}

TEST_F(PeerNetworkTest, serves_other_channels_while_one_service_thread_is_blocked) {
  std::promise<void> release;
  asio::post(service_loops_.get_executor(0), [done = release.get_future()] { done.wait(); });
  const std::string large_message = generate_random_bytes(16 << 20);
  connect()->send_message(large_message);
  connect()->send_message(large_message);
  EXPECT_EQ(client_receiver_.wait_for_messages(1).size(), 1);
  release.set_value();
  EXPECT_TRUE(client_receiver_.wait_for_messages(2) == Messages(2, large_message));
}

TEST_F(PeerNetworkTest, sends_from_calling_thread) {
  const auto channel = connect();
  channel->send_message("first");
  client_receiver_.wait_for_messages(1);
  client_loop_.stop();
  channel->send_message("second");
  EXPECT_EQ(server_receiver_.wait_for_messages(2), (Messages{"first", "second"}));
}

TEST_F(PeerNetworkTest, notifies_both_ends_of_close_once) {
  const auto channel = connect();
  channel->send_message("before");
  client_receiver_.wait_for_messages(1);
  channel->close();
  channel->send_message("after");
  channel->close();
  EXPECT_EQ(server_receiver_.wait_for_close(), Messages{"before"});
  EXPECT_EQ(client_receiver_.wait_for_close(), Messages{"before"});
  EXPECT_EQ(client_receiver_.close_count, 1);
}

TEST_F(PeerNetworkTest, closes_channel_before_it_connects) {
  connect()->close();
  EXPECT_EQ(client_receiver_.wait_for_close(), Messages{});
}

TEST_F(PeerNetworkTest, refuses_wrong_secret) {
  foreign_client_.connect(address_, PeerService::kCache, client_receiver_.make_handlers())
      ->send_message("request");
  EXPECT_EQ(client_receiver_.wait_for_close(), Messages{});
  EXPECT_EQ(accept_count_, 0);
}

TEST_F(PeerNetworkTest, refuses_unknown_service) {
  connect(PeerService::kLogStream)->send_message("request");
  EXPECT_EQ(client_receiver_.wait_for_close(), Messages{});
  EXPECT_EQ(accept_count_, 0);
}

TEST_F(PeerNetworkTest, refuses_other_protocol_versions) {
  const TlsContext context(secret_);
  const auto send_preamble = [&](std::string_view preamble) {
    TcpSocket socket(client_loop_.get_executor());
    socket.connect({asio::ip::make_address(address_.host), address_.port});
    TlsSession session(context, TlsSession::Role::kClient);
    std::string input(4096, '\0');
    for (std::string plaintext; !session.is_established();) {
      asio::write(socket, asio::dynamic_buffer(session.get_output()));
      const std::size_t size = socket.read_some(asio::buffer(input));
      ASSERT_TRUE(session.decrypt_bytes({input.data(), size}, plaintext));
    }
    ASSERT_TRUE(session.encrypt_bytes(preamble));
    asio::write(socket, asio::dynamic_buffer(session.get_output()));
    boost::system::error_code end_of_stream;
    socket.shutdown(TcpSocket::shutdown_send, end_of_stream);
    asio::read(socket, asio::dynamic_buffer(input), end_of_stream);
  };
  // The preambles of releases 2 to 4, and of a later release.
  send_preamble("F");
  send_preamble("\3F");
  send_preamble("\4F");
  send_preamble("\6F");
  EXPECT_EQ(accept_count_, 0);
  send_preamble("\5F");
  EXPECT_EQ(accept_count_, 1);
}

TEST_F(PeerNetworkTest, refuses_plain_text_and_keeps_serving) {
  TcpSocket socket(client_loop_.get_executor());
  socket.connect({asio::ip::make_address(address_.host), address_.port});
  asio::write(socket, asio::buffer("C and a request without TLS"));
  std::string response;
  boost::system::error_code end_of_stream;
  asio::read(socket, asio::dynamic_buffer(response), end_of_stream);
  EXPECT_EQ(accept_count_, 0);
  connect()->send_message("request");
  EXPECT_EQ(client_receiver_.wait_for_messages(1), Messages{"request"});
}

TEST_F(PeerNetworkTest, times_out_handshake_with_paused_server) {
  server_loop_.stop();
  connect()->send_message("request");
  EXPECT_EQ(client_receiver_.wait_for_close(), Messages{});
}

TEST_F(PeerNetworkTest, delivers_no_message_after_one_that_overflowed_queue) {
  const auto channel = connect();
  channel->send_message("first");
  client_receiver_.wait_for_messages(1);
  asio::post(client_loop_.get_executor(), [channel] {
    channel->send_message(std::string(129 << 20, 'x'));
    channel->send_message("third");
  });
  EXPECT_EQ(server_receiver_.wait_for_close(), Messages{"first"});
}

TEST_F(PeerNetworkTest, probes_an_idle_outgoing_connection) {
  connect()->send_message("request");
  client_receiver_.wait_for_messages(1);
  int connection_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_in peer{};
    socklen_t size = sizeof(peer);
    if (getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size) != 0 ||
        peer.sin_family != AF_INET || ntohs(peer.sin_port) != address_.port) {
      continue;
    }
    int has_keepalive = 0;
    size = sizeof(has_keepalive);
    getsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &has_keepalive, &size);
    EXPECT_EQ(has_keepalive, 1);
    ++connection_count;
  }
  EXPECT_EQ(connection_count, 1);
}

TEST_F(PeerNetworkTest, reports_address_in_use) {
  EXPECT_EQ(get_error_code(client_.listen(address_)), ErrorCode::kIoError);
}

}  // namespace
}  // namespace fenceline
