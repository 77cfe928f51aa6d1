#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "log/log_format.pb.h"

namespace fenceline {

/// The garbage that awaits collection, oldest first. It has a batch for nearly every commit of a
/// retention period, so batches are kept serialized, and copies of the queue share them.
class GarbageQueue {
 public:
  std::size_t size() const {
    return full_chunks_.size() * kChunkSize + open_chunk_.size() - removed_count_;
  }
  /// Of the serialized batches.
  std::size_t get_byte_count() const { return byte_count_; }
  proto::GarbageBatch get_batch(std::size_t index) const;

  /// The ordinal of a batch is the number of batches that were appended before it.
  std::uint64_t get_first_ordinal() const { return first_ordinal_; }
  std::uint64_t get_end_ordinal() const { return first_ordinal_ + size(); }
  /// Returns the number of purges of history that have a batch in the queue.
  std::size_t get_purge_count() const { return last_purge_ordinals_.size(); }

  void append_batch(const proto::GarbageBatch& batch) {
    append_bytes(batch.SerializeAsString(), batch.purge_number());
  }
  /// Removes the oldest `count` batches, or all if there are fewer.
  void remove_batches(std::uint64_t count);

  void encode_batches(proto::LogSnapshot& snapshot) const;
  /// Moves the batches out of `snapshot`. Errors: kCorruptData.
  [[nodiscard]] static Result<GarbageQueue> decode_batches(proto::LogSnapshot& snapshot);

 private:
  using Chunk = std::vector<std::string>;
  static constexpr std::size_t kChunkSize = 256;

  const std::string& get_bytes(std::size_t index) const;
  void append_bytes(std::string bytes, std::uint64_t purge_number);

  std::deque<std::shared_ptr<const Chunk>> full_chunks_;
  Chunk open_chunk_;
  /// The removed batches at the start of the first chunk.
  std::size_t removed_count_ = 0;
  std::size_t byte_count_ = 0;
  std::uint64_t first_ordinal_ = 0;
  /// By `purge_number`.
  std::map<std::uint64_t, std::uint64_t> last_purge_ordinals_;
};

}  // namespace fenceline
