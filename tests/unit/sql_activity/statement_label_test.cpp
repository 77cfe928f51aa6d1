#include "sql/activity/statement_label.h"

#include <gmock/gmock.h>

#include "schema/text_format.h"
#include "support/property.h"

namespace fenceline {
namespace {

std::int64_t compute_query_id(std::string_view sql) { return make_statement_label(sql)->query_id; }

TEST(StatementLabel, normalizes_constants) {
  EXPECT_EQ(normalize_statement("/* a */ SELECT a -1, -2, $$x$$, $3 ORDER BY 1, 2 LIMIT 3;"),
            "SELECT a -$4, $5, $6, $3 ORDER BY 1, 2 LIMIT $7");
  EXPECT_EQ(normalize_statement("SELECT a IN (1), a IN (1, 2, b), ARRAY[$1, $2]"),
            "SELECT a IN ($1), a IN ($2, $3, b), ARRAY[$4 /*, ... */]");
  EXPECT_EQ(normalize_statement(" ; "), "");
}

TEST(StatementLabel, distinguishes_everything_except_constants) {
  EXPECT_EQ(compute_query_id("SELECT A = 'x';"), compute_query_id("select a=-1"));
  EXPECT_NE(compute_query_id("SELECT \"A\""), compute_query_id("SELECT \"a\""));
  EXPECT_NE(compute_query_id("SELECT a b"), compute_query_id("SELECT ab"));
  EXPECT_NE(compute_query_id("TABLE t ORDER BY 1"), compute_query_id("TABLE t ORDER BY 2"));
}

TEST(StatementLabel, gives_lists_of_any_length_one_id) {
  check_property([] {
    std::string sql = "SELECT a IN (0, 0";
    const std::string element = fmt::format(", '{}'", draw_integer<std::uint32_t>());
    sql.append(draw_integer(20UZ), ' ');
    while (sql.size() < kMaxMonitoredTextSize) sql += element;
    RC_ASSERT(compute_query_id(sql + ")") == compute_query_id("SELECT a IN (1, 2"));
  });
}

TEST(StatementLabel, hides_a_password_in_every_prefix) {
  for (const std::string_view sql :
       {"CREATE USER a PASSWORD 'zzz'", "alter role a encrypted password /* c */ E'zz\\'z'",
        "SELECT 1; ALTER USER a PASSWORD $q$zzz$q$", "ALTER USER a PASWORD 'zzz'",
        "ALTER USER a PASSWORD zzz", "ALTER USER a PASSWORD \"zzz\"", "ALTR USER a PASSWORD 'zzz'",
        "ALTER USER a PASSWORD 'z';z'", "CREATE ROLE a PASSWORD U&'zzz'"}) {
    for (std::size_t size = 0; size <= sql.size(); ++size)
      EXPECT_THAT(redact_statement(sql, size), testing::Not(testing::HasSubstr("z")));
  }
  constexpr std::string_view kHarmless = "CREATE USER a; SELECT password FROM t WHERE a = 'b'";
  EXPECT_EQ(redact_statement(kHarmless, 100), kHarmless);
}

TEST(StatementLabel, shows_any_bytes_as_valid_text) {
  check_property([] {
    RC_ASSERT(validate_text(redact_statement(draw_bytes(), draw_integer(50UZ))).has_value());
  });
}

TEST(StatementLabel, recognizes_a_sole_call) {
  for (const char* sql : {"SELECT f_a(1)", "select pg_catalog.F_a(g($1), 2) AS \"x\";"})
    EXPECT_TRUE(is_sole_call(sql, "f_")) << sql;
  for (const char* sql : {"", "SELECT f_a(1), g()", "SELECT f_a(a) FROM t", "SELECT g(f_a(1))",
                          "SELECT f_a(f_a(1))", "SELECT f_a(1"}) {
    EXPECT_FALSE(is_sole_call(sql, "f_")) << sql;
  }
}

}  // namespace
}  // namespace fenceline
