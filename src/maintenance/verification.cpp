#include "maintenance/verification.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "catalog/object_graph.h"
#include "common/concurrency.h"
#include "history/history_inventory.h"
#include "log/database_identity.h"
#include "maintenance/object_walk.h"
#include "maintenance/repeated_reads.h"
#include "maintenance/verification_state.h"
#include "object_store/store_checks.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
constexpr int kMaxRoundCount = 10;
/// A round over more objects outlasts the retention, so the next one visits only what has changed.
/// The totals then include objects that only an earlier round's log references.
constexpr std::size_t kMaxRevisitedCount = 100'000;

/// Makes the report for one state of the log.
class Verifier {
 public:
  /// `walk` uses `reader` and `objects`.
  Verifier(BulkReader& reader, ObjectTable& objects, ObjectWalk& walk, const AuditedLog& log)
      : report{log.state.lsn, log.state.tables.size()},
        reader_(reader),
        objects_(objects),
        walk_(walk),
        state_(log.state),
        is_backup_(is_backup(log)) {
    if (log.problem) report.problems.push_back(*log.problem);
  }

  Task<Status> verify_tables() {
    std::vector<ObjectReference> versions;
    for (const auto& [table, entry] : state_.tables) {
      versions.push_back(entry.version);
      // Nobody can log in without the users, so their blocks are among those that are always read.
      if (entry.name.schema == "fenceline")
        CO_RETURN_IF_ERROR(co_await walk_.check_trees({&entry.version, 1}));
    }
    CO_ASSIGN_OR_RETURN(const auto trees, co_await walk_.check_trees(versions));
    for (const auto& [table, tree] : std::views::zip(state_.tables | std::views::keys, trees)) {
      for (const ObjectId& object : tree.damaged_objects) {
        if (add_problem(object) == ErrorCode::kUnsupportedFormatVersion) continue;
        report.damaged_tables.insert(table);
        report.damaged_objects.emplace(object, table);
        if (object.kind < ObjectKind::kManifest ||
            state_.tables.at(table).name == kCounterTableName)
          report.lost_tables.insert(table);
      }
    }
    report.object_count = walk_.get_totals().object_count;
    report.byte_count = walk_.get_totals().byte_count;
    report.unverified_count = walk_.get_totals().unverified_count;
    co_return Status();
  }

