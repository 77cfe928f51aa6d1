#include "bench/read_load.h"

#include <absl/random/distributions.h>

#include <boost/asio/post.hpp>
#include <cmath>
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

/// Shared by a query and its duplicate, on one thread.
struct ReadLoad::ResendState {
  Query query;
  Sample sample;
  /// Of the query's latest attempt.
  std::uint32_t replica = 0;
  bool has_outcome = false;
  /// By either of them. The other one is then not sent if it still waits for a connection.
  bool is_answered = false;
  /// Exists once the duplicate is sent.
  std::optional<Event> duplicate_end;
};

/// The state of one I/O thread.
struct ReadLoad::Worker {
  ReplicaClient& get_replica(std::uint32_t replica) { return replicas[replica - first_replica]; }

  /// Returns the last one that it has tried, if `is_preferred` holds for none.
  std::uint32_t draw_replica(const auto& is_preferred) {
    std::uint32_t replica = 0;
    for (int attempt = 0; attempt < 32; ++attempt) {
      replica = first_replica + absl::Uniform<std::uint32_t>(routing_random, 0, replicas.size());
      if (is_preferred(replica)) break;
    }
    return replica;
  }

  std::uint32_t choose_replica(bool takes_any_idle_connection) {
    if (takes_any_idle_connection) {
      const auto is_idle = [&](std::uint32_t index) {
        return get_replica(index).has_idle_connection();
      };
      if (const std::uint32_t replica = draw_replica(is_idle); is_idle(replica)) return replica;
    }
    return draw_replica([&](std::uint32_t index) { return get_replica(index).is_available(); });
  }

  Task<Status> open_connections(std::uint64_t lsn) {
    return run_concurrently(replicas.size(), replicas.size(), [this, lsn](std::size_t replica) {
      return replicas[replica].open_connections(lsn);
    });
  }

  Executor executor;
  std::mt19937_64 routing_random;
  /// `replicas` are consecutive, from the one with this index.
  std::uint32_t first_replica = 0;
  /// Its fraction of the arrivals.
  double arrival_share = 0;
  std::deque<ReplicaClient> replicas;
  /// The lookups that may need a duplicate, in the order of their starts. They share one timer.
  std::deque<std::shared_ptr<ResendState>> recent_lookups;
};

ReadLoad::ReadLoad(const Dataset& dataset, const ReadOptions& options, AnswerChecker& checker,
                   SampleLog& samples)
    : dataset_(dataset),
      options_(options),
      checker_(checker),
      samples_(samples),
      runtime_(options.thread_count, 2) {}

ReadLoad::~ReadLoad() {
  stop_arrivals();
  wait_for_outcomes();
  runtime_.stop();
}

Status ReadLoad::open_connections(std::span<const std::string> replica_dsns, std::uint64_t lsn,
                                  std::uint64_t seed) {
  newest_lsn_ = lsn;
  const std::size_t replica_count = replica_dsns.size();
  const bool is_assigned = options_.assigns_replicas_to_threads;
  // A thread needs a replica in each zone, for its duplicates.
  const std::size_t thread_count =
      is_assigned
          ? std::clamp<std::size_t>(replica_count / options_.zone_count, 1, options_.thread_count)
          : options_.thread_count;
  const std::size_t threads_per_replica = is_assigned ? 1 : thread_count;
  std::vector<std::future<Status>> openings;
  for (std::size_t index = 0; index < thread_count; ++index) {
    Worker& worker = *workers_.emplace_back(std::make_unique<Worker>(
        runtime_.get_io_executor(index), std::mt19937_64(combine_hash(~seed, index))));
    worker.first_replica = is_assigned ? replica_count * index / thread_count : 0;
    const std::size_t end_replica =
        is_assigned ? replica_count * (index + 1) / thread_count : replica_count;
    for (const std::string& dsn : replica_dsns.first(end_replica).subspan(worker.first_replica)) {
      worker.replicas.emplace_back(
          worker.executor, dsn,
          (options_.connection_count + threads_per_replica - 1) / threads_per_replica,
          convert_from_seconds(options_.silence_timeout_seconds));
    }
    worker.arrival_share = static_cast<double>(worker.replicas.size()) /
                           static_cast<double>(replica_count * threads_per_replica);
    openings.push_back(
        asio::co_spawn(worker.executor, worker.open_connections(lsn), asio::use_future));
  }
  for (const std::future<Status>& opening : openings) opening.wait();
  for (std::future<Status>& opening : openings) RETURN_IF_ERROR(opening.get());
  if (options_.resend_delay_seconds > 0) {
    for (const auto& worker : workers_)
      spawn_task(worker->executor, resend_silent_lookups(*worker));
  }
  return {};
}

