#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <span>

#include "maintenance/branch_pool.h"
#include "maintenance/bulk_reader.h"

namespace fenceline {

struct WalkOptions {
  /// Whether a block or an index counts as intact if it is listed with its size. The first 8,192
  /// small ones are read in any case.
  bool accepts_listed_size = false;
  /// Optional. Whether an earlier walk has verified the blocks and indexes that an object
  /// references.
  std::function<bool(const ObjectId&)> has_verified_children;
  /// Optional. Called for each other object with children, once they have all proved intact.
  std::function<Status(const ObjectId&)> record_verified_children;
};

struct WalkTotals {
  std::size_t object_count = 0;
  std::uint64_t byte_count = 0;
  /// The objects of which only the size was checked.
  std::size_t unverified_count = 0;
};

/// Checks the objects that some roots reach, and sets their `is_referenced`. It visits each object
/// once and depth first, so it needs little memory beyond the table. Not thread-safe.
class ObjectWalk {
 public:
  struct Tree {
    /// The missing and damaged ones, also if another root reaches them too.
    std::set<ObjectId> damaged_objects;
  };

  ObjectWalk(BulkReader& reader, ObjectTable& objects, WalkOptions options)
      : reader_(reader), objects_(objects), options_(std::move(options)) {}

  /// Returns one tree for each of `roots`. Errors: those that say nothing about an object.
  Task<Result<std::vector<Tree>>> check_trees(std::span<const ObjectReference> roots);
  /// Sets `is_garbage` of `roots`, and of their descendants as far as those are readable.
  Task<Status> mark_garbage(std::span<const ObjectReference> roots);
  /// Clears the totals and each `is_referenced`. No block, index or damaged object is read again.
  void reset_references();

  const WalkTotals& get_totals() const { return totals_; }
  /// Why each object that has been found missing or damaged is so.
  const std::map<ObjectId, Error>& get_errors() const { return errors_; }

 private:
  Task<Status> visit_object(ObjectReference object);
  Task<Status> check_data(const ObjectReference& object);
  Task<Status> check_parent(const ObjectReference& object);
  Task<Result<std::vector<ObjectReference>>> read_object(const ObjectReference& object);
  Task<Status> mark_garbage_tree(ObjectReference root);
  void add_reference(const ObjectReference& object, ObjectTable::Entry& entry);
  bool visit_without_request(const ObjectReference& object);
  bool needs_checksum(const ObjectReference& object) const;
  void add_damaged_objects(const ObjectId& root, std::set<ObjectId>& damaged_objects) const;

  BulkReader& reader_;
  ObjectTable& objects_;
  const WalkOptions options_;
  BranchPool branches_{BulkReader::kMaxConcurrency};
  WalkTotals totals_;
  std::size_t data_read_count_ = 0;
  std::map<ObjectId, Error> errors_;
  /// Of each completely visited object that has any.
  absl::flat_hash_map<ObjectId, std::set<ObjectId>> damaged_descendants_;
  /// A second parent of an object awaits its visit.
  absl::flat_hash_map<ObjectId, AsyncValue<Status>> running_visits_;
};

}  // namespace fenceline
