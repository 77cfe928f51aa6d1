#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <string_view>
#include <utility>

#include "common/clock.h"

namespace fenceline {

enum class WaitReason : std::uint8_t {
  kQueue,   ///< For admission, or for a thread
  kReplay,  ///< For a position of the log
  kPeer,    ///< For the network, and for the computation of another server
  kDisk,
  kQuota,  ///< For this server's share of the store's request limit
  kStore,
};

/// Indexed by `WaitReason`.
inline constexpr auto kWaitReasonNames =
    std::to_array<std::string_view>({"queue", "replay", "peer", "disk", "quota", "store"});

struct ReadCosts {
  Duration& operator[](WaitReason reason) { return waits[std::to_underlying(reason)]; }
  Duration operator[](WaitReason reason) const { return waits[std::to_underlying(reason)]; }
  friend bool operator==(const ReadCosts&, const ReadCosts&) = default;

  std::array<Duration, kWaitReasonNames.size()> waits{};
  std::uint64_t store_request_count = 0;
};

/// What the reads of one statement, or of one request of a peer, have cost, and whether anybody
/// still needs them. Reads no clock. Thread-safe. See journal/read-path.md.
///
/// Invariant: the waits add up to at most the elapsed time. Concurrent reads overlap, and an outer
/// wait encloses inner ones, so only the part of a wait that follows all recorded ones counts.
class ReadAccount {
 public:
  /// Records a wait that has just ended. `parts` are the costs of the work that it awaited, which
  /// has another account. The rest of the wait counts for `reason`.
  void record_wait(WaitReason reason, TimePoint start_time, TimePoint end_time,
                   const ReadCosts& parts = {});
  void count_store_request();

  ReadCosts get_costs() const;
  /// Resets the costs. A wait that began before `now` is ignored from then on, because it belongs
  /// to a statement that has ended.
  ReadCosts take_costs(TimePoint now);

  /// No further read starts afterwards. One that others can share continues.
  void abandon() { is_abandoned_ = true; }
  bool is_abandoned() const { return is_abandoned_; }

 private:
  std::atomic<bool> is_abandoned_ = false;
  mutable std::mutex mutex_;
  TimePoint reset_time_;
  TimePoint last_end_time_;
  ReadCosts costs_;
};

}  // namespace fenceline
