#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "bench/answer_checker.h"
#include "bench/connection.h"
#include "bench/residency.h"
#include "bench/samples.h"
#include "common/result.h"
#include "common/runtime.h"

namespace fenceline::bench {

struct ReadOptions {
  std::size_t thread_count = 1;
  /// To each replica, from all threads together.
  std::size_t connection_count = 64;
  /// Statements on this many of the most popular tables are prepared under a name, as in a driver's
  /// bounded statement cache. The others are unnamed and are parsed on each execution.
  std::uint32_t prepared_table_count = 256;
  /// A replica that has queries and answers none for this long gets no further ones until it
  /// answers, as behind a load balancer with passive health checks.
  double silence_timeout_seconds = 0.5;
  /// After this time without an answer, the query is retried on another connection.
  double attempt_timeout_seconds = 10;
  /// After this time since its arrival, a query is not retried and counts as refused.
  double query_timeout_seconds = 30;
  /// Unless 0, a lookup without an answer after this time is also sent to another zone.
  double resend_delay_seconds = 0;
  /// Replica `n` is in the zone `n` modulo this, as `fenceline cluster up` assigns them.
  std::uint32_t zone_count = 3;
  /// The numbers, from 1, of the replicas that a fault will affect. Only the report uses them.
  std::vector<std::uint32_t> faulty_replicas;
  /// If false, the first error ends a query, unless it verifies an acknowledged write.
  bool retries_reads = true;
  bool has_retry_delay = true;
  /// If true, a query takes an idle connection to any replica, as from a driver's pool. A silent
  /// replica then gets queries until all its connections are in use.
  bool takes_any_idle_connection = false;
  /// If true, each replica's connections belong to one thread. A small `connection_count` then
  /// forms one pool, instead of a queue for each connection.
  bool assigns_replicas_to_threads = false;
};

/// Returns the query of an arrival, or nothing to omit that arrival. `newest_lsn` is the value for
/// `min_lsn`. Called on several threads.
using QuerySource = std::function<std::optional<Query>(
    std::mt19937_64& random, TimePoint arrival_time, std::uint64_t newest_lsn)>;

/// Sends queries to random replicas, and passes each answer to the checker. Thread-safe.
class ReadLoad {
 public:
  ReadLoad(const Dataset& dataset, const ReadOptions& options, AnswerChecker& checker,
           SampleLog& samples);
  ~ReadLoad();

  /// Connects, and waits until every replica has replayed `lsn`. Call it first. Blocks.
  [[nodiscard]] Status open_connections(std::span<const std::string> replica_dsns,
                                        std::uint64_t lsn, std::uint64_t seed);

  /// Adds Poisson arrivals, which do not depend on the answers. `rate` is in queries per second.
  void start_arrivals(const QuerySource& source, double rate, std::uint64_t seed);
  /// Ends all arrivals that were started. Their queries continue.
  void stop_arrivals() { ++arrival_epoch_; }
  /// Blocks until every query has its outcome. The arrivals must be stopped.
  void wait_for_outcomes() const;

  /// Keeps `concurrency` queries in progress, until `query_count` have been sent or `deadline`
  /// expires. Sends no duplicates. Blocks like `wait_for_outcomes`.
  void run_closed_loop(const QuerySource& source, std::int64_t query_count, std::size_t concurrency,
                       Deadline deadline, std::uint64_t seed);

  /// The same until `stop_arrivals`, without blocking.
  void start_closed_loop(const QuerySource& source, std::size_t concurrency, std::uint64_t seed);

  /// Classifies the lookups from now on. `residency` must outlive this object.
  void set_residency(const Residency* residency) { residency_ = residency; }

  /// Starts one query, which arrives now.
  void submit_query(const Query& query);

  /// Makes `lsn` the newest acknowledged position, unless a later one is known.
  void announce_lsn(std::uint64_t lsn);
  /// Announces `lsn`. Then measures on a random replica when it
  /// becomes visible, and reads the changed partition there or on another one.
  void announce_change(const PartitionContent& content, std::uint64_t lsn);

 private:
  struct Worker;
  struct ResendState;

  Task<> generate_arrivals(Worker& worker, QuerySource source, double rate, std::uint64_t seed,
                           std::uint64_t epoch);
  Task<> execute_in_sequence(Worker& worker, QuerySource source, Deadline deadline,
                             std::uint64_t seed, std::uint64_t epoch);
  void spawn_sequences(const QuerySource& source, std::int64_t query_count, std::size_t concurrency,
                       Deadline deadline, std::uint64_t seed);
  Sample make_sample(const Query& query, TimePoint arrival_time) const;
  void start_query(Worker& worker, const Query& query, TimePoint arrival_time);
  /// The caller has counted it in `task_count_`.
  Task<> execute_query(Worker& worker, Query query, TimePoint arrival_time, bool may_resend);
  /// Starts the duplicate of each lookup that has no outcome after the delay. Never ends.
  Task<> resend_silent_lookups(Worker& worker);
  Task<> execute_duplicate(Worker& worker, std::shared_ptr<ResendState> state);
  void record_error(Outcome outcome, const Query& query, const Error& error);
  Statement make_statement(const Query& query) const;

  const Dataset& dataset_;
  ReadOptions options_;
  AnswerChecker& checker_;
  SampleLog& samples_;
  std::atomic<std::uint64_t> newest_lsn_ = 0;
  std::atomic<std::uint64_t> arrival_epoch_ = 0;
  std::atomic<std::size_t> submitted_count_ = 0;
  /// Of the closed loop.
  std::atomic<std::int64_t> remaining_query_count_ = 0;
  std::atomic<const Residency*> residency_ = nullptr;
  /// Queries without an outcome, and tasks that still generate queries.
  std::atomic<std::size_t> task_count_ = 0;
  Runtime runtime_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace fenceline::bench
