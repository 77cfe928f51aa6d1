#pragma once

#include <array>
#include <vector>

#include "capacity_simulator/fill_model.h"
#include "object_store/quota_divider.h"

namespace fenceline::capacity_simulator {

/// The counts of one interval.
struct Statistics {
  static constexpr std::size_t kMaxLatencyMilliseconds = 1000;

  double get_requests_per_query() const { return lookup_request_count / query_count; }
  /// Of the queries that were not refused, rounded up.
  std::size_t compute_p99_milliseconds() const;

  Seconds duration{};
  double query_count = 0;
  double refused_count = 0;
  /// Store requests. Those of lookups include the refused ones.
  double lookup_request_count = 0;
  double hedge_request_count = 0;
  double fill_request_count = 0;
  std::array<double, kMaxLatencyMilliseconds + 1> latency_counts{};
};

/// Runs every lookup of a cluster in virtual time, from empty caches.
///
/// Production code: PopularityModel, ResidencyPlanner, `advance_handovers`, FillScheduler,
/// AdmissionController and QuotaDivider. Modelled: the workload, the routing of lookups,
/// the demand-filled cache, transfers, staging and the store. Clients do not repeat refused
/// queries, every read is hedged if its quota allows, and the request limit is constant.
class Simulation {
 public:
  explicit Simulation(const Configuration& configuration);

  Statistics run_for(Duration duration);
  /// Like `run_for`, while the primary announces `bytes` at a constant rate.
  Statistics run_staging(Duration duration, double bytes);
  /// The fraction of the last `run_staging` that the replicas loaded in time.
  double get_staged_fraction() const { return staged_fraction_; }
  /// Gives each replica its planned pieces at once.
  void complete_fill() { fill_.complete_transfers(); }

  /// Adds this many queries per second for the totals of all months of three accounts of the first
  /// table. Statistics include their store requests, but not the queries.
  void set_dashboard_rate(double rate) { dashboard_rate_ = rate; }
  /// Builds indexes that no lookup reads, and completes the fill of the resulting plan.
  void add_unused_indexes(double bytes_per_byte);

  /// Without the refill, replicas load nothing, and ranges stay with their present owners.
  void set_refill(bool is_enabled) { has_refill_ = is_enabled; }

  const ResidencyPlan& get_plan() const { return *plan_; }
  Pool& get_pool() { return pool_; }
  /// The longest `ResidencyPlanner::make_plan`, in real time.
  Seconds get_max_planning_time() const { return max_planning_time_; }

 private:
  /// What one lookup reads of one partition, in this order.
  enum class Unit : std::uint8_t { kIndexPage, kManifest, kRowGroup };

  void update_plan();
  void update_quotas();
  void run_scans();
  /// Returns the milliseconds that the lookup waits for the store, or nothing if it is refused.
  std::optional<double> run_lookup(const Lookup& lookup, TimePoint now);
  void record_query(std::optional<double> latency);
  void sample_lookup(const Lookup& lookup);
  /// Returns the milliseconds that the read waits for the store, or nothing if it is refused.
  std::optional<double> read_unit(const CellAddress& address, const Lookup& lookup, Unit unit,
                                  TimePoint now);
  std::optional<double> read_from_store(Replica& replica, double bytes, TimePoint now);

  Configuration configuration_;
  Generator generator_;
  Workload workload_;
  Pool pool_;
  FillModel fill_;
  PopularityModel popularity_;
  ResidencyPlanner planner_;
  std::shared_ptr<const ResidencyPlan> plan_ = std::make_shared<ResidencyPlan>();
  QuotaDivider quota_divider_{configuration_.request_limit};
  bool has_refill_ = true;
  /// Since the last plan, by table, age, and `Lookup::is_narrow`.
  std::vector<std::array<std::array<std::uint32_t, 2>, kMonthCount>> sample_counts_;
  /// Since the last plan, by table.
  std::vector<std::uint32_t> probe_counts_;
  std::size_t lookup_count_ = 0;
  double dashboard_rate_ = 0;
  double announced_bytes_per_second_ = 0;
  double staged_fraction_ = 0;
  TimePoint now_;
  TimePoint plan_time_;
  Seconds max_planning_time_{};
  Statistics statistics_;
};

}  // namespace fenceline::capacity_simulator
