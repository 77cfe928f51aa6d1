#include "sql/ddl/bounded_checks.h"
#include "sql/ddl/expression_locks.h"
#include "sql/dialect/check_constraints.h"
#include "sql/query/table_constraints.h"

namespace fenceline::ddl {
namespace {

Result<TableConstraint> find_constraint(const TableEditor& editor, std::string_view name) {
  return fenceline::find_constraint(editor.get_name().name, editor.get_definition(), name);
}

Status check_name_unused(const TableEditor& editor, std::string_view name) {
  if (name.empty()) return {};
  const Result<TableConstraint> other = find_constraint(editor, name);
  if (!other) return {};
  // In a new table, the generated name of a NOT NULL constraint avoids the explicit names.
  if (editor.get_id() == TableId() && other->type == ConstraintType::kNotNull &&
      editor.get_definition().columns[other->index].not_null_name.empty())
    return {};
  return make_error(ErrorCode::kDuplicateObject,
                    "constraint \"{}\" for relation \"{}\" already exists", name,
                    editor.get_name().name);
}

/// The editor reports a name that another key has, as that of a relation.
Status check_key_name(const TableEditor& editor, std::string_view name) {
  const Result<TableConstraint> other = find_constraint(editor, name);
  if (other && other->is_key()) return {};
  return check_name_unused(editor, name);
}

Task<Status> add_not_null(TableEditor& editor, const Constraint& constraint) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition* const column, editor.find_column(constraint.columns[0]));
  if (!constraint.name.empty()) {
    const Result<TableConstraint> other = find_constraint(editor, constraint.name);
    if (other && (other->type != ConstraintType::kNotNull || other->columns[0] != column->id))
      CO_RETURN_IF_ERROR(check_name_unused(editor, constraint.name));
    column->not_null_name = constraint.name;
  }
  if (column->is_nullable && editor.has_rows()) {
    const auto rows = std::make_shared<const TableVersion>(editor.make_version());
    CO_RETURN_IF_ERROR(co_await editor.validate_not_null(rows, *column));
  }
  column->is_nullable = false;
  co_return Status();
}

std::string choose_check_name(const TableEditor& editor, const CheckDefinition& check) {
  const std::string column =
      check.columns.size() == 1 ? editor.get_definition().get_column(check.columns[0]).name : "";
  for (int attempt = 0;; ++attempt) {
    std::string name = make_object_name(editor.get_name().name, column, "check", attempt);
    if (!find_constraint(editor, name)) return name;
  }
}

}  // namespace

Task<Status> validate_rows(const Environment& environment, const TableEditor& editor,
                           const CheckDefinition& check) {
  if (!editor.has_rows()) co_return Status();
  const auto table = std::make_shared<const TableVersion>(editor.make_version());
  co_return co_await validate_check(environment.context, editor.get_name(), table, check);
}

Status add_check(TableEditor& editor, CheckDefinition check) {
  RETURN_IF_ERROR(check_name_unused(editor, check.name));
  std::vector<CheckDefinition>& checks = editor.edit_definition().checks;
  if (checks.size() == kMaxCheckCount) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "tables can have at most {} check constraints", kMaxCheckCount);
  }
  const auto successor = std::ranges::upper_bound(checks, check.name, {}, &CheckDefinition::name);
  checks.insert(successor, std::move(check));
  return {};
}

Task<Status> apply_action(Environment& environment, TableEditor& editor, const Constraint& action) {
  using enum Constraint::Kind;
  if (action.kind == kCheck) {
    CO_ASSIGN_OR_RETURN(CheckDefinition check,
                        co_await define_locked_check(environment.context, editor.get_name().name,
                                                     editor.get_definition(), action.expression));
    check.name = action.name.empty() ? choose_check_name(editor, check) : action.name;
    check.is_validated = !action.is_not_valid;
    drop_bounded_check(environment, editor, check);
    CO_RETURN_IF_ERROR(add_check(editor, check));
    if (action.is_not_valid) co_return Status();
    co_return co_await validate_rows(environment, editor, check);
  }
  if (action.kind == kForeignKey) {
    CO_RETURN_IF_ERROR(check_name_unused(editor, action.name));
    co_return co_await add_foreign_key(environment, editor, action);
  }
  if (action.is_not_valid)
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "NOT VALID is supported only for CHECK and FOREIGN KEY");
  if (action.kind == kNotNull) co_return co_await add_not_null(editor, action);
  CO_RETURN_IF_ERROR(check_key_name(editor, action.name));
  if (action.kind == kPrimaryKey)
    co_return co_await editor.set_primary_key(action.name, action.columns);
  co_return co_await editor.add_index(action.name, action.columns, IndexKind::kUniqueConstraint);
}

