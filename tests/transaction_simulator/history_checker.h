#pragma once

#include <set>

#include "log/log_state.h"
#include "transaction_simulator/store.h"

namespace fenceline::transaction_simulator {

/// Keeps every version of every table, and compares the history and its garbage with them.
class HistoryChecker {
 public:
  using ObjectSet = std::set<ObjectId>;

  HistoryChecker(Environment& environment, Bucket& bucket, Duration retention)
      : environment_(environment), bucket_(bucket), retention_(retention) {}

  Lsn get_last_lsn() const { return Lsn{positions_.size() - 1}; }
  const HistoryState& get_history() const { return history_; }
  const std::map<TableId, TableEntry>& get_tables(Lsn lsn) const {
    return positions_.at(lsn.value).tables;
  }

  /// For each slot that a server applies: no readable version references garbage, and no version
  /// has expired within the retention period.
  void check_slot(const LogState& state, std::span<const Commit> commits);
  /// Follows each purge of `name`, which was requested at `request_lsn`. If it has succeeded, no
  /// readable version may reference a former object of its tables from now on.
  void record_purge(const QualifiedName& name, Lsn request_lsn, bool has_succeeded);
  /// No readable version may reference `object` from now on.
  void record_orphan(const ObjectId& object) { garbage_.insert(object); }
  /// Returns a key that should have been deleted by now, if there is one. Once `is_expired`, that
  /// is each object that no current version references.
  std::optional<std::string> find_uncollected_key(bool is_expired);
  /// Checks that the bucket has each object of each readable version.
  void check_presence();
  ObjectSet list_readable_objects(const LogState& state) {
    return list_readable_objects(state.history, state.history.horizon_lsn, state.lsn);
  }

 private:
  struct Position {
    std::map<TableId, TableEntry> tables;
    TimePoint commit_time;
  };

  /// The tree is read from the bucket at the first call, as far as it exists.
  const ObjectSet& get_tree(const ObjectReference& root);
  ObjectSet list_readable_objects(const HistoryState& history, Lsn first_lsn, Lsn last_lsn);
  ObjectSet list_readable_objects(Lsn first_lsn) {
    return list_readable_objects(history_, first_lsn, get_last_lsn());
  }
  bool is_in_bucket(const ObjectId& object);

  Environment& environment_;
  Bucket& bucket_;
  const Duration retention_;
  SlotIndex next_slot_ = 0;
  HistoryState history_;
  /// By LSN.
  std::vector<Position> positions_{1};
  std::map<ObjectId, ObjectSet> trees_;
  ObjectSet garbage_;
  ObjectSet purged_objects_;
  /// An earlier purge may have ended any version before it.
  Lsn last_purge_lsn_;
};

}  // namespace fenceline::transaction_simulator
