#include "maintenance/verification.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "block_storage/manifest.h"
#include "catalog/object_graph.h"
#include "common/concurrency.h"
#include "history/history_inventory.h"
#include "object_store/store_checks.h"
#include "object_store/transfer_time.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
constexpr int kMaxRoundCount = 10;

/// Up to this size, reading a whole object costs about as much as reading its last byte.
constexpr std::uint64_t kMaxFullReadSize = 1 << 20;

/// The children of each object that was read, or why it is missing or damaged.
using ObjectResults = absl::flat_hash_map<ObjectId, Result<std::vector<ObjectReference>>>;

RequestOptions make_options(std::uint64_t size = 0) {
  return {RequestClass::kCollection, make_transfer_deadline(std::chrono::minutes(1), size)};
}

Task<Result<std::vector<ListedObject>>> list_database(ObjectWriter& lister) {
  return lister.list_objects("", "", make_options());
}

/// Whether `error` says nothing about the object that was read.
bool is_store_failure(const Error& error) {
  using enum ErrorCode;
  return std::ranges::contains(std::array{kThrottled, kTimeout, kUnavailable, kAccessDenied},
                               error.code);
}

class Verifier {
 public:
  /// `listing` covers the whole database. Without `reads_listed_data`, only the last byte of a
  /// large, listed block or index is read. The objects in `results` are not read again.
  Verifier(ObjectReader& reader, const AuditedLog& log, const std::vector<ListedObject>& listing,
           bool reads_listed_data, ObjectResults& results)
      : report{log.state.lsn, log.state.tables.size()},
        reader_(reader),
        state_(log.state),
        listing_(listing),
        reads_listed_data_(reads_listed_data),
        results_(results) {
    if (log.problem) report.problems.push_back(*log.problem);
  }

  /// Visits the object graph level by level.
  Task<Status> verify_tables() {
    for (const auto& [id, entry] : state_.tables) {
      next_level_.emplace_back(id, entry.version);
      report.intact_row_counts[id] = 0;
    }
    while (!next_level_.empty()) {
      const auto level = std::exchange(next_level_, {});
      const auto start_check = [&](std::size_t index) {
        return verify_object(level[index].first, level[index].second);
      };
      CO_RETURN_IF_ERROR(co_await run_concurrently(level.size(), kMaxConcurrentReads, start_check));
    }
    co_return Status();
  }

  /// Follows `verify_tables`. An object counts for the newest version that references it.
  Task<Status> verify_history() {
    const ObjectLoader load_object = make_store_loader(reader_);
    const auto load_with_retries = [&](ObjectReference object) {
      return retry_after_corruption(std::bind_front(load_object, object));
    };
    const HistoryReader history(
        load_with_retries,
        std::make_shared<CatalogSnapshot>(CatalogSnapshot().apply_changes(state_.lsn, {})),
        std::make_shared<HistoryState>(state_.history));
    CO_ASSIGN_OR_RETURN(HistoryInventory inventory, co_await list_history_objects(history));
    unlinked_objects_ = std::move(inventory.unlinked_objects);
    // By kind, so that each object follows all its parents.
    std::map<ObjectKind, std::map<ObjectId, std::pair<Lsn, ObjectReference>>> pending;
    const auto add_object = [&](Lsn lsn, const ObjectReference& object) {
      if (referenced_.contains(object.id)) return;
      const ObjectKind kind =
          has_child_objects(object.id.kind) ? object.id.kind : ObjectKind::kHistory;
      auto& entry = pending[kind][object.id];
      entry = {std::max(entry.first, lsn), object};
    };
    for (const auto& [lsn, object] : inventory.former_versions) add_object(lsn, object);
    for (const auto& [lsn, object] : inventory.segment_objects) {
      lsn > state_.history.horizon_lsn ? add_object(lsn, object)
                                       : unlinked_objects_.push_back({object});
    }
    while (!pending.empty()) {
      const auto level =
          pending.begin()->second | std::views::values | std::ranges::to<std::vector>();
      pending.erase(pending.begin());
      const auto verify_entry = [&](std::size_t index) {
        return verify_former_object(level[index].first, level[index].second, add_object);
      };
      CO_RETURN_IF_ERROR(
          co_await run_concurrently(level.size(), kMaxConcurrentReads, verify_entry));
    }
    co_return Status();
  }

