#include "server/server.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "block_storage/manifest_section.h"
#include "cache/capacity_limiter.h"
#include "cache/chunk_reads.h"
#include "cache/peer_server.h"
#include "cache/row_group_reads.h"
#include "catalog/fragment.h"
#include "catalog/index_probe.h"
#include "catalog/table_loader.h"
#include "common/byte_order.h"
#include "common/concurrency.h"
#include "common/cryptography.h"
#include "common/memory_budget.h"
#include "common/resident_limit.h"
#include "common/resource_limits.h"
#include "common/server_time.h"
#include "history/history_keeper.h"
#include "history/history_service.h"
#include "log/database_identity.h"
#include "log/format_upgrade.h"
#include "maintenance/compaction_job.h"
#include "maintenance/index_job.h"
#include "maintenance/merged_segment_drop.h"
#include "maintenance/stored_log.h"
#include "maintenance/table_job_runner.h"
#include "object_store/store_checks.h"
#include "replication/holder_check.h"
#include "residency/filler.h"
#include "residency/staged_loader.h"
#include "server/cache_eraser.h"
#include "server/http_listener.h"
#include "server/residency_service.h"
#include "server/sql_listener.h"
#include "sql/activity/activity_registry.h"
#include "sql/engine/query_engine.h"
#include "sql/lookup/lookup_planner.h"
#include "sql/query/sequence_allocator.h"
#include "sql/session/login.h"
#include "transaction/transaction.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStartRetryDelay = 200ms;
constexpr Duration kFirstWarningDelay = 1s;
constexpr Duration kWarningInterval = 5s;
constexpr Duration kStepDownTimeout = 10s;
constexpr Duration kDrainTimeout = 5s;
constexpr Duration kPlanSaveTimeout = 1s;
/// For the replies to the commits that the release of the lease has decided.
constexpr Duration kLastReplyTimeout = 100ms;
/// The threads among which a primary divides its followers.
constexpr std::size_t kStreamThreadCount = 4;
constexpr std::size_t kHttpHandshakeQueueSize = 1024;
constexpr int kBackgroundNiceness = 10;

sigset_t get_control_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGUSR1, SIGHUP})
    sigaddset(&signals, signal_number);
  return signals;
}

/// Other threads are still running, so no destructor may run.
[[noreturn]] void exit_process() {
  spdlog::info("stopped");
  spdlog::default_logger()->flush();
  std::_Exit(0);
}

/// Handles signals during start-up, when there is no client to wait for.
void exit_on_signal(const std::stop_token& stop_token, const std::function<void()>& before_exit) {
  sigset_t signals = get_control_signals();
  // SIGHUP stays pending until the server has started.
  sigdelset(&signals, SIGHUP);
  const timespec timeout = absl::ToTimespec(absl::Milliseconds(10));
  while (!stop_token.stop_requested()) {
    const int signal_number = sigtimedwait(&signals, nullptr, &timeout);
    if (signal_number != SIGTERM && signal_number != SIGINT) continue;
    before_exit();
    exit_process();
  }
}

