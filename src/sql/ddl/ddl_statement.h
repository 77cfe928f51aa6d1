#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/result.h"
#include "schema/table_definition.h"
#include "sql/query/lexer.h"
#include "sql/query/table_name.h"
#include "sql/query/type_syntax.h"

/// The syntax trees of the statements that change definitions. An expression is its SQL text.
namespace fenceline::ddl {

struct SequenceOption {
  enum class Kind : std::uint8_t {
    kType,
    kIncrement,
    kMinimum,
    kMaximum,
    kStart,
    kRestart,
    kCache,
    kCycle,
    kOwnedBy,
    kName
  };

  Kind kind = Kind::kType;
  /// Absent after NO, and for RESTART without a value.
  std::optional<std::int64_t> number;
  DataType type;
  /// The parts of the dotted name of kOwnedBy or kName. Empty for OWNED BY NONE.
  std::vector<std::string> names;
};

using SequenceOptions = std::vector<SequenceOption>;

struct IdentitySpecification {
  /// kNone for a serial column.
  IdentityKind kind = IdentityKind::kNone;
  SequenceOptions options;
};

struct ReferenceClause {
  TableName table;
  /// Empty for the primary key.
  std::vector<std::string> columns;
  bool is_match_full = false;
  ReferentialAction update_action = ReferentialAction::kNoAction;
  ReferentialAction delete_action = ReferentialAction::kNoAction;
};

struct Constraint {
  enum class Kind : std::uint8_t { kNotNull, kCheck, kPrimaryKey, kUnique, kForeignKey };

