#pragma once

#include <string>

#include "common/task.h"
#include "log/table_change.h"

namespace fenceline {

/// Takes the objects that a transaction writes and unlinks. Used from one thread.
class ObjectSink {
 public:
  virtual ~ObjectSink() = default;

  /// The transaction in the ID of each added object.
  virtual TransactionId get_transaction_id() const = 0;

  /// Schedules the upload, and suspends only if too many are in progress. The object is readable
  /// through the cache at once.
  virtual Task<Result<ObjectReference>> add_object(ObjectKind kind, std::string bytes) = 0;

  virtual void discard_object(const Garbage& garbage) = 0;

  /// A hint for caches: the transaction changes a stored block, even if it discards no file of it.
  virtual void record_block_patch() {}
};

}  // namespace fenceline
