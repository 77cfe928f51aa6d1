#include "residency/plan_controller.h"

#include <bit>
#include <boost/asio/post.hpp>
#include <ranges>

#include "common/concurrency.h"
#include "common/metrics.h"
#include "log/history_format.pb.h"
#include "residency/column_sampling.h"
#include "residency/key_sampling.h"
#include "residency/omitted_indexes.h"
#include "residency/range_handover.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 500ms;
/// The first plan waits this long, so that it covers the replicas that connect together.
constexpr Duration kFirstPlanDelay = 1s;
/// If more than one planned table and more than this share of them cannot be read, as in an outage
/// of the store, the first plan waits for `kLayoutTimeout`: the rest would be ranked by itself.
constexpr double kMaxUnreadableShare = 1.0 / 16;
constexpr Duration kLayoutTimeout = 60s;
/// Within this time after a takeover, every running replica has reported to the new primary, and
/// has received its list of members.
constexpr Duration kMemberDiscoveryTime = 6s;
/// Between plans if only the reads have changed, and if nothing has: grace periods still expire.
constexpr Duration kTrafficPlanInterval = 2s;
constexpr Duration kIdlePlanInterval = 30s;
/// Planning takes at most this fraction of the thread's time.
constexpr int kPlanningTimeDivisor = 4;
/// Within this many ticks, a replica has applied a plan or a commit, and has reported the result.
constexpr std::size_t kReportDelayTickCount = 4;
/// A primary without a plan waits this many ticks for a replica that has one, if the refill may be
/// paused.
constexpr std::size_t kPauseDiscoveryTickCount = 4;
constexpr std::size_t kMaxConcurrentSampleRequests = 8;
/// More requests would delay the next update of the layouts. The planner repeats the others.
constexpr std::size_t kMaxSampleRequestCount = 128;
constexpr Duration kSaveTimeout = 30s;

void record_moving_ranges(std::size_t count) {
  static auto& gauge =
      get_gauge("fenceline_plan_moving_ranges", "Ranges whose next owners are still copying them");
  gauge.Set(static_cast<double>(count));
}

std::vector<PlannerMember> list_planner_members(const MemberStates& states,
                                                std::span<const TableId> unreadable_tables) {
  std::vector<PlannerMember> members;
  for (const auto& state : states | std::views::values) {
    PlannerMember& member = members.emplace_back(state->member);
    for (const TableId id : unreadable_tables) {
      if (const auto progress = state->tables.find(id); progress != state->tables.end())
        member.retained_bytes += progress->second->expected_size;
    }
  }
  return members;
}

void record_omitted_indexes(const ResidencyPlan& plan) {
  static auto& gauge = get_gauge("fenceline_plan_omitted_indexes",
                                 "Indexes that are read too rarely to be resident");
  int count = 0;
  for (const auto& table : plan.tables | std::views::values)
    count += std::popcount(get_omitted_indexes(*table));
  gauge.Set(count);
}

}  // namespace

PlanController::PlanController(Executor executor, PlanControllerServices services,
                               IncarnationId incarnation, const PlannerOptions& options)
    : executor_(std::move(executor)),
      services_(std::move(services)),
      options_(options),
      store_(services_.reader, services_.writer, incarnation),
      layout_tracker_(services_.catalog, services_.cache) {
  spawn_task(executor_, run_planning());
  spawn_task(executor_, run_table_reads());
  spawn_task(executor_, run_saves());
}

ChannelHandlers PlanController::accept_follower(const std::shared_ptr<Channel>& channel) {
  const auto on_message = [this, channel](std::string_view bytes) {
    proto::ResidencyReport report;
    if (!services_.is_primary() || !report.ParseFromString(bytes)) return channel->close();
    publisher_.handle_report(channel, report, Clock::now());
  };
  return {on_message, [this, channel] { publisher_.remove_follower(channel); }};
}

std::shared_ptr<const PoolState> PlanController::get_pool_state() const {
  if (!services_.is_primary()) return nullptr;
  const std::scoped_lock lock(mutex_);
  return state_;
}

void PlanController::request_drain(MemberId member) {
  asio::post(executor_, [this, member] { publisher_.request_drain(member); });
}

void PlanController::cancel_drain(MemberId member) {
  asio::post(executor_, [this, member] { publisher_.cancel_drain(member); });
}

void PlanController::set_refill(bool is_enabled) {
  asio::post(executor_, [this, is_enabled] {
    if (term_) term_->is_refill_paused = !is_enabled;
  });
}

