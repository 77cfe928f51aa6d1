#pragma once

#include <deque>

#include "object_store/admission_control.h"
#include "pool_simulator/environment.h"

namespace fenceline::pool_simulator {

/// Reports a violation if one server's store requests break one of these rules:
///
/// 1. Paced requests stay within the server's grant, or without one, within an equal share.
/// 2. In an overload, lookups do so too, also on the primary.
/// 3. Otherwise lookups borrow. The requests of all servers that are in contact with the primary
///    then stay within the store's limit together, and those of any one server within that limit.
///
/// `Simulation` checks the cluster's requests in an overload, with and without a primary.
class QuotaCheck {
 public:
  explicit QuotaCheck(Environment& environment);

  void record_grant(const StoreQuota& quota);
  void record_request(RequestClass request_class);
  /// The primary has received a report of this server.
  void record_report() { report_expiry_time_ = make_deadline(AdmissionController::kGrantLifetime); }

 private:
  /// Counts requests in windows of one second.
  class WindowCounter {
   public:
    /// `allowance` applies until the next call, and for `delay` afterwards, because an admitted
    /// request can wait as long.
    void set_allowance(double allowance, Duration delay = {});
    /// Returns the reason if the request exceeds the allowance.
    std::optional<std::string> add_request();

   private:
    struct Allowance {
      double request_count;
      Duration delay;
      TimePoint end_time = TimePoint::max();
    };

    std::deque<Allowance> allowances_;
    TimePoint window_end_time_;
    std::uint64_t request_count_ = 0;
  };

  void expire_grant();

  Environment& environment_;
  WindowCounter all_requests_;
  WindowCounter paced_requests_;
  std::size_t server_count_;
  std::optional<TimePoint> grant_expiry_time_;
  TimePoint report_expiry_time_;
};

}  // namespace fenceline::pool_simulator
