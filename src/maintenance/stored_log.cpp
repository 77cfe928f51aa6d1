#include "maintenance/stored_log.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "log/database_identity.h"
#include "log/log_audit.h"
#include "maintenance/repeated_reads.h"
#include "replication/effect_executor.h"

namespace fenceline {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(10);
constexpr Duration kLeasePollInterval = std::chrono::milliseconds(50);

struct IgnoringObserver final : LogObserver {
  void handle_slot(const LogState&, std::span<const Commit>) override {}
  void handle_reset(const LogState&) override {}
};

Task<EffectResult> perform_audit_effect(const Effect& effect, ObjectReader& reader,
                                        ObjectWriter* lister) {
  const auto start_effect = [&effect, &reader, lister] {
    return perform_effect(effect, reader, lister, kRequestTimeout);
  };
  const auto* read = std::get_if<ReadEffect>(&effect);
  const bool reads_log_object = read != nullptr && !read->is_probe && !parse_object_key(read->key);
  return reads_log_object ? retry_until_intact(start_effect) : start_effect();
}

Task<Result<AuditedLog>> run_audit(ObjectReader& reader, ObjectWriter* lister,
                                   IncarnationId incarnation) {
  const TimePoint start_time = Clock::now();
  EffectQueue queue;
  Effects effects(queue);
  IgnoringObserver observer;
  LogReader log(queue, incarnation, observer);
  std::optional<Status> status;
  ObjectContent lease;
  // `confirm_log_end` waits for the listings.
  const auto listing_delay = lister != nullptr ? std::optional(Duration()) : std::nullopt;
  log.read_to_end(
      add_audit(effects, log, listing_delay, [&](const Status& result) { status = result; }));
  const std::optional<std::string>& problem = queue.get_stop_reason();
  while (!status && !problem) {
    for (const auto& [id, effect] : queue.take_effects()) {
      const EffectResult result = co_await perform_audit_effect(effect, reader, lister);
      // The store's client has already retried the request until its deadline.
      if (!result && !is_absent(result)) co_return std::unexpected(result.error());
      const auto* read = std::get_if<ReadEffect>(&effect);
      if (result && read != nullptr && read->key == kLeaseKey)
        lease = {result->bytes, result->entity_tag};
      queue.complete_effect(id, result);
    }
  }
  if (problem && log.get_state().next_slot == 0)
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}", *problem);
  CO_RETURN_IF_ERROR(status.value_or(Status()));
  co_return AuditedLog{log.get_state(), problem, std::move(lease), start_time};
}

bool is_released_at_end(const AuditedLog& log) {
  const auto lease = decode_log_object<proto::Lease>(log.lease.bytes);
  return lease && lease->is_released() && Epoch{lease->epoch()} == log.state.get_epoch() &&
         lease->next_slot() == log.state.next_slot;
}

/// Returns how long to wait for a renewal of the lease in `log`, if listings need no longer wait.
Duration get_renewal_timeout(const AuditedLog& log) {
  const auto lease = decode_log_object<proto::Lease>(log.lease.bytes);
  if (!lease || lease->is_released()) return {};
  return std::min<Duration>(std::chrono::milliseconds(lease->period_ms()), kDefaultListingDelay);
}

}  // namespace

bool is_store_failure(const Error& error) {
  using enum ErrorCode;
  return std::ranges::contains(std::array{kThrottled, kTimeout, kUnavailable, kAccessDenied},
                               error.code);
}

bool has_transactions(const EpochState& epoch) {
  return epoch.lowest_open_sequence > 0 || !epoch.committed_sequences.empty();
}

Task<Result<std::vector<ListedObject>>> list_after_delay(ObjectWriter& lister, std::string prefix,
                                                         TimePoint listing_time) {
  co_await sleep_for(std::max<Duration>(listing_time - Clock::now(), Duration()));
  const RequestOptions options{RequestClass::kLog, make_deadline(std::chrono::minutes(1))};
  co_return co_await lister.list_objects(std::move(prefix), "", options);
}

