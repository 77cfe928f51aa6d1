#include "transaction/uploader.h"

#include <algorithm>

#include "block_storage/manifest.h"
#include "catalog/table_version.h"
#include "common/assertion.h"
#include "common/exceptions.h"
#include "common/interruptible_wait.h"
#include "object_store/transfer_time.h"

namespace fenceline {
namespace {

constexpr Duration kUploadTimeout = std::chrono::seconds(20);
constexpr std::size_t kMaxUploadCount = 256;
constexpr std::size_t kMaxUploadSize = 128 << 20;
/// The manifests of a bulk load would only displace what replicas have cached.
constexpr std::size_t kMaxStreamedManifestSize = 16 << 10;
/// A smaller block stays cached, because the next insert is likely to rewrite it.
constexpr std::size_t kMaxCachedBlockSize = 2 << 20;
/// So do the blocks of a transaction that changes few rows, which is likely to be repeated.
constexpr std::size_t kMaxCachedTransactionSize = 8 << 20;
/// A shared commit can copy the slices of many blocks, which the next one changes again.
constexpr std::size_t kMaxCachedPatchSize = 64 << 20;
/// The next change of the partition is likely to merge a smaller index object.
constexpr std::size_t kMaxCachedIndexSize = 256 << 10;
/// A transaction that replaces a block and writes at most this size is likely to be repeated.
constexpr std::size_t kMaxRewriteSize = 8 << 20;
constexpr std::size_t kMaxDeferredCount = 64;
constexpr std::size_t kMaxDeferredSize = 32 << 20;
/// Lets a block and the objects that reference it upload together, even if memory is short.
constexpr std::size_t kMaxRequiredUploadSize = 6 << 20;

std::size_t get_optional_size(std::size_t upload_size) {
  return upload_size - std::min(upload_size, kMaxRequiredUploadSize);
}

/// The primary keeps using its decoded form, so only other servers would notice such an object.
Status check_decodable(const StoredObject& object) {
  const auto ignore_value = [](const auto&) {};
  const std::string_view bytes = object.bytes.get_view();
  Status status;
  if (object.reference.id.kind == ObjectKind::kTableVersion) {
    status = decode_table_version(bytes).transform(ignore_value);
  } else if (object.reference.id.kind == ObjectKind::kPartitionMapPage) {
    status = decode_partition_page(bytes).transform(ignore_value);
  } else if (object.reference.id.kind == ObjectKind::kManifest) {
    status = decode_manifest(object.reference, bytes).transform(ignore_value);
  }
  if (status) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "cannot store a change that other servers could not decode: {}",
                    status.error().message);
}

}  // namespace

bool Uploader::reserve_upload_memory(std::size_t size) {
  return memory_.resize(size - get_optional_size(size)) &&
         optional_memory_.resize(get_optional_size(size));
}

Task<Result<ObjectReference>> Uploader::add_object(ObjectKind kind, std::string bytes) {
  while (upload_count_ >= kMaxUploadCount ||
         (upload_count_ > 0 && !reserve_upload_memory(upload_size_ + bytes.size())) ||
         upload_size_ >= std::min(kMaxUploadSize, get_memory_budget() / 8)) {
    const std::shared_ptr<Event> progress = progress_;
    CO_RETURN_IF_ERROR(co_await wait_interruptibly(*progress, interruption_));
  }
  CO_RETURN_IF_ERROR(status_);
  CO_RETURN_IF_ERROR(interruption_.check());
  ticket_->has_objects = true;
  const ObjectId id{ticket_->id, static_cast<std::uint32_t>(objects_.size()), kind};
  const StoredObject object = make_stored_object(id, std::move(bytes));
  CO_RETURN_IF_ERROR(check_decodable(object));
  objects_.push_back(object.reference);
  if (kind == ObjectKind::kManifest) streamed_manifest_size_ += object.bytes.size();
  if (kind < ObjectKind::kManifest ||
      (kind == ObjectKind::kManifest && streamed_manifest_size_ <= kMaxStreamedManifestSize)) {
    streamed_objects_.push_back(object);
  }
  total_size_ += object.bytes.size();
  const std::size_t max_cached_size =
      has_replaced_block_ ? kMaxCachedPatchSize : kMaxCachedTransactionSize;
  // The transaction caches versions and pages in decoded form.
  if (kind >= ObjectKind::kManifest &&
      (kind != ObjectKind::kIndex || object.bytes.size() <= kMaxCachedIndexSize) &&
      (object.bytes.size() <= kMaxCachedBlockSize || total_size_ <= max_cached_size)) {
    cache_.get_memory().insert_object(object);
  }
  const Executor executor = co_await asio::this_coro::executor;
  if (defers_uploads_ && kind >= ObjectKind::kManifest && kind <= ObjectKind::kIndex) {
    deferred_objects_.push_back(cache_.get_pinned_objects().pin_object(object));
    deferred_size_ += object.bytes.size();
    start_deferred_uploads(executor, kMaxDeferredSize);
  } else {
    start_upload(executor, cache_.get_pinned_objects().pin_object(object));
  }
  co_return object.reference;
}

