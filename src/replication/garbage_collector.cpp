#include "replication/garbage_collector.h"

#include <algorithm>
#include <ranges>

#include "common/assertion.h"
#include "log/history_format.pb.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxBatchesPerRound = 1000;
/// Bounds the slot that carries the deferred batches of a round.
constexpr std::size_t kMaxBytesPerRound = 1 << 20;
/// A failed deletion is deferred in this many parts, which isolates a key that fails its request.
constexpr std::size_t kDeferredPartCount = 16;
constexpr Duration kMinRetryDelay = std::chrono::seconds(1);
constexpr std::size_t kMaxRunningSteps = 8;
/// The deletion of a table continues after its step has ended, and its batch is deferred.
constexpr Duration kMaxTableStepDuration = std::chrono::seconds(2);
constexpr std::size_t kMaxRunningTreeCount = 32;
constexpr Duration kMinCorruptionPeriod = std::chrono::seconds(10);

}  // namespace

GarbageCollector::GarbageCollector(EffectQueue& queue, const ProtocolOptions& options,
                                   const LogReader& log, const Checkpointer& checkpointer,
                                   CommitPipeline& pipeline)
    : effects_(queue),
      options_(options),
      log_(log),
      checkpointer_(checkpointer),
      pipeline_(pipeline) {
  const Duration delay = options.retention + options.listing_delay;
  for (const auto& [epoch, state] : log.get_state().epochs) {
    if (epoch < pipeline.get_epoch()) epoch_sweeps_[epoch] = {effects_.get_time(), delay};
  }
  wait_for_next_round();
}

void GarbageCollector::wait_for_next_round() {
  const Duration delay = std::max(options_.lease_period / 2, options_.retention / 20);
  effects_.start_timer(delay, [=, this] {
    waited_time_ += delay;
    start_round();
  });
}

/// A reader or a backup must not fill the queue, which would stop commits.
bool GarbageCollector::may_extend_retention() const {
  return log_.get_state().garbage.get_byte_count() < options_.max_garbage_queue_size / 2;
}

bool GarbageCollector::is_collectable(const proto::GarbageBatch& batch, Duration age) const {
  if (batch.failure_count() > 0) {
    const Duration backoff = kMinRetryDelay * (1 << std::min(batch.failure_count() - 1, 20U));
    return age >= std::min(backoff, std::max(options_.retention, kMinRetryDelay));
  }
  // An upload that timed out has the retention period to land, and must then appear in listings.
  if (batch.abandoned_epoch() != 0) return age >= options_.retention + options_.listing_delay;
  // The uploads of a crashed primary can have the purged values, so their sweep comes first.
  if (batch.purge_number() > 0 && !epoch_sweeps_.empty() &&
      waited_time_ < options_.retention + options_.listing_delay) {
    return false;
  }
  const bool is_pinned = oldest_pinned_lsn_.value < batch.lsn() && may_extend_retention();
  return age >= options_.retention + (is_pinned ? options_.max_retention_extension : Duration());
}

void GarbageCollector::start_round() {
  FENCELINE_ASSERT(steps_.empty() && running_step_count_ == 0);
  // A successor collects too, after which `batch_times_` no longer matches the log state.
  if (!checkpointer_.has_claimed_checkpoint() || effects_.get_time() >= pipeline_.get_expiry()) {
    return wait_for_next_round();
  }
  FENCELINE_ASSERT(batch_times_.size() <= log_.get_state().garbage.size());
  batch_times_.resize(log_.get_state().garbage.size(), waited_time_);
  add_batch_steps();
  add_epoch_steps();
  run_steps();
}

