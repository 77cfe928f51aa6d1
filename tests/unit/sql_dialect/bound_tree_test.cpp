#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sql/dialect/binder/statement_binding.h"

namespace fenceline::dialect {
namespace {

using testing::ElementsAre;

/// Knows one table, `lines`.
class BoundTree : public testing::Test {
 protected:
  static Result<Relation> resolve_relation(std::string_view, std::string_view name, RelationUse) {
    if (name != "lines") return make_error(ErrorCode::kUndefinedTable, "no table {}", name);
    return Relation{"scan()",
                    {{"id", {TypeId::kBigint}, "", true},
                     {"amount", {TypeId::kNumeric, 18, 4}, "1.5"},
                     {"code", {.id = TypeId::kVarchar, .max_length = 5}}}};
  }

  static std::optional<ErrorCode> get_error_code(const std::string& sql, std::size_t max_cost) {
    const auto result =
        bind_statement(sql, {.resolve_relation = resolve_relation, .max_cost = max_cost});
    return result ? std::nullopt : std::optional(result.error().code);
  }

  /// The text is destroyed before the tree is read.
  const BoundStatement& bind_text(std::string_view sql) {
    statement_ = bind_statement(std::string(sql), {resolve_relation}).value();
    return *statement_;
  }

  Bound bind_item(std::string_view expression) {
    return bind_text(fmt::format("SELECT {} FROM lines", expression)).query->outputs[0].expression;
  }

  bool are_items_equal(std::string_view left, std::string_view right) {
    const BoundQuery& query =
        *bind_text(fmt::format("SELECT {}, {} FROM lines", left, right)).query;
    return are_equal(*query.outputs[0].expression, *query.outputs[1].expression);
  }

 private:
  std::shared_ptr<const BoundStatement> statement_;
};

TEST_F(BoundTree, equality_disregards_spelling_and_aliases) {
  EXPECT_TRUE(are_items_equal("id + 1", "(lines.ID) + 01"));
  EXPECT_TRUE(are_items_equal("id BETWEEN 1 AND 2", "id >= 1 AND id <= '2'"));
  EXPECT_TRUE(are_items_equal("id = ANY ($1)", "id = SOME ($1)"));
  EXPECT_TRUE(are_items_equal("(SELECT max(a.id) FROM lines a WHERE a.code = lines.code)",
                              "(SELECT max(b.id) AS m FROM lines b WHERE b.code = lines.code)"));
}

TEST_F(BoundTree, equality_distinguishes_values_types_and_sources) {
  EXPECT_FALSE(are_items_equal("amount + 1.0", "amount + 1.00"));
  EXPECT_FALSE(are_items_equal("'0'::float8", "'-0'::float8"));
  EXPECT_FALSE(are_items_equal("id::int4", "id::int2"));
  EXPECT_FALSE(are_items_equal("count(id)", "count(DISTINCT id)"));
  EXPECT_FALSE(are_items_equal("rank() OVER (ORDER BY id)", "rank() OVER (ORDER BY id DESC)"));
  EXPECT_FALSE(are_items_equal("(SELECT a.id FROM lines a)", "(SELECT lines.id FROM lines a)"));
  EXPECT_FALSE(are_items_equal("(SELECT a.id FROM lines a, lines b)",
                               "(SELECT b.id FROM lines a, lines b)"));
  EXPECT_FALSE(are_items_equal("(SELECT id FROM lines LIMIT 1)", "(SELECT id FROM lines LIMIT 2)"));
}

TEST_F(BoundTree, flags_include_those_of_the_operands) {
  EXPECT_TRUE(bind_item("1 + (SELECT abs(random()))")->flags.is_volatile);
  EXPECT_FALSE(bind_item("'(random())' || now()")->flags.is_volatile);
  EXPECT_FALSE(bind_item("$1::int + 1 = ANY ('{1}')")->flags.is_variable);
  EXPECT_TRUE(bind_item("coalesce(1, id)")->flags.is_variable);
  EXPECT_FALSE(bind_item("amount > 1 AND code IN ('a', 'b')")->flags.can_fail);
  EXPECT_TRUE(bind_item("id::int2 IS NULL")->flags.can_fail);
  EXPECT_TRUE(bind_item("1 + sum(id)")->flags.has_aggregate);
  EXPECT_FALSE(bind_item("(SELECT sum(id) FROM lines)")->flags.has_aggregate);
}

TEST_F(BoundTree, operands_have_the_type_of_their_comparison) {
  const Bound comparison = bind_item("code = 'a'");
  EXPECT_EQ(comparison->arguments[0]->type, DataType{TypeId::kText});
  EXPECT_EQ(strip_implicit_cast(comparison->arguments[0])->kind, BoundKind::kColumn);
  EXPECT_EQ(*comparison->arguments[1]->value, Value("a"));
}

TEST_F(BoundTree, grouped_query_reads_keys_and_distinct_aggregates) {
  const BoundQuery& query = *bind_text(
                                 "SELECT code, sum(amount) FROM lines GROUP BY id "
                                 "HAVING sum(amount) > count(*) ORDER BY count(*), 2")
                                 .query;
  EXPECT_EQ(query.listed_key_count, 1);
  EXPECT_EQ(query.group_keys.size(), 2);
  EXPECT_EQ(query.outputs[0].expression->kind, BoundKind::kGroupKey);
  EXPECT_EQ(query.aggregates.size(), 2);
  EXPECT_EQ(query.column_count, 2);
  EXPECT_THAT(query.order_by, ElementsAre(OutputOrder{2}, OutputOrder{1}));
}

TEST_F(BoundTree, subquery_lists_the_outer_columns_of_its_subqueries) {
  const Bound exists = bind_item(
      "EXISTS (SELECT FROM lines a WHERE a.id = (SELECT lines.id + a.id + lines.amount + "
      "lines.id))");
  std::vector<std::uint32_t> indexes;
  visit_columns(*exists, [&](Bound column) { indexes.push_back(column->index); });
  EXPECT_THAT(indexes, ElementsAre(0, 1));
}

TEST_F(BoundTree, inserted_row_has_the_types_and_defaults_of_the_columns) {
  const BoundChange& change = *bind_text("INSERT INTO lines (code, id) VALUES ('ab', 7)").change;
  const std::vector<Bound>& row = change.actions[0].new_row;
  EXPECT_EQ(*change.from[0]->subquery->rows[0][row[0]->index]->value, Value(std::int64_t{7}));
  EXPECT_EQ(*row[1]->value, Value(std::int64_t{15000}));
}

TEST_F(BoundTree, cost_counts_large_constants_and_shared_operands) {
  constexpr std::size_t kMaxCost = 4096;
  std::string nested = "id = 1";
  for (int depth = 0; depth < 12; ++depth)
    nested = fmt::format("({}) BETWEEN false AND true", nested);
  EXPECT_EQ(get_error_code("SELECT 1e100, 1e100", kMaxCost), std::nullopt);
  for (const std::string& sql :
       {std::string("SELECT 1e131000, 1e131000"), "SELECT " + nested + " FROM lines"}) {
    EXPECT_EQ(get_error_code(sql, kMaxCost), ErrorCode::kStatementTooComplex) << sql;
    EXPECT_EQ(get_error_code(sql, kMaxBindingCost), std::nullopt) << sql;
  }
}

}  // namespace
}  // namespace fenceline::dialect
