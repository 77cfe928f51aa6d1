// The actions that change the type of a column, or compute its values.

#include "sql/ddl/expression_locks.h"
#include "sql/ddl/type_uses.h"
#include "sql/dialect/binder/type_rules.h"
#include "sql/dialect/check_constraints.h"
#include "sql/dialect/explicit_casts.h"
#include "sql/dialect/stored_expression.h"
#include "sql/query/sequence_access.h"
#include "sql/query/user_types.h"
#include "transaction/content_validation.h"

namespace fenceline::ddl {
namespace {

bool can_assign(const DataType& source, const DataType& target) {
  return dialect::can_cast(source, target, dialect::CastContext::kAssignment);
}

struct ColumnComputation {
  Task<Status> convert_rows(RowBatch& rows) const {
    CO_ASSIGN_OR_RETURN(ColumnVector values, co_await environment.planner.compute_column(
                                                 expression, target->columns[index].type, source,
                                                 rows, environment.context));
    rows = replace_column(rows, std::move(values));
    co_return co_await check_new_rows(environment.context, table_name, target, rows);
  }

  RowBatch replace_column(const RowBatch& rows, ColumnVector values) const {
    std::vector<ColumnVector> columns;
    for (const auto& column : rows.columns)
      columns.emplace_back(column->physical_type)
          .append_range(*column, rows.offset, rows.row_count);
    columns[index] = std::move(values);
    return make_row_batch(std::move(columns));
  }

