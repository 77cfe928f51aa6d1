#include "server/handshake_pool.h"

#include <boost/asio/post.hpp>

#include "common/event.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

constexpr int kNiceness = 10;
/// An overload never reaches the old steps, so they check their connections by themselves.
constexpr Duration kConnectionCheckInterval = std::chrono::seconds(1);

Status report_dropped_handshake(const std::string& reason) {
  get_counter("fenceline_dropped_handshakes_total", "TLS handshakes that ended in the queue",
              {{"reason", reason}})
      .Increment();
  return make_error(ErrorCode::kConnectionFailure, "TLS handshake dropped: reason={}", reason);
}

}  // namespace

struct HandshakePool::Step {
  std::function<bool()> is_connected;
  std::function<void()> compute;
  /// Set by whoever takes the step out of the queue.
  AsyncValue<Status> status;
};

HandshakePool::HandshakePool(std::size_t thread_count, std::size_t queue_capacity)
    : queue_(queue_capacity),
      idle_thread_count_(thread_count),
      loop_("tls", thread_count, kNiceness) {}

Task<Status> HandshakePool::run_step(HandshakePhase phase, std::function<bool()> is_connected,
                                     std::function<void()> compute, std::string source) {
  const auto step = std::make_shared<Step>(std::move(is_connected), std::move(compute));
  std::unique_lock lock(mutex_);
  const auto [id, evicted_step] = queue_.add_step(step, phase, source);
  publish_queue_size();
  if (idle_thread_count_ > 0) {
    --idle_thread_count_;
    asio::post(loop_.get_executor(), [this] { run_queued_steps(); });
  }
  lock.unlock();
  if (evicted_step) (*evicted_step)->status.set(report_dropped_handshake("queue_full"));
  while (true) {
    const std::optional<Status> status =
        co_await step->status.wait_until(make_deadline(kConnectionCheckInterval));
    if (status) co_return *status;
    if (step->is_connected()) continue;
    const std::scoped_lock removal_lock(mutex_);
    if (queue_.remove_step(id)) step->status.set(report_dropped_handshake("closed"));
    publish_queue_size();
  }
}

void HandshakePool::run_queued_steps() {
  std::unique_lock lock(mutex_);
  while (const std::shared_ptr<Step> step = queue_.take_next_step().value_or(nullptr)) {
    publish_queue_size();
    lock.unlock();
    const bool is_connected = step->is_connected();
    if (is_connected) step->compute();
    step->status.set(is_connected ? Status() : report_dropped_handshake("closed"));
    lock.lock();
  }
  ++idle_thread_count_;
}

void HandshakePool::publish_queue_size() {
  static auto& gauge =
      get_gauge("fenceline_queued_handshakes", "TLS handshakes that wait for a thread");
  const auto size = static_cast<double>(queue_.get_size());
  gauge.Increment(size - std::exchange(published_queue_size_, size));
}

}  // namespace fenceline
