#include "sql/engine/partial/partial_aggregator.h"

#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>

#include "sql/engine/aggregate_tracking.h"
#include "sql/engine/duckdb_conversion.h"

namespace fenceline {

using duckdb::DataChunk;

namespace {

/// DuckDB refuses to initialize a chunk without columns.
void initialize_chunk(DataChunk& chunk, const duckdb::vector<duckdb::LogicalType>& types) {
  if (!types.empty()) chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
}

}  // namespace

void read_partial_chunk(std::string_view& bytes, DataChunk& chunk) {
  // The stream only reads.
  duckdb::MemoryStream stream(
      const_cast<duckdb::data_ptr_t>(reinterpret_cast<duckdb::const_data_ptr_t>(bytes.data())),
      bytes.size());
  duckdb::BinaryDeserializer deserializer(stream);
  deserializer.Begin();
  chunk.Deserialize(deserializer);
  deserializer.End();
  bytes.remove_prefix(stream.GetPosition());
}

void PartialAggregator::Stage::add_expression(const duckdb::Expression& expression) {
  executor.AddExpression(expression);
  types.push_back(expression.return_type);
}

DataChunk& PartialAggregator::Stage::project_chunk(DataChunk& input) {
  if (output.ColumnCount() == 0) initialize_chunk(output, types);
  output.Reset();
  if (!types.empty()) executor.Execute(input, output);
  output.SetCardinality(input);
  return output;
}

DataChunk& PartialAggregator::Stage::filter_chunk(DataChunk& input) {
  duckdb::SelectionVector selection(input.size());
  const duckdb::idx_t row_count = executor.SelectExpression(input, selection);
  if (row_count < input.size()) input.Slice(selection, row_count);
  return input;
}

PartialAggregator::PartialAggregator(const PartialPlan& plan, duckdb::ClientContext& context)
    : plan_(plan), groups_(context), arguments_(context) {
  duckdb::vector<duckdb::LogicalType> input_types;
  for (const DataType& type : plan.column_types) input_types.push_back(to_duckdb_type(type));
  initialize_chunk(input_, input_types);
  for (const PartialPlan::Step& step : plan.steps) {
    Stage& stage = steps_.emplace_back(context);
    stage.is_filter = step.is_filter;
    for (const auto& expression : step.expressions) stage.add_expression(*expression);
  }
  for (const auto& key : plan.groups) groups_.add_expression(*key);
  if (plan.groups.empty()) {
    groups_.add_expression(*substitutes_.emplace_back(
        duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::TINYINT(0))));
  }
  duckdb::vector<duckdb::AggregateObject> aggregates;
  for (const auto& expression : plan.aggregates) {
    auto& call =
        substitutes_.emplace_back(expression->Copy())->Cast<duckdb::BoundAggregateExpression>();
    track_aggregate_states(call.function, call.bind_info);
    for (const auto& argument : call.children) arguments_.add_expression(*argument);
    aggregates.emplace_back(&call);
  }
  for (duckdb::AggregateObject& aggregate : aggregates) {
    if (aggregate.filter == nullptr) continue;
    arguments_.add_expression(*aggregate.filter);
    aggregate.filter = substitutes_
                           .emplace_back(duckdb::make_uniq<duckdb::BoundReferenceExpression>(
                               duckdb::LogicalType::BOOLEAN, arguments_.types.size() - 1))
                           .get();
  }
  table_.emplace(context, duckdb::Allocator::DefaultAllocator(), groups_.types, arguments_.types,
                 std::move(aggregates));
}

void PartialAggregator::add_rows(const RowBatch& rows) {
  for (std::size_t first = 0; first < rows.row_count; first += STANDARD_VECTOR_SIZE) {
    const std::size_t count = std::min<std::size_t>(rows.row_count - first, STANDARD_VECTOR_SIZE);
    input_.Reset();
    for (std::size_t index = 0; index < plan_.column_types.size(); ++index) {
      fill_duckdb_vector(input_.data[index], plan_.column_types[index], rows.columns[index],
                         rows.offset + first, count);
    }
    input_.SetCardinality(count);
    add_chunk(input_);
  }
}

void PartialAggregator::add_chunk(DataChunk& input) {
  DataChunk* chunk = &input;
  for (Stage& step : steps_) {
    chunk = step.is_filter ? &step.filter_chunk(*chunk) : &step.project_chunk(*chunk);
    if (chunk->size() == 0) return;
  }
  table_->AddChunk(groups_.project_chunk(*chunk), arguments_.project_chunk(*chunk),
                   duckdb::AggregateType::NON_DISTINCT);
}

void PartialAggregator::append_result(PartialResult& result) {
  if (table_->Count() == 0) return;
  const duckdb::vector<duckdb::LogicalType> types = plan_.get_result_types();
  const std::size_t key_count = plan_.groups.size();
  DataChunk keys;
  DataChunk values;
  DataChunk rows;
  initialize_chunk(keys, groups_.types);
  initialize_chunk(values, {types.begin() + static_cast<std::ptrdiff_t>(key_count), types.end()});
  rows.InitializeEmpty(types);
  duckdb::AggregateHTScanState state;
  for (table_->InitializeScan(state); table_->Scan(state, keys, values);) {
    for (std::size_t index = 0; index < types.size(); ++index)
      rows.data[index].Reference(index < key_count ? keys.data[index]
                                                   : values.data[index - key_count]);
    rows.SetCardinality(keys);
    duckdb::MemoryStream stream;
    duckdb::BinarySerializer serializer(stream);
    serializer.Begin();
    rows.Serialize(serializer, false);
    serializer.End();
    result.bytes.append(reinterpret_cast<const char*>(stream.GetData()), stream.GetPosition());
  }
}

}  // namespace fenceline
