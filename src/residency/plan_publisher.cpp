#include "residency/plan_publisher.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "residency/plan_encoding.h"

namespace fenceline {
namespace {

constexpr Duration kFollowerTimeout = std::chrono::seconds(15);
/// A ReadSampler under high load takes about this many samples between two reports.
constexpr double kMaxReportedSampleCount = 2 * ReadSampler::kSamplesPerRate;

TableFillProgress decode_table_progress(const proto::TableFillProgress& message) {
  TableFillProgress table{TableId{message.table_id()}, message.held_size(),
                          message.expected_size()};
  for (const auto& partition : message.incomplete_partitions()) {
    table.incomplete_partitions.emplace_back(partition.lower_bound(), partition.held_size(),
                                             partition.expected_size());
  }
  table.complete_copy_ids.assign(message.complete_copy_ids().begin(),
                                 message.complete_copy_ids().end());
  return table;
}

std::shared_ptr<const MemberState> apply_report(MemberState state,
                                                const proto::ResidencyReport& report,
                                                bool is_draining) {
  state.member = {MemberId{report.member_id()}, report.zone(), report.capacity(), is_draining};
  state.can_fill = report.can_fill();
  for (const std::uint64_t id : report.removed_table_ids()) state.tables.erase(TableId{id});
  for (const proto::TableFillProgress& table : report.changed_tables()) {
    state.tables[TableId{table.table_id()}] =
        std::make_shared<const TableFillProgress>(decode_table_progress(table));
  }
  return std::make_shared<const MemberState>(std::move(state));
}

}  // namespace

void PlanPublisher::handle_report(const std::shared_ptr<Channel>& channel,
                                  const proto::ResidencyReport& report, TimePoint now) {
  const auto [entry, is_new] = followers_.try_emplace(channel);
  Follower& follower = entry->second;
  const bool is_draining = report.is_draining() && !follower.is_drain_cancelled;
  if (is_new || !report.changed_tables().empty() || !report.removed_table_ids().empty() ||
      report.capacity() != follower.state->member.capacity_bytes ||
      is_draining != follower.state->member.is_draining) {
    follower.state = apply_report(is_new ? MemberState() : *follower.state, report, is_draining);
  }
  follower.is_replica = report.is_replica();
  follower.has_plan = report.has_is_refill_paused();
  follower.is_refill_paused = report.is_refill_paused();
  follower.report_time = now;
  add_reads(report);
  for (const auto& [id, count] : report.request_counts()) request_counts_[TableId{id}] += count;
  if (is_new && plan_) return send_complete_plan(*channel);
  channel->send_message("");
}

void PlanPublisher::add_reads(const proto::ResidencyReport& report) {
  double total = 0;
  for (const proto::TableReads& table : report.reads()) {
    for (const auto& partition : table.partitions()) {
      if (!std::isfinite(partition.read_count()) || partition.read_count() <= 0) continue;
      read_counts_[TableId{table.table_id()}][{partition.lower_bound(), partition.columns()}] +=
          partition.read_count();
      total += partition.read_count();
    }
  }
  total_read_count_ += total;
  sample_count_ += std::min(total, kMaxReportedSampleCount);
}

void PlanPublisher::close_silent_followers(TimePoint now) {
  std::erase_if(followers_, [&](const auto& entry) {
    const bool is_silent = now > entry.second.report_time + kFollowerTimeout;
    if (is_silent) entry.first->close();
    return is_silent;
  });
}

void PlanPublisher::close_all() {
  for (const auto& channel : followers_ | std::views::keys) channel->close();
  *this = {};
}

void PlanPublisher::publish_plan(std::shared_ptr<const ResidencyPlan> plan) {
  if (plan == plan_) return;
  const SharedBytes update(encode_plan_update(*plan, plan_.get()).SerializeAsString());
  complete_update_ = plan_ ? SharedBytes() : update;
  plan_ = std::move(plan);
  for (const auto& channel : followers_ | std::views::keys) channel->send_shared_message(update);
}

void PlanPublisher::request_drain(MemberId member) {
  const auto can_take_over = [&](const auto& entry) {
    const Follower& follower = entry.second;
    return follower.is_replica && !follower.is_drain_requested &&
           !follower.state->member.is_draining && follower.state->member.id != member;
  };
  if (std::ranges::none_of(followers_, can_take_over)) return;
  proto::PlanUpdate update;
  update.set_requests_drain(true);
  for (auto& [channel, follower] : followers_) {
    if (follower.state->member.id != member) continue;
    follower.is_drain_requested = true;
    follower.is_drain_cancelled = false;
    channel->send_message(update.SerializeAsString());
  }
}

void PlanPublisher::cancel_drain(MemberId member) {
  proto::PlanUpdate update;
  update.set_requests_drain(true);
  update.set_cancels_drain(true);
  for (auto& [channel, follower] : followers_) {
    if (follower.state->member.id != member) continue;
    follower.is_drain_requested = false;
    follower.is_drain_cancelled = true;
    const auto state = std::make_shared<MemberState>(*follower.state);
    state->member.is_draining = false;
    follower.state = state;
    channel->send_message(update.SerializeAsString());
  }
}

void PlanPublisher::send_complete_plan(Channel& channel) {
  if (complete_update_.size() == 0)
    complete_update_ = SharedBytes(encode_plan_update(*plan_, nullptr).SerializeAsString());
  channel.send_shared_message(complete_update_);
}

MemberStates PlanPublisher::list_members() const {
  // A replica that has reconnected has two channels until the earlier one times out.
  std::map<MemberId, const Follower*> replicas;
  for (const Follower& follower : followers_ | std::views::values) {
    if (!follower.is_replica) continue;
    const Follower*& latest = replicas[follower.state->member.id];
    if (latest == nullptr || latest->report_time < follower.report_time) latest = &follower;
  }
  MemberStates members;
  for (const auto& [id, follower] : replicas) members.emplace(id, follower->state);
  return members;
}

std::optional<bool> PlanPublisher::is_refill_paused() const {
  std::optional<bool> is_paused;
  for (const Follower& follower : followers_ | std::views::values) {
    if (follower.is_replica && follower.has_plan)
      is_paused = is_paused.value_or(true) && follower.is_refill_paused;
  }
  return is_paused;
}

std::vector<PartitionReadCount> PlanPublisher::take_read_counts() {
  std::vector<PartitionReadCount> counts;
  for (const auto& [table, partitions] : std::exchange(read_counts_, {})) {
    for (const auto& [key, read_count] : partitions) {
      double whole_count = 0;
      sample_remainder_ = std::modf(
          sample_remainder_ + read_count * (sample_count_ / total_read_count_), &whole_count);
      if (whole_count > 0)
        counts.push_back({table, key.first, static_cast<std::uint64_t>(whole_count), key.second});
    }
  }
  total_read_count_ = sample_count_ = 0;
  return counts;
}

}  // namespace fenceline
