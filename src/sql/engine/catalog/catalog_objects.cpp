#include "sql/engine/catalog/catalog_objects.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <ranges>

#include "sql/dialect/sql_exception.h"
#include "sql/engine/system_views.h"
#include "sql/query/lexer.h"
#include "sql/query/name_resolution.h"
#include "sql/query/system_definition.h"

namespace fenceline {
namespace {

constexpr Oid kPublicSchemaOid = 2200;

std::string_view find_name(const std::map<std::string, Oid, std::less<>>& objects, Oid oid) {
  const auto object = std::ranges::find(objects, oid, [](const auto& item) { return item.second; });
  return object == objects.end() ? std::string_view() : object->first;
}

/// Returns the indexes of the tables that the catalogs show with their partitions. These are the
/// tables for which `has_only_partition_tables` in partition_tables.h is true.
std::vector<std::size_t> select_partitioned_tables(const TableSummaries& summaries,
                                                   const CatalogObjects& objects) {
  const auto& tables = summaries.tables;
  std::vector<std::size_t> indexes;
  for (const auto& [index, table] : std::views::enumerate(tables)) {
    if (table->has_only_partition_tables() || table->partition_tables.size() > 0)
      indexes.push_back(index);
  }
  // In format 3, one name can have several owners. It belongs to a stored relation, or else to the
  // table that lists it, or else to the parent with the longest name.
  absl::flat_hash_set<std::size_t> name_hashes;
  const auto take_name = [&](std::string_view schema, std::string_view name) {
    return name_hashes.insert(absl::HashOf(schema, name)).second;
  };
  for (const QualifiedName& name : objects.relations | std::views::keys)
    take_name(name.schema, name.name);
  for (const QualifiedName& name : objects.types | std::views::keys)
    take_name(name.schema, name.name);
  std::vector<bool> has_hidden_partition(tables.size());
  for (const std::size_t index : indexes) {
    for (const std::string& name : tables[index]->definition->listed_partition_tables) {
      if (!take_name(tables[index]->entry.name.schema, name)) has_hidden_partition[index] = true;
    }
  }
  std::ranges::stable_sort(indexes, std::greater(), [&](std::size_t index) {
    return tables[index]->entry.name.name.size();
  });
  for (const std::size_t index : indexes) {
    const TableSummary& table = *tables[index];
    for (std::size_t partition = 0; partition < table.partition_tables.size(); ++partition) {
      const std::string_view name = table.partition_tables.get_view(partition).name;
      if (!table.definition->listed_partition_tables.contains(name) &&
          !take_name(table.entry.name.schema, name))
        has_hidden_partition[index] = true;
    }
  }
  std::erase_if(indexes, [&](std::size_t index) {
    return has_hidden_partition[index] || !tables[index]->has_only_partition_tables();
  });
  std::ranges::sort(indexes);
  return indexes;
}

class ObjectCollector {
 public:
  explicit ObjectCollector(const StatementContext& context) {
    const SystemDefinition& system = *context.authorization->system;
    objects_->schemas = {{"pg_catalog", kCatalogSchemaOid},
                         {"information_schema", assign_oid("schema information_schema")},
                         {"fenceline", assign_oid("schema fenceline")}};
    for (const auto& [name, schema] : system.schemas) {
      objects_->schemas[name] =
          name == kDefaultSchema ? kPublicSchemaOid : assign_oid("schema " + name);
    }
    for (const auto& [name, user] : system.users) {
      objects_->users[name] = user.id == UserId{1}
                                  ? kFirstSuperuserOid
                                  : assign_oid(fmt::format("user {}", user.id.value));
      objects_->user_names[user.id] = name;
    }
    objects_->search_path = get_search_schemas(context);
    objects_->search_path.insert(objects_->search_path.begin(), "pg_catalog");
  }

