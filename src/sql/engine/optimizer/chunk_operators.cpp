#include "sql/engine/optimizer/chunk_operators.h"

#include <atomic>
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
  PhysicalSingleRows(duckdb::PhysicalPlan& plan, duckdb::PhysicalOperator& input,
                     std::function<bool()> is_finished)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, input.GetTypes(),
                         input.estimated_cardinality),
        is_finished_(std::move(is_finished)) {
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
    if (is_finished_ && is_finished_()) return duckdb::OperatorResultType::FINISHED;
    duckdb::idx_t& next_row = state.Cast<ChunkPosition>().next_row;
    if (next_row < input.size()) output.Slice(input, duckdb::SelectionVector(next_row++, 1), 1);
    if (next_row < input.size()) return duckdb::OperatorResultType::HAVE_MORE_OUTPUT;
    next_row = 0;
    return duckdb::OperatorResultType::NEED_MORE_INPUT;
  }

 private:
  const std::function<bool()> is_finished_;
};

struct RowCount final : duckdb::GlobalOperatorState {
  std::atomic<std::size_t> value = 0;
};

class PhysicalRowCounter final : public duckdb::PhysicalOperator {
 public:
  PhysicalRowCounter(duckdb::PhysicalPlan& plan, duckdb::PhysicalOperator& input,
                     std::size_t row_count, RowCountCallback callback)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, input.GetTypes(),
                         input.estimated_cardinality),
        row_count_(row_count),
        callback_(std::move(callback)) {
    children.push_back(input);
  }

  std::string GetName() const override { return "FENCELINE_ROW_COUNTER"; }
  bool ParallelOperator() const override { return true; }

  duckdb::unique_ptr<duckdb::GlobalOperatorState> GetGlobalOperatorState(
      duckdb::ClientContext&) const override {
    return duckdb::make_uniq<RowCount>();
  }

  duckdb::OperatorResultType Execute(duckdb::ExecutionContext& context, duckdb::DataChunk& input,
                                     duckdb::DataChunk& output, duckdb::GlobalOperatorState& state,
                                     duckdb::OperatorState&) const override {
    const std::size_t previous_count = state.Cast<RowCount>().value.fetch_add(input.size());
    if (previous_count < row_count_ && previous_count + input.size() >= row_count_)
      callback_(context.client);
    output.Reference(input);
    return duckdb::OperatorResultType::NEED_MORE_INPUT;
  }

 private:
  const std::size_t row_count_;
  const RowCountCallback callback_;
};

class LogicalChunkControl final : public duckdb::LogicalExtensionOperator {
 public:
  using OperatorFactory = std::function<duckdb::PhysicalOperator&(
      duckdb::PhysicalPlanGenerator& planner, duckdb::PhysicalOperator& input)>;

  LogicalChunkControl(duckdb::unique_ptr<duckdb::LogicalOperator> input,
                      OperatorFactory make_operator)
      : make_operator_(std::move(make_operator)) {
    if (input->has_estimated_cardinality) SetEstimatedCardinality(input->estimated_cardinality);
    AddChild(std::move(input));
  }

  std::string GetName() const override { return "FENCELINE_CHUNK_CONTROL"; }
  duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override {
    return children[0]->GetColumnBindings();
  }
  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext&,
                                       duckdb::PhysicalPlanGenerator& planner) override {
    return make_operator_(planner, planner.CreatePlan(*children[0]));
  }

 protected:
  void ResolveTypes() override { types = children[0]->types; }

 private:
  const OperatorFactory make_operator_;
};

/// No operator buffers chunks after a streaming limit; see 03-rows-after-limit.patch.
duckdb::PhysicalOperator& make_streaming_limit(duckdb::PhysicalPlanGenerator& planner,
                                               duckdb::PhysicalOperator& input) {
  duckdb::PhysicalOperator& limit = planner.Make<duckdb::PhysicalStreamingLimit>(
      input.GetTypes(), duckdb::BoundLimitNode(), duckdb::BoundLimitNode(),
      input.estimated_cardinality, true);
  limit.children.push_back(input);
  return limit;
}

}  // namespace

duckdb::unique_ptr<duckdb::LogicalOperator> keep_chunk_order(
    duckdb::unique_ptr<duckdb::LogicalOperator> input) {
  return duckdb::make_uniq<LogicalChunkControl>(std::move(input), make_streaming_limit);
}

duckdb::unique_ptr<duckdb::LogicalOperator> split_into_single_rows(
    duckdb::unique_ptr<duckdb::LogicalOperator> input, std::function<bool()> is_finished) {
  return duckdb::make_uniq<LogicalChunkControl>(
      std::move(input),
      [is_finished = std::move(is_finished)](auto& planner,
                                             auto& rows) -> duckdb::PhysicalOperator& {
        return planner.template Make<PhysicalSingleRows>(rows, is_finished);
      });
}

duckdb::unique_ptr<duckdb::LogicalOperator> call_at_row_count(
    duckdb::unique_ptr<duckdb::LogicalOperator> input, std::size_t row_count,
    RowCountCallback callback) {
  return duckdb::make_uniq<LogicalChunkControl>(
      std::move(input),
      [row_count, callback = std::move(callback)](auto& planner,
                                                  auto& rows) -> duckdb::PhysicalOperator& {
        return planner.template Make<PhysicalRowCounter>(rows, row_count, callback);
      });
}

}  // namespace fenceline::dialect