  /// Follows `verify_tables`. An object counts for the newest version that references it.
  Task<Status> verify_history() {
    const HistoryReader history(
        make_retrying_loader(reader_.get_reader()),
        std::make_shared<CatalogSnapshot>(CatalogSnapshot().apply_changes(state_.lsn, {})),
        std::make_shared<HistoryState>(state_.history));
    CO_ASSIGN_OR_RETURN(HistoryInventory inventory, co_await list_history_objects(history));
    unlinked_objects_ = std::move(inventory.unlinked_objects);
    auto roots = std::move(inventory.former_versions);
    for (const auto& [lsn, object] : inventory.segment_objects) {
      lsn > state_.history.horizon_lsn ? roots.push_back({lsn, object})
                                       : unlinked_objects_.push_back({object});
    }
    const auto root_objects = roots | std::views::values | std::ranges::to<std::vector>();
    CO_ASSIGN_OR_RETURN(const auto trees, co_await walk_.check_trees(root_objects));
    const std::set<ObjectId> current_objects = report.reported_objects;
    for (const auto& [lsn, tree] : std::views::zip(roots | std::views::keys, trees)) {
      for (const ObjectId& object : tree.damaged_objects) {
        has_unknown_references_ |= has_child_objects(object.kind);
        if (current_objects.contains(object) || state_.history.lost_objects->contains(object))
          continue;
        add_problem(object);
        report.intact_history_lsn = std::max(report.intact_history_lsn.value_or(lsn), lsn);
      }
    }
    report.history_object_count = walk_.get_totals().object_count - report.object_count;
    report.history_byte_count = walk_.get_totals().byte_count - report.byte_count;
    report.unverified_count = walk_.get_totals().unverified_count;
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
        objects_.get_entry(object.id).is_garbage = true;
        if (garbage.is_recursive()) roots.push_back(object);
      }
    }
    for (const Garbage& unlinked : unlinked_objects_) {
      ObjectTable::Entry& entry = objects_.get_entry(unlinked.object.id);
      if (entry.is_referenced) continue;
      entry.is_garbage = true;
      if (unlinked.is_recursive) roots.push_back(unlinked.object);
    }
    co_return co_await walk_.mark_garbage(roots);
  }

  /// Classifies the listed objects that are not referenced, and `probes`.
  Task<Status> classify_keys(const std::vector<ListedObject>& probes, bool has_running_primary) {
    // The missing part of a table can reference any object.
    if (has_unknown_references_) co_return Status();
    std::vector<std::string> unknown_keys;
    objects_.visit_entries([&](const ObjectId& id, const ObjectTable::Entry& entry) {
      if (!entry.is_listed || entry.is_referenced) return;
      if (entry.is_garbage || abandoned_.contains(id.transaction)) {
        ++report.garbage_count;
      } else if (is_backup_ ? !is_decided(state_, id)
                            : has_running_primary && may_be_open(state_, id.transaction)) {
        ++report.uncommitted_count;
      } else {
        unknown_keys.push_back(format_object_key(id));
      }
    });
    for (const ListedObject& probe : probes) {
      if (is_probe_key(probe.key)) unknown_keys.push_back(probe.key);
    }
    const auto start_check = [&](std::size_t index) {
      return add_orphan(std::move(unknown_keys[index]));
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(unknown_keys.size(), kMaxConcurrentReads, start_check));
    std::ranges::sort(report.orphan_keys);
    co_return Status();
  }

  Task<Status> verify_references() {
    CO_RETURN_IF_ERROR(co_await verify_fences());
    CO_RETURN_IF_ERROR(co_await verify_tables());
    co_return co_await verify_history();
  }

  VerificationReport report;

 private:
  /// Reports the missing or damaged `object` once. Returns the code of its error.
  ErrorCode add_problem(const ObjectId& object) {
    const Error& error = walk_.get_errors().at(object);
    if (report.reported_objects.insert(object).second) report.problems.push_back(error.message);
    has_unknown_references_ |= has_child_objects(object.kind);
    return error.code;
  }

  Task<Result<proto::LogSlot>> read_slot(std::string key) {
    const RequestOptions options{RequestClass::kCollection, make_deadline(std::chrono::minutes(1))};
    CO_ASSIGN_OR_RETURN(const ObjectContent content,
                        co_await reader_.get_reader().read_object(key, options));
    co_return decode_log_object<proto::LogSlot>(content.bytes);
  }

  Task<Status> verify_fence(Epoch epoch) {
    const std::string key = format_slot_key(state_.epochs.at(epoch).takeover_slot);
    const auto start_read = [&] { return read_slot(key); };
    const Result<proto::LogSlot> slot = co_await retry_after_corruption(start_read);
    if (!slot && is_store_failure(slot.error())) co_return std::unexpected(slot.error());
    if (slot && (is_fence(*slot, epoch) || is_late_write(*slot, epoch))) co_return Status();
    report.epochs_without_fence.insert(epoch);
    const bool exists = slot || slot.error().code != ErrorCode::kNotFound;
    report.problems.push_back(fmt::format("the log lacks {}, the fence of epoch={}{}", key, epoch,
                                          exists ? ": the object is damaged or overwritten" : ""));
    co_return Status();
  }

  Task<Status> add_orphan(std::string key) {
    CO_ASSIGN_OR_RETURN(const bool exists, co_await reader_.check_existence(key));
    if (exists) report.orphan_keys.push_back(std::move(key));
    co_return Status();
  }

  BulkReader& reader_;
  ObjectTable& objects_;
  ObjectWalk& walk_;
  const LogState& state_;
  const bool is_backup_;
  bool has_unknown_references_ = false;
  std::vector<Garbage> unlinked_objects_;
  absl::flat_hash_set<TransactionId> abandoned_;
};