  void add_view(const SystemView& view) {
    CatalogRelation relation{
        view.oid != 0 ? view.oid
                      : assign_oid(fmt::format("view {}.{}", view.name.schema, view.name.name)),
        view.name, RelationKind::kView};
    std::vector<ColumnDefinition> columns;
    for (const ResultColumn& column : view.columns)
      columns.push_back({.name = column.name, .type = column.type});
    relation.set_columns(std::move(columns));
    add_relation(std::move(relation));
  }

  void add_table(const TableSummary& summary, std::size_t summary_index) {
    const TableEntry& entry = summary.entry;
    const TableDefinition& definition = *summary.definition;
    const auto owner = objects_->user_names.find(definition.owner);
    const Oid owner_oid = owner == objects_->user_names.end() ? kFirstSuperuserOid
                                                              : objects_->users.at(owner->second);
    if (definition.user_type != nullptr)
      return add_type({definition.user_type, owner_oid, definition.comment});
    CatalogRelation& table =
        add_relation({assign_oid(fmt::format("table {}", entry.id.value)), entry.name,
                      definition.sequence ? RelationKind::kSequence : RelationKind::kTable,
                      owner_oid, definition.columns, summary.definition, summary_index});
    if (definition.view) table.kind = RelationKind::kView;
    table.comment = definition.comment;
    objects_->relations_by_id[entry.id] = &table;
    if (!definition.primary_key.empty()) {
      add_index(entry.id, table,
                {definition.primary_key_name, definition.primary_key, IndexKind::kUniqueConstraint,
                 definition.primary_key_comments})
          .is_primary_key = true;
    }
    for (const IndexDefinition& index : definition.indexes) {
      add_index(entry.id, table, index).is_valid =
          !summary.unfinished_indexes.contains(index.columns.front());
    }
  }

  /// Follows `add_table` for all tables, whose names take precedence.
  Status add_partitions(const TableSummaries& summaries,
                        std::shared_ptr<const PartitionRelations> partitions) {
    objects_->partitions = std::move(partitions);
    if (!objects_->partitions) RETURN_IF_ERROR(collect_partitions(summaries));
    for (const PartitionedTable& table : objects_->partitions->get_tables()) {
      for (const CatalogRelation& source : table.sources)
        objects_->relations.at(source.name).has_partitions = true;
    }
    return {};
  }

  /// Follows `add_table` for all of `tables`, which are in the order of their IDs.
  void link_sequence(const TableSummary& summary,
                     std::span<const std::shared_ptr<const TableSummary>> tables) {
    const SequenceDefinition& sequence = *summary.definition->sequence;
    const auto owner = std::ranges::lower_bound(tables, sequence.owning_table, {},
                                                [](const auto& table) { return table->entry.id; });
    if (owner == tables.end() || (*owner)->entry.id != sequence.owning_table) return;
    const CatalogRelation& table = objects_->relations.at((*owner)->entry.name);
    const auto column =
        std::ranges::find(table.columns, sequence.owning_column, &ColumnDefinition::id);
    if (column == table.columns.end()) return;
    CatalogRelation& relation = objects_->relations.at(summary.entry.name);
    relation.table = table.oid;
    relation.key = {static_cast<int>(column - table.columns.begin()) + 1};
  }

  std::shared_ptr<CatalogObjects> get_objects() const { return objects_; }

 private:
  Status collect_partitions(const TableSummaries& summaries) {
    std::size_t relation_count = 0;
    for (const auto& table : summaries.tables) {
      const TableDefinition& definition = *table->definition;
      relation_count += table->partition_tables.size() *
                        ((definition.primary_key.empty() ? 1 : 2) + definition.indexes.size());
    }
    RETURN_IF_ERROR(objects_->memory.resize(relation_count * PartitionRelations::kRelationSize));
    std::vector<PartitionedTable> tables;
    for (const std::size_t index : select_partitioned_tables(summaries, *objects_)) {
      const TableSummary& summary = *summaries.tables[index];
      PartitionedTable& table = tables.emplace_back(summary.entry.id, summary.partition_tables);
      const auto add_source = [&](const std::string& name) {
        table.sources.push_back(objects_->relations.at({summary.entry.name.schema, name}));
      };
      const TableDefinition& definition = *summary.definition;
      add_source(summary.entry.name.name);
      if (!definition.primary_key.empty()) add_source(definition.primary_key_name);
      for (const IndexDefinition& key : definition.indexes) add_source(key.name);
    }
    objects_->partitions = std::make_shared<const PartitionRelations>(
        std::move(tables), next_default_oid_, [&](Oid oid) { return used_oids_.contains(oid); },
        [&](const QualifiedName& name) { return objects_->relations.contains(name); });
    return {};
  }

