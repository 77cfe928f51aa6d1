#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "log/effects.h"
#include "log/log_state.h"

namespace fenceline {

/// Receives each change of the log state, in order.
class LogObserver {
 public:
  virtual ~LogObserver() = default;

  virtual void handle_slot(const LogState& state, std::span<const Commit> commits) = 0;
  /// `state` was loaded from a checkpoint, and is ahead of every earlier state.
  virtual void handle_reset(const LogState& state) = 0;
};

/// Reads `checkpoint`. An absent object gives a pointer to slot 0 and an empty entity tag.
void read_checkpoint(
    Effects& effects,
    std::function<void(const Result<proto::CheckpointPointer>&, const EntityTag&)> continuation);

/// Owns a server's log state, and advances it from the stream or from the store.
/// Deterministic; performs no I/O.
class LogReader {
 public:
  using Callback = std::function<void(const Status&)>;

  LogReader(EffectQueue& queue, IncarnationId incarnation, LogObserver& observer)
      : effects_(queue), observer_(observer), state_{incarnation} {}

  const LogState& get_state() const { return state_; }

  /// Takes a slot that a primary knows to be part of the log. A slot that is ahead waits until the
  /// gap before it is read from the store.
  void add_durable_slot(const SharedBytes& bytes);

  /// Reads the store by exact key. `callback` succeeds once the state includes every slot that was
  /// durable at this call. Calls share passes over the store.
  void read_to_end(Callback callback);

 private:
  void apply_slot(const proto::LogSlot& slot, const SharedBytes& bytes);
  void read_next_slot();
  void handle_stored_slot(SlotIndex index, const EffectResult& result);
  void check_truncation(SlotIndex index, std::function<void()> if_not_truncated);
  void load_snapshot(const proto::CheckpointPointer& pointer);
  void finish_pass(const Status& status);

  Effects effects_;
  LogObserver& observer_;
  LogState state_;
  std::map<SlotIndex, SharedBytes> early_slots_;
  /// The callers of the pass in progress, and those who arrived after it began.
  std::vector<Callback> current_callbacks_;
  std::vector<Callback> next_callbacks_;
};

}  // namespace fenceline
