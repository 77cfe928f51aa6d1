#include "bench/read_load.h"

#include <absl/random/distributions.h>

#include <boost/asio/post.hpp>
#include <future>

#include "bench/replica_client.h"
#include "common/concurrency.h"
#include "common/event.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

/// Beyond this many queries in progress, an arrival counts as refused after its full timeout.
constexpr std::size_t kMaximumTaskCount = 200'000;

/// Returns an exponential back-off. The first retry is immediate.
Duration compute_retry_delay(std::uint16_t retry_count) {
  return 5ms * ((1 << std::min<int>(retry_count, 6)) - 1);
}

}  // namespace

/// The state of one I/O thread.
struct ReadLoad::Worker {
  /// Prefers an available replica for which `is_eligible` holds.
  std::uint32_t draw_replica(const auto& is_eligible) {
    std::uint32_t replica = 0;
    for (int attempt = 0; attempt < 32; ++attempt) {
      replica = absl::Uniform<std::uint32_t>(routing_random, 0, replicas.size());
      if (is_eligible(replica) && replicas[replica].is_available()) break;
    }
    return replica;
  }

  Task<Status> open_connections(std::uint64_t lsn) {
    return run_concurrently(replicas.size(), replicas.size(), [this, lsn](std::size_t replica) {
      return replicas[replica].open_connections(lsn);
    });
  }

  Executor executor;
  std::mt19937_64 arrival_random;
  std::mt19937_64 routing_random;
  std::deque<ReplicaClient> replicas;
};

/// Shared by a query and its duplicate, on one thread.
struct ReadLoad::ResendState {
  /// Of the query's latest attempt.
  std::uint32_t replica = 0;
  bool has_outcome = false;
  /// Set when the duplicate is sent. Its value is `Sample::resent_wait_ms`.
  std::optional<AsyncValue<float>> resent_wait_ms;
};

ReadLoad::ReadLoad(const Dataset& dataset, const Traffic& traffic, const ReadOptions& options,
                   AnswerChecker& checker, SampleLog& samples)
    : dataset_(dataset),
      traffic_(traffic),
      options_(options),
      checker_(checker),
      samples_(samples),
      runtime_(options.thread_count, 2) {}

ReadLoad::~ReadLoad() {
  stop_arrivals();
  runtime_.stop();
}

Status ReadLoad::start_arrivals(std::span<const std::string> replica_dsns, std::uint64_t lsn,
                                double rate, std::uint64_t seed) {
  newest_lsn_ = lsn;
  rate_ = rate;
  const std::size_t thread_count = options_.thread_count;
  std::vector<std::future<Status>> openings;
  for (std::size_t index = 0; index < thread_count; ++index) {
    Worker& worker = *workers_.emplace_back(std::make_unique<Worker>(
        runtime_.get_io_executor(index), std::mt19937_64(combine_hash(seed, index)),
        std::mt19937_64(combine_hash(~seed, index))));
    for (const std::string& dsn : replica_dsns) {
      worker.replicas.emplace_back(worker.executor, dsn,
                                   (options_.connection_count + thread_count - 1) / thread_count,
                                   convert_from_seconds(options_.silence_timeout_seconds));
    }
    openings.push_back(
        asio::co_spawn(worker.executor, worker.open_connections(lsn), asio::use_future));
  }
  for (const std::future<Status>& opening : openings) opening.wait();
  for (std::future<Status>& opening : openings) RETURN_IF_ERROR(opening.get());
  task_count_ += thread_count;
  for (const auto& worker : workers_) spawn_task(worker->executor, generate_arrivals(*worker));
  return {};
}

void ReadLoad::stop_arrivals() {
  is_stopping_ = true;
  while (task_count_ > 0) std::this_thread::sleep_for(1ms);
}

Task<> ReadLoad::generate_arrivals(Worker& worker) {
  const TimePoint start_time = Clock::now();
  TimePoint arrival_time = start_time;
  while (!is_stopping_) {
    // All arrivals that are due start together, so that a busy thread does not slow them down.
    for (const TimePoint now = Clock::now(); arrival_time <= now;) {
      start_query(
          worker,
          traffic_.draw_query(worker.arrival_random, arrival_time - start_time, newest_lsn_),
          arrival_time);
      arrival_time += convert_from_seconds(
          absl::Exponential(worker.arrival_random, rate_ / static_cast<double>(workers_.size())));
    }
    co_await sleep_for(arrival_time - Clock::now());
  }
  --task_count_;
}

void ReadLoad::announce_lsn(std::uint64_t lsn) {
  for (std::uint64_t newest = newest_lsn_; newest < lsn;) {
    if (newest_lsn_.compare_exchange_weak(newest, lsn)) break;
  }
}

