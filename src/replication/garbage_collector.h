#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "replication/checkpointer.h"
#include "replication/commit_pipeline.h"

namespace fenceline {

/// Deletes what the log records as garbage, once its retention has passed. Deterministic; performs
/// no I/O.
///
/// Invariant: an object stays in the garbage queue until it is deleted, and no object blocks the
/// queue: a failed or long step returns to its end as a deferred batch.
///
/// Race: a deletion can land after a takeover. That is safe, because no commit makes garbage live
/// again. A restore does, so a deletion is sent only while the lease is valid.
class GarbageCollector {
 public:
  GarbageCollector(EffectQueue& queue, const ProtocolOptions& options, const LogReader& log,
                   const Checkpointer& checkpointer, CommitPipeline& pipeline);

  /// The lowest position that any server still reads.
  void set_oldest_pinned_lsn(Lsn lsn) { oldest_pinned_lsn_ = lsn; }
  /// The first batch that a running backup has not yet seen.
  void set_held_ordinal(std::uint64_t ordinal) { held_ordinal_ = ordinal; }

 private:
  /// A step of a round. It calls its argument with whether it succeeded.
  using Step = std::function<void(std::function<void(bool)>)>;

  /// What a deferred batch inherits.
  struct BatchOrigin {
    std::uint32_t failure_count = 0;
    std::uint64_t purge_number = 0;
  };

  void wait_for_next_round();
  void start_round();
  bool may_extend_retention() const;
  bool is_collectable(const proto::GarbageBatch& batch, Duration age) const;
  void add_batch_steps();
  void add_step(Step step, std::function<void(bool)> on_outcome);
  void add_abandoned_step(const proto::GarbageBatch& batch);
  void add_garbage_step(Step step, std::vector<proto::Garbage> objects, BatchOrigin origin);
  void add_deletion_step(std::vector<proto::Garbage> objects, BatchOrigin origin);
  void add_epoch_steps();
  void request_deletion(Effect effect, Continuation continuation);
  Step make_effect_step(Effect effect);
  bool is_tree_damaged(const ObjectId& root) const;
  Step make_tree_step(const ObjectReference& root);
  Step make_sweep_step(ListEffect listing, std::function<bool(const ObjectId&)> is_garbage);
  void run_steps();

  Effects effects_;
  const ProtocolOptions& options_;
  const LogReader& log_;
  const Checkpointer& checkpointer_;
  CommitPipeline& pipeline_;
  Lsn oldest_pinned_lsn_;
  std::uint64_t held_ordinal_ = UINT64_MAX;
  /// The sum of the waits between rounds. Ages are measured in it, so that a clock that jumps
  /// forward shortens the retention period by at most one wait.
  Duration waited_time_{};
  /// The `waited_time_` at which this primary first saw each garbage batch of the log state.
  std::deque<Duration> batch_times_;
  /// The `waited_time_` at which the deletion of each remaining tree first met a corrupt object.
  std::map<ObjectId, Duration> corruption_times_;
  /// The trees whose deletion is in progress. That of a table can outlast its round.
  std::set<ObjectId> running_trees_;
  std::map<Epoch, SweepSchedule> epoch_sweeps_;

  std::deque<Step> steps_;
  /// What this round leaves for a later one.
  std::vector<proto::GarbageBatch> deferred_batches_;
  std::size_t running_step_count_ = 0;
  /// The batches that this round removes from the queue.
  std::size_t round_batch_count_ = 0;
  /// Whether a limit ended this round, so that the next one starts at once.
  bool is_round_full_ = false;
};

}  // namespace fenceline