  /// Reads each fence, because a listing can include deleted objects.
  Task<Status> verify_fences() {
    std::vector<Epoch> epochs;
    for (const auto& [epoch, epoch_state] : state_.epochs) epochs.push_back(epoch);
    const auto start_check = [&](std::size_t index) { return verify_fence(epochs[index]); };
    co_return co_await run_concurrently(epochs.size(), kMaxConcurrentReads, start_check);
  }

  Task<Status> find_garbage() {
    std::vector<ObjectReference> roots;
    for (std::size_t index = 0; index < state_.garbage.size(); ++index) {
      const proto::GarbageBatch batch = state_.garbage.get_batch(index);
      abandoned_.insert({Epoch{batch.abandoned_epoch()}, batch.abandoned_sequence()});
      for (const proto::Garbage& garbage : batch.objects()) {
        CO_ASSIGN_OR_RETURN(const ObjectReference object, decode_reference(garbage.object()));
        garbage_.insert(object.id);
        if (garbage.is_recursive()) roots.push_back(object);
      }
    }
    for (const Garbage& unlinked : unlinked_objects_) {
      if (referenced_.contains(unlinked.object.id)) continue;
      garbage_.insert(unlinked.object.id);
      if (unlinked.is_recursive) roots.push_back(unlinked.object);
    }
    const auto start_tree = [&](std::size_t index) { return add_garbage_tree(roots[index]); };
    co_return co_await run_concurrently(roots.size(), kMaxConcurrentReads, start_tree);
  }

