#include "log/format_upgrade.h"

#include <spdlog/spdlog.h>

#include "log/database_identity.h"
#include "log/log_format.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeasePollInterval = 250ms;

RequestOptions make_options() { return {RequestClass::kLog, make_deadline(10s)}; }

/// An absent object gives a lease with a period of 0.
Task<Result<proto::Lease>> read_lease(ObjectReader& reader) {
  const auto content = co_await reader.read_object(std::string(kLeaseKey), make_options());
  if (content) co_return decode_log_object<proto::Lease>(content->bytes);
  if (content.error().code == ErrorCode::kNotFound) co_return proto::Lease();
  co_return std::unexpected(content.error());
}

Task<Status> poll_lease(ObjectReader& reader, bool accepts_idle_lease) {
  std::optional<proto::Lease> first_lease;
  TimePoint expiry;
  for (Duration delay{};; delay = kLeasePollInterval) {
    co_await sleep_for(delay);
    const TimePoint send_time = Clock::now();
    const Result<proto::Lease> lease = co_await read_lease(reader);
    if (!lease) continue;
    if (lease->format_version() == kFormatVersion) co_return Status();
    if (!first_lease) {
      first_lease = *lease;
      expiry = make_deadline(std::chrono::milliseconds(lease->period_ms()));
    }
    if (std::pair(lease->epoch(), lease->renewal_count()) >
        std::pair(first_lease->epoch(), first_lease->renewal_count())) {
      co_return make_error(
          ErrorCode::kUnsupportedFormatVersion,
          "a server of an earlier release is running on this database at peer_address={:?}, and "
          "two releases cannot run together; stop every server of the earlier release, and then "
          "start this one again",
          lease->primary_address());
    }
    if (accepts_idle_lease && (lease->is_released() || send_time >= expiry)) co_return Status();
  }
}

}  // namespace

Task<Status> wait_for_upgraded_lease(ObjectReader& reader) {
  return poll_lease(reader, /*accepts_idle_lease=*/false);
}

Task<Status> wait_for_upgraded_or_idle_lease(ObjectReader& reader) {
  return poll_lease(reader, /*accepts_idle_lease=*/true);
}

Task<Status> upgrade_identity(ObjectReader& reader, ObjectWriter& writer) {
  CO_RETURN_IF_ERROR(co_await wait_for_upgraded_lease(reader));
  const std::string key(kIdentityKey);
  CO_ASSIGN_OR_RETURN(const ObjectContent stored, co_await reader.read_object(key, make_options()));
  CO_ASSIGN_OR_RETURN(const DatabaseIdentity identity, decode_identity(stored.bytes));
  if (!identity.has_earlier_format) co_return Status();
  const WriteCondition condition{.expected_entity_tag = stored.entity_tag};
  const auto result =
      co_await writer.write_object(key, encode_identity(identity), condition, make_options());
  if (!result && result.error().code == ErrorCode::kPreconditionFailed)
    co_return co_await upgrade_identity(reader, writer);
  CO_RETURN_IF_ERROR(result);
  spdlog::info("upgraded the database to format_version={}", kFormatVersion);
  co_return Status();
}

}  // namespace fenceline
