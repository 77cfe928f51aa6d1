#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "log/history_format.pb.h"
#include "log/history_state.h"

namespace fenceline {

/// For a commit of release 3, which has no `row_transfers`. Returns one without a source for each
/// table without partitions that has been emptied or restored, or has passed its content on.
std::vector<proto::RowTransfer> infer_row_removals(const proto::CommitDescription& description);

/// Which partitions have the content of which other tables, after exchanges and restores. Unlike
/// `RowLineage`, it knows only the present, but it outlasts the history for tables without
/// partitions, such as staging tables and detached partitions.
class ReceivedRows {
 public:
  /// A table and the name of its partition, which is empty if it has none.
  using Location = std::pair<TableId, std::string>;

  /// The end position of content that a table still has.
  static constexpr Lsn kPresentLsn{UINT64_MAX};

  /// As of the released position of `state`, which must outlive it.
  explicit ReceivedRows(const HistoryState& state);

  /// In log order.
  void add_commit(const proto::HistoryCommit& commit);
  void encode_holders(const std::function<bool(TableId)>& is_dropped,
                      proto::HistoryIndex& index) const;

  /// Returns the partitions of other tables that have content of `sources`, and that no VACUUM FULL
  /// has rewritten since. Their files, bounds and indexes can keep the deleted values of `sources`.
  std::vector<Location> list_stale_partitions(const std::set<TableId>& sources) const;
  /// Returns the other tables for which the commits of release 3 leave open whether they have
  /// received content of `sources`, each with the last commit that can have removed that content.
  /// A purge of such a table ends that state.
  std::map<TableId, Lsn> find_possible_receivers(const std::set<TableId>& sources) const;

 private:
  struct Content {
    std::set<TableId> sources;
    bool is_rewritten = false;
    /// Those of the replaced contents that a later restore can take.
    std::set<TableId> former_sources;
  };

  /// Release 3 names no partition in a transfer. This follows those from a table with partitions to
  /// one without.
  void add_table_transfers(const proto::CommitDescription& description);
  void add_transfer(const proto::RowTransfer& transfer);
  /// For a commit of release 3 that is not applied yet. Returns the tables whose content each
  /// target can have after it.
  std::map<TableId, std::set<TableId>> infer_possible_sources(
      const proto::CommitDescription& description) const;
  /// Also applies `add_table_transfers`.
  void add_release_3_commit(const proto::CommitDescription& description);
  void transfer_possible_sources(const proto::RowTransfer& transfer);
  std::set<TableId> list_possible_sources(TableId table, bool includes_former) const;
  void add_possible_sources(TableId table, const std::set<TableId>& sources);
  /// The present commit has replaced all content of `table`.
  void end_possible_sources(TableId table);
  /// Returns the tables that have had the content of `location`, its own too.
  std::set<TableId> list_holders(const Location& location) const;
  void set_sources(const Location& location, std::set<TableId> sources);
  /// Whether the present commit or a later one restores an earlier version of `table`.
  bool has_pending_restore(TableId table) const;

  const HistoryState& state_;
  /// Of the present commit.
  Lsn lsn_;
  std::map<Location, Content> contents_;
  /// By table and source, the position of `find_possible_receivers`.
  std::map<TableId, std::map<TableId, Lsn>> possible_sources_;
};

}  // namespace fenceline
