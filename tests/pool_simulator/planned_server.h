#pragma once

#include <set>

#include "cache/announcement.h"
#include "pool_simulator/server.h"
#include "residency/plan_publisher.h"
#include "residency/plan_subscriber.h"
#include "residency/residency_planner.h"
#include "residency/staged_inventory.h"

namespace fenceline::pool_simulator {

inline constexpr std::size_t kTableCount = 36;
inline constexpr std::uint32_t kBlocksPerTable = 3;
inline constexpr std::size_t kMaxServerCount = 20;
inline constexpr std::size_t kZoneCount = 3;
inline constexpr Duration kGracePeriod = 6s;

/// The blocks of a table with an even index never change.
inline bool is_stable_block(std::uint32_t block) {
  return block < kTableCount * kBlocksPerTable && block / kBlocksPerTable % 2 == 0;
}

/// What outlives a server's process. Each table is one key range of one partition.
struct Database {
  Database();

  /// By table: the index of the first of its consecutive blocks.
  std::vector<std::uint32_t> first_blocks;
  /// By server index.
  std::map<std::size_t, std::set<std::uint32_t>> disks;
  /// The primary's latest plan, which a standby inherits.
  std::shared_ptr<const ResidencyPlan> plan = std::make_shared<ResidencyPlan>();
  /// While set, the primary publishes this instead.
  std::shared_ptr<const ResidencyPlan> wrong_plan;
  /// Whether a lookup may read a stable block from the store, and wait for that.
  bool allows_misses = true;
};

/// A Server that also runs the residency plan. Production code: the planner, the handover of
/// ranges, the plan's publisher and subscriber, the inventory of staged objects, and the routing of
/// lookups. Modelled: the loop of PlanController, the filler, the staged loader and the disk.
class PlannedServer {
 public:
  PlannedServer(Environment& environment, Network& network, Database& database, std::size_t index);

  Server& get_server() { return server_; }
  std::size_t get_index() const { return server_.get_index(); }
  MemberId get_id() const { return id_; }
  CachePool& get_pool() { return server_.get_cache().get_pool(); }
  /// The lookups that peers have sent.
  std::uint64_t get_request_count() const { return request_count_; }

  /// Without a `table`, reads an unplanned block. Checks the answer and its duration.
  void start_lookup(std::optional<std::size_t> table, std::uint32_t block);
  void handle_announcement(const Announcement& announcement);
  /// The lookups of a faulty server are checked only for their bytes.
  bool is_faulty() const { return is_faulty_; }
  void set_faulty(bool is_faulty) { is_faulty_ = is_faulty; }
  void set_disk_delay(Duration delay) { disk_delay_ = delay; }
  /// On the primary.
  void request_drain(MemberId member) { publisher_.request_drain(member); }

 private:
  Task<> run_planning();
  ChannelHandlers accept_follower(const std::shared_ptr<Channel>& channel);

  Task<> run_fill();
  std::shared_ptr<const FillProgress> compute_progress();
  Task<> copy_block(std::uint32_t block, MemberIds sources);
  Task<> stage_object(ObjectReference object);
  /// Returns nothing unless `member` has the block on its disk.
  Task<std::optional<SharedBytes>> read_from_disk_of(MemberId member, std::uint32_t block,
                                                     RequestClass request_class);

  Task<> check_lookup(std::optional<std::size_t> table, std::uint32_t block);
  Placement make_placement(std::size_t table, std::size_t copy_count);
  Task<Result<SharedBytes>> answer_fragment(std::string body, RequestOptions options);
  Task<Result<SharedBytes>> evaluate_lookup(std::size_t table, std::uint32_t block,
                                            RequestOptions options);
  Task<Result<SharedBytes>> answer_extent(std::string body, RequestOptions options);
  Task<Result<SharedBytes>> answer_disk_read(std::string body, RequestOptions options);
  /// Reads this server's disk, and then that of the block's provisional owner.
  Task<std::optional<SharedBytes>> read_resident_block(std::uint32_t block);

  Environment& environment_;
  Database& database_;
  Server server_;
  const MemberId id_;
  std::set<std::uint32_t>& disk_;
  bool is_faulty_ = false;
  Duration disk_delay_{};
  StagedInventory staged_objects_;
  std::set<std::uint32_t> staged_blocks_;
  PlanPublisher publisher_;
  std::optional<PlanSubscriber> subscriber_;
  std::uint64_t request_count_ = 0;
};

}  // namespace fenceline::pool_simulator