Task<> exit_if_earlier_release_starts(ObjectReader& reader) {
  const Status status = co_await wait_for_upgraded_lease(reader);
  if (status) co_return;
  spdlog::critical("stopping: {}", status.error().message);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

bool is_transient(const Error& error) {
  using enum ErrorCode;
  return std::ranges::contains(
      std::array{kNotFound, kThrottled, kTimeout, kUnavailable, kCorruptData, kSerializationFailure,
                 kCommitOutcomeUnknown, kReadOnlyTransaction},
      error.code);
}

/// Wires the modules together, in the order of their dependencies. It is never destroyed.
class Server {
 public:
  explicit Server(const ServerOptions& options) : options_(options) {}

  Status start() {
    std::jthread signal_thread(exit_on_signal, [this] { announce_early_stop(); });
    RETURN_IF_ERROR(start_listeners());
    RETURN_IF_ERROR(open_store());
    ASSIGN_OR_RETURN(const DatabaseIdentity identity, retry_step("read the database identity", [&] {
                       return load_identity(*store_, writer_);
                     }));
    if (identity.is_backup && writer_ != nullptr) {
      return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                        "{} is a backup: serve it with --role=replica, or stop `fenceline backup` "
                        "and promote it with `fenceline reincarnate`",
                        options_.store.store_url);
    }
    RETURN_IF_ERROR(join_cluster(identity));
    create_services(identity.incarnation, identity.is_backup);
    RETURN_IF_ERROR(retry_step(
        "read the log", [&] { return replication_->wait_until_caught_up(make_deadline(1s)); }));
    if (writer_ != nullptr) RETURN_IF_ERROR(complete_store_check());
    if (identity.is_backup) RETURN_IF_ERROR(check_backup_end(identity.incarnation));
    if (identity.has_earlier_format) RETURN_IF_ERROR(exclude_earlier_release());
    if (filler_) filler_->start_filling();
    cache_eraser_.emplace(*catalog_, cache_->get_local_reader().get_disk(),
                          filler_ ? &*filler_ : nullptr, options_.cache.directory,
                          identity.incarnation);
    run_task(cache_eraser_->erase_after_missed_purge());
    spawn_task(control_loop_.get_executor(), cache_eraser_->follow_purges());
    // The members can arrive before the tables.
    if (table_loader_ && has_members_) table_loader_->start_loading_tables();
    RETURN_IF_ERROR(retry_step("find a user", [&] { return wait_for_first_user(); }));
    RETURN_IF_ERROR(retry_step("read the users", [&] { return load_users(*services_); }));
    spawn_task(control_loop_.get_executor(), follow_user_changes(*services_));
    if (filler_) run_task(wait_for_pool());
    signal_thread = {};
    sql_listener_->open_sessions(
        *services_, identity.peer_secret, [this] { return replication_->may_have_successor(); },
        [this] { return replication_->get_sql_addresses(); });
    spdlog::info("ready: listen={} lsn={} query_memory={}MiB", options_.sql_address,
                 catalog_->get_snapshot()->get_lsn(), get_memory_budget() >> 20);
    return {};
  }

  /// Without the plan and the members, each lookup would read the store. Both come from the
  /// primary, which may be down, so the wait is short.
  Task<> wait_for_pool() {
    const auto is_pool_known = [this] {
      return residency_->has_reached_primary() &&
             (has_members_ || cache_->get_pool().get_plan()->tables.empty());
    };
    for (const Deadline deadline = make_deadline(500ms);
         !is_pool_known() && Clock::now() < deadline;)
      co_await sleep_for(10ms);
  }

  void step_down() { run_task(replication_->step_down(make_deadline(kStepDownTimeout))); }

  void wait_for_last_probes() { run_task(replication_->wait_for_last_probes()); }

  void reload_certificate() {
    if (!tls_) {
      spdlog::info("ignoring SIGHUP: there is no --tls-certificate to reload");
    } else if (const Status status = tls_->reload_files(); !status) {
      spdlog::error("{}; the previous certificate stays in use", status.error().message);
    } else {
      spdlog::info("reloaded the certificate {}", options_.tls_certificate_file);
    }
  }

  void save_plan() { run_task(residency_->save_plan(make_deadline(kPlanSaveTimeout))); }

  void drain() {
    replication_->withdraw_candidacy();
    run_task(sql_listener_->drain(make_deadline(kDrainTimeout)));
  }

  /// Gives each client that awaits a commit its outcome, or 08007, before the connections close.
  void send_last_replies() {
    const bool has_commits = run_task(replication_->expire_commits());
    run_task(sql_listener_->drain(make_deadline(has_commits ? kDrainTimeout : kLastReplyTimeout)));
  }

 private:
  template <typename T>
  T run_task(Task<T> task) {
    return block_on(control_loop_.get_executor(), std::move(task));
  }

  /// The other servers know a candidate before it has caught up.
  void announce_early_stop() {
    if (!has_replication_) return;
    replication_->withdraw_candidacy();
    wait_for_last_probes();
  }

  /// Repeats a start-up step until it succeeds or fails for good.
  template <typename StartTask>
  auto retry_step(std::string_view purpose, StartTask start_task)
      -> decltype(run_task(start_task())) {
    TimePoint warning_time = make_deadline(kFirstWarningDelay);
    for (int attempt = 0;; ++attempt) {
      auto result = run_task(start_task());
      if (result || !is_transient(result.error())) return result;
      if (Clock::now() >= warning_time) {
        spdlog::warn("cannot {} yet: {}", purpose, result.error().message);
        warning_time = make_deadline(kWarningInterval);
      }
      std::this_thread::sleep_for(std::min(kStartRetryDelay, Duration(20ms) * (attempt + 1)));
    }
  }

  Status start_listeners() {
    if (!options_.tls_certificate_file.empty()) {
      ASSIGN_OR_RETURN(tls_,
                       TlsIdentity::load(options_.tls_certificate_file, options_.tls_key_file));
    }
    RETURN_IF_ERROR(sql_listener_.emplace(options_, tls_.get(), runtime_).listen());
    return start_http_listener(control_loop_.get_executor(), options_, tls_.get(),
                               http_handshake_pool_,
                               [this] { return sql_listener_->is_ready() ? &*monitor_ : nullptr; });
  }

  Status open_store() {
    ASSIGN_OR_RETURN(StoreCredentials credentials, load_store_credentials());
    S3Options options = options_.store;
    options.clock = store_clock_;
    options.unanswered_uploads = unanswered_uploads_;
    ASSIGN_OR_RETURN(store_, create_s3_store(options, std::move(credentials), &admission_));
    RETURN_IF_ERROR(retry_step("reach the store", [&] { return check_missing_key(*store_); }));
    if (!options_.replication.protocol.is_candidate) return {};
    writer_ = store_.get();
    return check_store(QualificationScope::kInitialRounds);
  }

  Status check_store(QualificationScope scope) {
    return retry_step("check the store",
                      [&] { return qualify_store(*store_, *writer_, &admission_, scope); });
  }

  /// The further rounds take thousands of requests, so the candidate runs them as a follower,
  /// within the primary's grant.
  Status complete_store_check() {
    // The holder of the lease may be down, so the wait is short.
    const Deadline deadline = make_deadline(AdmissionController::kGrantLifetime);
    while (!replication_->get_primary_address().empty() && !admission_.has_grant(Clock::now()) &&
           Clock::now() < deadline) {
      std::this_thread::sleep_for(10ms);
    }
    if (Status status = check_store(QualificationScope::kAllRounds); !status) {
      announce_early_stop();
      return status;
    }
    replication_->accept_store();
    spawn_task(control_loop_.get_executor(), delete_abandoned_probes(*writer_));
    return {};
  }

  /// The lease of a backup records no slot, so only a listing shows that one is lost.
  Status check_backup_end(IncarnationId incarnation) {
    const Result<AuditedLog> log = run_task(audit_stored_log(*store_, store_.get(), incarnation));
    if (!log) spdlog::warn("cannot check the end of the backup: {}", log.error().message);
    if (!log || !log->problem) return {};
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "{}; run `fenceline backup` again to repair the backup", *log->problem);
  }

  /// A replica serves an earlier format until a candidate of either release acquires the lease.
  Status exclude_earlier_release() {
    if (writer_ != nullptr)
      return retry_step("upgrade the format", [&] { return upgrade_identity(*store_, *writer_); });
    RETURN_IF_ERROR(run_task(wait_for_upgraded_or_idle_lease(*store_)));
    spawn_task(control_loop_.get_executor(), exit_if_earlier_release_starts(*store_));
    return {};
  }

  /// Peers can connect before the engine exists.
  Task<Result<SharedBytes>> answer_partial_request(std::string body, RequestOptions options) {
    co_await has_engine_.wait();
    co_return co_await engine_->answer_partial_request(std::move(body), options);
  }

  Status join_cluster(const DatabaseIdentity& identity) {
    network_.emplace(stream_loops_.get_next_executor(), identity.peer_secret,
                     PeerNetwork::ServiceExecutors{
                         {PeerService::kCache, runtime_.get_io_executors()},
                         {PeerService::kBackgroundCache, background_loops_.get_executors()},
                         {PeerService::kResidencyPlan, {residency_loop_.get_executor()}},
                         {PeerService::kLogStream, stream_loops_.get_executors()}});
    ASSIGN_OR_RETURN(const std::uint16_t port, network_->listen(options_.peer_address));
    ReplicationOptions options = options_.replication;
    options.protocol.writer_id = load_big_endian<std::uint64_t>(generate_random_bytes(8).data());
    options.protocol.is_store_accepted = false;
    ASSIGN_OR_RETURN(const StoreHashes hashes,
                     compute_store_hashes(options_.store.store_url, options_.store.endpoint));
    options.protocol.store_location_hash = hashes.location_hash;
    options.protocol.store_path_hash = hashes.path_hash;
    std::string& address = options.protocol.peer_address;
    if (address.empty()) address = format_as(NetworkAddress{options_.peer_address.host, port});
    if (options.name.empty()) options.name = address;
    ASSIGN_OR_RETURN(const NetworkAddress own_address, parse_network_address(address));
    if (options.sql_address.empty()) {
      const NetworkAddress& bound = options_.sql_address;
      options.sql_address = format_as(
          NetworkAddress{has_wildcard_host(bound) ? own_address.host : bound.host, bound.port});
    }

    cache_.emplace(*store_, &*network_, options_.cache);
    spawn_task(control_loop_.get_executor(),
               limit_cache_capacity(cache_->get_memory(), options_.cache));
    PeerHandlers handlers = {
        {PeerRequestKind::kExtent, std::bind_front(&ObjectCache::answer_extent_request, &*cache_)},
        {PeerRequestKind::kChunks,
         std::bind_front(answer_chunk_request, std::ref(cache_->get_local_reader()))},
        {PeerRequestKind::kRowGroup,
         std::bind_front(answer_row_group_request, std::ref(cache_->get_local_reader()))},
        {PeerRequestKind::kSection,
         std::bind_front(answer_section_request, std::ref(cache_->get_local_reader()))},
        {PeerRequestKind::kIndexProbe, std::bind_front(answer_index_probe, std::ref(*cache_))},
        {PeerRequestKind::kPartialAggregate,
         std::bind_front(&Server::answer_partial_request, this)},
        {PeerRequestKind::kFragment, std::bind_front(answer_fragment_request, std::ref(*cache_))}};
    catalog_.emplace(*cache_);
    const bool warms_cache = options_.warms_cache && !options.protocol.is_candidate;
    const MemberId own_id = compute_member_id(own_address);
    if (warms_cache) {
      staged_loader_.emplace(*store_, *cache_, fill_loop_.get_executor(), own_id,
                             options_.cache.memory_size);
    }
    if (warms_cache && cache_->get_local_reader().get_disk() != nullptr) {
      options.can_stage = true;
      filler_.emplace(*store_, *cache_, *catalog_, fill_loop_.get_executor(), own_id,
                      options_.cache.memory_size,
                      std::bind_front(&StagedLoader::find_owners, &*staged_loader_),
                      std::bind_front(&StagedLoader::record_fill, &*staged_loader_));
      handlers[PeerRequestKind::kResidentRange] =
          std::bind_front(&StagedLoader::answer_request, &*staged_loader_);
      handlers[PeerRequestKind::kPackedPiece] =
          std::bind_front(answer_packed_piece_request, std::ref(cache_->get_local_reader()));
      handlers[PeerRequestKind::kDerivedPiece] = std::bind_front(
          answer_derived_piece_request, std::ref(*cache_->get_local_reader().get_disk()));
    } else if (DiskTier* disk = cache_->get_local_reader().get_disk()) {
      spawn_task(fill_loop_.get_executor(), erase_all_pieces(*disk));
    }
    serve_peers(*network_, std::move(handlers), cache_->get_pool());
    const auto set_members = [this, own_address](const std::vector<PoolMember>& members) {
      cache_->get_pool().set_members(members, {own_address, options_.replication.zone});
      has_members_ = true;
      if (table_loader_) table_loader_->start_loading_tables();
    };
    if (warms_cache) table_loader_.emplace(*catalog_, *cache_, control_loop_.get_executor());
    ReplicationServices services{*store_,   writer_,    *network_,  *cache_,
                                 *catalog_, admission_, set_members};
    services.store_clock = store_clock_;
    if (identity.is_backup)
      services.backup_confirmations = std::make_shared<ConfirmationReader>(*store_, store_clock_);
    if (writer_ != nullptr) services.unanswered_uploads = unanswered_uploads_;
    if (staged_loader_) {
      services.on_announcement =
          std::bind_front(&StagedLoader::handle_announcement, &*staged_loader_);
      services.on_slot = std::bind_front(&StagedLoader::handle_slot, &*staged_loader_);
      services.get_copied_lsn = std::bind_front(&StagedLoader::get_copied_lsn, &*staged_loader_);
      services.on_copied_lsn = std::bind_front(&StagedLoader::confirm_copies, &*staged_loader_);
    } else if (options.protocol.is_candidate) {
      services.on_slot = std::bind_front(&LockValidator::observe_slot, &lock_validator_);
    }
    replication_.emplace(options, identity.incarnation, services);
    has_replication_ = true;
    residency_.emplace(residency_loop_.get_executor(), options_,
                       PoolMember{own_address, options.zone}, identity.incarnation, services,
                       *replication_, filler_ ? &*filler_ : nullptr);
    monitor_.emplace(std::move(options), *replication_, *catalog_, get_pool_state_);
    spawn_task(control_loop_.get_executor(), monitor_->sample_store_usage());
    return {};
  }

  void create_services(IncarnationId incarnation, bool is_backup) {
    if (writer_ != nullptr) {
      transactions_.emplace(*catalog_, *cache_, *writer_, *replication_, lock_validator_, runtime_,
                            options_.spill_directory);
      sequences_.emplace(*transactions_, lock_validator_, runtime_.get_io_executor(0));
      table_jobs_.emplace(*catalog_, *cache_, *transactions_, *replication_,
                          std::vector{&get_index_job(), &get_compaction_job()},
                          options_.migration_interval);
      const ProtocolOptions& protocol = options_.replication.protocol;
      history_keeper_.emplace(
          *catalog_, *store_, *writer_, *replication_, *replication_,
          HistoryOptions{.retention = protocol.history_retention,
                         .damage_timeout = std::max<Duration>(protocol.retention, 10s),
                         .read_wall_clock = get_server_time,
                         .drop_merged_segments =
                             std::bind_front(commit_merged_segment_drop, std::ref(*transactions_)),
                         .fetch_log_state = [this] { return replication_->fetch_log_state(); },
                         .orphan_search_interval = std::max<Duration>(protocol.retention, 2s)});
    }
    history_.emplace(*catalog_, *replication_, history_keeper_ ? &*history_keeper_ : nullptr,
                     history_loop_.get_executor(), is_backup);
    activity_.emplace(transactions_ ? &transactions_->get_lock_table() : nullptr, [this] {
      const bool has_lease = replication_->get_role() == ServerRole::kPrimary;
      return has_lease ? std::optional(lock_validator_.get_unordered_lsn()) : std::nullopt;
    });
    engine_.emplace(EngineServices{*cache_, *replication_, get_pool_state_,
                                   residency_->get_pool_commands(), &*activity_, incarnation},
                    EngineOptions{options_.compute_thread_count});
    has_engine_.set();
    lookup_planner_.emplace(*cache_, *engine_);
    services_.emplace(*catalog_, *cache_, transactions_ ? &*transactions_ : nullptr, *replication_,
                      &*lookup_planner_, runtime_, options_.spill_directory,
                      table_jobs_ ? &*table_jobs_ : nullptr, sequences_ ? &*sequences_ : nullptr);
    services_->history = &*history_;
    services_->activity = &*activity_;
    if (const Duration duration = options_.min_logged_duration; duration >= 0s)
      services_->min_logged_duration = std::chrono::ceil<std::chrono::milliseconds>(duration);
  }

  /// The first commit of a database creates its first user.
  Task<Status> wait_for_first_user() {
    if (catalog_->get_snapshot()->get_lsn() > Lsn()) co_return Status();
    if (replication_->get_role() != ServerRole::kPrimary) {
      co_return make_error(ErrorCode::kUnavailable, "no primary has initialized the database");
    }
    if (options_.administrator_password.empty()) {
      co_return make_error(ErrorCode::kInvalidParameterValue,
                           "the database is empty: set {} to create the user \"{}\"",
                           kAdministratorPasswordVariable, kAdministratorName);
    }
    CO_RETURN_IF_ERROR(co_await bootstrap_superuser(*services_, std::string(kAdministratorName),
                                                    options_.administrator_password));
    co_return Status();
  }

  const ServerOptions options_;
  Runtime runtime_{options_.io_thread_count, options_.compute_thread_count};
  EventLoop control_loop_{"control"};
  /// Separate, so that queries and cache traffic never delay the log stream.
  EventLoopGroup stream_loops_{"stream",
                               options_.replication.protocol.is_candidate ? kStreamThreadCount : 1};
  /// Carry the cache traffic of scans and of the fill, so that it never delays a lookup.
  EventLoopGroup background_loops_{"background", options_.io_thread_count, kBackgroundNiceness};
  EventLoop residency_loop_{"residency", 1, kBackgroundNiceness};
  EventLoop fill_loop_{"fill", 1, kBackgroundNiceness};
  EventLoop history_loop_{"history"};
  AdmissionController admission_{options_.replication.request_limit};
  std::unique_ptr<TlsIdentity> tls_;
  std::optional<SqlListener> sql_listener_;
  /// Not that of the SQL listener, whose logins would then delay health checks.
  HandshakePool http_handshake_pool_{
      options_.tls_certificate_file.empty() ? 0 : options_.io_thread_count,
      kHttpHandshakeQueueSize};
  const std::shared_ptr<StoreClock> store_clock_ = std::make_shared<StoreClock>();
  const std::shared_ptr<UnansweredUploads> unanswered_uploads_ =
      std::make_shared<UnansweredUploads>();
  std::unique_ptr<ObjectStore> store_;
  /// Null on a replica.
  ObjectWriter* writer_ = nullptr;
  std::optional<PeerNetwork> network_;
  std::optional<ObjectCache> cache_;
  std::optional<Catalog> catalog_;
  std::optional<StagedLoader> staged_loader_;
  std::optional<Filler> filler_;
  std::optional<CacheEraser> cache_eraser_;
  std::optional<TableLoader> table_loader_;
  std::atomic<bool> has_members_ = false;
  std::optional<ReplicationNode> replication_;
  std::atomic<bool> has_replication_ = false;
  std::optional<ResidencyService> residency_;
  const PoolStateSource get_pool_state_ = [this] { return residency_->get_pool_state(); };
  std::optional<StatusMonitor> monitor_;
  LockValidator lock_validator_;
  std::optional<TransactionManager> transactions_;
  std::optional<TableJobRunner> table_jobs_;
  std::optional<SequenceAllocator> sequences_;
  std::optional<ActivityRegistry> activity_;
  std::optional<HistoryKeeper> history_keeper_;
  std::optional<HistoryService> history_;
  std::optional<QueryEngine> engine_;
  Event has_engine_;
  std::optional<LookupPlanner> lookup_planner_;
  std::optional<SessionServices> services_;
};

}  // namespace

Status run_server(const ServerOptions& options) {
  RETURN_IF_ERROR(validate_options(options));
  set_memory_budget(choose_query_memory_size(options, read_memory_capacity()));
  limit_resident_growth(options.cache.memory_size + get_memory_budget() / 2);
  // Every thread inherits this mask, so only `sigwait` receives these signals.
  const sigset_t signals = get_control_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  static Server& server = *new Server(options);
  RETURN_IF_ERROR(server.start());
  for (int signal_number = 0; sigwait(&signals, &signal_number) == 0;) {
    if (signal_number == SIGUSR1) {
      server.step_down();
    } else if (signal_number == SIGHUP) {
      server.reload_certificate();
    } else {
      break;
    }
  }
  server.drain();
  server.save_plan();
  server.step_down();
  server.wait_for_last_probes();
  server.send_last_replies();
  exit_process();
}

}  // namespace fenceline
