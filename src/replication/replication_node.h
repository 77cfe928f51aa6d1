#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "catalog/catalog.h"
#include "common/event.h"
#include "common/runtime.h"
#include "log/backup_confirmations.h"
#include "object_store/admission_control.h"
#include "object_store/unanswered_uploads.h"
#include "replication/commit_log.h"
#include "replication/cut_off_detector.h"
#include "replication/probe_transport.h"
#include "replication/protocol_node.h"
#include "replication/replication_status.h"
#include "replication/staleness_clock.h"
#include "replication/stream_publisher.h"
#include "replication/stream_subscriber.h"
#include "replication/suspension_guard.h"

namespace fenceline {

struct ReplicationOptions {
  std::string name;
  /// The failure domain. Empty if the server is a zone of its own.
  std::string zone;
  /// HOST:PORT at which clients reach this server.
  std::string sql_address;
  ProtocolOptions protocol;
  /// Whether this replica has a disk for the objects that the primary announces.
  bool can_stage = false;
  /// The requests per second that the store allows the whole cluster.
  double request_limit = 3500;
  /// For tests: delays what this server receives on the stream.
  Duration log_delay{};
  /// For tests: makes followers discover new versions in the store.
  bool withholds_objects = false;
};

struct ReplicationServices {
  ObjectReader& reader;
  /// Null on a replica.
  ObjectWriter* writer;
  ChannelNetwork& network;
  ObjectCache& cache;
  Catalog& catalog;
  AdmissionController& admission;
  std::function<void(const std::vector<PoolMember>&)> set_cache_members;
  /// These may be empty. They run on the protocol's thread, and must not block.
  std::function<void(const Announcement&)> on_announcement;
  std::function<void(const LogState&, std::span<const Commit>)> on_slot;
  /// Returns this replica's `FollowerReport::copied_lsn`, and receives the lowest of all.
  std::function<Lsn()> get_copied_lsn;
  std::function<void(Lsn)> on_copied_lsn;
  /// These may be null.
  std::shared_ptr<const StoreClock> store_clock;
  std::shared_ptr<UnansweredUploads> unanswered_uploads;
  /// Null unless the store is a backup. Only its confirmations then confirm this server's position.
  std::shared_ptr<ConfirmationReader> backup_confirmations;
};

/// Drives a `ProtocolNode` with the real store, network and clock. It has a thread of its own, so
/// that query load cannot delay the lease. Thread-safe.
class ReplicationNode final : public CommitLog, public ReplicationStatus, private ProtocolObserver {
 public:
  ReplicationNode(ReplicationOptions options, IncarnationId incarnation,
                  ReplicationServices services);

  /// Returns once the catalog includes every commit acknowledged before this server started.
  /// Errors: at `deadline`, the reason why it does not yet.
  Task<Status> wait_until_caught_up(Deadline deadline);

  /// Finishes the pending commits and releases the lease, if this server is the primary.
  Task<> step_down(Deadline deadline);
  /// See `ProtocolNode::accept_store`.
  void accept_store();
  /// Keeps this server from becoming the primary from now on.
  void withdraw_candidacy();
  /// After `withdraw_candidacy` and `step_down`, lets the other servers learn of this one's stop.
  Task<> wait_for_last_probes() const;
  /// See `ProtocolNode::expire_commits`.
  Task<bool> expire_commits();
  /// Returns a copy.
  Task<LogState> fetch_log_state();

  Result<std::shared_ptr<TransactionTicket>> begin_transaction() override;
  void propose_commit(TransactionId id, CommitProposal proposal) override;
  void finish_uploads(TransactionId id, Status status) override;

  ServerRole get_role() const override;
  bool is_takeover_imminent() const override { return is_takeover_imminent_; }
  Duration get_staleness() const override { return staleness_clock_.get_staleness(); }
  Status check_staleness() const override;
  Task<Status> wait_for_confirmation() const override;
  Task<Result<Lsn>> fetch_latest_lsn(Deadline deadline) override;
  Task<Status> confirm_unknown_outcomes() override;
  std::vector<ReplicaStatus> get_replicas() const override;
  std::vector<PendingChange> get_pending_changes() const override;
  std::optional<Duration> get_backup_lag() const override;
  /// Whether this candidate is not the primary, and knows another one that may be.
  bool may_have_successor() const {
    return knows_other_candidate_ && get_role() == ServerRole::kStandby;
  }
  /// The peer address from which this server last requested the stream. Initially empty.
  std::string get_primary_address() const;
  /// Those of the primary and its followers, as this server last heard.
  std::vector<std::string> get_sql_addresses() const;
  /// Whether this process has had a message from another primary, or from a stopping candidate,
  /// that may have a paused refill to pass on.
  bool has_reached_predecessor() const { return has_reached_predecessor_; }

