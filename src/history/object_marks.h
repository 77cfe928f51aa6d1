#pragma once

#include <absl/container/flat_hash_map.h>

#include "history/history_reader.h"
#include "history/table_groups.h"

namespace fenceline {

struct TableObject {
  TableId table;
  ObjectReference object;
};

/// A set of objects that must stay in the bucket. It holds 64-bit hashes, about 20 bytes for each
/// object. A collision only retains an object.
class ObjectMarks {
 public:
  explicit ObjectMarks(ObjectLoader load_object) : load_object_(std::move(load_object)) {}

  /// From now on, an object of `HistoryState::lost_objects` that is still damaged has no children.
  void accept_losses(const HistoryState& state) { lost_objects_ = state.lost_objects; }

  /// From now on, a damaged object that `select_garbage` reaches has no children.
  void accept_damaged_garbage() { accepts_damaged_garbage_ = true; }
  /// Whether that has happened, so that those children can become orphans.
  bool has_damaged_garbage() const { return has_damaged_garbage_; }

  /// Marks everything that `roots` reference. Reads each metadata object once, and no block.
  Task<Status> mark_trees(std::vector<TableObject> roots);
  void add_marks(const ObjectMarks& other) {
    tables_.insert(other.tables_.begin(), other.tables_.end());
  }

  bool is_marked(const ObjectId& object) const { return tables_.contains(compute_hash(object)); }
  bool has_common_object(const ObjectMarks& other) const;
  /// Joins the tables through which `mark_trees` has reached one object twice.
  const TableGroups& get_sharing_tables() const { return sharing_tables_; }

  /// The `.summary` objects that `mark_trees` has marked, without those of `add_marks`.
  const std::vector<ObjectReference>& get_summaries() const { return summaries_; }

  /// Returns the unmarked part of `candidates`, each object once and children first, and marks it.
  /// A large tree without a marked object stays one entry. An absent object is already collected.
  Task<Result<std::vector<Garbage>>> select_garbage(std::vector<Garbage> candidates) {
    return select_objects(std::move(candidates), false);
  }
  /// Like `select_garbage`, but this and each later call gives every object an entry of its own.
  Task<Result<std::vector<Garbage>>> list_garbage(std::vector<Garbage> candidates) {
    keeps_large_trees_ = false;
    return select_garbage(std::move(candidates));
  }
  /// The objects of `mark_trees` at which `select_garbage` has stopped.
  const std::map<ObjectId, TableObject>& get_retained_roots() const { return retained_roots_; }

 private:
  static std::uint64_t compute_hash(const ObjectId& object);
  bool is_accepted_loss(const ObjectId& object, const Error& error) const {
    return is_object_damage(error) && lost_objects_ && lost_objects_->contains(object);
  }
  /// Returns false if it was marked before.
  bool mark_object(const ObjectReference& object);
  Task<Status> append_children(TableObject parent, std::vector<TableObject>& children) const;
  /// The caller has just marked `root`, which is the last entry of the result.
  Task<Result<std::vector<Garbage>>> select_tree(ObjectReference root, bool is_in_large_tree);
  Task<Result<std::vector<Garbage>>> select_objects(std::vector<Garbage> candidates,
                                                    bool is_in_large_tree);

  ObjectLoader load_object_;
  std::shared_ptr<const std::set<ObjectId>> lost_objects_;
  /// The table through which each object was first reached.
  absl::flat_hash_map<std::uint64_t, TableId> tables_;
  TableGroups sharing_tables_;
  std::vector<ObjectReference> summaries_;
  std::map<ObjectId, TableObject> retained_roots_;
  bool keeps_large_trees_ = true;
  bool accepts_damaged_garbage_ = false;
  bool has_damaged_garbage_ = false;
};

/// Like `read_child_objects`.
Task<Result<std::vector<ObjectReference>>> load_child_objects(const ObjectLoader& load_object,
                                                              ObjectReference object);

}  // namespace fenceline
