#pragma once

#include <string>

#include "common/identifiers.h"
#include "object_store/object_store.h"

namespace fenceline {

struct ReincarnationReport {
  IncarnationId incarnation;
  Lsn lsn;
  std::size_t table_count = 0;
};

/// Gives a restored or copied database a new incarnation ID and peer secret, so that no server of
/// the original can exchange slots or cached objects with it. Changes no table, but omits those
/// whose version or partition map is lost. After an error or a crash, it can be run again.
/// Errors: kObjectNotInPrerequisiteState if a primary is running, or if the bucket lacks slots or
/// objects and `accepted_loss` is not the value that this error names.
Task<Result<ReincarnationReport>> reincarnate_database(ObjectReader& reader, ObjectWriter& writer,
                                                       std::string accepted_loss);

}  // namespace fenceline
