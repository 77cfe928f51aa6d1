#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"

namespace fenceline {

/// Spreads requests over the IP addresses of the store, and excludes for a time those that fail.
/// Performs no I/O and reads no clock. Not thread-safe.
class AddressSelector {
 public:
  /// An address that was present before keeps its record of failures.
  void set_addresses(const std::vector<std::string>& addresses);

  /// Returns the addresses in round-robin order, without the excluded ones. If all are excluded,
  /// omits only the one that failed last. Returns nothing if there is no address.
  std::optional<std::string> select_address(TimePoint now);

  bool has_available_address(TimePoint now) const;

  /// Excludes `address`, for twice as long if it has not succeeded since its last exclusion.
  void record_failure(const std::string& address, TimePoint now);
  void record_success(const std::string& address);

 private:
  struct AddressState {
    std::string address;
    TimePoint exclusion_end_time = TimePoint::min();
    /// Zero after a success.
    Duration exclusion_period{};
  };

  std::vector<AddressState> states_;
  std::size_t next_index_ = 0;
  std::string last_failed_address_;
};

}  // namespace fenceline
