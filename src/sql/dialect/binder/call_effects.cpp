#include "sql/dialect/binder/call_effects.h"

#include <algorithm>
#include <ranges>

#include "sql/dialect/functions/function_catalog.h"

namespace fenceline::dialect {
namespace {

bool is_function_with_effect(std::string_view name, EffectKind kind) {
  if (name == "nextval" || name == "setval") return kind != EffectKind::kSessionOrLock;
  return kind != EffectKind::kSequence && name.starts_with("pg_") && is_volatile_function(name);
}

}  // namespace

bool has_effect(Bound expression, EffectKind kind) {
  if (expression == nullptr || !expression->flags.is_volatile) return false;
  bool is_found =
      expression->kind == BoundKind::kCall && is_function_with_effect(expression->name, kind);
  visit_operands(*expression,
                 [&](Bound operand) { is_found = is_found || has_effect(operand, kind); });
  return is_found ||
         (expression->subquery != nullptr && has_output_with_effect(*expression->subquery, kind));
}

bool has_output_with_effect(const BoundQuery& query, EffectKind kind) {
  if (!query.is_volatile) return false;
  if (query.left != nullptr)
    return has_output_with_effect(*query.left, kind) || has_output_with_effect(*query.right, kind);
  const auto is_match = [kind](Bound expression) { return has_effect(expression, kind); };
  return std::ranges::any_of(query.outputs, is_match, &BoundOutput::expression) ||
         std::ranges::any_of(query.rows | std::views::join, is_match);
}

}  // namespace fenceline::dialect
