#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cache/read_sampler.h"
#include "residency/plan_messages.pb.h"
#include "residency/pool_state.h"
#include "residency/popularity_model.h"
#include "rpc/channel.h"

namespace fenceline {

/// The primary's side of the plan's channels; see `PlanSubscriber`. It collects the followers'
/// reports, and never waits for a follower. Not thread-safe.
class PlanPublisher {
 public:
  /// Sends the complete plan, if there is one, in reply to a channel's first report.
  void handle_report(const std::shared_ptr<Channel>& channel, const proto::ResidencyReport& report,
                     TimePoint now);
  void remove_follower(const std::shared_ptr<Channel>& channel) { followers_.erase(channel); }
  void close_silent_followers(TimePoint now);
  /// Disconnects the followers, and forgets the plan.
  void close_all();

  /// Sends each follower the tables that have changed.
  void publish_plan(std::shared_ptr<const ResidencyPlan> plan);
  /// The replica remembers the request, so that it outlives this primary. Has no effect unless
  /// another replica remains, also after the requests that no report shows yet.
  void request_drain(MemberId member);
  void cancel_drain(MemberId member);

  /// Returns the connected replicas.
  MemberStates list_members() const;
  /// Whether the refill is paused in every plan of a connected replica. Empty if none has a plan.
  std::optional<bool> is_refill_paused() const;
  /// Returns the reads since the last call, scaled to about the number of samples that they rest
  /// on, as PopularityModel expects.
  std::vector<PartitionReadCount> take_read_counts();
  /// Returns the followers' store requests on demand since the last call.
  TableRequestCounts take_request_counts() { return std::exchange(request_counts_, {}); }

 private:
  struct Follower {
    std::shared_ptr<const MemberState> state;
    bool is_replica = false;
    bool has_plan = false;
    bool is_refill_paused = false;
    TimePoint report_time;
    bool is_drain_requested = false;
    /// Overrides the reports, which can precede the replica's receipt of the cancellation.
    bool is_drain_cancelled = false;
  };

  void add_reads(const proto::ResidencyReport& report);
  void send_complete_plan(Channel& channel);

  std::map<std::shared_ptr<Channel>, Follower> followers_;
  /// Null until the first `publish_plan`. Until then, followers keep the plan that they have.
  std::shared_ptr<const ResidencyPlan> plan_;
  /// The complete update for `plan_`, or empty until a follower needs it.
  SharedBytes complete_update_;
  TableRequestCounts request_counts_;
  ReadCounts read_counts_;
  /// The sum of `read_counts_`, and the estimated number of samples in them.
  double total_read_count_ = 0;
  double sample_count_ = 0;
  /// The fraction of a sample that rounding has left for the next count.
  double sample_remainder_ = 0;
};

}  // namespace fenceline
