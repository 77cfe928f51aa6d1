#pragma once

#include <functional>
#include <string_view>

#include "common/bytes.h"
#include "common/task.h"

namespace fenceline {

/// An ordered stream of messages between two servers. Thread-safe.
///
/// Sending never blocks. A channel closes instead of queueing without bound for a slow peer, so the
/// peer receives a prefix of the messages, without a gap.
class Channel {
 public:
  virtual ~Channel() = default;

  /// Encrypts and writes on the calling thread, unless earlier messages are still queued. The
  /// messages sent during calls of `on_message` for one read share one write.
  virtual void send_message(std::string_view header, std::string_view payload = {}) = 0;
  /// For a message that many channels send: keeps a reference, and encrypts on `get_executor`.
  virtual void send_shared_message(SharedBytes message) = 0;
  /// Discards the messages that are still queued in either direction.
  virtual void close() = 0;

  /// Has one thread.
  virtual Executor get_executor() const = 0;
};

/// Called on the channel's executor. `on_close` is called once, also if the connection fails.
struct ChannelHandlers {
  std::function<void(std::string_view)> on_message;
  std::function<void()> on_close;
};

}  // namespace fenceline
