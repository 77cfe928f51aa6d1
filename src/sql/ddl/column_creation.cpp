#include "sql/ddl/expression_locks.h"
#include "sql/ddl/sequence_ownership.h"
#include "sql/ddl/type_uses.h"
#include "sql/dialect/check_constraints.h"
#include "sql/dialect/name_constants.h"
#include "sql/query/user_types.h"

namespace fenceline::ddl {

Task<Result<std::pair<std::string, Value>>> evaluate_default(Environment& environment,
                                                             std::string expression,
                                                             DataType type) {
  const StatementPlanner& planner = environment.planner;
  StatementContext& context = environment.context;
  std::string stored;
  for (bool was_locked = false; !was_locked;) {
    CO_ASSIGN_OR_RETURN(stored, co_await planner.normalize_default(expression, type, context));
    CO_ASSIGN_OR_RETURN(stored, co_await qualify_sequence_names(context, stored));
    CO_ASSIGN_OR_RETURN(stored, co_await qualify_type_constants(context, stored));
    CO_ASSIGN_OR_RETURN(was_locked, co_await lock_named_objects(context, stored));
  }
  if (stored.empty() || is_volatile_expression(stored))
    co_return std::pair(std::move(stored), Value());
  CO_ASSIGN_OR_RETURN(Value value, co_await planner.evaluate_constant(stored, type, context));
  co_return std::pair(std::move(stored), std::move(value));
}

Task<Result<ColumnDefinition>> make_column(Environment& environment,
                                           const ColumnSpecification& specification) {
  const bool is_not_null = std::ranges::contains(specification.constraints,
                                                 Constraint::Kind::kNotNull, &Constraint::kind) ||
                           !specification.sequences.empty();
  if (specification.default_expressions.size() + specification.sequences.size() +
              specification.generation_expressions.size() >
          1 ||
      (is_not_null && specification.is_explicitly_nullable)) {
    co_return make_error(ErrorCode::kSyntaxError,
                         "conflicting DEFAULT or NULL declarations for column \"{}\"",
                         specification.name);
  }
  ColumnDefinition column{.type = specification.resolved_type.value_or(DataType())};
  if (!specification.resolved_type) {
    CO_ASSIGN_OR_RETURN(column, co_await lock_column_type(environment, specification.type));
  }
  column.name = specification.name;
  column.is_nullable = !is_not_null;
  const std::string expression = specification.default_expressions.empty()
                                     ? get_domain_default(column)
                                     : specification.default_expressions[0];
  if (!expression.empty()) {
    CO_ASSIGN_OR_RETURN(std::tie(column.default_expression, column.initial_value),
                        co_await evaluate_default(environment, expression, column.type));
  }
  if (specification.default_expressions.empty()) {
    column.default_expression = expression;
  } else {
    mark_own_default(column);
  }
  co_return column;
}

Task<Status> check_column_value(const Environment& environment, const ColumnDefinition& column,
                                const Value& value) {
  if (column.domain == nullptr) co_return Status();
  const std::vector<Value> row{value};
  const RowBatch rows = make_row_batch({&column.type, 1}, {&row, 1});
  const auto table = std::make_shared<const TableDefinition>(define_domain_table(*column.domain));
  co_return co_await check_new_rows(environment.context, "", table, rows);
}

}  // namespace fenceline::ddl
