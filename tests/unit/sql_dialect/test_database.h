#pragma once

#include <duckdb.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sql/dialect/duckdb_conversion.h"
#include "sql/dialect/duckdb_errors.h"
#include "sql/dialect/duckdb_setup.h"
#include "sql/dialect/statement_translation.h"

namespace fenceline {

using TextRow = std::vector<std::optional<std::string>>;

/// Runs translated statements on an in-memory DuckDB. Failures throw.
class TestDatabase {
 public:
  TestDatabase() {
    register_postgres_functions(*database_->instance);
    context.resolve_relation = [this](const std::string&, const std::string& name,
                                      RelationUse use) -> Result<Relation> {
      relation_uses.emplace_back(name, use);
      if (!relations.contains(name))
        return make_error(ErrorCode::kUndefinedTable, "no table {}", name);
      return relations.at(name);
    };
  }

  /// Stores the result of `sql` as the table `name`.
  void create_table(const std::string& name, std::string_view sql) {
    const TranslatedStatement statement = get_or_throw(translate_statement(sql, context));
    execute_duckdb(fmt::format("CREATE TABLE {} AS {}", name, statement.duckdb_sql), {});
    Relation& relation = relations[name] = {name};
    for (const ResultColumn& column : statement.result_columns)
      relation.columns.push_back({column.name, column.type});
  }

  /// Returns the text of the result of `statement`, whose columns have `types`.
  std::vector<TextRow> fetch_rows(const TranslatedStatement& statement,
                                  const std::vector<DataType>& types,
                                  const std::vector<std::string>& parameters = {}) {
    duckdb::vector<duckdb::Value> values;
    for (std::size_t index = 0; index < parameters.size(); ++index) {
      const DataType& type = statement.parameter_types[index];
      values.push_back(
          to_duckdb_value(type, get_or_throw(parse_text(type, parameters[index], {}))));
    }
    const auto result = execute_duckdb(statement.duckdb_sql, values);
    std::vector<TextRow> rows;
    while (const auto chunk = result->Fetch()) {
      const std::size_t first_row = rows.size();
      rows.resize(first_row + chunk->size(), TextRow(types.size()));
      for (std::size_t index = 0; index < types.size(); ++index) {
        ColumnVector column(types[index].get_physical_type());
        append_duckdb_vector(column, types[index], chunk->data[index], chunk->size());
        for (std::size_t row = 0; row < chunk->size(); ++row) {
          if (column.is_null(row)) continue;
          append_text(rows[first_row + row][index].emplace(), types[index], column, row,
                      settings.format_options);
        }
      }
    }
    return rows;
  }

  TranslationContext context;
  ExecutionSettings settings;
  std::map<std::string, Relation> relations;
  std::vector<std::pair<std::string, RelationUse>> relation_uses;

 private:
  static duckdb::unique_ptr<duckdb::DuckDB> open_database() {
    duckdb::DBConfig config;
    config.options.enable_external_access = false;
    config.options.autoinstall_known_extensions = false;
    config.options.autoload_known_extensions = false;
    config.options.maximum_threads = 1;
    return duckdb::make_uniq<duckdb::DuckDB>(nullptr, &config);
  }

  duckdb::unique_ptr<duckdb::QueryResult> execute_duckdb(const std::string& sql,
                                                         duckdb::vector<duckdb::Value> values) {
    set_execution_settings(*connection_.context, settings);
    const auto prepared = connection_.Prepare(sql);
    if (prepared->HasError()) prepared->error.Throw();
    auto result = prepared->Execute(values, false);
    if (result->HasError()) result->ThrowError();
    return result;
  }

  duckdb::unique_ptr<duckdb::DuckDB> database_ = open_database();
  duckdb::Connection connection_{*database_};
};

}  // namespace fenceline
