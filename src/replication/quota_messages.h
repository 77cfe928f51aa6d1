#pragma once

#include "object_store/store_quota.h"
#include "replication/stream_messages.pb.h"

/// The decoders replace a number that is negative, absurdly large or NaN with 0, since it would
/// spread to every quota.
namespace fenceline {

/// Omits `uploads` and `is_unreachable`.
void encode_usage(const StoreUsage& usage, proto::FollowerReport& report);
StoreUsage decode_usage(const proto::FollowerReport& report);

/// Omits `is_primary` and `upload_rate`.
void encode_quota(const StoreQuota& quota, proto::Heartbeat& heartbeat);
StoreQuota decode_quota(const proto::Heartbeat& heartbeat);

}  // namespace fenceline
