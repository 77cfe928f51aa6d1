#include <algorithm>

#include "sql/dialect/analyzer/translation.h"

namespace fenceline::dialect {
namespace {

void collect_items(std::span<const FromItem> from, std::vector<const FromItem*>& items) {
  for (const FromItem& item : from)
    item.kind == FromKind::kJoin ? collect_items(item.join_inputs, items) : items.push_back(&item);
}

}  // namespace

void resolve_locked_table(const Statement& statement, const TranslatedQuery& query,
                          StatementState& state) {
  if (statement.query.kind != QueryKind::kSelect || statement.query.is_distinct ||
      query.is_grouped) {
    throw_unsupported("a row locking clause with DISTINCT, grouping or a set operation");
  }
  std::vector<const FromItem*> items;
  collect_items(statement.query.from, items);
  const std::vector<std::string>& names = *statement.locked_tables;
  if (names.size() == 1) {
    std::erase_if(items, [&](const FromItem* item) {
      return (item->alias.empty() ? item->name : item->alias) != names[0];
    });
    if (items.empty()) {
      throw_error(ErrorCode::kUndefinedTable,
                  "relation \"{}\" in a row locking clause not found in FROM clause", names[0]);
    }
  }
  if (names.size() > 1 || items.size() != 1 || items[0]->kind != FromKind::kTable ||
      std::ranges::contains(statement.query.with.tables, items[0]->name, &CommonTable::name)) {
    throw_unsupported("a row locking clause on anything but one table");
  }
  resolve_relation(*items[0], RelationUse::kUpdate, state);
}

}  // namespace fenceline::dialect
