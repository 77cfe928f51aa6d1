#include "sql/ddl/ddl_statement.h"

#include <gmock/gmock.h>

#include "support/result_matchers.h"

namespace fenceline::ddl {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<Statement> parse(std::string_view sql) {
  return parse_statement(sql, expect_ok(read_tokens(sql)));
}

TEST(DdlStatement, parses_columns_constraints_and_partitioning) {
  const auto table = std::get<CreateTable>(expect_ok(parse(
      "CREATE TABLE IF NOT EXISTS s.\"T\" (a numeric(18,4) DEFAULT round(1.5, 0) + 1 NOT NULL, "
      "b timestamp with time zone DEFAULT NULL NULL, CONSTRAINT k PRIMARY KEY (a, b)) PARTITION BY "
      "LIST (a)")));
  EXPECT_EQ(table.name, (TableName{"s", "T"}));
  EXPECT_EQ(table.partition_method, PartitionMethod::kList);
  const auto& first = std::get<ColumnSpecification>(table.elements.at(0));
  EXPECT_EQ(first.type, (DataType{TypeId::kNumeric, 18, 4}));
  EXPECT_THAT(first.default_expressions, ElementsAre("round(1.5, 0) + 1"));
  EXPECT_TRUE(first.is_not_null);
  EXPECT_EQ(std::get<ColumnSpecification>(table.elements.at(1)).type.id, TypeId::kTimestampTz);
  EXPECT_THAT(std::get<PrimaryKeyConstraint>(table.elements.at(2)).columns, ElementsAre("a", "b"));
}

TEST(DdlStatement, distinguishes_a_partition_from_a_column_named_partition) {
  const auto alter = std::get<AlterTable>(
      expect_ok(parse("ALTER TABLE t ADD PARTITION p FOR VALUES FROM (MINVALUE) TO (-5), ADD "
                      "partition int, DROP partition")));
  EXPECT_THAT(std::get<AddPartition>(alter.actions.at(0)).bounds, ElementsAre("MINVALUE", "-5"));
  EXPECT_EQ(std::get<AddColumn>(alter.actions.at(1)).column.name, "partition");
  EXPECT_EQ(std::get<DropColumn>(alter.actions.at(2)).name, "partition");
}

TEST(DdlStatement, names_each_unsupported_feature) {
  const std::pair<std::string_view, const char*> cases[] = {
      {"CREATE TABLE t (a int REFERENCES u)", "FOREIGN KEY"},
      {"CREATE TABLE t (a int, CONSTRAINT c CHECK (a > 0))", "CHECK"},
      {"CREATE TABLE t (a int UNIQUE)", "UNIQUE"},
      {"CREATE TABLE t (a serial)", "serial"},
      {"CREATE TABLE t (a int) PARTITION BY HASH (a)", "HASH"},
      {"CREATE TEMP TABLE t (a int)", "TEMP"},
      {"CREATE UNIQUE INDEX ON t (a)", "UNIQUE INDEX"},
      {"CREATE INDEX ON t (lower(a))", "expression"},
      {"CREATE VIEW v AS SELECT 1", "VIEW"},
      {"ALTER TABLE t ALTER a TYPE text", "TYPE"},
      {"ALTER TABLE t ADD PRIMARY KEY (a)", "PRIMARY KEY"},
      {"GRANT SELECT ON t TO u WITH GRANT OPTION", "GRANT OPTION"},
  };
  for (const auto& [sql, feature] : cases) {
    const Result<Statement> result = parse(sql);
    ASSERT_EQ(get_error_code(result), ErrorCode::kFeatureNotSupported) << sql;
    EXPECT_THAT(result.error().message, HasSubstr(feature));
  }
}

TEST(DdlStatement, locates_a_syntax_error_at_the_furthest_token) {
  // The caret marks the expected position.
  for (std::string sql :
       {"CREATE TABLE t (a int,^)", "CREATE TABLE t (a int NOT ^NIL)", "DROP TABLE^",
        "CREATE TABLE ^select (a int)", "CREATE INDEX i ON t ^a", "DROP TABLE a ^b",
        "ALTER TABLE t ADD PARTITION p FOR VALUES ^(1)", "CREATE USER u ^'secret'"}) {
    const std::size_t index = sql.find('^');
    const Result<Statement> result = parse(sql.erase(index, 1));
    ASSERT_EQ(get_error_code(result), ErrorCode::kSyntaxError) << sql;
    EXPECT_EQ(result.error().position, index + 1) << sql;
    EXPECT_FALSE(result.error().message.contains("secret"));
  }
}

}  // namespace
}  // namespace fenceline::ddl