Task<> PlanController::run_planning() {
  std::size_t discovery_tick_count = 0;
  for (;; co_await sleep_for(kTickInterval)) {
    if (!services_.is_primary()) {
      if (term_) record_moving_ranges(0);
      term_.reset();
      publisher_.close_all();
      recent_inputs_.clear();
      discovery_tick_count = 0;
    }
    const TimePoint listing_time = Clock::now();
    publisher_.close_silent_followers(listing_time);
    MemberStates members = publisher_.list_members();
    if (!term_ && !members.empty()) {
      const bool is_pause_known = !services_.has_reached_predecessor() ||
                                  !services_.cache.get_pool().get_plan()->tables.empty() ||
                                  publisher_.is_refill_paused().has_value();
      if (!is_pause_known) ++discovery_tick_count;
      if (is_pause_known || discovery_tick_count > kPauseDiscoveryTickCount) co_await start_term();
    }
    if (term_) {
      update_plan(members);
      update_handovers(members);
    } else {
      publisher_.take_read_counts();
    }
    publish_state(std::move(members), listing_time);
  }
}

Task<> PlanController::start_term() {
  // The plan that a standby has received is at least as recent as the saved one.
  std::shared_ptr<const ResidencyPlan> plan = services_.cache.get_pool().get_plan();
  if (plan->tables.empty()) {
    // The saved plan omits the pause, which ends when all candidates are down.
    const bool is_refill_paused = publisher_.is_refill_paused().value_or(false);
    plan = co_await store_.load_plan();
    if (is_refill_paused && services_.has_reached_predecessor())
      plan = std::make_shared<const ResidencyPlan>(plan->tables, is_refill_paused);
  }
  term_.emplace().plan = plan;
  term_->planner = ResidencyPlanner(options_);
  layout_tracker_.require_update();
  if (!plan->tables.empty()) term_->discovery_end_time = make_deadline(kMemberDiscoveryTime);
  term_->is_refill_paused = plan->is_refill_paused;
  term_->planner.restore_plan(extract_target_plan(*plan));
  // Replicas that have outlived the plan keep theirs until there is a new one.
  if (!plan->tables.empty()) install_plan(std::move(plan));
}

std::optional<std::vector<TableId>> PlanController::find_unreadable_tables() const {
  if (!layout_tracker_.is_current()) return std::nullopt;
  std::vector<TableId> tables;
  for (const TableId id : layout_tracker_.get_unreadable_tables()) {
    if (term_->plan->tables.contains(id)) tables.push_back(id);
  }
  const double max_count = kMaxUnreadableShare * static_cast<double>(term_->plan->tables.size());
  if (static_cast<double>(tables.size()) > std::max(max_count, 1.0) &&
      Clock::now() < term_->start_time + kLayoutTimeout)
    return std::nullopt;
  return tables;
}

void PlanController::update_plan(const MemberStates& members) {
  static auto& duration_gauge =
      get_gauge("fenceline_plan_duration_seconds", "Time that the last residency plan took");
  static auto& replicated_gauge = get_gauge("fenceline_plan_replicated_read_fraction",
                                            "Share of the reads whose data has two planned copies");
  Term& term = *term_;
  const TimePoint now = Clock::now();
  const std::optional<std::vector<TableId>> unreadable_tables = find_unreadable_tables();
  if (!unreadable_tables || now < term.start_time + kFirstPlanDelay) return;
  const std::shared_ptr<const TableLayouts>& layouts = layout_tracker_.get_layouts();
  // A table that has become readable has no read counts, and would lose its copies.
  if (!term.unseeded_tables || std::ranges::any_of(*term.unseeded_tables, [&](TableId id) {
        return layouts->contains(id);
      })) {
    term.popularity.seed_from_plan(*layouts, *term.plan);
    term.unseeded_tables = unreadable_tables;
  }
  const std::vector<PartitionReadCount> counts = publisher_.take_read_counts();
  term.popularity.record_reads(*layouts, counts, now);
  term.has_new_reads |= !counts.empty();

  std::vector<PlannerMember> owners = list_planner_members(members, *unreadable_tables);
  Duration interval = term.has_new_reads ? kTrafficPlanInterval : kIdlePlanInterval;
  if (layouts != term.planned_layouts || owners != term.planned_members || term.has_new_samples) {
    interval = {};
  }
  if (term.planned_layouts &&
      now < term.planning_time + std::max(interval, term.planning_duration * kPlanningTimeDivisor))
    return;

  if (now >= term.discovery_end_time) {
    if (auto plan = extract_target_plan(*term.plan, &members))
      term.planner.restore_plan(std::move(plan));
  }
  PlanningResult result =
      term.planner.make_plan(*layouts, term.popularity, owners, now, *unreadable_tables);
  term.target_plan = std::move(result.plan);
  term.key_sample_requests = std::move(result.key_sample_requests);
  term.column_size_requests = std::move(result.column_size_requests);
  term.planned_layouts = layouts;
  term.planned_members = std::move(owners);
  term.has_new_reads = term.has_new_samples = false;
  term.planning_time = now;
  term.planning_duration = Clock::now() - now;
  duration_gauge.Set(std::chrono::duration<double>(term.planning_duration).count());
  replicated_gauge.Set(term.planner.get_forecast().replicated_shares.front());
}