/// Removes from `state` each table that `table_names` lacks.
Status select_tables(const std::vector<std::string>& table_names, LogState& state) {
  decltype(state.tables) selected_tables;
  for (const std::string& table_name : table_names) {
    const auto table = std::ranges::find_if(state.tables, [&](const auto& entry) {
      const QualifiedName& name = entry.second.name;
      return table_name == name.schema + "." + name.name ||
             (table_name == name.name && name.schema == kDefaultSchema);
    });
    if (table == state.tables.end())
      return make_error(ErrorCode::kUndefinedTable, "--table={:?} does not exist", table_name);
    selected_tables.insert(*table);
  }
  state.tables = std::move(selected_tables);
  return {};
}

std::ptrdiff_t count_absent_objects(const ObjectWalk& walk) {
  return std::ranges::count(walk.get_errors() | std::views::values, ErrorCode::kNotFound,
                            &Error::code);
}

Task<Result<VerificationReport>> run_rounds(ObjectReader& reader, ObjectWriter& lister,
                                            IncarnationId incarnation,
                                            const VerificationOptions& options,
                                            WalkOptions walk_options) {
  const bool covers_database = options.table_names.empty();
  BulkReader bulk_reader(reader, lister, options.reading);
  ObjectTable objects;
  std::vector<ListedObject> probes;
  // Precedes the read of the log, so that the objects of later commits do not count as orphans.
  if (covers_database) {
    CO_ASSIGN_OR_RETURN(probes, co_await list_after_delay(lister, std::string(kProbePrefix), {}));
    CO_ASSIGN_OR_RETURN(objects, co_await bulk_reader.list_objects());
  }
  ObjectWalk walk(bulk_reader, objects, std::move(walk_options));
  // An absent object is lost only if the log still references it afterwards.
  for (int round = 0; round < kMaxRoundCount; ++round) {
    if (walk.get_totals().object_count <= kMaxRevisitedCount) walk.reset_references();
    const std::ptrdiff_t absent_count = count_absent_objects(walk);
    CO_ASSIGN_OR_RETURN(AuditedLog log, co_await audit_stored_log(reader, &lister, incarnation));
    if (!covers_database) CO_RETURN_IF_ERROR(select_tables(options.table_names, log.state));
    Verifier verifier(bulk_reader, objects, walk, log);
    CO_RETURN_IF_ERROR(co_await verifier.verify_tables());
    if (covers_database) CO_RETURN_IF_ERROR(co_await verifier.verify_history());
    if (count_absent_objects(walk) > absent_count) continue;
    CO_RETURN_IF_ERROR(co_await verifier.verify_fences());
    if (covers_database) CO_RETURN_IF_ERROR(co_await verifier.find_garbage());
    CO_ASSIGN_OR_RETURN(const AuditedLog confirmed,
                        co_await confirm_log_end(reader, lister, log, options.listing_delay));
    if (confirmed.problem && confirmed.problem != log.problem)
      verifier.report.problems.push_back(*confirmed.problem);
    if (const auto message = describe_unrecorded_end(confirmed);
        message && has_crashed_primary(confirmed)) {
      verifier.report.problems.push_back(*message);
    } else {
      verifier.report.unrecorded_end = message;
    }
    // The missing part of a log can reference any object.
    if (!confirmed.problem)
      CO_RETURN_IF_ERROR(co_await verifier.classify_keys(probes, confirmed.has_running_primary));
    co_return std::move(verifier.report);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "the primary collected objects before they could be read, in each of "
                       "round_count={} rounds; raise its --retention",
                       kMaxRoundCount);
}

