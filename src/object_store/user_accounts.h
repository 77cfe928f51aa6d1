#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "object_store/rate_meter.h"
#include "object_store/store_quota.h"
#include "object_store/token_bucket.h"

namespace fenceline {

/// One server's demand for each user, and the token buckets of the users that `UserDivider` has
/// limited. User 0 has no account. Reads no clock. Not thread-safe.
class UserAccounts {
 public:
  /// A report omits the least active users beyond this number, which then count as user 0.
  static constexpr std::size_t kMaxReportedCount = 256;

  void record_lookup(UserId user, bool is_repeated);
  void record_statements(UserId user, double statement_count);
  std::vector<UserDemand> measure_demands(double elapsed_seconds);

  /// Limits exactly the users of `rates`.
  void set_rates(std::span<const UserRate> rates, TimePoint now);
  bool is_limited(UserId user) const { return limits_.contains(user); }
  double get_total_rate() const;
  /// Returns the bucket of a limited user, filled until `now`, or null. From now on it fills at
  /// `rate_factor` times the user's rate.
  TokenBucket* update_bucket(UserId user, double rate_factor, TimePoint now);

 private:
  struct Meters {
    RateMeter lookups;
    RateMeter distinct_lookups;
    RateMeter statements;
  };

  struct Limit {
    void update_bucket(double rate_factor, TimePoint now);

    double rate = 0;
    TokenBucket bucket;
    TimePoint fill_time;
  };

  std::map<UserId, Meters> meters_;
  std::map<UserId, Limit> limits_;
};

/// Returns how a refusal names `user`. The server that refuses knows only the ID.
std::string format_user_id(UserId user);
/// Returns `message` with `name` in place of `format_user_id(user)`.
std::string insert_user_name(std::string_view message, UserId user, std::string_view name);

}  // namespace fenceline
