// Runs a candidate's start-up check against simulated stores, in virtual time.

#include "object_store/store_checks.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <random>
#include <set>

#include "common/concurrency.h"
#include "pool_simulator/virtual_time.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"

namespace fenceline::pool_simulator {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 100;
constexpr Duration kMaxLatency = 20ms;
constexpr Duration kPollInterval = 100us;
constexpr std::array<std::string_view, 2> kPreconditions = {"If-None-Match", "If-Match"};

struct StoreBehavior {
  /// One of `kPreconditions`, or empty for a correct store.
  std::string_view defective_precondition;
  /// The time between its check and the write. Without a value, the store does not check it.
  std::optional<Duration> race_window;
  /// Per write. Half of the errors come after the write has taken effect.
  double error_rate = 0;
  /// Gives writes the latency of the emulator's s3 profile.
  bool has_s3_latency = false;
};

/// Gives each write and its reply a random latency.
class SimulatedWriter final : public ObjectWriter {
 public:
  SimulatedWriter(MemoryObjectStore& store, simulator::Scheduler& scheduler,
                  const StoreBehavior& behavior)
      : store_(store), scheduler_(scheduler), behavior_(behavior) {}

  /// The writes that took effect although their precondition was false.
  std::size_t get_violation_count() const { return violation_count_; }
  std::size_t get_write_count() const { return write_count_; }

  Task<Result<EntityTag>> write_object(std::string key, SharedBytes bytes, WriteCondition condition,
                                       RequestOptions) override {
    ++write_count_;
    co_await sleep_for(behavior_.has_s3_latency ? draw_s3_latency()
                                                : scheduler_.draw_duration(kMaxLatency));
    if (scheduler_.draw_chance(behavior_.error_rate / 2))
      co_return make_error(ErrorCode::kThrottled, "the store throttles key={}", key);
    const Result<EntityTag> result = co_await apply_write(key, bytes, condition);
    if (!behavior_.has_s3_latency) co_await sleep_for(scheduler_.draw_duration(kMaxLatency));
    if (scheduler_.draw_chance(behavior_.error_rate / 2))
      co_return make_error(ErrorCode::kTimeout, "the reply for key={} is lost", key);
    co_return result;
  }

  Task<Result<std::vector<std::string>>> delete_objects(std::vector<std::string> keys,
                                                        RequestOptions options) override {
    return store_.delete_objects(std::move(keys), options);
  }

  Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix, std::string start_after,
                                                       RequestOptions options) override {
    return store_.list_objects(std::move(prefix), std::move(start_after), options);
  }

 private:
  /// Log-normal, with a p50 of 100 ms and a p99 of 200 ms.
  Duration draw_s3_latency() {
    std::mt19937_64 generator(scheduler_.draw_duration(1000s).count());
    return std::chrono::round<Duration>(100ms * std::lognormal_distribution(0.0, 0.298)(generator));
  }

  Task<Result<EntityTag>> apply_write(std::string key, SharedBytes bytes,
                                      WriteCondition condition) {
    const bool is_defective =
        (condition.must_be_absent || condition.expected_entity_tag) &&
        behavior_.defective_precondition == kPreconditions[condition.must_be_absent ? 0 : 1];
    if (is_defective && behavior_.race_window) {
      const Result<ObjectContent> current = co_await store_.read_object(key, {});
      if (current && condition.expected_entity_tag != current->entity_tag)
        co_return make_error(ErrorCode::kPreconditionFailed, "precondition on key={} failed", key);
      co_await sleep_for(*behavior_.race_window);
    }
    const Result<EntityTag> result = co_await store_.write_object(key, bytes, condition, {});
    if (result || !is_defective) co_return result;
    ++violation_count_;
    co_return co_await store_.write_object(key, bytes, {}, {});
  }

  MemoryObjectStore& store_;
  simulator::Scheduler& scheduler_;
  const StoreBehavior behavior_;
  std::size_t violation_count_ = 0;
  std::size_t write_count_ = 0;
};

struct CheckResult {
  Status status;
  std::size_t violation_count = 0;
};

Task<> run_check(simulator::Scheduler& scheduler, StoreBehavior behavior, CheckResult& result) {
  MemoryObjectStore store;
  SimulatedWriter writer(store, scheduler, behavior);
  result.status = co_await check_conditional_writes(store, writer);
  result.violation_count = writer.get_violation_count();
  const auto remaining_objects = co_await store.list_objects("", "", {});
  EXPECT_EQ(remaining_objects->size(), 0U);
}

void run_simulation(std::uint64_t seed,
                    const std::function<Task<>(simulator::Scheduler&)>& start_task) {
  simulator::Scheduler scheduler(seed);
  run_in_virtual_time(scheduler, [&] {
    asio::io_context context;
    spawn_task(context.get_executor(), start_task(scheduler));
    for (context.poll(); !context.stopped(); context.poll()) {
      scheduler.schedule_action(kPollInterval, [] {});
      scheduler.run_next_action();
    }
  });
}

