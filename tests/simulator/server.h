#pragma once

#include <memory>
#include <set>
#include <span>

#include "replication/protocol_node.h"
#include "simulator/server_behavior.h"
#include "simulator/store.h"

namespace fenceline::simulator {

inline constexpr IncarnationId kIncarnation{7};

/// What a query pins.
struct CatalogSnapshot {
  Lsn lsn;
  std::map<TableId, TableEntry> entries;
  TableVersions versions;
};

/// One machine, which drives the production `ProtocolNode` as a real server does. A crash ends its
/// process, with every event that the process has scheduled.
class Server final : private ProtocolObserver {
 public:
  using Event = std::move_only_function<void()>;

  /// The peer address of a server is its index in `servers`.
  Server(Environment& environment, Store& store, const ServerBehavior& behavior,
         const std::vector<std::unique_ptr<Server>>& servers);

  const std::string& get_name() const { return name_; }
  std::string get_address() const { return std::to_string(index_); }
  bool is_running() const { return process_ != nullptr; }
  void start_process();
  void stop_process() { process_ = nullptr; }
  void pause_process(Duration duration);
  bool is_paused() const { return get_true_time() < pause_end_; }

  /// Runs `event` in the current process after `delay`, or when a pause has ended.
  void post_event(Duration delay, Event event);
  /// Passes the result to `continuation` as an event of the current process.
  void send_request(Effect effect, std::move_only_function<void(const EffectResult&)> continuation);

  // For use within an event.
  ProtocolNode& get_node() { return process_->node; }
  bool is_primary() const;
  bool is_stale();
  /// The pipeline of `epoch`, or null if that term has ended.
  CommitPipeline* find_pipeline(Epoch epoch);
  const std::shared_ptr<const CatalogSnapshot>& get_snapshot() const { return process_->snapshot; }
  /// Keeps the server's reported position at or below the snapshot's while the result exists.
  std::shared_ptr<const CatalogSnapshot> pin_snapshot();

  /// Survives a crash, as a disk does.
  std::map<std::string, const ModelObject*> cache;
  Duration store_isolation_end{};
  Duration slot_isolation_end{};
  Duration slot_rejection_end{};
  Duration send_isolation_end{};
  Duration receive_isolation_end{};

 private:
  struct Process {
    Process(Server& server, const ProtocolOptions& options, TimePoint start_time);

    EffectQueue queue;
    std::shared_ptr<const CatalogSnapshot> snapshot = std::make_shared<CatalogSnapshot>();
    std::vector<std::weak_ptr<const CatalogSnapshot>> pinned_snapshots;
    /// The index and the generation of each.
    std::map<std::size_t, std::uint64_t> followers;
    /// The source of this server's only stream. Empty if the stream is closed.
    std::string primary_address;
    /// Of the last confirmation that was checked.
    TimePoint confirmation_time;
    /// The candidates that the server did not know when it confirmed its position without a store.
    std::set<std::string> unknown_candidates;
    ProtocolNode node;
  };

  void handle_slot(const LogState& state, std::span<const Commit> commits) override;
  void handle_reset(const LogState& state) override;
  void publish_objects(const std::vector<StoredObject>& objects,
                       const std::vector<TableChange>& changes) override;
  void publish_slot(const SharedBytes& slot) override;
  void publish_unconfirmed_slot(const SharedBytes& slot) override;
  void publish_confirmation(Checksum slot_checksum) override;
  void follow_primary(const std::string& address) override;
  void send_probe(const std::string& address, const proto::PositionProbe& probe) override;
  void receive_answer(const std::string& address, proto::PositionAnswer answer);

  Duration get_true_time() const { return environment_.scheduler.get_time(); }
  TimePoint get_local_time() const;
  std::uint64_t get_writer_id() const { return (generation_ * servers_.size()) + index_; }
  void apply_event(Event event);
  void perform_effect(EffectId id, Effect effect);
  void inject_step_faults();
  void inject_pause();
  void install_snapshot(const LogState& state, CatalogSnapshot snapshot);
  void check_promises();
  void check_staleness();
  void run_tick();
  Lsn get_oldest_pinned_lsn();
  /// Returns false if the network loses the message.
  bool send_message(Server& receiver, Event on_receipt);
  void visit_followers(const std::function<void(Server&)>& visit);

  Environment& environment_;
  Store& store_;
  const ServerBehavior& behavior_;
  const std::vector<std::unique_ptr<Server>>& servers_;
  std::size_t index_;
  bool is_candidate_;
  std::string name_;
  double clock_rate_;
  TimePoint clock_origin_;
  Duration pause_end_{};
  /// Changes with each start of the process.
  std::uint64_t generation_ = 0;
  /// The highest position at which any process of this server could answer a query.
  Lsn served_lsn_;
  /// Whether the current event begins or ends a store request.
  bool is_step_ = false;
  std::unique_ptr<Process> process_;
};

}  // namespace fenceline::simulator
