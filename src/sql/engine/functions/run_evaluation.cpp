#include "sql/engine/functions/run_evaluation.h"

#include <array>
#include <cstdint>

namespace fenceline::dialect {
namespace {

/// With shorter runs, the selection vectors cost about as much as they save.
constexpr std::size_t kMinMeanRunLength = 2;

using RowFlags = std::array<bool, STANDARD_VECTOR_SIZE>;

template <typename Storage>
void mark_changed_values(const duckdb::UnifiedVectorFormat& format, std::size_t row_count,
                         RowFlags& starts_run) {
  const auto* values = reinterpret_cast<const Storage*>(format.data);
  for (std::size_t row = 1; row < row_count; ++row) {
    starts_run[row] |= values[format.sel->get_index(row)] != values[format.sel->get_index(row - 1)];
  }
}

/// Returns false if `argument` has a NULL, or is neither constant nor stored as integers.
bool mark_run_starts(duckdb::Vector& argument, std::size_t row_count, RowFlags& starts_run) {
  if (argument.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR) return true;
  duckdb::UnifiedVectorFormat format;
  argument.ToUnifiedFormat(row_count, format);
  if (!format.validity.AllValid()) return false;
  switch (argument.GetType().InternalType()) {
    case duckdb::PhysicalType::INT32:
      mark_changed_values<std::int32_t>(format, row_count, starts_run);
      return true;
    case duckdb::PhysicalType::INT64:
      mark_changed_values<std::int64_t>(format, row_count, starts_run);
      return true;
    default:
      return false;
  }
}

}  // namespace

duckdb::scalar_function_t evaluate_once_per_run(duckdb::scalar_function_t function) {
  return [function = std::move(function)](duckdb::DataChunk& input, duckdb::ExpressionState& state,
                                          duckdb::Vector& output) {
    if (input.AllConstant()) return function(input, state, output);
    const std::size_t row_count = input.size();
    RowFlags starts_run{true};
    for (duckdb::Vector& argument : input.data) {
      if (!mark_run_starts(argument, row_count, starts_run)) return function(input, state, output);
    }
    duckdb::SelectionVector first_rows(row_count);
    duckdb::SelectionVector run_indexes(row_count);
    std::size_t run_count = 0;
    for (std::size_t row = 0; row < row_count; ++row) {
      if (starts_run[row]) first_rows.set_index(run_count++, row);
      run_indexes.set_index(row, run_count - 1);
    }
    if (run_count * kMinMeanRunLength >= row_count) return function(input, state, output);

    duckdb::DataChunk run_input;
    run_input.InitializeEmpty(input.GetTypes());
    run_input.Slice(input, first_rows, run_count);
    duckdb::Vector run_output(output.GetType(), run_count);
    function(run_input, state, run_output);
    output.Slice(run_output, run_indexes, row_count);
  };
}

}  // namespace fenceline::dialect
