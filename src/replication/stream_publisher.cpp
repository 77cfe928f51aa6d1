#include "replication/stream_publisher.h"

#include <algorithm>
#include <ranges>

#include "cache/cache_pool.h"
#include "cache/rendezvous_hashing.h"
#include "common/assertion.h"
#include "common/compression.h"
#include "common/metrics.h"
#include "replication/quota_messages.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFollowerTimeout = 5s;
/// A replica that has sent no report for this long is not chosen to stage an object.
constexpr Duration kStagingTimeout = 1s;
constexpr Duration kMembershipDelay = 5s;
/// A follower counts as unreachable after this time without a report.
constexpr Duration kMaxReportInterval = 1s;
/// An unreachable server keeps its share of the store's request limit for this time.
constexpr Duration kSilentServerLifetime = 2min;
constexpr std::size_t kMaxRecentSize = 8 << 20;
/// The memory of a recent message beyond its bytes: its queue entry and its shared string.
constexpr std::size_t kRecentMessageOverhead = 128;

bool is_replica(const proto::FollowerReport& report) {
  return !report.is_candidate() && !report.has_backup();
}

}  // namespace

void StreamPublisher::handle_report(const std::shared_ptr<Channel>& channel,
                                    proto::FollowerReport report) {
  reported_activity_ += decode_usage(report).activity;
  const auto [entry, is_new] = followers_.try_emplace(channel);
  Follower& follower = entry->second;
  follower.report = std::move(report);
  follower.report_time = Clock::now();
  if (follower.report.has_backup()) return update_backup_time();
  if (!is_new) return;
  if (const Result<NetworkAddress> address = parse_network_address(follower.report.peer_address());
      address && !follower.report.is_candidate()) {
    follower.member_id = compute_member_id(*address);
  }
  for (const Publication& publication : recent_messages_) {
    if (publication.index >= follower.report.next_slot() &&
        is_recipient(follower, publication, compute_min_score(publication))) {
      channel->send_shared_message(publication.message);
    }
  }
}

void StreamPublisher::remove_follower(const std::shared_ptr<Channel>& channel) {
  if (const auto entry = followers_.extract(channel)) remember_if_silent(entry.mapped());
}

void StreamPublisher::remember_if_silent(const Follower& follower) {
  if (Clock::now() > follower.report_time + kMaxReportInterval && !follower.report.has_backup())
    silent_servers_[follower.report.peer_address()] = make_deadline(kSilentServerLifetime);
}

std::vector<StoreDemand> StreamPublisher::list_demands() {
  const TimePoint now = Clock::now();
  const StoreDemand unreachable{.is_unreachable = true};
  std::vector<StoreDemand> demands;
  for (const Follower& follower : followers_ | std::views::values) {
    silent_servers_.erase(follower.report.peer_address());
    const bool is_silent = now > follower.report_time + kMaxReportInterval;
    demands.push_back(is_silent ? unreachable : decode_usage(follower.report).demand);
  }
  std::erase_if(silent_servers_, [&](const auto& entry) { return entry.second <= now; });
  demands.insert(demands.end(), silent_servers_.size(), unreachable);
  return demands;
}

void StreamPublisher::update_backup_time() {
  TimePoint time = Clock::now();
  for (const Follower& follower : followers_ | std::views::values) {
    if (!follower.report.has_backup()) continue;
    const proto::BackupReport& backup = follower.report.backup();
    const Duration lag = std::chrono::milliseconds(
        static_cast<std::uint32_t>(std::min<std::uint64_t>(backup.lag_ms(), UINT32_MAX)));
    time = std::min(time,
                    backup.has_lag_ms() ? follower.report_time - lag : backup_time_.value_or(time));
  }
  backup_time_ = time;
}

std::uint64_t StreamPublisher::get_held_ordinal() const {
  std::uint64_t ordinal = UINT64_MAX;
  for (const Follower& follower : followers_ | std::views::values) {
    const proto::BackupReport& backup = follower.report.backup();
    if (backup.has_held_garbage_ordinal())
      ordinal = std::min(ordinal, backup.held_garbage_ordinal());
  }
  return ordinal;
}

