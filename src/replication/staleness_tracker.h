#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "log/log_reader.h"
#include "replication/probe_messages.pb.h"
#include "replication/protocol_options.h"

namespace fenceline {

class ProbeSender {
 public:
  virtual ~ProbeSender() = default;

  /// The probe and its answer may be lost, delayed or reordered.
  virtual void send_probe(const std::string& address, const proto::PositionProbe& probe) = 0;
};

/// Determines the latest time as of which a server is confirmed: its log state includes every
/// commit that was acknowledged before that time. That is always the time at which this server
/// requested the evidence, so a delayed answer or a pause cannot make the server appear fresher.
/// Deterministic; performs no I/O.
class StalenessTracker {
 public:
  enum class Evidence : std::uint8_t {
    /// This server read the log to its end.
    kEndOfLog,
    /// This server holds the lease, or has replayed the position of a server that did.
    kLeaseHolder,
    /// Every known candidate has no store and no later position.
    kCandidatesWithoutStore,
  };

  struct Confirmation {
    /// On the driver's clock, plus all reported suspensions.
    TimePoint time;
    Evidence evidence;
  };

  /// `get_lease_expiry` returns the time before which this server is the primary.
  StalenessTracker(EffectQueue& queue, const ProtocolOptions& options, LogReader& log,
                   ProbeSender& sender, std::function<TimePoint()> get_lease_expiry);

  const std::optional<Confirmation>& get_confirmation() const { return confirmation_; }
  /// The time since the confirmation, or `Duration::max()` without one.
  Duration get_staleness() const;
  /// Whether the probes have failed for so long that the server must read the log, even though
  /// it receives heartbeats.
  bool is_log_read_due() const;
  bool knows_candidate(const std::string& address) const;
  bool is_departing() const { return is_departing_; }

  /// Like `LogReader::read_to_end`, and takes the outcome as evidence. One call at a time.
  void read_log(LogReader::Callback callback);
  /// Call it after each event, which may have advanced the log state.
  void update_confirmation();

  /// `address` was named by the lease, or by a candidate in its probe or its report.
  void add_candidate(const std::string& address);
  /// The peer addresses of the standbys that follow this server while it is the primary.
  void set_standbys(std::vector<std::string> addresses);
  /// The peer address of the process that released the lease to this one and stopped, or empty.
  void set_stopped_predecessor(std::string address) { stopped_predecessor_ = std::move(address); }
  /// The process `writer_id` at `address` has announced its stop in a report to this server.
  void record_standby_stop(const std::string& address, std::uint64_t writer_id);
  /// Reports that this process will never again be the primary.
  void announce_departure() { is_departing_ = true; }
  /// Reports that `duration` has passed without advancing the driver's clock.
  void add_suspension(Duration duration);

  proto::PositionAnswer answer_probe(const proto::PositionProbe& probe) const;
  /// `answer` is for a probe that this object sent to `address`.
  void handle_answer(const std::string& address, const proto::PositionAnswer& answer);

 private:
  /// An answer with the state WITHOUT_STORE.
  struct OutageReport {
    TimePoint send_time;
    Lsn lsn;
  };

  struct Candidate {
    /// The time of the first of the consecutive member lists that omit it.
    std::optional<TimePoint> omission_time;
    std::optional<OutageReport> report;
    /// When it announced its stop, unless it has shown since that it runs.
    std::optional<TimePoint> departure_time;
    /// When the last probe that it answered without such an announcement was sent.
    std::optional<TimePoint> liveness_time;
    /// Whether it gave that answer without the lease, as a restarted predecessor does.
    bool has_answered_without_lease = false;
    /// The process that gave that answer.
    std::uint64_t writer_id = 0;
    /// Set while the member lists of this epoch are the only evidence that it has run.
    std::optional<Epoch> listing_epoch;
    /// Whether the last member list of `listing_epoch` had it in `stopped_standbys`.
    bool is_stop_relayed = false;
  };

  TimePoint get_time() const { return effects_.get_time() + suspended_duration_; }
  bool holds_lease() const;
  bool has_same_location(const proto::PositionAnswer& answer) const;
  bool has_lost_store() const;
  void send_probes();
  void handle_lease_holder(TimePoint send_time, const proto::PositionAnswer& answer);
  void update_member_list(TimePoint send_time, const proto::PositionAnswer& answer);
  void confirm_position(TimePoint time, Evidence evidence);

  Effects effects_;
  const ProtocolOptions& options_;
  LogReader& log_;
  ProbeSender& sender_;
  const std::function<TimePoint()> get_lease_expiry_;

  std::optional<Confirmation> confirmation_;
  /// The positions of lease holders that are not yet replayed, each with the latest `send_time`.
  std::map<Lsn, TimePoint> pending_positions_;

  /// By peer address. A candidate is among its own.
  std::map<std::string, Candidate> candidates_;
  std::vector<std::string> standbys_;
  std::string stopped_predecessor_;
  /// The time of `record_standby_stop` by peer address, until there is evidence of a restart.
  std::map<std::string, TimePoint> stopped_standbys_;
  bool is_departing_ = false;
  /// Of the last member list. 0 until the first, before which the candidates are unknown.
  Epoch member_list_epoch_;
  std::optional<TimePoint> member_list_time_;

  std::optional<TimePoint> read_start_time_;
  /// Whether a read of the log has failed or stalled since the last one that succeeded, and since
  /// the last answer of a lease holder.
  bool has_read_failed_ = false;

  Duration suspended_duration_{};
  /// A lease that expires by this time on the driver's clock was renewed before a suspension.
  TimePoint suspended_lease_expiry_;
};

}  // namespace fenceline
