#pragma once

#include "sql/ddl/ddl_execution.h"

/// Invariant: after each statement, every foreign key finds its table and a unique key with
/// comparable columns, and no statement has installed a row that violates it or removed a row that
/// it needs.
///
/// A writer of the referenced table could miss a new foreign key. So its creator locks that table
/// against all writers until its commit is decided.
namespace fenceline::ddl {

inline constexpr RelationLock kNewReferenceLock{LockMode::kShareRowExclusive, true};

/// Follows the execution of `statement`, and compares the tables that it has replaced. With
/// CASCADE, drops each foreign key that has lost a dependency. Errors: kDependentObjectsStillExist;
/// kForeignKeyViolation; kObjectInUse if a deferred check needs a former table.
Task<Status> enforce_foreign_key_dependencies(Environment& environment, const Statement& statement);

/// No action may assign to a generated column. Errors: kSyntaxError.
[[nodiscard]] Status check_actions(const TableDefinition& table, const ForeignKeyDefinition& key);

/// Equal values of the two tables must have equal encodings.
/// Errors: kDatatypeMismatch; kFeatureNotSupported.
[[nodiscard]] Status check_reference_types(const ForeignKeyDefinition& key,
                                           const TableDefinition& referencing,
                                           const TableDefinition& referenced);

/// Whether a foreign key of `source` implies `key` of `target`, which has the same columns.
bool proves_foreign_key(const TableDefinition& source, const TableDefinition& target,
                        const ForeignKeyDefinition& key);

/// Locks the targets of `statement`, and returns them with the tables that CASCADE adds.
/// Errors: kFeatureNotSupported if another table refers to one of them.
Task<Result<std::vector<TruncateTarget>>> lock_truncate_targets(Environment& environment,
                                                                const TruncateTable& statement);

}  // namespace fenceline::ddl
