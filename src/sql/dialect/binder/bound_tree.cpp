#include "sql/dialect/binder/bound_tree.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>

namespace fenceline::dialect {
namespace {

using enum BoundKind;

/// Whether the arguments of `expression` read a `source` that it defines.
bool defines_source(const BoundExpression& expression) {
  return expression.kind == kLet || expression.kind == kAny || expression.kind == kAll ||
         (expression.kind == kSubquery && !expression.arguments.empty());
}

/// Returns the terms of nested kAnd nodes, including those within group keys.
std::vector<Bound> flatten_conjuncts(const BoundExpression& condition) {
  if (condition.kind == kGroupKey) return flatten_conjuncts(*condition.arguments[0]);
  if (condition.kind != kAnd) return {&condition};
  std::vector<Bound> terms;
  for (const Bound argument : condition.arguments)
    std::ranges::copy(flatten_conjuncts(*argument), std::back_inserter(terms));
  return terms;
}

/// Compares two trees, and pairs the sources that they define at corresponding nodes.
class TreeComparer {
 public:
  bool is_equal(const BoundExpression& left, const BoundExpression& right) {
    if (left.kind == kGroupKey) return is_equal(*left.arguments[0], right);
    if (right.kind == kGroupKey) return is_equal(left, *right.arguments[0]);
    using Node = BoundExpression;
    if (!match(left, right, &Node::kind, &Node::type, &Node::name)) return false;
    if (left.kind == kColumn)
      return left.index == right.index && is_paired(left.source, right.source);
    if (left.kind == kParameter) return left.index == right.index;
    if (left.kind == kCast && left.type.max_length != 0 && left.cast_context != right.cast_context)
      return false;
    if (left.kind == kCast && left.function != right.function) return false;
    if (left.kind == kAnd) return is_equal(flatten_conjuncts(left), flatten_conjuncts(right));
    if (defines_source(left)) paired_sources_[left.source] = right.source;
    return match(left, right, &Node::value, &Node::subquery, &Node::arguments, &Node::call);
  }

 private:
  bool is_paired(SourceId left, SourceId right) const {
    const auto pair = paired_sources_.find(left);
    return (pair != paired_sources_.end() ? pair->second : left) == right;
  }

  template <typename Node>
  bool match(const Node& left, const Node& right, auto... fields) {
    return (is_equal(left.*fields, right.*fields) && ...);
  }

  template <typename T>
  bool is_equal(const T& left, const T& right) {
    if constexpr (requires { *left; }) {
      return left && right ? is_equal(*left, *right) : !left && !right;
    } else if constexpr (std::ranges::range<T>) {
      return std::ranges::equal(left, right, [&](auto& a, auto& b) { return is_equal(a, b); });
    } else {
      return left == right;
    }
  }

  static bool is_equal(const Value& left, const Value& right) { return are_identical(left, right); }

  static bool is_equal(const Relation& left, const Relation& right) {
    return left.table && right.table ? left.table->id == right.table->id &&
                                           left.table->name.as_of == right.table->name.as_of
                                     : left.view_name == right.view_name;
  }

  bool is_equal(const BoundOutput& left, const BoundOutput& right) {
    return is_equal(left.expression, right.expression);
  }

  bool is_equal(const BoundSortKey& left, const BoundSortKey& right) {
    using Node = BoundSortKey;
    return match(left, right, &Node::is_descending, &Node::has_nulls_first, &Node::expression);
  }

  bool is_equal(const BoundFrame& left, const BoundFrame& right) {
    using Node = BoundFrame;
    return match(left, right, &Node::unit, &Node::exclusion, &Node::start, &Node::end,
                 &Node::start_offset, &Node::end_offset);
  }

  bool is_equal(const BoundWindow& left, const BoundWindow& right) {
    using Node = BoundWindow;
    return match(left, right, &Node::partition_by, &Node::order_by, &Node::frame);
  }

  bool is_equal(const BoundCall& left, const BoundCall& right) {
    using Node = BoundCall;
    return match(left, right, &Node::is_distinct, &Node::order_by, &Node::filter, &Node::window);
  }

  bool is_equal(const BoundCommonTable& left, const BoundCommonTable& right) {
    paired_sources_[left.id] = right.id;
    return is_equal(left.query, right.query);
  }