/// Like `read_incarnation`, but names the remedy if a database has lost its identity.
Task<Result<IncarnationId>> verify_identity(ObjectReader& reader, ObjectWriter& lister) {
  Result<IncarnationId> incarnation = co_await read_incarnation(reader);
  if (incarnation || !is_object_damage(incarnation.error())) co_return incarnation;
  CO_ASSIGN_OR_RETURN(const auto other_key, co_await find_database_key(reader, lister));
  if (!other_key) co_return incarnation;
  co_return make_error(ErrorCode::kCorruptData,
                       "`identity` is missing or damaged: {}; put it back, or stop every server "
                       "and run `fenceline reincarnate`",
                       incarnation.error().message);
}

}  // namespace

Task<Result<VerificationReport>> verify_database(ObjectReader& reader, ObjectWriter& lister,
                                                 VerificationOptions options) {
  CO_ASSIGN_OR_RETURN(const IncarnationId incarnation, co_await verify_identity(reader, lister));
  if (options.state_path.empty())
    co_return co_await run_rounds(reader, lister, incarnation, options, WalkOptions());
  const std::string database =
      fmt::format("store={:?} incarnation={:016x}", options.store_name, incarnation);
  CO_ASSIGN_OR_RETURN(auto state, VerificationState::open_file(options.state_path, database));
  const WalkOptions walk_options{
      .has_verified_children = std::bind_front(&VerificationState::contains_object, &state),
      .record_verified_children = std::bind_front(&VerificationState::append_object, &state)};
  auto report = co_await run_rounds(reader, lister, incarnation, options, walk_options);
  if (report && report->problems.empty()) CO_RETURN_IF_ERROR(state.remove_file());
  co_return report;
}

Task<Result<VerificationReport>> find_missing_objects(ObjectReader& reader, ObjectWriter& lister,
                                                      const AuditedLog& log,
                                                      std::uint64_t max_verified_size,
                                                      Duration listing_delay) {
  BulkReader bulk_reader(reader, lister, {.report_progress = print_progress});
  CO_ASSIGN_OR_RETURN(ObjectTable objects, co_await bulk_reader.list_objects(max_verified_size));
  const bool accepts_listed_size = objects.get_listed_size() > max_verified_size;
  if (accepts_listed_size) {
    // An earlier listing can include deleted objects.
    co_await sleep_for(std::max<Duration>(log.start_time + listing_delay - Clock::now(), {}));
    CO_ASSIGN_OR_RETURN(objects, co_await bulk_reader.list_objects());
  }
  ObjectWalk walk(bulk_reader, objects, {.accepts_listed_size = accepts_listed_size});
  Verifier verifier(bulk_reader, objects, walk, log);
  CO_RETURN_IF_ERROR(co_await verifier.verify_fences());
  CO_RETURN_IF_ERROR(co_await verifier.verify_tables());
  // A backup has checked its former versions as it copied them, and millions would take hours.
  if (!accepts_listed_size || !is_backup(log))
    CO_RETURN_IF_ERROR(co_await verifier.verify_history());
  co_return std::move(verifier.report);
}

Task<Result<VerificationReport>> find_orphans(ObjectReader& reader, ObjectWriter& lister,
                                              const AuditedLog& log, BulkReadOptions options) {
  BulkReader bulk_reader(reader, lister, std::move(options));
  CO_ASSIGN_OR_RETURN(ObjectTable objects, co_await bulk_reader.list_objects());
  ObjectWalk walk(bulk_reader, objects, {.accepts_listed_size = true});
  Verifier verifier(bulk_reader, objects, walk, log);
  CO_RETURN_IF_ERROR(co_await verifier.verify_references());
  CO_RETURN_IF_ERROR(co_await verifier.find_garbage());
  const std::vector<ListedObject> no_probes;
  if (!log.problem)
    CO_RETURN_IF_ERROR(co_await verifier.classify_keys(no_probes, /*has_running_primary=*/false));
  co_return std::move(verifier.report);
}

}  // namespace fenceline
