#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "block_storage/object_sink.h"
#include "cache/object_cache.h"
#include "common/interruption.h"
#include "common/memory_budget.h"
#include "object_store/object_store.h"
#include "replication/commit_log.h"

namespace fenceline {

/// Writes the objects of one transaction to the store in the background, announces each once the
/// store has confirmed it, and keeps the garbage list. Used from one single-threaded executor.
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

  /// `interruption` must outlive the last call of `add_object`, which it makes fail.
  Uploader(ObjectCache& cache, ObjectWriter& writer, std::shared_ptr<TransactionTicket> ticket,
           const Interruption& interruption)
      : cache_(cache), ticket_(std::move(ticket)), writer_(writer), interruption_(interruption) {}

  TransactionId get_transaction_id() const override { return ticket_->id; }

  Task<Result<ObjectReference>> add_object(ObjectKind kind, std::string bytes) override;
  void discard_object(const Garbage& garbage) override;
  void record_block_patch() override { has_replaced_block_ = true; }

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

  /// Removes the discarded block files from the memory cache. Call it after the commit: until then,
  /// the statements of other transactions read them.
  void evict_replaced_files();

 private:
  bool reserve_upload_memory(std::size_t size);
  void start_upload(const Executor& executor, CachePin object);
  static Task<> upload_object(std::shared_ptr<Uploader> self, CachePin object);

  ObjectCache& cache_;
  std::shared_ptr<TransactionTicket> ticket_;
  ObjectWriter& writer_;
  const Interruption& interruption_;
  std::vector<ObjectReference> objects_;
  std::vector<Garbage> garbage_;
  /// The cached ones among the discarded block files of other transactions.
  std::vector<Extent> replaced_files_;
  std::vector<StoredObject> streamed_objects_;
  std::size_t streamed_manifest_size_ = 0;
  std::size_t total_size_ = 0;
  std::size_t upload_count_ = 0;
  std::size_t upload_size_ = 0;
  /// After a refusal, the next object waits for an earlier upload.
  MemoryReservation memory_{"pending uploads"};
  MemoryReservation optional_memory_{"pending uploads", MemoryPriority::kOptional};
  /// The size of all objects whose upload has started.
  std::size_t started_size_ = 0;
  bool has_replaced_block_ = false;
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
