#include "backup/returned_objects.h"

#include <ranges>

#include "backup/log_fetch.h"
#include "backup/retained_roots.h"
#include "catalog/object_graph.h"
#include "common/concurrency.h"
#include "maintenance/repeated_reads.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 16;
constexpr Duration kMinSearchInterval = std::chrono::seconds(10);
/// Limits the searches to one request per second.
constexpr Duration kIntervalPerObject = std::chrono::seconds(1);

/// Only a parent has the checksum of an object.
struct ReferenceSearch {
  Task<Status> visit_objects(std::vector<ObjectReference> objects) {
    std::erase_if(objects, [this](const ObjectReference& object) {
      if (candidates.erase(object.id) > 0) found.push_back(object);
      return !has_child_objects(object.id.kind) || !visited.insert(object.id).second;
    });
    const auto start_visit = [&](std::size_t index) { return visit_children(objects[index]); };
    co_return co_await run_concurrently(objects.size(), kMaxConcurrentReads, start_visit);
  }

  Task<Status> visit_children(ObjectReference object) {
    if (candidates.empty()) co_return Status();
    const auto start_read = [&] {
      return read_child_objects(reader, object, make_backup_request_options(object.size));
    };
    auto children = co_await retry_after_corruption(start_read);
    if (!children && is_object_damage(children.error())) co_return Status();
    CO_RETURN_IF_ERROR(children);
    co_return co_await visit_objects(*std::move(children));
  }

  ObjectReader& reader;
  std::set<ObjectId> candidates;
  absl::flat_hash_set<ObjectId> visited;
  std::vector<ObjectReference> found;
};

/// An absent or empty object gives an empty tag.
Task<Result<EntityTag>> read_entity_tag(ObjectReader& reader, ObjectId object) {
  const ByteRange first_byte{.length = 1};
  const auto content = co_await reader.read_tagged_range(format_object_key(object), first_byte,
                                                         make_backup_request_options());
  if (content) co_return content->entity_tag;
  const ErrorCode code = content.error().code;
  if (code == ErrorCode::kNotFound || code == ErrorCode::kOutOfRange) co_return EntityTag();
  co_return std::unexpected(content.error());
}

}  // namespace

Task<Status> ReturnedObjects::probe_object(ObjectId object, std::set<ObjectId>& candidates) {
  CO_ASSIGN_OR_RETURN(const EntityTag original, co_await read_entity_tag(source_, object));
  if (std::exchange(entity_tags_[object], original) == original || original.empty())
    co_return Status();
  CO_ASSIGN_OR_RETURN(const EntityTag copy, co_await read_entity_tag(target_, object));
  if (copy.empty()) candidates.insert(object);
  co_return Status();
}

Task<Result<std::vector<ObjectReference>>> ReturnedObjects::find_objects(const LogState& state) {
  ReferenceSearch search{target_};
  if (Clock::now() < next_search_time_) co_return search.found;
  const auto objects = std::ranges::to<std::vector>(*state.history.lost_objects);
  const auto start_probe = [&](std::size_t index) {
    return probe_object(objects[index], search.candidates);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(objects.size(), kMaxConcurrentReads, start_probe));
  if (!search.candidates.empty()) {
    const RootVisitor visit_roots = std::bind_front(&ReferenceSearch::visit_objects, &search);
    CO_RETURN_IF_ERROR(co_await visit_retained_roots(target_, state, nullptr, visit_roots));
  }
  next_search_time_ = make_deadline(kMinSearchInterval + kIntervalPerObject * std::ssize(objects));
  co_return search.found;
}

void ReturnedObjects::reset_search() {
  next_search_time_ = {};
  entity_tags_.clear();
}

}  // namespace fenceline