/// Returns one result for each seed.
std::vector<CheckResult> simulate_checks(const StoreBehavior& behavior) {
  std::vector<CheckResult> results(kSeedCount);
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed)
    run_simulation(seed,
                   [&](auto& scheduler) { return run_check(scheduler, behavior, results[seed]); });
  return results;
}

Task<> run_qualification(simulator::Scheduler& scheduler, MemoryObjectStore& store,
                         const StoreBehavior& behavior, Status& status, Duration* duration) {
  SimulatedWriter writer(store, scheduler, behavior);
  const TimePoint start_time = Clock::now();
  status = co_await qualify_store(store, writer);
  if (duration != nullptr) *duration = Clock::now() - start_time;
}

Status simulate_qualification(std::uint64_t seed, MemoryObjectStore& store,
                              const StoreBehavior& behavior, Duration* duration = nullptr) {
  Status status;
  run_simulation(seed, [&](simulator::Scheduler& scheduler) {
    return run_qualification(scheduler, store, behavior, status, duration);
  });
  return status;
}

/// Requires a refusal that names the precondition if and only if the store violated it during the
/// check. Returns the number of refusals.
std::uint64_t count_refusals(const StoreBehavior& behavior) {
  std::uint64_t refusal_count = 0;
  for (std::uint64_t seed = 0; const auto& [status, violation_count] : simulate_checks(behavior)) {
    SCOPED_TRACE(fmt::format("seed={} precondition={}", seed++, behavior.defective_precondition));
    const bool is_refused = get_error_code(status) == ErrorCode::kObjectNotInPrerequisiteState;
    EXPECT_EQ(is_refused, violation_count > 0);
    if (!is_refused) continue;
    ++refusal_count;
    EXPECT_THAT(status.error().message, testing::HasSubstr(behavior.defective_precondition));
  }
  return refusal_count;
}

TEST(store_checks, accepts_a_correct_store) {
  for (const CheckResult& result : simulate_checks({})) expect_ok(result.status);
}

TEST(store_checks, reports_only_transient_errors_for_a_correct_store_that_loses_replies) {
  std::set<std::optional<ErrorCode>> error_codes;
  for (const CheckResult& result : simulate_checks({.error_rate = 0.3}))
    error_codes.insert(get_error_code(result.status));
  EXPECT_THAT(error_codes, testing::ElementsAre(std::nullopt, ErrorCode::kUnavailable));
}

TEST(store_checks, refuses_a_store_that_ignores_a_precondition) {
  for (const std::string_view precondition : kPreconditions)
    EXPECT_EQ(count_refusals({precondition}), kSeedCount);
}

TEST(store_checks, never_accepts_a_store_that_ignores_a_precondition_and_loses_replies) {
  for (const std::string_view precondition : kPreconditions) {
    for (const CheckResult& result : simulate_checks({precondition, std::nullopt, 0.3}))
      EXPECT_FALSE(result.status) << "precondition=" << precondition;
  }
}

TEST(store_checks, refuses_a_store_that_checks_a_precondition_non_atomically) {
  for (const std::string_view precondition : kPreconditions)
    EXPECT_EQ(count_refusals({precondition, kMaxLatency / 2}), kSeedCount);
}

// Two writes reach a short race window together only by chance.
TEST(store_checks, refuses_a_store_with_a_short_race_window_whenever_writes_overlap) {
  for (const std::string_view precondition : kPreconditions)
    EXPECT_GT(count_refusals({precondition, kMaxLatency / 20}), kSeedCount / 3);
}

TEST(store_qualification, refuses_a_race_window_of_one_millisecond) {
  for (std::uint64_t seed = 0; seed < 2 * kSeedCount; ++seed) {
    MemoryObjectStore store;
    const StoreBehavior behavior{kPreconditions[seed % 2], 1ms, 0, seed < kSeedCount};
    const Status status = simulate_qualification(seed, store, behavior);
    ASSERT_EQ(get_error_code(status), ErrorCode::kObjectNotInPrerequisiteState) << "seed=" << seed;
    EXPECT_THAT(status.error().message, testing::HasSubstr(behavior.defective_precondition));
  }
}

TEST(store_qualification, refuses_until_the_record_is_deleted) {
  MemoryObjectStore store;
  ASSERT_FALSE(simulate_qualification(0, store, {kPreconditions[0], std::nullopt, 0.3}));
  const Status status = simulate_qualification(1, store, {});
  ASSERT_EQ(get_error_code(status), ErrorCode::kObjectNotInPrerequisiteState);
  EXPECT_THAT(status.error().message, testing::HasSubstr("does not enforce If-None-Match"));
  expect_ok(run_to_completion(store.delete_objects({std::string(kStoreRefusalKey)}, {})));
  expect_ok(simulate_qualification(2, store, {}));
}

