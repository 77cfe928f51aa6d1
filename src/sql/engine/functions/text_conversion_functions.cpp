// Conversions between text and every other type.

#include <algorithm>

#include "sql/dialect/functions/numeric_traits.h"
#include "sql/engine/duckdb_setup.h"
#include "sql/engine/functions/generic_function.h"

namespace fenceline::dialect {
namespace {

using duckdb::DataChunk;
using duckdb::ExpressionState;
using duckdb::LogicalType;
using duckdb::Vector;

/// Fills `output` with what `append_value` appends to a column for each text of the first argument.
void convert_texts(DataChunk& input, Vector& output, auto append_value) {
  const DataType type = get_type_argument(input);
  const auto column = std::make_shared<ColumnVector>(type.get_physical_type());
  const VectorInput argument(input.data[0], input.size());
  ColumnReader<std::string_view> texts(argument);
  for (std::size_t row = 0; row < input.size(); ++row) {
    if (texts.can_read(row)) {
      append_value(*column, type, texts.read(row));
      get_or_throw(check_batch_size(column->bytes.size()));
      check_statement_limits();
    } else {
      column->append_null();
    }
  }
  fill_duckdb_vector(output, type, column, 0, input.size());
}

void execute_input(DataChunk& input, ExpressionState& state, Vector& output) {
  const FormatOptions& options = get_execution_settings(state.GetContext()).format_options;
  convert_texts(input, output, [&](ColumnVector& column, const DataType& type, auto text) {
    get_or_throw(append_parsed_text(column, type, text, options));
  });
}

void execute_output(DataChunk& input, ExpressionState& state, Vector& output) {
  const FormatOptions& options = get_execution_settings(state.GetContext()).format_options;
  const DataType type = get_type_argument(input);
  ColumnVector column(type.get_physical_type());
  append_duckdb_vector(column, type, input.data[0], input.size());
  VectorOutput texts(output);
  std::string text;
  for (std::size_t row = 0; row < input.size(); ++row) {
    if (column.is_null(row)) {
      texts.set_null(row);
      continue;
    }
    text.clear();
    append_text(text, type, column, row, options);
    write_value(texts, row, text);
  }
}

/// Rounds an unconstrained numeric to the decimal type of a column, for comparison with it. A value
/// beyond the type becomes the power of ten just outside it, which the storage still holds.
void execute_bound(DataChunk& input, ExpressionState&, Vector& output) {
  const auto mode = static_cast<RoundingMode>(get_constant(input, 1));
  convert_texts(input, output, [&](ColumnVector& column, const DataType& type, auto text) {
    const Numeric::Integer limit = Numeric::get_power_of_ten(type.precision);
    const Numeric bound = Numeric::from_text(text).rescale(type.scale, mode);
    const auto unscaled = std::clamp(bound.get_unscaled(), -limit, limit).convert_to<Int128>();
    column.append_value(type.precision > kMaxIntegerPrecision
                            ? Value(unscaled)
                            : Value(static_cast<std::int64_t>(unscaled)));
  });
}

}  // namespace

void add_text_conversion_functions(DuckDbFunctions& functions) {
  functions.add_scalar(make_generic_function(
      "pg_decimal_bound", {LogicalType::VARCHAR, LogicalType::BIGINT}, execute_bound));
  for (duckdb::ScalarFunction function :
       {make_generic_function("pg_input", {LogicalType::VARCHAR}, execute_input),
        duckdb::ScalarFunction("pg_output", {LogicalType::ANY, LogicalType::BIGINT},
                               LogicalType::VARCHAR, execute_output)}) {
    // They read the time zone.
    function.stability = duckdb::FunctionStability::CONSISTENT_WITHIN_QUERY;
    functions.add_scalar(std::move(function));
  }
}

}  // namespace fenceline::dialect
