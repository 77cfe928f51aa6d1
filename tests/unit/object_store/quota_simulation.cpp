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
constexpr Duration kUploadLatency = 100ms;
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
    const bool has_new_readers = phase.bulk_readers != phase_.bulk_readers;
    phase_ = phase;
    ++phase_number_;
    outcome_ = {.bulk_reads = std::vector<double>(phase.bulk_readers.size())};
    if (phase.cut_replica_count == 0) cut_time_ = now_ + phase.duration;
    increment_ = 1 / std::chrono::duration<double>(phase.duration).count();
    if (!phase.has_primary) divider_.reset();
    if (phase.has_primary && !divider_) divider_.emplace(kSimulatedLimit);
    for (std::size_t index = 0; index < kPacedClassCount; ++index) {
      for (std::size_t server = 0; server < phase.paced_replica_counts[index]; ++server)
        start_paced_requests(server, static_cast<PacedClass>(index));
    }
    if (phase.has_changes) start_paced_requests(primary_index_, kPacedScan);
    if (has_new_readers) start_bulk_readers();
    for (; upload_count_ < phase.upload_count; ++upload_count_) send_upload();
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

  /// A phase with other bulk readers cancels `event`.
  void schedule_reader_event(Duration delay, std::function<void()> event) {
    schedule_event(delay, [this, event = std::move(event), generation = reader_generation_] {
      if (generation == reader_generation_) event();
    });
  }

  void start_bulk_readers() {
    ++reader_generation_;
    for (std::size_t index = 0; index < phase_.bulk_readers.size(); ++index) {
      for (int count = 0; count < phase_.bulk_readers[index].connection_count; ++count) {
        schedule_reader_event(kStep * (random_() % kStepsPerReport),
                              [=, this] { send_bulk_read(index, random_(), 0); });
      }
    }
  }

  std::size_t get_connected_count() const { return primary_index_ - phase_.cut_replica_count; }
  bool is_cut_off(std::size_t server) const {
    return server >= get_connected_count() && server != primary_index_;
  }

  int draw_arrival_count(double rate) {
    const double mean = rate * std::chrono::duration<double>(kStep).count();
    return rate > 0 ? std::poisson_distribution<>(mean)(random_) : 0;
  }

  void exchange_quotas() {
    for (std::size_t index = step_count_ % kStepsPerReport; index < servers_.size();
         index += kStepsPerReport) {
      if (is_cut_off(index)) {
        if (now_ > cut_time_ + 1s) demands_[index] = {.is_unreachable = true};
        if (now_ > cut_time_ + 1900ms + index % 15 * 100ms)
          servers_[index].record_cut_off(now_ + 4s, now_);
        continue;
      }
      if (index != primary_index_) record_cached_statements(servers_[index]);
      const StoreUsage usage = servers_[index].measure_usage(now_);
      demands_[index] = usage.demand;
      activity_ += usage.activity;
    }
    if (step_count_ % kStepsPerReport != 0) return;
    schedule_event(kGrantDelay, [this, quotas = divider_->divide_limit(
                                           demands_, std::exchange(activity_, {}), now_)] {
      for (std::size_t index = 0; index < servers_.size(); ++index) {
        if (!is_cut_off(index)) servers_[index].set_quota(quotas[index], now_);
      }
    });
  }

  void record_cached_statements(AdmissionController& controller) const {
    const double share = std::chrono::duration<double>(kStepsPerReport * kStep).count() /
                         static_cast<double>(get_connected_count());
    controller.record_statements({{phase_.user, share * phase_.statement_rate}});
    for (const BulkClient& reader : phase_.bulk_readers)
      controller.record_statements({{reader.user, share * reader.cached_statement_rate}});
  }

  void start_arrivals() {
    const auto busy_count = static_cast<std::size_t>(
        std::ceil(phase_.busy_share * static_cast<double>(get_connected_count())));
    for (int count = draw_arrival_count(phase_.lookup_rate); count > 0; --count) {
      const std::size_t server = random_() % busy_count;
      send_lookup(server, random_(), 1);
    }
    for (int count = draw_arrival_count(phase_.wide_lookup_rate); count > 0; --count) {
      const std::size_t server = random_() % busy_count;
      for (int read = 0; read < phase_.wide_read_count; ++read) send_lookup(server, random_(), 1);
    }
    for (int count = draw_arrival_count(phase_.cut_lookup_rate); count > 0; --count) {
      const std::size_t server = get_connected_count() + random_() % phase_.cut_replica_count;
      send_lookup(server, random_(), 1);
    }
    if (!phase_.has_changes) return;
    for (int count = draw_arrival_count(20); count > 0; --count)
      send_primary_request(RequestClass::kMetadata);
    for (int count = draw_arrival_count(200); count > 0; --count)
      send_primary_request(RequestClass::kUpload);
  }

  /// Returns whether the store answers.
  bool send_to_store() {
    const bool is_answered = store_refill_time_ < now_ + 1s &&
                             (phase_.random_throttled_share == 0 ||
                              !std::bernoulli_distribution(phase_.random_throttled_share)(random_));
    if (is_answered) {
      store_refill_time_ =
          std::max(store_refill_time_, now_) + Duration(1s) / static_cast<int>(phase_.store_limit);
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
    const UserId user = phase_.user;
    const Result<Duration> wait =
        servers_[server].admit_request(RequestClass::kLookup, now_, hash, 0, user);
    const bool is_counted = !is_cut_off(server);
    if (!wait) {
      if (is_counted) outcome_.refused_lookups += increment_;
      return retry();
    }
    if (is_counted && *wait > Duration::zero()) outcome_.delayed_lookups += increment_;
    schedule_event(*wait, [=, this] {
      const bool is_answered = send_with_hedges(servers_[server], user, is_counted);
      if (is_answered) (is_counted ? outcome_.lookups : outcome_.cut_lookups) += increment_;
      schedule_event(kStoreLatency, [=, this] {
        servers_[server].record_response(!is_answered, now_);
        if (!is_answered) retry();
      });
    });
  }

  void send_bulk_read(std::size_t reader_index, std::size_t hash, int error_count) {
    AdmissionController& owner = servers_[hash % get_connected_count()];
    const UserId user = phase_.bulk_readers[reader_index].user;
    const auto retry = [=, this] { send_bulk_read(reader_index, hash, error_count + 1); };
    const Result<Duration> wait = owner.admit_request(RequestClass::kLookup, now_, hash, 0, user);
    if (!wait) {
      const std::size_t min_delay = error_count < 2 ? 1 : 3UZ << std::min(error_count - 2, 4);
      return schedule_reader_event(kStep * (min_delay + random_() % min_delay), retry);
    }
    schedule_reader_event(*wait, [=, this, &owner] {
      const bool is_answered = send_with_hedges(owner, user, false);
      schedule_reader_event(kStoreLatency, [=, this, &owner] {
        owner.record_response(!is_answered, now_);
        if (!is_answered) return retry();
        outcome_.bulk_reads[reader_index] += increment_;
        servers_[random_() % get_connected_count()].record_statements({{user, 1}});
        send_bulk_read(reader_index, random_(), 0);
      });
    });
  }

  bool send_with_hedges(AdmissionController& controller, UserId user, bool is_counted) {
    int attempt_count = 1;
    if (controller.admit_hedge(now_, user))
      attempt_count = controller.admit_second_hedge(now_) ? 3 : 2;
    if (is_counted && attempt_count > 1) outcome_.first_hedges += increment_;
    if (is_counted && attempt_count > 2) outcome_.second_hedges += increment_;
    int throttled_count = 0;
    for (int count = 0; count < attempt_count; ++count) throttled_count += send_to_store() ? 0 : 1;
    for (int count = std::min(throttled_count, attempt_count - 1); count > 0; --count)
      controller.record_throttled_hedge();
    return throttled_count < attempt_count;
  }

  void send_upload() { continue_upload(servers_[primary_index_].queue_upload(now_)); }

  void continue_upload(std::uint64_t ticket) {
    AdmissionController& primary = servers_[primary_index_];
    if (const Duration wait = primary.get_upload_wait(ticket, now_); wait > Duration::zero()) {
      return schedule_event(std::min<Duration>(wait, 100ms),
                            [=, this] { continue_upload(ticket); });
    }
    std::ignore = primary.admit_request(RequestClass::kUpload, now_);
    const bool is_answered = send_to_store();
    primary.record_response(!is_answered, now_);
    if (is_answered) outcome_.uploads += increment_;
    if (upload_count_ <= phase_.upload_count)
      return schedule_event(kUploadLatency, [this] { send_upload(); });
    --upload_count_;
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
  /// The start of the consecutive phases with replicas that are cut off.
  TimePoint cut_time_;

  QuotaPhase phase_;
  int phase_number_ = 0;
  int reader_generation_ = 0;
  int upload_count_ = 0;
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
        "paced={::.0f} primary_scans={:.0f} answered={:.0f} throttled={:.1f} "
        "bulk={::.0f} cut={:.0f} uploads={:.0f}",
        seed, outcomes.size() - 1, outcome.lookups, outcome.delayed_lookups,
        outcome.refused_lookups, outcome.first_hedges, outcome.second_hedges, outcome.paced,
        outcome.primary_scans, outcome.answered, outcome.throttled, outcome.bulk_reads,
        outcome.cut_lookups, outcome.uploads);
  }
  return outcomes;
}

}  // namespace fenceline
