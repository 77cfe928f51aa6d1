#include "pool_simulator/planned_server.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "cache/extent_request.h"
#include "cache/peer_server.h"
#include "residency/fill_source.h"
#include "residency/range_handover.h"

namespace fenceline::pool_simulator {
namespace {

constexpr std::uint64_t kTableSize = 400'000;
constexpr std::uint64_t kDiskSize = 64 << 20;
constexpr Duration kPlanInterval = 500ms;
constexpr Duration kMemberDiscoveryTime = 6s;
/// A replica copies one block in each interval.
constexpr Duration kFillInterval = 50ms;
/// It evicts a block that was unplanned for this long, as FillScheduler does on a full disk.
constexpr Duration kEvictionDelay = 2s;
/// The longest hedge delay and a round trip, which is less than the timeout of a probe.
constexpr Duration kMaxResidentLookupTime = 75ms;
/// The detection of a stalled store, and a read of the store by another server.
constexpr Duration kMaxMissTime = 1s;

Extent get_extent(std::uint32_t block) { return make_block(block).reference.get_extent(); }

/// Returns the ranges of `table` that `member` owns or will own: at most one.
AssignedRanges list_ranges(const ResidencyPlan& plan, std::size_t table, MemberId member) {
  return list_assigned_ranges(*plan.get_table_plan(TableId{table}), {}, member);
}

std::vector<std::size_t> list_owner_indexes(const ResidencyPlan& plan, std::size_t table) {
  const MemberIds owners = plan.get_table_plan(TableId{table})->ranges[0].owners;
  const auto is_owner = [&](std::size_t index) {
    return std::ranges::contains(owners, compute_member_id(make_address(index)));
  };
  return std::views::iota(0UZ, kMaxServerCount) | std::views::filter(is_owner) |
         std::ranges::to<std::vector>();
}

auto list_blocks(const Database& database, std::size_t table) {
  const std::uint32_t first_block = database.first_blocks[table];
  return std::views::iota(first_block, first_block + kBlocksPerTable);
}

}  // namespace

Database::Database() {
  for (std::uint32_t table = 0; table < kTableCount; ++table)
    first_blocks.push_back(table * kBlocksPerTable);
}

PlannedServer::PlannedServer(Environment& environment, Network& network, Database& database,
                             std::size_t index)
    : environment_(environment),
      database_(database),
      server_(environment, network, index, std::to_string(index % kZoneCount)),
      id_(compute_member_id(make_address(index))),
      disk_(database.disks[index]),
      staged_objects_(id_, {.capacity = kDiskSize, .max_object_count = 1000}) {
  if (index == 0) {
    server_.get_host().add_service(PeerService::kResidencyPlan,
                                   std::bind_front(&PlannedServer::accept_follower, this));
    spawn_task(server_.get_executor(), run_planning());
    return;
  }
  serve_peers(
      server_.get_host(),
      {{PeerRequestKind::kFragment, std::bind_front(&PlannedServer::answer_fragment, this)},
       {PeerRequestKind::kExtent, std::bind_front(&PlannedServer::answer_extent, this)},
       {PeerRequestKind::kResidentRange, std::bind_front(&PlannedServer::answer_disk_read, this)}},
      get_pool());
  subscriber_.emplace(server_.get_executor(),
                      PlanSubscriberServices{server_.get_host(), server_.get_cache(),
                                             [] { return format_as(make_address(0)); },
                                             [this] { return compute_progress(); }, [] {}},
                      PoolMember{make_address(index), std::to_string(index % kZoneCount)}, true);
  spawn_task(server_.get_executor(), run_fill());
}

Task<> PlannedServer::run_planning() {
  const TimePoint start_time = Clock::now();
  TableLayouts layouts;
  for (std::size_t table = 0; table < kTableCount; ++table)
    layouts[TableId{table}] = std::make_shared<TableLayout>(TableLayout{{"", kTableSize}});
  ResidencyPlanner planner({.grace_period = kGracePeriod});
  planner.restore_plan(extract_target_plan(*database_.plan));
  for (co_await sleep_for(1s);; co_await sleep_for(kPlanInterval)) {
    publisher_.close_silent_followers(Clock::now());
    const MemberStates members = publisher_.list_members();
    if (members.empty()) continue;
    const bool are_members_known = Clock::now() >= start_time + kMemberDiscoveryTime;
    if (auto plan = are_members_known ? extract_target_plan(*database_.plan, &members) : nullptr)
      planner.restore_plan(std::move(plan));
    std::vector<PlannerMember> owners;
    for (const auto& state : members | std::views::values) owners.push_back(state->member);
    const auto target = planner.make_plan(layouts, PopularityModel(), owners, Clock::now()).plan;
    database_.plan = environment_.scenario.defect == Defect::kSkipsHandover
                         ? target
                         : advance_handovers(database_.plan, {*target, members, are_members_known});
    environment_.trace_event("plan: member_count={} moving_range_count={}", members.size(),
                             count_moving_ranges(*database_.plan));
    publisher_.publish_plan(database_.wrong_plan ? database_.wrong_plan : database_.plan);
  }
}

ChannelHandlers PlannedServer::accept_follower(const std::shared_ptr<Channel>& channel) {
  return {[this, channel](std::string_view bytes) {
            proto::ResidencyReport report;
            if (!report.ParseFromString(bytes)) return channel->close();
            publisher_.handle_report(channel, report, Clock::now());
          },
          [this, channel] { publisher_.remove_follower(channel); }};
}

Task<> PlannedServer::run_fill() {
  std::map<std::uint32_t, TimePoint> planned_times;
  for (;; co_await sleep_for(kFillInterval)) {
    const std::shared_ptr<const ResidencyPlan> plan = get_pool().get_plan();
    if (plan->tables.empty()) continue;
    std::optional<Task<>> copy;
    for (std::size_t table = 0; table < kTableCount; ++table) {
      for (const auto& range : list_ranges(*plan, table, id_)) {
        for (const std::uint32_t block : list_blocks(database_, table)) {
          planned_times[block] = Clock::now();
          if (!copy && !disk_.contains(block)) copy = copy_block(block, range->peers);
        }
      }
    }
    std::erase_if(disk_, [&](std::uint32_t block) {
      return Clock::now() >
             planned_times.try_emplace(block, Clock::now()).first->second + kEvictionDelay;
    });
    if (copy) co_await *std::move(copy);
  }
}

std::shared_ptr<const FillProgress> PlannedServer::compute_progress() {
  auto progress = std::make_shared<FillProgress>(kDiskSize);
  for (std::size_t table = 0; table < kTableCount; ++table) {
    for (const auto& range : list_ranges(*get_pool().get_plan(), table, id_)) {
      const auto held_count = std::ranges::count_if(
          list_blocks(database_, table), [&](auto block) { return disk_.contains(block); });
      TableFillProgress& entry =
          progress->tables.emplace_back(TableId{table}, held_count, kBlocksPerTable);
      if (range->incoming_copy_id && entry.held_size == entry.expected_size)
        entry.complete_copy_ids.push_back(*range->incoming_copy_id);
    }
  }
  return progress;
}

Task<> PlannedServer::copy_block(std::uint32_t block, MemberIds sources) {
  std::optional<SharedBytes> bytes;
  for (const MemberId source : sources) {
    if (!bytes) bytes = co_await read_from_disk_of(source, block, RequestClass::kFill);
  }
  if (!bytes) {
    LocalReader& reader = server_.get_cache().get_local_reader();
    const Result<SharedBytes> stored =
        co_await reader.read_uncached(get_extent(block), {RequestClass::kFill});
    if (!stored) co_return;
  }
  ++environment_.statistics[bytes ? "peer_fills" : "store_fills"];
  if (is_stable_block(block)) ++environment_.statistics["stable_fills"];
  disk_.insert(block);
}

void PlannedServer::handle_announcement(const Announcement& announcement) {
  staged_objects_.add_object(announcement, Clock::now());
  for (const StagingLoad& load : staged_objects_.take_actions(Clock::now()).loads)
    spawn_task(server_.get_executor(), stage_object(load.object));
}

Task<> PlannedServer::stage_object(ObjectReference object) {
  LocalReader& reader = server_.get_cache().get_local_reader();
  const Result<SharedBytes> bytes =
      co_await reader.read_uncached(object.get_extent(), {RequestClass::kFill});
  if (bytes) staged_blocks_.insert(object.id.counter);
  staged_objects_.finish_load(object.id, bytes.has_value());
}

Task<std::optional<SharedBytes>> PlannedServer::read_from_disk_of(MemberId member,
                                                                  std::uint32_t block,
                                                                  RequestClass request_class) {
  PeerRequest request{PeerRequestKind::kResidentRange, {request_class}, std::to_string(block)};
  const PeerReply reply = co_await get_pool().ask_member(member, std::move(request));
  if (!reply || !*reply || !verify_extent(get_extent(block), reply->value().get_view()))
    co_return std::nullopt;
  co_return **reply;
}

void PlannedServer::start_lookup(std::optional<std::size_t> table, std::uint32_t block) {
  spawn_task(server_.get_executor(), check_lookup(table, block));
}

Task<> PlannedServer::check_lookup(std::optional<std::size_t> table, std::uint32_t block) {
  const TimePoint start_time = Clock::now();
  const bool allowed_misses = database_.allows_misses;
  const RequestOptions options{RequestClass::kLookup};
  PeerReply reply;
  if (table) {
    PeerRequest request{PeerRequestKind::kFragment, options, fmt::format("{} {}", *table, block)};
    reply = co_await get_pool().ask_owner(make_placement(*table, 2), std::move(request));
    if (!reply) reply = co_await evaluate_lookup(*table, block, options);
  } else {
    const Extent extent = get_extent(block);
    reply =
        co_await server_.get_cache().read_extent(extent, get_default_placement(extent), options);
  }
  const Duration duration = Clock::now() - start_time;
  const std::string description =
      fmt::format("server={} block={} duration_ms={}", get_index(), block, duration / 1ms);
  ++environment_.statistics["planned_lookups"];
  if (*reply && **reply != make_block(block).bytes)
    environment_.report_violation("wrong bytes: " + description);
  if (allowed_misses || database_.allows_misses || is_faulty_) co_return;
  if (!*reply)
    environment_.report_violation(
        fmt::format("refused: {}: {}", description, reply->error().message));
  if (duration > (is_stable_block(block) ? kMaxResidentLookupTime : kMaxMissTime))
    environment_.report_violation("slow lookup: " + description);
}

Placement PlannedServer::make_placement(std::size_t table, std::size_t copy_count) {
  return get_pool()
      .get_plan()
      ->get_table_plan(TableId{table})
      ->make_placement(TableId{table}, 0, copy_count);
}

Task<Result<SharedBytes>> PlannedServer::answer_fragment(std::string body, RequestOptions options) {
  ++request_count_;
  const auto block = static_cast<std::uint32_t>(std::stoul(body.substr(body.find(' '))));
  co_return co_await evaluate_lookup(std::stoul(body), block, options);
}

Task<Result<SharedBytes>> PlannedServer::evaluate_lookup(std::size_t table, std::uint32_t block,
                                                         RequestOptions options) {
  if (std::optional<SharedBytes> bytes = co_await read_resident_block(block)) co_return *bytes;
  co_return co_await server_.get_cache().read_extent(get_extent(block), make_placement(table, 1),
                                                     options);
}

Task<Result<SharedBytes>> PlannedServer::answer_extent(std::string body, RequestOptions options) {
  CO_ASSIGN_OR_RETURN(const Extent extent, decode_extent_request(body));
  if (std::optional<SharedBytes> bytes = co_await read_resident_block(extent.object.counter))
    co_return *bytes;
  co_return co_await server_.get_cache().answer_extent_request(std::move(body), options);
}

Task<Result<SharedBytes>> PlannedServer::answer_disk_read(std::string body, RequestOptions) {
  const auto block = static_cast<std::uint32_t>(std::stoul(body));
  if (!disk_.contains(block) && !staged_blocks_.contains(block)) co_return SharedBytes();
  if (disk_delay_ > Duration()) co_await sleep_for(disk_delay_);
  co_return make_block(block).bytes;
}

Task<std::optional<SharedBytes>> PlannedServer::read_resident_block(std::uint32_t block) {
  const RequestOptions options{RequestClass::kLookup};
  const Result<SharedBytes> local = co_await answer_disk_read(std::to_string(block), options);
  if (local->size() > 0) co_return *local;
  if (is_stable_block(block) && !database_.allows_misses && !is_faulty_)
    environment_.report_violation(
        fmt::format("miss: server={} block={} owners={}", get_index(), block,
                    list_owner_indexes(*get_pool().get_plan(), block / kBlocksPerTable)));
  for (const MemberId owner : staged_objects_.find_owners(get_extent(block).object)) {
    std::optional<SharedBytes> bytes =
        co_await read_from_disk_of(owner, block, options.request_class);
    ++environment_.statistics[bytes ? "staged_reads" : "staged_misses"];
    if (bytes) co_return bytes;
  }
  co_return std::nullopt;
}

}  // namespace fenceline::pool_simulator
