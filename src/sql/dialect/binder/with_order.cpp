#include "sql/dialect/binder/with_order.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

using NameSet = std::set<std::string_view>;

/// Collects the unqualified relation names of a query that no WITH clause within it defines.
struct ReferenceCollector {
  template <typename Node>
  void visit_node(std::span<const Node> nodes) {
    for (const Node& node : nodes) visit_node(node);
  }
  template <typename Node>
  void visit_node(const std::optional<Node>& node) {
    if (node) visit_node(*node);
  }
  template <typename Node>
  void visit_node(const Node* node) {
    if (node != nullptr) visit_node(*node);
  }
  void visit_nodes(const auto&... nodes) { (visit_node(nodes), ...); }

  void visit_node(const Expression& node) {
    visit_nodes(node.arguments, node.subquery, node.clauses);
  }
  void visit_node(const CallClauses& node) { visit_nodes(node.order_by, node.filter, node.window); }
  void visit_node(const Window& node) { visit_nodes(node.partition_by, node.order_by, node.frame); }
  void visit_node(const WindowFrame& node) { visit_nodes(node.start.offset, node.end.offset); }
  void visit_node(const SortItem& node) { visit_node(node.expression); }
  void visit_node(const SelectItem& node) { visit_node(node.expression); }
  void visit_node(const GroupingItem& node) { visit_nodes(node.expressions, node.items); }

  void visit_node(const FromItem& node) {
    if (node.kind == FromKind::kTable && node.schema.empty() &&
        !std::ranges::contains(inner_names, node.name))
      references.insert(node.name);
    visit_nodes(node.subquery, node.function, node.join_inputs, node.join_condition);
  }

  void visit_node(const Query& node) {
    const std::size_t name_count = inner_names.size();
    for (const CommonTable& table : node.with.tables) {
      if (node.with.is_recursive) inner_names.push_back(table.name);
    }
    for (const CommonTable& table : node.with.tables) {
      visit_node(table.query);
      if (!node.with.is_recursive) inner_names.push_back(table.name);
    }
    visit_nodes(node.distinct_on, node.select_list, node.from, node.where, node.group_by,
                node.having, node.windows, node.rows, node.inputs, node.order_by, node.limit,
                node.offset);
    inner_names.resize(name_count);
  }

  NameSet references;
  /// The names that the WITH clauses around the visited node define.
  std::vector<std::string_view> inner_names;
};

struct PendingTable {
  const CommonTable* table;
  /// The names of the other items that it refers to and that are not yet sorted.
  NameSet dependencies;
};

NameSet find_dependencies(const CommonTable& table, const WithClause& with) {
  if (!with.is_recursive || with.tables.size() == 1) return {};
  ReferenceCollector collector;
  collector.visit_node(table.query);
  std::erase_if(collector.references, [&](std::string_view name) {
    return name == table.name || !std::ranges::contains(with.tables, name, &CommonTable::name);
  });
  return std::move(collector.references);
}

}  // namespace

std::vector<const CommonTable*> sort_common_tables(const WithClause& with) {
  std::vector<PendingTable> pending;
  for (const CommonTable& table : with.tables)
    pending.push_back({&table, find_dependencies(table, with)});
  std::vector<const CommonTable*> sorted;
  while (!pending.empty()) {
    const auto next = std::ranges::find_if(
        pending, [](const PendingTable& item) { return item.dependencies.empty(); });
    if (next == pending.end()) throw_unsupported("mutual recursion between WITH items");
    sorted.push_back(next->table);
    pending.erase(next);
    for (PendingTable& item : pending) item.dependencies.erase(sorted.back()->name);
  }
  return sorted;
}

}  // namespace fenceline::dialect
