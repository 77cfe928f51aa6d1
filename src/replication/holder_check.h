#pragma once

#include <optional>

#include "common/clock.h"
#include "log/log_format.h"

namespace fenceline {

/// See `proto::Lease::store_location_hash`.
struct StoreHashes {
  std::uint64_t location_hash = 0;
  std::uint64_t path_hash = 0;
};

[[nodiscard]] Result<StoreHashes> compute_store_hashes(std::string_view store_url,
                                                       std::string_view endpoint);

bool is_same_renewal(const proto::Lease& lease, const proto::Lease& other);

/// The lease in a copy of a bucket names the primary of the original. This class decides whether a
/// lease holder writes to the store that this process reads. Deterministic; performs no I/O.
class HolderCheck {
 public:
  /// Returns whether to follow the holder of `lease`, which was just read from `store`.
  bool check_holder(const proto::Lease& lease, const StoreHashes& store, TimePoint now);
  /// Whether that holder has recorded the endpoint, bucket and prefix of `store`. Otherwise
  /// `check_holder` must be repeated while the process follows it.
  bool has_same_location() const { return has_same_location_; }
  /// Returns the last lease that had another location.
  const std::optional<proto::Lease>& get_unverified_lease() const { return unverified_lease_; }

 private:
  bool has_same_location_ = true;
  std::optional<proto::Lease> unverified_lease_;
  /// When `unverified_lease_` was first read.
  TimePoint lease_change_time_;
  /// How often that lease has changed since it last expired.
  std::size_t lease_change_count_ = 0;
};

}  // namespace fenceline
