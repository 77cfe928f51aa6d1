#pragma once

#include <map>

#include "backup/object_copier.h"

namespace fenceline {

/// Finds the objects that a recovery point has given up, that the backup lacks, and that the
/// operator has since put back into the source. No pass visits them, since their parents are
/// copied.
class ReturnedObjects {
 public:
  ReturnedObjects(ObjectReader& source, ObjectReader& target) : source_(source), target_(target) {}

  /// Returns those that the target references at its `state`, each once for each content. Does
  /// nothing for a while after a success.
  Task<Result<std::vector<ObjectReference>>> find_objects(const LogState& state);
  /// Makes the next search return them again.
  void reset_search();

 private:
  Task<Status> probe_object(ObjectId object, std::set<ObjectId>& candidates);

  ObjectReader& source_;
  ObjectReader& target_;
  TimePoint next_search_time_;
  std::map<ObjectId, EntityTag> entity_tags_;
};

}  // namespace fenceline