void ReadLoad::start_arrivals(const QuerySource& source, double rate, std::uint64_t seed) {
  if (rate == 0) return;
  task_count_ += workers_.size();
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    Worker& worker = *workers_[index];
    spawn_task(worker.executor, generate_arrivals(worker, source, rate * worker.arrival_share,
                                                  combine_hash(seed, index), arrival_epoch_));
  }
}

void ReadLoad::wait_for_outcomes() const {
  while (task_count_ > 0) std::this_thread::sleep_for(1ms);
}

Task<> ReadLoad::generate_arrivals(Worker& worker, QuerySource source, double rate,
                                   std::uint64_t seed, std::uint64_t epoch) {
  constexpr Duration kStopCheckInterval = 100ms;
  std::mt19937_64 random(seed);
  const auto draw_interval = [&] { return convert_from_seconds(absl::Exponential(random, rate)); };
  TimePoint arrival_time = Clock::now() + draw_interval();
  while (arrival_epoch_ == epoch) {
    // All arrivals that are due start together, so that a busy thread does not slow them down.
    for (const TimePoint now = Clock::now(); arrival_time <= now; arrival_time += draw_interval()) {
      if (const auto query = source(random, arrival_time, newest_lsn_))
        start_query(worker, *query, arrival_time);
    }
    co_await sleep_for(std::min(arrival_time - Clock::now(), kStopCheckInterval));
  }
  --task_count_;
}

void ReadLoad::run_closed_loop(const QuerySource& source, std::int64_t query_count,
                               std::size_t concurrency, Deadline deadline, std::uint64_t seed) {
  spawn_sequences(source, query_count, concurrency, deadline, seed);
  wait_for_outcomes();
}

void ReadLoad::start_closed_loop(const QuerySource& source, std::size_t concurrency,
                                 std::uint64_t seed) {
  spawn_sequences(source, std::numeric_limits<std::int64_t>::max(), concurrency, kNoDeadline, seed);
}

void ReadLoad::spawn_sequences(const QuerySource& source, std::int64_t query_count,
                               std::size_t concurrency, Deadline deadline, std::uint64_t seed) {
  remaining_query_count_ = query_count;
  task_count_ += concurrency;
  for (std::size_t index = 0; index < concurrency; ++index) {
    Worker& worker = *workers_[index % workers_.size()];
    spawn_task(worker.executor, execute_in_sequence(worker, source, deadline,
                                                    combine_hash(seed, index), arrival_epoch_));
  }
}

Task<> ReadLoad::execute_in_sequence(Worker& worker, QuerySource source, Deadline deadline,
                                     std::uint64_t seed, std::uint64_t epoch) {
  std::mt19937_64 random(seed);
  for (TimePoint now = Clock::now();
       now < deadline && arrival_epoch_ == epoch && remaining_query_count_-- > 0;
       now = Clock::now()) {
    if (const auto query = source(random, now, newest_lsn_)) {
      ++task_count_;
      co_await execute_query(worker, *query, now, /*may_resend=*/false);
    }
  }
  --task_count_;
}

void ReadLoad::announce_lsn(std::uint64_t lsn) {
  for (std::uint64_t newest = newest_lsn_; newest < lsn;) {
    if (newest_lsn_.compare_exchange_weak(newest, lsn)) break;
  }
}

