#include "maintenance/verification.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/object_graph.h"
#include "common/concurrency.h"
#include "maintenance/stored_log.h"
#include "object_store/store_checks.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

RequestOptions make_options() {
  return {RequestClass::kCollection, make_deadline(std::chrono::minutes(1))};
}

class Verifier {
 public:
  Verifier(ObjectReader& reader, const LogState& state) : reader_(reader), state_(state) {}

  /// Visits the object graph level by level.
  Task<Status> verify_tables() {
    for (const auto& [id, entry] : state_.tables) next_level_.push_back(entry.version);
    while (!next_level_.empty()) {
      const std::vector<ObjectReference> level = std::exchange(next_level_, {});
      const auto start_check = [&](std::size_t index) { return verify_object(level[index]); };
      CO_RETURN_IF_ERROR(co_await run_concurrently(level.size(), kMaxConcurrentReads, start_check));
    }
    co_return Status();
  }

  /// `slots` were listed before the log was read, so the reader must have passed all of them.
  Task<Status> verify_log(const std::vector<ListedObject>& slots) {
    if (!slots.empty() && parse_slot_index(slots.back().key) >= state_.next_slot) {
      report.problems.push_back(
          fmt::format("the log lacks {}, but continues to {}; any commits after lsn={} are lost",
                      format_slot_key(state_.next_slot), slots.back().key, state_.lsn));
    }
    for (const auto& [epoch, epoch_state] : state_.epochs) {
      const std::string key = format_slot_key(epoch_state.takeover_slot);
      if (std::ranges::binary_search(slots, key, {}, &ListedObject::key)) continue;
      // A listing omits recent objects.
      const auto content = co_await reader_.read_object(key, make_options());
      if (content) continue;
      if (content.error().code != ErrorCode::kNotFound) co_return std::unexpected(content.error());
      report.problems.push_back(fmt::format("the log lacks {}, the fence of epoch={}", key, epoch));
    }
    co_return Status();
  }

  Task<Status> find_garbage() {
    for (std::size_t index = 0; index < state_.garbage.size(); ++index) {
      const proto::GarbageBatch batch = state_.garbage.get_batch(index);
      abandoned_.insert({Epoch{batch.abandoned_epoch()}, batch.abandoned_sequence()});
      for (const proto::Garbage& garbage : batch.objects()) {
        CO_ASSIGN_OR_RETURN(const ObjectReference object, decode_reference(garbage.object()));
        CO_RETURN_IF_ERROR(co_await add_garbage(object, garbage.is_recursive()));
      }
    }
    co_return Status();
  }

  void classify_key(const std::string& key) {
    const std::optional<ObjectId> id = parse_object_key(key);
    if (id && referenced_.contains(*id)) return;
    if (id && (garbage_.contains(*id) || abandoned_.contains(id->transaction))) {
      ++report.garbage_count;
    } else if (id || key.starts_with(kProbePrefix)) {
      report.orphan_keys.push_back(key);
    }
  }

  VerificationReport report;

 private:
  Task<Status> verify_object(ObjectReference object) {
    referenced_.insert(object.id);
    ++report.object_count;
    report.byte_count += object.size;
    const auto content = co_await reader_.read_object(format_object_key(object.id), make_options());
    if (!content && content.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(content.error());
    const auto children = content.and_then([&](const ObjectContent& stored) {
      return list_child_objects(object, stored.bytes.get_view());
    });
    if (children) {
      next_level_.insert(next_level_.end(), children->begin(), children->end());
    } else {
      report.problems.push_back(children.error().message);
    }
    co_return Status();
  }

  Task<Status> add_garbage(ObjectReference object, bool is_recursive) {
    garbage_.insert(object.id);
    if (!is_recursive) co_return Status();
    const auto children = co_await read_child_objects(reader_, object, make_options());
    // No table needs garbage, and the children of a lost object are reported as orphans.
    if (!children && (children.error().code == ErrorCode::kNotFound ||
                      children.error().code == ErrorCode::kCorruptData))
      co_return Status();
    if (!children) co_return std::unexpected(children.error());
    for (const ObjectReference& child : *children)
      CO_RETURN_IF_ERROR(co_await add_garbage(child, true));
    co_return Status();
  }

  ObjectReader& reader_;
  const LogState& state_;
  std::vector<ObjectReference> next_level_;
  absl::flat_hash_set<ObjectId> referenced_;
  absl::flat_hash_set<ObjectId> garbage_;
  absl::flat_hash_set<TransactionId> abandoned_;
};

}  // namespace

Task<Result<VerificationReport>> verify_database(ObjectReader& reader, ObjectWriter& lister) {
  const RequestOptions listing_options{RequestClass::kCollection};
  CO_ASSIGN_OR_RETURN(const auto slots,
                      co_await lister.list_objects(std::string(kSlotPrefix), "", listing_options));
  CO_ASSIGN_OR_RETURN(const LogState state, co_await read_stored_log(reader));
  CO_ASSIGN_OR_RETURN(const auto objects, co_await lister.list_objects("", "", listing_options));
  Verifier verifier(reader, state);
  verifier.report = {state.lsn, state.tables.size()};
  CO_RETURN_IF_ERROR(co_await verifier.verify_log(slots));
  CO_RETURN_IF_ERROR(co_await verifier.verify_tables());
  CO_RETURN_IF_ERROR(co_await verifier.find_garbage());
  for (const ListedObject& object : objects) verifier.classify_key(object.key);
  co_return std::move(verifier.report);
}

}  // namespace fenceline
