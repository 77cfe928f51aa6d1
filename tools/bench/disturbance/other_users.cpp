#include "bench/disturbance/other_users.h"

#include <absl/random/distributions.h>
#include <fmt/ranges.h>

#include <future>

#include "bench/disturbance/database_user.h"
#include "bench/primary_client.h"
#include "bench/replica_client.h"

namespace fenceline::bench {
namespace {

/// Lookups of a user other than the portal's, on connections and threads of its own.
class UserReads {
 public:
  UserReads(const DisturbanceContext& context, std::string name, const ReadOptions& options)
      : context_(context),
        user_(context.cluster.primary_dsn, std::move(name)),
        load_(context.dataset, options, context.measurement.get_checker(), samples_) {}

  ReadLoad& get_load() { return load_; }
  std::uint64_t get_seed() const {
    return combine_hash(context_.options.seed, std::hash<std::string>()(user_.get_name()));
  }

  Status open_connections() {
    std::vector<std::string> tables;
    for (std::uint32_t table = 0; table < context_.dataset.get_parameters().table_count; ++table)
      tables.push_back(context_.dataset.get_table_name(table));
    RETURN_IF_ERROR(user_.create_user("SELECT", tables));
    ASSIGN_OR_RETURN(const std::uint64_t lsn, fetch_primary_lsn(context_.cluster.primary_dsn));
    // A replica accepts the login only after it has replayed the user's creation.
    RETURN_IF_ERROR(wait_for_replay(context_.cluster.replica_dsns, lsn));
    std::vector<std::string> dsns;
    for (const std::string& dsn : context_.cluster.replica_dsns)
      dsns.push_back(user_.replace_login(dsn));
    return load_.open_connections(dsns, lsn, get_seed());
  }

  Status finish_reads() {
    load_.stop_arrivals();
    load_.wait_for_outcomes();
    RunRecord& record = context_.measurement.get_record();
    record.disturbance.other_users.push_back({user_.get_name(), samples_.copy_samples()});
    for (const std::string& message : samples_.get_errors(Outcome::kFailed))
      record.errors.push_back(fmt::format("a query of {} failed: {}", user_.get_name(), message));
    return user_.drop_user();
  }

 private:
  DisturbanceContext context_;
  DatabaseUser user_;
  SampleLog samples_;
  ReadLoad load_;
};

class NoisyUsers final : public Disturbance {
 public:
  explicit NoisyUsers(const DisturbanceContext& context)
      : context_(context), connection_count_(context.options.disturbance.noisy_connection_count) {
    const std::size_t replica_count = context.cluster.replica_dsns.size();
    const ReadOptions options{
        .connection_count = (connection_count_ + replica_count - 1) / replica_count,
        .has_retry_delay = false,
        .takes_any_idle_connection = true};
    for (const char* name : {"bench_noisy_1", "bench_noisy_2"})
      users_.emplace_back(context, name, options);
  }

  Status prepare_database() override {
    for (UserReads& user : users_) RETURN_IF_ERROR(user.open_connections());
    return {};
  }

  Status start_disturbance() override {
    const QuerySource source = [&traffic = context_.measurement.get_traffic()](
                                   std::mt19937_64& random, TimePoint, std::uint64_t) {
      return traffic.draw_old_month_query(random);
    };
    for (UserReads& user : users_)
      user.get_load().start_closed_loop(source, connection_count_, user.get_seed());
    return {};
  }

  Status stop_disturbance() override {
    for (UserReads& user : users_) user.get_load().stop_arrivals();
    return {};
  }

  Status restore_database() override {
    for (UserReads& user : users_) RETURN_IF_ERROR(user.finish_reads());
    return {};
  }

 private:
  DisturbanceContext context_;
  std::size_t connection_count_;
  std::deque<UserReads> users_;
};

class Dashboard final : public Disturbance {
 public:
  explicit Dashboard(const DisturbanceContext& context)
      : context_(context), user_(context, "bench_dashboard", {.connection_count = 8}) {}

