#include "catalog/partition_names.h"

namespace fenceline {

bool is_partition_table(std::string_view parent_name, const TableDefinition& parent,
                        const PartitionView& partition) {
  return (parent.has_partition_tables && !partition.has_local_name &&
          partition.name.starts_with(parent_name)) ||
         parent.listed_partition_tables.contains(partition.name);
}

bool has_partition_table(std::string_view parent_name, const TableDefinition& parent,
                         const PartitionMap& partitions, std::string_view name) {
  // This spares most tables the linear search.
  if (!is_partition_table(parent_name, parent, {.name = name})) return false;
  const std::optional<std::size_t> index = partitions.find_by_name(name);
  return index && is_partition_table(parent_name, parent, partitions.get_view(*index));
}

}  // namespace fenceline
