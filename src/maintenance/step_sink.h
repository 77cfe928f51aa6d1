#pragma once

#include <vector>

#include "block_storage/object_sink.h"

namespace fenceline {

/// Lets one step of a transaction be rolled back by itself. Call `keep_changes` or
/// `roll_back_changes` once, unless the whole transaction is rolled back.
class StepSink final : public ObjectSink {
 public:
  explicit StepSink(ObjectSink& target) : target_(target) {}

  TransactionId get_transaction_id() const override { return target_.get_transaction_id(); }

  Task<Result<ObjectReference>> add_object(ObjectKind kind, std::string bytes) override {
    CO_ASSIGN_OR_RETURN(const ObjectReference object,
                        co_await target_.add_object(kind, std::move(bytes)));
    added_.push_back({object});
    co_return object;
  }

  void discard_object(const Garbage& garbage) override { discarded_.push_back(garbage); }

  void keep_changes() {
    for (const Garbage& garbage : discarded_) target_.discard_object(garbage);
  }

  void roll_back_changes() {
    for (const Garbage& garbage : added_) target_.discard_object(garbage);
  }

 private:
  ObjectSink& target_;
  std::vector<Garbage> added_;
  std::vector<Garbage> discarded_;
};

}  // namespace fenceline
