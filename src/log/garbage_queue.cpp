#include "log/garbage_queue.h"

#include "common/assertion.h"

namespace fenceline {

const std::string& GarbageQueue::get_bytes(std::size_t index) const {
  FENCELINE_ASSERT(index < size());
  const std::size_t position = removed_count_ + index;
  const std::size_t chunk = position / kChunkSize;
  return (chunk < full_chunks_.size() ? *full_chunks_[chunk] : open_chunk_)[position % kChunkSize];
}

proto::GarbageBatch GarbageQueue::get_batch(std::size_t index) const {
  proto::GarbageBatch batch;
  FENCELINE_ASSERT(batch.ParseFromString(get_bytes(index)));
  return batch;
}

void GarbageQueue::append_bytes(std::string bytes, std::uint64_t purge_number) {
  if (purge_number != 0) last_purge_ordinals_[purge_number] = get_end_ordinal();
  byte_count_ += bytes.size();
  open_chunk_.push_back(std::move(bytes));
  if (open_chunk_.size() == kChunkSize)
    full_chunks_.push_back(std::make_shared<const Chunk>(std::exchange(open_chunk_, {})));
}

void GarbageQueue::remove_batches(std::uint64_t count) {
  for (; count > 0 && size() > 0; --count) {
    byte_count_ -= get_bytes(0).size();
    ++first_ordinal_;
    if (++removed_count_ < kChunkSize) continue;
    full_chunks_.pop_front();
    removed_count_ = 0;
  }
  std::erase_if(last_purge_ordinals_,
                [this](const auto& purge) { return purge.second < first_ordinal_; });
}

void GarbageQueue::encode_batches(proto::LogSnapshot& snapshot) const {
  snapshot.set_first_garbage_ordinal(first_ordinal_);
  for (std::size_t index = 0; index < size(); ++index) snapshot.add_garbage(get_bytes(index));
}

Result<GarbageQueue> GarbageQueue::decode_batches(proto::LogSnapshot& snapshot) {
  GarbageQueue queue;
  queue.first_ordinal_ = snapshot.first_garbage_ordinal();
  proto::GarbageBatch batch;
  for (std::string& bytes : *snapshot.mutable_garbage()) {
    if (!batch.ParseFromString(bytes)) {
      return make_error(ErrorCode::kCorruptData,
                        "log snapshot has a malformed garbage batch at index={}", queue.size());
    }
    queue.append_bytes(std::move(bytes), batch.purge_number());
  }
  return queue;
}

}  // namespace fenceline
