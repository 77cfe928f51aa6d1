#include "transaction_simulator/simulation.h"

#include <list>

#include "pool_simulator/virtual_time.h"
#include "transaction_simulator/backup_workload.h"
#include "transaction_simulator/client.h"
#include "transaction_simulator/history_workload.h"

namespace fenceline::transaction_simulator {
namespace {

constexpr std::size_t kServerCount = 2;
constexpr Duration kWorkloadDuration = 20s;
/// Far longer than all clients take to end their transactions once the faults have ended.
constexpr Duration kPhaseTimeout = 300s;
/// A timer of production code expires up to this late.
constexpr Duration kTickInterval = 10ms;

thread_local Environment* current_environment = nullptr;

Task<Result<PreparedCommit>> delay_preparation(Task<Result<PreparedCommit>> preparation) {
  Environment& environment = *current_environment;
  if (environment.has_slow_commits)
    co_await environment.wait_for_delay(environment.scheduler.draw_duration(200ms));
  co_return co_await std::move(preparation);
}

class Simulation {
 public:
  Simulation(Environment& environment, Duration history_retention) : environment_(environment) {
    runtime_.stop();
    ProtocolOptions options{.is_candidate = true};
    options.commit_timeout = 1s + scheduler_.draw_duration(3s);
    options.retention = 4s;
    options.history_retention = history_retention;
    options.max_retention_extension = 1s;
    options.listing_delay = 100ms;
    options.max_staleness = {};
    CacheOptions cache_options;
    // Without a cache, a statement suspends at each read.
    if (scheduler_.draw_chance(0.3))
      cache_options.memory_size = cache_options.catalog_memory_size = 1;
    while (servers_.size() < kServerCount) {
      options.peer_address = fmt::format("server{}", servers_.size());
      ++options.writer_id;
      servers_.emplace_back(environment, bucket_, isolation_checker_, storage_checker_, runtime_,
                            options, cache_options);
    }
    schedule_tick();
  }

  void set_statement_kinds(std::vector<StatementKind> kinds) {
    workload_.statement_kinds = std::move(kinds);
  }

  void run_phases(Defect defect) {
    start_task(create_database(defect != Defect::kOmitsPrimaryKey));
    wait_for_tasks("the creation of the tables");
    environment_.defect = defect;
    start_task(inject_faults());
    for (std::size_t count = 2 + scheduler_.draw_index(environment_.has_slow_commits ? 20 : 7);
         count > 0; --count)
      start_task(run_clients());
    run_until(kWorkloadDuration, [&] { return environment_.result.violation.has_value(); });
    environment_.is_workload_over = true;
    wait_for_tasks("a transaction");
    isolation_checker_.check_lock_order();
    storage_checker_.check_referenced_objects();

    run_until(kPhaseTimeout, [&] {
      for (Client& client : clients_) client.cancel_statement();
      return clients_.empty();
    });
    stop_servers();
  }

  void run_history_phases(Defect defect, Duration retention) {
    HistoryWorkload workload(environment_, bucket_, servers_, retention);
    environment_.defect = defect;
    start_task(inject_faults());
    start_task(workload.run_purges());
    start_task(workload.run_orphan_searches());
    BackupWorkload backup(environment_, bucket_, servers_, workload.get_checker());
    start_task(backup.run_backups());
    start_task(backup.run_promotion());
    for (std::size_t count = 1 + scheduler_.draw_index(3); count > 0; --count)
      start_task(workload.run_writer());
    run_until(kWorkloadDuration, [&] { return environment_.result.violation.has_value(); });
    environment_.is_workload_over = true;
    wait_for_tasks("a transaction");
    start_task(workload.wait_for_collection());
    wait_for_tasks("the collection");
    start_task(backup.check_convergence());
    wait_for_tasks("the backup");
    stop_servers();
  }

 private:
  void stop_servers() {
    environment_.is_stopping = true;
    run_until(kPhaseTimeout, [&] { return environment_.context.stopped(); });
    FENCELINE_ASSERT(environment_.context.stopped());
  }

  void schedule_tick() {
    scheduler_.schedule_action(kTickInterval, [this] { schedule_tick(); });
  }

  void run_until(Duration timeout, const std::function<bool()>& is_finished) {
    const Deadline deadline = make_deadline(timeout);
    do {
      scheduler_.run_next_action();
      environment_.context.restart();
      environment_.context.poll();
    } while (!is_finished() && Clock::now() < deadline);
  }

  void start_task(Task<> task) {
    ++task_count_;
    spawn_task(environment_.context.get_executor(), count_completion(std::move(task)));
  }

