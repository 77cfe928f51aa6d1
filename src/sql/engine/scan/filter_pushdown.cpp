#include "sql/engine/scan/filter_pushdown.h"

#include <duckdb/planner/expression/bound_between_expression.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <optional>

#include "sql/engine/duckdb_conversion.h"

namespace fenceline {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;

std::optional<Comparison> find_comparison(ExpressionType type) {
  switch (type) {
    case ExpressionType::COMPARE_EQUAL:
      return Comparison::kEqual;
    case ExpressionType::COMPARE_LESSTHAN:
      return Comparison::kLess;
    case ExpressionType::COMPARE_LESSTHANOREQUALTO:
      return Comparison::kLessOrEqual;
    case ExpressionType::COMPARE_GREATERTHAN:
      return Comparison::kGreater;
    case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
      return Comparison::kGreaterOrEqual;
    default:
      return std::nullopt;
  }
}

std::optional<Value> convert_constant(const duckdb::Value& value, const DataType& type) {
  // An array is stored as text, which DuckDB does not compare.
  if (type.is_array || value.type() != to_duckdb_type(type)) return std::nullopt;
  return from_duckdb_value(type, value);
}

std::optional<Value> find_constant(const Expression& expression, const DataType& type) {
  if (expression.type != ExpressionType::VALUE_CONSTANT) return std::nullopt;
  return convert_constant(expression.Cast<duckdb::BoundConstantExpression>().value, type);
}

std::optional<std::size_t> find_column_index(const Expression& expression,
                                             const duckdb::LogicalGet& scan) {
  if (expression.type != ExpressionType::BOUND_COLUMN_REF) return std::nullopt;
  const auto& reference = expression.Cast<duckdb::BoundColumnRefExpression>();
  if (reference.depth != 0 || reference.binding.table_index != scan.table_index)
    return std::nullopt;
  return scan.GetColumnIds()[reference.binding.column_index].GetPrimaryIndex();
}

struct ConstraintBuilder {
  const ColumnDefinition* find_column(const Expression& expression) const {
    const std::optional<std::size_t> index = find_column_index(expression, scan);
    return index && *index < columns.size() ? &columns[*index] : nullptr;
  }

  void add_comparison(const Expression& left, Comparison comparison,
                      const Expression& right) const {
    const ColumnDefinition* column = find_column(left);
    if (column == nullptr) return;
    if (const std::optional<Value> value = find_constant(right, column->type)) {
      constraints.add_comparison(column->id, comparison, *value);
    }
  }

  void add_value_list(const duckdb::BoundOperatorExpression& list) const {
    const ColumnDefinition* column = find_column(*list.children[0]);
    if (column == nullptr) return;
    std::vector<Value> values;
    for (std::size_t index = 1; index < list.children.size(); ++index) {
      const std::optional<Value> value = find_constant(*list.children[index], column->type);
      if (!value) return;
      values.push_back(*value);
    }
    constraints.add_value_list(column->id, values);
  }

  const duckdb::LogicalGet& scan;
  std::span<const ColumnDefinition> columns;
  ScanConstraints& constraints;
};

void derive_constraints(const Expression& filter, const duckdb::LogicalGet& scan,
                        std::span<const ColumnDefinition> columns, ScanConstraints& constraints) {
  const ConstraintBuilder builder{scan, columns, constraints};
  if (const std::optional<Comparison> comparison = find_comparison(filter.type)) {
    const auto& operands = filter.Cast<duckdb::BoundComparisonExpression>();
    builder.add_comparison(*operands.left, *comparison, *operands.right);
    builder.add_comparison(*operands.right, mirror_comparison(*comparison), *operands.left);
  } else if (filter.type == ExpressionType::COMPARE_BETWEEN) {
    const auto& between = filter.Cast<duckdb::BoundBetweenExpression>();
    builder.add_comparison(*between.input, Comparison::kGreaterOrEqual, *between.lower);
    builder.add_comparison(*between.input,
                           between.upper_inclusive ? Comparison::kLessOrEqual : Comparison::kLess,
                           *between.upper);
  } else if (filter.type == ExpressionType::COMPARE_IN) {
    builder.add_value_list(filter.Cast<duckdb::BoundOperatorExpression>());
  }
}

/// Returns the conditions that must all be true for `filter` to be true, or none.
std::vector<const Expression*> list_required_conditions(const Expression& filter) {
  std::vector<const Expression*> conditions;
  if (filter.type == ExpressionType::CONJUNCTION_AND) {
    for (const auto& child : filter.Cast<duckdb::BoundConjunctionExpression>().children)
      conditions.push_back(child.get());
  } else if (filter.type == ExpressionType::CASE_EXPR) {
    // A comparison of rows is translated to `CASE WHEN a THEN b END`.
    const auto& choice = filter.Cast<duckdb::BoundCaseExpression>();
    if (choice.case_checks.size() == 1 &&
        choice.else_expr->type == ExpressionType::VALUE_CONSTANT &&
        choice.else_expr->Cast<duckdb::BoundConstantExpression>().value.IsNull()) {
      conditions = {choice.case_checks[0].when_expr.get(), choice.case_checks[0].then_expr.get()};
    }
  }
  return conditions;
}

}  // namespace