void StreamPublisher::close_all() {
  for (const auto& [channel, follower] : followers_) channel->close();
  *this = {};
}

void StreamPublisher::publish_slot(SlotIndex index, const SharedBytes& slot) {
  send_announcements();
  proto::StreamMessage message;
  message.set_slot(slot.get_view());
  publish_message(index, message);
}

void StreamPublisher::publish_unconfirmed_slot(SlotIndex index, const SharedBytes& slot) {
  send_announcements();
  proto::StreamMessage message;
  message.mutable_unconfirmed_slot()->set_size(slot.size());
  message.mutable_unconfirmed_slot()->set_compressed_content(compress_bytes(slot.get_view()));
  publish_message(index, message);
}

void StreamPublisher::publish_confirmation(SlotIndex index, Checksum slot_checksum) {
  send_announcements();
  proto::StreamMessage message;
  message.set_confirmed_slot_checksum(slot_checksum.value);
  publish_message(index, message);
}

void StreamPublisher::publish_objects(SlotIndex index, const EncodedObjects& objects) {
  for (const proto::StreamedObject& object : objects.full_copies) {
    proto::StreamMessage message;
    *message.add_objects() = object;
    const Extent extent{.checksum = {object.reference().checksum()}};
    publish_message(index, message, get_default_placement(extent).hash);
  }
  if (!objects.broadcast.objects().empty()) publish_message(index, objects.broadcast);
}

bool StreamPublisher::queue_announcement(const ObjectReference& object, bool is_rewrite) {
  const TimePoint now = Clock::now();
  std::vector<StagingReplica> replicas;
  for (const Follower& follower : followers_ | std::views::values) {
    if (follower.member_id && follower.report.can_stage() &&
        now < follower.report_time + kStagingTimeout)
      replicas.push_back({*follower.member_id, follower.report.zone()});
  }
  const auto announcement =
      announcement_policy_.make_announcement(object, is_rewrite, replicas, now);
  if (!announcement) return false;
  encode_announcement(*announcement, *queued_announcements_.add_announcements());
  return queued_announcements_.announcements_size() == 1;
}

void StreamPublisher::send_announcements() {
  if (queued_announcements_.announcements().empty()) return;
  const SharedBytes bytes(std::exchange(queued_announcements_, {}).SerializeAsString());
  for (const auto& [channel, follower] : followers_) {
    if (is_replica(follower.report)) channel->send_shared_message(bytes);
  }
}

std::uint64_t StreamPublisher::compute_min_score(const Publication& publication) const {
  if (!publication.placement_hash) return 0;
  std::vector<std::uint64_t> scores;
  for (const Follower& follower : followers_ | std::views::values) {
    if (follower.member_id)
      scores.push_back(compute_rendezvous_score(*follower.member_id, *publication.placement_hash));
  }
  if (scores.size() <= kHolderCount) return 0;
  std::ranges::nth_element(scores, scores.begin() + kHolderCount - 1, std::greater());
  return scores[kHolderCount - 1];
}

bool StreamPublisher::is_recipient(const Follower& follower, const Publication& publication,
                                   std::uint64_t min_score) {
  if (follower.report.has_backup()) return false;
  return !publication.placement_hash || !follower.member_id ||
         compute_rendezvous_score(*follower.member_id, *publication.placement_hash) >= min_score;
}

void StreamPublisher::publish_message(SlotIndex index, const proto::StreamMessage& message,
                                      std::optional<std::uint64_t> placement_hash) {
  static auto& sent_size =
      get_counter("fenceline_stream_sent_bytes_total", "Slots and objects sent to all followers");
  FENCELINE_ASSERT(recent_messages_.empty() ? recent_size_ == 0
                                            : recent_messages_.back().index <= index);
  const Publication& publication = recent_messages_.emplace_back(
      index, SharedBytes(message.SerializeAsString()), placement_hash);
  const std::uint64_t min_score = compute_min_score(publication);
  for (const auto& [channel, follower] : followers_) {
    if (!is_recipient(follower, publication, min_score)) continue;
    channel->send_shared_message(publication.message);
    sent_size.Increment(static_cast<double>(publication.message.size()));
  }
  recent_size_ += publication.message.size() + kRecentMessageOverhead;
  for (; recent_size_ > kMaxRecentSize; recent_messages_.pop_front())
    recent_size_ -= recent_messages_.front().message.size() + kRecentMessageOverhead;
}