  Task<> count_completion(Task<> task) {
    co_await std::move(task);
    --task_count_;
  }

  void wait_for_tasks(std::string_view description) {
    run_until(kPhaseTimeout, [&] { return task_count_ == 0; });
    if (task_count_ == 0) return;
    environment_.report_violation("{} has not ended after timeout_s={} without faults", description,
                                  kPhaseTimeout / 1s);
  }

  /// Returns the index of the server.
  Task<std::size_t> wait_for_primary() {
    for (std::size_t index = 0;; index = (index + 1) % kServerCount) {
      if (servers_[index].get_role() == ServerRole::kPrimary || environment_.is_stopping)
        co_return index;
      if (index + 1 == kServerCount) co_await sleep_for(50ms);
    }
  }

  /// Unlike `bootstrap_superuser`, this derives no password verifier, whose salt would be random.
  static Task<Status> create_user(TransactionManager& manager) {
    const Interruption interruption;
    CO_ASSIGN_OR_RETURN(const auto transaction, Transaction::begin(manager, nullptr, interruption));
    CO_ASSIGN_OR_RETURN(SystemDefinition system, co_await lock_system_definition(*transaction));
    UserDefinition& user = system.add_user(std::string(kUserName));
    user.is_superuser = user.can_login = true;
    CO_RETURN_IF_ERROR(co_await store_system_definition(*transaction, system));
    CO_RETURN_IF_ERROR(co_await transaction->commit());
    co_return Status();
  }

  Task<> create_database(bool has_primary_keys) {
    const std::size_t server_index = co_await wait_for_primary();
    Server& server = servers_[server_index];
    Status status = co_await create_user(*server.get_services().transactions);
    Client client(environment_, isolation_checker_, workload_, server);
    if (status) status = co_await client.create_tables(has_primary_keys);
    if (!status)
      environment_.report_violation("cannot create the tables: {}", status.error().message);
  }

  /// Runs one transaction after the other, each on a new connection to the primary.
  Task<> run_clients() {
    using enum TransactionMode;
    static constexpr std::array kModes{kImplicit,      kImplicit,      kImplicit,
                                       kReadCommitted, kReadCommitted, kRepeatableRead};
    while (!environment_.is_workload_over) {
      co_await environment_.wait_for_delay(scheduler_.draw_duration(100ms));
      const std::size_t server_index = co_await wait_for_primary();
      const TransactionMode mode = kModes[scheduler_.draw_index(kModes.size())];
      TransactionRecord& transaction = isolation_checker_.begin_transaction(server_index, mode);
      environment_.trace_event("transaction={} connects to server{} mode={}", transaction.index,
                               server_index, std::to_underlying(mode));
      const auto client =
          clients_.emplace(clients_.end(), environment_, isolation_checker_, workload_,
                           servers_[server_index], transaction.get_process_id());
      co_await client->run_transaction(transaction);
      clients_.erase(client);
    }
  }

  Task<> inject_faults() {
    static constexpr std::array kFaultProbabilities{0.0, 0.002, 0.01, 0.03};
    static constexpr std::array<std::string_view, 4> kPrefixes{"", kLeaseKey, kSlotPrefix,
                                                               "objects/"};
    const double probability =
        kFaultProbabilities[scheduler_.draw_index(kFaultProbabilities.size())];
    for (Server& server : servers_) server.get_store().set_fault_probability(probability);
    while (true) {
      co_await environment_.wait_for_delay(scheduler_.draw_duration(10s));
      if (environment_.is_workload_over) co_return;
      const std::size_t server_index = co_await wait_for_primary();
      if (scheduler_.draw_chance(0.25)) {
        environment_.trace_event("server{} steps down", server_index);
        servers_[server_index].step_down();
        continue;
      }
      const std::string_view prefix = kPrefixes[scheduler_.draw_index(kPrefixes.size())];
      const Duration duration = scheduler_.draw_duration(5s);
      const Direction direction =
          scheduler_.draw_chance(0.3) ? Direction::kWriteResponse : Direction::kRequest;
      environment_.trace_event("server{} stalls direction={} prefix=\"{}\" for duration_ms={}",
                               server_index, std::to_underlying(direction), prefix, duration / 1ms);
      FaultyStore& store = servers_[server_index].get_store();
      store.stall_messages(direction, prefix, duration);
      if (scheduler_.draw_chance(0.3))
        store.stall_messages(Direction::kRequest, kLeaseKey, duration);
    }
  }

