#include <absl/functional/overload.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <ranges>

#include "schema/key_encoding.h"
#include "sql/ddl/ddl_execution.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/ddl/staged_identities.h"
#include "sql/ddl/type_uses.h"
#include "sql/query/authorization.h"
#include "sql/query/lexer.h"
#include "sql/query/privileges.h"
#include "sql/query/user_types.h"

namespace fenceline::ddl {
namespace {

/// Both are of encoded values. Every server holds the bounds of a table in memory.
constexpr std::size_t kMaxBoundSize = 8 << 10;
constexpr std::size_t kMaxTableBoundsSize = 32 << 20;

Status check_bounds_size(std::size_t size) {
  if (size <= kMaxTableBoundsSize) return {};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "the bounds of a table's partitions cannot exceed {} bytes",
                    kMaxTableBoundsSize);
}

Status check_table_bounds(const PartitionMap& partitions) {
  std::size_t size = 0;
  for (const auto& page : partitions.get_pages()) size += page->get_records().size();
  // The records contain the bounds, and are much quicker to measure.
  if (size <= kMaxTableBoundsSize) return {};
  size = 0;
  for (const auto& page : partitions.get_pages()) {
    for (const PartitionView& view : page->list_views())
      size += view.lower_bound.size() + view.upper_bound.size() + view.list_values.size();
  }
  return check_bounds_size(size);
}

/// Returns `status`, but turns an error with `code` into a notice if `is_skipped` is set.
Status skip_error(Environment& environment, Status status, ErrorCode code, bool is_skipped) {
  if (status) return {};
  const bool has_code = status.error().code == code;
  return environment.skip_if(is_skipped && has_code, std::unexpected(std::move(status).error()));
}

Task<Result<EncodedKey>> evaluate_bound(const Environment& environment,
                                        const TableDefinition& table,
                                        const std::string& expression) {
  const ColumnDefinition& column = table.get_column(table.partition_column);
  CO_ASSIGN_OR_RETURN(const Value value, co_await environment.planner.evaluate_constant(
                                             expression, column.type, environment.context));
  CO_RETURN_IF_ERROR(co_await check_column_value(environment, column, value));
  if (!is_null(value)) {
    EncodedKey key = encode_key_value(value);
    if (key.size() <= kMaxBoundSize) co_return key;
    co_return make_error(ErrorCode::kProgramLimitExceeded,
                         "a value in a partition bound has {} bytes, but at most {} are allowed",
                         key.size(), kMaxBoundSize);
  }
  if (table.partition_method == PartitionMethod::kList) {
    co_return make_error(ErrorCode::kFeatureNotSupported, "a partition for NULL is not supported");
  }
  co_return make_error(ErrorCode::kInvalidObjectDefinition, "cannot specify NULL in range bound");
}

Task<Status> set_range_bounds(const Environment& environment, const TableDefinition& table,
                              const std::vector<std::string>& bounds, Partition& partition) {
  if (absl::EqualsIgnoreCase(bounds[0], "maxvalue") ||
      absl::EqualsIgnoreCase(bounds[1], "minvalue")) {
    partition.bounds.upper = partition.bounds.lower;
    co_return Status();
  }
  if (!absl::EqualsIgnoreCase(bounds[0], "minvalue")) {
    CO_ASSIGN_OR_RETURN(partition.bounds.lower,
                        co_await evaluate_bound(environment, table, bounds[0]));
  }
  if (!absl::EqualsIgnoreCase(bounds[1], "maxvalue")) {
    CO_ASSIGN_OR_RETURN(partition.bounds.upper,
                        co_await evaluate_bound(environment, table, bounds[1]));
  }
  co_return Status();
}

Task<Status> set_list_bounds(const Environment& environment, const TableDefinition& table,
                             const std::vector<std::string>& expressions, Partition& partition) {
  std::set<EncodedKey> values;
  std::size_t total_size = 0;
  for (const std::string& expression : expressions) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    CO_ASSIGN_OR_RETURN(EncodedKey value, co_await evaluate_bound(environment, table, expression));
    CO_RETURN_IF_ERROR(check_bounds_size(total_size += value.size()));
    values.insert(std::move(value));
  }
  partition.list_values.assign(values.begin(), values.end());
  partition.bounds = {*values.begin(), get_prefix_successor(*values.rbegin())};
  co_return Status();
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const AddPartition& action) {
  const TableDefinition& table = editor.get_definition();
  if (table.partition_method == PartitionMethod::kNone) {
    co_return make_error(ErrorCode::kInvalidObjectDefinition, "table \"{}\" is not partitioned",
                         editor.get_name().name);
  }
  const bool is_range = table.partition_method == PartitionMethod::kRange;
  const bool is_default = action.method == PartitionMethod::kNone;
  if (!is_default && table.partition_method != action.method) {
    co_return make_error(ErrorCode::kInvalidTableDefinition,
                         "invalid bound specification for a {} partition",
                         is_range ? "range" : "list");
  }
  Partition partition{.name = action.name};
  const auto set_bounds = is_range ? set_range_bounds : set_list_bounds;
  if (is_default) {
    partition.bounds = {EncodedKey(kDefaultPartitionBound), EncodedKey(kDefaultPartitionBound)};
  } else {
    CO_RETURN_IF_ERROR(co_await set_bounds(environment, table, action.bounds, partition));
  }
  CO_RETURN_IF_ERROR(skip_error(environment, editor.add_partition(partition),
                                ErrorCode::kDuplicateTable, action.if_not_exists));
  CO_RETURN_IF_ERROR(check_table_bounds(editor.get_partitions()));
  co_return co_await editor.check_default_rows();
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const DropPartition& action) {
  const Result<std::size_t> index = editor.find_partition(action.name);
  if (!index) co_return environment.skip_if(action.if_exists, std::unexpected(index.error()));
  editor.drop_partition(*index);
  co_return Status();
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const TruncatePartition& action) {
  CO_ASSIGN_OR_RETURN(const std::size_t index, editor.find_partition(action.name));
  editor.truncate_partition(index);
  environment.get_transaction().get_recorder().record_command(editor.get_id(), "TRUNCATE PARTITION",
                                                              action.name);
  co_return Status();
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const ExchangePartition& action) {
  CO_ASSIGN_OR_RETURN(const std::size_t index, editor.find_partition(action.name));
  CO_ASSIGN_OR_RETURN(const auto other_table,
                      co_await environment.lock_owned_table(action.other_table));
  TableEditor other_editor = environment.make_editor(*other_table);
  CO_RETURN_IF_ERROR(co_await check_unused_identities(environment, other_editor));
  CO_RETURN_IF_ERROR(co_await editor.exchange_partition(index, other_editor));
  other_editor.finish();
  co_return Status();
}

