#pragma once

#include <vector>

#include "common/object_reference.h"
#include "object_store/object_store.h"

namespace fenceline {

/// Both lists are sorted by ID, and include the table versions themselves.
struct VersionDiff {
  /// Reachable from the new versions, but not from the base versions.
  std::vector<ObjectReference> linked;
  /// Reachable from the base versions, but not from the new versions.
  std::vector<ObjectReference> unlinked;
};

/// Compares the table versions of one commit with their bases. Pass all its tables together: an
/// object that an exchange moves between them is then in neither list. A created table has no base
/// version, and a dropped table has no new version.
///
/// Reads each version, page, manifest and index summary of the result once, and nothing else.
///
/// The result is exact while each object has one parent on each side. If a clone gives an object a
/// second parent that is unchanged, a list can also include that object. It never omits one.
///
/// Errors: those of `reader`; kCorruptData; kUnsupportedFormatVersion. There is no partial result.
Task<Result<VersionDiff>> diff_versions(ObjectReader& reader,
                                        std::vector<ObjectReference> base_versions,
                                        std::vector<ObjectReference> new_versions,
                                        RequestOptions options);

}  // namespace fenceline