  const Environment& environment;
  std::string table_name;
  std::shared_ptr<const TableDefinition> source;
  /// Has no CHECK constraints, so the new values must satisfy only their domain.
  std::shared_ptr<const TableDefinition> target;
  std::size_t index = 0;
  std::string expression;
};

/// Returns the new `initial_value`, which RESTORE gives the rows of a partition that is older than
/// the column.
Task<Result<Value>> convert_initial_value(const ColumnComputation& computation) {
  constexpr std::size_t kMaxSize = 1024;
  const ColumnDefinition& former = computation.source->columns[computation.index];
  if (is_null(former.initial_value)) co_return Null();
  // An expression that reads another column fails, as it may for this value.
  const auto table = std::make_shared<const TableDefinition>(TableDefinition{.columns = {former}});
  const std::vector<Value> row{former.initial_value};
  const RowBatch rows = make_row_batch({&former.type, 1}, {&row, 1});
  const Result<ColumnVector> values = co_await computation.environment.planner.compute_column(
      computation.expression, computation.target->columns[computation.index].type, table, rows,
      computation.environment.context);
  if (!values &&
      std::ranges::contains(std::array{ErrorCode::kOutOfMemory, ErrorCode::kQueryCanceled},
                            values.error().code))
    co_return std::unexpected(values.error());
  co_return values && values->bytes.size() <= kMaxSize ? values->get_value(0) : Value();
}

/// Replaces the column with the ID of `column`, and its value in each row by that of `expression`.
Task<Status> recompute_column(const Environment& environment, TableEditor& editor,
                              ColumnDefinition column, std::string expression) {
  const auto source = std::make_shared<const TableDefinition>(editor.get_definition());
  const auto target = std::make_shared<TableDefinition>(*source);
  const std::size_t index = source->get_column_index(column.id);
  target->columns[index] = column;
  target->checks.clear();
  const ColumnComputation computation{environment, editor.get_name().name, source, target,
                                      index,       std::move(expression)};
  const TableEditor::RowConversion convert_rows =
      std::bind_front(&ColumnComputation::convert_rows, &computation);
  CO_ASSIGN_OR_RETURN(column.initial_value, co_await convert_initial_value(computation));
  co_return co_await editor.rewrite_column(std::move(column), convert_rows);
}

/// Checks what depends on `column`, which already has its new type.
Status check_type_change(const TableDefinition& table, const ColumnDefinition& column) {
  RETURN_IF_ERROR(check_column_type(column));
  if (column.id == table.partition_column)
    return make_error(ErrorCode::kInvalidTableDefinition,
                      "cannot alter column \"{}\" because it is part of the partition key",
                      column.name);
  for (const ColumnDefinition& other : table.columns) {
    if (std::ranges::contains(other.generation_columns, column.id))
      return make_error(ErrorCode::kFeatureNotSupported,
                        "cannot alter type of column \"{}\", which generated column \"{}\" uses",
                        column.name, other.name);
  }
  const auto has_column = [&](const std::vector<ColumnId>& key) {
    return std::ranges::contains(key, column.id);
  };
  if (!has_column(table.primary_key) &&
      std::ranges::none_of(table.indexes, has_column, &IndexDefinition::columns))
    return {};
  return check_key_type(column);
}

/// Returns the `expression` of a column whose type changes. A literal has the former type.
Result<std::string> keep_literal_type(const std::string& expression, const DataType& former_type,
                                      const DataType& new_type) {
  dialect::Arena arena;
  ASSIGN_OR_RETURN(const dialect::Expression syntax, parse_text_of_expression(expression, arena));
  const DataType type = dialect::get_base_type(former_type);
  // A literal of type character would lose its trailing spaces at the next change.
  if (syntax.kind != dialect::ExpressionKind::kString || type == dialect::get_base_type(new_type) ||
      (is_text_type(new_type.id) && is_text_type(type.id) &&
       dialect::converts_through_text(type, new_type))) {
    return expression;
  }
  return fmt::format("{}::{}", expression, format_stored_type(type));
}

/// Gives `column` the default, the generation expression or the identity of `former`, for its own
/// type.
Task<Status> convert_default(Environment& environment, const ColumnDefinition& former,
                             ColumnDefinition& column) {
  if (column.identity != IdentityKind::kNone) {
    CO_ASSIGN_OR_RETURN(const TableName name,
                        parse_relation_name(parse_nextval_call(column.default_expression).value()));
    const AlterSequence statement{
        name, false, {{.kind = SequenceOption::Kind::kType, .type = column.type}}};
    co_return co_await execute(environment, statement);
  }
  if (column.is_generated()) {
    if (!column.generation_columns.empty()) co_return Status();
    CO_ASSIGN_OR_RETURN(column.generation_expression,
                        keep_literal_type(former.generation_expression, former.type, column.type));
    co_return Status();
  }
  column.default_expression = get_domain_default(column);
  if (former.default_expression == get_domain_default(former)) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::string expression,
                      keep_literal_type(former.default_expression, former.type, column.type));
  CO_ASSIGN_OR_RETURN(std::tie(column.default_expression, std::ignore),
                      co_await evaluate_default(environment, expression, column.type));
  mark_own_default(column);
  co_return Status();
}

/// The table has no CHECK constraint on the column. Returns whether such a constraint could now
/// have another result for a row.
Task<Result<bool>> change_column_type(Environment& environment, TableEditor& editor,
                                      const SetColumnType& action) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition* const former, editor.find_column(action.name));
  CO_ASSIGN_OR_RETURN(const ColumnDefinition declared,
                      co_await lock_column_type(environment, action.type));
  const TableDefinition& table = editor.get_definition();
  const std::string& table_name = editor.get_name().name;
  ColumnDefinition column = *former;
  column.type = declared.type;
  column.domain = declared.domain;
  CO_RETURN_IF_ERROR(check_type_change(table, column));
  if (column.is_generated() && !action.expression.empty())
    co_return make_error(ErrorCode::kInvalidTableDefinition,
                         "cannot specify USING for generated column \"{}\"", column.name);

  const std::string text =
      action.expression.empty() ? quote_identifier(column.name) : action.expression;
  CO_ASSIGN_OR_RETURN(
      const ColumnExpression value,
      co_await define_column_expression(environment.context, table_name, table, text));
  if (!can_assign(value.type, column.type)) {
    co_return make_error(ErrorCode::kDatatypeMismatch,
                         "a value of type {} for column \"{}\" cannot be cast automatically to "
                         "type {}; add USING with a cast",
                         value.type, column.name, column.type);
  }
  // PostgreSQL would read the value from before the statement.
  if (std::ranges::any_of(value.stored.columns,
                          [&](ColumnId id) { return environment.retyped_columns.contains(id); }))
    co_return make_error(
        ErrorCode::kFeatureNotSupported,
        "the new value of column \"{}\" reads a column whose type the same statement has changed",
        column.name);
  environment.retyped_columns.insert(column.id);
  CO_RETURN_IF_ERROR(co_await convert_default(environment, *former, column));
  const bool keeps_values = value.is_column && is_stored_alike(former->type, value.type) &&
                            value.stored.columns == std::vector{column.id} &&
                            is_stored_alike(former->type, column.type) &&
                            (column.domain == nullptr || column.domain == former->domain);
  if (!keeps_values) {
    CO_RETURN_IF_ERROR(
        co_await recompute_column(environment, editor, column, format_check(table, value.stored)));
    co_return true;
  }
  // An operator such as << gives another result for a wider integer.
  const bool changes_operators = is_integer_type(column.type.id) && column.type != former->type;
  *former = column;
  co_return changes_operators;
}

}  // namespace