Disjunction derive_disjunction(const Expression& filter, const duckdb::LogicalGet& scan,
                               std::span<const ColumnDefinition> columns) {
  Disjunction result;
  if (filter.type == ExpressionType::CONJUNCTION_OR) {
    result.terms.clear();
    for (const auto& child : filter.Cast<duckdb::BoundConjunctionExpression>().children) {
      std::ranges::move(derive_disjunction(*child, scan, columns).terms,
                        std::back_inserter(result.terms));
    }
    result.limit_term_count();
    return result;
  }
  derive_constraints(filter, scan, columns, result.terms.front());
  for (const Expression* condition : list_required_conditions(filter))
    result.intersect(derive_disjunction(*condition, scan, columns));
  return result;
}

void derive_constraints(const duckdb::TableFilter& filter, const ColumnDefinition& column,
                        ScanConstraints& constraints) {
  using enum duckdb::TableFilterType;
  if (filter.filter_type == CONSTANT_COMPARISON) {
    const auto& bound = filter.Cast<duckdb::ConstantFilter>();
    const std::optional<Comparison> comparison = find_comparison(bound.comparison_type);
    const std::optional<Value> value = convert_constant(bound.constant, column.type);
    if (comparison && value) constraints.add_comparison(column.id, *comparison, *value);
  } else if (filter.filter_type == IN_FILTER) {
    std::vector<Value> values;
    for (const duckdb::Value& constant : filter.Cast<duckdb::InFilter>().values) {
      std::optional<Value> value = convert_constant(constant, column.type);
      if (!value) return;
      values.push_back(*std::move(value));
    }
    constraints.add_value_list(column.id, values);
  } else if (filter.filter_type == OPTIONAL_FILTER) {
    derive_constraints(*filter.Cast<duckdb::OptionalFilter>().child_filter, column, constraints);
  } else if (filter.filter_type == CONJUNCTION_AND) {
    for (const auto& child : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters)
      derive_constraints(*child, column, constraints);
  }
}

std::optional<RequiredSubstring> find_required_substring(const Expression& filter,
                                                         const duckdb::LogicalGet& scan) {
  if (filter.type != ExpressionType::BOUND_FUNCTION) return std::nullopt;
  // DuckDB rewrites LIKE '%text%' and LIKE '%text' to these functions.
  const auto& call = filter.Cast<duckdb::BoundFunctionExpression>();
  if (call.function.name != "contains" && call.function.name != "suffix") return std::nullopt;
  const std::optional<std::size_t> index = find_column_index(*call.children[0], scan);
  const std::optional<Value> needle = find_constant(*call.children[1], {TypeId::kText});
  const auto* text = needle ? std::get_if<std::string>(&*needle) : nullptr;
  if (!index || call.children[0]->return_type != duckdb::LogicalType::VARCHAR || text == nullptr ||
      text->empty()) {
    return std::nullopt;
  }
  return RequiredSubstring{*index, *text};
}

}  // namespace fenceline
