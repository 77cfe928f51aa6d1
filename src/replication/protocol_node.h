#pragma once

#include <memory>
#include <optional>

#include "replication/checkpointer.h"
#include "replication/commit_pipeline.h"
#include "replication/garbage_collector.h"
#include "replication/lease_keeper.h"
#include "replication/staleness_tracker.h"
#include "replication/stream_verifier.h"

namespace fenceline {

/// What a `ProtocolNode` tells its driver, in addition to the changes of the log state.
class ProtocolObserver : public LogObserver, public SlotPublisher, public ProbeSender {
 public:
  /// The stream is silent, and the lease names this address. An empty address closes the stream.
  virtual void follow_primary(const std::string& address) = 0;
};

/// The whole protocol of one server: it follows the log and, on a candidate, takes over and leads.
/// A server and the simulator drive it alike: they set the time, apply one event, call
/// `finish_event`, and perform the queued effects. Deterministic; performs no I/O.
class ProtocolNode final : private LogObserver {
 public:
  /// The state machines that exist while this server is the primary of one epoch.
  struct Term {
    explicit Term(ProtocolNode& node);

    CommitPipeline pipeline;
    Checkpointer checkpointer;
    GarbageCollector collector;
  };

  ProtocolNode(EffectQueue& queue, ProtocolOptions options, IncarnationId incarnation,
               ProtocolObserver& observer);

  /// Updates the staleness, and starts and ends terms as the lease and the log require.
  void finish_event();

  /// False until the log has been read to its end and audited once. No query may be answered
  /// before.
  bool is_caught_up() const { return is_caught_up_; }
  /// Why the last attempt to read the log failed.
  const Status& get_read_status() const { return read_status_; }
  LogReader& get_log() { return log_; }
  StreamVerifier& get_stream_verifier() { return stream_verifier_; }
  StalenessTracker& get_staleness_tracker() { return staleness_tracker_; }

  /// Null unless this server is the primary, or was and has not noticed its successor.
  Term* get_term() { return term_.get(); }
  /// This server acts as the primary before this time.
  TimePoint get_primary_expiry() const;
  bool is_takeover_imminent() const {
    return lease_ && !term_ && (lease_->get_epoch() || lease_->is_acquisition_imminent());
  }
  bool is_takeover_refused() const { return lease_ && lease_->is_takeover_refused(); }

  /// Null unless this server is a candidate, has read the log, and has accepted the store.
  LeaseKeeper* get_lease() { return lease_ ? &*lease_ : nullptr; }

  /// See `LeaseKeeper::confirm_unknown_outcomes`. This server must have had a term.
  void confirm_unknown_outcomes(std::function<void(bool)> on_outcome);

  /// `server_count` scales the interval at which a server without a stream reads the store.
  void handle_heartbeat(SlotIndex next_slot, std::size_t server_count);
  /// An answer from a new epoch makes this server read `lease` at once. Its next poll can be later
  /// than that primary's first commit.
  void handle_answer(const std::string& address, const proto::PositionAnswer& answer);

  /// Finishes the pending commits, and then releases the lease.
  void step_down() { is_stepping_down_ = term_ != nullptr; }
  /// Ends the commit timeout of each undecided commit now. Returns whether there is one.
  bool expire_commits();
  /// Lets a candidate compete for the lease, once the store has passed its check.
  void accept_store();
  /// Begins no further term. The current one continues.
  void withdraw_candidacy() { has_withdrawn_ = true; }
  bool is_stepping_down() const {
    return is_stepping_down_ || (lease_ && lease_->is_release_pending());
  }

 private:
  struct LogPosition {
    SlotIndex next_slot = 0;
    Lsn lsn;
    Epoch epoch;
  };

  void handle_slot(const LogState& state, std::span<const Commit> commits) override;
  void handle_reset(const LogState& state) override;

  /// Asserts what holds between any two events.
  void check_invariants();
  void watch_lease_if_eligible();
  void poll_store();
  void follow_lease_holder(const EffectResult& result);
  void take_over(Epoch epoch);
  bool is_slot_write_overdue() const;

  EffectQueue& queue_;
  Effects effects_;
  ProtocolOptions options_;
  ProtocolObserver& observer_;
  LogReader log_;
  StreamVerifier stream_verifier_;
  StalenessTracker staleness_tracker_;
  std::optional<LeaseKeeper> lease_;
  std::unique_ptr<Term> term_;
  Epoch last_term_epoch_;
  Epoch last_answer_epoch_;
  LogPosition checked_position_;
  bool is_caught_up_ = false;
  Status read_status_;
  bool is_taking_over_ = false;
  /// When the TAKEOVER slot in flight was first sent, plus any extension of its timeout.
  std::optional<TimePoint> takeover_write_time_;
  bool is_stepping_down_ = false;
  bool has_withdrawn_ = false;
  std::optional<TimePoint> heartbeat_time_;
  std::size_t server_count_ = 0;
  TimePoint earliest_log_read_;
};

}  // namespace fenceline
