#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"

namespace fenceline {

enum class AddressFailure : std::uint8_t {
  kError,
  /// Shows a defect of the address only if it outlasts an exclusion.
  kThrottling,
};

/// Spreads requests over the IP addresses of the store, and excludes for a time those that fail.
/// Performs no I/O and reads no clock. Not thread-safe.
class AddressSelector {
 public:
  /// Takes a DNS answer. Amazon S3 gives other addresses in each, so one that is in use stays, with
  /// its connections, until it is defective or no answer has listed it for 5 minutes. New addresses
  /// are added up to the size of the answer.
  void merge_addresses(const std::vector<std::string>& addresses, TimePoint now);

  /// Returns the addresses in round-robin order, without the excluded ones. If all are excluded,
  /// omits only the one that failed last. Returns nothing if there is no address.
  std::optional<std::string> select_address(TimePoint now);

  bool has_available_address(TimePoint now) const;

  /// Excludes `address`, for twice as long if it has not succeeded since its last exclusion.
  void record_failure(const std::string& address, TimePoint now,
                      AddressFailure failure = AddressFailure::kError);
  void record_success(const std::string& address);

 private:
  struct AddressState {
    std::string address;
    /// Of the last DNS answer that listed it.
    TimePoint answer_time;
    TimePoint exclusion_end_time = TimePoint::min();
    /// Zero after a success.
    Duration exclusion_period{};
    bool is_defective = false;
  };

  std::vector<AddressState> states_;
  std::size_t next_index_ = 0;
  std::string last_failed_address_;
};

}  // namespace fenceline
