#include "transfer/import_ledger.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>

namespace fenceline::transfer {
namespace {

/// Keeps a statement below the protocol's limit of 65,535 parameters.
constexpr std::size_t kMaxStatementEntryCount = 10'000;
/// Bounds the statement in an error. The next import prints that of the remaining objects.
constexpr std::size_t kMaxPrintedRangeCount = 50;
/// Precedes the time of a batch's entries, in microseconds, at the end of its application_name.
constexpr std::string_view kBatchLabel = " batch ";

std::string format_microseconds(std::string_view time) {
  return fmt::format("(extract(epoch FROM {}) * 1000000)::bigint", time);
}

std::set<std::string> list_urls(std::span<const ObjectInput> objects) {
  std::set<std::string> urls;
  for (const ObjectInput& object : objects) urls.insert(object.file.get_name());
  return urls;
}

/// Any user can create a relation with that name, so this checks the columns that are read. Returns
/// for each name whether the ledger can have archived entries.
Result<std::map<std::string, bool>> list_readable_ledgers(SqlClient& client) {
  const char* sql =
      "SELECT nspname, count(*) = 4 FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON "
      "n.oid = relnamespace JOIN pg_catalog.pg_attribute ON attrelid = c.oid WHERE relname = "
      "'fenceline_imported_files' AND relkind = 'r' AND (attname = 'table_oid' AND atttypid = 20 "
      "OR attname IN ('url', 'table_identity') AND atttypid = 25 OR attname = 'imported_at' AND "
      "atttypid = 1184) GROUP BY nspname, c.oid HAVING count(*) FILTER (WHERE attname <> "
      "'table_identity') = 3 AND has_table_privilege(c.oid, 'SELECT')";
  ASSIGN_OR_RETURN(const auto rows, client.fetch_rows(sql, {}));
  std::map<std::string, bool> ledgers;
  for (const std::vector<std::string>& row : rows)
    ledgers[quote_identifier(row.at(0)) + ".fenceline_imported_files"] = row.at(1) == "t";
  return ledgers;
}

/// Whether the server keeps the version before its last commit. The table is older than that
/// commit.
Result<bool> has_previous_version(SqlClient& client, const std::string& quoted_table_name) {
  ASSIGN_OR_RETURN(const std::uint64_t lsn, client.fetch_integer("SELECT fenceline_replay_lsn()"));
  const auto rows =
      client.fetch_rows(fmt::format("SELECT * FROM {} FOR SYSTEM_VERSION AS OF {} LIMIT 0",
                                    quoted_table_name, lsn - 1),
                        {});
  if (!rows && rows.error().code != ErrorCode::kDataException) return std::unexpected(rows.error());
  return rows.has_value();
}

}  // namespace

Result<ImportLedger> ImportLedger::open(SqlClient& client, const std::string& quoted_table_name) {
  ImportLedger ledger;
  ASSIGN_OR_RETURN(ledger.target_, ImportTarget::describe(client, quoted_table_name));
  const ImportTarget& target = ledger.target_;
  ledger.quoted_name_ = quote_identifier(target.schema) + ".fenceline_imported_files";
  RETURN_IF_ERROR(ledger.prepare_table(client));
  ledger.own_condition_ = "table_oid = " + target.oid;
  if (!ledger.has_identity_columns_) return ledger;
  RETURN_IF_ERROR(ledger.delete_unpaired_entries(client));
  // A rename keeps the identity, and a recovered or restored database keeps the name. An entry with
  // neither is of a former holder of the OID, and so is each older one.
  ASSIGN_OR_RETURN(
      const auto rows,
      client.fetch_rows(fmt::format("SELECT max(imported_at) FROM {} WHERE table_oid = {} AND "
                                    "table_name <> $1 AND split_part(table_identity, ' ', 1) <> $2",
                                    ledger.quoted_name_, target.oid),
                        {target.name, target.identity}));
  if (const std::string& time = rows.at(0).at(0); !time.empty()) {
    ledger.inherited_condition_ =
        fmt::format("{} AND imported_at <= {}", ledger.own_condition_, quote_literal(time));
    ledger.own_condition_ += " AND imported_at > " + quote_literal(time);
  }
  return ledger;
}

Status ImportLedger::prepare_table(SqlClient& client) {
  const char* sql =
      "SELECT attname IS NOT NULL, pg_has_role(relowner, 'USAGE') FROM pg_catalog.pg_class c LEFT "
      "JOIN pg_catalog.pg_attribute ON attrelid = c.oid AND attname = 'table_identity' WHERE c.oid "
      "= to_regclass($1::text)";
  ASSIGN_OR_RETURN(const auto rows, client.fetch_rows(sql, {quoted_name_}));
  has_identity_columns_ = true;
  // IF NOT EXISTS alone would need the privilege to create tables.
  if (rows.empty()) {
    return client.execute(fmt::format(
        "CREATE TABLE IF NOT EXISTS {} (table_oid bigint, url text, entity_tag text NOT NULL, "
        "imported_at timestamptz NOT NULL DEFAULT now(), table_name text, table_identity text, "
        "PRIMARY KEY (table_oid, url))",
        quoted_name_));
  }
  if (rows[0].at(0) == "t") return {};
  has_identity_columns_ = rows[0].at(1) == "t";
  if (!has_identity_columns_) return {};
  return client.execute(fmt::format(
      "ALTER TABLE {0} ADD IF NOT EXISTS table_name text, ADD IF NOT EXISTS table_identity text; "
      "INSERT INTO {0} SELECT -{1}, '#' || url, entity_tag, imported_at, NULL, table_oid::text "
      "FROM {0} WHERE table_oid > 0 AND url <> '' AND isfinite(imported_at) ON CONFLICT DO NOTHING",
      quoted_name_, format_microseconds("imported_at")));
}

Status ImportLedger::delete_unpaired_entries(SqlClient& client) const {
  const std::string partitions =
      target_.is_partition()
          ? fmt::format("e.table_oid = {} AND e.table_name IS NOT NULL", target_.oid)
          : fmt::format(
                "(e.table_oid, e.table_name) IN (SELECT oid::bigint, relname::text FROM "
                "pg_catalog.pg_class JOIN pg_catalog.pg_inherits ON inhrelid = oid WHERE inhparent "
                "= {})",
                target_.oid);
  const std::array selections{
      fmt::format("FROM {0} e WHERE {1} AND url NOT IN (SELECT url FROM {0} WHERE table_oid = {2})",
                  quoted_name_, partitions, target_.stored_oid),
      fmt::format("FROM {0} e WHERE table_oid = {1} AND table_identity LIKE '% {2}' AND NOT EXISTS "
                  "(SELECT 1 FROM {0} p WHERE p.url = e.url AND "
                  "p.table_oid::text = split_part(e.table_identity, ' ', 2))",
                  quoted_name_, target_.stored_oid, target_.is_partition() ? target_.oid : "%")};
  for (const std::string& selection : selections) {
    // Only then is the privilege to delete required.
    ASSIGN_OR_RETURN(const std::uint64_t count,
                     client.fetch_integer("SELECT count(*) " + selection));
    if (count > 0) RETURN_IF_ERROR(client.execute("DELETE " + selection));
  }
  return {};
}

Result<std::map<std::string, std::string>> ImportLedger::fetch_entity_tags(
    SqlClient& client, const std::string& condition) const {
  ASSIGN_OR_RETURN(
      auto rows,
      client.fetch_rows(
          fmt::format("SELECT url, entity_tag FROM {} WHERE {}", quoted_name_, condition), {}));
  std::map<std::string, std::string> entity_tags;
  for (std::vector<std::string>& row : rows)
    entity_tags[std::move(row.at(0))] = std::move(row.at(1));
  return entity_tags;
}

Status ImportLedger::remove_imported_objects(SqlClient& client, std::vector<ObjectInput>& objects) {
  RETURN_IF_ERROR(check_inherited_entries(client, objects));
  if (target_.is_partition()) {
    ASSIGN_OR_RETURN(parent_entity_tags_,
                     fetch_entity_tags(client, "table_oid = " + target_.stored_oid));
  }
  ASSIGN_OR_RETURN(const auto entity_tags, fetch_entity_tags(client, own_condition_));
  for (const auto& [file, entity_tag] : objects) {
    const auto entry = entity_tags.find(file.get_name());
    if (entry != entity_tags.end() && entry->second != entity_tag)
      return make_change_error(entry->first);
  }
  const auto is_imported = [&](const ObjectInput& object) {
    return entity_tags.contains(object.file.get_name());
  };
  const std::set<std::string> urls = list_urls(objects);
  const std::size_t imported_count = std::erase_if(objects, is_imported);
  // Only a later count includes the rows of every entry that was read.
  ASSIGN_OR_RETURN(const ImportTarget current, ImportTarget::describe(client, target_.quoted_name));
  if (current.row_count == 0) {
    if (imported_count == 0) return {};
    return make_error(ErrorCode::kDataException,
                      "some of these objects were imported into {}, but it has no rows; to import "
                      "them again, run DELETE FROM {} WHERE {}",
                      target_.quoted_name, quoted_name_, own_condition_);
  }
  if (imported_count > 0) {
    RETURN_IF_ERROR(check_uncertain_entries(client));
    RETURN_IF_ERROR(check_former_partition(client, urls));
  }
  ASSIGN_OR_RETURN(const std::vector<ForeignEntry> entries, fetch_foreign_entries(client, objects));
  if (entries.empty()) return {};
  // No table had the rows of these objects before their oldest entry.
  ASSIGN_OR_RETURN(const bool lacks_rows,
                   has_only_own_batches(client, entries.front().imported_at));
  if (lacks_rows) return {};
  return make_foreign_entry_error(entries);
}

Result<std::size_t> ImportLedger::select_initial_objects(SqlClient& client,
                                                         std::vector<ObjectInput>& objects) const {
  ASSIGN_OR_RETURN(const std::vector<ForeignEntry> entries, fetch_moved_entries(client, objects));
  if (entries.empty()) return 0;
  ASSIGN_OR_RETURN(const bool sees_history, has_history_since(client, target_, target_.start_time));
  ASSIGN_OR_RETURN(const bool is_retained,
                   has_previous_version(client, entries.front().quoted_ledger_name));
  // In a ledger without an archive, the name of a batch does not reach the history.
  if (sees_history && is_retained && has_identity_columns_) return 0;
  const auto urls =
      entries | std::views::transform(&ForeignEntry::url) | std::ranges::to<std::set>();
  const auto others = std::ranges::stable_partition(
      objects, [&](const ObjectInput& object) { return urls.contains(object.file.get_name()); });
  return objects.size() - others.size();
}

Status ImportLedger::check_inherited_entries(SqlClient& client,
                                             std::span<const ObjectInput> objects) const {
  if (inherited_condition_.empty()) return {};
  ASSIGN_OR_RETURN(const auto entity_tags, fetch_entity_tags(client, inherited_condition_));
  for (const ObjectInput& object : objects) {
    if (!entity_tags.contains(object.file.get_name())) continue;
    return make_error(ErrorCode::kDataException,
                      "{}: the object was imported into another table, which had the OID that {} "
                      "has now; to give that table's entries an unused OID, run UPDATE {} SET "
                      "table_oid = (SELECT max(table_oid) + 4294967296 FROM {}) WHERE {}",
                      object.file.get_name().string(), target_.quoted_name, quoted_name_,
                      quoted_name_, inherited_condition_);
  }
  return {};
}

Status ImportLedger::check_uncertain_entries(SqlClient& client) const {
  if (!has_identity_columns_) return {};
  const std::string identity = quote_literal(target_.identity);
  // The entries that a user has copied have no identity either.
  const std::string condition = fmt::format(
      "{0} AND url <> '' AND coalesce(split_part(table_identity, ' ', 1) <> {1}, "
      "NOT EXISTS (SELECT 1 FROM {2} WHERE {0} AND table_identity IS NOT NULL))",
      own_condition_, identity, quoted_name_);
  const std::string sql = fmt::format(
      "SELECT newest, EXISTS (SELECT 1 FROM {0} WHERE table_name = $1 AND table_oid <> {2} AND "
      "imported_at > newest AND split_part(table_identity, ' ', 1) <> {3}) FROM (SELECT "
      "max(imported_at) AS newest FROM {0} WHERE {1}) entries",
      quoted_name_, condition, target_.oid, identity);
  ASSIGN_OR_RETURN(const auto rows, client.fetch_rows(sql, {target_.name}));
  if (rows.at(0).at(0).empty()) return {};
  ASSIGN_OR_RETURN(const RowHistory history, RowHistory::fetch(client, target_, rows[0][0]));
  if (!history.starts_empty && rows[0].at(1) != "t") return {};
  return make_error(ErrorCode::kDataException,
                    "the entries of {0} are older than its rows, so they may be those of a table "
                    "that had its OID; if it lacks their rows, add 4294967296 to their table_oid; "
                    "if it has them, run UPDATE {1} SET table_identity = {2} || "
                    "coalesce(substring(table_identity FROM ' .*'), '') WHERE {3}",
                    target_.quoted_name, quoted_name_, identity, condition);
}

Status ImportLedger::check_former_partition(SqlClient& client,
                                            const std::set<std::string>& urls) const {
  if (!has_identity_columns_) return {};
  ASSIGN_OR_RETURN(const auto removal, PartitionRemoval::fetch(client, target_));
  if (!removal) return {};
  const std::string identity = quote_literal(target_.identity + ' ' + removal->lsn);
  const std::string condition =
      fmt::format("{} AND url <> '' AND imported_at < {} AND table_identity IS DISTINCT FROM {}",
                  own_condition_, quote_literal(removal->time), identity);
  ASSIGN_OR_RETURN(const auto entity_tags, fetch_entity_tags(client, condition));
  for (const std::string& url : entity_tags | std::views::keys) {
    if (!urls.contains(url)) continue;
    return make_error(
        ErrorCode::kDataException,
        "{0}: the object was imported into a former partition named {1}; if {1} lacks "
        "its rows, use DELETE FROM {2} WHERE {3}; if it has them, run UPDATE {2} SET "
        "table_identity = {4} WHERE {3}",
        url, target_.quoted_name, quoted_name_, condition, identity);
  }
  return {};
}

std::string ImportLedger::make_foreign_condition(const std::string& quoted_ledger_name,
                                                 bool is_archived) const {
  if (quoted_ledger_name != quoted_name_) return "true";
  if (!is_archived) return fmt::format("NOT ({})", own_condition_);
  // As in `open`, the OID counts only with the identity or the name. Release 3 recorded neither.
  return fmt::format(
      "NOT (table_identity IN ('{0}', '{1}') OR starts_with(table_identity, '{1} ') AND "
      "(split_part(table_identity, ' ', 2) = {2} OR table_identity = '{1} ' || "
      "split_part(table_identity, ' ', 2) || {3}))",
      target_.oid, target_.stored_oid, quote_literal(target_.identity),
      quote_literal(' ' + target_.stored_name));
}

Result<std::vector<ImportLedger::ForeignEntry>> ImportLedger::fetch_foreign_entries(
    SqlClient& client, std::span<const ObjectInput> objects) const {
  std::vector<ForeignEntry> entries;
  if (objects.empty()) return entries;
  const std::set<std::string> urls = list_urls(objects);
  ASSIGN_OR_RETURN(const auto ledgers, list_readable_ledgers(client));
  for (const auto& [ledger_name, has_archive] : ledgers) {
    for (const bool is_archived : {false, true}) {
      if (is_archived && !has_archive) continue;
      const std::string prefix = is_archived ? "#" : "";
      const std::string_view column = is_archived ? "table_identity" : "table_oid";
      const std::string sql = fmt::format(
          "SELECT url, {}, imported_at, {} FROM {} WHERE url BETWEEN $1 AND $2 AND {} AND "
          "imported_at < 'infinity' AND imported_at > coalesce((SELECT imported_at FROM {} WHERE "
          "{} AND url = ''), '-infinity') ORDER BY url",
          column, format_microseconds("imported_at"), ledger_name,
          make_foreign_condition(ledger_name, is_archived), quoted_name_, own_condition_);
      ASSIGN_OR_RETURN(const auto rows,
                       client.fetch_rows(sql, {prefix + *urls.begin(), prefix + *urls.rbegin()}));
      std::size_t range_index = 0;
      for (const std::vector<std::string>& row : rows) {
        std::string url = row.at(0).substr(prefix.size());
        if (!urls.contains(url)) {
          ++range_index;
          continue;
        }
        entries.emplace_back(
            std::move(url),
            fmt::format("{} = {}", column, is_archived ? quote_literal(row[1]) : row[1]), row[2],
            std::stoll(row[3]), ledger_name, is_archived, range_index);
      }
    }
  }
  std::ranges::stable_sort(entries, {}, &ForeignEntry::microseconds);
  return entries;
}

Result<bool> ImportLedger::has_only_own_batches(SqlClient& client, const std::string& since) const {
  ASSIGN_OR_RETURN(const RowHistory history, RowHistory::fetch(client, target_, since));
  if (history.has_other_commits) return false;
  if (!history.copy_applications.empty()) {
    const std::string sql =
        fmt::format("SELECT DISTINCT {} FROM {} WHERE {} AND isfinite(imported_at)",
                    format_microseconds("imported_at"), quoted_name_, own_condition_);
    ASSIGN_OR_RETURN(const auto rows, client.fetch_rows(sql, {}));
    const auto batch_times = rows | std::views::join | std::ranges::to<std::set>();
    for (const std::string& name : history.copy_applications) {
      const std::size_t offset = name.rfind(kBatchLabel);
      if (offset == std::string::npos ||
          !batch_times.contains(name.substr(offset + kBatchLabel.size())))
        return false;
    }
  }
  if (history.starts_empty) return true;
  return has_history_since(client, target_, since);
}

std::unexpected<Error> ImportLedger::make_foreign_entry_error(
    std::span<const ForeignEntry> entries) const {
  const ForeignEntry& first = entries.front();
  const std::string prefix = first.is_archived ? "#" : "";
  std::map<std::size_t, std::set<std::string>> ranges;
  for (const ForeignEntry& entry : entries) {
    if (entry.table_condition == first.table_condition &&
        entry.quoted_ledger_name == first.quoted_ledger_name)
      ranges[entry.range_index].insert(prefix + entry.url);
  }
  std::size_t object_count = 0;
  std::vector<std::string> conditions;
  for (const std::set<std::string>& urls :
       ranges | std::views::values | std::views::take(kMaxPrintedRangeCount)) {
    object_count += urls.size();
    conditions.push_back(fmt::format("url BETWEEN {} AND {}", quote_literal(*urls.begin()),
                                     quote_literal(*urls.rbegin())));
  }
  return make_error(
      ErrorCode::kDataException,
      "{}: {} objects, this one among them, were imported into another table, from which {} may "
      "have their rows; if it lacks them, see docs/import-export.md; if it has them all, run "
      "INSERT INTO {} (table_oid, url, entity_tag) SELECT {}, {}, entity_tag FROM {} WHERE "
      "{} AND ({}) ORDER BY imported_at DESC ON CONFLICT DO NOTHING",
      ranges.begin()->second.begin()->substr(prefix.size()), object_count, target_.quoted_name,
      quoted_name_, target_.oid, first.is_archived ? "substr(url, 2)" : "url",
      first.quoted_ledger_name, first.table_condition, fmt::join(conditions, " OR "));
}

std::unexpected<Error> ImportLedger::make_change_error(std::string_view url) const {
  return make_error(ErrorCode::kDataException,
                    "{}: the object has changed since its import; to import it again, first delete "
                    "its rows from {}, and its entry from {}",
                    url, target_.quoted_name, quoted_name_);
}

Result<std::set<std::string>> ImportLedger::write_entries(SqlClient& client,
                                                          std::span<const ObjectInput> objects,
                                                          bool is_for_parent,
                                                          std::string_view conflict_action) const {
  std::vector<std::string> parameters;
  if (has_identity_columns_) parameters = {target_.name, target_.identity};
  if (is_for_parent) parameters = {target_.stored_name, target_.identity + ' ' + target_.oid};
  std::vector<std::string> tuples;
  for (const auto& [file, entity_tag] : objects) {
    parameters.insert(parameters.end(), {file.get_name().string(), entity_tag});
    tuples.push_back(fmt::format(
        "({}, ${}, ${}{})", is_for_parent ? target_.stored_oid : target_.oid, parameters.size() - 1,
        parameters.size(), has_identity_columns_ ? ", $1, $2" : ""));
  }
  const std::string sql = fmt::format(
      "INSERT INTO {} (table_oid, url, entity_tag{}) VALUES {} ON CONFLICT (table_oid, url) DO {} "
      "RETURNING url",
      quoted_name_, has_identity_columns_ ? ", table_name, table_identity" : "",
      fmt::join(tuples, ", "), conflict_action);
  ASSIGN_OR_RETURN(const auto rows, client.fetch_rows(sql, parameters));
  return rows | std::views::join | std::ranges::to<std::set>();
}

Status ImportLedger::archive_entries(SqlClient& client,
                                     std::span<const ObjectInput> objects) const {
  if (!has_identity_columns_ || objects.empty()) return {};
  std::vector<std::string> parameters{
      fmt::format("{} {} {}", target_.stored_oid, target_.identity, target_.stored_name)};
  std::vector<std::string> tuples;
  for (const auto& [file, entity_tag] : objects) {
    parameters.insert(parameters.end(), {'#' + file.get_name().string(), entity_tag});
    tuples.push_back(
        fmt::format("(${}::text, ${}::text)", parameters.size() - 1, parameters.size()));
  }
  const std::string sql = fmt::format(
      "INSERT INTO {} (table_oid, url, entity_tag, table_identity) SELECT -{}, url, entity_tag, "
      "$1::text FROM (VALUES {}) files (url, entity_tag) ON CONFLICT DO NOTHING",
      quoted_name_, format_microseconds("now()"), fmt::join(tuples, ", "));
  return client.fetch_rows(sql, parameters).transform([](const auto&) {});
}

Result<std::vector<ObjectInput>> ImportLedger::insert_entries(
    SqlClient& client, std::span<const ObjectInput> objects) const {
  std::vector<ObjectInput> inserted_objects;
  for (const auto chunk : objects | std::views::chunk(kMaxStatementEntryCount)) {
    ASSIGN_OR_RETURN(const std::vector<ObjectInput> inserted, insert_entry_chunk(client, chunk));
    inserted_objects.insert(inserted_objects.end(), inserted.begin(), inserted.end());
  }
  return inserted_objects;
}

Result<std::vector<ObjectInput>> ImportLedger::insert_entry_chunk(
    SqlClient& client, std::span<const ObjectInput> objects) const {
  ASSIGN_OR_RETURN(const std::set<std::string> urls,
                   write_entries(client, objects, /*is_for_parent=*/false, "NOTHING"));
  std::map<std::string, std::string> entity_tags;
  if (urls.size() < objects.size()) {
    ASSIGN_OR_RETURN(entity_tags, fetch_entity_tags(client, own_condition_));
  }
  std::vector<ObjectInput> inserted_objects;
  for (const ObjectInput& object : objects) {
    const std::string url = object.file.get_name();
    if (urls.contains(url)) {
      inserted_objects.push_back(object);
    } else if (entity_tags[url] != object.entity_tag) {
      return make_change_error(url);
    }
  }
  if (!target_.is_partition() || !has_identity_columns_ || inserted_objects.empty())
    return inserted_objects;
  // The parent gets these rows too, and its keys exclude a concurrent import into it.
  ASSIGN_OR_RETURN(const std::set<std::string> parent_urls,
                   write_entries(client, inserted_objects, /*is_for_parent=*/true, "NOTHING"));
  for (const std::string& url : urls) {
    if (parent_urls.contains(url) || parent_entity_tags_.contains(url)) continue;
    return make_error(ErrorCode::kDataException,
                      "{}: another import has meanwhile loaded the object into the parent of {}",
                      url, target_.quoted_name);
  }
  return inserted_objects;
}

Status ImportLedger::finish_batch(SqlClient& client, std::span<const ObjectInput> objects) const {
  ASSIGN_OR_RETURN(const auto rows,
                   client.fetch_rows("SELECT " + format_microseconds("now()"), {}));
  const std::string& batch_time = rows.at(0).at(0);
  RETURN_IF_ERROR(client.execute(fmt::format(
      "SELECT set_config('application_name', left(current_setting('application_name'), 40) || "
      "'{}{}', true)",
      kBatchLabel, batch_time)));
  // The history has the name at the transaction's last write.
  for (const auto chunk : objects | std::views::chunk(kMaxStatementEntryCount))
    RETURN_IF_ERROR(archive_entries(client, chunk));
  return {};
}

Status ImportLedger::replace_entries(SqlClient& client,
                                     std::span<const ObjectInput> objects) const {
  RETURN_IF_ERROR(check_inherited_entries(client, objects));
  ASSIGN_OR_RETURN(
      const auto privileges,
      client.fetch_rows("SELECT has_table_privilege($1::text, 'UPDATE')", {quoted_name_}));
  // An entry that keeps its former entity tag makes a later import refuse the object.
  const std::string_view action =
      privileges.at(0).at(0) == "t" ? "UPDATE SET entity_tag = excluded.entity_tag" : "NOTHING";
  for (const auto chunk : objects | std::views::chunk(kMaxStatementEntryCount)) {
    RETURN_IF_ERROR(write_entries(client, chunk, /*is_for_parent=*/false, action));
    RETURN_IF_ERROR(archive_entries(client, chunk));
  }
  return {};
}

Status ImportLedger::check_table_identity(SqlClient& client) const {
  ASSIGN_OR_RETURN(const auto rows,
                   client.fetch_rows("SELECT $1::text::regclass::oid", {target_.quoted_name}));
  if (rows.at(0).at(0) == target_.oid) return {};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "another table has replaced {} during the import; earlier batches are in the "
                    "former table",
                    target_.quoted_name);
}

Result<std::vector<ImportLedger::ForeignEntry>> ImportLedger::fetch_moved_entries(
    SqlClient& client, std::span<const ObjectInput> objects) const {
  ASSIGN_OR_RETURN(std::vector<ForeignEntry> entries, fetch_foreign_entries(client, objects));
  std::erase_if(entries, [&](const ForeignEntry& entry) {
    return entry.table_condition == "table_oid = " + target_.stored_oid;
  });
  return entries;
}

Status ImportLedger::check_moved_rows(SqlClient& client, std::span<const ObjectInput> objects,
                                      std::uint64_t row_count) const {
  ASSIGN_OR_RETURN(const std::vector<ForeignEntry> entries, fetch_moved_entries(client, objects));
  if (entries.empty()) return {};
  ASSIGN_OR_RETURN(const bool lacks_rows, has_only_own_batches(client, target_.start_time));
  if (lacks_rows) return {};
  // No other session can delete the uncommitted rows, so an equal count excludes all other rows.
  ASSIGN_OR_RETURN(const std::uint64_t table_row_count,
                   client.fetch_integer("SELECT " + target_.format_row_count()));
  if (table_row_count == row_count) return {};
  return make_foreign_entry_error(entries);
}

}  // namespace fenceline::transfer