/// The constraints of the column are steps of their own.
Task<Status> apply_action(Environment& environment, TableEditor& editor, const AddColumn& action) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition column, co_await make_column(environment, action.column));
  const bool is_new = !editor.get_definition().find_column_index(column.name);
  const bool has_sequence = !action.column.sequences.empty();
  const bool is_volatile = has_sequence || is_volatile_expression(column.default_expression);
  const bool has_initial_value = !is_null(column.initial_value);
  if (is_new && is_volatile && editor.has_rows()) {
    co_return make_error(
        ErrorCode::kFeatureNotSupported,
        "adding column \"{}\" with a volatile DEFAULT to a table with rows is not supported",
        column.name);
  }
  const bool is_generated = !action.column.generation_expressions.empty();
  // Its NOT NULL constraint follows its values.
  column.is_nullable |= is_generated;
  if (is_new && !is_generated && editor.has_rows())
    CO_RETURN_IF_ERROR(co_await check_column_value(environment, column, column.initial_value));
  CO_RETURN_IF_ERROR(skip_error(environment, editor.add_column(std::move(column)),
                                ErrorCode::kDuplicateColumn, action.if_not_exists));
  if (!is_new) co_return Status();
  CO_ASSIGN_OR_RETURN(ColumnDefinition* const added, editor.find_column(action.column.name));
  // The rows of former versions have no value for a volatile or long default.
  if (is_volatile || (has_initial_value && is_null(added->initial_value)))
    added->rewrite_id = kWithoutInitialValue;
  if (is_generated)
    CO_RETURN_IF_ERROR(co_await set_generation(environment, editor, action.column.name,
                                               action.column.generation_expressions[0]));
  if (has_sequence) {
    const AddIdentity sequence{action.column.name, action.column.sequences[0]};
    CO_RETURN_IF_ERROR(co_await ddl::apply_action(environment, editor, sequence));
  }
  co_return Status();
}

