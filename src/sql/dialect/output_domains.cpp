#include "sql/dialect/output_domains.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace fenceline {
namespace {

using namespace dialect;
using enum BoundKind;
using DomainList = std::vector<const UserType*>;

/// A value that can come from several inputs keeps a domain only if all of them have it.
const UserType* get_common_domain(const DomainList& domains) {
  return std::ranges::count(domains, domains[0]) == std::ssize(domains) ? domains[0] : nullptr;
}

class DomainResolver {
 public:
  const UserType* resolve_output(const BoundQuery& query, std::size_t index) {
    const auto [entry, is_new] = outputs_.try_emplace({&query, index});
    if (!is_new) return entry->second;
    queries_[query.source] = &query;
    for (const BoundFrom* item : query.from) add_item(*item);
    return entry->second = resolve_expression(query.outputs[index].expression);
  }

 private:
  void add_item(const BoundFrom& item) {
    if (item.kind == BoundFromKind::kJoin) {
      add_item(*item.left);
      add_item(*item.right);
    } else {
      items_[item.source] = &item;
    }
  }

  const UserType* resolve_expression(Bound value) {
    if (value->is_cast_result) return value->domain;
    if (value->kind == kColumn) return resolve_column(value->source, value->index);
    if (value->kind == kGroupKey || value->kind == kLet)
      return resolve_expression(value->arguments.back());
    if (value->kind == kSubquery && value->arguments.empty())
      return resolve_output(*value->subquery, 0);
    const bool is_extremum =
        value->kind == kGenericCall && (value->name == "greatest" || value->name == "least");
    if (value->kind != kCase && value->kind != kCoalesce && !is_extremum) return nullptr;
    DomainList domains;
    for (const auto [index, argument] : std::views::enumerate(value->arguments)) {
      if (value->kind != kCase || index % 2 == 1 || index + 1 == std::ssize(value->arguments))
        domains.push_back(resolve_expression(argument));
    }
    return get_common_domain(domains);
  }

  const UserType* resolve_column(SourceId source, std::size_t index) {
    if (queries_.contains(source)) return resolve_inputs(*queries_.at(source), index);
    // The variable of a kLet.
    if (!items_.contains(source)) return nullptr;
    const BoundFrom& item = *items_.at(source);
    if (item.relation != nullptr && item.relation->table)
      return item.relation->table->definition->columns[index].domain;
    const BoundQuery* query = item.subquery;
    if (const BoundCommonTable* table = item.common_table)
      query = table->is_recursive ? table->query->left : table->query;
    return query != nullptr ? resolve_output(*query, index) : nullptr;
  }

  /// `query` is VALUES or a set operation.
  const UserType* resolve_inputs(const BoundQuery& query, std::size_t index) {
    if (query.left != nullptr)
      return get_common_domain(
          {resolve_output(*query.left, index), resolve_output(*query.right, index)});
    DomainList domains;
    for (const std::span<const Bound> row : query.rows)
      domains.push_back(resolve_expression(row[index]));
    return get_common_domain(domains);
  }

  std::map<SourceId, const BoundFrom*> items_;
  std::map<SourceId, const BoundQuery*> queries_;
  /// WITH queries can reach one output by exponentially many paths.
  std::map<std::pair<const BoundQuery*, std::size_t>, const UserType*> outputs_;
};

}  // namespace

const UserType* find_output_domain(const dialect::BoundQuery& query, std::size_t index) {
  return DomainResolver().resolve_output(query, index);
}

}  // namespace fenceline