Task<Result<proto::LogEnd>> find_last_log_end(ObjectReader& reader, ObjectWriter& lister,
                                              IncarnationId incarnation, TimePoint listing_time) {
  CO_ASSIGN_OR_RETURN(const auto listing,
                      co_await list_after_delay(lister, std::string(kLogEndPrefix), listing_time));
  proto::LogEnd last;
  for (const ListedObject& listed : listing | std::views::reverse) {
    const proto::LogEnd log_end = parse_log_end_key(listed.key).value_or(last);
    if (log_end.next_slot() <= last.next_slot() && log_end.epoch() <= last.epoch()) continue;
    const auto start_read = [&] {
      return reader.read_object(listed.key, {RequestClass::kLog, make_deadline(kRequestTimeout)});
    };
    const auto content = co_await retry_until_intact(start_read);
    if (!content && content.error().code == ErrorCode::kNotFound) continue;
    CO_RETURN_IF_ERROR(content);
    if (is_foreign_log_end(content->bytes, incarnation)) continue;
    last.set_next_slot(std::max(last.next_slot(), log_end.next_slot()));
    last.set_epoch(std::max(last.epoch(), log_end.epoch()));
  }
  co_return last;
}

Task<Result<IncarnationId>> read_incarnation(ObjectReader& reader) {
  const auto start_read = [&] { return load_identity(reader, nullptr); };
  CO_ASSIGN_OR_RETURN(const DatabaseIdentity identity, co_await retry_after_corruption(start_read));
  co_return identity.incarnation;
}

Task<Result<AuditedLog>> audit_stored_log(ObjectReader& reader, ObjectWriter* lister,
                                          IncarnationId incarnation) {
  return retry_after_corruption([=, &reader] { return run_audit(reader, lister, incarnation); });
}

Task<Result<AuditedLog>> confirm_log_end(ObjectReader& reader, ObjectWriter& lister, AuditedLog log,
                                         Duration listing_delay) {
  const bool has_lease = !log.lease.entity_tag.empty();
  if (has_lease && (log.problem || is_released_at_end(log))) co_return log;
  const Deadline deadline = log.start_time + std::max(listing_delay, get_renewal_timeout(log));
  do {
    const RequestOptions options{RequestClass::kLog, make_deadline(kRequestTimeout)};
    const auto lease = co_await reader.read_object(std::string(kLeaseKey), options);
    log.has_running_primary = lease && lease->entity_tag != log.lease.entity_tag;
    if (log.has_running_primary) co_return log;
    co_await sleep_for(kLeasePollInterval);
  } while (Clock::now() < deadline);
  if (is_backup(log)) {
    CO_ASSIGN_OR_RETURN(
        const proto::LogEnd log_end,
        co_await find_last_log_end(reader, lister, log.state.incarnation, deadline));
    if (log_end.next_slot() <= log.state.next_slot) co_return log;
  }
  co_return co_await audit_stored_log(reader, &lister, log.state.incarnation);
}

std::optional<std::string> describe_unrecorded_end(const AuditedLog& log) {
  const auto lease = decode_log_object<proto::Lease>(log.lease.bytes);
  if (log.problem || !lease || lease->incarnation() != 0) return std::nullopt;
  return fmt::format(
      "release 1 did not record the end of this log, so a copy can lack commits after lsn={}",
      log.state.lsn);
}

bool is_backup(const AuditedLog& log) {
  const auto lease = decode_log_object<proto::Lease>(log.lease.bytes);
  return lease && lease->is_backup();
}

bool has_crashed_primary(const AuditedLog& log) {
  const auto lease = decode_log_object<proto::Lease>(log.lease.bytes);
  return lease && !lease->is_released() && !log.has_running_primary;
}

Task<Result<LogState>> read_stored_log(ObjectReader& reader) {
  CO_ASSIGN_OR_RETURN(const IncarnationId incarnation, co_await read_incarnation(reader));
  CO_ASSIGN_OR_RETURN(AuditedLog log, co_await audit_stored_log(reader, nullptr, incarnation));
  if (log.problem)
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}", *log.problem);
  co_return std::move(log.state);
}

}  // namespace fenceline
