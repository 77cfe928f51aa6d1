#include "simulator/history_faults.h"

#include <algorithm>
#include <ranges>

#include "log/incarnation.h"

namespace fenceline::simulator {
namespace {

constexpr Duration kStepTimeout = 60s;
constexpr Duration kHistoryCheckInterval = 50ms;
/// Exceeds the time that the requests of a paused server need to land.
constexpr Duration kRestorePause = 30s;
constexpr IncarnationId kNewIncarnation{8};
constexpr std::chrono::sys_days kReincarnationDate{2027y / 1 / 1};

/// Replays the log of `bucket`, up to the first slot that is absent or does not continue it.
LogState read_log_state(const Bucket& bucket) {
  LogState state{kIncarnation};
  if (const auto stored = bucket.find(kCheckpointKey); stored != bucket.end()) {
    auto pointer = decode_log_object<proto::CheckpointPointer>(stored->second.bytes).value();
    const SharedBytes& lease = bucket.at(std::string(kLeaseKey)).bytes;
    pointer = select_checkpoint(pointer, decode_log_object<proto::Lease>(lease).value());
    if (!bucket.contains(format_snapshot_key(pointer))) return state;
    state = decode_checkpoint({pointer, bucket.at(format_snapshot_key(pointer)).bytes}).value();
  }
  while (bucket.contains(format_slot_key(state.next_slot))) {
    const SharedBytes& bytes = bucket.at(format_slot_key(state.next_slot)).bytes;
    const auto slot = decode_log_object<proto::LogSlot>(bytes).value();
    if (!state.is_next_slot(slot)) break;
    state.apply_slot(slot, bytes).value();
  }
  return state;
}

class HistoryFaultInjector {
 public:
  explicit HistoryFaultInjector(Cluster& cluster) : cluster_(cluster) {}

  /// Restores an earlier state of the bucket while its servers run or are paused, and then gives
  /// it a new incarnation.
  void restore_backup() {
    run_until([&] { return environment_.bucket.contains(kCheckpointKey); });
    const Bucket backup = environment_.bucket;
    const LogState backup_state = read_log_state(backup);
    run_for(scheduler_.draw_duration(3s));
    stop_crashes();
    if (scheduler_.draw_chance(0.3)) {
      replace_bucket(backup);
      // A candidate that never saw the discarded history may continue the backup's, and reuse IDs.
      const std::string key(kLeaseKey);
      cluster_.run_until(scheduler_.get_time() + scheduler_.draw_duration(3s),
                         [&] { return environment_.bucket.at(key).bytes != backup.at(key).bytes; });
    }
    // `reincarnate` refuses while a primary renews the lease.
    for (const auto& [index, server] : std::views::enumerate(cluster_.servers)) {
      if (std::cmp_less(index, environment_.scenario.candidate_count) ||
          scheduler_.draw_chance(0.3))
        server->pause_process(kRestorePause);
    }
    run_until([&] { return !cluster_.store.has_pending_write(); });
    replace_bucket(backup);
    const Lsn discarded_lsn = checker_.get_lsn();
    start_latest_reads(backup_state.next_slot);
    run_for(scheduler_.draw_duration(1s));

    const SlotIndex first_slot = reincarnate(backup_state);
    start_latest_reads(0);
    const Bucket reincarnated = environment_.bucket;
    run_for(kRestorePause);
    run_until([&] { return !has_running_server(); });
    expect(checker_.get_acknowledged_lsn() <= discarded_lsn,
           "a commit that was written after the restore is acknowledged");
    expect(!has_running_server(), "a server of the old incarnation keeps running");
    run_until([&] { return !cluster_.store.has_pending_write(); });
    check_bucket_is_unchanged(reincarnated, first_slot);
    environment_.count_event("restores");
  }

