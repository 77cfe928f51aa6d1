#pragma once

#include <optional>
#include <vector>

#include "sql/ddl/ddl_statement.h"
#include "sql/dialect/statement_planner.h"
#include "sql/query/notice.h"
#include "sql/query/system_table.h"
#include "transaction/table_editor.h"

namespace fenceline::ddl {

/// Of a table or a domain.
inline constexpr std::size_t kMaxCheckCount = 256;

struct UnfinishedIndex {
  TableId table;
  std::string name;
};

enum class RelationKinds : std::uint8_t {
  kTable,
  kSequence,
  kIndex,
  kView,
  kTableOrView,
  kTableViewOrSequence
};

/// What the execution of one statement uses. `context.transaction` is set, and
/// `context.snapshot` is the newest one at every isolation level.
struct Environment {
  Transaction& get_transaction() const { return *context.transaction; }

  /// Returns `error`, or turns it into a notice if the statement has IF [NOT] EXISTS.
  Status skip_if(bool is_skipped, std::unexpected<Error> error);

  /// Precedes each step of a loop over the clauses of a statement. Lets other connections run.
  /// Errors: kQueryCanceled.
  Task<Status> begin_step() const;

  /// Locks a table that the user must own. Returns nothing if it is missing and `if_exists` is set.
  Task<Result<std::optional<TableState>>> lock_owned_table(const TableName& name,
                                                           bool if_exists = false);
  /// The same for any of `kinds`. Errors: kWrongObjectType.
  Task<Result<std::optional<TableState>>> lock_owned_relation(const TableName& name,
                                                              RelationKinds kinds,
                                                              bool if_exists = false);
  /// The same for a user with `privileges`.
  Task<Result<std::optional<TableState>>> lock_permitted_relation(const TableName& name,
                                                                  RelationKinds kinds,
                                                                  std::uint8_t privileges,
                                                                  bool if_exists = false);

  /// Returns an editor that can validate CHECK constraints.
  TableEditor make_editor(const TableState& table) const;

  StatementContext context;
  const StatementPlanner& planner;
  std::vector<Notice>& notices;
  /// Set by CREATE INDEX CONCURRENTLY. The caller commits, and then waits for the build.
  std::optional<UnfinishedIndex> unfinished_index;
  /// Whether the transaction can have other statements.
  bool is_in_block = false;
  /// Set if the caller must commit without waiting for the client.
  bool must_commit = false;
  /// The columns whose type the statement has changed so far.
  std::set<ColumnId> retyped_columns;
};

/// Applies `statement` to the transaction, which must be rolled back after an error.
Task<Status> execute_statement(Environment& environment, const Statement& statement);

// column_creation.cpp
/// Returns the SQL text to store for the DEFAULT `expression` of a column of `type`, and its value.
/// Locks the sequences and types that it names.
Task<Result<std::pair<std::string, Value>>> evaluate_default(Environment& environment,
                                                             std::string expression, DataType type);
/// The caller adds the sequence, the generation expression and the constraints.
Task<Result<ColumnDefinition>> make_column(Environment& environment,
                                           const ColumnSpecification& specification);
/// Checks `value` against the domain of `column`, if that has one.
Task<Status> check_column_value(const Environment& environment, const ColumnDefinition& column,
                                const Value& value);

// column_changes.cpp
/// Applies adjacent actions of one statement. Only the final rows must satisfy the CHECK
/// constraints.
Task<Status> change_column_types(Environment& environment, TableEditor& editor,
                                 std::span<const SetColumnType> actions);
Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const DropExpression& action);
/// Makes a column a stored generated one, and computes it for all rows.
Task<Status> set_generation(Environment& environment, TableEditor& editor,
                            const std::string& column_name, const std::string& expression);

// type_execution.cpp
Task<Status> execute(Environment& environment, const CreateEnum& statement);
Task<Status> execute(Environment& environment, const CreateDomain& statement);
Task<Status> execute(Environment& environment, const AlterType& statement);
Task<Status> execute(Environment& environment, const DropType& statement);

// table_execution.cpp
Task<Status> execute(Environment& environment, const CreateTable& statement);
Task<Status> execute(Environment& environment, const DropTable& statement);
Task<Status> execute(Environment& environment, const TruncateTable& statement);
Task<Status> execute(Environment& environment, const CreateIndex& statement);
Task<Status> execute(Environment& environment, const DropIndex& statement);
Task<Status> execute(Environment& environment, const RenameIndex& statement);

/// Each statement that gives a table, view, sequence or type a name needs this.
/// Errors: kInsufficientPrivilege without CREATE on `schema`.
[[nodiscard]] Status check_creator(const SessionAuthorization& user, const std::string& schema);
/// Locks the name and the schema of a new relation, and its owner. Returns an editor for it, or
/// nothing if the name is in use and `if_not_exists` is set.
Task<Result<std::optional<TableEditor>>> start_relation(Environment& environment,
                                                        const TableName& name, bool if_not_exists);
/// Creates that relation.
Task<Result<TableState>> finish_relation(Environment& environment, TableEditor& editor);

/// Gives the table of `editor`, which has the columns of `source`, its primary key and its indexes.
Task<Status> copy_indexes(TableEditor& editor, const TableDefinition& source,
                          bool includes_comments);

