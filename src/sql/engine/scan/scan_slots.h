#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "common/event.h"

namespace fenceline {

/// Limits the number of large scans that run at once, and admits the others in the order of their
/// statements. A scan whose consumer has stopped, as that of an idle cursor, loses its slot to a
/// waiting scan, so no scan waits for a client or for another scan of its own statement.
/// Reads no clock. Thread-safe.
class ScanSlots {
 public:
  static constexpr Duration kIdleTimeout = std::chrono::seconds(1);

  /// The start time of the statement, and a sequence number.
  using ScanId = std::pair<std::int64_t, std::uint64_t>;

  explicit ScanSlots(std::size_t slot_count) : slot_count_(slot_count) {}

  ScanId create_id(std::int64_t statement_start_time);

  /// Returns null if `scan` has a slot, which it then keeps until the matching `end_fetch`.
  /// Otherwise `scan` is queued: call this again when the result is set, and periodically.
  std::shared_ptr<Event> begin_fetch(ScanId scan, TimePoint now);
  void end_fetch(ScanId scan, TimePoint now);
  /// Releases the slot or the queue position of `scan`, which has no fetch in progress.
  void remove_scan(ScanId scan, TimePoint now);

 private:
  struct Slot {
    std::size_t fetch_count = 0;
    TimePoint last_use_time;
  };

  /// Requires `mutex_`.
  void assign_slots(TimePoint now);

  const std::size_t slot_count_;
  std::mutex mutex_;
  std::uint64_t scan_count_ = 0;
  std::map<ScanId, Slot> running_;
  std::map<ScanId, std::shared_ptr<Event>> queued_;
};

}  // namespace fenceline
