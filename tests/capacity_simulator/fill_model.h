#pragma once

#include <optional>
#include <vector>

#include "capacity_simulator/pool.h"

namespace fenceline::capacity_simulator {

/// Executes the transfers of each replica's FillScheduler within its quota and its bandwidth, and
/// loads announced blocks. Models `Filler` and `FillFetcher`.
class FillModel {
 public:
  FillModel(const Configuration& configuration, Pool& pool)
      : configuration_(configuration), pool_(pool), states_(configuration.replica_count) {}

  /// Returns the number of store requests that were sent in `step`, which ends at `now`.
  std::size_t run_step(TimePoint now, Duration step);
  /// Completes all transfers at once, without requests.
  void complete_transfers();

  /// Divides the blocks among the replicas, which load them before planned pieces.
  void announce_blocks(double block_count);
  /// Returns the number of announced blocks that were loaded, and discards the others.
  double take_staged_block_count();

 private:
  struct Transfer {
    PieceId piece;
    PieceSize size;
    double completed_request_count = 0;
    /// Nothing for the store.
    std::optional<std::size_t> source_index;
  };

  struct ReplicaState {
    std::optional<Transfer> transfer;
    /// The time that is left in this step. Negative after a request that extends into the next.
    double available_seconds = 0;
    /// The peer traffic that the byte budgets have not yet covered.
    double receive_debt_bytes = 0;
    double send_debt_bytes = 0;
    double announced_block_count = 0;
    double staged_block_count = 0;
  };

  void update_limits(std::size_t replica_index);
  /// Returns nothing if the scheduler has no transfer.
  std::optional<FillTransfer> take_transfer(std::size_t replica_index);
  /// Returns false if there is nothing to load.
  bool start_transfer(std::size_t replica_index);
  void complete_transfer(std::size_t replica_index, const PieceId& piece, double bytes);
  /// Both return false if the replica must wait for the next step.
  bool request_from_store(std::size_t replica_index, double bytes, TimePoint now);
  bool request_from_peer(std::size_t replica_index, std::size_t source_index, double bytes);
  void run_replica(std::size_t replica_index, TimePoint now);

  const Configuration& configuration_;
  Pool& pool_;
  std::vector<ReplicaState> states_;
  TimePoint tick_time_;
  std::size_t request_count_ = 0;
};

}  // namespace fenceline::capacity_simulator