  Kind kind = Kind::kNotNull;
  /// Empty for a generated name.
  std::string name;
  /// Unused for kCheck.
  std::vector<std::string> columns;
  std::string expression;
  bool is_not_valid = false;
  /// These two are for kForeignKey. An attribute is a phrase such as "not deferrable".
  ReferenceClause reference;
  std::vector<std::string> attributes;
};

struct ColumnSpecification {
  std::string name;
  TypeSyntax type;
  /// If set, replaces `type`.
  std::optional<DataType> resolved_type;
  bool is_explicitly_nullable = false;
  std::vector<std::string> default_expressions;
  std::vector<std::string> generation_expressions;
  /// One for a serial type, and one for each GENERATED clause.
  std::vector<IdentitySpecification> sequences;
  /// Each has this column as its `columns`.
  std::vector<Constraint> constraints;
};

struct LikeClause {
  TableName source;
  bool includes_defaults = false;
  bool includes_indexes = false;
  bool includes_identity = false;
  bool includes_constraints = false;
  bool includes_comments = false;
  bool includes_generated = false;
};

using TableElement = std::variant<ColumnSpecification, Constraint, LikeClause>;

struct CreateTable {
  TableName name;
  bool if_not_exists = false;
  std::vector<TableElement> elements;
  PartitionMethod partition_method = PartitionMethod::kNone;
  std::string partition_column;
};

/// The session executes it as a CreateTable and an INSERT.
struct CreateTableAs {
  TableName name;
  bool if_not_exists = false;
  std::vector<std::string> columns;
  std::string query;
  bool has_data = true;
};

struct CreateView {
  TableName name;
  bool is_replacement = false;
  std::vector<std::string> columns;
  bool is_security_invoker = false;
  std::string query;
};

/// Also DROP SEQUENCE and DROP VIEW.
struct DropTable {
  std::vector<TableName> names;
  bool if_exists = false;
  bool is_cascading = false;
  bool is_sequence = false;
  bool is_view = false;
};

struct TruncateTarget {
  TableName name;
  bool has_only_keyword = false;
};

struct TruncateTable {
  std::vector<TruncateTarget> targets;
  bool restarts_identity = false;
  bool is_cascading = false;
};

struct CreateIndex {
  /// Empty for a generated name.
  std::string name;
  bool is_concurrent = false;
  bool if_not_exists = false;
  bool has_only_keyword = false;
  TableName table;
  std::vector<std::string> columns;
  bool is_unique = false;
  std::vector<std::string> included_columns;
};

struct DropIndex {
  std::vector<TableName> names;
  bool if_exists = false;
  bool is_concurrent = false;
};

struct RenameIndex {
  TableName name;
  bool if_exists = false;
  std::string new_name;
};

struct AddColumn {
  ColumnSpecification column;
  bool if_not_exists = false;
};

struct DropColumn {
  std::string name;
  bool if_exists = false;
  bool is_cascading = false;
};

struct RenameColumn {
  std::string name;
  std::string new_name;
};

struct SetColumnDefault {
  std::string name;
  /// Empty for DROP DEFAULT.
  std::string expression;
};

struct SetColumnType {
  std::string name;
  TypeSyntax type;
  /// That of USING, or empty.
  std::string expression;
};

struct DropExpression {
  std::string name;
  bool if_exists = false;
};

struct DropNotNull {
  std::string name;
};

struct DropConstraint {
  std::string name;
  bool if_exists = false;
  bool is_cascading = false;
};

struct ValidateConstraint {
  std::string name;
};

struct AlterConstraint {
  std::string name;
  /// As in `Constraint`.
  std::vector<std::string> attributes;
};

struct RenameConstraint {
  std::string name;
  std::string new_name;
};

struct AddIdentity {
  std::string name;
  IdentitySpecification identity;
};

struct AlterIdentity {
  std::string name;
  std::optional<IdentityKind> kind;
  SequenceOptions options;
};

struct DropIdentity {
  std::string name;
  bool if_exists = false;
};

struct RenameTable {
  std::string new_name;
};

struct SetOwner {
  std::string user;
};

struct AddPartition {
  std::string name;
  bool if_not_exists = false;
  /// kNone for DEFAULT.
  PartitionMethod method = PartitionMethod::kNone;
  /// The values of a list, or the lower and the upper bound of a range.
  std::vector<std::string> bounds;
};

struct AttachPartition {
  TableName table;
  /// Without a name.
  AddPartition partition;
};

struct DetachPartition {
  TableName table;
};

/// CREATE TABLE ... PARTITION OF.
struct CreatePartition {
  TableName name;
  bool if_not_exists = false;
  TableName parent;
  /// Without a name.
  AddPartition partition;
};

/// ALTER INDEX ... ATTACH PARTITION.
struct AttachIndex {
  TableName name;
};

struct DropPartition {
  std::string name;
  bool if_exists = false;
};

struct TruncatePartition {
  std::string name;
};

struct ExchangePartition {
  std::string name;
  TableName other_table;
};

using AlterAction =
    std::variant<AddColumn, DropColumn, RenameColumn, SetColumnDefault, SetColumnType,
                 DropExpression, DropNotNull, Constraint, DropConstraint, ValidateConstraint,
                 AlterConstraint, RenameConstraint, AddIdentity, AlterIdentity, DropIdentity,
                 RenameTable, SetOwner, AddPartition, AttachPartition, DetachPartition,
                 DropPartition, TruncatePartition, ExchangePartition>;

struct AlterTable {
  TableName name;
  bool if_exists = false;
  bool has_only_keyword = false;
  std::vector<AlterAction> actions;
  /// For ALTER SEQUENCE with RENAME TO or OWNER TO.
  bool is_sequence = false;
  bool is_view = false;
};

struct CreateEnum {
  TableName name;
  std::vector<std::string> labels;
};

struct CreateDomain {
  TableName name;
  /// Without a name.
  ColumnSpecification base;
};

struct AddEnumLabel {
  std::string label;
  bool if_not_exists = false;
  /// The label of BEFORE or AFTER.
  std::optional<std::string> neighbor;
  bool is_before = false;
};

/// Also ALTER DOMAIN.
struct AlterType {
  TableName name;
  bool is_domain = false;
  std::variant<AddEnumLabel, RenameTable, SetOwner> action;
};

/// Also DROP DOMAIN.
struct DropType {
  std::vector<TableName> names;
  bool is_domain = false;
  bool if_exists = false;
  bool is_cascading = false;
};

struct CreateSequence {
  TableName name;
  bool if_not_exists = false;
  SequenceOptions options;
};

struct AlterSequence {
  TableName name;
  bool if_exists = false;
  SequenceOptions options;
};

struct SetComment {
  enum class Kind : std::uint8_t {
    kTable,
    kSequence,
    kIndex,
    kColumn,
    kConstraint,
    kSchema,
    kView,
    kType
  };

