#pragma once

#include <set>

#include "sql/ddl/ddl_execution.h"

/// The two links between tables and sequences: a column owns a sequence, and a default names one.
namespace fenceline::ddl {

using RelationFilter = std::function<bool(const TableDefinition&)>;
/// Loads the definition of every relation.
Task<Result<std::set<TableId>>> find_relations(const StatementContext& context,
                                               const RelationFilter& matches);
/// Locks all those relations, also each that begins to match during a wait.
Task<Result<std::set<TableId>>> lock_matching_relations(StatementContext& context,
                                                        const RelationFilter& matches);

Task<Result<std::vector<TableState>>> lock_owned_sequences(Environment& environment,
                                                           const TableEditor& table);

/// Returns `expression` with the schema of each sequence that it names.
Task<Result<std::string>> qualify_sequence_names(const StatementContext& context,
                                                 std::string expression);

/// Drops locked tables and sequences, and the sequences that those tables own. With
/// `is_cascading`, other tables lose the defaults that name them.
/// Errors: kDependentObjectsStillExist.
Task<Status> drop_relations(Environment& environment, std::set<TableId> relations,
                            bool is_cascading);

/// Likewise drops the sequences whose column or identity `table` has lost, and `replaced`.
Task<Status> drop_unused_sequences(Environment& environment, TableEditor& table, bool is_cascading,
                                   std::set<TableId> replaced = std::set<TableId>());

Task<Status> rename_sequence_in_defaults(Environment& environment, const QualifiedName& old_name,
                                         const QualifiedName& new_name);

/// Precedes the drop of `table`, which has become a partition of `parent` and has its columns.
/// Gives `parent` the sequences that `table` owns, except those of identity columns.
Task<Status> move_owned_sequences(Environment& environment, const TableEditor& table,
                                  TableEditor& parent);

/// An owned sequence has the owner of its table.
Task<Status> set_owner_with_sequences(Environment& environment, TableEditor& relation,
                                      UserId owner);

}  // namespace fenceline::ddl
