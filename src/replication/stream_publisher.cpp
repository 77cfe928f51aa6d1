#include "replication/stream_publisher.h"

#include <algorithm>
#include <ranges>

#include "common/compression.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFollowerTimeout = 5s;
constexpr Duration kMembershipDelay = 5s;
constexpr std::size_t kMaxRecentSize = 8 << 20;

}  // namespace

void StreamPublisher::handle_report(const std::shared_ptr<Channel>& channel,
                                    proto::FollowerReport report) {
  if (!followers_.contains(channel)) {
    for (const auto& [index, message] : recent_messages_) {
      if (index >= report.next_slot()) channel->send_shared_message(message);
    }
  }
  reported_usage_.has_refusals |= report.has_refusals();
  reported_usage_.is_throttled |= report.is_throttled();
  reported_usage_.is_congested |= report.is_congested();
  Follower& follower = followers_[channel];
  follower.report = std::move(report);
  follower.report_time = Clock::now();
}

void StreamPublisher::close_all() {
  for (const auto& [channel, follower] : followers_) channel->close();
  *this = {};
}

void StreamPublisher::publish_slot(SlotIndex index, const SharedBytes& slot) {
  proto::StreamMessage message;
  message.set_slot(slot.get_view());
  publish_message(index, message);
}

void StreamPublisher::publish_objects(SlotIndex index, const std::vector<StoredObject>& objects) {
  proto::StreamMessage message;
  std::size_t streamed_size = 0;
  for (const StoredObject& object : objects) {
    if ((streamed_size += object.bytes.size()) > kMaxStreamedSize) break;
    proto::StreamedObject& streamed = *message.add_objects();
    encode_reference(object.reference, *streamed.mutable_reference());
    streamed.set_compressed_content(compress_bytes(object.bytes.get_view()));
  }
  publish_message(index, message);
}

void StreamPublisher::publish_message(SlotIndex index, const proto::StreamMessage& message) {
  const SharedBytes& bytes =
      recent_messages_.emplace_back(index, message.SerializeAsString()).second;
  for (const auto& [channel, follower] : followers_) channel->send_shared_message(bytes);
  for (recent_size_ += bytes.size(); recent_size_ > kMaxRecentSize; recent_messages_.pop_front()) {
    recent_size_ -= recent_messages_.front().second.size();
  }
}

void StreamPublisher::update_membership() {
  std::erase_if(followers_, [](const auto& entry) {
    const bool is_silent = Clock::now() > entry.second.report_time + kFollowerTimeout;
    if (is_silent) entry.first->close();
    return is_silent;
  });
  std::vector<std::string> addresses;
  for (const Follower& follower : followers_ | std::views::values) {
    if (!follower.report.is_candidate()) addresses.push_back(follower.report.peer_address());
  }
  std::ranges::sort(addresses);
  if (addresses == replica_addresses_) return;
  replica_addresses_ = std::move(addresses);
  for (Follower& follower : followers_ | std::views::values) follower.knows_membership = false;
}

StoreQuota StreamPublisher::send_heartbeats(SlotIndex next_slot, RequestLimit& request_limit,
                                            const StoreUsage& own_usage) {
  if (!membership_start_) membership_start_ = make_deadline(next_slot > 1 ? kMembershipDelay : 0s);
  update_membership();
  std::vector<double> demands;
  for (const Follower& follower : followers_ | std::views::values) {
    // Also replaces NaN, which would spread to the quota of every server.
    demands.push_back(follower.report.demand() > 0 ? follower.report.demand() : 0);
  }
  demands.push_back(own_usage.demand);
  StoreUsage usage = std::exchange(reported_usage_, {});
  usage.has_refusals |= own_usage.has_refusals;
  usage.is_throttled |= own_usage.is_throttled;
  usage.is_congested |= own_usage.is_congested;
  const std::vector<StoreQuota> quotas = divide_request_limit(
      request_limit.update_limit(usage, Clock::now()), demands, own_usage.reserved_usage);
  for (const auto& [entry, quota] : std::views::zip(followers_, quotas)) {
    proto::StreamMessage message;
    proto::Heartbeat& heartbeat = *message.mutable_heartbeat();
    heartbeat.set_next_slot(next_slot);
    heartbeat.set_quota(quota.rate);
    heartbeat.set_burst_size(quota.burst_size);
    heartbeat.set_server_count(static_cast<std::uint32_t>(demands.size()));
    if (Clock::now() >= *membership_start_ && !std::exchange(entry.second.knows_membership, true)) {
      heartbeat.mutable_membership()->mutable_replica_addresses()->Add(replica_addresses_.begin(),
                                                                       replica_addresses_.end());
    }
    entry.first->send_shared_message(SharedBytes(message.SerializeAsString()));
  }
  return quotas.back();
}

std::vector<ReplicaStatus> StreamPublisher::get_replicas() const {
  std::vector<ReplicaStatus> replicas;
  for (const Follower& follower : followers_ | std::views::values) {
    const proto::FollowerReport& report = follower.report;
    replicas.push_back({report.name(), report.peer_address(),
                        report.is_candidate() ? ServerRole::kStandby : ServerRole::kReplica,
                        Lsn{report.replay_lsn()}, Lsn{report.oldest_pinned_lsn()},
                        report.demand()});
  }
  std::ranges::sort(replicas, {}, &ReplicaStatus::name);
  return replicas;
}

}  // namespace fenceline
