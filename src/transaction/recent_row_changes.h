#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>
#include <optional>

#include "common/object_reference.h"
#include "transaction/pending_rows.h"

namespace fenceline {

/// The rows by which recent table versions differ from their bases, up to a few MiB. A version is
/// identified by the ID of its object. Thread-safe.
class RecentRowChanges {
 public:
  /// `version` has no other change than `rows`. Its table has a primary key.
  void add_version(const ObjectId& base, const ObjectId& version, PendingRows rows);

  /// Returns the rows that turn `ancestor` into `version`, or nothing if they are unknown.
  std::optional<PendingRowList> find_rows(const ObjectId& ancestor, ObjectId version) const;

 private:
  struct Change {
    ObjectId base;
    PendingRows rows;
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<ObjectId, Change> changes_;
  /// The keys of `changes_`, oldest first.
  std::deque<ObjectId> versions_;
  std::size_t memory_size_ = 0;
};

}  // namespace fenceline
