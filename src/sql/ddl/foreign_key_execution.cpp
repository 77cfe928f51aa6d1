// The definition of foreign keys.

#include <absl/strings/str_join.h>

#include "sql/ddl/foreign_key_dependencies.h"
#include "sql/dialect/binder/type_rules.h"
#include "sql/query/partition_tables.h"
#include "sql/query/privileges.h"
#include "sql/query/table_constraints.h"
#include "sql/query/table_locking.h"

namespace fenceline::ddl {
namespace {

constexpr std::size_t kMaxForeignKeyCount = 256;

/// Returns nothing if `attributes` has neither phrase. Errors: kSyntaxError if it has both.
Result<std::optional<bool>> find_attribute(const std::vector<std::string>& attributes,
                                           std::string_view phrase, std::string_view opposite) {
  const bool has_phrase = std::ranges::contains(attributes, phrase);
  if (has_phrase != std::ranges::contains(attributes, opposite)) return has_phrase;
  if (!has_phrase) return std::nullopt;
  return make_error(ErrorCode::kSyntaxError, "conflicting constraint properties");
}

/// Returns whether `key` has become enforced.
Result<bool> apply_attributes(const std::vector<std::string>& attributes,
                              ForeignKeyDefinition& key) {
  ASSIGN_OR_RETURN(const auto is_deferrable,
                   find_attribute(attributes, "deferrable", "not deferrable"));
  ASSIGN_OR_RETURN(const auto is_deferred,
                   find_attribute(attributes, "initially deferred", "initially immediate"));
  ASSIGN_OR_RETURN(const auto is_enforced, find_attribute(attributes, "enforced", "not enforced"));
  if (is_deferrable.has_value() || is_deferred.has_value()) {
    key.is_initially_deferred = is_deferred.value_or(false);
    key.is_deferrable = is_deferrable.value_or(key.is_initially_deferred);
  }
  if (key.is_initially_deferred && !key.is_deferrable)
    return make_error(ErrorCode::kSyntaxError,
                      "constraint declared INITIALLY DEFERRED must be DEFERRABLE");
  const bool was_enforced = std::exchange(key.is_enforced, is_enforced.value_or(key.is_enforced));
  key.is_validated &= key.is_enforced;
  return key.is_enforced && !was_enforced;
}

/// Errors: kUndefinedColumn; `repetition_code`.
Result<std::vector<ColumnId>> find_key_columns(const TableDefinition& table,
                                               const std::vector<std::string>& names,
                                               ErrorCode repetition_code) {
  std::vector<ColumnId> ids;
  for (const std::string& name : names) {
    const std::optional<std::size_t> index = table.find_column_index(name);
    if (!index)
      return make_error(ErrorCode::kUndefinedColumn,
                        "column \"{}\" referenced in foreign key constraint does not exist", name);
    if (std::ranges::contains(ids, table.columns[*index].id))
      return make_error(repetition_code, "a foreign key cannot list column \"{}\" twice", name);
    ids.push_back(table.columns[*index].id);
  }
  return ids;
}

Result<std::vector<ColumnId>> find_referenced_columns(const TableDefinition& table,
                                                      const ReferenceClause& reference) {
  if (reference.columns.empty()) {
    if (!table.primary_key.empty()) return table.primary_key;
    return make_error(ErrorCode::kUndefinedObject,
                      "there is no primary key for referenced table \"{}\"", reference.table.name);
  }
  ASSIGN_OR_RETURN(auto ids,
                   find_key_columns(table, reference.columns, ErrorCode::kInvalidForeignKey));
  if (find_unique_key(table, ids) != nullptr) return ids;
  return make_error(ErrorCode::kInvalidForeignKey,
                    "there is no unique constraint matching given keys for referenced table \"{}\"",
                    reference.table.name);
}

}  // namespace

Status check_actions(const TableDefinition& table, const ForeignKeyDefinition& key) {
  using enum ReferentialAction;
  const bool assigns_values = (key.update_action != kNoAction && key.update_action != kRestrict) ||
                              key.delete_action == kSetNull || key.delete_action == kSetDefault;
  if (!assigns_values || std::ranges::none_of(key.columns, [&](ColumnId id) {
        return table.get_column(id).is_generated();
      }))
    return {};
  return make_error(ErrorCode::kSyntaxError,
                    "invalid action for foreign key constraint containing generated column");
}

Status check_reference_types(const ForeignKeyDefinition& key, const TableDefinition& referencing,
                             const TableDefinition& referenced) {
  for (const auto& [id, referenced_id] : std::views::zip(key.columns, key.referenced_columns)) {
    const ColumnDefinition& column = referencing.get_column(id);
    const ColumnDefinition& target = referenced.get_column(referenced_id);
    const auto are_both = [&](auto predicate) {
      return !column.type.is_array && predicate(column.type.id) && predicate(target.type.id);
    };
    const bool has_same_type = get_type_oid(column.type) == get_type_oid(target.type);
    if (are_both(is_integer_type) || are_both(is_text_type) ||
        (has_same_type && column.type.scale == target.type.scale &&
         column.type.max_length == target.type.max_length &&
         column.type.get_physical_type() == target.type.get_physical_type())) {
      continue;
    }
    const bool is_comparable = has_same_type || dialect::can_cast(column.type, target.type,
                                                                  dialect::CastContext::kImplicit);
    return std::unexpected(Error{
        is_comparable ? ErrorCode::kFeatureNotSupported : ErrorCode::kDatatypeMismatch,
        fmt::format("foreign key constraint \"{}\" cannot be implemented", key.name),
        fmt::format(
            R"(Key columns "{}" of the referencing table and "{}" of the referenced table are of incompatible types: {} and {}.)",
            column.name, target.name, column.type, target.type)});
  }
  return {};
}

Task<Status> add_foreign_key(Environment& environment, TableEditor& editor,
                             const Constraint& constraint) {
  const ReferenceClause& reference = constraint.reference;
  const TableDefinition& table = editor.get_definition();
  if (table.foreign_keys.size() == kMaxForeignKeyCount)
    co_return make_error(ErrorCode::kProgramLimitExceeded,
                         "tables can have at most {} foreign keys", kMaxForeignKeyCount);
  ForeignKeyDefinition key{.name = constraint.name,
                           .update_action = reference.update_action,
                           .delete_action = reference.delete_action,
                           .is_match_full = reference.is_match_full,
                           .is_validated = !constraint.is_not_valid};
  CO_RETURN_IF_ERROR(apply_attributes(constraint.attributes, key));
  for (int attempt = 0; key.name.empty(); ++attempt) {
    key.name = make_object_name(editor.get_name().name, absl::StrJoin(constraint.columns, "_"),
                                "fkey", attempt);
    if (find_constraint(editor.get_name().name, table, key.name)) key.name.clear();
  }
  CO_ASSIGN_OR_RETURN(const auto parent,
                      co_await find_parent_table(environment.context, reference.table));
  if (parent)
    co_return make_error(ErrorCode::kFeatureNotSupported,
                         "a foreign key to a partition is not supported; refer to table \"{}\"",
                         parent->name);
  CO_ASSIGN_OR_RETURN(const TableState state,
                      co_await lock_table(environment.context, reference.table,
                                          kReferencesPrivilege, kNewReferenceLock));
  const TableDefinition& referenced =
      state.entry.id == editor.get_id() ? table : *state.version->definition;
  key.referenced_table = state.entry.id;
  CO_ASSIGN_OR_RETURN(key.columns,
                      find_key_columns(table, constraint.columns, ErrorCode::kFeatureNotSupported));
  CO_ASSIGN_OR_RETURN(key.referenced_columns, find_referenced_columns(referenced, reference));
  if (key.columns.size() != key.referenced_columns.size())
    co_return make_error(ErrorCode::kInvalidForeignKey,
                         "number of referencing and referenced columns for foreign key disagree");
  CO_RETURN_IF_ERROR(check_actions(table, key));
  editor.edit_definition().foreign_keys.push_back(std::move(key));
  co_return Status();
}

Task<Status> apply_action(Environment&, TableEditor& editor, const AlterConstraint& action) {
  CO_ASSIGN_OR_RETURN(
      const TableConstraint constraint,
      find_constraint(editor.get_name().name, editor.get_definition(), action.name));
  if (constraint.type != ConstraintType::kForeignKey)
    co_return make_error(ErrorCode::kWrongObjectType,
                         R"(constraint "{}" of relation "{}" is not a foreign key constraint)",
                         action.name, editor.get_name().name);
  ForeignKeyDefinition& key = editor.edit_definition().foreign_keys[constraint.index];
  CO_ASSIGN_OR_RETURN(const bool becomes_enforced, apply_attributes(action.attributes, key));
  key.is_validated |= becomes_enforced;
  co_return Status();
}

}  // namespace fenceline::ddl
