// Input: the name of a query below, a value and a pattern, separated by tabs. Covers the parsers
// that SQL functions run on their arguments: regular expressions, LIKE patterns and templates.

#include <absl/strings/str_split.h>

#include <duckdb/common/error_data.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>
#include <map>

#include "fuzzer.h"
#include "schema/text_format.h"
#include "sql/dialect/sql_exception.h"
#include "sql/dialect/statement_translation.h"
#include "sql/engine/duckdb_errors.h"
#include "sql/engine/duckdb_setup.h"

namespace fenceline {
namespace {

constexpr auto kExpressions = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"like", "ARRAY[$1 LIKE $2, $1 ILIKE $2, $1 LIKE $2 ESCAPE '#']"},
    {"similar", "$1 SIMILAR TO $2"},
    {"match", "regexp_match($1, $2)"},
    {"replace", "regexp_replace($1, $2, $1, 'gi')"},
    {"split", "regexp_split_to_array($1, $2)"},
    {"format", "format($2, $1, 7, NULL)"},
    {"number", "to_char($1::numeric, $2)"},
    {"timestamp", "to_char($1::timestamptz, $2)"},
    {"interval", "to_char($1::interval, $2)"},
    {"to_timestamp", "to_timestamp($1, $2)"},
    {"decode", "decode($1, $2)"},
});

class PatternQueries {
 public:
  PatternQueries() {
    register_postgres_functions(*database_.instance);
    set_execution_settings(*connection_.context, {});
    const std::vector<DataType> types(2, DataType{TypeId::kText});
    for (const auto& [name, expression] : kExpressions) {
      const Result<TranslatedStatement> translated =
          translate_statement(fmt::format("SELECT {}", expression), {.parameter_types = types});
      statements_[name] = connection_.Prepare(translated.value().duckdb_sql);
      FENCELINE_ASSERT(!statements_[name]->HasError());
    }
  }

  void run_query(std::string_view name, const std::string& value, const std::string& pattern) {
    const auto statement = statements_.find(name);
    if (statement == statements_.end()) return;
    duckdb::vector<duckdb::Value> parameters{value, pattern};
    const auto result = statement->second->Execute(parameters, false);
    if (!result->HasError()) return;
    const Error error = translate_exception(result->GetErrorObject());
    if (error.code == ErrorCode::kInternal) fail_assertion(error.message);
  }

 private:
  duckdb::DBConfig config_{{{"threads", 1}, {"enable_external_access", false}}, false};
  duckdb::DuckDB database_{nullptr, &config_};
  duckdb::Connection connection_{database_};
  std::map<std::string_view, duckdb::unique_ptr<duckdb::PreparedStatement>> statements_;
};

}  // namespace

void check_input(std::string_view input) {
  static PatternQueries queries;
  const std::vector<std::string> parts = absl::StrSplit(input, absl::MaxSplits('\t', 2));
  if (parts.size() == 3 && validate_text(input)) queries.run_query(parts[0], parts[1], parts[2]);
}

}  // namespace fenceline
