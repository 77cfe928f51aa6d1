#include "transaction/reference_queue.h"

namespace fenceline {

Status ReferenceQueue::add_event(EventPointer event, std::size_t size) {
  if (!storage_) {
    storage_ = std::make_shared<Storage>();
    // It can outlast the statement.
    storage_->memory.set_account(nullptr);
  }
  RETURN_IF_ERROR(storage_->memory.resize(memory_size_ + size));
  memory_size_ += size;
  storage_->events.resize(event_count_++);
  storage_->events.push_back(std::move(event));
  return {};
}

}  // namespace fenceline
