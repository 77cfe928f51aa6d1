// Usage: fenceline-garbage-checker DIRECTORY SLOT_KEY...
//
// DIRECTORY holds a copy of a database whose garbage is not collected. Compares the garbage of each
// COMMIT in the slots with `diff_versions`, and that with a full walk of the object graph.

#include <filesystem>
#include <fstream>
#include <span>
#include <sstream>

#include "catalog/version_diff.h"
#include "log/log_format.h"
#include "support/memory_object_store.h"
#include "support/object_walk.h"

namespace fenceline {
namespace {

class GarbageChecker {
 public:
  explicit GarbageChecker(const std::filesystem::path& directory) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (!entry.is_regular_file()) continue;
      const std::string key = entry.path().lexically_relative(directory);
      const SharedBytes bytes((std::ostringstream() << std::ifstream(entry.path()).rdbuf()).str());
      std::ignore = run_to_completion(store_.write_object(key, bytes, {}, {}));
      if (const auto id = parse_object_key(key)) uploads_[id->transaction].insert(*id);
    }
  }

  void check_slot(const std::string& key) {
    const SharedBytes bytes = run_to_completion(store_.read_object(key, {})).value().bytes;
    const auto slot = decode_log_object<proto::LogSlot>(bytes).value();
    for (const proto::LogRecord& record : slot.records()) {
      if (record.type() == proto::LogRecord::COMMIT)
        check_commit(key, {Epoch{slot.epoch()}, record.transaction_sequence()}, record);
    }
  }

  std::size_t commit_count = 0;
  std::size_t mismatch_count = 0;
  std::set<ObjectKind> unlinked_kinds;

 private:
  ObjectIds expand_garbage(const proto::LogRecord& record) {
    ObjectIds ids;
    for (const proto::Garbage& garbage : record.garbage()) {
      const ObjectReference object = decode_reference(garbage.object()).value();
      ids.merge(garbage.is_recursive() ? walk_objects(store_, {object}) : ObjectIds{object.id});
    }
    return ids;
  }

  void check_commit(const std::string& key, TransactionId transaction,
                    const proto::LogRecord& record) {
    std::vector<ObjectReference> base_versions;
    std::vector<ObjectReference> new_versions;
    for (const proto::TableChange& encoded : record.changes()) {
      const TableChange change = decode_change(encoded).value();
      if (change.base_version) base_versions.push_back(*change.base_version);
      if (change.new_entry) new_versions.push_back(change.new_entry->version);
    }
    const VersionDiff diff =
        run_to_completion(diff_versions(store_, base_versions, new_versions, {})).value();
    const ObjectIds base_ids = walk_objects(store_, base_versions);
    const ObjectIds new_ids = walk_objects(store_, new_versions);
    compare_ids(key + " linked", collect_ids(diff.linked), subtract_ids(new_ids, base_ids));
    compare_ids(key + " unlinked", collect_ids(diff.unlinked), subtract_ids(base_ids, new_ids));
    const ObjectIds& uploads = uploads_[transaction];
    compare_ids(key + " linked without an upload", subtract_ids(collect_ids(diff.linked), uploads),
                {});

    ObjectIds garbage = expand_garbage(record);
    // A transaction does not upload a deferred object that it has replaced.
    std::erase_if(garbage, [&](const ObjectId& id) {
      return id.transaction == transaction && !uploads.contains(id);
    });
    ObjectIds expected_garbage = subtract_ids(uploads, collect_ids(diff.linked));
    expected_garbage.merge(collect_ids(diff.unlinked));
    compare_ids(key + " garbage", garbage, expected_garbage);
    ++commit_count;
    for (const ObjectReference& object : diff.unlinked) unlinked_kinds.insert(object.id.kind);
  }

  void compare_ids(const std::string& subject, const ObjectIds& actual, const ObjectIds& expected) {
    std::vector<ObjectId> mismatches;
    std::ranges::set_symmetric_difference(actual, expected, std::back_inserter(mismatches));
    mismatch_count += mismatches.size();
    for (const ObjectId& id : mismatches) {
      fmt::println("{}: {} has count={}, expected {}", subject, format_object_key(id),
                   actual.count(id), expected.count(id));
    }
  }

  MemoryObjectStore store_;
  std::map<TransactionId, ObjectIds> uploads_;
};

}  // namespace
}  // namespace fenceline

int main(int argument_count, char** arguments) {
  if (argument_count < 2) return 2;
  fenceline::GarbageChecker checker(arguments[1]);
  for (const char* key : std::span(arguments + 2, arguments + argument_count))
    checker.check_slot(key);
  fmt::println("commit_count={} unlinked_kind_count={} mismatch_count={}", checker.commit_count,
               checker.unlinked_kinds.size(), checker.mismatch_count);
  return checker.mismatch_count == 0 ? 0 : 1;
}