  Oid assign_oid(std::string_view identity) {
    return choose_oid(identity, [&](Oid oid) { return used_oids_.insert(oid).second; });
  }

  void add_type(CatalogType added) {
    const UserType* type = objects_->types_by_oid[added.definition->oid] = added.definition;

    for (const CheckDefinition& check : type->checks)
      objects_->domain_checks[assign_oid(fmt::format("check {} {}", type->oid, check.name))] = {
          type, &check};
    for (const std::string& label : type->labels)
      added.label_oids.push_back(assign_oid(fmt::format("label {} {}", type->oid, label)));
    objects_->types[type->name] = std::move(added);
  }

  CatalogRelation& add_relation(CatalogRelation relation) {
    CatalogRelation& added = objects_->relations[relation.name];
    added = std::move(relation);
    added.first_default_oid = next_default_oid_;
    next_default_oid_ += static_cast<Oid>(added.columns.size());
    // The schema may have been dropped after a transaction's snapshot.
    if (const std::string& schema = added.name.schema; !objects_->schemas.contains(schema))
      objects_->schemas[schema] = assign_oid("schema " + schema);
    objects_->relations_by_oid[added.oid] = &added;
    return added;
  }

  CatalogRelation& add_index(TableId table_id, const CatalogRelation& table,
                             const IndexDefinition& index) {
    CatalogRelation relation{assign_oid(fmt::format("index {} {}", table_id.value, index.name)),
                             {table.name.schema, index.name},
                             RelationKind::kIndex,
                             table.owner};
    relation.table = table.oid;
    relation.is_constraint = index.kind == IndexKind::kUniqueConstraint;
    relation.is_unique = index.is_unique();
    relation.comment = index.comments.index;
    relation.key_column_count = index.columns.size();
    std::vector<ColumnId> ids = index.columns;
    ids.insert(ids.end(), index.included_columns.begin(), index.included_columns.end());
    std::vector<ColumnDefinition> columns;
    for (const ColumnId id : ids) {
      const std::size_t column_index = table.definition->get_column_index(id);
      relation.key.push_back(static_cast<int>(column_index) + 1);
      columns.push_back({id, table.columns[column_index].name, table.columns[column_index].type});
    }
    relation.set_columns(std::move(columns));
    return add_relation(std::move(relation));
  }

