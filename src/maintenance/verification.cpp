#include "maintenance/verification.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/object_graph.h"
#include "common/concurrency.h"
#include "log/database_identity.h"
#include "object_store/store_checks.h"
#include "object_store/transfer_time.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

RequestOptions make_options(std::uint64_t size = 0) {
  return {RequestClass::kCollection, make_transfer_deadline(std::chrono::minutes(1), size)};
}

Task<Result<std::vector<ListedObject>>> list_database(ObjectWriter& lister) {
  return lister.list_objects("", "", {RequestClass::kCollection});
}

class Verifier {
 public:
  /// `listing` covers the whole database. Without `reads_listed_data`, it stands in for the content
  /// of blocks and indexes.
  Verifier(ObjectReader& reader, const AuditedLog& log, const std::vector<ListedObject>& listing,
           bool reads_listed_data)
      : report{log.state.lsn, log.state.tables.size()},
        reader_(reader),
        state_(log.state),
        listing_(listing),
        reads_listed_data_(reads_listed_data) {
    if (log.problem) report.problems.push_back(*log.problem);
  }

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

  Task<Status> verify_fences() {
    for (const auto& [epoch, epoch_state] : state_.epochs) {
      const std::string key = format_slot_key(epoch_state.takeover_slot);
      if (find_listed_size(key)) continue;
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
    } else if (id || is_probe_key(key)) {
      report.orphan_keys.push_back(key);
    }
  }

  VerificationReport report;

 private:
  std::optional<std::uint64_t> find_listed_size(const std::string& key) const {
    const auto listed = std::ranges::lower_bound(listing_, key, {}, &ListedObject::key);
    if (listed == listing_.end() || listed->key != key) return std::nullopt;
    return listed->size;
  }

  Task<Status> verify_object(ObjectReference object) {
    referenced_.insert(object.id);
    ++report.object_count;
    report.byte_count += object.size;
    const std::string key = format_object_key(object.id);
    const bool is_data =
        object.id.kind == ObjectKind::kBlock || object.id.kind == ObjectKind::kIndex;
    if (is_data && !reads_listed_data_ && find_listed_size(key) == object.size) co_return Status();
    const auto content = co_await reader_.read_object(key, make_options(object.size));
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
  const std::vector<ListedObject>& listing_;
  bool reads_listed_data_;
  std::vector<ObjectReference> next_level_;
  absl::flat_hash_set<ObjectId> referenced_;
  absl::flat_hash_set<ObjectId> garbage_;
  absl::flat_hash_set<TransactionId> abandoned_;
};

}  // namespace

Task<Result<VerificationReport>> verify_database(ObjectReader& reader, ObjectWriter& lister) {
  CO_ASSIGN_OR_RETURN(const DatabaseIdentity identity, co_await load_identity(reader, nullptr));
  CO_ASSIGN_OR_RETURN(const AuditedLog log,
                      co_await audit_stored_log(reader, &lister, identity.incarnation));
  CO_ASSIGN_OR_RETURN(const auto objects, co_await list_database(lister));
  Verifier verifier(reader, log, objects, true);
  CO_RETURN_IF_ERROR(co_await verifier.verify_fences());
  CO_RETURN_IF_ERROR(co_await verifier.verify_tables());
  CO_RETURN_IF_ERROR(co_await verifier.find_garbage());
  for (const ListedObject& object : objects) verifier.classify_key(object.key);
  co_return std::move(verifier.report);
}

Task<Result<std::vector<std::string>>> find_missing_objects(ObjectReader& reader,
                                                            ObjectWriter& lister,
                                                            const AuditedLog& log) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await list_database(lister));
  Verifier verifier(reader, log, objects, false);
  CO_RETURN_IF_ERROR(co_await verifier.verify_fences());
  CO_RETURN_IF_ERROR(co_await verifier.verify_tables());
  co_return std::move(verifier.report.problems);
}

}  // namespace fenceline
