#include "backup/object_copier.h"

#include "backup/log_fetch.h"
#include "catalog/object_graph.h"
#include "common/concurrency.h"
#include "history/history_reader.h"
#include "maintenance/stored_log.h"

namespace fenceline {
namespace {

/// Both limits apply to each kind of object.
constexpr std::size_t kMaxConcurrentCopies = 256;
constexpr std::size_t kMaxBufferedSize = 512 << 20;
constexpr std::size_t kGenerationSize = 3 << 20;

struct LoadedObject {
  SharedBytes bytes;
  std::vector<ObjectReference> children;
};

Task<Result<LoadedObject>> load_object(ObjectReader& reader, ObjectReference object) {
  CO_ASSIGN_OR_RETURN(const ObjectContent content,
                      co_await reader.read_object(format_object_key(object.id),
                                                  make_backup_request_options(object.size)));
  CO_ASSIGN_OR_RETURN(auto children, list_child_objects(object, content.bytes.get_view()));
  co_return LoadedObject{content.bytes, std::move(children)};
}

}  // namespace

bool ObjectCopier::is_in_base(const ObjectReference& object) const {
  return base_ != nullptr && is_decided(*base_, object.id);
}

bool ObjectCopier::is_skipped(const ObjectReference& object) const {
  return (copies_garbage_ && !has_child_objects(object.id.kind)) ||
         copied_objects_.contains(object.id) || older_copied_objects_.contains(object.id);
}

Task<Status> ObjectCopier::copy_trees(std::vector<ObjectReference> roots) {
  std::erase_if(roots, std::bind_front(&ObjectCopier::is_in_base, this));
  return copy_objects(std::move(roots));
}

Task<Status> ObjectCopier::copy_children(std::vector<ObjectReference> children) {
  std::erase_if(children, [this](const ObjectReference& child) {
    return is_in_base(child) &&
           (copies_garbage_ || child.id.transaction.epoch > last_incomplete_epoch_);
  });
  return copy_objects(std::move(children));
}

Task<Status> ObjectCopier::copy_objects(std::vector<ObjectReference> objects) {
  std::erase_if(objects, std::bind_front(&ObjectCopier::is_skipped, this));
  const auto start_copy = [&](std::size_t index) { return copy_tree_once(objects[index]); };
  co_return co_await run_concurrently(objects.size(), kMaxConcurrentCopies, start_copy);
}

Task<Result<bool>> ObjectCopier::copy_garbage_metadata(std::vector<ObjectReference> roots) {
  copies_garbage_ = true;
  CO_RETURN_IF_ERROR(co_await copy_trees(std::move(roots)));
  co_return !lacks_garbage_;
}

Task<Status> ObjectCopier::copy_tree_once(ObjectReference object) {
  if (is_skipped(object)) co_return Status();
  const auto [entry, is_first] = running_copies_.try_emplace(object.id);
  const AsyncValue<Status> result = entry->second;
  if (!is_first) co_return co_await result.wait();
  const Status status = co_await copy_tree(object);
  running_copies_.erase(object.id);
  if (copied_objects_.size() == kGenerationSize)
    older_copied_objects_ = std::exchange(copied_objects_, {});
  if (status) copied_objects_.insert(object.id);
  if (!status && !is_object_damage(status.error())) failure_ = status.error();
  result.set(status);
  co_return status;
}

Task<Result<bool>> ObjectCopier::probe_target(ObjectReference object) {
  const std::string key = format_object_key(object.id);
  const ByteRange range{is_in_base(object) ? object.size - 1 : 0, 1};
  const auto probe = co_await target_.read_range(key, range, make_backup_request_options());
  if (!probe &&
      (probe.error().code == ErrorCode::kNotFound || probe.error().code == ErrorCode::kOutOfRange))
    co_return false;
  CO_RETURN_IF_ERROR(probe);
  if (is_in_base(object)) co_return true;
  // A database and its copy repeat each other's object IDs beyond their common log. Replacing the
  // object could damage a position that a run for the other one publishes.
  const auto start_load = [&] {
    return asio::co_spawn(get_executor_(), load_object(target_, object), asio::use_awaitable);
  };
  const Result<LoadedObject> loaded = co_await retry_after_corruption(start_load);
  if (loaded || loaded.error().code == ErrorCode::kNotFound) co_return loaded.has_value();
  if (loaded.error().code != ErrorCode::kCorruptData) co_return std::unexpected(loaded.error());
  co_return make_error(ErrorCode::kCorruptData,
                       "--to has another {}, which is damaged or belongs to a copy of the "
                       "database; delete that key, or give --to an empty prefix",
                       key);
}

Task<Status> ObjectCopier::copy_tree(ObjectReference object) {
  AsyncSemaphore& semaphore =
      semaphores_.try_emplace(object.id.kind, kMaxBufferedSize).first->second;
  const std::size_t size = std::max(object.size, kMaxBufferedSize / kMaxConcurrentCopies);
  CO_ASSIGN_OR_RETURN(const auto permit, co_await semaphore.acquire_permit(size, interruption_));
  if (failure_) co_return std::unexpected(*failure_);
  const std::string key = format_object_key(object.id);
  CO_ASSIGN_OR_RETURN(const bool is_found, co_await probe_target(object));
  counts_.found_count += is_found ? 1 : 0;
  if (is_found) co_return Status();

  const auto start_load = [&] {
    return asio::co_spawn(get_executor_(), load_object(source_, object), asio::use_awaitable);
  };
  Result<LoadedObject> loaded = co_await retry_after_corruption(start_load);
  if (!loaded && is_object_damage(loaded.error()) &&
      (copies_garbage_ || lost_objects_.contains(object.id))) {
    lacks_garbage_ |= copies_garbage_;
    co_return Status();
  }
  if (!loaded) co_return std::unexpected(loaded.error());
  CO_RETURN_IF_ERROR(co_await copy_children(std::move(loaded->children)));
  const WriteCondition unconditional;
  auto write = target_.write_object(key, loaded->bytes, unconditional,
                                    make_backup_request_options(object.size));
  CO_RETURN_IF_ERROR(
      co_await asio::co_spawn(get_executor_(), std::move(write), asio::use_awaitable));
  ++counts_.object_count;
  counts_.byte_count += object.size;
  co_return Status();
}

}  // namespace fenceline
