#pragma once

#include "history/history_reader.h"

namespace fenceline {

/// The roots of everything that the history keeps in the bucket.
struct HistoryInventory {
  /// The versions that can be read or restored, with the commit that replaced each, newest first.
  std::vector<std::pair<Lsn, ObjectReference>> former_versions;
  /// The segments and their catalogs, with the last commit that needs each.
  std::vector<std::pair<Lsn, ObjectReference>> segment_objects;
  /// What becomes garbage as its commit is released, unless a version references it.
  std::vector<Garbage> unlinked_objects;
};

/// Lists a missing or damaged segment too, but not its content.
Task<Result<HistoryInventory>> list_history_objects(const HistoryReader& reader);

}  // namespace fenceline
