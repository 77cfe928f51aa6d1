#pragma once

#include "sql/ddl/ddl_execution.h"

/// Invariant: a relation begins to name a sequence or a type only under the shared lock of that
/// object, or of a relation that already names it. A statement that changes the object therefore
/// reaches every use with `lock_matching_relations`. The lock of a sequence is only that of its
/// name, so that it does not delay RESTART.
namespace fenceline::ddl {

/// Awaits the transactions that have named the sequence `name` in a stored expression.
Task<Status> lock_sequence_name(StatementContext& context, const QualifiedName& name);

/// Locks the sequences and types that the stored `expression` names. Returns false unless the
/// transaction already had all those locks. The caller must then derive `expression` again.
/// Errors: kFeatureNotSupported for a regclass constant that each evaluation would resolve.
Task<Result<bool>> lock_named_objects(StatementContext& context, std::string_view expression);
/// The same for each default, generation expression and CHECK constraint of `table`.
Task<Result<bool>> lock_named_objects(StatementContext& context, const TableDefinition& table);

/// `define_check` with the locks of what it names.
Task<Result<CheckDefinition>> define_locked_check(StatementContext& context,
                                                  std::string_view table_name,
                                                  const TableDefinition& table,
                                                  std::string_view expression);

}  // namespace fenceline::ddl
