#pragma once

#include <set>

#include "catalog/catalog.h"
#include "log/log_state.h"
#include "transaction_simulator/statement.h"
#include "transaction_simulator/store.h"

namespace fenceline::transaction_simulator {

/// Reads each committed version from the bucket, through a cache that no server shares. No virtual
/// time passes during a check.
class StorageChecker {
 public:
  StorageChecker(Environment& environment, Bucket& bucket)
      : environment_(environment), bucket_(bucket) {}

  void record_proposal(TransactionId id, std::vector<Garbage> garbage) {
    proposed_garbage_[id] = std::move(garbage);
  }
  /// For each commit in order: its tables have the rows of `expected`, and its garbage is exactly
  /// what it has unlinked or has uploaded in vain.
  void check_commit(TransactionId id, const Commit& commit, const DatabaseState& expected);
  /// Checks that the bucket has each object that the last commit's tables reference.
  void check_referenced_objects();

 private:
  using ObjectSet = std::set<ObjectId>;

  Task<Status> add_object_tree(ObjectReference root, ObjectSet& objects);
  Task<Status> check_garbage(TransactionId id, const Commit& commit);
  Task<Status> check_presence();
  Task<Status> check_rows(const Commit& commit, const DatabaseState& expected);
  void run_check(Task<Status> check);

  Environment& environment_;
  Bucket& bucket_;
  ObjectCache cache_{bucket_.objects, nullptr, {}};
  Catalog catalog_{cache_};
  Lsn lsn_;
  std::map<TransactionId, std::vector<Garbage>> proposed_garbage_;
  std::map<TableId, ObjectSet> table_objects_;
  ObjectSet referenced_objects_;
  ObjectSet logged_garbage_;
};

}  // namespace fenceline::transaction_simulator
