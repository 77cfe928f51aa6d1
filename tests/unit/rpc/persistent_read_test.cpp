#include "rpc/persistent_read.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>

namespace fenceline {
namespace {

/// The loop runs only in `run_handlers`, so all that arrives between two calls shares one edge.
class PersistentReadTest : public testing::Test {
 protected:
  PersistentReadTest() {
    asio::ip::tcp::acceptor acceptor(loop_, {asio::ip::address_v4::loopback(), 0});
    sender_.connect(acceptor.local_endpoint());
    acceptor.accept(receiver_);
    spawn_task(loop_.get_executor(), read_input());
    run_handlers();
  }

  Task<> read_input() {
    const auto append_input = [&](std::size_t size) {
      input_.append(buffer_.data(), size);
      return input_ != "stop";
    };
    co_await read_persistently(receiver_, buffer_, append_input);
    has_ended_ = true;
  }

  void run_handlers() {
    loop_.restart();
    while (loop_.poll() > 0) continue;
  }

  /// Waits until the receiver has one of `events`, or an error, and then runs the loop.
  void handle_events(short events) {
    pollfd request{receiver_.native_handle(), events, 0};
    ASSERT_EQ(poll(&request, 1, -1), 1);
    run_handlers();
  }

  void send_bytes(std::string_view bytes) { asio::write(sender_, asio::buffer(bytes)); }

  asio::io_context loop_;
  TcpSocket sender_{loop_};
  TcpSocket receiver_{loop_};
  std::array<char, 4> buffer_{};
  std::string input_;
  bool has_ended_ = false;
};

TEST_F(PersistentReadTest, reads_input_of_any_size_after_each_edge) {
  sender_.set_option(asio::ip::tcp::no_delay(true));
  for (const std::string_view bytes : {"a", "1234", "12345678", "more than the buffer", "b"}) {
    send_bytes(bytes);
    handle_events(POLLIN);
    EXPECT_EQ(std::exchange(input_, {}), bytes);
  }
  EXPECT_FALSE(has_ended_);
}

TEST_F(PersistentReadTest, notices_an_end_that_arrives_together_with_input) {
  send_bytes("a");
  sender_.close();
  handle_events(POLLRDHUP);
  EXPECT_EQ(input_, "a");
  EXPECT_TRUE(has_ended_);
}

TEST_F(PersistentReadTest, notices_a_reset_that_arrives_together_with_input) {
  send_bytes("a");
  sender_.set_option(asio::socket_base::linger(true, 0));
  sender_.close();
  handle_events(POLLRDHUP);
  EXPECT_TRUE(has_ended_);
}

TEST_F(PersistentReadTest, ends_when_its_socket_is_closed) {
  receiver_.close();
  run_handlers();
  EXPECT_TRUE(has_ended_);
}

TEST_F(PersistentReadTest, reads_nothing_after_the_callback_has_refused) {
  send_bytes("stop and more");
  handle_events(POLLIN);
  EXPECT_EQ(input_, "stop");
  EXPECT_TRUE(has_ended_);
}

}  // namespace
}  // namespace fenceline
