#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>

#include "residency/layout_tracker.h"
#include "residency/plan_publisher.h"
#include "residency/plan_store.h"
#include "residency/pool_commands.h"
#include "residency/residency_planner.h"

namespace fenceline {

struct PlanControllerServices {
  ObjectReader& reader;
  ObjectWriter& writer;
  ObjectCache& cache;
  const Catalog& catalog;
  std::function<bool()> is_primary;
  /// False if no predecessor can have passed on a paused refill, as after a cold start.
  std::function<bool()> has_reached_predecessor = [] { return false; };
};

/// While this candidate is the primary, runs the residency planner on the followers' reports and
/// the catalog, publishes its plans, and saves them. Without a replica it makes store requests only
/// after a purge. A standby measures the tables in advance, so that it can plan soon after a
/// takeover. See journal/plan-control.md. Thread-safe.
class PlanController {
 public:
  /// Runs on `executor`, which has one thread of low priority and also runs the channels of
  /// PeerService::kResidencyPlan. Stop it before destroying this.
  PlanController(Executor executor, PlanControllerServices services, IncarnationId incarnation,
                 const PlannerOptions& options = {});

  /// The handler of PeerService::kResidencyPlan.
  ChannelHandlers accept_follower(const std::shared_ptr<Channel>& channel);

  /// Returns null unless this server is the primary. At most a second old.
  std::shared_ptr<const PoolState> get_pool_state() const;

  /// See PoolCommands.
  void request_drain(MemberId member);
  void cancel_drain(MemberId member);
  void set_refill(bool is_enabled);

  /// Saves the latest plan, if this server is the primary. Run it on the executor.
  Task<> save_plan(Deadline deadline);

 private:
  /// Exists from a primary's first replica until it loses that role.
  struct Term {
    TimePoint start_time = Clock::now();
    /// The published plan, and the planner's. See range_handover.h.
    std::shared_ptr<const ResidencyPlan> plan;
    std::shared_ptr<const ResidencyPlan> target_plan;
    bool is_refill_paused = false;
    /// See `HandoverInputs::are_members_known`. In the past if there was no earlier plan.
    TimePoint discovery_end_time;
    ResidencyPlanner planner;
    PopularityModel popularity;
    RequestRateTracker request_rates;
    /// The tables that the last seed of `popularity` lacks. Nothing before the first seed.
    std::optional<std::vector<TableId>> unseeded_tables;
    std::vector<KeySampleRequest> key_sample_requests;
    std::vector<TableId> column_size_requests;
    /// The purges of history so far, and the tables whose split keys were not checked since.
    std::uint64_t purge_count = 0;
    std::deque<TableId> unchecked_tables;
    /// What the last plan was made from.
    std::shared_ptr<const TableLayouts> planned_layouts;
    std::vector<PlannerMember> planned_members;
    bool has_new_reads = false;
    bool has_new_samples = false;
    TimePoint planning_time;
    Duration planning_duration{};
  };

  /// Each of these three repeats for ever, so that a slow store delays no plan.
  Task<> run_planning();
  Task<> run_table_reads();
  Task<> run_saves();

  Task<> start_term();
  /// Returns the planned tables without a layout, or nothing while too little is measured for a
  /// plan.
  std::optional<std::vector<TableId>> find_unreadable_tables() const;
  void update_plan(const MemberStates& members);
  void update_handovers(const MemberStates& members);
  void install_plan(std::shared_ptr<const ResidencyPlan> plan);
  void publish_state(MemberStates members, TimePoint listing_time);
  /// A split key is the prefix of a row's key, so the saved plan would keep an erased value. After
  /// each purge, this removes those that no row has. A new primary repeats that.
  Task<> remove_erased_split_keys();
  /// The same for the saved plan, while no replica has started a term. Returns false if it must be
  /// repeated.
  Task<bool> erase_saved_split_keys();
  Task<Status> check_split_keys(TableId id);
  Task<Status> answer_sample_request(KeySampleRequest request);
  Task<Status> answer_column_size_request(TableId id);
  std::optional<ObjectReference> find_table_version(TableId id) const;

  const Executor executor_;
  const PlanControllerServices services_;
  const PlannerOptions options_;

  // Used only on the thread of `executor_`.
  PlanPublisher publisher_;
  PlanStore store_;
  LayoutTracker layout_tracker_;
  std::optional<Term> term_;
  /// The purges that `erase_saved_split_keys` has applied.
  std::uint64_t saved_purge_count_ = 0;
  /// The plans and the layouts of the last few seconds, oldest first.
  std::deque<std::pair<std::shared_ptr<const ResidencyPlan>, std::shared_ptr<const TableLayouts>>>
      recent_inputs_;

  mutable std::mutex mutex_;
  std::shared_ptr<const PoolState> state_ = std::make_shared<PoolState>();
};

}  // namespace fenceline
