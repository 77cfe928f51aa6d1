#pragma once

// Invariant: under any arrival rate, signatures go to clients that can still use them.
//
// In order of arrival, a backlog longer than the clients' timeout makes every signature late, and
// their retries keep that backlog. So the newest client is served first. Its remaining steps must
// not then wait behind still newer clients, so they precede all signatures.
//
// That order alone gives each client the same chance. So that an overload from one source rejects
// no client of another, the source with the fewest waiting handshakes is served first.

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace fenceline {

enum class HandshakePhase : std::uint8_t { kBeforeSignature, kAfterSignature };

/// Orders the steps of TLS handshakes that wait for a thread. Performs no I/O and reads no clock.
template <typename Step>
class HandshakeQueue {
 public:
  using StepId = std::uint64_t;

  struct Insertion {
    StepId id = 0;
    /// If the steps before a signature exceeded the capacity: the oldest one of the source that has
    /// the most.
    std::optional<Step> evicted_step;
  };

  explicit HandshakeQueue(std::size_t capacity) : capacity_(capacity) {}

  /// Each operation takes time linear in the number of distinct values of `source`.
  [[nodiscard]] Insertion add_step(Step step, HandshakePhase phase,
                                   const std::string& source = "") {
    Insertion insertion{++last_id_};
    if (phase == HandshakePhase::kAfterSignature) {
      signed_steps_.emplace(insertion.id, std::move(step));
      return insertion;
    }
    unsigned_steps_[source].emplace(insertion.id, std::move(step));
    if (++unsigned_step_count_ > capacity_) {
      const auto entry = std::ranges::max_element(unsigned_steps_, is_served_before);
      insertion.evicted_step = extract_unsigned_step(entry, entry->second.begin()->first);
    }
    return insertion;
  }

  std::optional<Step> take_next_step() {
    if (!signed_steps_.empty())
      return std::move(signed_steps_.extract(signed_steps_.begin()).mapped());
    if (unsigned_steps_.empty()) return std::nullopt;
    const auto entry = std::ranges::min_element(unsigned_steps_, is_served_before);
    return extract_unsigned_step(entry, entry->second.rbegin()->first);
  }

  /// Returns false if the step has already left the queue.
  bool remove_step(StepId id) {
    const auto entry = std::ranges::find_if(
        unsigned_steps_, [&](const auto& candidate) { return candidate.second.contains(id); });
    if (entry == unsigned_steps_.end()) return signed_steps_.erase(id) > 0;
    extract_unsigned_step(entry, id);
    return true;
  }

  std::size_t get_size() const { return unsigned_step_count_ + signed_steps_.size(); }

 private:
  using Steps = std::map<StepId, Step>;
  using StepsBySource = std::map<std::string, Steps>;

  static bool is_served_before(const StepsBySource::value_type& left,
                               const StepsBySource::value_type& right) {
    if (left.second.size() != right.second.size()) return left.second.size() < right.second.size();
    return left.second.rbegin()->first > right.second.rbegin()->first;
  }

  Step extract_unsigned_step(StepsBySource::iterator entry, StepId id) {
    Step step = std::move(entry->second.extract(id).mapped());
    if (entry->second.empty()) unsigned_steps_.erase(entry);
    --unsigned_step_count_;
    return step;
  }

  std::size_t capacity_;
  StepId last_id_ = 0;
  /// No value is empty.
  StepsBySource unsigned_steps_;
  std::size_t unsigned_step_count_ = 0;
  Steps signed_steps_;
};

}  // namespace fenceline
