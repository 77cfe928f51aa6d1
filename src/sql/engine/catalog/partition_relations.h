#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "catalog/partition_map.h"
#include "sql/engine/catalog/catalog_relation.h"

/// A database can have millions of partition tables, each with the columns, indexes and constraints
/// of its parent. The catalogs therefore keep only their OIDs, and derive the rest when it is read.
namespace fenceline {

/// A table whose partitions are all tables.
struct PartitionedTable {
  /// Of each partition: the table, and then its indexes.
  std::size_t get_relation_count() const { return partitions.size() * sources.size(); }

  TableId id;
  /// Without their content.
  PartitionMap partitions;
  /// The table, and then its indexes.
  std::vector<CatalogRelation> sources;
  /// The remaining members are set by `PartitionRelations`.
  std::uint32_t first_ordinal = 0;
  Oid first_default_oid = 0;
};

class PartitionRelations;

/// Refers to a partition table, or to one of its indexes.
struct PartitionRelation {
  /// The parent table, or its index.
  const CatalogRelation& get_source() const { return parent->sources[source_index]; }
  bool is_table() const { return source_index == 0; }
  Oid get_oid() const;
  /// That of the partition table.
  Oid get_table_oid() const;
  std::string get_name() const;
  /// For a table: the FOR VALUES clause, and the result of `make_bounds_condition`.
  std::string format_bound() const;
  std::string format_condition() const;
  CatalogRelation describe_relation() const;

  const PartitionRelations* relations = nullptr;
  const PartitionedTable* parent = nullptr;
  std::size_t partition_index = 0;
  std::size_t source_index = 0;
};

/// All partition tables and their indexes. Immutable.
class PartitionRelations {
 public:
  /// An upper bound of the memory for each relation.
  static constexpr std::size_t kRelationSize = 72;

  /// The names of the partitions must be unique. An index has no stored name, and gets a free one.
  /// The two predicates cover all other objects.
  PartitionRelations(std::vector<PartitionedTable> tables, Oid first_default_oid,
                     absl::FunctionRef<bool(Oid)> is_used_oid,
                     absl::FunctionRef<bool(const QualifiedName&)> is_used_name);

  std::span<const PartitionedTable> get_tables() const { return tables_; }
  std::size_t get_relation_count() const { return oids_.size(); }
  PartitionRelation get_relation(std::size_t ordinal) const;
  std::optional<PartitionRelation> find_relation(Oid oid) const;
  std::optional<PartitionRelation> find_relation(std::string_view schema,
                                                 std::string_view name) const;

 private:
  friend PartitionRelation;

  std::vector<PartitionedTable> tables_;
  /// These two are indexed by ordinal. The suffix is the number that makes an index's name unique.
  std::vector<Oid> oids_;
  std::vector<int> name_suffixes_;
  absl::flat_hash_map<Oid, std::uint32_t> ordinals_by_oid_;
  absl::flat_hash_map<std::size_t, std::uint32_t> ordinals_by_name_hash_;
};

}  // namespace fenceline
