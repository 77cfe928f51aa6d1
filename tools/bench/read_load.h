#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "bench/answer_checker.h"
#include "bench/connection.h"
#include "bench/samples.h"
#include "bench/traffic.h"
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
  /// Unless 0, a lookup without an answer after this time is also sent to another zone, once.
  double resend_delay_seconds = 0;
  /// Replica `n` is in the zone `n` modulo this, as `fenceline cluster up` assigns them.
  std::uint32_t zone_count = 3;
  /// The numbers, from 1, of the replicas that a fault will affect. Only the report uses them.
  std::vector<std::uint32_t> faulty_replicas;
};

/// Sends queries with Poisson arrivals to random replicas, whether or not earlier ones have been
/// answered, and passes each answer to the checker. Thread-safe.
class ReadLoad {
 public:
  ReadLoad(const Dataset& dataset, const Traffic& traffic, const ReadOptions& options,
           AnswerChecker& checker, SampleLog& samples);
  ~ReadLoad();

  /// Connects, waits until every replica has replayed `lsn`, and starts the arrivals. Blocks.
  [[nodiscard]] Status start_arrivals(std::span<const std::string> replica_dsns, std::uint64_t lsn,
                                      double rate, std::uint64_t seed);
  /// `rate` is in queries per second, and positive.
  void set_rate(double rate) { rate_ = rate; }
  /// Blocks until every query has its outcome.
  void stop_arrivals();

  /// Makes `lsn` the newest acknowledged position, unless a later one is known.
  void announce_lsn(std::uint64_t lsn);
  /// Announces `lsn`. Then measures on a random replica when it
  /// becomes visible, and reads the changed partition there or on another one.
  void announce_change(const PartitionContent& content, std::uint64_t lsn);

 private:
  struct Worker;
  struct ResendState;

  Task<> generate_arrivals(Worker& worker);
  void start_query(Worker& worker, const Query& query, TimePoint arrival_time);
  Task<> execute_query(Worker& worker, Query query, TimePoint arrival_time);
  /// Sends the duplicate of a query that `state` still shows as unanswered after the delay.
  Task<> resend_query(Worker& worker, Query query, TimePoint arrival_time,
                      std::shared_ptr<ResendState> state);
  Statement make_statement(const Query& query) const;

  const Dataset& dataset_;
  const Traffic& traffic_;
  ReadOptions options_;
  AnswerChecker& checker_;
  SampleLog& samples_;
  std::atomic<double> rate_ = 0;
  std::atomic<std::uint64_t> newest_lsn_ = 0;
  std::atomic<bool> is_stopping_ = false;
  /// Queries without an outcome, and workers that still generate arrivals.
  std::atomic<std::size_t> task_count_ = 0;
  Runtime runtime_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace fenceline::bench
