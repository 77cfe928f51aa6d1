#pragma once

#include <optional>
#include <set>

#include "transfer/sql_client.h"

namespace fenceline::transfer {

/// The table of an import, as the catalogs described it at `start_time`.
struct ImportTarget {
  static Result<ImportTarget> describe(SqlClient& client, const std::string& quoted_name);

  bool is_partition() const { return stored_oid != oid; }
  /// Returns an SQL expression for the present `row_count`.
  std::string format_row_count() const;

  std::string quoted_name;
  std::string schema;
  std::string name;
  std::string oid;
  /// Those of the parent of a partition, or else `name` and `oid`.
  std::string stored_name;
  std::string stored_oid;
  /// The database's incarnation and the stored table's ID. Unlike an OID, no other table gets it.
  std::string identity;
  /// The text of a timestamptz on the server's clock.
  std::string start_time;
  std::uint64_t row_count = 0;
  bool has_several_partitions = false;
};

/// What `fenceline.history` shows of the commits that can have given a table rows.
struct RowHistory {
  /// Summarizes the commits from `since` on, or from a later moment at which the table was empty.
  static Result<RowHistory> fetch(SqlClient& client, const ImportTarget& target,
                                  const std::string& since);

  /// The text of a timestamptz: `since`, or that later moment.
  std::string start_time;
  bool starts_empty = false;
  /// The `application_name` of each transaction whose only command was COPY, as in a batch.
  std::set<std::string> copy_applications;
  /// Whether there is any other one, such as an INSERT, an EXCHANGE PARTITION or a RESTORE.
  bool has_other_commits = false;
};

/// The last commit in `fenceline.history` that removed a partition with the name of a target. The
/// next partition of that name has the same OID and identity.
struct PartitionRemoval {
  /// Returns nothing if there is none, or if `target` is no partition. Every table of the schema
  /// counts, because the parent can have had any name.
  static Result<std::optional<PartitionRemoval>> fetch(SqlClient& client,
                                                       const ImportTarget& target);

  std::string lsn;
  /// The text of a timestamptz.
  std::string time;
};

/// Whether `RowHistory::fetch` sees every commit from `since` on. It does not if the user may not
/// read the table, or if that part of the history has expired.
Result<bool> has_history_since(SqlClient& client, const ImportTarget& target,
                               const std::string& since);

}  // namespace fenceline::transfer
