#pragma once

#include <string>

#include "maintenance/stored_log.h"

namespace fenceline {

struct ReincarnationOptions {
  std::string accepted_loss;
  Duration listing_delay = kDefaultListingDelay;
  /// Bounds the downtime. See `find_missing_objects`.
  std::uint64_t max_verified_size = std::uint64_t{8} << 30;
};

struct ReincarnationReport {
  IncarnationId incarnation;
  Lsn lsn;
  std::size_t table_count = 0;
  /// The objects of which only the size was checked.
  std::size_t unverified_count = 0;
};

/// Gives a restored or copied database a new incarnation ID and peer secret, so that no server of
/// the original can exchange slots or cached objects with it. Changes no table, but omits those
/// whose version or partition map is lost. After an error or a crash, it can be run again.
/// Errors: kObjectNotInPrerequisiteState if a primary is running, or if the bucket lacks slots or
/// objects and `accepted_loss` is not the value that this error names.
Task<Result<ReincarnationReport>> reincarnate_database(ObjectReader& reader, ObjectWriter& writer,
                                                       ReincarnationOptions options);

}  // namespace fenceline
