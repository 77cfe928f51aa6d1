#include "transaction_simulator/backup_workload.h"

#include "common/concurrency.h"
#include "history/history_reader.h"
#include "maintenance/reincarnation.h"

namespace fenceline::transaction_simulator {
namespace {

/// The epoch of a reincarnation is a number of seconds since 2026.
constexpr Epoch kMaxSimulatedEpoch{1'000'000};

}  // namespace

BackupWorkload::BackupWorkload(Environment& environment, Bucket& source_bucket,
                               std::deque<Server>& servers, HistoryChecker& checker)
    : environment_(environment),
      source_bucket_(source_bucket),
      servers_(servers),
      checker_(checker) {
  options_.listing_delay = 100ms;
  options_.checkpoint_interval = scheduler_.draw_chance(0.5) ? 1024 : 1 + scheduler_.draw_index(30);
  options_.get_executor = [this]() -> Executor { return environment_.context.get_executor(); };
  for (FaultyStore* store : {&source_, &target_})
    store->set_fault_probability(std::array{0.0, 0.002, 0.02}[scheduler_.draw_index(3)]);
  bucket_.after_change = [this](std::string_view written_key) {
    if (!written_key.starts_with(kObjectPrefix)) return check_position();
    if (environment_.defect == Defect::kLosesBackupObject)
      std::ignore =
          run_to_completion(bucket_.objects.delete_objects({std::string(written_key)}, {}));
  };
}

void BackupWorkload::check_position() {
  const auto pointer =
      run_to_completion(bucket_.objects.read_object(std::string(kCheckpointKey), {}));
  if (!pointer || environment_.result.violation) return;
  const IncarnationId incarnation{
      decode_log_object<proto::CheckpointPointer>(pointer->bytes).value().incarnation()};
  const auto log =
      run_to_completion(audit_stored_log(bucket_.objects, &bucket_.objects, incarnation));
  // From the fence of a promotion on, only `reincarnate` has to open it.
  if (log && log->problem && log->state.get_epoch() > kMaxSimulatedEpoch && !promoted_lsn_) return;
  if (!log || log->problem) {
    return environment_.report_violation("the backup does not open: {}",
                                         log ? *log->problem : log.error().message);
  }
  const LogState& state = log->state;
  if (state.lsn < std::exchange(lsn_, state.lsn) ||
      state.lsn != promoted_lsn_.value_or(state.lsn) || state.lsn > checker_.get_last_lsn() ||
      state.tables != checker_.get_tables(state.lsn)) {
    return environment_.report_violation("the backup has a wrong position at lsn={}", state.lsn);
  }
  for (const ObjectId& object : checker_.list_readable_objects(state)) {
    const std::string key = format_object_key(object);
    if (!run_to_completion(bucket_.objects.read_object(key, {})))
      return environment_.report_violation("the backup at lsn={} lacks {}", state.lsn, key);
  }
  const HistoryReader history(
      make_store_loader(bucket_.objects),
      std::make_shared<CatalogSnapshot>(CatalogSnapshot().apply_changes(state.lsn, {})),
      std::make_shared<HistoryState>(state.history));
  const CommitScan scan{.visit_commit = [](const proto::HistoryCommit&) { return true; }};
  if (!run_to_completion(history.scan_commits(scan)) ||
      !run_to_completion(history.load_snapshot(state.history.released_lsn))) {
    environment_.report_violation("the backup at lsn={} lacks a part of its history", state.lsn);
  }
}

Task<> BackupWorkload::run_backups() {
  while (!environment_.is_workload_over) {
    co_await environment_.wait_for_delay(
        scheduler_.draw_duration(scheduler_.draw_chance(0.4) ? 9000ms : 100ms));
    Backup backup(source_, target_, options_);
    const bool reaches_primary = scheduler_.draw_chance(0.5);
    while (!environment_.is_workload_over && !scheduler_.draw_chance(0.1)) {
      const Status status = co_await backup.run_pass();
      environment_.trace_event("backup at lsn={}: {}", backup.get_status().lsn,
                               status ? "complete" : status.error().message);
      environment_.count_event(status ? "backup_passes" : "failed_backup_passes");
      if (!status && status.error().code == ErrorCode::kObjectNotInPrerequisiteState &&
          !has_promotion_started_) {
        environment_.report_violation("the backup has stopped: {}", status.error().message);
      }
      if (backup.get_sweep_time().value_or(kNoDeadline) <= Clock::now()) {
        std::ignore = co_await backup.run_sweep();
        environment_.count_event("backup_sweeps");
      }
      for (Server& server : servers_)
        server.set_held_ordinal(reaches_primary ? backup.get_status().held_garbage_ordinal
                                                : UINT64_MAX);
      co_await environment_.wait_for_delay(scheduler_.draw_duration(500ms));
    }
    for (Server& server : servers_) server.set_held_ordinal(UINT64_MAX);
  }
}

Task<> BackupWorkload::run_promotion() {
  if (!scheduler_.draw_chance(0.3)) co_return;
  co_await environment_.wait_for_delay(scheduler_.draw_duration(20s));
  has_promotion_started_ = true;
  const ReincarnationOptions options{.recovery = {options_.listing_delay}};
  for (int healthy_attempt_count = 0; healthy_attempt_count < 10 && !promoted_lsn_;) {
    if (environment_.is_workload_over && healthy_attempt_count++ > 0) co_await sleep_for(1s);
    const auto report = co_await reincarnate_database(target_, target_, options);
    if (!report) continue;
    environment_.count_event("promotions");
    promoted_lsn_ = report->lsn;
    check_position();
  }
  if (!promoted_lsn_ && lsn_ > Lsn()) environment_.report_violation("no promotion succeeds");
}

Task<> BackupWorkload::check_convergence() {
  if (has_promotion_started_ || checker_.get_last_lsn() == Lsn()) co_return;
  Backup backup(source_, target_, options_);
  std::string problem;
  for (const Deadline deadline = make_deadline(30s); Clock::now() < deadline;
       co_await sleep_for(1s)) {
    Status status = co_await backup.run_pass();
    if (backup.get_sweep_time() && environment_.defect != Defect::kSkipsBackupSweep)
      status = co_await backup.run_sweep();
    problem = !status ? status.error().message : lsn_ < checker_.get_last_lsn() ? "it lags" : "";
    const auto listing =
        run_to_completion(bucket_.objects.list_objects(std::string(kObjectPrefix), "", {}));
    for (const auto& [key, size, entity_tag] : listing.value()) {
      if (!run_to_completion(source_bucket_.objects.read_object(key, {})))
        problem = "it keeps " + key;
    }
    if (problem.empty()) co_return;
  }
  environment_.report_violation("the backup does not converge: {}", problem);
}

}  // namespace fenceline::transaction_simulator
