#pragma once

#include "block_storage/object_sink.h"
#include "support/memory_object_store.h"

namespace fenceline {

/// Puts each object into a store at once.
class StoreSink final : public ObjectSink {
 public:
  explicit StoreSink(MemoryObjectStore& store) : store_(store) {}

  TransactionId get_transaction_id() const override { return {Epoch{1}, 1}; }
  Task<Result<ObjectReference>> add_object(ObjectKind kind, std::string bytes) override {
    const StoredObject object =
        make_stored_object({get_transaction_id(), next_counter_++, kind}, std::move(bytes));
    store_.put_object(object);
    co_return object.reference;
  }
  void discard_object(const Garbage&) override {}

 private:
  MemoryObjectStore& store_;
  std::uint32_t next_counter_ = 0;
};

}  // namespace fenceline
