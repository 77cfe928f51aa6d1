#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cache/object_cache.h"
#include "replication/stream_messages.pb.h"
#include "rpc/peer_network.h"

namespace fenceline {

/// A follower's side of the stream; see `StreamPublisher`. Use it only on its executor's thread.
class StreamSubscriber {
 public:
  using MessageHandler = std::function<void(const proto::StreamMessage&)>;

  /// `on_message` runs on `executor`, `log_delay` after a message arrives. Objects go to `cache`
  /// instead. Stop `executor` before destroying this.
  StreamSubscriber(Executor executor, ChannelNetwork& network, ObjectCache& cache,
                   Duration log_delay, MessageHandler on_message)
      : executor_(std::move(executor)),
        network_(network),
        cache_(cache),
        log_delay_(log_delay),
        on_message_(std::move(on_message)) {}

  /// Keeps a stream from `address` that has not timed out. Returns whether it opened a new one,
  /// on which the primary sends nothing before the first report.
  bool open_stream(const std::string& address);
  void close_stream();
  bool has_stream() const { return channel_ != nullptr; }

  /// Requires `has_stream`.
  void send_report(const proto::FollowerReport& report);

 private:
  Task<> receive_message(std::string bytes);

  const Executor executor_;
  ChannelNetwork& network_;
  ObjectCache& cache_;
  const Duration log_delay_;
  const MessageHandler on_message_;
  std::shared_ptr<Channel> channel_;
  std::string primary_address_;
  TimePoint last_message_time_;
};

}  // namespace fenceline
