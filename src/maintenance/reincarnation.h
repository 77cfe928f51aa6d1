#pragma once

#include <memory>
#include <string>

#include "maintenance/recovery_points.h"
#include "object_store/store_clock.h"

namespace fenceline {

struct ReincarnationOptions {
  std::string accepted_loss;
  RecoveryOptions recovery;
  /// Should be the `S3Options::clock` of the store.
  std::shared_ptr<StoreClock> store_clock = std::make_shared<StoreClock>();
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
/// objects and `accepted_loss` selects none of the recovery points in this error's detail.
Task<Result<ReincarnationReport>> reincarnate_database(ObjectReader& reader, ObjectWriter& writer,
                                                       ReincarnationOptions options);

}  // namespace fenceline
