#include "sql/dialect/binder/binder.h"

#include <algorithm>
#include <bit>

namespace fenceline::dialect {
namespace {

ExpressionFlags combine_flags(ExpressionFlags left, ExpressionFlags right) {
  return std::bit_cast<ExpressionFlags>(static_cast<std::uint8_t>(
      std::bit_cast<std::uint8_t>(left) | std::bit_cast<std::uint8_t>(right)));
}

}  // namespace

void Binder::add_cost(std::size_t cost) {
  statement.cost += cost;
  if (statement.cost > context.max_cost) {
    throw_error(ErrorCode::kStatementTooComplex, "statement expands to more than {} nodes",
                context.max_cost);
  }
  check_statement_limits();
}

Bound Binder::create_node(const BoundExpression& node) {
  add_cost(1);
  BoundExpression* result = arena.create_object(node);
  result->name = arena.copy_text(node.name);
  result->arguments = arena.copy_range(node.arguments);
  std::size_t node_count = node.node_count;
  visit_operands(node, [&](Bound operand) {
    result->flags = combine_flags(result->flags, operand->flags);
    node_count += operand->node_count;
  });
  if (node_count > context.max_cost) add_cost(node_count);
  result->node_count = static_cast<std::uint32_t>(node_count);
  return result;
}

Bound Binder::create_constant(const DataType& type, Value value, std::uint32_t position) {
  constexpr std::size_t kBytesPerCostUnit = 32;
  const auto* bytes = std::get_if<std::string>(&value);
  add_cost(1 + (bytes != nullptr ? bytes->size() / kBytesPerCostUnit : 0));
  return arena.create_object(BoundExpression{
      .type = type, .position = position, .value = arena.create_object(std::move(value))});
}

Bound Binder::create_column(SourceId source, std::size_t index, const DataType& type,
                            std::int32_t type_modifier) {
  return arena.create_object(BoundExpression{.kind = BoundKind::kColumn,
                                             .flags = {.is_variable = true},
                                             .type = type,
                                             .type_modifier = type_modifier,
                                             .source = source,
                                             .index = static_cast<std::uint32_t>(index)});
}

Bound Binder::evaluate_once(Bound value, absl::FunctionRef<Bound(Bound)> build) {
  if (!value->flags.is_volatile) return build(value);
  const SourceId source = create_source();
  const std::array arguments{value,
                             build(create_column(source, 0, value->type, value->type_modifier))};
  return create_node({.kind = BoundKind::kLet,
                      .type = arguments[1]->type,
                      .type_modifier = arguments[1]->type_modifier,
                      .source = source,
                      .arguments = arguments});
}

TypeList get_types(std::span<const Bound> values) {
  TypeList types;
  for (const Bound value : values) types.push_back(value->type);
  return types;
}

}  // namespace fenceline::dialect
