#pragma once

#include <algorithm>
#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/function/aggregate_function.hpp>
#include <duckdb/main/client_context.hpp>
#include <memory>
#include <optional>

#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/functions/kernel_columns.h"

namespace fenceline::dialect {

/// The window form of an aggregate of floats, whose rounding depends on the order of additions.
/// DuckDB would merge the states of a segment tree. As in PostgreSQL, this adds the rows of each
/// frame in order, and starts again unless the frame extends the previous one.
template <typename State, std::size_t ArgumentCount>
class SequentialWindow {
 public:
  static duckdb::AggregateFunction make_function(const std::string& name) {
    using duckdb::AggregateFunction;
    const duckdb::LogicalType type = to_duckdb_type(SqlTraits<Input>::kType);
    // DuckDB's constructor for a window function copies its own uninitialized `name`.
    AggregateFunction function(
        name, duckdb::vector<duckdb::LogicalType>(ArgumentCount, type), type,
        AggregateFunction::StateSize<SequentialWindow>,
        [](const AggregateFunction&, duckdb::data_ptr_t state) { new (state) SequentialWindow(); },
        nullptr, nullptr, nullptr, duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING);
    function.window = evaluate_frame;
    function.destructor = [](duckdb::Vector& states, duckdb::AggregateInputData&,
                             duckdb::idx_t count) {
      for (duckdb::idx_t index = 0; index < count; ++index)
        std::destroy_at(duckdb::FlatVector::GetData<SequentialWindow*>(states)[index]);
    };
    return function;
  }

 private:
  using Input = State::Input;

  /// EXCLUDE divides a frame into several `ranges`.
  static void evaluate_frame(duckdb::AggregateInputData&,
                             const duckdb::WindowPartitionInput& partition,
                             duckdb::const_data_ptr_t, duckdb::data_ptr_t state,
                             const duckdb::SubFrames& ranges, duckdb::Vector& output,
                             duckdb::idx_t row) {
    if (partition.context.client.interrupted) throw duckdb::InterruptException();
    auto& window = *reinterpret_cast<SequentialWindow*>(state);
    const duckdb::FrameBounds previous = std::exchange(window.first_range_, ranges[0]);
    if (ranges.size() == 1 && ranges[0].start == previous.start && previous.start <= previous.end &&
        previous.end <= ranges[0].end) {
      window.add_rows(partition, previous.end, ranges[0].end);
    } else {
      window.state_.reset();
      for (const duckdb::FrameBounds& range : ranges)
        window.add_rows(partition, range.start, range.end);
    }
    VectorOutput results(output);
    write_value(results, row, window.state_ ? window.state_->finish() : std::nullopt);
  }

  void add_rows(const duckdb::WindowPartitionInput& partition, duckdb::idx_t row,
                duckdb::idx_t end_row) {
    if (chunk_.ColumnCount() == 0) {
      partition.inputs->InitializeScan(scan_, partition.column_ids);
      partition.inputs->InitializeScanChunk(scan_, chunk_);
    }
    while (row < end_row && partition.inputs->Seek(row, scan_, chunk_)) {
      duckdb::Vector& first = chunk_.data.front();
      duckdb::Vector& last = chunk_.data.back();
      const Input* first_values = duckdb::FlatVector::GetData<Input>(first);
      const Input* last_values = duckdb::FlatVector::GetData<Input>(last);
      for (; row < std::min(end_row, scan_.next_row_index); ++row) {
        const duckdb::idx_t index = row - scan_.current_row_index;
        if (!partition.filter_mask.RowIsValid(row) || duckdb::FlatVector::IsNull(first, index) ||
            duckdb::FlatVector::IsNull(last, index))
          continue;
        if (!state_) state_.emplace();
        if constexpr (ArgumentCount == 1) {
          state_->add(last_values[index]);
        } else {
          state_->add(first_values[index], last_values[index]);
        }
      }
    }
  }

  /// Absent while the frame has no input.
  std::optional<State> state_;
  duckdb::FrameBounds first_range_;
  duckdb::ColumnDataScanState scan_;
  duckdb::DataChunk chunk_;
};

}  // namespace fenceline::dialect