void PlanController::update_handovers(const MemberStates& members) {
  const Term& term = *term_;
  if (!term.target_plan) return;
  const bool are_members_known = Clock::now() >= term.discovery_end_time;
  std::shared_ptr<const ResidencyPlan> plan = advance_handovers(
      term.plan, {*term.target_plan, members, are_members_known, term.is_refill_paused});
  record_moving_ranges(count_moving_ranges(*plan));
  if (plan != term.plan) install_plan(std::move(plan));
}

void PlanController::install_plan(std::shared_ptr<const ResidencyPlan> plan) {
  term_->plan = plan;
  record_omitted_indexes(*plan);
  services_.cache.get_pool().set_plan(plan);
  publisher_.publish_plan(std::move(plan));
}

void PlanController::publish_state(MemberStates members, TimePoint listing_time) {
  auto state =
      std::make_shared<PoolState>(services_.cache.get_pool().get_plan(), std::move(members));
  state->listing_time = listing_time;
  recent_inputs_.emplace_back(state->plan, layout_tracker_.get_layouts());
  if (recent_inputs_.size() > kReportDelayTickCount + 1) recent_inputs_.pop_front();
  std::tie(state->reported_plan, state->reported_layouts) = recent_inputs_.front();
  TableRequestCounts request_counts = publisher_.take_request_counts();
  if (term_) {
    for (const auto& [table, count] : services_.cache.get_local_reader().take_request_counts())
      request_counts[table] += count;
    // Only this thread changes `state_`.
    term_->request_rates.add_counts(
        request_counts,
        listing_time - std::min(std::max(state_->listing_time, term_->start_time), listing_time));
    state->sizing = term_->request_rates.estimate_sizing(term_->planner.get_forecast());
  }
  const std::scoped_lock lock(mutex_);
  state_ = std::move(state);
}

Task<> PlanController::run_table_reads() {
  for (;; co_await sleep_for(kTickInterval)) {
    const bool is_standby_of_pool =
        !services_.is_primary() && !services_.cache.get_pool().get_plan()->tables.empty();
    if (term_ || is_standby_of_pool) co_await layout_tracker_.update_layouts();
    if (term_ && term_->target_plan) co_await remove_erased_split_keys();
    if (!term_ && services_.is_primary()) {
      const std::uint64_t purge_count = services_.catalog.get_history()->index->purge_count();
      if (purge_count == saved_purge_count_) continue;
      const bool is_erased = co_await erase_saved_split_keys();
      if (is_erased) saved_purge_count_ = purge_count;
    }
    if (!term_) continue;
    std::vector<KeySampleRequest> requests = std::exchange(term_->key_sample_requests, {});
    std::ignore = co_await run_concurrently(
        std::min(requests.size(), kMaxSampleRequestCount), kMaxConcurrentSampleRequests,
        [&](std::size_t index) { return answer_sample_request(std::move(requests[index])); });
    if (!term_) continue;
    const std::vector<TableId> tables = std::exchange(term_->column_size_requests, {});
    std::ignore = co_await run_concurrently(
        std::min(tables.size(), kMaxSampleRequestCount), kMaxConcurrentSampleRequests,
        [&](std::size_t index) { return answer_column_size_request(tables[index]); });
  }
}

std::optional<ObjectReference> PlanController::find_table_version(TableId id) const {
  const std::shared_ptr<const CatalogSnapshot> snapshot = services_.catalog.get_snapshot();
  const TableEntry* entry = snapshot->find_table(id);
  return entry != nullptr ? std::optional(entry->version) : std::nullopt;
}

