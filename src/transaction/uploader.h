#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "block_storage/object_sink.h"
#include "cache/object_cache.h"
#include "common/memory_budget.h"
#include "replication/commit_log.h"

namespace fenceline {

/// Writes the objects of one transaction to the store in the background, and keeps its garbage
/// list. Used from one single-threaded executor.
///
/// A transaction that has replaced one of its own blocks is likely to do so again. Its newest
/// blocks, indexes and manifests are then deferred: they stay in memory until
/// `start_deferred_uploads` uploads them or `release_replaced_objects` releases them.
class Uploader final : public ObjectSink, public std::enable_shared_from_this<Uploader> {
 public:
  struct Mark {
    std::size_t object_count = 0;
    std::size_t garbage_count = 0;
  };

  Uploader(ObjectCache& cache, ObjectWriter& writer, std::shared_ptr<TransactionTicket> ticket)
      : cache_(cache), writer_(writer), ticket_(std::move(ticket)) {}

  TransactionId get_transaction_id() const override { return ticket_->id; }

  Task<Result<ObjectReference>> add_object(ObjectKind kind, std::string bytes) override;
  void discard_object(const Garbage& garbage) override { garbage_.push_back(garbage); }

  /// Releases the deferred objects that were discarded, which are then never uploaded. Nothing may
  /// read them afterwards, and no existing mark may be used.
  void release_replaced_objects();

  /// Starts the oldest ones, until the others fit in `max_size` bytes and in the memory budget.
  void start_deferred_uploads(const Executor& executor, std::size_t max_size);

  /// Returns once every upload has ended, with the first error. No upload may be deferred.
  Task<Status> wait_for_uploads();

  Mark get_mark() const { return {objects_.size(), garbage_.size()}; }
  /// Makes the objects added since `mark` garbage, and keeps those discarded since.
  void roll_back(const Mark& mark);

  /// Moves the garbage and the metadata objects into `proposal`.
  void fill_proposal(CommitProposal& proposal);

 private:
  void start_upload(const Executor& executor, CachePin object);
  static Task<> upload_object(std::shared_ptr<Uploader> self, CachePin object);
  Task<> wait_for_progress();

  ObjectCache& cache_;
  ObjectWriter& writer_;
  std::shared_ptr<TransactionTicket> ticket_;
  std::vector<ObjectReference> objects_;
  std::vector<Garbage> garbage_;
  std::vector<StoredObject> streamed_objects_;
  std::size_t streamed_manifest_size_ = 0;
  std::size_t total_size_ = 0;
  std::size_t upload_count_ = 0;
  std::size_t upload_size_ = 0;
  /// After a refusal, objects are uploaded one at a time.
  MemoryReservation memory_{"pending uploads"};
  bool defers_uploads_ = false;
  std::deque<CachePin> deferred_objects_;
  std::size_t deferred_size_ = 0;
  MemoryReservation deferred_memory_{"deferred uploads", MemoryPriority::kOptional};
  /// The elements of `garbage_` that `release_replaced_objects` has processed.
  std::size_t released_garbage_count_ = 0;
  Status status_;
  /// Set when an upload ends.
  std::shared_ptr<Event> progress_ = std::make_shared<Event>();
};

}  // namespace fenceline