  Task<Status> classify_keys(bool has_running_primary) {
    std::vector<std::string> unknown_keys;
    for (const auto& [key, size] : listing_) {
      const std::optional<ObjectId> id = parse_object_key(key);
      if (id && referenced_.contains(*id)) continue;
      if (id && (garbage_.contains(*id) || abandoned_.contains(id->transaction))) {
        ++report.garbage_count;
      } else if (id && has_running_primary && may_be_open(state_, id->transaction)) {
        ++report.uncommitted_count;
      } else if (id || is_probe_key(key)) {
        unknown_keys.push_back(key);
      }
    }
    const auto start_check = [&](std::size_t index) { return add_orphan(unknown_keys[index]); };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(unknown_keys.size(), kMaxConcurrentReads, start_check));
    std::ranges::sort(report.orphan_keys);
    co_return Status();
  }

  /// Whether a read after that of the log found an object absent, which may have been collected.
  bool has_unconfirmed_loss() const { return has_unconfirmed_loss_; }
  /// Whether an object that references others is unreadable.
  bool has_unknown_references() const { return has_unknown_references_; }

  /// Whether `verify_tables` fills `report.intact_row_counts`.
  bool counts_rows = false;
  VerificationReport report;

 private:
  Task<Status> verify_former_object(
      Lsn lsn, ObjectReference object,
      absl::FunctionRef<void(Lsn, const ObjectReference&)> add_child) {
    ++report.history_object_count;
    report.history_byte_count += object.size;
    CO_ASSIGN_OR_RETURN(const ObjectResult children, co_await check_object(object));
    if (children.objects) {
      for (const ObjectReference& child : *children.objects) add_child(lsn, child);
    } else {
      report.intact_history_lsn = std::max(report.intact_history_lsn.value_or(lsn), lsn);
    }
    co_return Status();
  }

  struct ObjectResult {
    /// Its children, or why it is missing or damaged.
    Result<std::vector<ObjectReference>> objects;
  };

  Task<Result<bool>> check_existence(std::string key) {
    const ByteRange first_byte{0, 1};
    const auto bytes = co_await reader_.read_range(std::move(key), first_byte, make_options());
    if (bytes || bytes.error().code == ErrorCode::kOutOfRange) co_return true;
    if (bytes.error().code == ErrorCode::kNotFound) co_return false;
    co_return std::unexpected(bytes.error());
  }

  Task<Result<proto::LogSlot>> read_slot(std::string key) {
    CO_ASSIGN_OR_RETURN(const ObjectContent content,
                        co_await reader_.read_object(key, make_options()));
    co_return decode_log_object<proto::LogSlot>(content.bytes);
  }

  Task<Status> verify_fence(Epoch epoch) {
    const std::string key = format_slot_key(state_.epochs.at(epoch).takeover_slot);
    const auto start_read = [&] { return read_slot(key); };
    const Result<proto::LogSlot> slot = co_await retry_after_corruption(start_read);
    if (!slot && is_store_failure(slot.error())) co_return std::unexpected(slot.error());
    // The fence of a reincarnation can substitute for those of earlier epochs.
    if (slot && is_takeover(*slot) && Epoch{slot->epoch()} >= epoch) co_return Status();
    report.epochs_without_fence.insert(epoch);
    const bool exists = slot || slot.error().code != ErrorCode::kNotFound;
    report.problems.push_back(fmt::format("the log lacks {}, the fence of epoch={}{}", key, epoch,
                                          exists ? ": the object is damaged or overwritten" : ""));
    co_return Status();
  }

  Task<Status> add_orphan(std::string key) {
    CO_ASSIGN_OR_RETURN(const bool exists, co_await check_existence(key));
    if (exists) report.orphan_keys.push_back(std::move(key));
    co_return Status();
  }

  std::optional<std::uint64_t> find_listed_size(const std::string& key) const {
    const auto listed = std::ranges::lower_bound(listing_, key, {}, &ListedObject::key);
    if (listed == listing_.end() || listed->key != key) return std::nullopt;
    return listed->size;
  }

  Task<Result<std::vector<ObjectReference>>> read_and_decode(ObjectReference object) {
    CO_ASSIGN_OR_RETURN(
        const ObjectContent content,
        co_await reader_.read_object(format_object_key(object.id), make_options(object.size)));
    if (!counts_rows) co_return list_child_objects(object, content.bytes.get_view());
    const auto record_row_counts = [this](const Manifest& manifest) {
      for (const ManifestBlock& stored : manifest.blocks) record_file_row_counts(stored);
    };
    co_return list_child_objects(object, content.bytes.get_view(), record_row_counts);
  }

  void record_file_row_counts(const ManifestBlock& stored) {
    if (stored.block.sliced_files.empty()) {
      block_row_counts_[stored.block.object.id] = stored.row_count;
    } else if (const Result<Block> block = decompress_block(stored)) {
      for (const RowGroup& group : block->row_groups)
        block_row_counts_[group.extent.object] += group.row_count;
    }
  }

  void count_intact_rows(TableId table, ObjectId object) {
    if (const auto block = block_row_counts_.find(object); block != block_row_counts_.end())
      report.intact_row_counts[table] += block->second;
  }

  /// Records `object` as referenced, and its problem if it has one. Errors: those of the store.
  Task<Result<ObjectResult>> check_object(ObjectReference object) {
    // Clones share objects.
    const bool is_first_reference = referenced_.insert(object.id).second;
    const std::string key = format_object_key(object.id);
    const bool is_data =
        object.id.kind == ObjectKind::kBlock || object.id.kind == ObjectKind::kIndex;
    if (is_data && !reads_listed_data_ && object.size > kMaxFullReadSize &&
        find_listed_size(key) == object.size) {
      // A listing can include deleted objects. After any error, the full read decides.
      const ByteRange last_byte{object.size - 1, 1};
      const auto bytes = co_await reader_.read_range(key, last_byte, make_options());
      if (bytes) {
        report.unverified_count += is_first_reference ? 1 : 0;
        co_return ObjectResult();
      }
    }
    if (!results_.contains(object.id)) {
      const auto start_read = [&] { return read_and_decode(object); };
      auto result = co_await retry_after_corruption(start_read);
      if (!result && is_store_failure(result.error())) co_return std::unexpected(result.error());
      has_unconfirmed_loss_ |= !result && result.error().code == ErrorCode::kNotFound;
      results_.emplace(object.id, std::move(result));
    }
    const auto& children = results_.at(object.id);
    if (!children && is_first_reference) report.problems.push_back(children.error().message);
    has_unknown_references_ |= !children && !is_data;
    co_return ObjectResult{children};
  }

  Task<Status> verify_object(TableId table, ObjectReference object) {
    if (!referenced_.contains(object.id)) {
      ++report.object_count;
      report.byte_count += object.size;
    }
    CO_ASSIGN_OR_RETURN(const ObjectResult result, co_await check_object(object));
    const auto& children = result.objects;
    if (children) {
      count_intact_rows(table, object.id);
      for (const ObjectReference& child : *children) next_level_.emplace_back(table, child);
      co_return Status();
    }
    if (children.error().code == ErrorCode::kUnsupportedFormatVersion) co_return Status();
    report.damaged_tables.insert(table);
    report.damaged_objects.emplace(object.id, table);
    if (object.id.kind < ObjectKind::kManifest) report.lost_tables.insert(table);
    co_return Status();
  }

  Task<Status> add_garbage_tree(ObjectReference object) {
    garbage_.insert(object.id);
    const auto start_read = [&] { return read_child_objects(reader_, object, make_options()); };
    const auto children = co_await retry_after_corruption(start_read);
    // No table needs garbage, and the children of a lost object are reported as orphans.
    if (!children && (children.error().code == ErrorCode::kNotFound ||
                      children.error().code == ErrorCode::kCorruptData))
      co_return Status();
    if (!children) co_return std::unexpected(children.error());
    for (const ObjectReference& child : *children)
      CO_RETURN_IF_ERROR(co_await add_garbage_tree(child));
    co_return Status();
  }

  ObjectReader& reader_;
  const LogState& state_;
  const std::vector<ListedObject>& listing_;
  bool reads_listed_data_;
  ObjectResults& results_;
  bool has_unconfirmed_loss_ = false;
  bool has_unknown_references_ = false;
  std::vector<std::pair<TableId, ObjectReference>> next_level_;
  absl::flat_hash_map<ObjectId, std::uint64_t> block_row_counts_;
  absl::flat_hash_set<ObjectId> referenced_;
  std::vector<Garbage> unlinked_objects_;
  absl::flat_hash_set<ObjectId> garbage_;
  absl::flat_hash_set<TransactionId> abandoned_;
};

}  // namespace

