#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <thread>

#include "common/event.h"
#include "store_emulator/segment.h"

namespace fenceline::emulator {

/// Stays readable after the object is deleted or overwritten.
struct ObjectHandle {
  std::shared_ptr<Segment> segment;
  Record record;

  std::string read_range(std::uint64_t offset, std::uint64_t length) const {
    return segment->read_value(record, offset, length);
  }
};

struct Precondition {
  bool requires_absence = false;
  std::optional<std::string> required_etag;
};

enum class WriteOutcome : std::uint8_t { kApplied, kPreconditionFailed, kNotFound };

std::string format_etag(const ObjectMetadata& metadata);
ObjectMetadata make_metadata(std::string_view value);
WriteOutcome check_precondition(const Precondition& precondition,
                                const std::optional<ObjectHandle>& current);

struct Mutation {
  std::string key;
  /// Absent for a deletion.
  std::optional<std::string> value;
  ObjectMetadata metadata;
  Precondition precondition;
};

/// A durable ordered map in log-structured segment files, with its index in memory. One thread
/// applies the mutations in batches that share an fsync; they become visible once durable.
/// An I/O error in that thread ends the process. Thread-safe.
class SegmentStore {
 public:
  static constexpr std::uint64_t kDefaultSegmentSize = 64 << 20;
  static constexpr Duration kMaximumListingDelay = std::chrono::seconds(60);

  /// Recovers the contents of `directory`. Throws std::system_error.
  explicit SegmentStore(std::filesystem::path directory,
                        std::uint64_t segment_size = kDefaultSegmentSize);

  std::optional<ObjectHandle> find_object(std::string_view key) const;

  /// Calls `visit` in key order, until it returns false, for each key from `first_key` on that
  /// existed `listing_delay` ago.
  void visit_objects(std::string_view first_key, Duration listing_delay,
                     absl::FunctionRef<bool(std::string_view, const ObjectMetadata&)> visit) const;

  /// Returns when `mutations` are durable, with the outcome of the last one.
  Task<WriteOutcome> apply_mutations(std::vector<Mutation> mutations);

 private:
  struct IndexEntry {
    /// Its segment is null for a deleted key that delayed listings still show.
    ObjectHandle object;
    TimePoint created_at = TimePoint::min();
    TimePoint deleted_at = TimePoint::max();
  };
  struct PendingWrite {
    std::vector<Mutation> mutations;
    WriteOutcome outcome = WriteOutcome::kApplied;
    AsyncValue<WriteOutcome> result;
  };
  using IndexChanges = absl::flat_hash_map<std::string, std::optional<ObjectHandle>>;

  void recover_index();
  void run_writer(const std::stop_token& stop_token);
  void write_batch(std::vector<PendingWrite>& batch);
  ObjectHandle append_object(std::string_view key, std::string_view value, ObjectMetadata metadata);
  void publish_changes(const IndexChanges& changes);
  /// Moves the live records out of one mostly dead segment. Returns false if there is none.
  bool compact_segment();
  void open_segment(std::uint64_t number);
  void sync_segments();

  const std::filesystem::path directory_;
  const std::uint64_t segment_size_;

  mutable std::shared_mutex index_mutex_;
  absl::btree_map<std::string, IndexEntry> index_;

  std::mutex queue_mutex_;
  std::condition_variable_any queue_condition_;
  /// Holds at most one entry for each connection.
  std::vector<PendingWrite> queue_;

  // Used by the writer thread only. The last segment receives the appends.
  std::vector<std::shared_ptr<Segment>> segments_;
  std::uint64_t last_segment_number_ = 0;
  std::deque<std::pair<TimePoint, std::string>> recent_deletions_;

  std::jthread writer_;
};

}  // namespace fenceline::emulator
