#pragma once

#include <absl/time/time.h>

#include <mutex>
#include <optional>
#include <string_view>

#include "common/clock.h"

namespace fenceline {

/// The bounds of what the store's clock shows at one moment.
struct StoreTime {
  absl::Time earliest;
  absl::Time latest;
};

/// Follows the store's clock through the Date header of its responses. Thread-safe.
class StoreClock {
 public:
  /// Ignores a `date` that is empty or malformed.
  void record_date(std::string_view date, TimePoint send_time, TimePoint receive_time);
  /// Returns nothing unless a request of the last 2 s has had a date.
  std::optional<StoreTime> find_time(TimePoint now) const;

 private:
  struct Reading {
    absl::Time date;
    TimePoint send_time;
    TimePoint receive_time;
  };

  mutable std::mutex mutex_;
  /// Of the request that was sent last.
  std::optional<Reading> reading_;
};

}  // namespace fenceline
