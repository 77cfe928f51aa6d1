#include "quota_simulation.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <deque>
#include <functional>
#include <map>
#include <random>

#include "object_store/admission_control.h"
#include "object_store/quota_divider.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kStepsPerReport = 100;
constexpr Duration kStep = 1ms;
constexpr Duration kGrantDelay = 50ms;
constexpr Duration kStoreLatency = 30ms;
constexpr Duration kClientRetryDelay = 100ms;
constexpr int kMaxClientAttempts = 20;
/// The requests that one server has in progress, for each paced class.
constexpr std::array<int, kPacedClassCount> kConcurrencies = {1, 32, 8, 4};
constexpr std::array kRequestClasses = {RequestClass::kLog, RequestClass::kScan,
                                        RequestClass::kFill, RequestClass::kCollection};

class Simulation {
 public:
  Simulation(std::size_t replica_count, std::uint64_t seed)
      : primary_index_(replica_count), demands_(replica_count + 1), random_(seed) {
    while (servers_.size() <= replica_count) servers_.emplace_back(kSimulatedLimit);
  }

  QuotaOutcome run_phase(const QuotaPhase& phase) {
    phase_ = phase;
    ++phase_number_;
    outcome_ = {};
    increment_ = 1 / std::chrono::duration<double>(phase.duration).count();
    if (!phase.has_primary) divider_.reset();
    if (phase.has_primary && !divider_) divider_.emplace(kSimulatedLimit);
    for (std::size_t index = 0; index < kPacedClassCount; ++index) {
      for (std::size_t server = 0; server < phase.paced_replica_counts[index]; ++server)
        start_paced_requests(server, static_cast<PacedClass>(index));
    }
    if (phase.has_changes) start_paced_requests(primary_index_, kPacedScan);
    for (const TimePoint end = now_ + phase.duration; now_ < end; now_ += kStep, ++step_count_) {
      if (divider_) exchange_quotas();
      start_arrivals();
      while (!events_.empty() && events_.begin()->first <= now_)
        events_.extract(events_.begin()).mapped()();
    }
    return outcome_;
  }

 private:
  void schedule_event(Duration delay, std::function<void()> event) {
    events_.emplace(now_ + delay, std::move(event));
  }

  int draw_arrival_count(double rate) {
    const double mean = rate * std::chrono::duration<double>(kStep).count();
    return rate > 0 ? std::poisson_distribution<>(mean)(random_) : 0;
  }

  void exchange_quotas() {
    for (std::size_t index = step_count_ % kStepsPerReport; index < servers_.size();
         index += kStepsPerReport) {
      const StoreUsage usage = servers_[index].measure_usage(now_);
      demands_[index] = usage.demand;
      activity_ += usage.activity;
    }
    if (step_count_ % kStepsPerReport != 0) return;
    schedule_event(kGrantDelay, [this, quotas = divider_->divide_limit(
                                           demands_, std::exchange(activity_, {}), now_)] {
      for (std::size_t index = 0; index < servers_.size(); ++index)
        servers_[index].set_quota(quotas[index], now_);
    });
  }

  void start_arrivals() {
    const auto busy_count = static_cast<std::size_t>(
        std::ceil(phase_.busy_share * static_cast<double>(primary_index_)));
    for (int count = draw_arrival_count(phase_.lookup_rate); count > 0; --count) {
      const std::size_t server = random_() % busy_count;
      send_lookup(server, random_(), 1);
    }
    for (int count = draw_arrival_count(phase_.wide_lookup_rate); count > 0; --count) {
      const std::size_t server = random_() % busy_count;
      for (int read = 0; read < phase_.wide_read_count; ++read) send_lookup(server, random_(), 1);
    }
    if (!phase_.has_changes) return;
    for (int count = draw_arrival_count(20); count > 0; --count)
      send_primary_request(RequestClass::kMetadata);
    for (int count = draw_arrival_count(200); count > 0; --count)
      send_primary_request(RequestClass::kUpload);
  }

  /// Returns whether the store answers.
  bool send_to_store() {
    const bool is_answered = store_refill_time_ < now_ + 1s;
    if (is_answered) {
      store_refill_time_ =
          std::max(store_refill_time_, now_) + Duration(1s) / static_cast<int>(kSimulatedLimit);
    }
    (is_answered ? outcome_.answered : outcome_.throttled) += increment_;
    return is_answered;
  }

  void send_primary_request(RequestClass request_class) {
    const Result<Duration> wait = servers_[primary_index_].admit_request(request_class, now_);
    if (wait) return schedule_event(*wait, [this] { send_to_store(); });
    outcome_.primary_refusals += increment_;
  }