Task<> PlanController::remove_erased_split_keys() {
  std::deque<TableId>& unchecked = term_->unchecked_tables;
  const std::uint64_t purge_count = services_.catalog.get_history()->index->purge_count();
  if (std::exchange(term_->purge_count, purge_count) != purge_count) {
    term_->planner.discard_key_samples();
    for (const auto& [id, table] : term_->target_plan->tables) {
      if (table->ranges.size() > 1 && !std::ranges::contains(unchecked, id))
        unchecked.push_back(id);
    }
  }
  // A few tables in each round, so that the layouts stay current.
  std::vector<TableId> tables;
  for (; !unchecked.empty() && tables.size() < kMaxConcurrentSampleRequests; unchecked.pop_front())
    tables.push_back(unchecked.front());
  std::ignore =
      co_await run_concurrently(tables.size(), kMaxConcurrentSampleRequests,
                                [&](std::size_t index) { return check_split_keys(tables[index]); });
}

Task<bool> PlanController::erase_saved_split_keys() {
  const std::shared_ptr<const ResidencyPlan> saved_plan = co_await store_.load_plan();
  if (!store_.is_object_known()) co_return false;
  const auto plan = std::make_shared<ResidencyPlan>(*saved_plan);
  for (const auto& [id, saved_table] : saved_plan->tables) {
    if (term_) co_return false;
    const std::optional<ObjectReference> version = find_table_version(id);
    if (!version) plan->tables.erase(id);
    if (!version || saved_table->ranges.size() == 1) continue;
    auto keys = saved_table->ranges | std::views::drop(1) |
                std::views::transform(&OwnedRange::lower_key) | std::ranges::to<std::vector>();
    const auto unused_keys =
        co_await find_unused_prefixes(services_.cache, *version, std::move(keys));
    if (!unused_keys) co_return false;
    if (!unused_keys->empty()) plan->tables[id] = remove_ranges(*saved_table, *unused_keys);
  }
  if (term_) co_return false;
  if (plan->tables == saved_plan->tables && store_.is_saved(saved_plan)) co_return true;
  co_await store_.save_plan(plan, services_.is_primary, make_deadline(kSaveTimeout));
  co_return store_.is_saved(plan);
}

Task<Status> PlanController::check_split_keys(TableId id) {
  const std::optional<ObjectReference> version = find_table_version(id);
  if (!term_) co_return Status();
  Result<std::vector<EncodedKey>> keys = term_->planner.list_split_keys(id);
  if (version) keys = co_await find_unused_prefixes(services_.cache, *version, *keys);
  if (!term_) co_return Status();
  if (!keys) {
    term_->unchecked_tables.push_back(id);
  } else if (!keys->empty()) {
    term_->planner.remove_split_keys(id, *std::move(keys));
    term_->has_new_samples = true;
  }
  co_return Status();
}

/// Ignores a failed read: the next plan repeats the request.
Task<Status> PlanController::answer_column_size_request(TableId id) {
  const std::optional<ObjectReference> version = find_table_version(id);
  if (!version) co_return Status();
  auto sizes = co_await measure_column_sizes(services_.cache, *version);
  if (!sizes || !term_) co_return Status();
  term_->planner.set_column_sizes(id, *std::move(sizes));
  std::erase(term_->column_size_requests, id);
  term_->has_new_samples = true;
  co_return Status();
}

/// Ignores a failed read: the next plan repeats the request.
Task<Status> PlanController::answer_sample_request(KeySampleRequest request) {
  const TableId id = request.table;
  const std::optional<ObjectReference> version = find_table_version(id);
  if (!version) co_return Status();
  auto samples = co_await read_key_samples(services_.cache, *version, std::move(request));
  if (!samples || !term_) co_return Status();
  term_->planner.set_key_samples(id, *std::move(samples));
  std::erase_if(term_->key_sample_requests, [&](const auto& other) { return other.table == id; });
  term_->has_new_samples = true;
  co_return Status();
}

Task<> PlanController::run_saves() {
  for (;; co_await sleep_for(kTickInterval)) {
    if (term_ && store_.is_save_due(term_->plan, Clock::now()))
      co_await save_plan(make_deadline(kSaveTimeout));
  }
}

Task<> PlanController::save_plan(Deadline deadline) {
  if (term_ && services_.is_primary())
    co_await store_.save_plan(term_->plan, services_.is_primary, deadline);
}

}  // namespace fenceline
