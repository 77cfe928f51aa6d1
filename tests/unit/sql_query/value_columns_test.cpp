#include "sql/query/value_columns.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

TEST(FormerColumnAliases, names_the_column_in_a_query_without_the_word_value) {
  EXPECT_EQ(add_former_column_aliases("SELECT * FROM t NATURAL JOIN jsonb_array_elements(a) e"),
            "SELECT * FROM t NATURAL JOIN jsonb_array_elements(a) e(e)");
}

TEST(FormerColumnAliases, keeps_the_name_of_a_nested_with_query) {
  const std::string prefix =
      "SELECT value FROM (WITH a AS (SELECT 1), my_array_elements(value) AS (SELECT 2) "
      "SELECT * FROM my_array_elements, json_array_elements('[]') e";
  EXPECT_EQ(add_former_column_aliases(prefix + ") q"), prefix + "(e)) q");
}

}  // namespace
}  // namespace fenceline