  void send_lookup(std::size_t server, std::size_t hash, int attempt) {
    const auto retry = [=, this] {
      if (attempt < kMaxClientAttempts)
        schedule_event(kClientRetryDelay, [=, this] { send_lookup(server, hash, attempt + 1); });
    };
    const Result<Duration> wait = servers_[server].admit_request(RequestClass::kLookup, now_, hash);
    if (!wait) {
      outcome_.refused_lookups += increment_;
      return retry();
    }
    if (*wait > Duration::zero()) outcome_.delayed_lookups += increment_;
    schedule_event(*wait, [=, this] {
      const bool is_answered = send_with_hedges(servers_[server]);
      if (is_answered) outcome_.lookups += increment_;
      schedule_event(kStoreLatency, [=, this] {
        servers_[server].record_response(!is_answered, now_);
        if (!is_answered) retry();
      });
    });
  }

  bool send_with_hedges(AdmissionController& controller) {
    bool is_answered = send_to_store();
    if (!controller.admit_hedge(now_)) return is_answered;
    outcome_.first_hedges += increment_;
    is_answered |= send_to_store();
    if (!controller.admit_second_hedge(now_)) return is_answered;
    outcome_.second_hedges += increment_;
    return send_to_store() || is_answered;
  }

  void start_paced_requests(std::size_t server, PacedClass paced_class) {
    for (int count = 0; count < kConcurrencies[paced_class]; ++count) {
      schedule_event(kStep * (random_() % kStepsPerReport),
                     std::bind_front(&Simulation::send_paced_request, this, server, paced_class,
                                     phase_number_));
    }
  }

  void send_paced_request(std::size_t server, PacedClass paced_class, int phase_number) {
    if (phase_number != phase_number_) return;
    AdmissionController& controller = servers_[server];
    const bool is_admitted =
        paced_class == kPacedLogRead
            ? controller.admit_log_pass(now_)
            : controller.admit_request(kRequestClasses[paced_class], now_, 0, phase_.fill_size)
                  .has_value();
    const int request_count = !is_admitted ? 0 : paced_class == kPacedLogRead ? 2 : 1;
    for (int count = 0; count < request_count; ++count) {
      if (paced_class == kPacedLogRead)
        std::ignore = controller.admit_request(RequestClass::kLog, now_);
      const bool is_answered = send_to_store();
      controller.record_response(!is_answered, now_);
      double& rate =
          server == primary_index_ ? outcome_.primary_scans : outcome_.paced[paced_class];
      if (is_answered) rate += increment_;
    }
    schedule_event(
        is_admitted ? request_count * kStoreLatency : AdmissionController::kPacedRetryInterval,
        std::bind_front(&Simulation::send_paced_request, this, server, paced_class, phase_number));
  }

  const std::size_t primary_index_;
  std::deque<AdmissionController> servers_;
  std::optional<QuotaDivider> divider_;
  std::vector<StoreDemand> demands_;
  StoreActivity activity_;
  std::mt19937_64 random_;
  std::multimap<TimePoint, std::function<void()>> events_;
  TimePoint now_ = TimePoint() + 1h;
  std::size_t step_count_ = 0;
  /// When the store's whole burst is available again.
  TimePoint store_refill_time_;

  QuotaPhase phase_;
  int phase_number_ = 0;
  QuotaOutcome outcome_;
  /// What one request adds to a rate of `outcome_`.
  double increment_ = 0;
};

}  // namespace

std::vector<QuotaOutcome> simulate_quota(std::size_t replica_count,
                                         const std::vector<QuotaPhase>& phases,
                                         std::uint64_t seed) {
  Simulation simulation(replica_count, seed);
  std::vector<QuotaOutcome> outcomes;
  for (const QuotaPhase& phase : phases) {
    const QuotaOutcome& outcome = outcomes.emplace_back(simulation.run_phase(phase));
    fmt::println(
        "seed={} phase={} lookups={:.0f} delayed={:.1f} refused={:.1f} hedges={:.0f}+{:.0f} "
        "paced={::.0f} primary_scans={:.0f} answered={:.0f} throttled={:.1f}",
        seed, outcomes.size() - 1, outcome.lookups, outcome.delayed_lookups,
        outcome.refused_lookups, outcome.first_hedges, outcome.second_hedges, outcome.paced,
        outcome.primary_scans, outcome.answered, outcome.throttled);
  }
  return outcomes;
}

}  // namespace fenceline
