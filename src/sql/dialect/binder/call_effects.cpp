#include "sql/dialect/binder/call_effects.h"

#include <algorithm>
#include <ranges>

#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {

bool has_effect(Bound expression) {
  if (expression == nullptr || !expression->flags.is_volatile) return false;
  const std::string_view name = expression->name;
  bool is_found =
      expression->kind == BoundKind::kCall && name.starts_with("pg_") && is_volatile_function(name);
  visit_operands(*expression, [&](Bound operand) { is_found = is_found || has_effect(operand); });
  return is_found ||
         (expression->subquery != nullptr && has_output_with_effect(*expression->subquery));
}

bool has_output_with_effect(const BoundQuery& query) {
  if (!query.is_volatile) return false;
  if (query.left != nullptr)
    return has_output_with_effect(*query.left) || has_output_with_effect(*query.right);
  return std::ranges::any_of(query.outputs, has_effect, &BoundOutput::expression) ||
         std::ranges::any_of(query.rows | std::views::join, has_effect);
}

}  // namespace fenceline::dialect
