#pragma once

#include <boost/asio/io_context.hpp>

#include "cache/object_cache.h"
#include "pool_simulator/network.h"
#include "pool_simulator/store.h"
#include "replication/stream_publisher.h"

namespace fenceline::pool_simulator {

/// The server with index 0 is the primary, which reads through the pool but owns no extent.
NetworkAddress make_address(std::size_t server_index);

/// One process: the production cache, pool and publisher on an event loop of its own. It checks
/// the result and the duration of each read.
class Server {
 public:
  Server(Environment& environment, Network& network, std::size_t index, std::string zone = {});

  /// Runs what is ready, unless the server is paused.
  void poll_tasks();
  void start_read(std::uint32_t block_index, RequestClass request_class);

  void pause_server(Duration duration);
  /// Its tasks run to their end, without a network or a store.
  void stop_server(Duration notice_delay);
  /// Overrides the membership from the stream, until it changes or `restore_members` is called.
  void set_members(const std::vector<PoolMember>& members);
  void restore_members() { set_members(streamed_members_); }

  std::size_t get_index() const { return index_; }
  bool is_running() const { return host_.is_connected(); }
  bool is_paused() const { return Clock::now() < resume_time_; }
  bool is_idle() const { return context_.stopped(); }
  Host& get_host() { return host_; }
  Executor get_executor() { return context_.get_executor(); }
  ObjectCache& get_cache() { return cache_; }
  StoreClient& get_store() { return store_; }

 private:
  Task<> check_read(std::uint32_t block_index, RequestClass request_class);
  Task<> lead_followers();
  Task<> follow_primary();
  ChannelHandlers accept_follower(const std::shared_ptr<Channel>& channel);
  void handle_stream_message(std::string_view bytes);

  Environment& environment_;
  std::size_t index_;
  std::string zone_;
  asio::io_context context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  Host host_;
  StoreClient store_;
  ObjectCache cache_;
  StreamPublisher publisher_;
  std::shared_ptr<Channel> primary_channel_;
  std::vector<PoolMember> streamed_members_;
  TimePoint resume_time_;
};

}  // namespace fenceline::pool_simulator
