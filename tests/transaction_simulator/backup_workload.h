#pragma once

#include "backup/backup.h"
#include "transaction_simulator/history_checker.h"
#include "transaction_simulator/server.h"

namespace fenceline::transaction_simulator {

/// Runs a backup beside `HistoryWorkload`. Both its stores fail, it restarts and stays down for
/// longer than the retention period, and in some seeds a promotion races with it.
///
/// The source can be lost at any moment. So after each write and deletion, the backup must open at
/// a position that existed, and have each object of its tables and history.
class BackupWorkload {
 public:
  BackupWorkload(Environment& environment, Bucket& source_bucket, std::deque<Server>& servers,
                 HistoryChecker& checker);

  /// Both end with the workload.
  Task<> run_backups();
  Task<> run_promotion();
  /// Follows the source's collection. The backup must catch up, and keep no collected object.
  Task<> check_convergence();

 private:
  void check_position();

  Environment& environment_;
  simulator::Scheduler& scheduler_ = environment_.scheduler;
  Bucket& source_bucket_;
  std::deque<Server>& servers_;
  HistoryChecker& checker_;
  Bucket bucket_;
  FaultyStore source_{environment_, source_bucket_};
  FaultyStore target_{environment_, bucket_};
  BackupOptions options_;
  Lsn lsn_;
  bool has_promotion_started_ = false;
  std::optional<Lsn> promoted_lsn_;
};

}  // namespace fenceline::transaction_simulator
