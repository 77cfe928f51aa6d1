#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/clock.h"

namespace fenceline {

/// The keys of the last day with an upload attempt that the store may still apply. Such an attempt
/// can create its object again after the deletion, so that is repeated at growing intervals.
/// Thread-safe.
class UnansweredUploads {
 public:
  void add_key(const std::string& key, TimePoint now);
  /// Each of `prefixes` is a deleted key, or begins only keys that are garbage.
  void record_deletion(std::span<const std::string> prefixes, TimePoint now);
  /// Returns the keys to delete again, and schedules their next deletion.
  std::vector<std::string> take_due_keys(TimePoint now);

 private:
  std::mutex mutex_;
  /// The time of the first deletion, if there was one.
  std::map<std::string, std::optional<TimePoint>> deletion_times_;
  /// The same keys with their expiry, oldest first.
  std::deque<std::pair<TimePoint, std::string>> expiries_;
  std::multimap<TimePoint, std::string> due_keys_;
};

}  // namespace fenceline