  std::shared_ptr<CatalogObjects> objects_ = std::make_shared<CatalogObjects>();
  absl::flat_hash_set<Oid> used_oids_;
  Oid next_default_oid_ = kFirstAssignedOid;
};

}  // namespace

const CatalogRelation* CatalogObjects::find_relation(Oid oid) const {
  const auto relation = relations_by_oid.find(oid);
  return relation == relations_by_oid.end() ? nullptr : relation->second;
}

const CatalogRelation* CatalogObjects::find_relation(const TableName& name) const {
  for (const std::string& schema :
       name.schema.empty() ? std::span(search_path) : std::span(&name.schema, 1)) {
    const auto relation = relations.find({schema, name.name});
    if (relation != relations.end()) return &relation->second;
  }
  return nullptr;
}

const CatalogRelation* CatalogObjects::find_relation(TableId id) const {
  const auto relation = relations_by_id.find(id);
  return relation == relations_by_id.end() ? nullptr : relation->second;
}

std::optional<CatalogRelation> CatalogObjects::describe_relation(Oid oid) const {
  if (const CatalogRelation* relation = find_relation(oid)) return *relation;
  return partitions->find_relation(oid).transform(&PartitionRelation::describe_relation);
}

std::optional<CatalogRelation> CatalogObjects::describe_relation(const TableName& name) const {
  for (const std::string& schema :
       name.schema.empty() ? std::span(search_path) : std::span(&name.schema, 1)) {
    if (const auto relation = relations.find({schema, name.name}); relation != relations.end())
      return relation->second;
    if (const auto relation = partitions->find_relation(schema, name.name))
      return relation->describe_relation();
  }
  return std::nullopt;
}

const UserType* CatalogObjects::find_user_type(Oid oid) const {
  const auto type = types_by_oid.find(oid & ~Oid{1});
  return type == types_by_oid.end() ? nullptr : type->second;
}

const UserType* CatalogObjects::find_user_type(const TableName& name) const {
  for (const std::string& schema :
       name.schema.empty() ? std::span(search_path) : std::span(&name.schema, 1)) {
    if (const auto type = types.find({schema, name.name}); type != types.end())
      return type->second.definition;
  }
  return nullptr;
}

const std::map<Oid, CatalogConstraint>& CatalogObjects::get_constraints() const {
  std::call_once(constraints_flag_, [&] {
    const auto is_unused = [&](Oid oid) {
      return !relations_by_oid.contains(oid) && !constraints_.contains(oid) &&
             !domain_checks.contains(oid) && !partitions->find_relation(oid);
    };
    for (const auto& [name, table] : relations) {
      if (!table.definition || !table.definition->is_table()) continue;
      for (TableConstraint& constraint : list_constraints(name.name, *table.definition)) {
        // Under REPEATABLE READ, an own foreign key can depend on a key after the snapshot.
        if (constraint.type == ConstraintType::kForeignKey) {
          const ForeignKeyDefinition& key = table.definition->foreign_keys[constraint.index];
          const CatalogRelation* referenced = find_relation(key.referenced_table);
          if (referenced == nullptr ||
              find_unique_key(*referenced->definition, key.referenced_columns) == nullptr)
            continue;
        }
        const Oid oid =
            constraint.is_key()
                ? relations.at({name.schema, constraint.name}).oid
                : choose_oid(fmt::format("constraint {} {}", table.oid, constraint.name),
                             is_unused);
        constraints_[oid] = {std::move(constraint), &table, table.definition.get(), oid};
      }
    }
  });
  return constraints_;
}

void CatalogObjects::collect_inherited_constraints() const {
  std::map<Oid, std::vector<const CatalogConstraint*>> constraints_by_table;
  for (const CatalogConstraint& constraint : get_constraints() | std::views::values) {
    if (!constraint.is_key()) constraints_by_table[constraint.table->oid].push_back(&constraint);
  }
  // An earlier call may have thrown.
  inherited_constraints_.clear();
  inherited_oid_ranges_.clear();
  // Each table gets a range of the OIDs that no hash yields, where other tables rarely move it.
  constexpr std::uint64_t kFirstOid = kFirstAssignedOid + kAssignedOidCount;
  constexpr std::uint64_t kOidLimit = std::numeric_limits<Oid>::max();
  const auto get_range_end = [&](std::size_t index) {
    return inherited_constraints_[index].get_oid(partitions->get_tables()[index].partitions.size(),
                                                 0);
  };
  const auto find_free_range = [&](std::uint64_t first, std::uint64_t size) {
    auto range = inherited_oid_ranges_.upper_bound(static_cast<Oid>(first));
    if (range != inherited_oid_ranges_.begin()) --range;
    for (; range != inherited_oid_ranges_.end() && range->first < first + size; ++range)
      first = std::max<std::uint64_t>(first, get_range_end(range->second));
    return first;
  };
  for (const PartitionedTable& table : partitions->get_tables()) {
    const Oid table_oid = table.sources.front().oid;
    InheritedConstraints& inherited =
        inherited_constraints_.emplace_back(constraints_by_table[table_oid]);
    const std::uint64_t size = table.partitions.size() * inherited.constraints.size();
    if (size == 0) continue;
    std::uint64_t first = find_free_range(kFirstOid + table_oid, size);
    if (first + size > kOidLimit) first = find_free_range(kFirstOid, size);
    if (first + size > kOidLimit) {
      throw_error(ErrorCode::kProgramLimitExceeded,
                  "the partition tables have more constraints than pg_constraint has OIDs");
    }
    inherited.first_oid = static_cast<Oid>(first);
    inherited_oid_ranges_[inherited.first_oid] = inherited_constraints_.size() - 1;
  }
}

const InheritedConstraints& CatalogObjects::get_inherited_constraints(
    const PartitionedTable& table) const {
  std::call_once(inheritance_flag_, [&] { collect_inherited_constraints(); });
  return inherited_constraints_[&table - partitions->get_tables().data()];
}

const CatalogConstraint* CatalogObjects::find_constraint(Oid oid) const {
  if (const auto index = partitions->find_relation(oid)) oid = index->get_source().oid;
  if (const auto entry = get_constraints().find(oid); entry != constraints_.end())
    return &entry->second;
  std::call_once(inheritance_flag_, [&] { collect_inherited_constraints(); });
  const auto next_range = inherited_oid_ranges_.upper_bound(oid);
  if (next_range == inherited_oid_ranges_.begin()) return nullptr;
  const std::size_t table_index = std::prev(next_range)->second;
  const auto& [constraints, first_oid] = inherited_constraints_[table_index];
  if ((oid - first_oid) / constraints.size() >=
      partitions->get_tables()[table_index].partitions.size())
    return nullptr;
  return constraints[(oid - first_oid) % constraints.size()];
}

bool CatalogObjects::is_visible(const CatalogRelation& relation) const {
  const auto& [own_schema, name] = relation.name;
  for (const std::string& schema : search_path) {
    if (schema == own_schema) return true;
    if (relations.contains({schema, name}) || partitions->find_relation(schema, name)) break;
  }
  return false;
}

std::string CatalogObjects::format_name(const CatalogRelation& relation) const {
  return (is_visible(relation) ? "" : quote_identifier(relation.name.schema) + ".") +
         quote_identifier(relation.name.name);
}

std::string_view CatalogObjects::find_schema_name(Oid oid) const { return find_name(schemas, oid); }

std::string_view CatalogObjects::find_user_name(Oid oid) const { return find_name(users, oid); }

Oid CatalogObjects::get_user_oid(UserId id) const {
  const auto name = user_names.find(id);
  return name == user_names.end() ? kFirstSuperuserOid : users.at(name->second);
}

Result<RowBatch> ViewRowCache::get_rows(const SystemView& view,
                                        const std::function<Result<RowBatch>()>& compute_rows) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = rows_.find(&view); entry != rows_.end()) return entry->second;
  ASSIGN_OR_RETURN(RowBatch rows, compute_rows());
  return rows_[&view] = std::move(rows);
}

Result<std::shared_ptr<CatalogObjects>> collect_catalog_objects(
    const StatementContext& context, const TableSummaries& summaries,
    std::shared_ptr<const PartitionRelations> partitions) {
  ObjectCollector collector(context);
  for (const SystemView& view : get_system_views()) collector.add_view(view);
  // On a collision the older table keeps its OID.
  for (std::size_t index = 0; index < summaries.tables.size(); ++index)
    collector.add_table(*summaries.tables[index], index);
  for (const auto& summary : summaries.tables) {
    if (summary->definition->sequence) collector.link_sequence(*summary, summaries.tables);
  }
  RETURN_IF_ERROR(collector.add_partitions(summaries, std::move(partitions)));
  return collector.get_objects();
}

}  // namespace fenceline