Task<Result<VerificationReport>> verify_database(ObjectReader& reader, ObjectWriter& lister,
                                                 Duration listing_delay) {
  CO_ASSIGN_OR_RETURN(const IncarnationId incarnation, co_await read_incarnation(reader));
  // Precedes the read of the log, so that the objects of later commits do not count as orphans.
  CO_ASSIGN_OR_RETURN(const auto objects, co_await list_database(lister));
  ObjectResults results;
  // An absent object is lost only if the log still references it afterwards.
  for (int round = 0; round < kMaxRoundCount; ++round) {
    CO_ASSIGN_OR_RETURN(const AuditedLog log,
                        co_await audit_stored_log(reader, &lister, incarnation));
    Verifier verifier(reader, log, objects, true, results);
    CO_RETURN_IF_ERROR(co_await verifier.verify_tables());
    CO_RETURN_IF_ERROR(co_await verifier.verify_history());
    if (verifier.has_unconfirmed_loss()) continue;
    CO_RETURN_IF_ERROR(co_await verifier.verify_fences());
    CO_RETURN_IF_ERROR(co_await verifier.find_garbage());
    CO_ASSIGN_OR_RETURN(const AuditedLog confirmed,
                        co_await confirm_log_end(reader, lister, log, listing_delay));
    if (confirmed.problem && confirmed.problem != log.problem)
      verifier.report.problems.push_back(*confirmed.problem);
    if (const auto message = describe_unrecorded_end(confirmed);
        message && has_crashed_primary(confirmed)) {
      verifier.report.problems.push_back(*message);
    } else {
      verifier.report.unrecorded_end = message;
    }
    // The missing part of a log or a table can reference any object.
    if (!confirmed.problem && !verifier.has_unknown_references())
      CO_RETURN_IF_ERROR(co_await verifier.classify_keys(confirmed.has_running_primary));
    co_return std::move(verifier.report);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "the primary collected objects before they could be read, in each of "
                       "round_count={} rounds; raise its --retention",
                       kMaxRoundCount);
}

Task<Result<VerificationReport>> find_missing_objects(ObjectReader& reader, ObjectWriter& lister,
                                                      const AuditedLog& log,
                                                      std::uint64_t max_verified_size) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await list_database(lister));
  ObjectResults results;
  std::uint64_t listed_size = 0;
  for (const auto& [key, size] : objects) listed_size += parse_object_key(key) ? size : 0;
  Verifier verifier(reader, log, objects, listed_size <= max_verified_size, results);
  verifier.counts_rows = true;
  CO_RETURN_IF_ERROR(co_await verifier.verify_fences());
  CO_RETURN_IF_ERROR(co_await verifier.verify_tables());
  CO_RETURN_IF_ERROR(co_await verifier.verify_history());
  co_return std::move(verifier.report);
}

}  // namespace fenceline
