#pragma once

#include "log/log_reader.h"
#include "replication/protocol_options.h"
#include "replication/sweep_schedule.h"

namespace fenceline {

/// Writes a primary's checkpoints, and truncates the log behind them.
/// Deterministic; performs no I/O.
class Checkpointer {
 public:
  Checkpointer(EffectQueue& queue, const ProtocolOptions& options, const LogReader& log);

  /// Whether `checkpoint` carries this primary's epoch. Nothing is deleted before that.
  bool has_claimed_checkpoint() const { return checkpoint_slot_ > 0; }

 private:
  void wait_for_next_round();
  bool is_checkpoint_due() const;
  void start_checkpoint();
  void write_snapshot(const Checkpoint& checkpoint);
  void advance_pointer(const proto::CheckpointPointer& pointer);
  void truncate_log();
  void delete_superseded_objects(std::string_view prefix, std::function<void()> continuation);
  std::vector<std::string> select_superseded_keys(const std::vector<std::string>& keys) const;

  Effects effects_;
  const ProtocolOptions& options_;
  const LogReader& log_;
  Epoch epoch_;
  SlotIndex checkpoint_slot_ = 0;
  TimePoint earliest_snapshot_time_;
  SweepSchedule truncation_schedule_;
};

}  // namespace fenceline
