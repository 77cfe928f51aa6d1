#include "sql/engine/catalog/catalog_context.h"

#include <vector>

#include "catalog/catalog_snapshot.h"
#include "sql/query/past_tables.h"

namespace fenceline {

StatementContext make_catalog_context(StatementContext context) {
  const CatalogSnapshot& pinned = *context.snapshot;
  const CatalogSnapshot& latest = context.get_newest_snapshot();
  // See `SessionTransaction::hold_definitions`.
  if (context.past_tables && context.past_tables->find_snapshot({}) == &pinned) {
    if (const auto& system = context.past_tables->get_system()) {
      const auto authorization = std::make_shared<SessionAuthorization>(*context.authorization);
      authorization->system = system;
      context.authorization = authorization;
    }
    context.past_tables.reset();
    return context;
  }
  if (&latest == &pinned) return context;
  std::vector<TableChange> changes;
  for (const TableEntry* entry : pinned.list_tables()) {
    if (!latest.find_table(entry->id)) changes.push_back({.id = entry->id});
  }
  for (const TableEntry* entry : latest.list_tables()) {
    const TableEntry* previous = pinned.find_table(entry->id);
    if (!previous || previous->definition_version != entry->definition_version)
      changes.push_back({.id = entry->id, .new_entry = *entry});
  }
  if (!changes.empty()) {
    context.snapshot =
        std::make_shared<const CatalogSnapshot>(pinned.apply_changes(pinned.get_lsn(), changes));
  }
  return context;
}

}  // namespace fenceline
