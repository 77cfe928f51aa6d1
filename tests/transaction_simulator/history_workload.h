#pragma once

#include "history/history_keeper.h"
#include "transaction_simulator/history_checker.h"
#include "transaction_simulator/server.h"

namespace fenceline::transaction_simulator {

/// Races restores, clones and purges with each other, with changes of the same tables, and with the
/// keepers of all servers, whose wall clock jumps forward.
class HistoryWorkload {
 public:
  HistoryWorkload(Environment& environment, Bucket& bucket, std::deque<Server>& servers,
                  Duration retention);

  HistoryChecker& get_checker() { return checker_; }

  /// Each of these ends with the workload.
  Task<> run_writer();
  Task<> run_purges();
  /// Deletes nothing, so that the orphans which a purge or a release leaves are still noticed.
  Task<> run_orphan_searches();
  /// Follows the workload, and ends once the bucket has exactly what it should. Stops the keepers.
  Task<> wait_for_collection();

 private:
  Task<> run_keeper(HistoryKeeper& keeper);
  QualifiedName draw_name();
  /// Returns the index of the primary, or nothing if there is none.
  std::optional<std::size_t> find_primary() const;
  Task<Status> run_transaction(Server& server);
  Task<Status> apply_change(Server& server, Transaction& transaction);
  Task<Status> create_table(Transaction& transaction, QualifiedName name);
  Task<Status> insert_rows(Transaction& transaction, QualifiedName name, std::size_t row_count);
  Task<Status> restore_table(Server& server, Transaction& transaction, QualifiedName name);
  void check_error(const Error& error);

  Environment& environment_;
  simulator::Scheduler& scheduler_ = environment_.scheduler;
  std::deque<Server>& servers_;
  const Duration retention_;
  HistoryChecker checker_;
  std::deque<HistoryKeeper> keepers_;
  std::size_t running_keeper_count_ = 0;
  bool is_finished_ = false;
  Duration wall_clock_offset_{};
};

}  // namespace fenceline::transaction_simulator