Task<Status> apply_action(Environment&, TableEditor& editor, const RenameColumn& action) {
  co_return editor.rename_column(action.name, action.new_name);
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const SetColumnDefault& action) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition* const column, editor.find_column(action.name));
  CO_RETURN_IF_ERROR(check_no_identity(*column));
  if (column->is_generated())
    co_return make_error(ErrorCode::kSyntaxError, "column \"{}\" is a generated column",
                         action.name);
  column->default_expression = get_domain_default(*column);
  column->default_partitions.clear();
  if (action.expression.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(std::tie(column->default_expression, std::ignore),
                      co_await evaluate_default(environment, action.expression, column->type));
  mark_own_default(*column);
  co_return Status();
}

/// PostgreSQL applies the actions of one statement in these passes. kFixed is for those that it
/// lacks or cannot combine with others.
enum class Pass : std::uint8_t {
  kDrop,
  kSetType,
  /// The drop of a column that USING reads.
  kDropAfterSetType,
  kAddColumn,
  kAddConstraint,
  kAddForeignKey,
  kSet,
  kFixed
};

template <typename... Actions>
bool holds_any(const AlterAction& action) {
  return (std::holds_alternative<Actions>(action) || ...);
}

struct Step {
  AlterAction action;
  /// The action of the statement that it stems from.
  const AlterAction* origin = nullptr;
  Pass pass = Pass::kFixed;
};

Pass get_pass(const AlterAction* action) {
  if (const auto* column_default = std::get_if<SetColumnDefault>(action))
    return column_default->expression.empty() ? Pass::kDrop : Pass::kSet;
  if (holds_any<DropColumn, DropNotNull, DropIdentity, DropExpression, DropConstraint>(*action))
    return Pass::kDrop;
  if (holds_any<SetColumnType>(*action)) return Pass::kSetType;
  if (holds_any<AddColumn>(*action)) return Pass::kAddColumn;
  if (const auto* constraint = std::get_if<Constraint>(action))
    return constraint->kind == Constraint::Kind::kForeignKey ? Pass::kAddForeignKey
                                                             : Pass::kAddConstraint;
  return holds_any<SetOwner, AddIdentity, AlterIdentity, AlterConstraint, ValidateConstraint>(
             *action)
             ? Pass::kSet
             : Pass::kFixed;
}

/// Returns the identifiers in the USING clauses of `actions`, except the columns that they change.
std::set<std::string> list_using_names(std::span<const AlterAction> actions) {
  std::set<std::string> names;
  std::vector<std::string> changed_names;
  for (const AlterAction& action : actions) {
    const auto* change = std::get_if<SetColumnType>(&action);
    if (change == nullptr) continue;
    changed_names.push_back(change->name);
    for (const Token& token : read_tokens(change->expression).value_or(std::vector<Token>())) {
      if (token.kind == TokenKind::kWord || token.kind == TokenKind::kQuotedIdentifier)
        names.insert(decode_identifier(token));
    }
  }
  for (const std::string& name : changed_names) names.erase(name);
  return names;
}

/// Returns `actions`, and the constraints of their new columns, in the order of their passes. None
/// moves across one of kFixed, such as an exchange, which depends on the columns.
std::vector<Step> sort_actions(std::span<const AlterAction> actions, const TableDefinition& table) {
  std::vector<Step> steps;
  for (const AlterAction& action : actions) {
    steps.push_back({action, &action});
    if (const auto* addition = std::get_if<AddColumn>(&action)) {
      for (const Constraint& constraint : addition->column.constraints)
        steps.push_back({constraint, &action});
    }
  }
  std::set<std::string> using_names = list_using_names(actions);
  // A generated column cannot outlast its inputs.
  for (const ColumnDefinition& column : table.columns) {
    if (!using_names.contains(column.name)) continue;
    for (const ColumnId input : column.generation_columns)
      using_names.insert(table.columns[table.get_column_index(input)].name);
  }
  for (Step& step : steps) {
    const auto* drop = std::get_if<DropColumn>(&step.action);
    step.pass =
        drop && using_names.contains(drop->name) ? Pass::kDropAfterSetType : get_pass(&step.action);
  }
  const auto can_reorder = [](const Step& left, const Step& right) {
    return left.pass != Pass::kFixed && right.pass != Pass::kFixed;
  };
  for (const auto group : steps | std::views::chunk_by(can_reorder))
    std::ranges::stable_sort(group, {}, &Step::pass);
  return steps;
}

std::unexpected<Error> make_only_error(const AlterAction& action, const TableEditor& editor) {
  // PostgreSQL accepts the first two drops, and its partitions keep the constraint.
  return make_error(
      holds_any<DropNotNull, DropConstraint, DropExpression>(action)
          ? ErrorCode::kFeatureNotSupported
          : ErrorCode::kInvalidTableDefinition,
      "cannot change a column or a constraint of table \"{}\" without its partitions; omit ONLY",
      editor.get_name().name);
}