TEST(store_qualification, accepts_a_correct_store_with_s3_latency_within_two_seconds) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    MemoryObjectStore store;
    Duration duration{};
    expect_ok(simulate_qualification(seed, store, {.has_s3_latency = true}, &duration));
    EXPECT_LT(duration, 2s);
    EXPECT_TRUE(expect_ok(run_to_completion(store.list_objects("", "", {}))).empty());
  }
}

constexpr double kRequestLimit = 200;

Task<Status> renew_grants(AdmissionController& admission, const StoreQuota& quota, bool has_primary,
                          const bool& has_ended) {
  for (; has_primary && !has_ended; co_await sleep_for(100ms))
    admission.set_quota(quota, Clock::now());
  co_return Status();
}

Task<Status> check_store(MemoryObjectStore& store, SimulatedWriter& writer,
                         AdmissionController& admission, bool& has_ended) {
  const Status result = co_await qualify_store(store, writer, &admission);
  has_ended = true;
  co_return result;
}

/// With `has_primary`, the primary grants a twentieth of the limit, as under full load.
Task<> run_paced_qualification(simulator::Scheduler& scheduler, StoreBehavior behavior,
                               bool has_primary, Status& status, double& write_rate) {
  MemoryObjectStore store;
  SimulatedWriter writer(store, scheduler, behavior);
  AdmissionController admission(kRequestLimit);
  StoreQuota quota{.request_limit = kRequestLimit, .server_count = 40, .is_overloaded = true};
  quota.paced_rates[kPacedCollection] = kRequestLimit / 20;
  bool has_ended = false;
  const TimePoint start_time = Clock::now();
  const auto start_task = [&](std::size_t index) {
    return index == 0 ? renew_grants(admission, quota, has_primary, has_ended)
                      : check_store(store, writer, admission, has_ended);
  };
  status = co_await run_concurrently(2, 2, start_task);
  write_rate = static_cast<double>(writer.get_write_count()) /
               std::chrono::duration<double>(Clock::now() - start_time).count();
}

TEST(store_qualification, stays_within_its_quota) {
  for (const bool has_primary : {false, true}) {
    Status status;
    double write_rate = 0;
    run_simulation(1, [&](simulator::Scheduler& scheduler) {
      return run_paced_qualification(scheduler, {.has_s3_latency = true}, has_primary, status,
                                     write_rate);
    });
    expect_ok(status);
    const double quota = kRequestLimit * (has_primary ? 0.05 : 0.75);
    EXPECT_NEAR(write_rate, quota, 0.1 * quota);
  }
}

/// Sets `write_rate`, that of all candidates, if this is the first one to pass.
Task<Status> run_candidate(MemoryObjectStore& store, SimulatedWriter& writer,
                           std::optional<double>& write_rate) {
  AdmissionController admission(kRequestLimit);
  const TimePoint start_time = Clock::now();
  CO_RETURN_IF_ERROR(co_await qualify_store(store, writer, &admission));
  const std::chrono::duration<double> duration = Clock::now() - start_time;
  if (!write_rate) write_rate = static_cast<double>(writer.get_write_count()) / duration.count();
  co_return Status();
}

Task<> run_concurrent_qualifications(simulator::Scheduler& scheduler, std::size_t candidate_count,
                                     std::optional<double>& write_rate) {
  MemoryObjectStore store;
  SimulatedWriter writer(store, scheduler, {.has_s3_latency = true});
  const auto start_candidate = [&](std::size_t) {
    return run_candidate(store, writer, write_rate);
  };
  expect_ok(co_await run_concurrently(candidate_count, candidate_count, start_candidate));
  const auto remaining_objects = co_await store.list_objects("", "", {});
  EXPECT_EQ(remaining_objects->size(), 0U);
}

TEST(store_qualification, candidates_without_a_primary_share_the_quota_of_one) {
  for (const std::size_t candidate_count : {2, 5}) {
    std::optional<double> write_rate;
    run_simulation(candidate_count, [&](simulator::Scheduler& scheduler) {
      return run_concurrent_qualifications(scheduler, candidate_count, write_rate);
    });
    EXPECT_NEAR(write_rate.value_or(0), 0.75 * kRequestLimit, 0.075 * kRequestLimit);
  }
}

TEST(store_qualification, refuses_a_race_window_of_one_millisecond_within_a_low_quota) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Status status;
    double write_rate = 0;
    run_simulation(seed, [&](simulator::Scheduler& scheduler) {
      const StoreBehavior behavior{kPreconditions[seed % 2], 1ms, 0, true};
      return run_paced_qualification(scheduler, behavior, true, status, write_rate);
    });
    ASSERT_EQ(get_error_code(status), ErrorCode::kObjectNotInPrerequisiteState) << "seed=" << seed;
  }
}

TEST(store_qualification, never_refuses_a_correct_store_that_loses_replies) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    MemoryObjectStore store;
    EXPECT_NE(get_error_code(simulate_qualification(seed, store, {.error_rate = 0.1})),
              ErrorCode::kObjectNotInPrerequisiteState);
  }
}

}  // namespace
}  // namespace fenceline::pool_simulator
