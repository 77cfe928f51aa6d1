#include "sql/dialect/binder/user_type_binding.h"

#include "sql/dialect/binder/binding.h"
#include "sql/dialect/check_constraints.h"
#include "sql/dialect/parser/grammar.h"
#include "sql/query/user_types.h"

namespace fenceline::dialect {

ColumnDefinition resolve_cast_type(Binder& binder, const TypeSyntax& syntax) {
  if (!binder.context.resolve_user_type || !names_user_type(syntax))
    return {.type = get_or_throw(resolve_type(syntax))};
  TableName name{syntax.schema, syntax.name};
  if (!binder.open_views.empty()) name.as_of = binder.open_views.back()->table->name.as_of;
  const TypeReference& reference = binder.statement.user_types.emplace_back(
      get_or_throw(binder.context.resolve_user_type(std::move(name))), syntax.name_offset,
      binder.open_views.empty() ? syntax.name_size : 0);
  return get_or_throw(apply_user_type(syntax, *reference.relation.definition->user_type));
}

Bound check_domain_value(Binder& binder, Bound value, const UserType& domain) {
  const TableDefinition table = define_domain_table(domain);
  const std::vector<RowCheck> checks = list_row_checks("", table);
  if (checks.empty()) return value;
  BoundStatement& statement = binder.statement;
  const std::size_t literal_count = statement.datetime_literals.size();
  const std::size_t type_count = statement.user_types.size();
  RecordedNames* const names = std::exchange(binder.names, nullptr);
  const std::size_t outer_depth = binder.nesting_depth;
  const Bound result = binder.evaluate_once(value, [&](Bound operand) {
    ScopeColumn column{table.columns[0].name, operand};
    ScopeTable row{.columns = {&column, 1}};
    Scope scope{.binder = binder, .tables = {&row}};
    BoundList branches;
    for (const RowCheck& check : checks) {
      binder.add_cost(check.condition.size());
      std::size_t depth = 0;
      const Expression syntax = parse_stored_expression(
          binder.scratch.copy_text(check.format_test()), binder.scratch, &depth);
      // A constraint can cast to a domain, also to its own after a rename.
      check_nesting_depth(binder.nesting_depth = outer_depth + depth + 1);
      const Bound is_violated = call_function(
          binder, ".check_domain",
          {bind_condition(syntax, scope, Clause::kWhere, "CHECK"),
           binder.create_constant(kIntegerType, std::int64_t{std::to_underlying(check.error.code)}),
           binder.create_constant(kTextType, check.error.message),
           binder.create_constant(kTextType, encode_error_subject(check.error))});
      branches.insert(branches.end(), {is_violated, binder.create_constant(operand->type, Null())});
    }
    branches.push_back(operand);
    return make_case(binder, std::move(branches));
  });
  binder.nesting_depth = outer_depth;
  // The positions of those of the constraints are not in the statement.
  statement.datetime_literals.resize(literal_count);
  for (TypeReference& type : std::span(statement.user_types).subspan(type_count))
    type.name_size = 0;
  binder.names = names;
  return result;
}

}  // namespace fenceline::dialect
