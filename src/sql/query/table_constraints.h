#pragma once

#include "schema/table_definition.h"

namespace fenceline {

/// PostgreSQL's `contype`.
enum class ConstraintType : char {
  kNotNull = 'n',
  kCheck = 'c',
  kPrimaryKey = 'p',
  kUnique = 'u',
  kForeignKey = 'f'
};

struct TableConstraint {
  bool is_key() const {
    return type == ConstraintType::kPrimaryKey || type == ConstraintType::kUnique;
  }

  ConstraintType type = ConstraintType::kNotNull;
  std::string name;
  std::vector<ColumnId> columns;
  /// Its index in the `columns`, `checks`, `indexes` or `foreign_keys` of the definition.
  std::size_t index = 0;
};

/// An unnamed NOT NULL constraint takes its name from the present names of its table and column.
std::vector<TableConstraint> list_constraints(std::string_view table_name,
                                              const TableDefinition& table);

/// Errors: kUndefinedObject.
[[nodiscard]] Result<TableConstraint> find_constraint(std::string_view table_name,
                                                      const TableDefinition& table,
                                                      std::string_view name);

/// Returns the name of the primary key or unique index that has exactly `columns`, in any order, or
/// null.
const std::string* find_unique_key(const TableDefinition& table,
                                   const std::vector<ColumnId>& columns);

/// Returns null for NOT NULL, which has no comment. `Definition` may be const.
template <typename Definition>
auto* find_comment(Definition& table, const TableConstraint& constraint) {
  using enum ConstraintType;
  if (constraint.type == kCheck) return &table.checks[constraint.index].comment;
  if (constraint.type == kForeignKey) return &table.foreign_keys[constraint.index].comment;
  if (constraint.type == kUnique) return &table.indexes[constraint.index].comments.constraint;
  return constraint.type == kPrimaryKey ? &table.primary_key_comments.constraint : nullptr;
}

}  // namespace fenceline