  Status prepare_database() override { return user_.open_connections(); }

  Status start_disturbance() override {
    const QuerySource source = [&traffic = context_.measurement.get_traffic()](
                                   std::mt19937_64& random, TimePoint, std::uint64_t) {
      constexpr std::uint32_t kAccountCount = 3;
      return traffic.make_all_totals_query(absl::Uniform(random, 0U, kAccountCount));
    };
    user_.get_load().start_arrivals(source, context_.options.disturbance.dashboard_rate,
                                    user_.get_seed());
    return {};
  }

  Status stop_disturbance() override {
    user_.get_load().stop_arrivals();
    return {};
  }

  Status restore_database() override { return user_.finish_reads(); }

 private:
  DisturbanceContext context_;
  UserReads user_;
};

class BulkLoad final : public Disturbance {
 public:
  explicit BulkLoad(const DisturbanceContext& context)
      : context_(context),
        partition_count_(context.options.disturbance.bulk_partition_count),
        user_(context.cluster.primary_dsn, "bench_loader") {
    while (tables_.size() < context.options.disturbance.bulk_connection_count)
      tables_.push_back(fmt::format("bench_bulk_{}", tables_.size() + 1));
    reload_counts_.resize(tables_.size());
  }
  ~BulkLoad() override { is_stopped_ = true; }

  Status prepare_database() override {
    std::vector<std::string> clauses;
    for (std::uint32_t day = 0; day < partition_count_; ++day)
      clauses.push_back(
          fmt::format("ADD PARTITION p{0} FOR VALUES FROM ({0}) TO ({1})", day, day + 1));
    for (const std::string& table : tables_) {
      RETURN_IF_ERROR(execute_script(
          context_.cluster.primary_dsn,
          fmt::format("DROP TABLE IF EXISTS {0}; CREATE TABLE {0} (day_no integer, line_no "
                      "integer, reload_no integer, PRIMARY KEY (day_no, line_no)) "
                      "PARTITION BY RANGE (day_no); ALTER TABLE {0} {1}",
                      table, fmt::join(clauses, ", "))));
    }
    return user_.create_user("ALL", tables_);
  }

  Status start_disturbance() override {
    reloads_ = std::async(std::launch::async, [this] {
      return run_on_connections(user_.replace_login(context_.cluster.primary_dsn), tables_.size(),
                                tables_.size(), [this](Connection& connection, std::size_t index) {
                                  return repeat_reloads(connection, index);
                                });
    });
    return {};
  }

  /// Waits for the reloads that are in progress.
  Status stop_disturbance() override {
    is_stopped_ = true;
    if (const Status status = reloads_.get(); !status) {
      context_.measurement.get_record().errors.push_back("cannot reload a table: " +
                                                         status.error().message);
      reload_counts_.clear();
    }
    return {};
  }

  Status restore_database() override {
    const std::string& dsn = context_.cluster.primary_dsn;
    RunRecord& record = context_.measurement.get_record();
    record.disturbance.reload_count = std::ranges::fold_left(reload_counts_, 0U, std::plus());
    for (std::size_t index = 0; index < reload_counts_.size(); ++index) {
      ASSIGN_OR_RETURN(const std::string rows,
                       execute_script(dsn, "SELECT count(*), min(reload_no), max(reload_no) FROM " +
                                               tables_[index]));
      const std::string expected_rows =
          fmt::format("{0}\t{1}\t{1}\n", std::uint64_t{partition_count_} * kRowsPerPartition,
                      reload_counts_[index]);
      if (rows == expected_rows) continue;
      ++record.violation_count;
      record.messages.push_back(
          fmt::format("after its reloads, {} has the totals {:?}, expected {:?}", tables_[index],
                      rows, expected_rows));
    }
    RETURN_IF_ERROR(user_.drop_user());
    RETURN_IF_ERROR(
        execute_script(dsn, fmt::format("DROP TABLE IF EXISTS {}", fmt::join(tables_, ", "))));
    return {};
  }

 private:
  static constexpr std::uint32_t kRowsPerPartition = 100;

