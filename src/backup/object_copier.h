#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "catalog/object_graph.h"
#include "common/async_semaphore.h"
#include "log/log_state.h"
#include "object_store/s3_store.h"

namespace fenceline {

struct CopyCounts {
  std::uint64_t object_count = 0;
  std::uint64_t byte_count = 0;
  /// The trees that an interrupted pass had already copied.
  std::uint64_t found_count = 0;
};

/// Copies trees of objects for one pass of a backup, in bounded memory.
///
/// Invariant: an object is written after its children. So a live object in the target has all its
/// descendants, and a pass resumes an interrupted one without a listing. Garbage never becomes live
/// again, so the target also has each live object whose transaction its position has decided. The
/// exception are the descendants of a lost object, which can return and get a new parent.
class ObjectCopier {
 public:
  /// `base` is the state of the target, or null. Each object is verified and signed on the executor
  /// that `get_executor` returns. The source may lack `lost_objects`.
  ObjectCopier(ObjectReader& source, ObjectStore& target, const LogState* base,
               const std::set<ObjectId>& lost_objects, std::function<Executor()> get_executor,
               CopyCounts& counts)
      : source_(source),
        target_(target),
        base_(base),
        lost_objects_(lost_objects),
        get_executor_(std::move(get_executor)),
        counts_(counts) {
    for (const ObjectId& object : lost_objects) {
      if (has_child_objects(object.kind))
        last_incomplete_epoch_ = std::max(last_incomplete_epoch_, object.transaction.epoch);
    }
  }

  Task<Status> copy_trees(std::vector<ObjectReference> roots);

  /// Copies only the objects with children, through which the deletion of `roots` will find their
  /// older descendants. No `copy_trees` may follow. Returns false if the source lacks one.
  Task<Result<bool>> copy_garbage_metadata(std::vector<ObjectReference> roots);

 private:
  bool is_in_base(const ObjectReference& object) const;
  bool is_skipped(const ObjectReference& object) const;
  Task<Status> copy_children(std::vector<ObjectReference> children);
  Task<Status> copy_objects(std::vector<ObjectReference> objects);
  /// Shares one copy among concurrent callers.
  Task<Status> copy_tree_once(ObjectReference object);
  Task<Status> copy_tree(ObjectReference object);
  /// Whether the target has `object`. Errors: kCorruptData if `base_` has not decided it, and its
  /// key has other bytes.
  Task<Result<bool>> probe_target(ObjectReference object);

  ObjectReader& source_;
  ObjectStore& target_;
  const LogState* const base_;
  const std::set<ObjectId>& lost_objects_;
  const std::function<Executor()> get_executor_;
  CopyCounts& counts_;
  /// The target can lack objects up to this epoch, although `base_` has decided them.
  Epoch last_incomplete_epoch_;
  bool copies_garbage_ = false;
  bool lacks_garbage_ = false;
  /// After a store has failed, the waiting copies do not each await their own timeout.
  std::optional<Error> failure_;
  /// Children have another kind than their parent, so a holder never waits for its own semaphore.
  std::map<ObjectKind, AsyncSemaphore> semaphores_;
  const Interruption interruption_;
  absl::flat_hash_map<ObjectId, AsyncValue<Status>> running_copies_;
  /// The recently copied objects, in two generations. Any other costs a request to the target.
  absl::flat_hash_set<ObjectId> copied_objects_;
  absl::flat_hash_set<ObjectId> older_copied_objects_;
};

}  // namespace fenceline