  /// Lists the bucket, reads each key at a random later time, and starts the servers on the copy.
  void copy_bucket() {
    const Lsn required_lsn = checker_.get_acknowledged_lsn();
    std::vector<std::pair<Duration, std::string>> reads;
    const Duration duration = scheduler_.draw_duration(scheduler_.draw_chance(0.5) ? 100ms : 4s);
    // A tool that copies one directory after another can reach the slots last.
    const bool reads_slots_last = scheduler_.draw_chance(0.5);
    for (const auto& [key, entry] : environment_.bucket) {
      if (entry.listing_time > scheduler_.get_time()) continue;
      const Duration delay = !reads_slots_last              ? scheduler_.draw_duration(duration)
                             : key.starts_with(kSlotPrefix) ? duration
                                                            : Duration();
      reads.emplace_back(scheduler_.get_time() + delay, key);
    }
    std::ranges::sort(reads);
    Bucket copy;
    for (const auto& [time, key] : reads) {
      run_for(time - scheduler_.get_time());
      if (environment_.bucket.contains(key)) copy[key] = environment_.bucket.at(key);
    }
    stop_servers();
    const std::optional<Lsn> lsn = start_servers(copy);
    environment_.count_event(lsn ? "accepted_copies" : "refused_copies");
    expect(lsn.value_or(required_lsn) >= required_lsn,
           "a server accepts a copy that lacks an acknowledged commit");
  }

  /// Deletes a slot that is not the last, and starts the servers again.
  void delete_slot() {
    stop_servers();
    Bucket bucket = environment_.bucket;
    SlotIndex first_slot = checker_.get_checkpoint_slot();
    // `lease` can name the checkpoint of a contested slot before `checkpoint` does.
    if (const auto lease =
            decode_log_object<proto::Lease>(environment_.bucket[std::string(kLeaseKey)].bytes))
      first_slot = std::max(first_slot, lease->checkpoint().next_slot());
    if (checker_.get_slot_count() < first_slot + 2) return;
    bucket.erase(format_slot_key(
        first_slot + scheduler_.draw_index(checker_.get_slot_count() - first_slot - 1)));
    environment_.count_event("deleted_slots");
    expect(!start_servers(bucket), "a server accepts a log with a gap");
  }

  /// Checks what a new server reads, also at each instant at which all servers could have crashed.
  /// A server that has applied a replaced slot exits, and is started again.
  void check_replaced_slots(const ServerBehavior& behavior) {
    const Duration end = scheduler_.get_time() + environment_.scenario.fault_duration;
    checker_.discard_history();
    while (scheduler_.get_time() < end && !checker_.get_violation()) {
      run_for(kHistoryCheckInterval);
      checker_.check_final_history(read_log_state(environment_.bucket).last_checksum);
      behavior.inspect_bucket(environment_.bucket);
    }
    environment_.faults = {};
    stop_servers();
    checker_.check_final_history(read_log_state(environment_.bucket).last_checksum);
    const Bucket bucket = environment_.bucket;
    const std::optional<Lsn> lsn = start_servers(bucket);
    environment_.count_event(lsn ? "accepted_logs" : "refused_logs");
    for (const auto& server : cluster_.servers) {
      if (server->is_running() && server->get_node().is_caught_up())
        checker_.check_final_history(server->get_node().get_log().get_state().last_checksum);
    }
  }

 private:
  void expect(bool condition, std::string_view message) {
    checker_.expect(condition, Promise::kSingleHistory, "{}", message);
  }

  void run_for(Duration duration) {
    cluster_.run_until(scheduler_.get_time() + duration, [] { return false; });
  }

  /// Stops the faults if they prevent the condition.
  void run_until(const auto& is_finished) {
    cluster_.run_until(scheduler_.get_time() + environment_.faults.max_duration, is_finished);
    if (!is_finished()) environment_.faults = {};
    cluster_.run_until(scheduler_.get_time() + kStepTimeout, is_finished);
  }

  bool has_running_server() const {
    return std::ranges::any_of(cluster_.servers, &Server::is_running);
  }

  /// A restart would end a pause.
  void stop_crashes() {
    environment_.faults.crash_rate = 0;
    run_until([&] { return std::ranges::all_of(cluster_.servers, &Server::is_running); });
  }

  void stop_servers() {
    stop_crashes();
    for (const auto& server : cluster_.servers) server->stop_process();
    // `has_pending_write` does not cover the lease.
    run_for(3 * environment_.scenario.faults.max_duration);
  }

  void replace_bucket(Bucket bucket) {
    environment_.trace_event("the bucket is replaced");
    checker_.discard_history();
    environment_.bucket = std::move(bucket);
  }

