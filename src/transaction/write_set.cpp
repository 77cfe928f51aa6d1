#include "transaction/write_set.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "common/assertion.h"
#include "schema/definition_size.h"

namespace fenceline {
namespace {

std::vector<std::string> list_index_names(const TableDefinition& definition) {
  std::vector<std::string> names;
  if (!definition.primary_key.empty()) names.push_back(definition.primary_key_name);
  for (const IndexDefinition& index : definition.indexes) names.push_back(index.name);
  std::ranges::copy(definition.listed_partition_tables, std::back_inserter(names));
  return names;
}

std::vector<TableId> list_referenced_tables(const TableDefinition& definition) {
  std::set<TableId> tables;
  if (definition.view) {
    for (const ViewSource& source : definition.view->sources) tables.insert(source.table);
    tables.insert(definition.view->types.begin(), definition.view->types.end());
  }
  for (const ForeignKeyDefinition& key : definition.foreign_keys)
    tables.insert(key.referenced_table);
  return {tables.begin(), tables.end()};
}

/// Returns the memory of `version` that `earlier`, which may be null, does not share.
std::size_t measure_difference(const TableVersion& version, const TableVersion* earlier) {
  if (&version == earlier) return 0;
  const bool is_shared = earlier != nullptr && earlier->definition == version.definition;
  std::size_t size = is_shared ? 0 : get_memory_size(*version.definition);
  absl::flat_hash_set<const PartitionPage*> shared_pages;
  if (earlier != nullptr) {
    for (const auto& page : earlier->partitions.get_pages()) shared_pages.insert(page.get());
  }
  for (const auto& page : version.partitions.get_pages()) {
    if (!shared_pages.contains(page.get())) size += page->get_memory_size();
  }
  return size;
}

}  // namespace

bool OpenTable::is_changed() const {
  if (!pending_rows.is_empty()) return true;
  if (shared) return !shared->partitions.empty();
  return (base ? base->version : nullptr) != (current ? current->version : nullptr);
}

const TableEntry* WriteSet::find_relation(const CatalogSnapshot& snapshot,
                                          const QualifiedName& name) const {
  if (const auto own = names_.find(name); own != names_.end())
    return &tables_.at(own->second).current->entry;
  const TableEntry* entry = snapshot.find_relation(name);
  return entry == nullptr || is_open(entry->id) ? nullptr : entry;
}

std::vector<const TableEntry*> WriteSet::list_tables(const CatalogSnapshot& snapshot) const {
  std::vector<const TableEntry*> entries = snapshot.list_tables();
  std::erase_if(entries, [&](const TableEntry* entry) { return is_open(entry->id); });
  for (const OpenTable& table : tables_ | std::views::values) {
    if (table.current) entries.push_back(&table.current->entry);
  }
  return entries;
}

std::shared_ptr<const TableVersion> WriteSet::find_version(TableId table) const {
  const auto open = tables_.find(table);
  return open == tables_.end() || !open->second.current ? nullptr : open->second.current->version;
}

bool WriteSet::has_changed_definition(TableId table) const {
  if (!is_open(table)) return false;
  const auto& [base, current, shared, pending_rows] = tables_.at(table);
  return !base || !current || base->entry.definition_version != current->entry.definition_version;
}

bool WriteSet::has_changed_name_or_columns(TableId table) const {
  if (!has_changed_definition(table)) return false;
  const auto& [base, current, shared, pending_rows] = tables_.at(table);
  return !base || !current || base->entry.name != current->entry.name ||
         base->version->definition->columns != current->version->definition->columns;
}

std::size_t WriteSet::measure_changes_since(const WriteSet& earlier) const {
  std::size_t total_size = 0;
  for (const auto& [table, size] : changed_sizes_) {
    const std::shared_ptr<const TableVersion> former = earlier.find_version(table);
    total_size += former ? measure_difference(*find_version(table), former.get()) : size;
  }
  return total_size;
}

void WriteSet::open_table(TableState base) {
  const TableId id = base.entry.id;
  FENCELINE_ASSERT(!is_exclusive(id));
  tables_[id] = {base};
  pending_tables_.erase(id);
  set_state(id, std::move(base));
}

void WriteSet::open_shared_table(TableState base) {
  const TableId id = base.entry.id;
  FENCELINE_ASSERT(!is_open(id));
  open_table(std::move(base));
  tables_[id].shared.emplace();
}

void WriteSet::set_view(TableState base, ReadPosition position,
                        std::shared_ptr<const TableVersion> view) {
  OpenTable& table = tables_.at(base.entry.id);
  FENCELINE_ASSERT(base.entry.definition_version == table.base->entry.definition_version);
  table.shared.value().position = position;
  table.current = {base.entry, std::move(view)};
  table.base = std::move(base);
}

void WriteSet::set_partition(TableId table, std::uint32_t index, PartitionContent content) {
  tables_.at(table).shared.value().partitions[index] =
      std::make_shared<PartitionContent>(std::move(content));
}

void WriteSet::add_pending_rows(TableId id, PendingRowList rows, bool changes_keys) {
  OpenTable& table = tables_.at(id);
  table.pending_rows.add_rows(std::move(rows));
  if (table.shared) table.shared->has_changed_keys |= changes_keys;
  pending_tables_.insert(id);
}

PendingRowList WriteSet::take_owned_rows(TableId id) {
  OpenTable& table = tables_.at(id);
  PendingRowList rows =
      table.pending_rows.take_rows(std::bind_front(&OpenTable::owns_partition, &table));
  if (table.pending_rows.is_empty()) pending_tables_.erase(id);
  return rows;
}

void WriteSet::set_state(TableId table, std::optional<TableState> state) {
  FENCELINE_ASSERT(state ? state->entry.id == table : is_open(table));
  FENCELINE_ASSERT(!is_shared(table));
  std::optional<TableState>& current = tables_[table].current;
  if (current) {
    for (const QualifiedName& name : list_relation_names(current->entry)) names_.erase(name);
  }
  current = std::move(state);
  if (const auto former = changed_sizes_.extract(table)) changed_size_ -= former.mapped();
  if (!current) return;
  const std::optional<TableState>& base = tables_[table].base;
  if (const std::size_t size =
          measure_difference(*current->version, base ? base->version.get() : nullptr))
    changed_size_ += changed_sizes_[table] = size;
  current->entry.index_names = list_index_names(*current->version->definition);
  current->entry.referenced_tables = list_referenced_tables(*current->version->definition);
  for (const QualifiedName& name : list_relation_names(current->entry)) names_[name] = table;
}

}  // namespace fenceline