 private:
  bool excludes_refill_pause() const;
  void handle_slot(const LogState& state, std::span<const Commit> commits) override;
  void handle_reset(const LogState& state) override;
  void publish_objects(const std::vector<StoredObject>& objects,
                       const std::vector<TableChange>& changes) override;
  void publish_slot(const SharedBytes& slot) override;
  void publish_unconfirmed_slot(const SharedBytes& slot) override;
  void publish_confirmation(Checksum slot_checksum) override;
  void follow_primary(const std::string& address) override;
  void send_probe(const std::string& address, const proto::PositionProbe& probe) override;

  Executor get_executor() const { return loops_.get_executor(0); }
  Executor get_snapshot_executor() const { return loops_.get_executor(1); }

  /// Creates `node_`, and only then lets other servers connect.
  void start_protocol(IncarnationId incarnation);
  /// Runs `event` on this node's thread, and then performs the effects that it requested.
  void post_event(std::function<void()> event);
  void apply_event(const std::function<void()>& event);
  /// Like `post_event`, and passes the pipeline of `epoch`, or null if that term has ended.
  void post_to_pipeline(Epoch epoch, std::function<void(CommitPipeline*)> event);
  Task<> run_effect(EffectId id, Effect effect);
  /// Limits the rate of warnings for each kind of operation.
  void log_failure(const Effect& effect, const Error& error);
  Task<> run_ticks();
  Task<> repeat_deletions();
  Task<> follow_backup_confirmations(IncarnationId incarnation);
  void publish_state();
  void publish_server_time(TimePoint event_time);
  void log_staleness();
  void record_contact();
  void send_report();
  void send_heartbeats(ProtocolNode::Term& term);
  ChannelHandlers accept_follower(const std::shared_ptr<Channel>& channel);
  /// Waits for the last pass and for quota, and then starts one for `latest_lsn_results_`.
  Task<> run_log_pass();
  Task<> announce_object(ObjectReference object, bool is_rewrite);
  void handle_stream_message(const proto::StreamMessage& message);
  void handle_unconfirmed_slot(const proto::UnconfirmedSlot& slot);
  void handle_heartbeat(const proto::Heartbeat& heartbeat);
  /// Limits this server's store reads if `lease_bytes` show that it is cut off from the primary.
  void detect_cut_off(const SharedBytes& lease_bytes);
  proto::PositionAnswer answer_probe(const proto::PositionProbe& probe);
  void handle_answer(const std::string& address, const proto::PositionAnswer& answer);

  ReplicationOptions options_;
  ReplicationServices services_;

  // Used only on this node's thread.
  EffectQueue queue_;
  std::optional<ProtocolNode> node_;
  StreamPublisher publisher_;
  QuotaDivider quota_divider_{options_.request_limit};
  CutOffDetector cut_off_detector_;
  /// The callers of `fetch_latest_lsn` that share the next pass over the log.
  std::vector<AsyncValue<Result<Lsn>>> latest_lsn_results_;
  /// Set when the previous such pass has ended.
  std::optional<AsyncValue<bool>> last_log_pass_;
  std::optional<StreamSubscriber> subscriber_;
  std::optional<ProbeTransport> probe_transport_;
  bool awaits_backup_confirmation_ = services_.backup_confirmations != nullptr;
  bool is_logged_as_stale_ = false;
  bool is_time_corrected_ = false;
  /// By the name of the operation, which is a literal.
  std::map<std::string_view, TimePoint> next_warning_times_;

  Event caught_up_;
  std::atomic<TimePoint> primary_expiry_;
  std::atomic<TimePoint> last_probe_time_;
  std::atomic<TimePoint> first_contact_time_;
  SuspensionGuard suspension_guard_;
  StalenessClock staleness_clock_;
  std::atomic<bool> is_takeover_imminent_ = false;
  std::atomic<bool> has_reached_predecessor_ = false;
  std::atomic<bool> is_stepping_down_ = false;
  std::atomic<bool> knows_other_candidate_ = false;

  mutable std::mutex mutex_;
  /// The last transaction begun. Its epoch is 0 without a term.
  TransactionId last_transaction_;
  std::vector<ReplicaStatus> replicas_;
  std::optional<TimePoint> backup_time_;
  std::string primary_address_;
  std::vector<std::string> sql_addresses_;
  std::vector<PendingChange> pending_changes_;

  /// The protocol's thread, and one that encodes and signs snapshots.
  EventLoopGroup loops_{"replication", 2};
};

}  // namespace fenceline
