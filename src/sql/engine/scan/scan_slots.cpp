#include "sql/engine/scan/scan_slots.h"

#include <algorithm>

#include "common/assertion.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

prometheus::Gauge& get_scan_gauge(const std::string& state) {
  return get_gauge("fenceline_large_scans", "Large scans, by state", {{"state", state}});
}

}  // namespace

ScanSlots::ScanId ScanSlots::create_id(std::int64_t statement_start_time) {
  const std::scoped_lock lock(mutex_);
  return {statement_start_time, ++scan_count_};
}

std::shared_ptr<Event> ScanSlots::begin_fetch(ScanId scan, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (!running_.contains(scan)) {
    // The event of an earlier call stays unset for as long as the scan is queued.
    const std::shared_ptr<Event> admission =
        queued_.try_emplace(scan, std::make_shared<Event>()).first->second;
    assign_slots(now);
    if (!running_.contains(scan)) return admission;
  }
  ++running_.at(scan).fetch_count;
  return nullptr;
}

void ScanSlots::end_fetch(ScanId scan, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Slot& slot = running_.at(scan);
  FENCELINE_ASSERT(slot.fetch_count > 0);
  --slot.fetch_count;
  slot.last_use_time = now;
}

void ScanSlots::remove_scan(ScanId scan, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  running_.erase(scan);
  queued_.erase(scan);
  assign_slots(now);
}

void ScanSlots::assign_slots(TimePoint now) {
  static auto& running_count = get_scan_gauge("running");
  static auto& queued_count = get_scan_gauge("queued");
  const auto is_idle = [&](const auto& entry) {
    return entry.second.fetch_count == 0 && now - entry.second.last_use_time >= kIdleTimeout;
  };
  while (!queued_.empty()) {
    if (running_.size() == slot_count_) {
      const auto idle = std::ranges::find_if(running_, is_idle);
      if (idle == running_.end()) break;
      running_.erase(idle);
    }
    const auto next = queued_.extract(queued_.begin());
    running_.emplace(next.key(), Slot{0, now});
    next.mapped()->set();
  }
  FENCELINE_ASSERT(running_.size() <= slot_count_);
  running_count.Set(static_cast<double>(running_.size()));
  queued_count.Set(static_cast<double>(queued_.size()));
}

}  // namespace fenceline
