#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "block_storage/object_sink.h"
#include "catalog/object_graph.h"
#include "support/memory_object_store.h"

namespace fenceline {

/// Stores each object at once, and fails the test if one is discarded twice.
class TrackingSink final : public ObjectSink {
 public:
  explicit TrackingSink(MemoryObjectStore& store) : store_(store) {}

  TransactionId get_transaction_id() const override { return {Epoch{1}, 1}; }
  Task<Result<ObjectReference>> add_object(ObjectKind kind, std::string bytes) override {
    const StoredObject object =
        make_stored_object({get_transaction_id(), next_counter_++, kind}, std::move(bytes));
    store_.put_object(object);
    live_objects_.insert(object.reference.id);
    bytes_by_id_[object.reference.id] = object.bytes;
    co_return object.reference;
  }
  void discard_object(const Garbage& garbage) override {
    EXPECT_EQ(live_objects_.erase(garbage.object.id), 1U);
    if (!garbage.is_recursive) return;
    const auto children =
        list_child_objects(garbage.object, bytes_by_id_[garbage.object.id].get_view());
    for (const ObjectReference& child : children.value()) discard_object({child, true});
  }

  /// Those that were added and not discarded.
  const std::set<ObjectId>& get_live_objects() const { return live_objects_; }

 private:
  MemoryObjectStore& store_;
  std::uint32_t next_counter_ = 0;
  std::set<ObjectId> live_objects_;
  std::map<ObjectId, SharedBytes> bytes_by_id_;
};

}  // namespace fenceline
