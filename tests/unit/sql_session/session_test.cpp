#include <absl/strings/str_split.h>

#include <random>

#include "unit/sql_session/test_database.h"

namespace fenceline {
namespace {

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    client.execute("CREATE TABLE t (id int PRIMARY KEY, note text); COPY t FROM STDIN CSV",
                   "2,b\n1,a\n");
  }

  TestDatabase database;
  TestClient client{database};
  TestClient other{database};
};

TEST_F(SessionTest, plans_again_only_when_the_definition_changes) {
  EXPECT_EQ(client.execute("SELECT * FROM t"), "1,a;2,b");
  other.execute("TRUNCATE t; COPY t FROM STDIN CSV", "3,c\n");
  EXPECT_EQ(client.execute("SELECT * FROM t"), "3,c");
  EXPECT_EQ(database.planner.plan_count, 1);
  other.execute("ALTER TABLE t ADD tax numeric(4,2) DEFAULT 1, DROP note");
  EXPECT_EQ(client.execute("SELECT * FROM t"), "3,1.00");
}

TEST_F(SessionTest, forgets_the_plan_of_a_definition_that_was_rolled_back) {
  EXPECT_EQ(client.execute("BEGIN; ALTER TABLE t DROP note; SELECT * FROM t"), "1;2");
  EXPECT_EQ(client.execute("ROLLBACK; SELECT * FROM t"), "1,a;2,b");
}

TEST_F(SessionTest, former_primary_answers_no_read_without_the_new_primary) {
  database.log.role = ServerRole::kStandby;
  EXPECT_EQ(client.get_error("SELECT * FROM t"), ErrorCode::kSerializationFailure);
  EXPECT_EQ(client.get_error("TRUNCATE t"), ErrorCode::kReadOnlyTransaction);
  // This session has only ever been told that the server is a standby.
  EXPECT_EQ(other.execute("SELECT * FROM t"), "1,a;2,b");
  database.log.role = ServerRole::kPrimary;
  EXPECT_EQ(client.execute("SELECT * FROM t"), "1,a;2,b");
}

TEST_F(SessionTest, failed_commit_rolls_back_rows_and_settings) {
  database.log.refuses_commits = true;
  EXPECT_EQ(client.get_error("BEGIN; SET lock_timeout = 5; TRUNCATE t; COMMIT"),
            ErrorCode::kSerializationFailure);
  EXPECT_EQ(client.execute("SHOW lock_timeout"), "0");
  EXPECT_EQ(client.execute("SELECT * FROM t"), "1,a;2,b");
}

TEST_F(SessionTest, repeatable_read_keeps_its_rows_but_refuses_an_outdated_structure) {
  client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t");
  other.execute("COPY t FROM STDIN CSV", "3,c\n");
  EXPECT_EQ(client.execute("SELECT * FROM t"), "1,a;2,b");
  other.execute("CREATE INDEX ON t (note); CREATE TABLE u (id int)");
  EXPECT_EQ(client.get_error("SAVEPOINT s; SELECT * FROM t"), ErrorCode::kSerializationFailure);
  EXPECT_EQ(client.get_error("ROLLBACK TO s; SELECT * FROM u"), ErrorCode::kSerializationFailure);
}

TEST_F(SessionTest, latest_read_returns_no_commit_that_it_has_not_compared_with_the_log) {
  const TableEntry original = *database.catalog.get_snapshot()->find_relation({"public", "t"});
  other.execute("TRUNCATE t");
  const TableEntry truncated = *database.catalog.get_snapshot()->find_table(original.id);
  client.execute("SET fenceline.read_consistency = latest");
  const auto apply_entry = [&](const TableEntry& entry) {
    const auto snapshot = database.catalog.get_snapshot();
    const TableChange change{entry.id, snapshot->find_table(entry.id)->version, entry};
    database.catalog.apply_commit(snapshot->get_lsn().get_next(), std::span(&change, 1));
  };
  int read_count = 0;
  int last_read_number = 0;
  database.log.read_log = [&]() -> Result<Lsn> {
    const Lsn lsn = database.catalog.get_snapshot()->get_lsn();
    if (++read_count == last_read_number) apply_entry(original);
    if (last_read_number == 0 || read_count <= last_read_number) return lsn;
    return make_error(ErrorCode::kUnavailable, "a restore discarded lsn={}", lsn);
  };
  // The second execution uses the cached plan, as the third does.
  client.execute("SELECT * FROM t");
  read_count = 0;
  EXPECT_EQ(client.execute("SELECT * FROM t"), "");
  // The stream delivers a discarded commit between the last read of the log and the snapshot.
  last_read_number = std::exchange(read_count, 0);
  EXPECT_EQ(client.get_error("SELECT * FROM t"), ErrorCode::kSerializationFailure);
  EXPECT_EQ(read_count, last_read_number + 1);
}