void ReadLoad::announce_change(const PartitionContent& content, std::uint64_t lsn) {
  announce_lsn(lsn);
  auto account =
      static_cast<std::uint32_t>(combine_hash(lsn, content.table) %
                                 dataset_.get_account_count(content.table, content.partition));
  while (!dataset_.has_rows(content.table, content.partition, account)) --account;
  submit_query({.kind = QueryKind::kPosition, .min_lsn = lsn});
  submit_query({.kind = QueryKind::kChangedPartition,
                .table = content.table,
                .first_partition = content.partition,
                .end_partition = content.partition + 1,
                .account = account,
                .min_lsn = lsn});
}

void ReadLoad::submit_query(const Query& query) {
  start_query(*workers_[submitted_count_++ % workers_.size()], query, Clock::now());
}

void ReadLoad::start_query(Worker& worker, const Query& query, TimePoint arrival_time) {
  // The reads of acknowledged writes are few, and are always sent.
  if (task_count_ >= kMaximumTaskCount && query.kind < QueryKind::kCorrectedLines) {
    Sample sample = make_sample(query, arrival_time);
    sample.wait_ms = static_cast<float>(options_.query_timeout_seconds * 1000);
    sample.outcome = Outcome::kRefused;
    return samples_.add_sample(sample);
  }
  ++task_count_;
  spawn_task(worker.executor,
             execute_query(worker, query, arrival_time, options_.resend_delay_seconds > 0));
}

Sample ReadLoad::make_sample(const Query& query, TimePoint arrival_time) const {
  Sample sample{.arrival_time = arrival_time, .kind = query.kind};
  const Residency* residency = residency_;
  sample.is_resident = residency != nullptr && sample.is_lookup() && residency->is_resident(query);
  return sample;
}

Statement ReadLoad::make_statement(const Query& query) const {
  const bool is_named =
      query.table < options_.prepared_table_count ||
      (query.table == dataset_.get_daily_table() && options_.prepared_table_count > 0);
  return {is_named ? format_statement_name(query) : "", format_statement(dataset_, query),
          format_parameters(dataset_, query),
          query.min_lsn > 0 ? fmt::format("SET fenceline.min_lsn = {}", query.min_lsn) : ""};
}

Task<> ReadLoad::execute_query(Worker& worker, Query query, TimePoint arrival_time,
                               bool may_resend) {
  const Statement statement = make_statement(query);
  const Deadline retry_deadline =
      arrival_time + convert_from_seconds(options_.query_timeout_seconds);
  const auto state = std::make_shared<ResendState>(query, make_sample(query, arrival_time));
  const bool may_retry = options_.retries_reads || query.kind >= QueryKind::kCorrectedLines;
  Sample& sample = state->sample;
  sample.start_delay_ms = convert_to_milliseconds(Clock::now() - arrival_time);
  if (may_resend && sample.is_lookup()) worker.recent_lookups.push_back(state);
  Execution execution{query};
  Result<std::string> rows;
  while (true) {
    state->replica = execution.replica = worker.choose_replica(options_.takes_any_idle_connection);
    if (sample.retry_count == 0) sample.first_replica = execution.replica;
    const Deadline deadline = make_deadline(convert_from_seconds(options_.attempt_timeout_seconds));
    rows = co_await worker.get_replica(execution.replica)
               .execute_statement(statement, deadline, execution, state->is_answered);
    state->is_answered |= rows.has_value();
    if (rows) break;
    sample.is_canceled = rows.error().code == ErrorCode::kQueryCanceled;
    if (sample.is_canceled) break;
    if (!is_retryable(rows.error()) || !may_retry || execution.receive_time > retry_deadline) {
      sample.outcome = is_retryable(rows.error()) ? Outcome::kRefused : Outcome::kFailed;
      record_error(sample.outcome, query, rows.error());
      break;
    }
    // A server cannot delay the retries of a lost connection.
    const bool is_delayed =
        options_.has_retry_delay || rows.error().code == ErrorCode::kConnectionFailure;
    const Duration retry_delay = is_delayed ? compute_retry_delay(sample.retry_count) : Duration();
    if (sample.retry_count < std::numeric_limits<std::uint16_t>::max()) ++sample.retry_count;
    // A refusal is retried in any case, because the healthy replicas' figure ignores duplicates.
    sample.is_canceled =
        rows.error().code == ErrorCode::kConnectionFailure && std::isfinite(sample.resent_wait_ms);
    if (sample.is_canceled) break;
    co_await sleep_for(retry_delay);
  }
  const TimePoint end_time = sample.is_canceled ? std::max(retry_deadline, execution.receive_time)
                                                : execution.receive_time;
  sample.wait_ms = convert_to_milliseconds(end_time - arrival_time);
  state->has_outcome = true;
  if (rows && query.kind != QueryKind::kReport) checker_.check_answer(execution, *rows);
  if (state->duplicate_end) co_await state->duplicate_end->wait();
  samples_.add_sample(sample);
  if (rows && query.kind == QueryKind::kReport) {
    // Computing a report's answer takes milliseconds, which would delay this thread's lookups.
    asio::post(runtime_.get_compute_executor(), [this, execution, rows = *std::move(rows)] {
      checker_.check_answer(execution, rows);
      --task_count_;
    });
    co_return;
  }
  --task_count_;
}

