#include "backup/primary_link.h"

#include "log/database_identity.h"
#include "replication/quota_messages.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportInterval = 100ms;
constexpr Duration kConnectionInterval = 500ms;
/// The primary drops a follower that is silent for as long.
constexpr Duration kSilenceTimeout = 5s;
constexpr Duration kDeliveryTimeout = 1s;
/// The share of the request limit that a backup takes without a grant.
constexpr double kUngrantedShare = 0.1;

}  // namespace

bool PrimaryLink::has_primary() const {
  return heartbeat_count_ > 0 &&
         Clock::now() < heartbeat_time_ + AdmissionController::kGrantLifetime;
}

void PrimaryLink::close_connection() {
  if (channel_) std::exchange(channel_, nullptr)->close();
}

Task<Status> PrimaryLink::update_connection() {
  const Executor executor = co_await asio::this_coro::executor;
  if (!network_) {
    CO_ASSIGN_OR_RETURN(const DatabaseIdentity identity, co_await load_identity(source_, nullptr));
    network_.emplace(executor, identity.peer_secret);
  }
  const RequestOptions options{RequestClass::kLog, make_deadline(kSilenceTimeout)};
  CO_ASSIGN_OR_RETURN(const ObjectContent content,
                      co_await source_.read_object(std::string(kLeaseKey), options));
  CO_ASSIGN_OR_RETURN(const auto lease, decode_log_object<proto::Lease>(content.bytes));
  const bool may_follow = holder_check_.check_holder(lease, source_hashes_, Clock::now());
  if (!may_follow) close_connection();
  if (!may_follow || lease.is_released() || channel_) co_return Status();
  CO_ASSIGN_OR_RETURN(const NetworkAddress address, parse_network_address(lease.primary_address()));
  const auto on_message = [this](std::string_view bytes) {
    proto::StreamMessage message;
    if (!message.ParseFromString(bytes) || !message.has_heartbeat()) return;
    ++heartbeat_count_;
    heartbeat_time_ = Clock::now();
    admission_.set_quota(decode_quota(message.heartbeat()), heartbeat_time_);
  };
  const auto channel = std::make_shared<std::weak_ptr<Channel>>();
  const auto on_close = [this, channel] {
    if (channel_ == channel->lock()) channel_ = nullptr;
  };
  *channel = channel_ = network_->connect(address, PeerService::kLogStream, {on_message, on_close});
  connection_time_ = Clock::now();
  co_return Status();
}

Task<> PrimaryLink::follow_lease_holder() {
  for (;; co_await sleep_for(kConnectionInterval)) {
    if (Clock::now() >= std::max(connection_time_, heartbeat_time_) + kSilenceTimeout)
      close_connection();
    if (channel_ && holder_check_.has_same_location()) continue;
    // The backup's own reads report a failure of the store.
    std::ignore = co_await update_connection();
    has_tried_connection_ = true;
  }
}

Task<> PrimaryLink::send_reports() {
  const BackupStatus& status = backup_.get_status();
  TimePoint progress_time = Clock::now();
  for (std::uint64_t last_count = 0;; co_await sleep_for(kReportInterval)) {
    const TimePoint now = Clock::now();
    const std::uint64_t count = status.counts.object_count;
    if (std::exchange(last_count, count) != count && !status.is_blocked) progress_time = now;
    if (!has_primary()) {
      StoreQuota quota;
      quota.paced_rates[kPacedCollection] = kUngrantedShare * request_limit_;
      admission_.set_quota(quota, now);
    }
    proto::FollowerReport report;
    proto::BackupReport& backup = *report.mutable_backup();
    if (status.confirmation_time) {
      progress_time = std::max(progress_time, *status.confirmation_time);
      backup.set_lag_ms(static_cast<std::uint64_t>((now - *status.confirmation_time) / 1ms));
    }
    if (now < progress_time + kMaxStalledHoldDuration)
      backup.set_held_garbage_ordinal(status.held_garbage_ordinal);
    encode_usage(admission_.measure_usage(now), report);
    if (channel_) channel_->send_message(report.SerializeAsString());
  }
}

Task<> PrimaryLink::wait_for_delivery() {
  const Deadline deadline = make_deadline(kDeliveryTimeout);
  const std::uint64_t expected_count = heartbeat_count_ == 0 ? 1 : heartbeat_count_ + 3;
  while ((channel_ || !has_tried_connection_) && heartbeat_count_ < expected_count &&
         Clock::now() < deadline) {
    co_await sleep_for(10ms);
  }
}

}  // namespace fenceline
