#include "sql/dialect/printer/row_subqueries.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "sql/dialect/binder/call_effects.h"
#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {
namespace {

using enum BoundKind;

/// Indexes in `BoundStatement::sequences`.
using CallIndexes = std::set<std::int64_t>;

std::int64_t get_call_index(const BoundExpression& call) {
  return std::get<std::int64_t>(*call.arguments[1]->value);
}

/// Whether the only volatile functions of `node` are currval() and lastval().
bool only_reads_sequences(Bound node) {
  if (!node->flags.is_volatile) return true;
  const bool is_other_call = node->kind == kCall && is_volatile_function(node->name) &&
                             node->name != "currval" && node->name != "lastval";
  return !is_other_call && std::ranges::all_of(node->arguments, only_reads_sequences);
}

/// Whether the subquery `node` has the value of its output.
bool has_only_output(const BoundExpression& node) {
  const BoundQuery& query = *node.subquery;
  if (node.kind != kSubquery || !node.arguments.empty() || query.form != QueryForm::kSelect ||
      query.is_correlated() || !query.with.empty() || !query.from.empty() ||
      query.where != nullptr || query.is_grouped || query.outputs.size() != 1 ||
      query.limit != nullptr || query.offset != nullptr)
    return false;
  const Bound output = query.outputs[0].expression;
  return !output->flags.has_subquery && !output->flags.has_window_call && !output->flags.has_unnest;
}

/// The same for an output that only reads sequences.
bool can_inline(const BoundExpression& node) {
  return has_only_output(node) && only_reads_sequences(node.subquery->outputs[0].expression);
}

void inline_subqueries_of_cell(Bound node, RowSubqueries& subqueries) {
  if (node == nullptr || !node->flags.is_volatile) return;
  if (node->subquery != nullptr && has_only_output(*node) &&
      (can_inline(*node) || has_effect(node, EffectKind::kSequence)))
    subqueries[node->subquery].is_inlined = true;
  for (const Bound argument : node->arguments) inline_subqueries_of_cell(argument, subqueries);
}

/// Visits the expressions of a row in the order of their evaluation. Each `writes` has the calls of
/// nextval() and setval() that a row has certainly made.
class SubqueryFinder {
 public:
  RowSubqueries find_subqueries(const BoundStatement& statement) {
    CallIndexes writes;
    statement.query != nullptr ? visit_query(*statement.query, writes)
                               : visit_change(*statement.change, statement.kind, writes);
    for (const auto& [query, write_count] : preceding_write_counts_) {
      subqueries_[query].is_inlined =
          write_count > 0 && write_count + reads_.size() == statement.sequences.size();
    }
    return std::move(subqueries_);
  }

 private:
  void visit_expression(Bound node, CallIndexes& writes) {
    if (node == nullptr || !node->flags.is_volatile || node->call != nullptr ||
        node->kind == kGroupKey)
      return;
    if (node->subquery != nullptr) {
      // A subquery with an effect has that even if no row uses its value.
      if (has_effect(node)) return;
      subqueries_.try_emplace(node->subquery);
      if (!can_inline(*node)) return;
      preceding_write_counts_.try_emplace(node->subquery, writes.size());
      return visit_expression(node->subquery->outputs[0].expression, writes);
    }
    const bool evaluates_all_arguments = node->kind == kCall || node->kind == kGenericCall ||
                                         node->kind == kCast || node->kind == kLet;
    for (const Bound argument : node->arguments)
      evaluates_all_arguments ? visit_expression(argument, writes)
                              : visit_branch({&argument, 1}, writes);
    if (node->kind != kCall || !takes_sequence(node->name)) return;
    // With a variable argument, each row can write another sequence, or none.
    const auto is_variable = [](Bound value) {
      return value->flags.is_variable || value->flags.is_volatile;
    };
    if (node->name == "currval") {
      reads_.insert(get_call_index(*node));
    } else if (std::ranges::none_of(node->arguments, is_variable)) {
      writes.insert(get_call_index(*node));
    }
  }

  /// For expressions that a row may skip.
  void visit_branch(std::span<const Bound> expressions, CallIndexes writes) {
    for (const Bound expression : expressions) visit_expression(expression, writes);
  }

  void visit_query(const BoundQuery& query, CallIndexes& writes) {
    if (query.is_distinct || std::ranges::any_of(query.outputs, [](const BoundOutput& output) {
          return output.expression->flags.has_unnest;
        }))
      return;
    if (query.rows.size() == 1) {
      for (const Bound cell : query.rows[0]) visit_expression(cell, writes);
    } else {
      for (const std::span<const Bound> row : query.rows) visit_branch(row, writes);
    }
    for (std::size_t index = 0; index < query.column_count; ++index) {
      const Bound output = query.outputs[index].expression;
      if (std::ranges::contains(query.order_by, index, &OutputOrder::index)) continue;
      // PostgreSQL's plan decides whether an output without an effect precedes the sort, and so
      // all writes.
      query.order_by.empty() || has_effect(output) ? visit_expression(output, writes)
                                                   : visit_branch({&output, 1}, {});
    }
  }

  void visit_conditional_action(const BoundAction& action, const CallIndexes& writes) {
    visit_branch({&action.condition, 1}, writes);
    visit_branch(action.new_row, writes);
  }

  void visit_change(const BoundChange& change, RelationUse kind, CallIndexes& writes) {
    if (kind == RelationUse::kMerge) {
      for (const BoundAction& action : change.actions) visit_conditional_action(action, writes);
      return;
    }
    if (kind == RelationUse::kInsert) visit_query(*change.from[0]->subquery, writes);
    for (const Bound value : change.actions[0].new_row) visit_expression(value, writes);
    if (change.on_conflict) visit_conditional_action(*change.on_conflict, writes);
    for (const BoundOutput& output : change.returning) visit_expression(output.expression, writes);
  }

  RowSubqueries subqueries_;
  /// For each subquery that satisfies `can_inline`.
  std::map<const BoundQuery*, std::size_t> preceding_write_counts_;
  CallIndexes reads_;
};

}  // namespace

RowSubqueries find_row_subqueries(const BoundStatement& statement) {
  return SubqueryFinder().find_subqueries(statement);
}

void inline_subqueries_of_values(const BoundQuery& values, RowSubqueries& subqueries) {
  // PostgreSQL keeps the value of such a subquery for all outer rows.
  if (values.rows.size() < 2 || values.is_correlated()) return;
  for (const Bound cell : values.rows | std::views::join)
    inline_subqueries_of_cell(cell, subqueries);
}

}  // namespace fenceline::dialect
