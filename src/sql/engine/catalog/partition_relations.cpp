#include "sql/engine/catalog/partition_relations.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "sql/query/partition_tables.h"
#include "transaction/table_editor.h"

namespace fenceline {
namespace {

std::uint32_t get_ordinal(const PartitionRelation& relation) {
  const PartitionedTable& parent = *relation.parent;
  return static_cast<std::uint32_t>(parent.first_ordinal +
                                    relation.partition_index * parent.sources.size() +
                                    relation.source_index);
}

std::size_t hash_name(std::string_view schema, std::string_view name) {
  return absl::HashOf(schema, name);
}

DataType get_bound_type(const PartitionedTable& table) {
  const TableDefinition& definition = *table.sources.front().definition;
  return definition.get_column(definition.partition_column).type;
}

}  // namespace

Oid PartitionRelation::get_oid() const { return relations->oids_[get_ordinal(*this)]; }

Oid PartitionRelation::get_table_oid() const {
  return relations->oids_[get_ordinal(*this) - source_index];
}

std::string PartitionRelation::get_name() const {
  const std::string_view table_name = parent->partitions.get_view(partition_index).name;
  if (is_table()) return std::string(table_name);
  const CatalogRelation& index = get_source();
  const int suffix = relations->name_suffixes_[get_ordinal(*this)];
  if (index.is_primary_key) return make_object_name(table_name, "", "pkey", suffix);
  std::string columns;
  for (const ColumnDefinition& column : index.columns)
    columns.append(columns.empty() ? "" : "_").append(column.name);
  return make_object_name(table_name, columns, index.is_constraint ? "key" : "idx", suffix);
}

std::string PartitionRelation::format_bound() const {
  const Partition partition = parent->partitions[partition_index];
  return (partition.is_default() ? "" : "FOR VALUES ") +
         format_bounds(partition, get_bound_type(*parent), {});
}

std::string PartitionRelation::format_condition() const {
  return make_bounds_condition(parent->partitions, partition_index, get_bound_type(*parent));
}

CatalogRelation PartitionRelation::describe_relation() const {
  const CatalogRelation& source = get_source();
  return {.oid = get_oid(),
          .name = {source.name.schema, get_name()},
          .kind = source.kind,
          .owner = source.owner,
          .columns = source.columns,
          .table = is_table() ? 0 : get_table_oid(),
          .key = source.key,
          .is_primary_key = source.is_primary_key,
          .is_constraint = source.is_constraint,
          .is_unique = source.is_unique,
          .is_valid = source.is_valid,
          .parent = source.oid,
          .key_column_count = source.key_column_count,
          .first_default_oid = static_cast<Oid>(parent->first_default_oid +
                                                partition_index * source.columns.size())};
}

PartitionRelations::PartitionRelations(std::vector<PartitionedTable> tables, Oid first_default_oid,
                                       absl::FunctionRef<bool(Oid)> is_used_oid,
                                       absl::FunctionRef<bool(const QualifiedName&)> is_used_name)
    : tables_(std::move(tables)) {
  std::size_t relation_count = 0;
  for (PartitionedTable& table : tables_) {
    table.first_ordinal = static_cast<std::uint32_t>(relation_count);
    table.first_default_oid = first_default_oid;
    relation_count += table.get_relation_count();
    first_default_oid +=
        static_cast<Oid>(table.partitions.size() * table.sources[0].columns.size());
  }
  oids_.resize(relation_count);
  name_suffixes_.resize(relation_count);
  ordinals_by_oid_.reserve(relation_count);
  ordinals_by_name_hash_.reserve(relation_count);
  // Truncation can give many indexes one name, and each continues after the last one's suffix.
  absl::flat_hash_map<std::size_t, int> last_suffixes;
  for (const bool adds_tables : {true, false}) {
    for (std::uint32_t ordinal = 0; ordinal < relation_count; ++ordinal) {
      const PartitionRelation relation = get_relation(ordinal);
      if (relation.is_table() != adds_tables) continue;
      QualifiedName name{relation.get_source().name.schema, relation.get_name()};
      const std::size_t first_hash = hash_name(name.schema, name.name);
      while (!adds_tables && (ordinals_by_name_hash_.contains(hash_name(name.schema, name.name)) ||
                              is_used_name(name))) {
        name_suffixes_[ordinal] = ++last_suffixes[first_hash];
        name.name = relation.get_name();
      }
      ordinals_by_name_hash_.emplace(hash_name(name.schema, name.name), ordinal);
      const std::string identity =
          adds_tables ? fmt::format("partition {} {}", relation.parent->id.value, name.name)
                      : fmt::format("partition index {} {}", relation.get_table_oid(),
                                    relation.get_source().oid);
      oids_[ordinal] = choose_oid(identity, [&](Oid oid) {
        return !is_used_oid(oid) && ordinals_by_oid_.emplace(oid, ordinal).second;
      });
    }
  }
}

PartitionRelation PartitionRelations::get_relation(std::size_t ordinal) const {
  const PartitionedTable& table =
      *std::prev(std::ranges::upper_bound(tables_, ordinal, {}, &PartitionedTable::first_ordinal));
  const std::size_t offset = ordinal - table.first_ordinal;
  return {this, &table, offset / table.sources.size(), offset % table.sources.size()};
}

std::optional<PartitionRelation> PartitionRelations::find_relation(Oid oid) const {
  const auto entry = ordinals_by_oid_.find(oid);
  if (entry == ordinals_by_oid_.end()) return std::nullopt;
  return get_relation(entry->second);
}

std::optional<PartitionRelation> PartitionRelations::find_relation(std::string_view schema,
                                                                   std::string_view name) const {
  const auto entry = ordinals_by_name_hash_.find(hash_name(schema, name));
  if (entry == ordinals_by_name_hash_.end()) return std::nullopt;
  const PartitionRelation relation = get_relation(entry->second);
  if (relation.get_source().name.schema != schema || relation.get_name() != name)
    return std::nullopt;
  return relation;
}

}  // namespace fenceline
