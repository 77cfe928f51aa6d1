#include "transaction_simulator/storage_checker.h"

#include <fmt/ranges.h>

#include "catalog/object_graph.h"
#include "common/concurrency.h"
#include "transaction_simulator/table_reading.h"

namespace fenceline::transaction_simulator {
namespace {

const RequestOptions kOptions;

std::unexpected<Error> make_object_error(const ObjectId& object, std::string_view problem) {
  return make_error(ErrorCode::kCorruptData, "{} {}", format_object_key(object), problem);
}

}  // namespace

Task<Status> StorageChecker::add_object_tree(ObjectReference root, ObjectSet& objects) {
  objects.insert(root.id);
  const auto children = co_await read_child_objects(bucket_.objects, root, kOptions);
  if (!children) co_return make_object_error(root.id, "is referenced, but missing or corrupt");
  for (const ObjectReference& child : *children)
    CO_RETURN_IF_ERROR(co_await add_object_tree(child, objects));
  co_return Status();
}

Task<Status> StorageChecker::check_garbage(TransactionId id, const Commit& commit) {
  for (const TableChange& change : commit.changes) {
    table_objects_.erase(change.id);
    if (!change.new_entry) continue;
    CO_RETURN_IF_ERROR(
        co_await add_object_tree(change.new_entry->version, table_objects_[change.id]));
  }
  for (const Garbage& garbage : proposed_garbage_.at(id)) {
    logged_garbage_.insert(garbage.object.id);
    if (garbage.is_recursive)
      CO_RETURN_IF_ERROR(co_await add_object_tree(garbage.object, logged_garbage_));
  }
  ObjectSet candidates = std::exchange(referenced_objects_, {});
  for (const auto& [table, objects] : table_objects_) {
    for (const ObjectId& object : objects) {
      if (logged_garbage_.contains(object))
        co_return make_object_error(object, "is referenced, but logged as garbage");
      referenced_objects_.insert(object);
    }
  }
  CO_ASSIGN_OR_RETURN(const auto uploads,
                      co_await bucket_.objects.list_objects(format_key_prefix(id), "", kOptions));
  for (const ListedObject& upload : uploads) candidates.insert(*parse_object_key(upload.key));
  for (const ObjectId& object : candidates) {
    if (!referenced_objects_.contains(object) && !logged_garbage_.contains(object))
      co_return make_object_error(object, "is neither referenced nor garbage");
  }
  co_return Status();
}

Task<Status> StorageChecker::check_presence() {
  for (const ObjectId& object : referenced_objects_) {
    const auto content = co_await bucket_.objects.read_object(format_object_key(object), kOptions);
    if (!content) co_return make_object_error(object, "is referenced, but missing");
  }
  co_return Status();
}

Task<Status> StorageChecker::check_rows(const Commit& commit, const DatabaseState& expected) {
  for (const TableChange& change : commit.changes) {
    for (std::size_t table_index = 0; table_index < kTableCount; ++table_index) {
      const std::string name = format_table_name(table_index);
      if (!change.new_entry || change.new_entry->name.name != name) continue;
      CO_ASSIGN_OR_RETURN(const auto table, co_await catalog_.load_table(*change.new_entry));
      CO_ASSIGN_OR_RETURN(const auto stored_rows, co_await read_table_rows(cache_, table));
      Rows rows;
      for (const StoredRow& row : stored_rows) {
        if (table_index != kKeylessTable && !select_rows(rows, row.key).empty())
          co_return make_error(ErrorCode::kCorruptData, "{} has duplicate key={}", name, row.key);
        rows.emplace(row.key, row.value);
      }
      if (rows == expected[table_index]) continue;
      co_return make_error(ErrorCode::kCorruptData, "{} has rows={}, but a serial execution has {}",
                           name, rows, expected[table_index]);
    }
  }
  co_return Status();
}

void StorageChecker::run_check(Task<Status> check) {
  if (const Status status = run_to_completion(std::move(check)); !status)
    environment_.report_violation("at lsn={}: {}", lsn_, status.error().message);
}

void StorageChecker::check_commit(TransactionId id, const Commit& commit,
                                  const DatabaseState& expected) {
  lsn_ = commit.lsn;
  run_check(check_garbage(id, commit));
  check_referenced_objects();
  run_check(check_rows(commit, expected));
}

void StorageChecker::check_referenced_objects() { run_check(check_presence()); }

}  // namespace fenceline::transaction_simulator