  Environment& environment_;
  simulator::Scheduler& scheduler_ = environment_.scheduler;
  Workload workload_ = Workload::generate_workload(environment_);
  Runtime runtime_{0, 1};
  Bucket bucket_;
  IsolationChecker isolation_checker_{environment_, bucket_};
  StorageChecker storage_checker_{environment_, bucket_};
  std::deque<Server> servers_;
  std::list<Client> clients_;
  std::size_t task_count_ = 0;
};

simulator::SeedResult run_in_environment(std::uint64_t seed, bool is_traced,
                                         const std::function<void(Environment&)>& run_phases) {
  simulator::Scheduler scheduler(seed);
  simulator::SeedResult result;
  pool_simulator::run_in_virtual_time(scheduler, [&] {
    Environment environment{scheduler, result, is_traced};
    current_environment = &environment;
    run_phases(environment);
    current_environment = nullptr;
  });
  return result;
}

}  // namespace

/// The linker's --wrap redirects `EventLoop::get_executor` to this. See CMakeLists.txt.
Executor get_simulation_executor(const EventLoop*) asm(
    "__wrap__ZNK9fenceline9EventLoop12get_executorEv");
Executor get_simulation_executor(const EventLoop*) {
  return current_environment->context.get_executor();
}

/// Replaces `TableAccess::get_pending_size` likewise, so that few rows lock their partitions too.
std::size_t draw_pending_size(const TableAccess*, TableId) asm(
    "__wrap__ZNK9fenceline11TableAccess16get_pending_sizeENS_10IdentifierINS_10TableIdTagEmEE");
std::size_t draw_pending_size(const TableAccess*, TableId) {
  const bool is_large =
      current_environment->scheduler.draw_chance(current_environment->escalation_probability);
  return is_large ? std::size_t{1} << 40 : 0;
}

Task<Result<PreparedCommit>> prepare_without_delay(const WriteSet&, Uploader&, ObjectCache&) asm(
    "__real__ZN9fenceline14prepare_commitERKNS_8WriteSetERNS_8UploaderERNS_11ObjectCacheE");
/// Replaces `prepare_commit`, so that commits queue behind it and are shared.
Task<Result<PreparedCommit>> prepare_with_delay(const WriteSet&, Uploader&, ObjectCache&) asm(
    "__wrap__ZN9fenceline14prepare_commitERKNS_8WriteSetERNS_8UploaderERNS_11ObjectCacheE");
Task<Result<PreparedCommit>> prepare_with_delay(const WriteSet& write_set, Uploader& uploader,
                                                ObjectCache& cache) {
  return delay_preparation(prepare_without_delay(write_set, uploader, cache));
}

std::vector<CommitDecision> list_without_defect(const ProposedVersions*) asm(
    "__real__ZNK9fenceline16ProposedVersions31list_visible_definition_changesEv");
/// Replaces `ProposedVersions::list_visible_definition_changes`.
std::vector<CommitDecision> list_with_defect(const ProposedVersions*) asm(
    "__wrap__ZNK9fenceline16ProposedVersions31list_visible_definition_changesEv");
std::vector<CommitDecision> list_with_defect(const ProposedVersions* versions) {
  if (current_environment->defect == Defect::kIgnoresVisibleDefinitions) return {};
  return list_without_defect(versions);
}

simulator::SeedResult run_simulation(std::uint64_t seed, Defect defect, bool is_traced) {
  return run_in_environment(seed, is_traced, [&](Environment& environment) {
    environment.escalation_probability = environment.scheduler.draw_chance(0.5) ? 0.2 : 0;
    environment.has_slow_commits = environment.scheduler.draw_chance(0.4);
    Simulation(environment, Duration()).run_phases(defect);
  });
}

simulator::SeedResult run_definition_simulation(std::uint64_t seed, Defect defect, bool is_traced) {
  return run_in_environment(seed, is_traced, [&](Environment& environment) {
    using enum StatementKind;
    Simulation simulation(environment, Duration());
    simulation.set_statement_kinds(
        {kCreateTableIfAbsent, kCreateTableIfAbsent, kRecreateTable, kSelect, kInsert});
    simulation.run_phases(defect);
  });
}

simulator::SeedResult run_history_simulation(std::uint64_t seed, Defect defect, bool is_traced) {
  return run_in_environment(seed, is_traced, [&](Environment& environment) {
    static constexpr std::array<Duration, 5> kRetentions{0s, 500ms, 2s, 6s, 168h};
    const Duration retention = kRetentions[environment.scheduler.draw_index(kRetentions.size())];
    Simulation(environment, retention).run_history_phases(defect, retention);
  });
}

}  // namespace fenceline::transaction_simulator