void StreamPublisher::update_membership() {
  std::erase_if(followers_, [this](const auto& entry) {
    const bool is_silent = Clock::now() > entry.second.report_time + kFollowerTimeout;
    if (is_silent) remember_if_silent(entry.second);
    if (is_silent) entry.first->close();
    return is_silent;
  });
  decltype(members_) members;
  for (const Follower& follower : followers_ | std::views::values) {
    if (is_replica(follower.report))
      members.emplace_back(follower.report.peer_address(), follower.report.zone());
  }
  std::ranges::sort(members);
  if (members == members_) return;
  members_ = std::move(members);
  for (Follower& follower : followers_ | std::views::values) follower.knows_membership = false;
}

StoreQuota StreamPublisher::send_heartbeats(SlotIndex next_slot, QuotaDivider& divider,
                                            const StoreUsage& own_usage,
                                            bool excludes_refill_pause) {
  if (!membership_start_) membership_start_ = make_deadline(next_slot > 1 ? kMembershipDelay : 0s);
  update_membership();
  std::vector<StoreDemand> demands = list_demands();
  demands.push_back(own_usage.demand);
  reported_activity_ += own_usage.activity;
  const std::vector<StoreQuota> quotas =
      divider.divide_limit(demands, std::exchange(reported_activity_, {}), Clock::now());
  FENCELINE_ASSERT(quotas.size() == demands.size());
  const bool are_members_known = Clock::now() >= *membership_start_;
  std::optional<std::uint64_t> copied_lsn;
  for (const Follower& follower : followers_ | std::views::values) {
    if (are_members_known && follower.report.can_stage())
      copied_lsn = std::min(copied_lsn.value_or(UINT64_MAX), follower.report.copied_lsn());
  }
  for (const auto& [entry, quota] : std::views::zip(followers_, quotas)) {
    proto::StreamMessage message;
    proto::Heartbeat& heartbeat = *message.mutable_heartbeat();
    heartbeat.set_next_slot(next_slot);
    heartbeat.set_excludes_refill_pause(excludes_refill_pause);
    encode_quota(quota, heartbeat);
    heartbeat.set_copied_lsn(copied_lsn.value_or(0));
    if (!std::exchange(entry.second.knows_sql_addresses, true))
      heartbeat.mutable_sql_addresses()->Assign(sql_addresses_.begin(), sql_addresses_.end());
    if (are_members_known && !std::exchange(entry.second.knows_membership, true)) {
      proto::Membership& membership = *heartbeat.mutable_membership();
      for (const auto& [address, zone] : members_) {
        membership.add_replica_addresses(address);
        membership.add_replica_zones(zone);
      }
    }
    entry.first->send_shared_message(SharedBytes(message.SerializeAsString()));
  }
  return quotas.back();
}

void StreamPublisher::set_sql_addresses(const std::vector<std::string>& addresses) {
  if (addresses == sql_addresses_) return;
  sql_addresses_ = addresses;
  for (Follower& follower : followers_ | std::views::values) follower.knows_sql_addresses = false;
}

std::vector<ReplicaStatus> StreamPublisher::get_replicas() const {
  const TimePoint now = Clock::now();
  std::vector<ReplicaStatus> replicas;
  for (const Follower& follower : followers_ | std::views::values) {
    const proto::FollowerReport& report = follower.report;
    if (report.has_backup()) continue;
    const auto report_age_ms = static_cast<double>((now - follower.report_time) / 1ms);
    const double lag_seconds = (static_cast<double>(report.staleness_ms()) + report_age_ms) / 1000;
    replicas.push_back({report.name(), report.peer_address(),
                        report.is_candidate() ? ServerRole::kStandby : ServerRole::kReplica,
                        Lsn{report.replay_lsn()}, Lsn{report.oldest_pinned_lsn()},
                        report.store_usage().lookup_demand(), report.zone(), report.sql_address(),
                        lag_seconds});
  }
  std::ranges::sort(replicas, {}, &ReplicaStatus::name);
  return replicas;
}

}  // namespace fenceline
