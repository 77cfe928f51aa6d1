#include "sql/engine/optimizer/chunk_operators.h"

#include <duckdb/execution/operator/helper/physical_streaming_limit.hpp>
#include <duckdb/execution/physical_operator.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>

namespace fenceline::dialect {
namespace {

struct ChunkPosition final : duckdb::OperatorState {
  duckdb::idx_t next_row = 0;
};

class PhysicalSingleRows final : public duckdb::PhysicalOperator {
 public:
  PhysicalSingleRows(duckdb::PhysicalPlan& plan, duckdb::PhysicalOperator& input)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, input.GetTypes(),
                         input.estimated_cardinality) {
    children.push_back(input);
  }

  std::string GetName() const override { return "FENCELINE_SINGLE_ROWS"; }

  duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(
      duckdb::ExecutionContext&) const override {
    return duckdb::make_uniq<ChunkPosition>();
  }

  duckdb::OperatorResultType Execute(duckdb::ExecutionContext&, duckdb::DataChunk& input,
                                     duckdb::DataChunk& output, duckdb::GlobalOperatorState&,
                                     duckdb::OperatorState& state) const override {
    duckdb::idx_t& next_row = state.Cast<ChunkPosition>().next_row;
    if (next_row < input.size()) output.Slice(input, duckdb::SelectionVector(next_row++, 1), 1);
    if (next_row < input.size()) return duckdb::OperatorResultType::HAVE_MORE_OUTPUT;
    next_row = 0;
    return duckdb::OperatorResultType::NEED_MORE_INPUT;
  }
};

class LogicalChunkControl final : public duckdb::LogicalExtensionOperator {
 public:
  LogicalChunkControl(duckdb::unique_ptr<duckdb::LogicalOperator> input, bool splits_chunks)
      : splits_chunks_(splits_chunks) {
    if (input->has_estimated_cardinality) SetEstimatedCardinality(input->estimated_cardinality);
    AddChild(std::move(input));
  }

  std::string GetName() const override { return "FENCELINE_CHUNK_CONTROL"; }
  duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override {
    return children[0]->GetColumnBindings();
  }
  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext&,
                                       duckdb::PhysicalPlanGenerator& planner) override {
    duckdb::PhysicalOperator& input = planner.CreatePlan(*children[0]);
    if (splits_chunks_) return planner.Make<PhysicalSingleRows>(input);
    // No operator buffers chunks after a streaming limit; see 03-rows-after-limit.patch.
    duckdb::PhysicalOperator& limit = planner.Make<duckdb::PhysicalStreamingLimit>(
        input.GetTypes(), duckdb::BoundLimitNode(), duckdb::BoundLimitNode(),
        input.estimated_cardinality, true);
    limit.children.push_back(input);
    return limit;
  }

 protected:
  void ResolveTypes() override { types = children[0]->types; }

 private:
  const bool splits_chunks_;
};

}  // namespace

duckdb::unique_ptr<duckdb::LogicalOperator> keep_chunk_order(
    duckdb::unique_ptr<duckdb::LogicalOperator> input) {
  return duckdb::make_uniq<LogicalChunkControl>(std::move(input), false);
}

duckdb::unique_ptr<duckdb::LogicalOperator> split_into_single_rows(
    duckdb::unique_ptr<duckdb::LogicalOperator> input) {
  return duckdb::make_uniq<LogicalChunkControl>(std::move(input), true);
}

}  // namespace fenceline::dialect
