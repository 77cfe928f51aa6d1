#include "sql/query/table_constraints.h"

#include "transaction/table_editor.h"

namespace fenceline {

std::vector<TableConstraint> list_constraints(std::string_view table_name,
                                              const TableDefinition& table) {
  using enum ConstraintType;
  std::vector<TableConstraint> constraints;
  std::set<std::string> names;
  const auto add = [&](ConstraintType type, const std::string& name, std::vector<ColumnId> columns,
                       std::ptrdiff_t index) {
    constraints.push_back({type, name, std::move(columns), static_cast<std::size_t>(index)});
    names.insert(name);
  };
  if (!table.primary_key.empty()) add(kPrimaryKey, table.primary_key_name, table.primary_key, 0);
  for (const auto& [index, key] : std::views::enumerate(table.indexes)) {
    if (key.kind == IndexKind::kUniqueConstraint) add(kUnique, key.name, key.columns, index);
  }
  for (const auto& [index, check] : std::views::enumerate(table.checks))
    add(kCheck, check.name, check.columns, index);
  for (const auto& [index, key] : std::views::enumerate(table.foreign_keys))
    add(kForeignKey, key.name, key.columns, index);
  for (const auto& [index, column] : std::views::enumerate(table.columns)) {
    if (!column.is_nullable) add(kNotNull, column.not_null_name, {column.id}, index);
  }
  for (TableConstraint& constraint : constraints) {
    for (int attempt = 0; constraint.name.empty(); ++attempt) {
      std::string name =
          make_object_name(table_name, table.columns[constraint.index].name, "not_null", attempt);
      if (names.insert(name).second) constraint.name = std::move(name);
    }
  }
  return constraints;
}

const std::string* find_unique_key(const TableDefinition& table,
                                   const std::vector<ColumnId>& columns) {
  if (std::ranges::is_permutation(table.primary_key, columns)) return &table.primary_key_name;
  for (const IndexDefinition& index : table.indexes) {
    if (index.is_unique() && std::ranges::is_permutation(index.columns, columns))
      return &index.name;
  }
  return nullptr;
}

Result<TableConstraint> find_constraint(std::string_view table_name, const TableDefinition& table,
                                        std::string_view name) {
  for (TableConstraint& constraint : list_constraints(table_name, table)) {
    if (constraint.name == name) return std::move(constraint);
  }
  return make_error(ErrorCode::kUndefinedObject,
                    "constraint \"{}\" of relation \"{}\" does not exist", name, table_name);
}

}  // namespace fenceline
