#include "sql/dialect/statement_translation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fenceline {
namespace {

using enum RelationUse;
using testing::ElementsAre;
using testing::HasSubstr;

/// Knows one table, `lines`.
class StatementTranslation : public testing::Test {
 protected:
  Result<TranslatedStatement> translate(std::string_view sql) {
    uses_.clear();
    const auto resolve = [&](const std::string&, const std::string& name,
                             RelationUse use) -> Result<Relation> {
      if (name != "lines") return make_error(ErrorCode::kUndefinedTable, "no table {}", name);
      uses_.push_back(use);
      return Relation{"scan()",
                      {{"id", {TypeId::kBigint}, "", true}, {"amount", {TypeId::kNumeric, 18, 4}}}};
    };
    return translate_statement(sql, {resolve, functions_});
  }

  std::optional<ErrorCode> get_error_code(std::string_view sql) {
    const Result<TranslatedStatement> result = translate(sql);
    return result ? std::nullopt : std::optional(result.error().code);
  }

  std::vector<RelationUse> get_uses(std::string_view sql) {
    EXPECT_EQ(get_error_code(sql), std::nullopt) << sql;
    return uses_;
  }

  std::vector<FunctionSignature> functions_;

 private:
  std::vector<RelationUse> uses_;
};

std::string nest(std::string_view prefix, std::string core, std::string_view suffix, int depth) {
  for (; depth > 0; --depth) core = fmt::format("{}{}{}", prefix, core, suffix);
  return core;
}

TEST_F(StatementTranslation, hides_the_functions_and_syntax_of_duckdb) {
  for (const char* sql :
       {"SELECT * FROM read_csv('data.csv')", "SELECT * FROM duckdb_settings()",
        "SELECT getenv('HOME')", "SELECT pg_input('1', 23)", "SELECT main.abs(1)"}) {
    EXPECT_EQ(get_error_code(sql), ErrorCode::kUndefinedFunction) << sql;
  }
  for (const char* sql :
       {"SELECT * FROM 'data.csv'", "ATTACH ':memory:'", "PRAGMA version", "SELECT [1]",
        "SELECT 1; SELECT 2", "SELECT id FROM lines GROUP BY ALL"}) {
    EXPECT_EQ(get_error_code(sql), ErrorCode::kSyntaxError) << sql;
  }
  EXPECT_EQ(get_error_code("SELECT rowid FROM lines"), ErrorCode::kUndefinedColumn);
}

TEST_F(StatementTranslation, passes_on_no_name_and_quotes_each_string) {
  EXPECT_EQ(translate(R"(SELECT 'a'') --' AS "x"" --" FROM lines AS "y --")")->duckdb_sql,
            "SELECT CAST('a'') --' AS VARCHAR) AS o0 FROM scan() AS t0(c0, c1)");
}

TEST_F(StatementTranslation, rejects_unsupported_features) {
  for (const char* sql :
       {"SELECT * FROM lines OFFSET 1 FOR UPDATE SKIP LOCKED", "SELECT * FROM lines FOR READ ONLY",
        "DELETE FROM lines RETURNING WITH (OLD AS o) o.*",
        "SELECT s FROM generate_series(1, 2) WITH ORDINALITY s(n)", "SELECT 'NaN'::numeric",
        "SELECT 'a'::xml", "SELECT ARRAY[[1]]", "SELECT lines FROM lines",
        "SELECT 'a' COLLATE \"en_US\"",
        "WITH old AS (DELETE FROM lines RETURNING id) SELECT * FROM old"}) {
    EXPECT_EQ(get_error_code(sql), ErrorCode::kFeatureNotSupported) << sql;
  }
}

TEST_F(StatementTranslation, bounds_nesting_and_expansion) {
  EXPECT_EQ(get_error_code("SELECT " + nest("(", "1", " + 1)", 200)), std::nullopt);
  for (const std::string& sql : {
           "SELECT " + nest("(", "1", ")", 1000),
           "SELECT " + nest("NOT ", "true", "", 1000),
           "SELECT " + nest("", "1", " + 1", 1000),
           "SELECT " + nest("(", "1", nest("", "", " + 1", 100) + ")", 100),
           "SELECT " + nest("nullif(", "id", ", 1)", 16) + " FROM lines",
           "SELECT " + nest("", "true", " OR true", 10'000),
           nest("", "SELECT 1", " UNION SELECT 1", 1000),
           nest("", "SELECT 1 FROM lines", ", (SELECT 1)", 1000),
           nest("SELECT (", "SELECT 1", ")", 11),
       }) {
    EXPECT_EQ(get_error_code(sql), ErrorCode::kStatementTooComplex) << sql.substr(0, 60);
  }
}

TEST_F(StatementTranslation, reports_the_position_in_characters) {
  EXPECT_EQ(translate("SELECT 'äö', missing FROM lines").error().position, 14);
}

TEST_F(StatementTranslation, reports_reads_of_the_write_target) {
  EXPECT_THAT(get_uses("INSERT INTO lines VALUES (1) ON CONFLICT DO NOTHING"),
              ElementsAre(kInsert));
  EXPECT_THAT(get_uses("INSERT INTO lines VALUES (1) RETURNING id"), ElementsAre(kInsert, kSelect));
  EXPECT_THAT(get_uses("INSERT INTO lines VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 0"),
              ElementsAre(kInsert, kUpdate, kSelect));
  EXPECT_THAT(get_uses("UPDATE lines SET amount = 0"), ElementsAre(kUpdate));
  EXPECT_THAT(get_uses("UPDATE lines SET amount = -amount"), ElementsAre(kUpdate, kSelect));
  EXPECT_THAT(get_uses("DELETE FROM lines WHERE id = 1"), ElementsAre(kDelete, kSelect));
}

TEST_F(StatementTranslation, leaves_a_filtered_column_without_a_cast) {
  for (const char* condition : {"amount >= $1", "amount >= 1.5", "amount >= 1 / 3.0", "id >= 1"}) {
    EXPECT_THAT(translate(fmt::format("SELECT 1 FROM lines WHERE {}", condition))->duckdb_sql,
                HasSubstr("WHERE (t0.c"));
  }
}

TEST_F(StatementTranslation, calls_additional_functions) {
  functions_ = {{"twice", {{TypeId::kBigint}}, {TypeId::kBigint}, "{0} * 2"}};
  const Result<TranslatedStatement> statement = translate("SELECT twice($1)");
  EXPECT_EQ(statement->duckdb_sql, "SELECT (CAST($1 AS BIGINT) * 2) AS o0");
  EXPECT_THAT(statement->parameter_types, ElementsAre(DataType{TypeId::kBigint}));
}

}  // namespace
}  // namespace fenceline
