#pragma once

#include <map>
#include <span>

#include "common/clock.h"
#include "object_store/fair_division.h"
#include "object_store/store_quota.h"

namespace fenceline {

/// The part of `QuotaDivider` that decides which users bear an excess of lookups over the limit.
///
/// Invariant: only a user whose demand exceeds its share is *limited*. It then gets a rate on each
/// server, and no hedges. All other users keep borrowing.
///
/// The race: a user's misses are spread over all owners, so no server can tell a bulk reader from
/// the application. The primary therefore sums each user's reads and answered statements. A *bulk*
/// user needs more than one read for four statements. The shares, each max-min fair among the
/// users of its kind, are in this order:
///
/// 1. Bulk users, up to 5% of the limit.
/// 2. Ordinary users.
/// 3. Bulk users: 30% of the rest, and whatever the other users' hedges leave.
///
/// User 0 has the demand that no report attributes to a user. It is ordinary, and never limited.
///
/// See journal/fair-quota.md. Deterministic; performs no I/O and reads no clock.
class UserDivider {
 public:
  /// In requests per second.
  struct Budget {
    double limit = 0;
    /// For the lookups and the hedges of all users.
    double read_rate = 0;
    /// The part of `read_rate` that only ordinary users' lookups may use.
    double reserved_rate = 0;
    double hedge_demand = 0;
  };

  /// Reads the reports, and limits further users. `has_excess` says that the lookups are ahead of
  /// the limit, so that no user may exceed its share any longer.
  void update_users(std::span<const StoreDemand> demands, const Budget& budget, bool has_excess,
                    TimePoint now);
  /// Ends the limit of each user that no longer needs its rate, and of all users once the whole
  /// demand has fit the limit for `hold_period`.
  void release_users(bool fits_limit, Duration hold_period, TimePoint now);

  bool has_limited_users() const;
  double get_unattributed_demand() const;
  /// Returns `demand` without its `users`, and without the reads of limited users.
  StoreDemand exclude_limited_users(const StoreDemand& demand) const;

  /// Sets the limited users' rates from what the others leave of `budget`, and returns their sum.
  double divide_rate(const Budget& budget, TimePoint now);
  /// Spreads `rate_factor` times those rates over the servers of `demands`. The limited users on
  /// the last one, the primary, also share `primary_rate`.
  void grant_rates(double rate_factor, double primary_rate, std::span<const StoreDemand> demands,
                   std::span<StoreQuota> quotas) const;

 private:
  struct User {
    /// The sum of all servers.
    UserDemand demand;
    /// Of the last `update_users`, or for a limited user, of the last `divide_rate`.
    double share = 0;
    /// The requests by which the demand has exceeded `share` without interruption.
    double excess_count = 0;
    bool is_limited = false;
    /// When a limited user last got less than it asked for.
    TimePoint shortage_time;
  };

  void sum_reports(std::span<const StoreDemand> demands, TimePoint now);
  void compute_shares(std::span<User* const> users, const Budget& budget) const;
  static double get_padded_demand(const User& user);

  std::map<UserId, User> users_;
  TimePoint update_time_;
  /// When the whole demand last exceeded the limit, or a user became limited.
  TimePoint excess_time_;
};

}  // namespace fenceline