/// ALTER TABLE ONLY does not drop a default that only partitions have.
void keep_partition_default(const AlterAction& action, TableEditor& editor,
                            const TableDefinition& partition) {
  const auto* change = std::get_if<SetColumnDefault>(&action);
  if (change == nullptr || !change->expression.empty()) return;
  const std::size_t index = partition.find_column_index(change->name).value();
  if (!partition.columns[index].default_partitions.empty())
    editor.edit_definition().columns[index] = partition.columns[index];
}

/// Checks that `action` of ALTER TABLE ONLY has left the table with the columns of its partitions.
/// A default of the table applies to all partitions, so it must not replace another one of theirs.
Status check_partition_columns(const AlterAction& action, const TableEditor& editor,
                               const TableDefinition& partition) {
  const auto is_same = [](const ColumnDefinition& left, const ColumnDefinition& right) {
    return left.name == right.name && left.type == right.type &&
           left.is_nullable == right.is_nullable;
  };
  const TableDefinition& table = editor.get_definition();
  if (const auto* change = std::get_if<SetColumnDefault>(&action);
      change && !change->expression.empty()) {
    const std::size_t index = table.find_column_index(change->name).value();
    const ColumnDefinition& former = partition.columns[index];
    if (!former.default_partitions.empty() &&
        former.default_expression != table.columns[index].default_expression)
      return make_partition_default_error(former.name);
  }
  if (std::ranges::equal(table.columns, partition.columns, is_same) &&
      (table.checks == partition.checks || holds_any<AttachPartition>(action)))
    return {};
  return make_only_error(action, editor);
}

/// Returns the generated columns that the CASCADE of `action` drops.
std::vector<ColumnDefinition> list_cascaded_columns(TableEditor& editor, const DropColumn& action) {
  const auto column = editor.find_column(action.name);
  if (!column || !action.is_cascading) return {};
  std::vector<ColumnDefinition> columns;
  for (const ColumnDefinition& other : editor.get_definition().columns) {
    if (std::ranges::contains(other.generation_columns, (*column)->id)) columns.push_back(other);
  }
  return columns;
}

/// If `later_steps` begin with drops that wait for a type change, removes all that they drop except
/// for the columns in `using_names`. That change must not validate or convert any of it.
Status prepare_postponed_drops(TableEditor& editor, std::span<const Step> later_steps,
                               const std::set<std::string>& using_names) {
  for (const Step& step : later_steps) {
    if (step.pass != Pass::kDropAfterSetType) break;
    const auto& drop = std::get<DropColumn>(step.action);
    for (const ColumnDefinition& generated : list_cascaded_columns(editor, drop)) {
      editor.drop_column_constraints(generated.id);
      if (!using_names.contains(generated.name))
        RETURN_IF_ERROR(editor.drop_column(generated.name));
    }
    if (const auto column = editor.find_column(drop.name))
      editor.drop_column_constraints((*column)->id);
  }
  return {};
}

/// `steps` has one element, unless all change types.
Task<Status> apply_steps(Environment& environment, TableEditor& editor, std::span<const Step> steps,
                         bool has_only_keyword) {
  const AlterAction& action = steps[0].action;
  std::optional<TableDefinition> partition;
  if (has_only_keyword && editor.get_definition().partition_method != PartitionMethod::kNone) {
    if (editor.get_partitions().size() > 0) partition = editor.get_definition();
    if (holds_any<AddIdentity, AlterIdentity, DropIdentity>(action) ||
        (partition && holds_any<SetColumnType, DropExpression, AlterConstraint>(action)))
      co_return make_only_error(action, editor);
  }
  std::vector<SetColumnType> type_changes;
  const auto start_action =
      absl::Overload{[&](const SetColumnType&) {
                       for (const Step& step : steps)
                         type_changes.push_back(std::get<SetColumnType>(step.action));
                       return change_column_types(environment, editor, type_changes);
                     },
                     [&](const auto& other) { return apply_action(environment, editor, other); }};
  CO_RETURN_IF_ERROR(co_await std::visit(start_action, action));
  if (!partition) co_return Status();
  keep_partition_default(action, editor, *partition);
  co_return check_partition_columns(action, editor, *partition);
}

}  // namespace

