#include "sql/session/copy_descriptions.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <ranges>

#include "schema/binary_format.h"
#include "sql/copy/copy_statement.h"
#include "sql/query/partition_tables.h"

namespace fenceline {
namespace {

/// Drivers cache at most 512 descriptions by default.
constexpr std::size_t kMaxDescriptionCount = 2048;

std::size_t hash_target(const std::string& name, const std::vector<std::string>& column_list) {
  return absl::HashOf(name, column_list);
}

std::size_t hash_types(std::span<const ResultColumn> columns) {
  std::size_t hash = 0;
  for (const ResultColumn& column : columns)
    hash = absl::HashOf(hash, get_binary_format_oid(column.type));
  return hash;
}

/// Whether `columns` are unchanged columns of `table`.
bool are_table_columns(std::span<const ResultColumn> columns, const TableDefinition& table) {
  return std::ranges::all_of(columns, [&](const ResultColumn& column) {
    const std::optional<std::size_t> index = table.find_column_index(column.name);
    return index && !table.columns[*index].is_generated() &&
           get_type_oid(table.columns[*index].type) == get_type_oid(column.type);
  });
}

}  // namespace

void CopyDescriptions::record_description(std::string_view sql, const QueryPlan& plan) {
  const std::vector<ResultColumn>& columns = plan.get_result_columns();
  if (plan.get_kind() != QueryKind::kSelect || !plan.get_parameter_types().empty() ||
      plan.get_table_dependencies().size() != 1)
    return;
  const TableDependency& table = plan.get_table_dependencies().front();
  const TableDefinition& definition = *table.definition;
  if (!are_table_columns(columns, definition)) return;
  std::vector<std::string> column_list;
  if (!sql.contains('*') || columns.size() != definition.columns.size())
    column_list =
        columns | std::views::transform(&ResultColumn::name) | std::ranges::to<std::vector>();
  const std::string& name =
      selects_partition(definition) ? definition.checks.front().name : table.name.name;
  descriptions_[absl::HashOf(sql)] = {table.name.schema, hash_target(name, column_list),
                                      hash_types(columns), ++use_count_};
  if (descriptions_.size() <= kMaxDescriptionCount) return;
  descriptions_.erase(std::ranges::min_element(
      descriptions_, {}, [](const auto& entry) { return entry.second.use_number; }));
}

void CopyDescriptions::record_execution(std::string_view sql) {
  if (!descriptions_.empty()) descriptions_.erase(absl::HashOf(sql));
}

Status CopyDescriptions::check_types(const CopyStatement& copy, const TableName& name,
                                     std::string_view schema,
                                     std::span<const ResultColumn> columns) {
  const std::size_t target_hash = hash_target(name.name, copy.columns);
  Description* latest = nullptr;
  for (Description& description : descriptions_ | std::views::values) {
    if (description.target_hash == target_hash &&
        (description.schema == name.schema || description.schema == schema) &&
        (latest == nullptr || description.use_number > latest->use_number))
      latest = &description;
  }
  if (latest == nullptr) return {};
  latest->use_number = ++use_count_;
  if (latest->type_hash == hash_types(columns)) return {};
  return make_error(ErrorCode::kAdminShutdown,
                    "the column types of a binary COPY into \"{}\" have changed since this "
                    "connection described them; reconnect and retry",
                    name);
}

}  // namespace fenceline