  /// Returns the position of the first server that would answer queries, or nothing if all exit.
  std::optional<Lsn> start_servers(const Bucket& bucket) {
    replace_bucket(bucket);
    for (const auto& server : cluster_.servers) server->start_process();
    std::optional<Lsn> lsn;
    run_until([&] {
      for (const auto& server : cluster_.servers) {
        if (server->is_running() && server->get_node().is_caught_up())
          lsn = server->get_snapshot()->lsn;
      }
      return lsn || !has_running_server();
    });
    expect(lsn || !has_running_server(), "a server neither accepts nor refuses the bucket");
    if (!lsn) check_bucket_is_unchanged(bucket, 0);
    return lsn;
  }

  /// No read of the end of the log may succeed on a server that is past `next_slot` when it ends.
  void start_latest_reads(SlotIndex next_slot) {
    for (const auto& server : cluster_.servers) {
      server->post_event({}, [&checker = checker_, &server = *server, next_slot] {
        LogReader& log = server.get_node().get_log();
        log.read_to_end([&checker, &server, &log, next_slot](const Status& status) {
          const bool has_discarded_slot = log.get_state().next_slot > next_slot;
          checker.expect(!status || !has_discarded_slot, Promise::kSingleHistory,
                         "{} takes a discarded slot as the end of the log", server.get_name());
        });
      });
    }
  }

  /// Returns the first slot of the new incarnation.
  SlotIndex reincarnate(const LogState& state) {
    environment_.trace_event("the database is reincarnated");
    Bucket& bucket = environment_.bucket;
    const auto old_lease =
        decode_log_object<proto::Lease>(bucket.at(std::string(kLeaseKey)).bytes).value();
    const auto [fence, checkpoint, lease] =
        plan_incarnation({state, true, Epoch{old_lease.epoch()}}, kNewIncarnation,
                         kReincarnationDate + scheduler_.get_time());
    bucket[format_slot_key(fence.index())].bytes = encode_log_object(fence);
    bucket[format_snapshot_key(checkpoint.pointer)].bytes = checkpoint.snapshot;
    bucket[std::string(kCheckpointKey)].bytes = encode_log_object(checkpoint.pointer);
    bucket[std::string(kLeaseKey)].bytes = encode_log_object(lease);
    return checkpoint.pointer.next_slot();
  }

  /// An upload, or a slot below `first_slot`, can already be on its way. No reader uses those keys.
  void check_bucket_is_unchanged(const Bucket& expected, SlotIndex first_slot) {
    const Bucket& bucket = environment_.bucket;
    for (const auto& [key, entry] : expected) {
      checker_.expect(bucket.contains(key) && bucket.at(key).bytes == entry.bytes,
                      Promise::kSingleHistory, "a server of another history changes {}", key);
    }
    for (const std::string& key : bucket | std::views::keys) {
      checker_.expect(expected.contains(key) || parse_object_key(key) ||
                          (key.starts_with(kSlotPrefix) && parse_slot_index(key) < first_slot),
                      Promise::kSingleHistory, "a server of another history creates {}", key);
    }
  }

  Cluster& cluster_;
  Environment& environment_ = cluster_.environment;
  Scheduler& scheduler_ = environment_.scheduler;
  Checker& checker_ = environment_.checker;
};

}  // namespace

void add_foreign_keys(Environment& environment) {
  for (const std::string& key :
       {format_slot_key(1) + "/lease", format_slot_key(2) + ".bak", std::string("log/3"),
        format_slot_key(1'000'000) + "/identity", std::string("snapshots/0000000000000001/lease"),
        format_key_prefix({Epoch{1}, 2}) + "lease",
        format_key_prefix(Epoch{1}) + format_object_key({{Epoch{1}, 9}, 1, ObjectKind::kBlock})}) {
    environment.bucket[key].bytes = SharedBytes(std::string("foreign"));
    environment.checker.add_foreign_key(key);
  }
}

void inject_history_fault(Cluster& cluster, const ServerBehavior& behavior) {
  HistoryFaultInjector injector(cluster);
  switch (cluster.environment.scenario.history_fault.value()) {
    case HistoryFault::kRestore:
      return injector.restore_backup();
    case HistoryFault::kCopy:
      return injector.copy_bucket();
    case HistoryFault::kDeletedSlot:
      return injector.delete_slot();
    case HistoryFault::kReplacedSlots:
      return injector.check_replaced_slots(behavior);
  }
}

}  // namespace fenceline::simulator