TEST_F(SessionTest, cursor_does_not_see_later_changes_of_its_transaction) {
  client.execute("BEGIN; COPY t FROM STDIN CSV; DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t",
                 "3,c\n");
  EXPECT_EQ(client.execute("TRUNCATE t; FETCH 1 c"), "1,a");
  EXPECT_EQ(client.execute("COMMIT; FETCH ALL c"), "2,b;3,c");
}

TEST_F(SessionTest, exchanges_a_partition_between_tables_with_different_column_histories) {
  client.execute(
      "CREATE TABLE p (old int, id int PRIMARY KEY, note text) PARTITION BY RANGE (id);"
      "CREATE INDEX ON p (note); ALTER TABLE p DROP old,"
      "ADD PARTITION low FOR VALUES FROM (MINVALUE) TO (10), ADD PARTITION high FOR VALUES FROM "
      "(10) TO (MAXVALUE);"
      "COPY p FROM STDIN CSV",
      "11,y\n5,x\n");
  EXPECT_EQ(client.get_error("ALTER TABLE p EXCHANGE PARTITION high WITH TABLE t"),
            ErrorCode::kCheckViolation);
  client.execute("ALTER TABLE p EXCHANGE PARTITION low WITH TABLE t");
  EXPECT_EQ(other.execute("SELECT * FROM p"), "1,a;2,b;11,y");
  EXPECT_EQ(other.execute("SELECT * FROM t"), "5,x");
}

TEST_F(SessionTest, reports_the_line_of_an_error_in_a_later_chunk) {
  std::string data;
  for (int id = 3; id < 300'003; ++id) data += fmt::format("{},note\n", id);
  EXPECT_EQ(client.run("COPY t FROM STDIN CSV", data + "x,y\n").error().detail,
            "COPY t, line 300001, column id");
  EXPECT_EQ(client.get_error("COPY t FROM STDIN CSV", data + "2,y\n"), ErrorCode::kUniqueViolation);
  EXPECT_EQ(client.execute("COPY t FROM STDIN CSV", data), "COPY 300000");
}

TEST_F(SessionTest, survives_statements_with_replaced_and_missing_tokens) {
  const std::vector<std::vector<std::string>> statements = [] {
    std::vector<std::vector<std::string>> token_lists;
    for (const char* sql :
         {"CREATE TABLE u ( id int PRIMARY KEY , LIKE t , n numeric ( 4 , 2 ) DEFAULT 1 )",
          "CREATE TABLE p ( id int , note text ) PARTITION BY RANGE ( id )",
          "ALTER TABLE p ADD PARTITION a FOR VALUES FROM ( 1 ) TO ( 9 ) , DROP note",
          "ALTER TABLE p EXCHANGE PARTITION a WITH TABLE t", "ALTER TABLE t RENAME TO u",
          "CREATE INDEX a ON t ( note )", "DROP TABLE IF EXISTS u , p", "GRANT ALL ON t TO public",
          "COPY t ( id ) FROM STDIN ( FORMAT csv , NULL '' )", "SET LOCAL TimeZone = 'UTC'",
          "DECLARE a CURSOR WITH HOLD FOR SELECT * FROM t", "FETCH 1 FROM a", "BEGIN",
          "SAVEPOINT a", "ROLLBACK TO a", "COMMIT", "PREPARE a ( int ) AS SELECT * FROM t",
          "EXECUTE a"}) {
      token_lists.push_back(absl::StrSplit(sql, ' '));
    }
    return token_lists;
  }();
  std::mt19937 random(1);
  const auto choose = [&](auto& items) -> auto& { return items[random() % items.size()]; };
  for (int step = 0; step < 20'000; ++step) {
    std::vector<std::string> tokens = choose(statements);
    if (random() % 2 == 0) choose(tokens) = random() % 4 == 0 ? "" : choose(choose(statements));
    const std::string sql = absl::StrJoin(tokens, " ");
    // The client handles only input transfers.
    if (sql.starts_with("COPY") && sql.contains(" TO ")) continue;
    ASSERT_NE(client.get_error(sql, fmt::format("{}\n", step)), ErrorCode::kInternal) << sql;
  }
}

TEST_F(SessionTest, recreated_user_does_not_inherit_a_session) {
  client.execute("CREATE USER reader; GRANT SELECT ON t TO PUBLIC");
  TestClient reader(database, "reader");
  EXPECT_EQ(reader.execute("SELECT * FROM t"), "1,a;2,b");
  client.execute("DROP USER reader; CREATE USER reader SUPERUSER");
  EXPECT_EQ(reader.get_error("SELECT * FROM t"), ErrorCode::kInvalidAuthorization);
}

}  // namespace
}  // namespace fenceline
