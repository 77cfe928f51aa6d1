#pragma once

#include "log/log_state.h"
#include "maintenance/repeated_reads.h"
#include "object_store/object_store.h"
#include "replication/protocol_options.h"

namespace fenceline {

inline constexpr Duration kDefaultListingDelay = ProtocolOptions().listing_delay;

struct AuditedLog {
  /// As far as the log can be read.
  LogState state;
  /// Why the log is longer than `state`, or may be. See `add_audit`.
  std::optional<std::string> problem;
  /// As the audit read it. Empty if it is absent.
  ObjectContent lease;
  TimePoint start_time;
  /// Whether `confirm_log_end` has seen a later write of the lease.
  bool has_running_primary = false;
};

/// The fence of an interrupted reincarnation begins an epoch without any.
bool has_transactions(const EpochState& epoch);

/// Whether `error` says nothing about the object that was read.
bool is_store_failure(const Error& error);

/// Returns the incarnation that `identity` names.
Task<Result<IncarnationId>> read_incarnation(ObjectReader& reader);

/// Reads a database's checkpoint and its log to the end, outside a server. Uses `lister` only to
/// list. Errors: kObjectNotInPrerequisiteState if the log cannot be read from its beginning.
Task<Result<AuditedLog>> audit_stored_log(ObjectReader& reader, ObjectWriter* lister,
                                          IncarnationId incarnation);

/// Waits until `listing_time`, and then lists `prefix`.
Task<Result<std::vector<ListedObject>>> list_after_delay(ObjectWriter& lister, std::string prefix,
                                                         TimePoint listing_time);

/// Waits until `listing_time`, and returns the highest slot and the highest epoch among the
/// `proto::LogEnd` objects of a backup of `incarnation`. Both are 0 if it has none, as after
/// release 3.
Task<Result<proto::LogEnd>> find_last_log_end(ObjectReader& reader, ObjectWriter& lister,
                                              IncarnationId incarnation, TimePoint listing_time);

/// The listings of the audit `log` can have omitted slots after a gap. Repeats that audit after
/// `listing_delay`, unless a primary writes the lease, or the lease exists and the end of `log` is
/// certain: the lease was released there, or the next slot is known to be lost.
Task<Result<AuditedLog>> confirm_log_end(ObjectReader& reader, ObjectWriter& lister, AuditedLog log,
                                         Duration listing_delay);

/// Returns a message if `log` has no problem, but release 1 wrote its lease. Such a lease records
/// no slot, so a copy without its last commits equals a complete database that never had them.
std::optional<std::string> describe_unrecorded_end(const AuditedLog& log);

bool is_backup(const AuditedLog& log);

/// `log` is a result of `confirm_log_end`.
bool has_crashed_primary(const AuditedLog& log);

/// Returns the end of the log of the incarnation that `identity` names.
/// Errors: kObjectNotInPrerequisiteState if the log is incomplete.
Task<Result<LogState>> read_stored_log(ObjectReader& reader);

}  // namespace fenceline
