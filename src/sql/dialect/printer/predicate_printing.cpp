#include <algorithm>

#include "sql/dialect/printer/comparison.h"
#include "sql/dialect/printer/printer.h"

namespace fenceline::dialect {
namespace {

using enum BoundKind;

/// Prints the kComparison `node` with the operator `name`.
TypedSql print_comparison(std::string_view name, const BoundExpression& node, Printer& printer) {
  const auto print_operand = [&](Bound operand, Bound other) {
    // A date column stays one, so that the scan can prune with it.
    const Bound source = strip_implicit_cast(operand);
    const bool is_date_column = has_id(source->type, TypeId::kDate) && source->flags.is_variable &&
                                !other->flags.is_variable;
    return print_expression(is_date_column ? source : operand, printer);
  };
  TypedSql left = print_operand(node.arguments[0], node.arguments[1]);
  return make_comparison(name, std::move(left),
                         print_operand(node.arguments[1], node.arguments[0]));
}

/// Compares the volatile pair `fields` with the operator `name`, or yields `tie_result` if equal.
TypedSql compare_volatile_fields(std::string_view name, const BoundExpression& fields,
                                 const TypedSql& tie_result, Printer& printer) {
  const std::vector<TypedSql> keys =
      make_comparison_keys(print_expressions(fields.arguments, printer), name);
  TypedSql operands =
      make_sql(kTextType, "row({}, {}, {})", keys[0].sql, keys[1].sql, tie_result.sql);
  operands.is_volatile = true;
  return evaluate_once(std::move(operands), [&](const TypedSql& row) {
    return make_sql(kBooleanType,
                    "CASE WHEN {0}[1] = {0}[2] THEN {0}[3] ELSE {0}[1] {1} {0}[2] END", row.sql,
                    name);
  });
}

TypedSql print_row_comparison(const BoundExpression& node, Printer& printer) {
  const std::string strict(node.name.substr(0, 1));
  TypedSql result = print_expression(node.arguments.back(), printer);
  for (std::size_t index = node.arguments.size() - 1; index-- > 0;) {
    const Bound fields = node.arguments[index];
    if (fields->flags.is_volatile) {
      result = compare_volatile_fields(strict, *fields, result, printer);
      continue;
    }
    // The bound on the first field stands alone, so that the scan can prune with it.
    result = make_sql(kBooleanType, "({} AND ({} OR CASE WHEN {} THEN {} END))",
                      print_comparison(strict + "=", *fields, printer).sql,
                      print_comparison(strict, *fields, printer).sql,
                      print_comparison("=", *fields, printer).sql, result.sql);
  }
  return result;
}

std::vector<TypedSql> print_keys(const BoundExpression& node, Printer& printer) {
  return make_comparison_keys(print_expressions(node.arguments, printer), node.name);
}

/// Whether the kAny or kAll `node` searches a recursive query for one value. The search must then
/// end at the deciding row, since the recursion may have no other end.
bool searches_recursion(const BoundExpression& node, const Printer& printer) {
  const BoundQuery& query = *node.subquery;
  if (node.kind == kSubquery || node.flags.is_volatile || query.is_correlated() ||
      query.from.size() != 1 || query.from[0]->common_table == nullptr)
    return false;
  bool reads_row = false;
  visit_columns(*node.arguments[0],
                [&](Bound column) { reads_row |= column->source != node.source; });
  const BoundCommonTable& table = *query.from[0]->common_table;
  return !reads_row && !node.arguments[0]->flags.has_subquery &&
         !node.arguments[0]->flags.has_aggregate && !node.arguments[0]->flags.has_window_call &&
         !node.arguments[0]->flags.has_unnest &&
         (table.is_recursive || printer.recursive_queries.contains(table.id));
}

/// Prints a kAny, kAll or kSubquery whose argument reads the rows of its subquery.
TypedSql compare_with_subquery(const BoundExpression& node, Printer& printer) {
  const bool ends_early = searches_recursion(node, printer);
  const PrintedQuery query = print_query(*node.subquery, printer,
                                         ends_early ? QueryUse::kExists : QueryUse::kUnorderedRows);
  const PrintedSource& source = printer.sources[node.source] =
      node.subquery->is_volatile && !node.subquery->is_correlated()
          ? make_isolated_source(query, printer)
          : make_source(query, printer);
  const Bound condition = node.arguments[0];
  const bool is_any = node.kind == kAny;
  if (node.kind != kSubquery && condition->kind == kComparison && !ends_early) {
    const std::vector<TypedSql> keys = print_keys(*condition, printer);
    return make_sql(kBooleanType, "({} {} {} (SELECT {} FROM {}))", keys[0].sql, condition->name,
                    is_any ? "ANY" : "ALL", keys[1].sql, source.sql);
  }
  // The condition is evaluated for each row of the subquery.
  if (condition->flags.is_volatile)
    throw_unsupported("a volatile function in a row that is compared with a subquery",
                      condition->position);
  const bool was_correlated = std::exchange(printer.is_correlated, true);
  const std::string test = print_expression(condition, printer).sql;
  printer.is_correlated = was_correlated;
  if (node.kind == kSubquery)
    return make_sql(kBooleanType, "(SELECT {} FROM {})", test, source.sql);
  if (node.subquery->is_volatile) {
    // Runs the subquery only once. The codes of false, unknown and true are 1, 2 and 3.
    return make_sql(
        kBooleanType,
        "[false, NULL, true][coalesce((SELECT {}(code) FROM (SELECT coalesce(CAST({} AS "
        "INTEGER) * 2 + 1, 2) AS code FROM {})), {})]",
        is_any ? "max" : "min", test, source.sql, is_any ? 1 : 3);
  }
  // The search for an unknown result has no hash key, and compares all pairs of rows.
  if (printer.filter_conjuncts.contains(&node))
    return make_sql(kBooleanType, "(EXISTS (SELECT 1 FROM {} WHERE {}))", source.sql, test);
  // The first row with the deciding result decides; otherwise an unknown result does. DuckDB runs
  // both searches, so the second also ends at that row.
  return make_sql(
      kBooleanType,
      "CASE WHEN EXISTS (SELECT 1 FROM {0} WHERE {1}{2}) THEN {3} "
      "WHEN NOT EXISTS (SELECT 1 FROM {0} WHERE ({1}{2}) IS NOT FALSE) THEN NOT {3} END",
      source.sql, is_any ? "" : "NOT ", test, is_any);
}

/// Returns the result of the condition of `node` for each element of its array. The operand is
/// paired with the elements, since a lambda of DuckDB can read no subquery and no outer column.
TypedSql compare_paired_elements(const BoundExpression& node, Printer& printer) {
  BoundExpression condition = *node.arguments[1];
  const TypedSql array = print_expression(node.arguments[0], printer);
  const TypedSql operand = print_expression(condition.arguments[0], printer);
  printer.sources[node.source].columns = {{"pair[1]", get_element_type(array.type)},
                                          {"pair[2]", operand.type}};
  const BoundExpression paired_operand{.kind = kColumn,
                                       .flags = {.is_variable = true},
                                       .type = condition.arguments[0]->type,
                                       .source = node.source,
                                       .index = 1};
  const std::array arguments{&paired_operand, condition.arguments[1]};
  condition.arguments = arguments;
  return make_sql(get_array_type(kBooleanType),
                  "CASE WHEN {0} IS NOT NULL THEN CAST(list_transform(list_zip({0}, "
                  "repeat([{1}], coalesce(len({0}), 0))), lambda pair: {2}) AS BOOLEAN[]) END",
                  array.sql, operand.sql, print_expression(&condition, printer).sql);
}

TypedSql compare_with_array(const BoundExpression& node, Printer& printer) {
  const bool is_any = node.kind == kAny;
  const Bound condition = node.arguments[1];
  std::string needle = is_any ? "true" : "false";
  const bool is_search = condition->kind == kComparison && condition->name == (is_any ? "=" : "<>");
  const bool needs_pairs = !is_search && !node.flags.is_volatile &&
                           condition->arguments.size() == 2 &&
                           condition->arguments[0]->flags.is_variable &&
                           (condition->flags.has_subquery || printer.is_correlated);
  const TypedSql haystack =
      needs_pairs
          ? compare_paired_elements(node, printer)
          : transform_elements(print_expression(node.arguments[0], printer), [&](TypedSql element) {
              printer.sources[node.source].columns = {std::move(element)};
              if (!is_search) return print_expression(condition, printer);
              std::vector<TypedSql> keys = print_keys(*condition, printer);
              needle = std::move(keys[0].sql);
              return std::move(keys[1]);
            });
  return make_sql(kBooleanType, "({}pg_any({}, {}))", is_any ? "" : "NOT ", needle, haystack.sql);
}

TypedSql print_negation(Bound operand, Printer& printer) {
  // DuckDB skips the remaining terms of AND and OR in a condition, but not below NOT. With grouping
  // sets, the rewritten text could match a key.
  if (operand->flags.can_fail &&
      (printer.level == nullptr || printer.level->query.grouping_sets.empty())) {
    if (operand->kind == kNot) return print_expression(operand->arguments[0], printer);
    if (operand->kind == kAnd || operand->kind == kOr) {
      std::vector<std::string> terms;
      for (const Bound term : operand->arguments)
        terms.push_back(print_negation(term, printer).sql);
      return make_sql(kBooleanType, "({})",
                      fmt::join(terms, operand->kind == kAnd ? " OR " : " AND "));
    }
  }
  // The cast keeps DuckDB from inverting a comparison, which would no longer match GROUP BY.
  return make_sql(kBooleanType, "(NOT CAST({} AS BOOLEAN))",
                  print_expression(operand, printer).sql);
}

/// Whether each term of the kOr `node` has one conjunct that can fail.
bool shares_fallible_term(const BoundExpression& node) {
  return std::ranges::any_of(get_conjuncts(node.arguments[0]), [&](Bound shared) {
    check_statement_limits();
    return shared->flags.can_fail &&
           std::ranges::all_of(node.arguments.subspan(1), [&](const Bound& term) {
             return std::ranges::any_of(get_conjuncts(term), [&](Bound conjunct) {
               return are_equal(*conjunct, *shared);
             });
           });
  });
}

/// Whether `node` is IS DISTINCT FROM between two variable values.
bool is_distinct_test_of_variables(Bound node) {
  return node->kind == kIsDistinct && node->arguments[0]->flags.is_variable &&
         node->arguments[1]->flags.is_variable;
}

}  // namespace

TypedSql print_join_term(Bound term, bool allows_failure, Printer& printer) {
  if (term->kind != kNot || term->flags.is_volatile || (term->flags.can_fail && !allows_failure))
    return print_expression(term, printer);
  // Two rows are distinct if any pair of their fields is.
  const std::span<const Bound> tests =
      term->arguments[0]->kind == kOr ? term->arguments[0]->arguments : term->arguments;
  if (std::ranges::none_of(tests, is_distinct_test_of_variables))
    return print_expression(term, printer);
  std::vector<std::string> conditions;
  for (const Bound test : tests) {
    conditions.push_back(
        is_distinct_test_of_variables(test)
            ? fmt::format("({})", fmt::join(get_sql_list(print_keys(*test, printer)),
                                            " IS NOT DISTINCT FROM "))
            : print_negation(test, printer).sql);
  }
  return make_sql(kBooleanType, "({})", fmt::join(conditions, " AND "));
}

TypedSql print_predicate(const BoundExpression& node, Printer& printer) {
  switch (node.kind) {
    case kComparison:
      return print_comparison(node.name, node, printer);
    case kRowComparison:
      return print_row_comparison(node, printer);
    case kIsDistinct:
      return make_sql(kBooleanType, "({})",
                      fmt::join(get_sql_list(print_keys(node, printer)), " IS DISTINCT FROM "));
    case kIn: {
      const std::vector<std::string> keys = get_sql_list(print_keys(node, printer));
      return make_sql(kBooleanType, "({} IN ({}))", keys[0],
                      fmt::join(std::span(keys).subspan(1), ", "));
    }
    case kAnd:
    case kOr: {
      std::vector<TypedSql> terms = print_expressions(node.arguments, printer);
      // In a value, DuckDB would evaluate the shared term first.
      if (node.kind == kOr && !printer.filter_conjuncts.contains(&node) &&
          shares_fallible_term(node))
        terms[0] = make_null_unless({"pg_opaque_true()"}, std::move(terms[0]));
      return make_sql(kBooleanType, "({})",
                      fmt::join(get_sql_list(terms), node.kind == kAnd ? " AND " : " OR "));
    }
    case kNot:
      return print_negation(node.arguments[0], printer);
    case kIs:
      return make_sql(kBooleanType, "({} IS {})", print_expression(node.arguments[0], printer).sql,
                      node.name);
    case kExists:
      return make_sql(kBooleanType, "(EXISTS ({}))",
                      print_query(*node.subquery, printer, QueryUse::kExists).sql);
    default:
      return node.subquery != nullptr ? compare_with_subquery(node, printer)
                                      : compare_with_array(node, printer);
  }
}

}  // namespace fenceline::dialect
