#pragma once

#include "support/memory_object_store.h"
#include "transaction_simulator/environment.h"

namespace fenceline::transaction_simulator {

/// The bucket, without latency or faults.
struct Bucket {
  MemoryObjectStore objects;
  /// The highest `next_slot` that `lease` has had.
  std::uint64_t recorded_next_slot = 0;
  /// Optional. Its key is empty after a deletion.
  std::function<void(std::string_view written_key)> after_change;
};

enum class Direction : std::uint8_t { kRequest, kReadResponse, kWriteResponse };

/// One server's connection to the bucket. A write that fails can take effect at once or later.
class FaultyStore final : public ObjectStore {
 public:
  FaultyStore(Environment& environment, Bucket& bucket)
      : environment_(environment), bucket_(bucket) {}

  /// Each request is slow with this probability, and fails with it.
  void set_fault_probability(double probability) { fault_probability_ = probability; }
  /// Holds the messages in `direction` for each key with `prefix` until `duration` has passed.
  void stall_messages(Direction direction, std::string_view prefix, Duration duration) {
    stall_end_times_[direction][prefix] = make_deadline(duration);
  }

  Task<Result<ObjectContent>> read_object(std::string key, RequestOptions options) override;
  Task<Result<SharedBytes>> read_range(std::string key, ByteRange range,
                                       RequestOptions options) override;
  Task<Result<EntityTag>> write_object(std::string key, SharedBytes bytes, WriteCondition condition,
                                       RequestOptions options) override;
  Task<Result<std::vector<std::string>>> delete_objects(std::vector<std::string> keys,
                                                        RequestOptions options) override;
  Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix, std::string start_after,
                                                       RequestOptions options) override;

 private:
  Task<Status> transfer_message(Direction direction, std::string_view key, Deadline deadline);
  Task<Result<EntityTag>> apply_write(std::string key, SharedBytes bytes, WriteCondition condition);
  Task<> apply_late_write(std::string key, SharedBytes bytes, WriteCondition condition);

  Environment& environment_;
  Bucket& bucket_;
  double fault_probability_ = 0;
  std::map<Direction, std::map<std::string_view, TimePoint>> stall_end_times_;
};

}  // namespace fenceline::transaction_simulator
