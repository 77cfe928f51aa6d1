#pragma once

#include <deque>

#include "replication/protocol_node.h"
#include "sql/session/session_services.h"
#include "transaction/transaction.h"
#include "transaction_simulator/isolation_checker.h"
#include "transaction_simulator/planner.h"
#include "transaction_simulator/storage_checker.h"

namespace fenceline::transaction_simulator {

/// A candidate. It drives its `ProtocolNode` as `ReplicationNode` does, but has no network, so it
/// follows the other candidate through the store.
class Server final : public CommitLog, public ReplicationStatus, private ProtocolObserver {
 public:
  using SlotChecker = std::function<void(const LogState&, std::span<const Commit>)>;

  Server(Environment& environment, Bucket& bucket, IsolationChecker& isolation_checker,
         StorageChecker& storage_checker, Runtime& runtime, ProtocolOptions options,
         const CacheOptions& cache_options);

  const SessionServices& get_services() const { return services_; }
  FaultyStore& get_store() { return store_; }
  Lsn get_lsn() const { return catalog_.get_snapshot()->get_lsn(); }
  const LogState& get_log_state() { return node_->get_log().get_state(); }
  void step_down();
  void set_held_ordinal(std::uint64_t ordinal) {
    if (ProtocolNode::Term* term = node_->get_term()) term->collector.set_held_ordinal(ordinal);
  }
  /// For a workload that the checkers of the constructor do not model.
  void replace_checkers(SlotChecker check_slot) { check_slot_ = std::move(check_slot); }

  Result<std::shared_ptr<TransactionTicket>> begin_transaction() override;
  void propose_commit(TransactionId id, CommitProposal proposal) override;
  void finish_uploads(TransactionId id, Status status) override;

  ServerRole get_role() const override;
  Task<Result<Lsn>> fetch_latest_lsn(Deadline deadline) override;
  Task<Status> confirm_unknown_outcomes() override;
  bool is_takeover_imminent() const override { return false; }
  Duration get_staleness() const override { return {}; }
  Status check_staleness() const override { return {}; }
  Task<Status> wait_for_confirmation() const override { co_return Status(); }
  std::vector<ReplicaStatus> get_replicas() const override { return {}; }
  std::vector<PendingChange> get_pending_changes() const override { return {}; }

 private:
  void handle_slot(const LogState& state, std::span<const Commit> commits) override;
  void handle_reset(const LogState& state) override;
  void publish_objects(const std::vector<StoredObject>&, const std::vector<TableChange>&) override {
  }
  void publish_slot(const SharedBytes&) override {}
  void publish_unconfirmed_slot(const SharedBytes&) override {}
  void publish_confirmation(Checksum) override {}
  void send_probe(const std::string&, const proto::PositionProbe&) override {}
  void follow_primary(const std::string&) override {}

  /// Applies the events in order, after the delay of a switch to the protocol's thread.
  void post_event(std::function<void()> event);
  /// `event` receives null if the term of `epoch` has ended.
  void post_to_pipeline(Epoch epoch, std::function<void(CommitPipeline*)> event);
  void apply_event(const std::function<void()>& event);
  Task<> run_effect(EffectId id, Effect effect);
  void plant_defect(CommitProposal& proposal) const;

  Environment& environment_;
  IsolationChecker& isolation_checker_;
  StorageChecker& storage_checker_;
  SlotChecker check_slot_;
  const ProtocolOptions options_;
  FaultyStore store_;
  ObjectCache cache_;
  Catalog catalog_{cache_};
  LockValidator lock_validator_;
  TransactionManager transactions_;
  Planner planner_{environment_};
  SessionServices services_;
  std::deque<std::function<void()>> posted_events_;
  std::uint64_t transaction_count_ = 0;
  EffectQueue queue_;
  std::optional<ProtocolNode> node_;
};

}  // namespace fenceline::transaction_simulator
