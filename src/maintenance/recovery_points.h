#pragma once

#include "maintenance/verification.h"

/// The positions from which a damaged database can continue. No comparison shows where rows have
/// moved between two of them, so only the operator chooses.
namespace fenceline {

/// `identity`, `lease` or `checkpoint`.
template <typename Message>
struct MutableObject {
  /// Empty if the object is absent.
  EntityTag entity_tag;
  /// Empty if the object is absent or damaged.
  std::optional<Message> message;
};

struct MutableObjects {
  MutableObject<proto::Lease> lease;
  MutableObject<proto::DatabaseIdentity> identity;
  MutableObject<proto::CheckpointPointer> pointer;
};

Task<Result<MutableObjects>> read_mutable_objects(ObjectReader& reader);

struct RecoveryOptions {
  Duration listing_delay = kDefaultListingDelay;
  /// Bounds the downtime. See `find_missing_objects`.
  std::uint64_t max_verified_size = std::uint64_t{8} << 30;
};

struct RecoveryPoint {
  LogState state;
  /// Includes the problem of the log. Without any, the point needs no acceptance.
  VerificationReport losses;
  /// The value of `--accept-loss-at-lsn` that selects it. It changes with the loss, and with the
  /// newest point. Empty if the users are damaged, without which nobody can log in.
  std::string id;
  /// Whether the log is known to end here.
  bool is_log_complete = false;
  /// Whether nothing is missing, but the log may not end where that of the original did.
  bool is_only_uncertain = false;
  /// Whether it gives up readable slots.
  bool precedes_slots = false;
  /// Whether it loses nothing beyond what an earlier `reincarnate` has recorded as given up.
  bool is_accepted = false;
};

struct RecoveryPoints {
  /// Newest first, and never empty. Only the last one can have intact tables.
  std::vector<RecoveryPoint> points;
  bool has_running_primary = false;
};

/// Returns the end of each series of readable slots and, if its tables are damaged, its last
/// position with intact ones. Listings show what was written `listing_delay` before they began, and
/// nothing was written after `start_time`. Errors: those of the log, if no commit is readable.
Task<Result<RecoveryPoints>> find_recovery_points(ObjectReader& reader, ObjectWriter& lister,
                                                  MutableObjects objects, RecoveryOptions options,
                                                  TimePoint start_time);

/// Returns the element of `points` that the value `accepted_loss` of `--accept-loss-at-lsn`
/// selects, or null.
const RecoveryPoint* find_selected_point(const std::vector<RecoveryPoint>& points,
                                         std::string_view accepted_loss);

/// Returns a line for each point that can be selected, oldest first.
std::vector<std::string> format_recovery_points(const std::vector<RecoveryPoint>& points);

std::string format_table_name(const LogState& state, TableId table);

}  // namespace fenceline
