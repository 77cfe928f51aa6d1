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
///
/// Invariant: a candidate's address stays known until each known process at it has stopped.
///
/// Race: the news of a stop can arrive after that of the next process at the same address. All such
/// evidence therefore names the process, by its `writer_id`.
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
  /// Includes this server if it is a candidate.
  std::size_t get_candidate_count() const { return candidates_.size(); }
  bool is_departing() const { return is_departing_; }

  /// Like `LogReader::read_to_end`, and takes the outcome as evidence. One call at a time.
  void read_log(LogReader::Callback callback);
  /// Call it after each event, which may have advanced the log state.
  void update_confirmation();

  /// The lease, a candidate or an answer has named the process `writer_id` at `address`.
  void add_candidate(const std::string& address, std::uint64_t writer_id);
  /// The peer addresses of the standbys that follow this server while it is the primary.
  void set_standbys(std::vector<std::string> addresses);
  /// The process `writer_id` at `address` commits nothing more.
  void record_stop(const std::string& address, std::uint64_t writer_id);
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
    /// When this server learned of each process at the address, by `writer_id`.
    std::map<std::uint64_t, TimePoint> discovery_times;
  };

  struct Stop {
    std::string address;
    TimePoint time;
  };

  TimePoint get_time() const { return effects_.get_time() + suspended_duration_; }
  bool holds_lease() const;
  bool has_same_location(const proto::PositionAnswer& answer) const;
  bool has_lost_store() const;
  bool has_running_process(const std::string& address) const;
  void list_candidate(const std::string& address, proto::PositionAnswer& answer) const;
  void add_listed_candidates(const proto::PositionAnswer& answer);
  void record_running_process(const std::string& address, std::uint64_t writer_id, TimePoint time);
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
  /// By `writer_id`.
  std::map<std::uint64_t, Stop> stops_;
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
