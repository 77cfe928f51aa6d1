#include "bench/disturbance/overload.h"

#include <sched.h>

#include <cstring>

namespace fenceline::bench {
namespace {

/// Sets the affinity of every thread of every replica. A thread or a process may have ended.
Status set_replica_affinity(const ClusterAddresses& cluster, const cpu_set_t& cores) {
  for (const LocalServer& server : cluster.local_servers) {
    if (server.replica_number == 0) continue;
    std::error_code error;
    for (std::filesystem::directory_iterator
             thread(fmt::format("/proc/{}/task", server.process_id), error),
         end;
         thread != end; thread.increment(error)) {
      if (sched_setaffinity(std::stoi(thread->path().filename()), sizeof(cores), &cores) != 0 &&
          errno != ESRCH) {
        return make_error(ErrorCode::kIoError, "cannot set the CPU affinity of {}: {}", server.name,
                          std::strerror(errno));
      }
    }
  }
  return {};
}

/// A client that retried for its whole timeout would offer many times the intended load.
ReadOptions disable_retries(ReadOptions options) {
  options.retries_reads = false;
  return options;
}

class Overload final : public Disturbance {
 public:
  explicit Overload(const DisturbanceContext& context)
      : context_(context),
        load_(context.dataset, disable_retries(context.options.reads),
              context.measurement.get_checker(), context.measurement.get_samples()) {}
  ~Overload() override { std::ignore = unpin_replicas(); }

  Status prepare_database() override {
    return load_.open_connections(context_.cluster.replica_dsns,
                                  context_.measurement.get_initial_lsn(), draw_seed());
  }

  Status start_control() override {
    RETURN_IF_ERROR(pin_replicas());
    load_.set_residency(context_.measurement.get_residency());
    RETURN_IF_ERROR(context_.measurement.execute_phase(kCapacityPhase, 0, [this] {
      measure_capacity();
      return Status();
    }));
    return set_rate(kNormalLoadFactor);
  }

  Status start_disturbance() override { return set_rate(kOverloadFactor); }
  Status stop_disturbance() override { return set_rate(kNormalLoadFactor); }

  Status end_recovery() override {
    load_.stop_arrivals();
    return unpin_replicas();
  }

  Status restore_database() override {
    load_.wait_for_outcomes();
    return {};
  }

 private:
  static constexpr double kNormalLoadFactor = 0.5;
  static constexpr double kOverloadFactor = 2;
  static constexpr std::size_t kCapacityQueriesPerReplica = 16;

  std::uint64_t draw_seed() { return combine_hash(~context_.options.seed, ++seed_count_); }

  QuerySource make_source() const {
    return [&traffic = context_.measurement.get_traffic()](std::mt19937_64& random, TimePoint,
                                                           std::uint64_t newest_lsn) {
      return traffic.draw_query(QueryKind::kPeakAccountLines, random, {}, newest_lsn);
    };
  }

  Status pin_replicas() {
    const auto replica =
        std::ranges::find(context_.cluster.local_servers, 1U, &LocalServer::replica_number);
    cpu_set_t cores;
    if (sched_getaffinity(replica->process_id, sizeof(cores), &cores) != 0) {
      return make_error(ErrorCode::kIoError, "cannot read the CPU affinity of {}: {}",
                        replica->name, std::strerror(errno));
    }
    original_cores_ = cores;
    const auto core_count = static_cast<int>(context_.options.disturbance.pinned_core_count);
    for (int core = 0; CPU_COUNT(&cores) > core_count; ++core) CPU_CLR(core, &cores);
    return set_replica_affinity(context_.cluster, cores);
  }

  Status unpin_replicas() {
    if (!original_cores_) return {};
    return set_replica_affinity(context_.cluster, *std::exchange(original_cores_, std::nullopt));
  }

  void measure_capacity() {
    const double seconds = context_.options.disturbance.capacity_seconds;
    const SampleLog& samples = context_.measurement.get_samples();
    const std::size_t first_index = samples.get_sample_count();
    const TimePoint start_time = Clock::now();
    load_.run_closed_loop(make_source(), std::numeric_limits<std::int64_t>::max(),
                          kCapacityQueriesPerReplica * context_.cluster.replica_dsns.size(),
                          start_time + convert_from_seconds(seconds), draw_seed());
    const double elapsed_seconds = convert_to_seconds(Clock::now() - start_time);
    const auto answer_count =
        std::ranges::count_if(samples.copy_samples(first_index), [](const Sample& sample) {
          return sample.kind == QueryKind::kPeakAccountLines && sample.is_answered();
        });
    capacity_ = static_cast<double>(answer_count) / elapsed_seconds;
    context_.measurement.get_record().disturbance.capacity = capacity_;
  }

  Status set_rate(double capacity_factor) {
    load_.stop_arrivals();
    load_.start_arrivals(make_source(), capacity_factor * capacity_, draw_seed());
    return {};
  }

  DisturbanceContext context_;
  std::uint64_t seed_count_ = 0;
  /// Set while the replicas are pinned.
  std::optional<cpu_set_t> original_cores_;
  /// In lookups per second.
  double capacity_ = 0;
  ReadLoad load_;
};

}  // namespace

std::unique_ptr<Disturbance> make_overload(const DisturbanceContext& context) {
  return std::make_unique<Overload>(context);
}

}  // namespace fenceline::bench
