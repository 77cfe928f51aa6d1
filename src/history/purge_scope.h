#pragma once

#include <map>
#include <set>
#include <vector>

#include "history/history_reader.h"
#include "history/purge_request.h"

namespace fenceline {

/// The tables that can have the values of a purge, according to the records of the history.
struct PurgeScope {
  QualifiedName name;
  /// The table that has `name`, the dropped ones that had it within the history, and the former
  /// parents whose own purge would wait for this one.
  std::set<TableId> named_tables;
  /// With their names, the tables whose readable former versions have rows in a partition table
  /// `name`.
  std::map<TableId, QualifiedName> former_parents;
  /// The other existing tables that had it. They are not purged for that reason.
  std::vector<QualifiedName> renamed_tables;
  /// The tables whose former versions can have rows that a named table has held.
  std::set<TableId> holding_tables;
  /// The partitions of those tables that can still have their deleted values.
  std::vector<StalePartition> stale_partitions;
  /// The tables with partitions that may have received such values under release 3, in unknown
  /// partitions. Their own purge must come first.
  std::vector<QualifiedName> undecided_tables;
  /// The other possible receivers. `stale_partitions` has all their partitions.
  std::set<TableId> rewritten_tables;
  /// The tables that may have held such rows at a time of which the history has no details.
  std::set<TableId> earlier_tables;
  /// All of the above, and each table that can have a common object with one of them.
  std::set<TableId> connected_tables;
  /// Whether one of `connected_tables` is in a sharing group, or will be.
  bool has_sharing_group = false;
  /// `named_tables`, and the tables that were dropped with `name` before the history began.
  std::set<TableId> source_tables;
};

std::unexpected<Error> make_partition_error(std::string_view name, std::string_view parent_name);

/// `names` has the candidates in the order of search_path. Reads the history's segments, and the
/// partition maps of possible parents. Without `has_transfers`, each table counts as an earlier
/// one. So do `extra_tables`. `marked_tables` count only as connected ones.
/// Errors: kUndefinedTable; kObjectNotInPrerequisiteState if a dropped
/// table's name precedes that of another table; kWrongObjectType for a dropped partition.
Task<Result<PurgeScope>> find_purge_scope(const HistoryReader& reader,
                                          const std::vector<QualifiedName>& names,
                                          bool has_transfers, const std::set<TableId>& extra_tables,
                                          std::set<TableId> marked_tables);

}  // namespace fenceline
