#pragma once

#include "sql/ddl/ddl_execution.h"

/// Invariant: each column has the current version of its enum type or domain. A statement that
/// gives a column such a type holds a shared lock on it. Without that, a concurrent ALTER TYPE or
/// DROP TYPE would miss the uncommitted column.
namespace fenceline::ddl {

/// Locks a type that the user must own. Returns nothing if it is missing and `if_exists` is set.
Task<Result<std::optional<TableState>>> lock_owned_type(Environment& environment,
                                                        const TableName& name,
                                                        bool if_exists = false);

/// Returns a column that has only the type and the domain that `syntax` denotes.
Task<Result<ColumnDefinition>> lock_column_type(Environment& environment, const TypeSyntax& syntax);

/// Gives the columns of `table`, which come from another or a former table, the current versions of
/// their types. A dropped type is replaced by one of its name that has all its values.
/// Errors: kUndefinedObject.
Task<Status> update_column_types(Environment& environment, TableEditor& table);

/// As `update_column_types`, for a definition from the position `as_of`, and also for the types
/// that its expressions name.
Task<Status> update_restored_types(Environment& environment, TableEditor& table,
                                   const std::string& as_of);

/// Makes the text of the normalized default of `column` differ from that of its domain's default,
/// which counts as inherited.
void mark_own_default(ColumnDefinition& column);

/// Replaces the locked `old_type` in its own relation and in all others.
Task<Status> replace_type_uses(Environment& environment, const UserType& old_type,
                               const UserType& new_type);

/// Drops the columns, domains, defaults and constraints that use the dropped `type`.
/// Errors: kDependentObjectsStillExist unless `is_cascading`.
Task<Status> drop_type_uses(Environment& environment, const UserType& type, bool is_cascading);

}  // namespace fenceline::ddl