void GarbageCollector::add_batch_steps() {
  const GarbageQueue& queue = log_.get_state().garbage;
  // New batches share one deletion. A deferred batch has its own, and so has that of a purge.
  std::vector<proto::Garbage> new_objects;
  std::size_t byte_count = 0;
  round_batch_count_ = 0;
  is_round_full_ = false;
  while (round_batch_count_ < queue.size() && !is_round_full_) {
    const proto::GarbageBatch batch = queue.get_batch(round_batch_count_);
    if (!is_collectable(batch, waited_time_ - batch_times_[round_batch_count_])) break;
    if (queue.get_first_ordinal() + round_batch_count_ >= held_ordinal_ && may_extend_retention())
      break;
    const BatchOrigin origin{batch.failure_count(), batch.purge_number()};
    const bool has_own_deletion = origin.failure_count > 0 || origin.purge_number > 0;
    if (batch.abandoned_epoch() != 0) add_abandoned_step(batch);
    std::vector<proto::Garbage> own_objects;
    for (const proto::Garbage& garbage : batch.objects()) {
      if (!garbage.is_recursive()) {
        (has_own_deletion ? own_objects : new_objects).push_back(garbage);
      } else if (const auto root = decode_reference(garbage.object())) {
        add_garbage_step(make_tree_step(*root), {garbage}, origin);
      }
    }
    add_deletion_step(std::move(own_objects), origin);
    byte_count += batch.ByteSizeLong();
    ++round_batch_count_;
    is_round_full_ = round_batch_count_ == kMaxBatchesPerRound || byte_count >= kMaxBytesPerRound;
  }
  add_deletion_step(std::move(new_objects), {});
}

void GarbageCollector::add_step(Step step, std::function<void(bool)> on_outcome) {
  steps_.emplace_back(
      [step = std::move(step), on_outcome = std::move(on_outcome)](const auto& finish) {
        step([=](bool has_succeeded) {
          on_outcome(has_succeeded);
          finish(has_succeeded);
        });
      });
}

/// S3 accepts a signed request for 15 minutes, so one sweep after the default retention can precede
/// an upload that timed out. The second cannot.
void GarbageCollector::add_abandoned_step(const proto::GarbageBatch& batch) {
  const TransactionId abandoned{Epoch{batch.abandoned_epoch()}, batch.abandoned_sequence()};
  add_step(make_sweep_step({format_key_prefix(abandoned)}, [](const ObjectId&) { return true; }),
           [=, this](bool has_succeeded) {
             if (has_succeeded && batch.is_swept()) return;
             proto::GarbageBatch& deferred = deferred_batches_.emplace_back(batch);
             deferred.set_is_swept(has_succeeded || batch.is_swept());
             deferred.set_failure_count(has_succeeded ? 0 : batch.failure_count() + 1);
           });
}

/// Defers `objects` if `step`, which deletes them, fails.
void GarbageCollector::add_garbage_step(Step step, std::vector<proto::Garbage> objects,
                                        BatchOrigin origin) {
  add_step(std::move(step), [this, origin, objects = std::move(objects)](bool has_succeeded) {
    if (has_succeeded) return;
    // Other garbage can have the values of a purge, which must not complete by overtaking it.
    const LogState& state = log_.get_state();
    const std::uint64_t purge_number =
        origin.purge_number == 0 && state.garbage.get_purge_count() > 0
            ? state.history.index->purge_count()
            : origin.purge_number;
    const std::size_t part_size = (objects.size() + kDeferredPartCount - 1) / kDeferredPartCount;
    for (const auto& part : objects | std::views::chunk(part_size)) {
      proto::GarbageBatch& deferred = deferred_batches_.emplace_back();
      deferred.mutable_objects()->Add(part.begin(), part.end());
      deferred.set_failure_count(origin.failure_count + 1);
      deferred.set_purge_number(purge_number);
    }
  });
}

void GarbageCollector::add_deletion_step(std::vector<proto::Garbage> objects, BatchOrigin origin) {
  DeleteEffect deletion;
  for (const proto::Garbage& garbage : objects) {
    if (const auto object = decode_reference(garbage.object()))
      deletion.keys.push_back(format_object_key(object->id));
  }
  if (deletion.keys.empty()) return;
  add_garbage_step(make_effect_step(std::move(deletion)), std::move(objects), origin);
}

/// Deletes the uploads of earlier epochs that were never committed, late ones included.
/// Only the keys from its lowest open transaction on are listed.
void GarbageCollector::add_epoch_steps() {
  for (auto& [epoch, sweep] : epoch_sweeps_) {
    if (!sweep.start_if_due(effects_.get_time())) continue;
    FENCELINE_ASSERT(epoch < pipeline_.get_epoch());
    const TransactionId lowest_open{epoch, log_.get_state().epochs.at(epoch).lowest_open_sequence};
    const auto is_uncommitted = [=, this](const ObjectId& id) {
      const auto& committed = log_.get_state().epochs.at(epoch).committed_sequences;
      return id.transaction >= lowest_open && !committed.contains(id.transaction.sequence);
    };
    // A failed sweep waits for its schedule.
    steps_.push_back(make_sweep_step({format_key_prefix(epoch), format_key_prefix(lowest_open)},
                                     is_uncommitted));
  }
}

