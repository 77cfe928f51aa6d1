#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "common/object_reference.h"
#include "object_store/s3_store.h"

namespace fenceline {

/// An object store in memory, without latency or listing delay. It passes the store contract
/// tests. Thread-safe.
class MemoryObjectStore final : public ObjectStore {
 public:
  /// Awaited before each read; it may delay the read or fail it. Set it while no read runs.
  std::function<Task<Status>()> before_read;

  void put_object(const StoredObject& object) {
    const std::scoped_lock lock(mutex_);
    objects_[format_object_key(object.reference.id)] = {object.bytes, make_entity_tag()};
  }

  /// Includes the reads that failed or are still delayed.
  std::size_t get_read_count() const { return read_count_; }

  /// Returns the users of the reads since the last call.
  std::set<UserId> take_users() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(users_, {});
  }

  Task<Result<ObjectContent>> read_object(std::string key, RequestOptions options) override {
    {
      const std::scoped_lock lock(mutex_);
      users_.insert(options.user);
    }
    ++read_count_;
    if (before_read) CO_RETURN_IF_ERROR(co_await before_read());
    const std::scoped_lock lock(mutex_);
    const auto object = objects_.find(key);
    if (object == objects_.end()) co_return make_not_found_error(key);
    co_return object->second;
  }

  Task<Result<SharedBytes>> read_range(std::string key, ByteRange range,
                                       RequestOptions options) override {
    CO_ASSIGN_OR_RETURN(const ObjectContent content,
                        co_await read_tagged_range(key, range, options));
    co_return content.bytes;
  }

  Task<Result<EntityTag>> write_object(std::string key, SharedBytes bytes, WriteCondition condition,
                                       RequestOptions) override {
    const std::scoped_lock lock(mutex_);
    const auto object = objects_.find(key);
    if (object == objects_.end()) {
      if (condition.expected_entity_tag) co_return make_not_found_error(key);
    } else if (condition.must_be_absent ||
               (condition.expected_entity_tag &&
                condition.expected_entity_tag != object->second.entity_tag)) {
      co_return make_error(ErrorCode::kPreconditionFailed, "precondition on \"{}\" failed", key);
    }
    co_return (objects_[key] = {std::move(bytes), make_entity_tag()}).entity_tag;
  }

  Task<Result<std::vector<std::string>>> delete_objects(std::vector<std::string> keys,
                                                        RequestOptions) override {
    const std::scoped_lock lock(mutex_);
    for (const std::string& key : keys) objects_.erase(key);
    co_return std::vector<std::string>();
  }

  Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix, std::string start_after,
                                                       RequestOptions) override {
    const std::scoped_lock lock(mutex_);
    std::vector<ListedObject> listed;
    for (const auto& [key, content] : objects_) {
      if (key.starts_with(prefix) && key > start_after) {
        listed.emplace_back(key, content.bytes.size(), content.entity_tag);
      }
    }
    co_return listed;
  }

 private:
  static std::unexpected<Error> make_not_found_error(const std::string& key) {
    return make_error(ErrorCode::kNotFound, "key \"{}\" does not exist", key);
  }

  EntityTag make_entity_tag() { return fmt::format("\"{}\"", ++write_count_); }

  std::mutex mutex_;
  std::map<std::string, ObjectContent> objects_;
  std::set<UserId> users_;
  std::uint64_t write_count_ = 0;
  std::atomic<std::size_t> read_count_ = 0;
};

}  // namespace fenceline
