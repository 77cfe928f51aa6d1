#pragma once

#include "object_store/quota_division.h"
#include "replication/stream_messages.pb.h"

namespace fenceline {

/// Omits `reserved_usage`, which only the primary has.
void encode_usage(const StoreUsage& usage, proto::FollowerReport& report);
/// Replaces a rate that is negative or not finite with 0, since it would spread to every quota.
StoreUsage decode_usage(const proto::FollowerReport& report);

/// Omits `reserve_rate`, which only the primary has.
void encode_quota(const StoreQuota& quota, proto::Heartbeat& heartbeat);
StoreQuota decode_quota(const proto::Heartbeat& heartbeat);

}  // namespace fenceline
