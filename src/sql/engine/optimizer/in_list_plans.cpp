#include "sql/engine/optimizer/in_list_plans.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/execution/expression_executor_state.hpp>
#include <duckdb/function/create_sort_key.hpp>
#include <duckdb/main/config.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <span>

namespace fenceline::dialect {
namespace {

using duckdb::ExpressionType;
using ExpressionPointer = duckdb::unique_ptr<duckdb::Expression>;

/// Below this length, comparing the operand with each item is faster than hashing it.
constexpr std::size_t kMinHashedItemCount = 12;

/// Two values of one type are equal exactly if their sort keys are.
duckdb::Vector make_sort_keys(duckdb::Vector& values, duckdb::idx_t count) {
  duckdb::Vector keys(duckdb::LogicalType::BLOB, count);
  duckdb::CreateSortKeyHelpers::CreateSortKey(
      values, count, {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST}, keys);
  keys.Flatten(count);
  return keys;
}

std::string_view get_sort_key(duckdb::Vector& keys, duckdb::idx_t row) {
  const duckdb::string_t& key = duckdb::FlatVector::GetData<duckdb::string_t>(keys)[row];
  return {key.GetData(), key.GetSize()};
}

struct ItemSet final : duckdb::FunctionData {
  duckdb::unique_ptr<FunctionData> Copy() const override {
    return duckdb::make_uniq<ItemSet>(*this);
  }
  bool Equals(const FunctionData& other) const override {
    return keys == other.Cast<ItemSet>().keys && has_null == other.Cast<ItemSet>().has_null;
  }

  absl::flat_hash_set<std::string> keys;
  bool has_null = false;
};

void test_membership(duckdb::DataChunk& input, duckdb::ExpressionState& state,
                     duckdb::Vector& output) {
  const auto& items = state.expr.Cast<duckdb::BoundFunctionExpression>().bind_info->Cast<ItemSet>();
  const bool is_constant = input.AllConstant();
  const duckdb::idx_t row_count = is_constant ? 1 : input.size();
  duckdb::Vector keys = make_sort_keys(input.data[0], row_count);
  duckdb::UnifiedVectorFormat operands;
  input.data[0].ToUnifiedFormat(row_count, operands);
  for (duckdb::idx_t row = 0; row < row_count; ++row) {
    const bool is_found = items.keys.contains(get_sort_key(keys, row));
    duckdb::FlatVector::GetData<bool>(output)[row] = is_found;
    if (!operands.validity.RowIsValid(operands.sel->get_index(row)) ||
        (!is_found && items.has_null))
      duckdb::FlatVector::SetNull(output, row, true);
  }
  if (is_constant) output.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

/// It is in the catalog and can be serialized, so that a partial plan may call it.
duckdb::ScalarFunction make_membership_function(const duckdb::LogicalType& type) {
  duckdb::ScalarFunction function("is_in_set", {type}, duckdb::LogicalType::BOOLEAN,
                                  test_membership);
  function.serialize = [](duckdb::Serializer& serializer,
                          const duckdb::optional_ptr<duckdb::FunctionData> data,
                          const duckdb::ScalarFunction&) {
    const auto& items = data->Cast<ItemSet>();
    duckdb::vector<std::string> keys(items.keys.begin(), items.keys.end());
    std::ranges::sort(keys);
    serializer.WriteProperty(100, "keys", keys);
    serializer.WriteProperty(101, "has_null", items.has_null);
  };
  function.deserialize = [](duckdb::Deserializer& deserializer,
                            duckdb::ScalarFunction&) -> duckdb::unique_ptr<duckdb::FunctionData> {
    auto items = duckdb::make_uniq<ItemSet>();
    const auto keys = deserializer.ReadProperty<duckdb::vector<std::string>>(100, "keys");
    items->keys.insert(keys.begin(), keys.end());
    items->has_null = deserializer.ReadProperty<bool>(101, "has_null");
    return items;
  };
  return function;
}

ExpressionPointer make_membership_test(ExpressionPointer operand,
                                       std::span<const ExpressionPointer> constants) {
  auto items = duckdb::make_uniq<ItemSet>();
  duckdb::Vector values(operand->return_type, constants.size());
  for (std::size_t index = 0; index < constants.size(); ++index) {
    const duckdb::Value& value = constants[index]->Cast<duckdb::BoundConstantExpression>().value;
    values.SetValue(index, value);
    items->has_null |= value.IsNull();
  }
  duckdb::Vector keys = make_sort_keys(values, constants.size());
  for (std::size_t index = 0; index < constants.size(); ++index)
    items->keys.emplace(get_sort_key(keys, index));
  duckdb::ScalarFunction function = make_membership_function(operand->return_type);
  duckdb::vector<ExpressionPointer> arguments;
  arguments.push_back(std::move(operand));
  return duckdb::make_uniq<duckdb::BoundFunctionExpression>(
      duckdb::LogicalType::BOOLEAN, std::move(function), std::move(arguments), std::move(items));
}

/// The analyzer writes NOT IN as the negation of IN.
class LongListHasher final : public duckdb::LogicalOperatorVisitor {
 protected:
  ExpressionPointer VisitReplace(duckdb::BoundOperatorExpression& test,
                                 ExpressionPointer* /*owner*/) override {
    if (test.GetExpressionType() != ExpressionType::COMPARE_IN) return nullptr;
    const auto items = std::span(test.children.data(), test.children.size()).subspan(1);
    const auto is_constant = [](const ExpressionPointer& item) {
      return item->GetExpressionType() == ExpressionType::VALUE_CONSTANT;
    };
    if (items.size() < kMinHashedItemCount || !std::ranges::all_of(items, is_constant))
      return nullptr;
    VisitExpression(test.children.data());
    return make_membership_test(std::move(test.children[0]), items);
  }
};

/// Turns `a IN (b)` into `a = b`, which can be the condition of a hash join.
class SingleItemRewriter final : public duckdb::LogicalOperatorVisitor {
 protected:
  ExpressionPointer VisitReplace(duckdb::BoundOperatorExpression& test,
                                 ExpressionPointer* /*owner*/) override {
    if (test.GetExpressionType() != ExpressionType::COMPARE_IN || test.children.size() != 2)
      return nullptr;
    VisitExpressionChildren(test);
    return duckdb::make_uniq<duckdb::BoundComparisonExpression>(
        ExpressionType::COMPARE_EQUAL, std::move(test.children[0]), std::move(test.children[1]));
  }
};

}  // namespace

void register_in_list_planning(duckdb::DatabaseInstance& database) {
  duckdb::ExtensionLoader(database, "fenceline")
      .RegisterFunction(make_membership_function(duckdb::LogicalType::ANY));
  duckdb::DBConfig& config = duckdb::DBConfig::GetConfig(database);
  config.options.disabled_optimizers.insert(duckdb::OptimizerType::IN_CLAUSE);
  auto& extension = config.optimizer_extensions.emplace_back();
  extension.pre_optimize_function = [](auto&, auto& plan) {
    SingleItemRewriter().VisitOperator(*plan);
  };
  extension.optimize_function = [](auto&, auto& plan) { LongListHasher().VisitOperator(*plan); };
}

}  // namespace fenceline::dialect
