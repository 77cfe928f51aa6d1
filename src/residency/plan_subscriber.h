#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "cache/object_cache.h"
#include "residency/fill_progress.h"
#include "residency/plan_messages.pb.h"

namespace fenceline {

struct PlanSubscriberServices {
  ChannelNetwork& network;
  ObjectCache& cache;
  /// Returns an empty address while this server is the primary, or knows of none.
  std::function<std::string()> get_primary_address;
  /// Never returns null.
  std::function<std::shared_ptr<const FillProgress>()> get_fill_progress;
  /// Called after `CachePool::set_plan`.
  std::function<void()> on_plan_change;
};

/// A follower's side of the plan's channel, which is separate from the log stream so that it never
/// delays a slot. Reports the reads and the fill progress once a second, and installs the plans
/// that arrive. Without a primary, the last plan stays in use.
class PlanSubscriber {
 public:
  /// Runs on `executor`, which has one thread and also runs the channels of
  /// PeerService::kResidencyPlan. Stop it before destroying this.
  PlanSubscriber(const Executor& executor, PlanSubscriberServices services, PoolMember self,
                 bool is_replica);

  /// Whether a primary has sent its plan, or has answered that it has none. Thread-safe.
  bool has_reached_primary() const { return has_reached_primary_; }

 private:
  Task<> run_reports();
  void open_channel(const std::string& address);
  void close_channel();
  void handle_update(std::string_view bytes);
  proto::ResidencyReport make_report(const ReadCounts& counts);

  const PlanSubscriberServices services_;
  const PoolMember self_;
  const bool is_replica_;
  bool is_draining_ = false;
  std::shared_ptr<Channel> channel_;
  /// Increases whenever `channel_` changes, so that an earlier channel's handlers do nothing.
  std::uint64_t channel_generation_ = 0;
  std::string primary_address_;
  TimePoint last_message_time_;
  std::atomic<bool> has_reached_primary_ = false;
  /// What the reports on `channel_` add up to.
  std::shared_ptr<const FillProgress> reported_progress_;
};

}  // namespace fenceline