  bool is_equal(const BoundFrom& left, const BoundFrom& right) {
    using Node = BoundFrom;
    if (left.kind != right.kind) return false;
    if (left.kind != BoundFromKind::kJoin) paired_sources_[left.source] = right.source;
    if (left.common_table != nullptr)
      return is_paired(left.common_table->id, right.common_table->id);
    return match(left, right, &Node::relation, &Node::subquery, &Node::functions,
                 &Node::has_ordinality, &Node::join_kind, &Node::left, &Node::right,
                 &Node::condition);
  }

  bool is_equal(const BoundQuery& left, const BoundQuery& right) {
    using Node = BoundQuery;
    paired_sources_[left.source] = right.source;
    return match(left, right, &Node::form, &Node::with, &Node::rows, &Node::left, &Node::right,
                 &Node::from, &Node::where, &Node::is_grouped, &Node::group_keys,
                 &Node::grouping_sets, &Node::having, &Node::outputs, &Node::column_count,
                 &Node::is_distinct, &Node::distinct_on, &Node::order_by, &Node::offset,
                 &Node::limit, &Node::keeps_ties);
  }

  absl::flat_hash_map<SourceId, SourceId> paired_sources_;
};

}  // namespace

std::vector<ResultColumn> BoundStatement::get_result_columns() const {
  std::vector<ResultColumn> columns;
  columns.reserve(get_outputs().size());
  for (const auto& [name, expression] : get_outputs())
    columns.push_back({std::string(name), expression->type, expression->type_modifier});
  return columns;
}

std::vector<TableDependency> BoundStatement::get_table_dependencies() const {
  std::vector<TableDependency> dependencies;
  for (const Relation* relation : relations) {
    if (relation->table) dependencies.push_back(*relation->table);
  }
  for (const TypeReference& type : user_types) dependencies.push_back(type.relation);
  return dependencies;
}

std::size_t BoundStatement::get_memory_size() const {
  // The vectors and strings of the nodes are outside the arena.
  constexpr std::size_t kBytesPerCostUnit = 64;
  return sizeof(*this) + arena.get_allocated_size() + cost * kBytesPerCostUnit;
}

bool are_equal(const BoundExpression& left, const BoundExpression& right) {
  return &left == &right || TreeComparer().is_equal(left, right);
}

void visit_operands(const BoundExpression& expression, absl::FunctionRef<void(Bound)> visit,
                    WindowKeys window_keys) {
  std::ranges::for_each(expression.arguments, visit);
  const BoundCall* call = expression.call;
  if (call == nullptr) return;
  std::ranges::for_each(call->order_by, visit, &BoundSortKey::expression);
  if (call->filter != nullptr) visit(call->filter);
  if (!call->window || window_keys == WindowKeys::kSkip) return;
  std::ranges::for_each(call->window->partition_by, visit);
  std::ranges::for_each(call->window->order_by, visit, &BoundSortKey::expression);
  const BoundFrame frame = call->window->frame.value_or(BoundFrame());
  if (frame.start_offset != nullptr) visit(frame.start_offset);
  if (frame.end_offset != nullptr) visit(frame.end_offset);
}

void visit_columns(const BoundExpression& expression, absl::FunctionRef<void(Bound)> visit,
                   WindowKeys window_keys) {
  if (!expression.flags.is_variable) return;
  if (expression.kind == kColumn || expression.kind == kGroupKey) return visit(&expression);
  if (expression.subquery != nullptr)
    std::ranges::for_each(expression.subquery->outer_references, visit);
  const auto visit_if_free = [&](Bound column) {
    if (column->source != expression.source) visit(column);
  };
  visit_operands(
      expression,
      [&](Bound operand) {
        defines_source(expression) ? visit_columns(*operand, visit_if_free, window_keys)
                                   : visit_columns(*operand, visit, window_keys);
      },
      window_keys);
}

bool reads_only_outer_columns(const BoundExpression& expression, const BoundQuery* query) {
  if (query == nullptr || !query->is_correlated()) return false;
  bool reads_outer = false;
  bool reads_local = false;
  visit_columns(expression, [&](Bound column) {
    (column->source < query->source ? reads_outer : reads_local) = true;
  });
  return reads_outer && !reads_local;
}

bool is_constant_set_key(const BoundExpression& key, const BoundQuery& query) {
  if (query.grouping_sets.empty() || key.flags.is_volatile) return false;
  bool reads_column = false;
  visit_columns(key, [&](Bound) { reads_column = true; });
  return !reads_column;
}

}  // namespace fenceline::dialect
