#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "log/effects.h"
#include "log/log_state.h"
#include "log/recent_slots.h"
#include "log/truncation_bound.h"

namespace fenceline {

/// Receives each change of the log state, in order.
class LogObserver {
 public:
  virtual ~LogObserver() = default;

  virtual void handle_slot(const LogState& state, std::span<const Commit> commits) = 0;
  /// `state` was loaded from a checkpoint, and is ahead of every earlier state.
  virtual void handle_reset(const LogState& state) = 0;
};

/// Stops the protocol if the object `key` names an incarnation, and it is not `expected`.
void check_incarnation(Effects& effects, std::string_view key, IncarnationId stored,
                       IncarnationId expected);

/// Decodes a read of `checkpoint`. An absent object gives a pointer to slot 0. A pointer of another
/// incarnation stops the protocol.
Result<proto::CheckpointPointer> decode_pointer(Effects& effects, IncarnationId incarnation,
                                                const EffectResult& result);

/// Reads `checkpoint`; see `decode_pointer`. The entity tag is empty if the read gave no object.
void read_checkpoint(
    Effects& effects, IncarnationId incarnation,
    std::function<void(const Result<proto::CheckpointPointer>&, const EntityTag&)> continuation);

/// Owns a server's log state, and advances it from the stream or from the store. Stops the
/// protocol if the store's log has a gap, or does not continue that state.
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

  /// Returns the applied slots from `first_index` on, or none if that one is no longer in memory.
  std::vector<SharedBytes> get_recent_slots(SlotIndex first_index) const {
    return recent_slots_.get_slots(first_index);
  }

  /// Reads the store by exact key. `callback` succeeds once the state includes every slot that was
  /// durable at this call, and none that a restore had discarded by then. The stream can add such a
  /// slot after `callback` returns. Calls share passes over the store.
  void read_to_end(Callback callback);

  /// Records that every slot below `next_slot` was durable, as `evidence` says in an error message.
  /// A later read that finds one missing stops the protocol.
  void require_slots(SlotIndex next_slot, std::string evidence);
  bool lacks_required_slots() const { return state_.next_slot < required_next_slot_; }
  /// Checks the incarnation of a lease that was read from the store, and requires its slots.
  void check_lease(const proto::Lease& lease);
  /// A missing snapshot then only fails the read, while a process other than `own_writer_id` renews
  /// the lease. That primary replaces the snapshot.
  void allow_snapshot_repair(std::uint64_t own_writer_id) {
    snapshot_repair_.emplace(own_writer_id);
  }

 private:
  /// The state when the read of a slot was sent.
  struct SlotRead {
    SlotIndex index = 0;
    Checksum previous_checksum;
    bool is_required = false;
  };

  /// A pass that is slower than the primary never reads an absent slot. It therefore also probes
  /// slots ahead of the state, and ends once its reads have reached one that was absent.
  struct Pass {
    /// Advances by the slots that a snapshot skips, which must not add to the distance of a probe.
    SlotIndex first_slot = 0;
    std::size_t read_count = 0;
    SlotIndex probe_distance = 0;
    bool is_probing = false;
    bool is_overtaken = false;
    /// The lowest slot that is known not to have been in the bucket when the pass began.
    std::optional<SlotIndex> unwritten_slot;
    /// The slot that the pass is reading, and its checksum once the state includes it.
    SlotIndex read_index = 0;
    Checksum applied_checksum;
  };

  struct SnapshotRepair {
    std::uint64_t own_writer_id;
    /// Of `lease`, when the snapshot was last found missing.
    EntityTag entity_tag;
    /// For the next change of `entity_tag`.
    TimePoint deadline;
  };

  void start_pass();
  void probe_slot(SlotIndex index, const Callback& callback);
  void probe_later_slot();
  void probe_ahead_of_stream();
  void apply_slot(const proto::LogSlot& slot, const SharedBytes& bytes);
  void read_next_slot();
  void handle_stored_slot(const SlotRead& read, const EffectResult& result);
  void handle_missing_slot(const SlotRead& read);
  void check_applied_slot(SlotIndex index, Checksum checksum, const EffectResult& result,
                          const std::function<void()>& if_equal);
  void finish_at_missing_slot(SlotIndex index);
  /// With `last_lease_`, a routine pass does not depend on a reply from `lease`.
  void read_routine_bound(SlotIndex index, PointerCallback callback);
  void check_truncation(SlotIndex index, std::function<void()> if_not_truncated);
  void handle_checkpoint(SlotIndex index, const Result<proto::CheckpointPointer>& pointer,
                         const std::function<void()>& if_not_truncated);
  void load_snapshot(const proto::CheckpointPointer& pointer);
  void handle_missing_snapshot(const std::string& key);
  bool is_repair_expected(const EffectResult& lease_result, TimePoint send_time);
  void finish_pass(const Status& status);

  Effects effects_;
  LogObserver& observer_;
  LogState state_;
  std::map<SlotIndex, SharedBytes> early_slots_;
  RecentSlots recent_slots_;
  SlotIndex required_next_slot_ = 0;
  std::string requirement_evidence_;
  /// Of `check_lease`: the one with the newest pointer.
  std::optional<proto::Lease> last_lease_;
  std::optional<SnapshotRepair> snapshot_repair_;
  /// Shared with its probe, which can outlast it.
  std::shared_ptr<Pass> pass_;
  /// The number of slots that the stream delivered during the last read that it overtook.
  SlotIndex streamed_slots_per_read_ = 0;
  /// The callers of the pass in progress, and those who arrived after it began.
  std::vector<Callback> current_callbacks_;
  std::vector<Callback> next_callbacks_;
};

}  // namespace fenceline
