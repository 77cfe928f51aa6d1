#include "residency/plan_subscriber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/metrics.h"
#include "residency/plan_encoding.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportInterval = 1s;
/// Shorter, so that a replica joins soon after its start.
constexpr Duration kAddressPollInterval = 100ms;
/// The primary answers each report, but on the low-priority thread that also plans.
constexpr Duration kChannelTimeout = 15s;

const TableFillProgress* find_table_progress(const FillProgress& progress, TableId id) {
  const auto table = std::ranges::lower_bound(progress.tables, id, {}, &TableFillProgress::table);
  return table != progress.tables.end() && table->table == id ? &*table : nullptr;
}

void encode_progress_changes(const FillProgress& progress, const FillProgress& base,
                             proto::ResidencyReport& report) {
  for (const TableFillProgress& table : base.tables) {
    if (find_table_progress(progress, table.table) == nullptr)
      report.add_removed_table_ids(table.table.value);
  }
  for (const TableFillProgress& table : progress.tables) {
    const TableFillProgress* previous = find_table_progress(base, table.table);
    if (previous != nullptr && *previous == table) continue;
    proto::TableFillProgress& message = *report.add_changed_tables();
    message.set_table_id(table.table.value);
    message.set_held_size(table.held_size);
    message.set_expected_size(table.expected_size);
    message.mutable_complete_copy_ids()->Assign(table.complete_copy_ids.begin(),
                                                table.complete_copy_ids.end());
    for (const PartitionFillProgress& partition : table.incomplete_partitions) {
      auto& encoded = *message.add_incomplete_partitions();
      encoded.set_lower_bound(partition.lower_bound);
      encoded.set_held_size(partition.held_size);
      encoded.set_expected_size(partition.expected_size);
    }
  }
}

}  // namespace

PlanSubscriber::PlanSubscriber(const Executor& executor, PlanSubscriberServices services,
                               PoolMember self, bool is_replica)
    : services_(std::move(services)), self_(std::move(self)), is_replica_(is_replica) {
  spawn_task(executor, run_reports());
}

Task<> PlanSubscriber::run_reports() {
  for (TimePoint report_time;; co_await sleep_for(kAddressPollInterval)) {
    const std::string address = services_.get_primary_address();
    if (address == primary_address_ && Clock::now() < report_time) continue;
    report_time = make_deadline(kReportInterval);
    if (!channel_ || address != primary_address_ ||
        Clock::now() > last_message_time_ + kChannelTimeout) {
      open_channel(address);
    }
    const ReadCounts counts = services_.cache.get_read_sampler().take_counts();
    if (channel_) channel_->send_message(make_report(counts).SerializeAsString());
  }
}

void PlanSubscriber::open_channel(const std::string& address) {
  close_channel();
  primary_address_ = address;
  const Result<NetworkAddress> parsed = parse_network_address(address);
  if (!parsed) return;
  last_message_time_ = Clock::now();
  reported_progress_ = std::make_shared<FillProgress>();
  const auto on_message = [this, generation = channel_generation_](std::string_view bytes) {
    if (generation != channel_generation_) return;
    handle_update(bytes);
    has_reached_primary_ = true;
  };
  const auto on_close = [this, generation = channel_generation_] {
    if (generation == channel_generation_) close_channel();
  };
  channel_ =
      services_.network.connect(*parsed, PeerService::kResidencyPlan, {on_message, on_close});
}

void PlanSubscriber::close_channel() {
  ++channel_generation_;
  if (channel_) std::exchange(channel_, nullptr)->close();
}

void PlanSubscriber::handle_update(std::string_view bytes) {
  static auto& update_count =
      get_counter("fenceline_plan_updates_total", "Residency plans received from the primary");
  last_message_time_ = Clock::now();
  if (bytes.empty()) return;
  CachePool& pool = services_.cache.get_pool();
  proto::PlanUpdate update;
  // The next channel starts with a complete plan.
  if (!update.ParseFromString(bytes)) return close_channel();
  if (update.cancels_drain()) {
    if (std::exchange(is_draining_, false)) spdlog::info("the primary cancelled the drain");
    return;
  }
  if (update.requests_drain()) {
    if (!std::exchange(is_draining_, true))
      spdlog::info("draining: the primary moves this replica's ranges");
    return;
  }
  const auto plan = apply_plan_update(*pool.get_plan(), update);
  if (!plan) {
    spdlog::warn("ignoring a plan from {}: {}", primary_address_, plan.error().message);
    return close_channel();
  }
  pool.set_plan(*plan);
  services_.on_plan_change();
  update_count.Increment();
}

proto::ResidencyReport PlanSubscriber::make_report(const ReadCounts& counts) {
  proto::ResidencyReport report;
  report.set_member_id(compute_member_id(self_.address).value);
  report.set_is_replica(is_replica_);
  report.set_is_draining(is_draining_);
  const std::shared_ptr<const ResidencyPlan> plan = services_.cache.get_pool().get_plan();
  if (plan->is_refill_paused || !plan->tables.empty())
    report.set_is_refill_paused(plan->is_refill_paused);
  report.set_zone(self_.zone);
  for (const auto& [table, partitions] : counts) {
    proto::TableReads& reads = *report.add_reads();
    reads.set_table_id(table.value);
    for (const auto& [key, read_count] : partitions) {
      auto& partition = *reads.add_partitions();
      partition.set_lower_bound(key.first);
      partition.set_columns(key.second);
      partition.set_read_count(static_cast<float>(read_count));
    }
  }
  for (const auto& [table, count] : services_.cache.get_local_reader().take_request_counts())
    (*report.mutable_request_counts())[table.value] = static_cast<std::uint32_t>(count);
  std::shared_ptr<const FillProgress> progress = services_.get_fill_progress();
  report.set_can_fill(progress->can_fill);
  report.set_capacity(progress->capacity);
  if (progress != reported_progress_)
    encode_progress_changes(*progress, *reported_progress_, report);
  reported_progress_ = std::move(progress);
  return report;
}

}  // namespace fenceline