  Task<Status> repeat_reloads(Connection& connection, std::size_t index) {
    const auto start_attempt = [&] { return reload_table(connection, index); };
    do {
      ++reload_counts_[index];
      CO_RETURN_IF_ERROR(co_await retry_operation(connection, start_attempt));
    } while (!is_stopped_);
    co_return Status();
  }

  Task<Status> reload_table(Connection& connection, std::size_t index) {
    const Deadline deadline = make_deadline(kPrimaryTimeout);
    const std::string begin = "BEGIN; TRUNCATE " + tables_[index];
    const std::string commit = "COMMIT";
    std::uint32_t day = 0;
    const auto append_rows = [&](std::string& output) {
      for (std::uint32_t line = 0; line < kRowsPerPartition; ++line)
        fmt::format_to(std::back_inserter(output), "{}\t{}\t{}\n", day, line,
                       reload_counts_[index]);
      return ++day < partition_count_;
    };
    CO_RETURN_IF_ERROR(co_await connection.execute_script(begin, deadline));
    CO_RETURN_IF_ERROR(co_await connection.copy_rows(tables_[index], append_rows, deadline));
    CO_RETURN_IF_ERROR(co_await connection.execute_script(commit, deadline));
    co_return Status();
  }

  DisturbanceContext context_;
  std::uint32_t partition_count_;
  DatabaseUser user_;
  std::vector<std::string> tables_;
  /// By table. Empty after a failed reload, whose outcome is unknown.
  std::vector<std::uint32_t> reload_counts_;
  std::atomic<bool> is_stopped_ = false;
  std::future<Status> reloads_;
};

class UnusedIndexes final : public Disturbance {
 public:
  explicit UnusedIndexes(const DisturbanceContext& context) : context_(context) {}

  Status prepare_database() override { return drop_indexes(); }

  Status start_disturbance() override {
    const Deadline deadline =
        make_deadline(convert_from_seconds(context_.options.disturbance.index_timeout_seconds));
    return context_.measurement.execute_phase(kIndexBuildPhase, 0, [&] {
      return run_on_connections(context_.cluster.primary_dsn, 1, kColumns.size(),
                                [&](Connection& connection, std::size_t index) {
                                  return build_index(connection, index, deadline);
                                });
    });
  }

  Status stop_disturbance() override { return {}; }
  Status restore_database() override { return drop_indexes(); }

 private:
  /// Their values are random.
  static constexpr std::array kColumns = {"rated_at", "amount"};

  Task<Status> build_index(Connection& connection, std::size_t index, Deadline deadline) {
    const std::string script =
        fmt::format("CREATE INDEX CONCURRENTLY bench_unused_{0} ON {1} ({0})", kColumns[index],
                    context_.dataset.get_table_name(0));
    const Result<std::string> rows = co_await connection.execute_script(script, deadline);
    if (rows) co_return Status();
    co_return make_error(rows.error().code, "cannot complete \"{}\" within --index-timeout: {}",
                         script, rows.error().message);
  }

  Status drop_indexes() const {
    RETURN_IF_ERROR(execute_script(context_.cluster.primary_dsn,
                                   fmt::format("DROP INDEX IF EXISTS bench_unused_{}",
                                               fmt::join(kColumns, ", bench_unused_"))));
    return {};
  }

  DisturbanceContext context_;
};

}  // namespace

std::unique_ptr<Disturbance> make_noisy_users(const DisturbanceContext& context) {
  return std::make_unique<NoisyUsers>(context);
}

std::unique_ptr<Disturbance> make_dashboard(const DisturbanceContext& context) {
  return std::make_unique<Dashboard>(context);
}

std::unique_ptr<Disturbance> make_bulk_load(const DisturbanceContext& context) {
  return std::make_unique<BulkLoad>(context);
}

std::unique_ptr<Disturbance> make_unused_indexes(const DisturbanceContext& context) {
  return std::make_unique<UnusedIndexes>(context);
}

}  // namespace fenceline::bench
