#pragma once

// Invariant: under any arrival rate, signatures go to clients that can still use them.
//
// In order of arrival, a backlog longer than the clients' timeout makes every signature late, and
// their retries keep that backlog. So the newest client is served first. Its remaining steps must
// not then wait behind still newer clients, so they precede all signatures.

#include <cstdint>
#include <map>
#include <optional>

namespace fenceline {

enum class HandshakePhase : std::uint8_t { kBeforeSignature, kAfterSignature };

/// Orders the steps of TLS handshakes that wait for a thread. Performs no I/O and reads no clock.
template <typename Step>
class HandshakeQueue {
 public:
  using StepId = std::uint64_t;

  struct Insertion {
    StepId id = 0;
    /// The oldest step before a signature, if their number exceeded the capacity.
    std::optional<Step> evicted_step;
  };

  explicit HandshakeQueue(std::size_t capacity) : capacity_(capacity) {}

  [[nodiscard]] Insertion add_step(Step step, HandshakePhase phase) {
    Insertion insertion{++last_id_};
    Steps& steps = phase == HandshakePhase::kAfterSignature ? signed_steps_ : unsigned_steps_;
    steps.emplace(insertion.id, std::move(step));
    if (unsigned_steps_.size() > capacity_)
      insertion.evicted_step = extract_step(unsigned_steps_, unsigned_steps_.begin());
    return insertion;
  }

  std::optional<Step> take_next_step() {
    if (!signed_steps_.empty()) return extract_step(signed_steps_, signed_steps_.begin());
    if (unsigned_steps_.empty()) return std::nullopt;
    return extract_step(unsigned_steps_, std::prev(unsigned_steps_.end()));
  }

  /// Returns false if the step has already left the queue.
  bool remove_step(StepId id) { return unsigned_steps_.erase(id) + signed_steps_.erase(id) > 0; }

  std::size_t get_size() const { return unsigned_steps_.size() + signed_steps_.size(); }

 private:
  using Steps = std::map<StepId, Step>;

  static Step extract_step(Steps& steps, Steps::iterator position) {
    return std::move(steps.extract(position).mapped());
  }

  std::size_t capacity_;
  StepId last_id_ = 0;
  Steps unsigned_steps_;
  Steps signed_steps_;
};

}  // namespace fenceline