Task<Status> change_column_types(Environment& environment, TableEditor& editor,
                                 std::span<const SetColumnType> actions) {
  const TableDefinition former = editor.get_definition();
  std::vector<CheckDefinition>& checks = editor.edit_definition().checks;
  std::set<ColumnId> changed_columns;
  std::set<ColumnId> unproven_columns;
  for (const SetColumnType& action : actions) {
    CO_RETURN_IF_ERROR(co_await environment.begin_step());
    CO_ASSIGN_OR_RETURN(const ColumnDefinition* const column, editor.find_column(action.name));
    const ColumnId id = column->id;
    changed_columns.insert(id);
    std::erase_if(checks,
                  [&](const auto& check) { return std::ranges::contains(check.columns, id); });
    CO_ASSIGN_OR_RETURN(const bool needs_validation,
                        co_await change_column_type(environment, editor, action));
    if (needs_validation) unproven_columns.insert(id);
  }
  for (CheckDefinition check : former.checks) {
    const auto reads_any = [&](const std::set<ColumnId>& ids) {
      return std::ranges::any_of(check.columns, [&](ColumnId id) { return ids.contains(id); });
    };
    if (!reads_any(changed_columns)) continue;
    CO_ASSIGN_OR_RETURN(check, co_await convert_check(environment.context, editor.get_name().name,
                                                      former, editor.get_definition(), check));
    if (check.is_validated && reads_any(unproven_columns))
      CO_RETURN_IF_ERROR(co_await validate_rows(environment, editor, check));
    checks.insert(std::ranges::upper_bound(checks, check.name, {}, &CheckDefinition::name), check);
  }
  co_return Status();
}

Task<Status> set_generation(Environment& environment, TableEditor& editor,
                            const std::string& column_name, const std::string& expression) {
  CO_ASSIGN_OR_RETURN(const ColumnDefinition* const current, editor.find_column(column_name));
  ColumnDefinition column = *current;
  const TableDefinition& table = editor.get_definition();
  ColumnExpression value;
  for (bool was_locked = false; !was_locked;) {
    CO_ASSIGN_OR_RETURN(value, co_await define_column_expression(
                                   environment.context, editor.get_name().name, table, expression));
    CO_ASSIGN_OR_RETURN(was_locked,
                        co_await lock_named_objects(environment.context, value.stored.expression));
  }
  const auto is_chained = [&](const ColumnDefinition& other) {
    return std::ranges::contains(other.generation_columns, column.id) ||
           ((other.is_generated() || other.id == column.id) &&
            std::ranges::contains(value.stored.columns, other.id));
  };
  if (!value.is_immutable || std::ranges::any_of(table.columns, is_chained)) {
    co_return make_error(ErrorCode::kInvalidObjectDefinition, "cannot generate column \"{}\": {}",
                         column.name,
                         value.is_immutable ? "a generated column cannot use another"
                                            : "the expression is not immutable");
  }
  if (!can_assign(value.type, column.type))
    co_return make_error(ErrorCode::kDatatypeMismatch,
                         "column \"{}\" is of type {} but its expression is of type {}",
                         column.name, column.type, value.type);
  if (dialect::is_unknown(value.type) && value.stored.expression.ends_with('\'')) {
    // A literal is read as the type of the column, with the settings of this session.
    CO_ASSIGN_OR_RETURN(
        std::tie(value.stored.expression, std::ignore),
        co_await evaluate_default(environment, value.stored.expression, column.type));
  }
  column.default_expression.clear();
  column.generation_expression = value.stored.expression;
  column.generation_columns = value.stored.columns;
  co_return co_await recompute_column(environment, editor, column,
                                      format_check(table, value.stored));
}

Task<Status> apply_action(Environment& environment, TableEditor& editor,
                          const DropExpression& action) {
  CO_ASSIGN_OR_RETURN(ColumnDefinition* const column, editor.find_column(action.name));
  if (!column->is_generated()) {
    co_return environment.skip_if(
        action.if_exists, make_error(ErrorCode::kObjectNotInPrerequisiteState,
                                     "column \"{}\" is not a generated column", action.name));
  }
  column->generation_expression.clear();
  column->generation_columns.clear();
  column->default_expression = get_domain_default(*column);
  co_return Status();
}

}  // namespace fenceline::ddl