  Kind kind = Kind::kTable;
  /// The parts of the dotted name. For kConstraint, that of its table.
  std::vector<std::string> names;
  std::string constraint;
  /// Empty for NULL.
  std::string text;
};

struct RestoreTable {
  TableName name;
  std::optional<std::string> partition_name;
  /// The text of the AS OF clause.
  std::string as_of;
  std::optional<TableName> clone_name;
};

struct PurgeHistory {
  TableName name;
  bool if_exists = false;
};

/// In the name of a role, it stands for SESSION_USER, and the empty name for CURRENT_USER.
inline constexpr std::string_view kSessionUserName = "pg_session_user";

struct CreateSchema {
  /// Empty for that of the owner.
  std::string name;
  bool if_not_exists = false;
  std::string owner;
};

struct SetSchemaOwner {
  std::string name;
  std::string owner;
};

struct DropSchema {
  std::vector<std::string> names;
  bool if_exists = false;
  bool is_cascading = false;
};

/// CREATE or ALTER, of a USER or a ROLE. An absent attribute keeps its value.
struct DefineUser {
  /// Empty for CURRENT_USER.
  std::string name;
  bool is_new = false;
  /// Empty for PASSWORD NULL.
  std::optional<std::string> password;
  std::optional<bool> is_superuser;
  std::optional<bool> can_login;
  std::optional<bool> inherits;
  /// CREATEDB, CREATEROLE, REPLICATION or BYPASSRLS, which add nothing to SUPERUSER.
  bool has_superuser_option = false;
  /// IN ROLE and ROLE.
  std::vector<std::string> roles;
  std::vector<std::string> members;
};

/// ALTER ROLE with SET or RESET.
struct SetRoleSetting {
  std::string role;
  /// Empty for RESET ALL.
  std::string name;
  /// The items of the comma-separated value. Empty for DEFAULT and RESET.
  std::vector<std::string> values;
  bool is_from_current = false;
};

/// GRANT or REVOKE of roles. A REVOKE with an option keeps the membership.
struct ChangeMembership {
  bool is_grant = false;
  std::vector<std::string> roles;
  std::vector<std::string> members;
  std::optional<bool> inherits;
  std::optional<bool> can_set;
  std::optional<std::string> grantor;
};

struct DropUser {
  std::vector<std::string> names;
  bool if_exists = false;
};

/// GRANT or REVOKE.
struct ChangePrivileges {
  bool is_grant = false;
  /// Keywords in lower case. Empty for ALL.
  std::vector<std::string> privileges;
  std::vector<TableName> tables;
  /// The target is each of `schemas` itself, instead of all its tables.
  bool is_on_schemas = false;
  /// The targets are sequences. Otherwise `tables` may be of either kind.
  bool is_on_sequences = false;
  std::vector<std::string> schemas;
  /// "public" stands for all users, and the empty name for CURRENT_USER.
  std::vector<std::string> users;
};

struct ChangeDefaultPrivileges {
  std::vector<std::string> roles;
  std::vector<std::string> schemas;
  /// Without targets.
  ChangePrivileges change;
};

using Statement =
    std::variant<CreateTable, CreateTableAs, CreateView, DropTable, TruncateTable, CreateIndex,
                 DropIndex, AlterTable, CreateEnum, CreateDomain, AlterType, DropType,
                 CreateSequence, AlterSequence, RenameIndex, CreatePartition, AttachIndex,
                 SetComment, CreateSchema, DropSchema, DefineUser, DropUser, ChangePrivileges,
                 ChangeMembership, ChangeDefaultPrivileges, SetRoleSetting, SetSchemaOwner,
                 RestoreTable, PurgeHistory>;

/// True if `first_token` begins a statement for `parse_statement`.
bool starts_statement(const Token& first_token);

/// `tokens` are those of `sql`. Errors: kSyntaxError; kFeatureNotSupported.
[[nodiscard]] Result<Statement> parse_statement(std::string_view sql,
                                                std::span<const Token> tokens);

/// Such as "CREATE TABLE".
std::string_view get_command_tag(const Statement& statement);

}  // namespace fenceline::ddl