/// A round can span a pause of the process, during which the bucket may have been restored.
void GarbageCollector::request_deletion(Effect effect, Continuation continuation) {
  if (effects_.get_time() < pipeline_.get_expiry())
    return effects_.request_effect(std::move(effect), std::move(continuation));
  effects_.start_timer(Duration(), [continuation = std::move(continuation)] {
    continuation(make_error(ErrorCode::kUnavailable, "the lease has expired"));
  });
}

GarbageCollector::Step GarbageCollector::make_effect_step(Effect effect) {
  return [this, effect = std::move(effect)](const std::function<void(bool)>& finish) {
    request_deletion(effect, [=](const EffectResult& result) { finish(result.has_value()); });
  };
}

/// Corruption in transit ends, so an object counts as damaged only if its tree keeps failing.
bool GarbageCollector::is_tree_damaged(const ObjectId& root) const {
  const auto corruption = corruption_times_.find(root);
  return corruption != corruption_times_.end() &&
         waited_time_ - corruption->second >= std::max(options_.retention, kMinCorruptionPeriod);
}

GarbageCollector::Step GarbageCollector::make_tree_step(const ObjectReference& root) {
  return [=, this](const std::function<void(bool)>& finish) {
    const auto is_finished = std::make_shared<bool>();
    const auto finish_once = [=](bool has_succeeded) {
      if (!std::exchange(*is_finished, true)) finish(has_succeeded);
    };
    const bool is_table = root.id.kind == ObjectKind::kTableVersion;
    if ((is_table && running_trees_.size() >= kMaxRunningTreeCount) ||
        !running_trees_.insert(root.id).second) {
      return effects_.start_timer(Duration(), std::bind_front(finish_once, false));
    }
    if (is_table) effects_.start_timer(kMaxTableStepDuration, std::bind_front(finish_once, false));
    request_deletion(DeleteTreeEffect{root, is_tree_damaged(root.id)},
                     [=, this](const EffectResult& result) {
                       running_trees_.erase(root.id);
                       if (result) {
                         corruption_times_.erase(root.id);
                       } else if (result.error().code == ErrorCode::kCorruptData) {
                         corruption_times_.try_emplace(root.id, waited_time_);
                       }
                       finish_once(result.has_value());
                     });
  };
}

GarbageCollector::Step GarbageCollector::make_sweep_step(
    ListEffect listing, std::function<bool(const ObjectId&)> is_garbage) {
  return [=, this](const std::function<void(bool)>& finish) {
    effects_.request_effect(listing, [=, this](const EffectResult& result) {
      if (!result) return finish(false);
      DeleteEffect deletion;
      for (const std::string& key : result->keys) {
        if (parse_object_key(key).transform(is_garbage).value_or(false))
          deletion.keys.push_back(key);
      }
      deletion.keys.empty() ? finish(true) : make_effect_step(std::move(deletion))(finish);
    });
  };
}

void GarbageCollector::run_steps() {
  for (; running_step_count_ < kMaxRunningSteps && !steps_.empty(); steps_.pop_front()) {
    ++running_step_count_;
    steps_.front()([this](bool) {
      FENCELINE_ASSERT(running_step_count_ > 0);
      --running_step_count_;
      run_steps();
    });
  }
  if (running_step_count_ > 0) return;
  if (round_batch_count_ == 0) return wait_for_next_round();
  pipeline_.record_collection(round_batch_count_, std::exchange(deferred_batches_, {}), [this] {
    FENCELINE_ASSERT(round_batch_count_ <= batch_times_.size());
    batch_times_.erase(batch_times_.begin(),
                       batch_times_.begin() + static_cast<std::ptrdiff_t>(round_batch_count_));
    is_round_full_ ? start_round() : wait_for_next_round();
  });
}

}  // namespace fenceline