void Uploader::discard_object(const Garbage& garbage) {
  garbage_.push_back(garbage);
  if (garbage.object.id.kind != ObjectKind::kBlock) return;
  has_replaced_block_ = true;
  const Extent file = garbage.object.get_extent();
  if (garbage.object.id.transaction == ticket_->id) {
    cache_.get_memory().erase_extent(file);
  } else if (cache_.get_memory().find_bytes(file)) {
    replaced_files_.push_back(file);
  }
}

void Uploader::evict_replaced_files() {
  for (const Extent& file : std::exchange(replaced_files_, {}))
    cache_.get_memory().erase_extent(file);
}

void Uploader::start_upload(const Executor& executor, CachePin object) {
  ++upload_count_;
  upload_size_ += object->bytes.size();
  started_size_ += object->bytes.size();
  spawn_task(executor, upload_object(shared_from_this(), std::move(object)));
}

void Uploader::start_deferred_uploads(const Executor& executor, std::size_t max_size) {
  while (deferred_size_ > max_size || deferred_objects_.size() > kMaxDeferredCount ||
         !deferred_memory_.resize(deferred_size_)) {
    deferred_size_ -= deferred_objects_.front()->bytes.size();
    start_upload(executor, std::move(deferred_objects_.front()));
    deferred_objects_.pop_front();
  }
}

void Uploader::release_replaced_objects() {
  for (; released_garbage_count_ < garbage_.size(); ++released_garbage_count_) {
    const Garbage& garbage = garbage_[released_garbage_count_];
    const ObjectReference& replaced = garbage.object;
    // The collector reads the object of recursive garbage.
    if (replaced.id.transaction != ticket_->id || garbage.is_recursive) continue;
    defers_uploads_ = true;
    cache_.get_memory().erase_extent(replaced.get_extent());
    const auto is_replaced = [&](const CachePin& pin) { return pin->reference.id == replaced.id; };
    if (std::erase_if(deferred_objects_, is_replaced) > 0) deferred_size_ -= replaced.size;
  }
  deferred_memory_.shrink(deferred_size_);
}

Task<> Uploader::upload_object(std::shared_ptr<Uploader> self, CachePin object) {
  const RequestOptions options{RequestClass::kUpload,
                               make_transfer_deadline(kUploadTimeout, object->bytes.size())};
  const WriteCondition unconditional;
  const Result<EntityTag> result = co_await await_without_exceptions(self->writer_.write_object(
      format_object_key(object->reference.id), object->bytes, unconditional, options));
  if (!result && self->status_) {
    self->status_ = make_error(ErrorCode::kSerializationFailure, "{}", result.error().message);
  }
  if (result && self->ticket_->announce_object) {
    self->ticket_->announce_object(
        object->reference, self->has_replaced_block_ && self->started_size_ <= kMaxRewriteSize);
  }
  --self->upload_count_;
  self->upload_size_ -= object->bytes.size();
  self->memory_.shrink(self->upload_size_);
  self->optional_memory_.shrink(get_optional_size(self->upload_size_));
  std::exchange(self->progress_, std::make_shared<Event>())->set();
}

Task<Status> Uploader::wait_for_uploads() {
  FENCELINE_ASSERT(deferred_objects_.empty());
  while (upload_count_ > 0) {
    const std::shared_ptr<Event> progress = progress_;
    co_await progress->wait();
  }
  co_return status_;
}

void Uploader::roll_back(const Mark& mark) {
  FENCELINE_ASSERT(mark.garbage_count >= released_garbage_count_);
  garbage_.resize(mark.garbage_count);
  for (std::size_t index = mark.object_count; index < objects_.size(); ++index) {
    garbage_.push_back({objects_[index]});
  }
}

void Uploader::fill_proposal(CommitProposal& proposal) {
  proposal.garbage = std::move(garbage_);
  proposal.streamed_objects = std::move(streamed_objects_);
}

}  // namespace fenceline
