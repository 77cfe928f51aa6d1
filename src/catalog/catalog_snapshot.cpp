#include "catalog/catalog_snapshot.h"

#include <algorithm>
#include <ranges>

namespace fenceline {
namespace {

/// `old_entry` is null for a new table.
bool changes_only_rows(const TableChange& change, const TableEntry* old_entry) {
  if (old_entry == nullptr || !change.new_entry || old_entry->name == kSystemTableName)
    return false;
  TableEntry expected = *old_entry;
  expected.version = change.new_entry->version;
  return change.new_entry == expected;
}

}  // namespace

std::vector<QualifiedName> list_relation_names(const TableEntry& entry) {
  std::vector<QualifiedName> names = {entry.name};
  for (const std::string& name : entry.index_names) names.push_back({entry.name.schema, name});
  return names;
}

std::vector<const TableEntry*> CatalogSnapshot::list_tables() const {
  std::vector<const TableEntry*> tables = by_id_.list_entries();
  std::ranges::sort(tables, {}, &TableEntry::id);
  return tables;
}

std::vector<const TableEntry*> CatalogSnapshot::list_dependent_tables() const {
  return dependents_.list_entries();
}

std::vector<TableId> CatalogSnapshot::list_changed_tables(const CatalogSnapshot& earlier) const {
  std::vector<TableId> tables;
  for (const auto& [shard, old_shard] : std::views::zip(by_id_.shards, earlier.by_id_.shards)) {
    if (shard == old_shard) continue;
    if (shard) {
      for (const auto& [id, entry] : *shard) {
        const TableEntry* old_entry = earlier.find_table(id);
        if (old_entry == nullptr || old_entry->version != entry->version) tables.push_back(id);
      }
    }
    if (!old_shard) continue;
    for (const auto& [id, entry] : *old_shard) {
      if (find_table(id) == nullptr) tables.push_back(id);
    }
  }
  return tables;
}

CatalogSnapshot CatalogSnapshot::apply_changes(Lsn lsn,
                                               std::span<const TableChange> changes) const {
  CatalogSnapshot next = *this;
  next.lsn_ = lsn;
  // One commit can move a name from one table to another, so all old names go first.
  for (const TableChange& change : changes) {
    const TableEntry* old_entry = find_table(change.id);
    if (!changes_only_rows(change, old_entry)) next.structure_lsn_ = lsn;
    if (old_entry == nullptr) continue;
    next.by_id_.edit_shard(change.id, by_id_).erase(change.id);
    if (!old_entry->referenced_tables.empty())
      next.dependents_.edit_shard(change.id, dependents_).erase(change.id);
    for (const QualifiedName& name : list_relation_names(*old_entry)) {
      next.by_name_.edit_shard(name, by_name_).erase(name);
    }
  }
  for (const TableChange& change : changes) {
    if (!change.new_entry) continue;
    const auto entry = std::make_shared<const TableEntry>(*change.new_entry);
    next.by_id_.edit_shard(change.id, by_id_)[change.id] = entry;
    if (!entry->referenced_tables.empty())
      next.dependents_.edit_shard(change.id, dependents_)[change.id] = entry;
    for (const QualifiedName& name : list_relation_names(*entry)) {
      next.by_name_.edit_shard(name, by_name_)[name] = entry;
    }
  }
  return next;
}

}  // namespace fenceline
