#include "sql/query/partition_tables.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "schema/text_format.h"
#include "sql/query/name_resolution.h"
#include "sql/query/system_definition.h"

namespace fenceline {
namespace {

std::string format_bound(std::string_view key, const DataType& type, const FormatOptions& options) {
  const Value value = consume_key_value(key, type.get_physical_type()).value();
  return fmt::format("'{}'", absl::StrReplaceAll(format_text(type, value, options), {{"'", "''"}}));
}

std::shared_ptr<const TableDefinition> define_selection(TableDefinition definition,
                                                        std::string name, std::string condition) {
  definition.partition_method = PartitionMethod::kNone;
  for (ColumnDefinition& column : definition.columns) column.select_default(name);
  definition.checks.insert(definition.checks.begin(),
                           {std::move(name), std::move(condition), {definition.partition_column}});
  return std::make_shared<const TableDefinition>(std::move(definition));
}

std::string format_condition(const Partition& partition, const DataType& type) {
  std::string condition = "$1 IS NOT NULL";
  if (!partition.list_values.empty())
    return condition + " AND $1 " + format_bounds(partition, type, {});
  const KeyRange& bounds = partition.bounds;
  if (!bounds.lower.empty()) condition += " AND $1 >= " + format_bound(bounds.lower, type, {});
  if (bounds.upper) condition += " AND $1 < " + format_bound(*bounds.upper, type, {});
  return condition;
}

}  // namespace

std::vector<TableName> list_possible_parents(const StatementContext& context,
                                             const TableName& name) {
  std::vector<TableName> parents;
  for (const std::string& schema : list_candidate_schemas(context, name)) {
    if (name.as_of.empty() && !context.authorization->system->schemas.contains(schema)) continue;
    TableName parent = name;
    parent.schema = schema;
    // In the past, a partition of that name precedes a table that has only taken it since.
    const TableEntry* table = find_table(context, parent);
    if (table != nullptr && table->name.name == name.name) break;
    if (const TableEntry* entry = find_relation(context, parent))
      parents.emplace_back(parent).name = entry->name.name;
    while (parent.name.size() > 1) {
      parent.name.pop_back();
      if (find_table(context, parent) != nullptr) parents.push_back(parent);
    }
  }
  return parents;
}

Task<Result<std::optional<TableName>>> find_parent_table(const StatementContext& context,
                                                         const TableName& name) {
  for (const TableName& parent : list_possible_parents(context, name)) {
    CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, parent));
    CO_ASSIGN_OR_RETURN(const auto version, co_await load_version(context, *entry));
    if (has_partition_table(parent.name, *version->definition, version->partitions, name.name))
      co_return parent;
  }
  co_return std::nullopt;
}

Result<std::shared_ptr<const TableDefinition>> define_partition_table(const TableVersion& parent,
                                                                      std::string_view name) {
  const std::optional<std::size_t> index = parent.partitions.find_by_name(name);
  if (!index) {
    return make_error(
        ErrorCode::kSerializationFailure,
        "partition \"{}\" was removed while the statement waited; retry the statement", name);
  }
  const TableDefinition& definition = *parent.definition;
  const DataType type = definition.get_column(definition.partition_column).type;
  return define_selection(definition, std::string(name),
                          make_bounds_condition(parent.partitions, *index, type));
}

std::shared_ptr<const TableDefinition> define_only_parent(const TableDefinition& parent) {
  return define_selection(parent, "", "true");
}

Task<Result<bool>> has_only_partition_tables(const StatementContext& context, const TableName& name,
                                             const TableVersion& table) {
  CO_ASSIGN_OR_RETURN(const TableEntry* entry, resolve_table(context, name));
  const QualifiedName parent_name = entry->name;
  const TableDefinition& definition = *table.definition;
  for (std::size_t index = 0; index < table.partitions.size(); ++index) {
    const PartitionView partition = table.partitions.get_view(index);
    if (!is_partition_table(parent_name.name, definition, partition)) co_return false;
    if (definition.listed_partition_tables.contains(partition.name)) continue;
    // In format 3, another relation or partition table can hide it.
    const TableName partition_name{parent_name.schema, std::string(partition.name), name.as_of};
    if (find_relation(context, partition_name) != nullptr) co_return false;
    const std::vector<TableName> parents = list_possible_parents(context, partition_name);
    if (!parents.empty() && parents.front().name == parent_name.name) continue;
    CO_ASSIGN_OR_RETURN(const auto parent, co_await find_parent_table(context, partition_name));
    if (parent && parent->name != parent_name.name) co_return false;
  }
  co_return true;
}

std::shared_ptr<const TableVersion> hide_other_partitions(const TableVersion& parent,
                                                          const TableDefinition& definition) {
  std::vector<std::shared_ptr<const PartitionPage>> pages;
  for (const auto& page : parent.partitions.get_pages()) {
    std::string records;
    for (const PartitionView& view : page->list_views()) {
      Partition partition = view.copy_partition();
      if (partition.name != definition.checks.front().name) partition.content = {};
      records += encode_partition(partition);
    }
    pages.push_back(std::make_shared<const PartitionPage>(std::move(records)));
  }
  return std::make_shared<const TableVersion>(
      TableVersion{.definition = parent.definition,
                   .partitions = PartitionMap(std::move(pages)),
                   .table_id = parent.table_id});
}

std::string format_bounds(const Partition& partition, const DataType& type,
                          const FormatOptions& options) {
  if (partition.is_default()) return "DEFAULT";
  const auto format_value = [&](std::string_view key) { return format_bound(key, type, options); };
  if (!partition.list_values.empty()) {
    return fmt::format(
        "IN ({})", fmt::join(partition.list_values | std::views::transform(format_value), ", "));
  }
  const KeyRange& bounds = partition.bounds;
  return fmt::format("FROM ({}) TO ({})",
                     bounds.lower.empty() ? "MINVALUE" : format_value(bounds.lower),
                     bounds.upper ? format_value(*bounds.upper) : "MAXVALUE");
}

std::string make_bounds_condition(const PartitionMap& partitions, std::size_t index,
                                  const DataType& type) {
  if (!partitions.get_view(index).is_default()) return format_condition(partitions[index], type);
  // Merging keeps the condition short.
  std::vector<Partition> others;
  for (std::size_t other = 0; other < partitions.size(); ++other) {
    if (other == index) continue;
    Partition next = partitions[other];
    if (!others.empty() &&
        (!next.list_values.empty() || others.back().bounds.upper == next.bounds.lower)) {
      others.back().bounds.upper = next.bounds.upper;
      std::ranges::move(next.list_values, std::back_inserter(others.back().list_values));
    } else {
      others.push_back(std::move(next));
    }
  }
  std::vector<std::string> conditions;
  for (const Partition& other : others) conditions.push_back(format_condition(other, type));
  return others.empty() ? "true" : fmt::format("NOT ({})", fmt::join(conditions, " OR "));
}

}  // namespace fenceline
