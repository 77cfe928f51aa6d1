#include "transfer/import_ledger.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

namespace fenceline::transfer {

Result<ImportLedger> ImportLedger::open(SqlClient& client, const std::string& quoted_table_name) {
  ASSIGN_OR_RETURN(const std::string schema, client.fetch_schema_name(quoted_table_name));
  ImportLedger ledger;
  ledger.quoted_name_ = quote_identifier(schema) + ".fenceline_imported_files";
  ledger.quoted_table_name_ = quoted_table_name;
  ASSIGN_OR_RETURN(
      const auto rows,
      client.fetch_rows("SELECT $1::text::regclass::oid, to_regclass($2::text) IS NULL",
                        {quoted_table_name, ledger.quoted_name_}));
  ledger.table_oid_ = rows.at(0).at(0);
  // IF NOT EXISTS alone would need the privilege to create tables.
  if (rows.at(0).at(1) == "t") {
    RETURN_IF_ERROR(client.execute(fmt::format(
        "CREATE TABLE IF NOT EXISTS {} (table_oid bigint, url text, entity_tag text NOT NULL, "
        "imported_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (table_oid, url))",
        ledger.quoted_name_)));
  }
  return ledger;
}

Status ImportLedger::remove_imported_objects(SqlClient& client,
                                             std::vector<ObjectInput>& objects) const {
  const std::string selection =
      fmt::format("FROM {} WHERE table_oid = {}", quoted_name_, table_oid_);
  ASSIGN_OR_RETURN(auto rows, client.fetch_rows("SELECT url, entity_tag " + selection, {}));
  std::map<std::string, std::string> entity_tags;
  for (std::vector<std::string>& row : rows)
    entity_tags[std::move(row.at(0))] = std::move(row.at(1));
  for (const auto& [file, entity_tag] : objects) {
    const auto entry = entity_tags.find(file.get_name());
    if (entry == entity_tags.end() || entry->second == entity_tag) continue;
    return make_error(
        ErrorCode::kDataException,
        "{}: the object has changed since its import; to import it again, first delete "
        "its rows from {}, and its entry from {}",
        entry->first, quoted_table_name_, quoted_name_);
  }
  const auto is_imported = [&](const ObjectInput& object) {
    return entity_tags.contains(object.file.get_name());
  };
  const std::size_t imported_count = std::erase_if(objects, is_imported);
  // The catalog needs no privilege on the table, and its count is exact.
  ASSIGN_OR_RETURN(
      rows,
      client.fetch_rows("SELECT 1 FROM pg_catalog.pg_class WHERE oid = $1::oid AND reltuples > 0",
                        {table_oid_}));
  if (!rows.empty()) return check_other_tables(client, objects);
  if (imported_count == 0) return {};
  return make_error(ErrorCode::kDataException,
                    "some of these objects were imported into {}, but it has no rows; to import "
                    "them again, run DELETE {}",
                    quoted_table_name_, selection);
}

Status ImportLedger::check_other_tables(SqlClient& client,
                                        std::span<const ObjectInput> objects) const {
  if (objects.empty()) return {};
  std::set<std::string> urls;
  for (const ObjectInput& object : objects) urls.insert(object.file.get_name());
  const std::string sql = fmt::format(
      "SELECT url, table_oid FROM {0} WHERE url BETWEEN $1 AND $2 AND "
      "NOT EXISTS (SELECT 1 FROM {0} WHERE table_oid = {1})",
      quoted_name_, table_oid_);
  ASSIGN_OR_RETURN(const auto rows, client.fetch_rows(sql, {*urls.begin(), *urls.rbegin()}));
  for (const std::vector<std::string>& row : rows) {
    if (!urls.contains(row.at(0))) continue;
    return make_error(
        ErrorCode::kDataException,
        "{0}: the object was imported into another table, from which {1} may have its rows; if it "
        "lacks them, see docs/import-export.md; if it has them, run INSERT INTO {2} SELECT {3}, "
        "url, entity_tag, imported_at FROM {2} WHERE table_oid = {4} ON CONFLICT DO NOTHING",
        row.at(0), quoted_table_name_, quoted_name_, table_oid_, row.at(1));
  }
  return {};
}

Result<std::vector<InputFile>> ImportLedger::insert_entries(
    SqlClient& client, std::span<const ObjectInput> objects) const {
  std::vector<std::string> parameters;
  std::vector<std::string> tuples;
  for (const auto& [file, entity_tag] : objects) {
    parameters.insert(parameters.end(), {file.get_name().string(), entity_tag});
    tuples.push_back(
        fmt::format("({}, ${}, ${})", table_oid_, parameters.size() - 1, parameters.size()));
  }
  const std::string sql = fmt::format(
      "INSERT INTO {} (table_oid, url, entity_tag) VALUES {} ON CONFLICT (table_oid, url) DO "
      "NOTHING RETURNING url",
      quoted_name_, fmt::join(tuples, ", "));
  ASSIGN_OR_RETURN(const auto rows, client.fetch_rows(sql, parameters));
  std::vector<InputFile> files;
  for (const ObjectInput& object : objects) {
    if (std::ranges::contains(rows, std::vector{object.file.get_name().string()}))
      files.push_back(object.file);
  }
  return files;
}

Status ImportLedger::check_table_identity(SqlClient& client) const {
  ASSIGN_OR_RETURN(const auto rows,
                   client.fetch_rows("SELECT $1::text::regclass::oid", {quoted_table_name_}));
  if (rows.at(0).at(0) == table_oid_) return {};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "another table has replaced {} during the import; earlier batches are in the "
                    "former table",
                    quoted_table_name_);
}

}  // namespace fenceline::transfer
