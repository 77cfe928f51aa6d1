#include "replication/effect_executor.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "catalog/object_graph.h"
#include "common/concurrency.h"
#include "log/log_format.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBulkTimeout = 60s;
constexpr std::size_t kMaxConcurrentSubtrees = 16;
/// An interrupted deletion repeats the work on at most this many children of an object.
constexpr std::size_t kMaxChildBatchSize = 1000;

RequestOptions make_collection_options() {
  return {RequestClass::kCollection, make_deadline(kBulkTimeout)};
}

struct EffectExecutor {
  /// A stalled request for the lease must end in time for another attempt.
  RequestOptions make_log_options(std::string_view key) const {
    const Duration limit = key == kLeaseKey                   ? timeout / 3
                           : key.starts_with(kSnapshotPrefix) ? kBulkTimeout
                                                              : timeout * 2;
    return {RequestClass::kLog, make_deadline(limit)};
  }

  Task<EffectResult> operator()(const ReadEffect& read) const {
    if (read.is_probe) {
      const ByteRange first_byte{.length = 1};
      CO_RETURN_IF_ERROR(co_await reader.read_range(read.key, first_byte, make_log_options("")));
      co_return EffectOutput();
    }
    CO_ASSIGN_OR_RETURN(ObjectContent content,
                        co_await reader.read_object(read.key, make_log_options(read.key)));
    co_return EffectOutput{std::move(content.bytes), std::move(content.entity_tag)};
  }

  Task<EffectResult> operator()(const WriteEffect& write) const {
    CO_ASSIGN_OR_RETURN(EntityTag entity_tag,
                        co_await writer->write_object(write.key, write.bytes, write.condition,
                                                      make_log_options(write.key)));
    co_return EffectOutput{.entity_tag = std::move(entity_tag)};
  }

  Task<EffectResult> operator()(const ListEffect& list) const {
    // A takeover can depend on the snapshots, and a standby has no quota for collection.
    const RequestOptions options =
        list.prefix == kSnapshotPrefix ? make_log_options(list.prefix) : make_collection_options();
    CO_ASSIGN_OR_RETURN(auto objects,
                        co_await writer->list_objects(list.prefix, list.start_after, options));
    EffectOutput output;
    for (ListedObject& object : objects) output.keys.push_back(std::move(object.key));
    co_return output;
  }

  Task<EffectResult> operator()(const DeleteEffect& deletion) const {
    // Keys fail singly, so a large deletion may never succeed in one attempt.
    for (std::vector<std::string> keys = deletion.keys; !keys.empty();) {
      const std::size_t key_count = keys.size();
      CO_ASSIGN_OR_RETURN(
          keys, co_await writer->delete_objects(std::move(keys), make_collection_options()));
      if (keys.size() >= key_count)
        co_return make_error(ErrorCode::kUnavailable, "cannot delete {}", keys.front());
    }
    co_return EffectOutput();
  }

  Task<EffectResult> operator()(const DeleteTreeEffect& deletion) const {
    CO_RETURN_IF_ERROR(
        co_await delete_descendants(deletion.object, deletion.deletes_corrupt_objects));
    DeleteEffect root;
    root.keys.push_back(format_object_key(deletion.object.id));
    co_return co_await (*this)(root);
  }

  Task<EffectResult> operator()(const TimerEffect& timer) const {
    co_await sleep_for(timer.delay);
    co_return EffectOutput();
  }

  Task<EffectResult> operator()(const ComputeEffect& computation) const {
    computation.work();
    co_return EffectOutput();
  }

  Task<Status> delete_descendants(const ObjectReference& object,
                                  bool deletes_corrupt_objects) const {
    const auto children = co_await read_child_objects(reader, object, make_collection_options());
    // Children go first, so an absent object has none left.
    if (!children && children.error().code == ErrorCode::kNotFound) co_return Status();
    if (!children && children.error().code == ErrorCode::kCorruptData && deletes_corrupt_objects) {
      spdlog::error(
          "deleting corrupt garbage: {}; `fenceline verify` lists the objects that it referenced "
          "as orphans",
          children.error().message);
      co_return Status();
    }
    if (!children) co_return std::unexpected(children.error());
    // A child that fails must not keep its siblings.
    Status status;
    for (const auto batch : *children | std::views::chunk(kMaxChildBatchSize)) {
      DeleteEffect deletion;
      const auto descend = [&](std::size_t index) {
        return add_emptied_child(std::span(batch)[index], deletes_corrupt_objects, deletion,
                                 status);
      };
      CO_RETURN_IF_ERROR(co_await run_concurrently(batch.size(), kMaxConcurrentSubtrees, descend));
      if (!deletion.keys.empty() && has_lease && !has_lease())
        co_return make_error(ErrorCode::kTimeout, "the lease has expired");
      CO_RETURN_IF_ERROR(co_await (*this)(deletion));
    }
    co_return status;
  }

  /// Deletes the descendants of `child`, and adds its key to `deletion` or its error to `status`.
  /// Errors: kTimeout, because an unavailable store would delay each sibling as long.
  Task<Status> add_emptied_child(const ObjectReference& child, bool deletes_corrupt_objects,
                                 DeleteEffect& deletion, Status& status) const {
    const Status result = co_await delete_descendants(child, deletes_corrupt_objects);
    if (result) {
      deletion.keys.push_back(format_object_key(child.id));
    } else {
      status = result;
    }
    co_return !result && result.error().code == ErrorCode::kTimeout ? result : Status();
  }

  ObjectReader& reader;
  ObjectWriter* writer;
  Duration timeout;
  std::function<bool()> has_lease;
};

}  // namespace

Task<EffectResult> perform_effect(Effect effect, ObjectReader& reader, ObjectWriter* writer,
                                  Duration timeout, std::function<bool()> has_lease) {
  const EffectExecutor executor{reader, writer, timeout, std::move(has_lease)};
  co_return co_await std::visit(executor, effect);
}

}  // namespace fenceline
