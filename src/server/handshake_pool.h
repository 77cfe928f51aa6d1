#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "common/result.h"
#include "common/runtime.h"
#include "server/handshake_queue.h"

namespace fenceline {

/// Low-priority threads for TLS handshakes, whose signature takes about a millisecond. Thread-safe.
class HandshakePool {
 public:
  HandshakePool(std::size_t thread_count, std::size_t queue_capacity);

  /// Calls `compute` on a thread of the pool, in the order of `HandshakeQueue`. `is_connected` must
  /// be thread-safe. Errors, without a call of `compute`: kConnectionFailure if the step is
  /// evicted, or if `is_connected` becomes false.
  Task<Status> run_step(HandshakePhase phase, std::function<bool()> is_connected,
                        std::function<void()> compute, std::string source = "");

 private:
  struct Step;

  void run_queued_steps();
  /// The caller holds `mutex_`.
  void publish_queue_size();

  std::mutex mutex_;
  HandshakeQueue<std::shared_ptr<Step>> queue_;
  std::size_t idle_thread_count_;
  /// The part of the gauge that belongs to this pool.
  double published_queue_size_ = 0;
  /// Not the compute pool, where a login would wait behind bulk loads.
  EventLoop loop_;
};

}  // namespace fenceline
