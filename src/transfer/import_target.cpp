#include "transfer/import_target.h"

#include <algorithm>
#include <array>

namespace fenceline::transfer {
namespace {

constexpr auto kOperationsWithoutNewRows = std::to_array<std::string_view>(
    {"MAINTENANCE", "DELETE", "CREATE INDEX", "DROP INDEX", "COMMENT", "GRANT", "REVOKE"});

}  // namespace

Result<ImportTarget> ImportTarget::describe(SqlClient& client, const std::string& quoted_name) {
  // The catalogs need no privilege on the table, and their row counts are exact.
  const char* sql =
      "SELECT nspname, c.relname, c.oid, s.relname, s.oid, incarnation_id || '/' || table_id, "
      "now(), row_count, partition_count > 1 "
      "FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace "
      "LEFT JOIN pg_catalog.pg_inherits ON inhrelid = c.oid "
      "JOIN pg_catalog.pg_class s ON s.oid = coalesce(inhparent, c.oid) "
      "JOIN fenceline.tables ON schema_name = nspname AND table_name = s.relname "
      "CROSS JOIN fenceline.incarnation WHERE c.oid = $1::text::regclass";
  ASSIGN_OR_RETURN(const auto rows, client.fetch_rows(sql, {quoted_name}));
  if (rows.empty()) return make_error(ErrorCode::kUndefinedTable, "{} is no table", quoted_name);
  const std::vector<std::string>& row = rows.front();
  ImportTarget target{.quoted_name = quoted_name,
                      .schema = row[0],
                      .name = row[1],
                      .oid = row[2],
                      .stored_name = row[3],
                      .stored_oid = row[4],
                      .identity = row[5],
                      .start_time = row[6],
                      .row_count = std::stoull(row[7]),
                      .has_several_partitions = row[8] == "t"};
  if (!target.is_partition()) return target;
  ASSIGN_OR_RETURN(target.row_count, client.fetch_integer("SELECT " + target.format_row_count()));
  target.has_several_partitions = false;
  return target;
}

std::string ImportTarget::format_row_count() const {
  return fmt::format(
      "coalesce((SELECT row_count FROM fenceline.{} WHERE schema_name = {} AND table_name = {}{}), "
      "0)",
      is_partition() ? "partitions" : "tables", quote_literal(schema), quote_literal(stored_name),
      is_partition() ? " AND partition_name = " + quote_literal(name) : "");
}

Result<RowHistory> RowHistory::fetch(SqlClient& client, const ImportTarget& target,
                                     const std::string& since) {
  ASSIGN_OR_RETURN(
      const auto rows,
      client.fetch_rows("SELECT application_name, committed_at, operation, partition_name, "
                        "rows_after = 0 FROM fenceline.history WHERE schema_name = $1 AND "
                        "table_name = $2 AND committed_at >= $3 "
                        "ORDER BY lsn, operation <> 'DROP TABLE', rows_after",
                        {target.schema, target.stored_name, since}));
  RowHistory history{since};
  for (const std::vector<std::string>& row : rows) {
    const std::string& operation = row[2];
    const std::string& partition_name = row[3];
    const bool concerns_all_rows = partition_name.empty() || target.is_partition();
    if (target.is_partition() && !partition_name.empty() && partition_name != target.name) continue;
    // A table that takes the name of a dropped one can already have rows.
    if (row[4] == "t" && operation != "DROP TABLE") {
      if (!concerns_all_rows) continue;
      history = {.start_time = row[1], .starts_empty = true};
    } else if (operation == "COPY") {
      history.copy_applications.insert(row[0]);
    } else if (!std::ranges::contains(kOperationsWithoutNewRows, operation)) {
      history.has_other_commits = true;
    }
  }
  return history;
}

Result<std::optional<PartitionRemoval>> PartitionRemoval::fetch(SqlClient& client,
                                                                const ImportTarget& target) {
  if (!target.is_partition()) return std::nullopt;
  // In the history of release 3, a partition that one transaction replaces only loses its rows.
  const char* sql =
      "SELECT lsn, committed_at FROM fenceline.history WHERE schema_name = $1 AND "
      "partition_name = $2 AND (operation ~ '^DROP PARTITION' OR rows_before > 0 AND "
      "rows_after = 0 AND operation !~ 'DELETE|TRUNCATE|UPDATE|MERGE') ORDER BY lsn DESC LIMIT 1";
  ASSIGN_OR_RETURN(const auto rows, client.fetch_rows(sql, {target.schema, target.name}));
  if (rows.empty()) return std::nullopt;
  return PartitionRemoval{rows[0].at(0), rows[0].at(1)};
}

Result<bool> has_history_since(SqlClient& client, const ImportTarget& target,
                               const std::string& since) {
  const bool needs_savepoint = client.is_in_transaction();
  if (needs_savepoint) RETURN_IF_ERROR(client.execute("SAVEPOINT history_test"));
  const auto rows = client.fetch_rows(
      fmt::format("SELECT * FROM {}.{} FOR SYSTEM_TIME AS OF $1::timestamptz LIMIT 0",
                  quote_identifier(target.schema), quote_identifier(target.stored_name)),
      {since});
  if (!rows && rows.error().code != ErrorCode::kDataException) return std::unexpected(rows.error());
  if (needs_savepoint)
    RETURN_IF_ERROR(client.execute("ROLLBACK TO history_test; RELEASE history_test"));
  return rows.has_value();
}

}  // namespace fenceline::transfer