Task<Status> apply_action(Environment& environment, TableEditor& editor, const DropColumn& action) {
  for (const ColumnDefinition& generated : list_cascaded_columns(editor, action))
    CO_RETURN_IF_ERROR(editor.drop_column(generated.name));
  CO_RETURN_IF_ERROR(skip_error(environment, editor.drop_column(action.name),
                                ErrorCode::kUndefinedColumn, action.if_exists));
  co_return co_await drop_unused_sequences(environment, editor, action.is_cascading);
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const RenameTable& action) {
  const QualifiedName old_name = editor.get_name();
  const StatementContext& context = environment.context;
  const bool was_superuser = context.authorization->is_superuser;
  CO_RETURN_IF_ERROR(check_creator(*context.authorization, old_name.schema));
  CO_RETURN_IF_ERROR(co_await list_partition_tables(environment, editor));
  CO_RETURN_IF_ERROR(co_await editor.rename_table(action.new_name));
  // CREATE may have been revoked during the waits. `execute_statement` reports a loss of SUPERUSER.
  CO_RETURN_IF_ERROR(co_await renew_context(environment.context));
  if (!was_superuser) CO_RETURN_IF_ERROR(check_creator(*context.authorization, old_name.schema));
  if (!editor.get_definition().sequence) co_return Status();
  co_return co_await rename_sequence_in_defaults(environment, old_name, editor.get_name());
}

Task<Status> apply_action(Environment& environment, TableEditor& editor, const SetOwner& action) {
  CO_ASSIGN_OR_RETURN(const UserId owner, co_await lock_referenced_user(environment, action.user));
  const SessionAuthorization& user = *environment.context.authorization;
  if (!user.is_superuser && owner != editor.get_definition().owner &&
      !(can_set_role(user, owner) &&
        can_create_in(assume_role(user, owner), editor.get_name().schema))) {
    co_return make_error(
        ErrorCode::kInsufficientPrivilege,
        "must be able to SET ROLE to the new owner, who needs CREATE on the schema");
  }
  co_return co_await set_owner_with_sequences(environment, editor, owner);
}

Task<Status> add_partition(Environment& environment, TableEditor& editor,
                           const AddPartition& action) {
  return apply_action(environment, editor, action);
}

Task<Status> execute(Environment& environment, const AlterTable& statement) {
  CO_ASSIGN_OR_RETURN(const auto parent,
                      co_await lock_parent_table(environment.context, statement.name, kOwnership));
  if (parent) {
    co_return co_await alter_partition_table(environment, *parent, statement);
  }
  const bool applies_to_sequence =
      std::ranges::all_of(statement.actions, [](const AlterAction& action) {
        return std::holds_alternative<RenameTable>(action) ||
               std::holds_alternative<SetOwner>(action);
      });
  RelationKinds kinds =
      applies_to_sequence ? RelationKinds::kTableViewOrSequence : RelationKinds::kTable;
  if (std::ranges::all_of(statement.actions, holds_any<RenameColumn>))
    kinds = RelationKinds::kTableOrView;
  if (statement.is_sequence) kinds = RelationKinds::kSequence;
  if (statement.is_view) kinds = RelationKinds::kView;
  CO_ASSIGN_OR_RETURN(const auto table, co_await environment.lock_owned_relation(
                                            statement.name, kinds, statement.if_exists));
  if (!table) co_return Status();
  TableEditor editor = environment.make_editor(*table);
  const std::vector<Step> steps = sort_actions(statement.actions, editor.get_definition());
  const auto are_type_changes = [](const Step& left, const Step& right) {
    return holds_any<SetColumnType>(left.action) && holds_any<SetColumnType>(right.action);
  };
  std::set<const AlterAction*> skipped_additions;
  for (const auto group : steps | std::views::chunk_by(are_type_changes)) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    const Step& step = group.front();
    if (skipped_additions.contains(step.origin)) continue;
    if (step.pass == Pass::kSetType)
      CO_RETURN_IF_ERROR(prepare_postponed_drops(editor, std::span(group.end(), steps.end()),
                                                 list_using_names(statement.actions)));
    if (const auto* addition = std::get_if<AddColumn>(&step.action);
        addition && editor.get_definition().find_column_index(addition->column.name)) {
      skipped_additions.insert(step.origin);
    }
    CO_RETURN_IF_ERROR(
        co_await apply_steps(environment, editor, group, statement.has_only_keyword));
  }
  editor.finish();
  co_return Status();
}

}  // namespace fenceline::ddl