Task<Status> add_partition(Environment& environment, TableEditor& editor,
                           const AddPartition& action);

// partition_table_execution.cpp

Task<Status> execute(Environment& environment, const CreatePartition& statement);
Task<Status> execute(Environment& environment, const AttachIndex& statement);
Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const AttachPartition& action);
Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const DetachPartition& action);
/// If `name` is a partition table, locks its parent, on which the user needs `privileges`.
Task<Result<std::optional<TableState>>> lock_parent_table(StatementContext& context,
                                                          const TableName& name,
                                                          std::uint8_t privileges);
/// Precedes the renaming of a table. Lists the partition tables whose names begin with its own.
Task<Status> list_partition_tables(Environment& environment, TableEditor& editor);
/// A partition has the definition of its `parent`, so a statement on it may only repeat a part of
/// that, as those of pg_dump do. Errors: kFeatureNotSupported.
Task<Status> alter_partition_table(Environment& environment, const TableState& parent,
                                   const AlterTable& statement);
std::unexpected<Error> make_partition_default_error(std::string_view column_name);
[[nodiscard]] Status check_repeated_index(const TableState& parent,
                                          const std::vector<std::string>& columns, bool is_unique);
std::unexpected<Error> make_partition_change_error(std::string_view parent_name);

// constraint_execution.cpp
/// Errors: kCheckViolation if a row of the table violates `check`.
Task<Status> validate_rows(const Environment& environment, const TableEditor& editor,
                           const CheckDefinition& check);

Task<Status> apply_action(Environment& environment, TableEditor& editor, const Constraint& action);
Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const DropConstraint& action);
Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const ValidateConstraint& action);
Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const RenameConstraint& action);
Task<Status> apply_action(Environment& environment, TableEditor& editor, const DropNotNull& action);
/// Reads no row. Errors: kDuplicateObject.
[[nodiscard]] Status add_check(TableEditor& editor, CheckDefinition check);
/// `name` is that of an index or of the primary key.
Task<Status> rename_index(TableEditor& editor, std::string name, std::string new_name);

// foreign_key_execution.cpp

/// `editor` is of an existing table. `enforce_foreign_key_dependencies` checks its rows.
Task<Status> add_foreign_key(Environment& environment, TableEditor& editor,
                             const Constraint& constraint);
Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const AlterConstraint& action);

// view_execution.cpp

Task<Status> execute(Environment& environment, const CreateView& statement);
/// Includes the domain, and disregards the labels that an enum type has gained.
bool have_same_declared_type(const ColumnDefinition& left, const ColumnDefinition& right);

// comment_execution.cpp

Task<Status> execute(Environment& environment, const SetComment& statement);

// sequence_execution.cpp

Task<Status> execute(Environment& environment, const CreateSequence& statement);
Task<Status> execute(Environment& environment, const AlterSequence& statement);
/// `editor` is of an existing table. AddIdentity also makes a serial column.
Task<Status> apply_action(Environment& environment, TableEditor& editor, const AddIdentity& action);
Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const AlterIdentity& action);
Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const DropIdentity& action);
/// Returns what gives another column an identity like that of `column`.
Task<Result<IdentitySpecification>> copy_identity(const StatementContext& context,
                                                  const ColumnDefinition& column);
/// Errors: kSyntaxError.
[[nodiscard]] Status check_no_identity(const ColumnDefinition& column);
Task<Status> restart_owned_sequences(Environment& environment, const TableEditor& table);

// alter_table_execution.cpp
Task<Status> execute(Environment& environment, const AlterTable& statement);
Task<Status> apply_action(Environment& environment, TableEditor& editor, const DropColumn& action);
Task<Status> apply_action(Environment& environment, TableEditor& editor, const RenameTable& action);
Task<Status> apply_action(Environment& environment, TableEditor& editor, const SetOwner& action);

// history_execution.cpp
Task<Status> execute(Environment& environment, const RestoreTable& statement);
/// Takes effect before the commit, so it must be its transaction's only statement.
Task<Status> execute(Environment& environment, const PurgeHistory& statement);

// role_execution.cpp
Task<Status> execute(Environment& environment, const ChangeMembership& statement);
Task<Status> execute(Environment& environment, const SetRoleSetting& statement);
Task<Status> execute(Environment& environment, const ChangeDefaultPrivileges& statement);

// access_execution.cpp
Task<Status> execute(Environment& environment, const SetSchemaOwner& statement);
Task<Status> execute(Environment& environment, const CreateSchema& statement);
Task<Status> execute(Environment& environment, const DropSchema& statement);
Task<Status> execute(Environment& environment, const DefineUser& statement);
Task<Status> execute(Environment& environment, const DropUser& statement);
Task<Status> execute(Environment& environment, const ChangePrivileges& statement);
Task<Status> set_schema_comment(Environment& environment, const std::string& name,
                                const std::string& comment);
/// Returns the ID of a user, whom no other transaction can drop until this one ends. The empty name
/// is the session's user. Errors: kUndefinedObject.
Task<Result<UserId>> lock_referenced_user(Environment& environment, std::string name);
std::unexpected<Error> make_undefined_schema_error(std::string_view name);

}  // namespace fenceline::ddl