void ReadLoad::announce_change(const PartitionContent& content, std::uint64_t lsn) {
  const TimePoint now = Clock::now();
  announce_lsn(lsn);
  const std::uint64_t hash = combine_hash(lsn, content.table);
  Worker& worker = *workers_[hash % workers_.size()];
  const auto account = static_cast<std::uint32_t>(hash % dataset_.get_account_count(content.table));
  start_query(worker, {.kind = QueryKind::kPosition, .min_lsn = lsn}, now);
  start_query(worker,
              {.kind = QueryKind::kChangedPartition,
               .table = content.table,
               .first_partition = content.partition,
               .end_partition = content.partition + 1,
               .account = account,
               .min_lsn = lsn},
              now);
}

void ReadLoad::start_query(Worker& worker, const Query& query, TimePoint arrival_time) {
  if (task_count_ >= kMaximumTaskCount) {
    const auto wait_ms = static_cast<float>(options_.query_timeout_seconds * 1000);
    return samples_.add_sample({arrival_time, wait_ms, query.kind, Outcome::kRefused});
  }
  ++task_count_;
  spawn_task(worker.executor, execute_query(worker, query, arrival_time));
}

Statement ReadLoad::make_statement(const Query& query) const {
  const bool is_named =
      query.table < options_.prepared_table_count ||
      (query.table == dataset_.get_daily_table() && options_.prepared_table_count > 0);
  return {is_named ? format_statement_name(query) : "", format_statement(dataset_, query),
          format_parameters(dataset_, query),
          query.min_lsn > 0 ? fmt::format("SET fenceline.min_lsn = {}", query.min_lsn) : ""};
}

Task<> ReadLoad::execute_query(Worker& worker, Query query, TimePoint arrival_time) {
  const Statement statement = make_statement(query);
  const Deadline retry_deadline =
      arrival_time + convert_from_seconds(options_.query_timeout_seconds);
  Sample sample{.arrival_time = arrival_time, .kind = query.kind};
  Execution execution{query};
  Result<std::string> rows;
  const auto resend = std::make_shared<ResendState>();
  if (options_.resend_delay_seconds > 0 && sample.is_lookup()) {
    ++task_count_;
    spawn_task(worker.executor, resend_query(worker, query, arrival_time, resend));
  }
  while (true) {
    resend->replica = execution.replica = worker.draw_replica([](std::uint32_t) { return true; });
    if (sample.retry_count == 0)
      sample.has_faulty_replica =
          std::ranges::contains(options_.faulty_replicas, execution.replica + 1);
    const Deadline deadline = make_deadline(convert_from_seconds(options_.attempt_timeout_seconds));
    rows = co_await worker.replicas[execution.replica].execute_statement(statement, deadline,
                                                                         execution);
    if (rows || !is_retryable(rows.error()) || execution.receive_time > retry_deadline) break;
    co_await sleep_for(compute_retry_delay(sample.retry_count++));
  }
  sample.wait_ms = convert_to_milliseconds(execution.receive_time - arrival_time);
  if (!rows) {
    sample.outcome = is_retryable(rows.error()) ? Outcome::kRefused : Outcome::kFailed;
    samples_.add_error(sample.outcome, fmt::format("{}: {}", describe_query(dataset_, query),
                                                   rows.error().message));
  }
  resend->has_outcome = true;
  if (resend->resent_wait_ms) sample.resent_wait_ms = co_await resend->resent_wait_ms->wait();
  samples_.add_sample(sample);
  if (rows && query.kind == QueryKind::kReport) {
    // Computing a report's answer takes milliseconds, which would delay this thread's lookups.
    asio::post(runtime_.get_compute_executor(), [this, execution, rows = *std::move(rows)] {
      checker_.check_answer(execution, rows);
      --task_count_;
    });
    co_return;
  }
  if (rows) checker_.check_answer(execution, *rows);
  --task_count_;
}

Task<> ReadLoad::resend_query(Worker& worker, Query query, TimePoint arrival_time,
                              std::shared_ptr<ResendState> state) {
  co_await sleep_for(arrival_time + convert_from_seconds(options_.resend_delay_seconds) -
                     Clock::now());
  if (!state->has_outcome) {
    const AsyncValue<float> wait_ms = state->resent_wait_ms.emplace();
    Execution execution{query, worker.draw_replica([&](std::uint32_t replica) {
                          return replica % options_.zone_count !=
                                 state->replica % options_.zone_count;
                        })};
    const Statement statement = make_statement(query);
    const Deadline deadline = make_deadline(convert_from_seconds(options_.attempt_timeout_seconds));
    const Result<std::string> rows = co_await worker.replicas[execution.replica].execute_statement(
        statement, deadline, execution);
    if (rows) checker_.check_answer(execution, *rows);
    wait_ms.set(rows ? convert_to_milliseconds(execution.receive_time - arrival_time)
                     : Sample().resent_wait_ms);
  }
  --task_count_;
}

}  // namespace fenceline::bench
