#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/partition_map.h"
#include "schema/table_definition.h"

namespace fenceline {

/// A table's definition and rows at one position of the log. Immutable once shared.
struct TableVersion {
  std::size_t get_memory_size() const;
  std::optional<ObjectReference> find_index_summary(ColumnId column) const;

  std::shared_ptr<const TableDefinition> definition;
  PartitionMap partitions;
  /// Of some indexed columns. See index_summary.h.
  std::map<ColumnId, ObjectReference> index_summaries;
  /// Distinguishes the placements of this table's row groups from those of other tables.
  TableId table_id;
};

/// If the map has several pages, each must have its reference.
std::string encode_table_version(const TableVersion& version);
std::string encode_partition_page(const PartitionPage& page);

/// Whether two stored versions differ at most in their index summaries.
bool have_same_content(const TableVersion& left, const TableVersion& right);

/// A decoded version object. `version` lacks the partitions of `pages`.
struct StoredTableVersion {
  TableVersion version;
  std::vector<ObjectReference> pages;
};

[[nodiscard]] Result<StoredTableVersion> decode_table_version(std::string_view bytes);
[[nodiscard]] Result<PartitionPage> decode_partition_page(std::string_view bytes);

/// Caches an object that the primary has streamed, unless it fails verification. Of a version or a
/// page, only the owner also keeps the stored form, for the other replicas.
void insert_streamed_object(ObjectCache& cache, const StoredObject& object);

/// Loads the version and all its pages. Pages that are cached are shared.
Task<Result<std::shared_ptr<const TableVersion>>> load_table_version(
    ObjectCache& cache, ObjectReference reference,
    RequestClass request_class = RequestClass::kMetadata);

}  // namespace fenceline
