#include "capacity_simulator/simulation.h"

#include <absl/random/distributions.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "block_storage/manifest.h"
#include "catalog/read_sampling.h"
#include "common/checksum.h"
#include "residency/range_handover.h"

namespace fenceline::capacity_simulator {
namespace {

/// The interval of quota updates.
constexpr Duration kStep = std::chrono::milliseconds(100);
constexpr std::size_t kSamplingPeriod = 16;
/// The period of a replica's ReadSampler at 450 queries/s, which decides how many repetitions its
/// RepeatedReadFilter sees. It divides `kSamplingPeriod`.
constexpr std::size_t kFilterPeriod = 2;
constexpr int kDashboardAccountCount = 3;

// A GET takes a log-normal time with a median of 30 ms and a p99 of 100 ms, plus its transfer.
constexpr double kGetMedianMilliseconds = 30;
constexpr double kGetSigma = 0.5176;
constexpr double kGetBytesPerMillisecond = 85'000;

}  // namespace

std::size_t Statistics::compute_p99_milliseconds() const {
  double slower_count = 0.01 * (query_count - refused_count);
  std::size_t latency = kMaxLatencyMilliseconds;
  while (latency > 0 && (slower_count -= latency_counts[latency]) >= 0) --latency;
  return latency;
}

Simulation::Simulation(const Configuration& configuration)
    : configuration_(configuration),
      generator_(configuration.seed),
      workload_(configuration),
      pool_(configuration, workload_),
      fill_(configuration_, pool_),
      planner_(configuration.planner),
      sample_counts_(configuration.table_count),
      probe_counts_(configuration.table_count) {
  for (std::size_t table = 0; table < configuration.table_count; ++table) {
    planner_.set_column_sizes(
        TableId{table},
        {{kTotalsColumn, configuration.totals_bytes_per_byte},
         {ColumnId{2}, configuration.packed_bytes_per_byte - configuration.totals_bytes_per_byte}});
  }
  update_plan();
}

Statistics Simulation::run_for(Duration duration) {
  statistics_ = {duration};
  const double step_seconds = Seconds(kStep).count();
  for (const TimePoint end = now_ + duration; now_ < end;) {
    if (now_ >= plan_time_ + configuration_.plan_interval) update_plan();
    update_quotas();
    const int count = absl::Poisson<int>(generator_, configuration_.query_rate * step_seconds);
    for (int index = 0; index < count; ++index)
      record_query(run_lookup(workload_.draw_lookup(generator_), now_ + kStep * index / count));
    now_ += kStep;
    for (int index = 0; index < std::lround(dashboard_rate_ * step_seconds); ++index) {
      const double position = absl::Uniform(generator_, 0, kDashboardAccountCount) + 0.5;
      run_lookup({0, position / kDashboardAccountCount, 0, kMonthCount}, now_);
    }
    run_scans();
    fill_.announce_blocks(announced_bytes_per_second_ * step_seconds / kBlockBytes);
    if (has_refill_)
      statistics_.fill_request_count += static_cast<double>(fill_.run_step(now_, kStep));
  }
  return statistics_;
}

Statistics Simulation::run_staging(Duration duration, double bytes) {
  announced_bytes_per_second_ = bytes / Seconds(duration).count();
  const Statistics statistics = run_for(duration);
  announced_bytes_per_second_ = 0;
  staged_fraction_ = std::min(1.0, fill_.take_staged_block_count() * kBlockBytes / bytes);
  return statistics;
}

void Simulation::add_unused_indexes(double bytes_per_byte) {
  pool_.add_unused_indexes(bytes_per_byte);
  update_plan();
  for (std::size_t table = 0; table < configuration_.table_count; ++table) {
    if (pool_.get_table(table).unused_index_bytes == 0) continue;
    for (std::size_t age = 0; age < kMonthCount; ++age) pool_.exchange_partition(table, age, 0);
  }
  complete_fill();
}

void Simulation::update_plan() {
  plan_time_ = now_;
  std::vector<PartitionReadCount> counts;
  for (std::size_t table = 0; table < sample_counts_.size(); ++table) {
    if (const std::uint32_t count = std::exchange(probe_counts_[table], 0); count > 0)
      counts.emplace_back(TableId{table}, EncodedKey(kIndexProbeBound), count,
                          get_column_bit(kInvoiceColumn));
    for (std::size_t age = 0; age < kMonthCount; ++age) {
      const auto [count, narrow_count] = std::exchange(sample_counts_[table][age], {});
      const std::size_t month = pool_.get_table(table).end_month - 1 - age;
      if (count > 0) counts.emplace_back(TableId{table}, encode_month(month), count);
      if (narrow_count > 0)
        counts.emplace_back(TableId{table}, encode_month(month), narrow_count,
                            get_column_bit(kTotalsColumn));
    }
  }
  popularity_.record_reads(pool_.get_layouts(), counts, now_);
  for (;;) {
    const TimePoint start_time = Clock::now();
    const PlanningResult result =
        planner_.make_plan(pool_.get_layouts(), popularity_, pool_.list_members(), now_);
    max_planning_time_ = std::max<Seconds>(max_planning_time_, Clock::now() - start_time);
    if (result.key_sample_requests.empty()) {
      plan_ = advance_handovers(plan_, {*result.plan, pool_.collect_reports(), true, !has_refill_});
      return pool_.apply_plan(*plan_);
    }
    for (const KeySampleRequest& request : result.key_sample_requests) {
      const std::size_t count = request.sample_count / request.partitions.size();
      std::vector<KeySample> samples;
      for (std::size_t index = 0; index < count; ++index) {
        const double fraction = static_cast<double>(index) / static_cast<double>(count);
        samples.emplace_back(encode_key_fraction(fraction), 1);
      }
      planner_.set_key_samples(request.table, std::move(samples));
    }
  }
}

void Simulation::update_quotas() {
  auto replicas = pool_.get_replicas() | std::views::filter(&Replica::is_alive);
  std::vector<StoreDemand> demands;
  StoreActivity activity;
  for (Replica& replica : replicas) {
    const StoreUsage usage = replica.admission.measure_usage(now_);
    demands.push_back(usage.demand);
    activity += usage.activity;
  }
  // The primary's.
  demands.emplace_back();
  // Refusals would raise the limit.
  activity.has_refusals = false;
  const std::vector<StoreQuota> quotas = quota_divider_.divide_limit(demands, activity, now_);
  for (auto&& [replica, quota] : std::views::zip(replicas, quotas))
    replica.admission.set_quota(quota, now_);
}

void Simulation::run_scans() {
  const double mean_count = configuration_.scan_request_rate * Seconds(kStep).count() /
                            static_cast<double>(configuration_.replica_count);
  for (Replica& replica : pool_.get_replicas() | std::views::filter(&Replica::is_alive)) {
    for (int count = absl::Poisson<int>(generator_, mean_count); count > 0; --count)
      std::ignore = replica.admission.admit_request(RequestClass::kScan, now_);
  }
}

void Simulation::sample_lookup(const Lookup& lookup) {
  const Table& table = pool_.get_table(lookup.table_index);
  const bool is_sampled = lookup_count_ % kSamplingPeriod == 0;
  if (is_sampled && lookup.uses_index) ++probe_counts_[lookup.table_index];
  std::deque<Replica>& replicas = pool_.get_replicas();
  RepeatedReadFilter& filter =
      replicas[lookup_count_ / kFilterPeriod % replicas.size()].read_filter;
  const std::size_t kind = lookup.is_narrow() ? 1 : 0;
  for (std::size_t age = lookup.first_age; age < lookup.first_age + lookup.month_count; ++age) {
    const std::uint64_t partition = lookup.table_index << 32 | (table.end_month - age) << 1 | kind;
    const bool is_counted =
        configuration_.ranks_by_reads ||
        filter.record_read(partition, std::bit_cast<std::uint64_t>(lookup.key_fraction),
                           static_cast<std::uint64_t>(table.block_bytes));
    if (is_sampled && is_counted) ++sample_counts_[lookup.table_index][age][kind];
  }
}

std::optional<double> Simulation::run_lookup(const Lookup& lookup, TimePoint now) {
  const Table& table = pool_.get_table(lookup.table_index);
  const std::size_t range_index = table.find_range(lookup.key_fraction);
  if (++lookup_count_ % kFilterPeriod == 0) sample_lookup(lookup);
  Unit first_unit = table.manifest_bytes > 0 ? Unit::kManifest : Unit::kRowGroup;
  if (lookup.uses_index && table.index_bytes > 0) first_unit = Unit::kIndexPage;
  double latency = 0;
  bool is_refused = false;
  for (std::size_t age = lookup.first_age; age < lookup.first_age + lookup.month_count; ++age) {
    const CellAddress address{lookup.table_index, table.end_month - 1 - age, range_index};
    double partition_latency = 0;
    for (const Unit unit : {Unit::kIndexPage, Unit::kManifest, Unit::kRowGroup}) {
      if (unit < first_unit) continue;
      const std::optional<double> wait = read_unit(address, lookup, unit, now);
      is_refused |= !wait;
      if (!wait) break;
      partition_latency += *wait;
    }
    latency = std::max(latency, partition_latency);
  }
  return is_refused ? std::nullopt : std::optional(latency);
}

void Simulation::record_query(std::optional<double> latency) {
  ++statistics_.query_count;
  ++(!latency ? statistics_.refused_count
              : statistics_.latency_counts[std::min(static_cast<std::size_t>(std::ceil(*latency)),
                                                    Statistics::kMaxLatencyMilliseconds)]);
}

std::optional<double> Simulation::read_unit(const CellAddress& address, const Lookup& lookup,
                                            Unit unit, TimePoint now) {
  const Cell& cell = pool_.get_cell(address);
  const Content content = unit == Unit::kRowGroup ? Content::kBlocks : Content::kMetadata;
  std::deque<Replica>& replicas = pool_.get_replicas();
  // A second owner that lacks the unit asks the first, which alone reads the store.
  std::size_t owner = cell.owners[0];
  const bool is_narrow = lookup.is_narrow() && unit == Unit::kRowGroup;
  const bool is_omitted =
      unit == Unit::kIndexPage && !pool_.get_table(address.table_index).holds_index(kInvoiceColumn);
  const auto has_copy = [&](std::size_t index) {
    return replicas[index].is_alive && !is_omitted &&
           (cell.is_held(content, index) ||
            (is_narrow && cell.is_held(Content::kNarrowColumns, index)));
  };
  if (has_copy(owner)) return 0;
  if (cell.copy_counts[std::to_underlying(Content::kBlocks)] > 1 && has_copy(cell.owners[1]) &&
      absl::Bernoulli(generator_, 0.5)) {
    return 0;
  }
  if (!replicas[owner].is_alive) owner = cell.owners[1];
  while (!replicas[owner].is_alive) owner = (owner + 1) % replicas.size();
  if (has_copy(owner) || lookup.key_fraction < cell.staged_fraction) return 0;

  const Table& table = pool_.get_table(address.table_index);
  const auto [total_bytes, max_unit_bytes] = std::array<std::pair<double, double>, 3>{{
      {table.index_bytes, kIndexPageBytes},
      {table.manifest_bytes, kBlockBytes * kMaxManifestBlockCount * kManifestBytesPerByte},
      {table.block_bytes, kRowGroupBytes},
  }}[std::to_underlying(unit)];
  const double unit_count = std::ceil(total_bytes / max_unit_bytes);
  const double unit_bytes = total_bytes / unit_count;
  const std::array<std::uint64_t, 5> identity = {
      address.table_index, address.month, cell.version, std::to_underlying(unit),
      static_cast<std::uint64_t>(lookup.key_fraction * unit_count)};
  const std::uint64_t key =
      compute_checksum({reinterpret_cast<const char*>(identity.data()), sizeof(identity)}).value;
  if (replicas[owner].demand_cache.read_entry(key)) return 0;
  const std::optional<double> wait = read_from_store(replicas[owner], unit_bytes, now);
  // An owner keeps only its section of a manifest.
  const double section_bytes = total_bytes * table.get_range_share(address.range_index);
  if (wait) {
    replicas[owner].demand_cache.offer_entry(
        key, unit == Unit::kManifest ? std::min(unit_bytes, section_bytes) : unit_bytes);
  }
  return wait;
}

std::optional<double> Simulation::read_from_store(Replica& replica, double bytes, TimePoint now) {
  ++statistics_.lookup_request_count;
  const Result<Duration> wait = replica.admission.admit_request(RequestClass::kLookup, now);
  if (!wait) return std::nullopt;
  auto deviation = absl::Gaussian<double>(generator_);
  if (replica.admission.admit_hedge(now)) {
    ++statistics_.hedge_request_count;
    deviation = std::min(deviation, absl::Gaussian<double>(generator_));
  }
  return std::chrono::duration<double, std::milli>(*wait).count() +
         kGetMedianMilliseconds * std::exp(kGetSigma * deviation) + bytes / kGetBytesPerMillisecond;
}

}  // namespace fenceline::capacity_simulator
