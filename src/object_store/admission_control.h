#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "object_store/object_store.h"
#include "object_store/rate_meter.h"
#include "object_store/statement_counts.h"
#include "object_store/store_quota.h"
#include "object_store/token_bucket.h"
#include "object_store/user_accounts.h"

namespace fenceline {

/// Applies the grants of the primary's `QuotaDivider` to one server's requests.
///
/// Invariant: a lookup waits for quota only on evidence that the cluster is past the limit. That is
/// a grant which says so or limits its user, the store's 503s, or this server's own rate. A server
/// that is cut off from a live primary has no such evidence, and stays within its share.
///
/// The race: the primary can fail just after a grant that fits a load which then ends. So a grant
/// expires. The server then assumes an equal share, and the store's 503s replace the
/// primary's account: the first ones stop hedges and slow paced requests, and later ones limit the
/// lookups too. The limits of users outlast a takeover.
///
/// Deterministic; performs no I/O and reads no clock. Thread-safe.
class AdmissionController {
 public:
  static constexpr Duration kGrantLifetime = std::chrono::milliseconds(500);
  /// A paced request that was refused asks again after this time. Each attempt counts as demand,
  /// so the quota of a class grows while its requests wait.
  static constexpr Duration kPacedRetryInterval = std::chrono::milliseconds(50);

  /// `request_limit` is that of the whole cluster, in requests per second.
  explicit AdmissionController(double request_limit);

  void set_quota(const StoreQuota& quota, TimePoint now);
  /// Returns the requests per second of the quota that is in effect.
  double get_total_rate(TimePoint now);
  bool has_grant(TimePoint now);
  bool has_primary_grant(TimePoint now);
  /// A primary that this server cannot reach divides the limit until `end_time`. A grant ends that.
  void record_cut_off(TimePoint end_time, TimePoint now);

  StoreUsage measure_usage(TimePoint now);
  void record_response(bool is_throttled, TimePoint now);
  /// An attempt of a hedged read got a 503 that `record_response` does not see.
  void record_throttled_hedge();
  void record_lookup_latency(Duration latency);
  void record_statements(const UserStatementCounts& counts);

  /// Returns how long the request must wait. Errors: kThrottled if the wait would be too long, or
  /// if a background request must ask again. `request_hash` identifies the bytes to read, or is 0
  /// if they are unknown. `byte_count` matters only for the fill.
  [[nodiscard]] Result<Duration> admit_request(RequestClass request_class, TimePoint now,
                                               std::size_t request_hash = 0,
                                               std::uint64_t byte_count = UINT64_MAX,
                                               UserId user = {});
  /// Queues a request of class kUpload, and returns its ticket. Once `get_upload_wait` has returned
  /// 0 for that, `admit_request` admits the request at once.
  [[nodiscard]] std::uint64_t queue_upload(TimePoint now);
  /// Returns the remaining wait at the present rate, which the next grant can change.
  Duration get_upload_wait(std::uint64_t ticket, TimePoint now);
  /// Admits a statement's pass over the log, as a paced request. Its reads then have the class
  /// kLog, because the protocol shares that pass.
  [[nodiscard]] bool admit_log_pass(TimePoint now);
  /// Admits `request_count` requests of `qualify_store` together. They then have the class kLog, so
  /// that no racing write waits. With a grant they are paced requests. Without one they may use
  /// most of the limit, because the database may have no primary until they end.
  [[nodiscard]] bool admit_store_check(int request_count, TimePoint now);
  /// Admits the duplicate of a read on quota that this server's lookups have left.
  [[nodiscard]] bool admit_hedge(TimePoint now, UserId user = {});
  /// Admits a further duplicate on quota that first duplicates have left too, and counts no demand.
  [[nodiscard]] bool admit_second_hedge(TimePoint now);

 private:
  /// Adds the tokens that have arrived by `now`, and replaces an expired grant.
  void advance_time(TimePoint now);
  StoreQuota compute_fallback_quota() const;
  bool is_throttling_persistent() const;
  void apply_quota(const StoreQuota& quota);
  Result<Duration> admit_lookup(RequestClass request_class, std::size_t request_hash, UserId user);
  bool admit_paced_requests(PacedClass paced_class, int request_count = 1);
  /// Takes a token of `reads_` for a request other than a lookup, if the share `min_fill` of its
  /// capacity remains afterwards.
  bool take_spare_token(double min_fill);

  const double configured_limit_;
  std::mutex mutex_;
  /// The latest time of any call.
  TimePoint time_;
  StoreQuota quota_;
  TimePoint expiry_time_;
  TimePoint cut_off_end_time_;
  /// The first and the last of the recent 503s.
  std::optional<std::pair<TimePoint, TimePoint>> throttling_interval_;
  /// The moving average of the share of responses with status 503 or 429.
  double throttled_share_ = 0;
  /// The share of each granted rate that those responses leave.
  double usable_share_ = 1;
  /// Whether lookups need a token of `reads_`. Otherwise they borrow one, and need one of `limit_`.
  bool limits_lookups_ = false;
  TokenBucket reads_;
  TokenBucket limit_;
  /// Applies only without a grant.
  TokenBucket store_check_;
  /// Until then, the server's requests for the log and the leases take tokens of `store_check_`.
  TimePoint store_check_end_time_;
  std::array<TokenBucket, kPacedClassCount> paced_;
  /// Its debt is the number of queued uploads.
  TokenBucket uploads_;
  std::uint64_t last_upload_ticket_ = 0;
  UserAccounts users_;

  RateMeter lookup_demand_;
  RateMeter distinct_demand_;
  RateMeter hedge_demand_;
  RateMeter large_fill_demand_;
  RateMeter upload_demand_;
  std::array<RateMeter, kPacedClassCount> paced_demands_;
  /// A direct-mapped table of the hashes of refused lookups. Empty until the first refusal.
  std::vector<std::size_t> refused_hashes_;
  /// The requests of class kLog that `admit_log_pass` or `admit_store_check` has already counted.
  int prepaid_log_count_ = 0;
  StoreActivity activity_;
  TimePoint measurement_time_;
};

}  // namespace fenceline
