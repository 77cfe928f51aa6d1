#include "sql/engine/catalog/catalog_objects.h"

#include <absl/container/flat_hash_set.h>
#include <absl/crc/crc32c.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "sql/engine/system_views.h"
#include "sql/query/lexer.h"
#include "sql/query/name_resolution.h"
#include "sql/query/system_definition.h"
#include "transaction/table_editor.h"

namespace fenceline {
namespace {

constexpr Oid kPublicSchemaOid = 2200;

std::string_view find_name(const std::map<std::string, Oid, std::less<>>& objects, Oid oid) {
  const auto object = std::ranges::find(objects, oid, [](const auto& item) { return item.second; });
  return object == objects.end() ? std::string_view() : object->first;
}

/// Returns the first OID from the hash of `identity` on for which `accept` returns true.
Oid choose_oid(std::string_view identity, auto accept) {
  Oid offset = static_cast<Oid>(absl::ComputeCrc32c(identity)) % kAssignedOidCount;
  while (!accept(kFirstAssignedOid + offset)) offset = (offset + 1) % kAssignedOidCount;
  return kFirstAssignedOid + offset;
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
    for (const ResultColumn& column : view.columns)
      relation.columns.push_back({.name = column.name, .type = column.type});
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
    // pg_dump reads a table with partitions only through those.
    table.has_partitions =
        (definition.has_partition_tables || !definition.listed_partition_tables.empty()) &&
        summary.partition_tables.size() == summary.partition_count;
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

  /// In format 3, two partition tables can have one name. Shows the parent of the one that
  /// `find_parent_table` does not choose as a table without partitions.
  void hide_shadowed_partitions(const TableSummaries& summaries) {
    absl::flat_hash_map<std::pair<std::string_view, std::string_view>, const TableSummary*> parents;
    for (const auto& summary : summaries.tables) {
      for (const PartitionSummary& partition : summary->partition_tables) {
        const auto [entry, is_new] =
            parents.try_emplace({summary->entry.name.schema, partition.name}, summary.get());
        if (is_new) continue;
        const auto get_precedence = [&](const TableSummary* parent) {
          return std::pair(parent->definition->listed_partition_tables.contains(partition.name),
                           parent->entry.name.name.size());
        };
        const TableSummary* shadowed = summary.get();
        if (get_precedence(shadowed) > get_precedence(entry->second))
          std::swap(shadowed, entry->second);
        objects_->relations.at(shadowed->entry.name).has_partitions = false;
      }
    }
  }

  /// Follows `add_table` for all tables, whose names take precedence.
  void add_partition_tables(const TableSummary& summary) {
    if (!summary.definition->is_table()) return;
    CatalogRelation& parent = objects_->relations.at(summary.entry.name);
    parent.has_partitions &=
        std::ranges::none_of(summary.partition_tables, [&](const PartitionSummary& partition) {
          return objects_->relations.contains({parent.name.schema, partition.name});
        });
    if (!parent.has_partitions) return;
    const TableDefinition& definition = *summary.definition;
    for (const PartitionSummary& partition : summary.partition_tables) {
      const std::string& name = partition.name;
      CatalogRelation& table = add_relation(
          {.oid = assign_oid(fmt::format("partition {} {}", summary.entry.id.value, name)),
           .name = {parent.name.schema, name},
           .owner = parent.owner,
           .columns = parent.columns,
           .parent = parent.oid,
           .partition = partition});
      for (ColumnDefinition& column : table.columns) column.comment.clear();
      if (!definition.primary_key.empty())
        partition_indexes_.push_back({&table, definition.primary_key_name, "pkey"});
      for (const IndexDefinition& index : definition.indexes)
        partition_indexes_.push_back(
            {&table, index.name, index.kind == IndexKind::kUniqueConstraint ? "key" : "idx"});
    }
  }

  /// Follows all other relations. An index of a partition has no stored name, and gets a free one.
  void add_partition_indexes() {
    for (const auto& [table, parent_name, label] : partition_indexes_) {
      CatalogRelation& parent = objects_->relations.at({table->name.schema, parent_name});
      CatalogRelation index = parent;
      std::vector<std::string> columns;
      for (const ColumnDefinition& column : index.columns) {
        if (!index.is_primary_key) columns.push_back(column.name);
      }
      for (int attempt = 0; objects_->relations.contains(index.name); ++attempt)
        index.name.name =
            make_object_name(table->name.name, absl::StrJoin(columns, "_"), label, attempt);
      index.oid = assign_oid(fmt::format("partition index {} {}", table->oid, parent.oid));
      index.table = table->oid;
      index.parent = parent.oid;
      index.comment.clear();
      index.has_partitions = false;
      parent.has_partitions = true;
      add_relation(std::move(index));
    }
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
  struct PartitionIndex {
    const CatalogRelation* table;
    std::string parent_name;
    std::string_view label;
  };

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
    relation.is_unique = index.is_unique();
    relation.comment = index.comments.index;
    relation.key_column_count = index.columns.size();
    std::vector<ColumnId> ids = index.columns;
    ids.insert(ids.end(), index.included_columns.begin(), index.included_columns.end());
    for (const ColumnId id : ids) {
      const std::size_t column_index = table.definition->get_column_index(id);
      relation.key.push_back(static_cast<int>(column_index) + 1);
      relation.columns.push_back(
          {id, table.columns[column_index].name, table.columns[column_index].type});
    }
    return add_relation(std::move(relation));
  }

  std::shared_ptr<CatalogObjects> objects_ = std::make_shared<CatalogObjects>();
  absl::flat_hash_set<Oid> used_oids_;
  Oid next_default_oid_ = kFirstAssignedOid;
  std::vector<PartitionIndex> partition_indexes_;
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
             !domain_checks.contains(oid);
    };
    for (const auto& [name, table] : relations) {
      const CatalogRelation& stored = table.parent != 0 ? *find_relation(table.parent) : table;
      if (!stored.definition || !stored.definition->is_table()) continue;
      for (TableConstraint& constraint : list_constraints(stored.name.name, *stored.definition)) {
        if (table.parent != 0 && constraint.type != ConstraintType::kCheck &&
            constraint.type != ConstraintType::kNotNull)
          continue;
        // Under REPEATABLE READ, an own foreign key can depend on a key after the snapshot.
        if (constraint.type == ConstraintType::kForeignKey) {
          const ForeignKeyDefinition& key = stored.definition->foreign_keys[constraint.index];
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
        constraints_[oid] = {std::move(constraint), &table, stored.definition.get()};
      }
    }
    for (const auto& [name, index] : relations) {
      if (!constraints_.contains(index.parent)) continue;
      CatalogConstraint& key = constraints_[index.oid] = constraints_.at(index.parent);
      key.name = name.name;
      key.table = find_relation(index.table);
    }
  });
  return constraints_;
}

bool CatalogObjects::is_visible(const CatalogRelation& relation) const {
  return find_relation(TableName{"", relation.name.name}) == &relation;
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

RowBatch ViewRowCache::get_rows(const SystemView& view,
                                const std::function<RowBatch()>& compute_rows) {
  const std::scoped_lock lock(mutex_);
  if (!rows_.contains(&view)) rows_.emplace(&view, compute_rows());
  return rows_.at(&view);
}

std::shared_ptr<CatalogObjects> collect_catalog_objects(const StatementContext& context,
                                                        const TableSummaries& summaries) {
  ObjectCollector collector(context);
  for (const SystemView& view : get_system_views()) collector.add_view(view);
  // On a collision the older table keeps its OID.
  for (std::size_t index = 0; index < summaries.tables.size(); ++index)
    collector.add_table(*summaries.tables[index], index);
  collector.hide_shadowed_partitions(summaries);
  for (const auto& summary : summaries.tables) {
    collector.add_partition_tables(*summary);
    if (summary->definition->sequence) collector.link_sequence(*summary, summaries.tables);
  }
  collector.add_partition_indexes();
  return collector.get_objects();
}

}  // namespace fenceline