Task<> ReadLoad::resend_silent_lookups(Worker& worker) {
  const Duration delay = convert_from_seconds(options_.resend_delay_seconds);
  auto& lookups = worker.recent_lookups;
  while (true) {
    const TimePoint now = Clock::now();
    for (; !lookups.empty(); lookups.pop_front()) {
      ResendState& state = *lookups.front();
      if (state.has_outcome) continue;
      if (state.sample.arrival_time + delay > now) break;
      state.duplicate_end.emplace();
      spawn_task(worker.executor, execute_duplicate(worker, lookups.front()));
    }
    const TimePoint oldest_time = lookups.empty() ? now : lookups.front()->sample.arrival_time;
    co_await sleep_for(oldest_time + delay - now);
  }
}

Task<> ReadLoad::execute_duplicate(Worker& worker, std::shared_ptr<ResendState> state) {
  const auto is_available_in_other_zone = [&](std::uint32_t replica) {
    return replica % options_.zone_count != state->replica % options_.zone_count &&
           worker.get_replica(replica).is_available();
  };
  const Statement statement = make_statement(state->query);
  Sample& sample = state->sample;
  // The duplicate is retried only while the same attempt of the original stays silent.
  const std::uint16_t original_retry_count = sample.retry_count;
  for (std::uint16_t retry_count = 0;
       !state->has_outcome && sample.retry_count == original_retry_count; ++retry_count) {
    Execution execution{state->query, worker.draw_replica(is_available_in_other_zone)};
    const Deadline deadline = make_deadline(convert_from_seconds(options_.attempt_timeout_seconds));
    const Result<std::string> rows =
        co_await worker.get_replica(execution.replica)
            .execute_statement(statement, deadline, execution, state->is_answered);
    if (rows) {
      state->is_answered = true;
      sample.resent_wait_ms = convert_to_milliseconds(execution.receive_time - sample.arrival_time);
      checker_.check_answer(execution, *rows);
      break;
    }
    if (rows.error().code == ErrorCode::kQueryCanceled) break;
    if (!is_retryable(rows.error())) {
      sample.outcome = Outcome::kFailed;
      record_error(sample.outcome, state->query, rows.error());
      break;
    }
    sample.has_refused_duplicate = true;
    if (!options_.retries_reads) break;
    co_await sleep_for(compute_retry_delay(retry_count));
  }
  state->duplicate_end->set();
}

void ReadLoad::record_error(Outcome outcome, const Query& query, const Error& error) {
  samples_.add_error(outcome,
                     fmt::format("{}: {}", describe_query(dataset_, query), error.message));
}

}  // namespace fenceline::bench