Task<Status> apply_action(Environment&, TableEditor& editor, const DropNotNull& action) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition* const column, editor.find_column(action.name));
  if (std::ranges::contains(editor.get_definition().primary_key, column->id)) {
    co_return make_error(ErrorCode::kInvalidTableDefinition, "column \"{}\" is in a primary key",
                         action.name);
  }
  CO_RETURN_IF_ERROR(check_no_identity(*column));
  column->is_nullable = true;
  column->not_null_name.clear();
  co_return Status();
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const DropConstraint& action) {
  const Result<TableConstraint> constraint = find_constraint(editor, action.name);
  if (!constraint)
    co_return environment.skip_if(action.if_exists, std::unexpected(constraint.error()));
  TableDefinition& table = editor.edit_definition();
  switch (constraint->type) {
    case ConstraintType::kNotNull: {
      const DropNotNull drop{table.columns[constraint->index].name};
      co_return co_await apply_action(environment, editor, drop);
    }
    case ConstraintType::kCheck:
      table.checks.erase(table.checks.begin() + static_cast<std::ptrdiff_t>(constraint->index));
      co_return Status();
    case ConstraintType::kForeignKey:
      table.foreign_keys.erase(table.foreign_keys.begin() +
                               static_cast<std::ptrdiff_t>(constraint->index));
      co_return Status();
    case ConstraintType::kPrimaryKey:
      co_return co_await editor.drop_primary_key();
    case ConstraintType::kUnique:
      table.indexes[constraint->index].kind = IndexKind::kPlain;
      co_return editor.drop_index(action.name);
  }
  std::unreachable();
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const ValidateConstraint& action) {
  CO_ASSIGN_OR_RETURN(const TableConstraint constraint, find_constraint(editor, action.name));
  if (constraint.type == ConstraintType::kNotNull) co_return Status();
  if (constraint.type == ConstraintType::kForeignKey) {
    ForeignKeyDefinition& key = editor.edit_definition().foreign_keys[constraint.index];
    if (!key.is_enforced)
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "cannot validate NOT ENFORCED constraint");
    // `enforce_foreign_key_dependencies` checks the rows.
    key.is_validated = true;
    co_return Status();
  }
  if (constraint.type != ConstraintType::kCheck) {
    co_return make_error(ErrorCode::kWrongObjectType,
                         "cannot validate constraint \"{}\", which is a key", action.name);
  }
  CheckDefinition& check = editor.edit_definition().checks[constraint.index];
  if (std::exchange(check.is_validated, true)) co_return Status();
  co_return co_await validate_rows(environment, editor, check);
}

Task<Status> rename_index(TableEditor& editor, std::string name, std::string new_name) {
  CO_RETURN_IF_ERROR(co_await editor.reserve_name(new_name, "", ""));
  if (find_constraint(editor, name)) CO_RETURN_IF_ERROR(check_name_unused(editor, new_name));
  TableDefinition& table = editor.edit_definition();
  const auto index = std::ranges::find(table.indexes, name, &IndexDefinition::name);
  (index != table.indexes.end() ? index->name : table.primary_key_name) = std::move(new_name);
  co_return Status();
}

Task<Status> apply_action(Environment&, TableEditor& editor, const RenameConstraint& action) {
  CO_ASSIGN_OR_RETURN(const TableConstraint constraint, find_constraint(editor, action.name));
  if (constraint.is_key()) co_return co_await rename_index(editor, action.name, action.new_name);
  CO_RETURN_IF_ERROR(check_name_unused(editor, action.new_name));
  TableDefinition& table = editor.edit_definition();
  if (constraint.type == ConstraintType::kForeignKey) {
    table.foreign_keys[constraint.index].name = action.new_name;
    co_return Status();
  }
  (constraint.type == ConstraintType::kCheck ? table.checks[constraint.index].name
                                             : table.columns[constraint.index].not_null_name) =
      action.new_name;
  std::ranges::sort(table.checks, {}, &CheckDefinition::name);
  co_return Status();
}

}  // namespace fenceline::ddl
