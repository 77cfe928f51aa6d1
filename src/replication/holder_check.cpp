#include "replication/holder_check.h"

#include "common/checksum.h"
#include "object_store/store_url.h"

namespace fenceline {
namespace {

/// Copying a bucket again changes its lease once.
constexpr std::size_t kMinLeaseChangeCount = 2;

}  // namespace

Result<StoreHashes> compute_store_hashes(std::string_view store_url, std::string_view endpoint) {
  ASSIGN_OR_RETURN(const StoreLocation location, parse_store_url(store_url));
  const std::string path = fmt::format("{}/{}", location.bucket, location.prefix);
  return StoreHashes{compute_checksum(fmt::format("{}/{}", endpoint, path)).value,
                     compute_checksum(path).value};
}

bool is_same_renewal(const proto::Lease& lease, const proto::Lease& other) {
  return lease.epoch() == other.epoch() && lease.renewal_count() == other.renewal_count();
}

bool HolderCheck::check_holder(const proto::Lease& lease, const StoreHashes& store, TimePoint now) {
  has_same_location_ = lease.store_location_hash() == store.location_hash;
  if (has_same_location_) return true;
  const std::optional<proto::Lease> previous = std::exchange(unverified_lease_, lease);
  if (!previous || !is_same_renewal(*previous, lease)) {
    lease_change_time_ = now;
    if (previous) ++lease_change_count_;
  } else if (now >= lease_change_time_ + std::chrono::milliseconds(lease.period_ms())) {
    lease_change_count_ = 0;
  }
  // One bucket can have several endpoints.
  return lease.store_path_hash() == store.path_hash && lease_change_count_ >= kMinLeaseChangeCount;
}

}  // namespace fenceline
