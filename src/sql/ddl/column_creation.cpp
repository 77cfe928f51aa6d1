#include "sql/ddl/ddl_execution.h"
#include "sql/ddl/sequence_ownership.h"

namespace fenceline::ddl {

Task<Result<std::pair<std::string, Value>>> evaluate_default(const Environment& environment,
                                                             std::string expression,
                                                             DataType type) {
  const StatementPlanner& planner = environment.planner;
  CO_ASSIGN_OR_RETURN(expression,
                      co_await planner.normalize_default(expression, type, environment.context));
  if (expression.empty()) co_return std::pair(std::string(), Value());
  if (is_volatile_expression(expression)) {
    CO_ASSIGN_OR_RETURN(expression,
                        co_await qualify_sequence_names(environment.context, expression));
    co_return std::pair(std::move(expression), Value());
  }
  CO_ASSIGN_OR_RETURN(Value value,
                      co_await planner.evaluate_constant(expression, type, environment.context));
  co_return std::pair(std::move(expression), std::move(value));
}

Task<Result<ColumnDefinition>> make_column(const Environment& environment,
                                           const ColumnSpecification& specification) {
  const bool is_not_null = std::ranges::contains(specification.constraints,
                                                 Constraint::Kind::kNotNull, &Constraint::kind) ||
                           !specification.sequences.empty();
  if (specification.default_expressions.size() + specification.sequences.size() > 1 ||
      (is_not_null && specification.is_explicitly_nullable)) {
    co_return make_error(ErrorCode::kSyntaxError,
                         "conflicting DEFAULT or NULL declarations for column \"{}\"",
                         specification.name);
  }
  ColumnDefinition column{
      .name = specification.name, .type = specification.type, .is_nullable = !is_not_null};
  if (!specification.default_expressions.empty()) {
    CO_ASSIGN_OR_RETURN(
        std::tie(column.default_expression, column.initial_value),
        co_await evaluate_default(environment, specification.default_expressions[0], column.type));
  }
  co_return column;
}

}  // namespace fenceline::ddl
