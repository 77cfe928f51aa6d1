#include "sql/lookup/view_merging.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "sql/lookup/expression.h"

namespace fenceline::lookup {
namespace {

using dialect::BoundExpression;
using dialect::BoundFrom;
using dialect::BoundFromKind;
using dialect::BoundOutput;
using dialect::BoundQuery;
using dialect::JoinKind;

/// Nested views that repeat a column double it at each level.
constexpr std::size_t kMaxNodeCount = 20'000;

/// On the nullable side of an outer join, only a column is known to become NULL.
bool is_simple(const BoundQuery& query, bool is_nullable) {
  const auto is_movable = [&](const BoundOutput& output) {
    const dialect::ExpressionFlags flags = output.expression->flags;
    return is_nullable ? output.expression->kind == BoundKind::kColumn
                       : !flags.has_subquery && !flags.has_window_call && !flags.has_unnest;
  };
  return query.form == dialect::QueryForm::kSelect && !query.from.empty() && !query.is_grouped &&
         !query.is_distinct && !query.is_volatile && !query.is_correlated() &&
         query.order_by.empty() && query.limit == nullptr && query.offset == nullptr &&
         std::ranges::all_of(query.outputs, is_movable);
}

/// Each `rewrite` replaces a pointer by one to a copy without merged views.
class ViewMerger {
 public:
  explicit ViewMerger(dialect::Arena& arena) : arena_(arena) {}

  void rewrite(const BoundQuery*& original) {
    if (original == nullptr) return;
    BoundQuery& query = replace_by_copy(original);
    std::vector<Bound> conditions;
    for (const BoundFrom*& item : query.from) rewrite_item(item, false, conditions);
    rewrite(query.where);
    query.where = join_conditions(std::move(conditions), query.where);
    for (std::span<const Bound>& row : query.rows) rewrite(row);
    for (BoundOutput& output : query.outputs) rewrite(output.expression);
    rewrite_all(query.left, query.right, query.group_keys, query.aggregates, query.having,
                query.offset, query.limit);
    for (Bound reference : std::exchange(query.outer_references, {})) {
      rewrite(reference);
      dialect::visit_columns(*reference,
                             [&](Bound column) { query.outer_references.push_back(column); });
    }
  }

 private:
  template <typename Node>
  Node& replace_by_copy(const Node*& node) {
    Node* copy = arena_.create_object(Node(*node));
    node = copy;
    return *copy;
  }

  void rewrite_all(auto&... parts) { (rewrite(parts), ...); }
  void rewrite(dialect::BoundSortKey& key) { rewrite(key.expression); }

  template <typename Element>
  void rewrite(std::vector<Element>& elements) {
    for (Element& element : elements) rewrite(element);
  }

  void rewrite(std::span<const Bound>& values) {
    std::vector<Bound> copies(values.begin(), values.end());
    rewrite(copies);
    values = arena_.copy_range(copies);
  }

  void rewrite(const dialect::BoundCall*& original) {
    if (original == nullptr) return;
    dialect::BoundCall& call = replace_by_copy(original);
    rewrite_all(call.order_by, call.filter);
    if (!call.window) return;
    rewrite_all(call.window->partition_by, call.window->order_by);
    if (auto& frame = call.window->frame) rewrite_all(frame->start_offset, frame->end_offset);
  }

  void rewrite(Bound& original) {
    if (original == nullptr) return;
    if (original->kind == BoundKind::kColumn) {
      const auto view = merged_views_.find(original->source);
      if (view != merged_views_.end()) original = view->second->outputs[original->index].expression;
      return decline_unless((node_count_ += original->node_count) <= kMaxNodeCount);
    }
    BoundExpression& node = replace_by_copy(original);
    rewrite_all(node.subquery, node.arguments, node.call);
    node.node_count = 1;
    dialect::visit_operands(node, [&](Bound operand) {
      node.node_count += operand->node_count;
      node.flags.can_fail |= operand->flags.can_fail;
    });
  }

  /// Returns the conjunction of `first_conditions` and `last`, any of which may be null.
  Bound join_conditions(std::vector<Bound> first_conditions, Bound last) {
    first_conditions.push_back(last);
    BoundExpression result{.kind = BoundKind::kAnd, .type = {TypeId::kBoolean}};
    std::vector<Bound> terms;
    for (const Bound& condition : first_conditions) {
      for (const Bound term : dialect::get_conjuncts(condition)) {
        terms.push_back(term);
        result.node_count += term->node_count;
        result.flags.is_variable |= term->flags.is_variable;
        result.flags.can_fail |= term->flags.can_fail;
        result.flags.has_subquery |= term->flags.has_subquery;
      }
    }
    if (terms.size() < 2) return terms.empty() ? nullptr : terms[0];
    result.arguments = arena_.copy_range(terms);
    return arena_.create_object(result);
  }

  /// Appends the conditions that the rows of the item must then satisfy to `conditions`.
  void rewrite_item(const BoundFrom*& original, bool is_nullable, std::vector<Bound>& conditions) {
    BoundFrom& item = replace_by_copy(original);
    if (item.kind == BoundFromKind::kJoin) return rewrite_join(item, is_nullable, conditions);
    rewrite(item.functions);
    if (item.common_table != nullptr && !item.common_table->is_recursive) {
      decline_unless(++node_count_ <= kMaxNodeCount);
      rewrite(replace_by_copy(item.common_table).query);
    }
    if (item.kind != BoundFromKind::kSubquery) return;
    const bool was_in_view = is_in_view_;
    is_in_view_ |= item.relation != nullptr;
    rewrite(item.subquery);
    if (!std::exchange(is_in_view_, was_in_view) || !is_simple(*item.subquery, is_nullable)) return;
    const BoundQuery& view = *item.subquery;
    merged_views_[item.source] = &view;
    conditions.push_back(view.where);
    original = view.from[0];
    for (const BoundFrom* right : std::span(view.from).subspan(1))
      original = arena_.create_object(
          BoundFrom{.kind = BoundFromKind::kJoin, .left = original, .right = right});
  }

  void rewrite_join(BoundFrom& join, bool is_nullable, std::vector<Bound>& conditions) {
    decline_unless(join.join_kind != JoinKind::kFull);
    std::vector<Bound> join_terms;
    const auto rewrite_input = [&](const BoundFrom*& input, bool is_nullable_input) {
      rewrite_item(input, is_nullable || is_nullable_input,
                   is_nullable_input ? join_terms : conditions);
    };
    rewrite_input(join.left, join.join_kind == JoinKind::kRight);
    rewrite_input(join.right, join.join_kind == JoinKind::kLeft);
    rewrite(join.condition);
    join.condition = join_conditions(std::move(join_terms), join.condition);
  }

  dialect::Arena& arena_;
  absl::flat_hash_map<SourceId, const BoundQuery*> merged_views_;
  std::size_t node_count_ = 0;
  bool is_in_view_ = false;
};

}  // namespace

const BoundQuery& merge_views(const dialect::BoundStatement& statement, dialect::Arena& arena) {
  const BoundQuery* query = statement.query;
  const auto is_view = [](const Relation* relation) {
    return relation->table && relation->table->definition->view;
  };
  if (std::ranges::any_of(statement.relations, is_view)) ViewMerger(arena).rewrite(query);
  return *query;
}

}  // namespace fenceline::lookup
