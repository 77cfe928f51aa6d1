// Functions over many types. The last argument of each is an `encode_type` constant.

#include <algorithm>
#include <duckdb/execution/expression_executor.hpp>

#include "schema/number_text.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/numeric_traits.h"

namespace fenceline::dialect {
namespace {

using duckdb::DataChunk;
using duckdb::ExpressionState;
using duckdb::LogicalType;
using duckdb::Vector;

std::int64_t get_constant(const DataChunk& input, std::size_t column) {
  return input.GetValue(column, 0).GetValue<std::int64_t>();
}

DataType get_type_argument(const DataChunk& input) {
  return decode_type(get_constant(input, input.ColumnCount() - 1));
}

duckdb::unique_ptr<duckdb::FunctionData> bind_result_type(
    duckdb::ClientContext& context, duckdb::ScalarFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
  const duckdb::Value code = duckdb::ExpressionExecutor::EvaluateScalar(context, *arguments.back());
  function.return_type = to_duckdb_type(decode_type(code.GetValue<std::int64_t>()));
  return nullptr;
}

/// Fills `output` with what `append_value` appends to a column for each text of the first argument.
void convert_texts(DataChunk& input, Vector& output, auto append_value) {
  const DataType type = get_type_argument(input);
  const auto column = std::make_shared<ColumnVector>(type.get_physical_type());
  VectorReader<std::string_view> texts(input.data[0], input.size());
  for (std::size_t row = 0; row < input.size(); ++row) {
    if (texts.can_read(row)) {
      append_value(*column, type, texts.read(row));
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
  std::string text;
  for (std::size_t row = 0; row < input.size(); ++row) {
    if (column.is_null(row)) {
      duckdb::FlatVector::SetNull(output, row, true);
      continue;
    }
    text.clear();
    append_text(text, type, column, row, options);
    write_value(output, row, text);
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

/// Calls `function` with a value of the integer type that stores the DECIMAL or integer `type`.
void visit_storage_type(const LogicalType& type, auto function) {
  switch (type.InternalType()) {
    case duckdb::PhysicalType::INT16:
      return function(std::int16_t{});
    case duckdb::PhysicalType::INT32:
      return function(std::int32_t{});
    case duckdb::PhysicalType::INT64:
      return function(std::int64_t{});
    default:
      return function(Int128{});
  }
}

/// The unscaled values of a DECIMAL or integer vector. A NULL reads as zero.
struct Decimals {
  /// Marks the NULL rows of `input` in `output`.
  Decimals(Vector& input, std::size_t row_count, Vector& output) {
    std::uint8_t precision = 0;
    input.GetType().GetDecimalProperties(precision, scale);
    duckdb::UnifiedVectorFormat format;
    input.ToUnifiedFormat(row_count, format);
    visit_storage_type(input.GetType(), [&]<typename Storage>(Storage) {
      for (std::size_t row = 0; row < row_count; ++row) {
        const std::size_t index = format.sel->get_index(row);
        values[row] = duckdb::Load<Storage>(format.data + index * sizeof(Storage));
        if (!format.validity.RowIsValid(index)) [[unlikely]] {
          values[row] = 0;
          duckdb::FlatVector::SetNull(output, row, true);
        }
      }
    });
  }

  std::uint8_t scale = 0;
  std::array<Int128, STANDARD_VECTOR_SIZE> values;
};

[[noreturn]] void throw_overflow(const DataType& type) {
  throw_error({ErrorCode::kNumericValueOutOfRange, "numeric field overflow",
               fmt::format("A field with precision {}, scale {} must round to an absolute value "
                           "less than 10^{}.",
                           type.precision, type.scale, type.precision - type.scale)});
}

/// Stores what `compute(row, result)` gives; it returns true on overflow.
void store_decimals(const DataChunk& input, Vector& output, auto compute) {
  const DataType type = get_type_argument(input);
  const Int128 limit = get_power_of_ten(type.precision);
  duckdb::data_t* const data = duckdb::FlatVector::GetData(output);
  visit_storage_type(output.GetType(), [&, row_count = input.size()]<typename Storage>(Storage) {
    for (std::size_t row = 0; row < row_count; ++row) {
      Int128 result = 0;
      if (compute(row, result) || result >= limit || result <= -limit) throw_overflow(type);
      duckdb::Store(static_cast<Storage>(result), data + row * sizeof(Storage));
    }
  });
}

template <int RightSign>
void execute_add(DataChunk& input, ExpressionState&, Vector& output) {
  const Decimals left(input.data[0], input.size(), output);
  const Decimals right(input.data[1], input.size(), output);
  const int scale = std::max(left.scale, right.scale);
  const Int128 left_factor = get_power_of_ten(scale - left.scale);
  const Int128 right_factor = get_power_of_ten(scale - right.scale) * RightSign;
  store_decimals(input, output, [&](std::size_t row, Int128& result) {
    Int128 addend = 0;
    return __builtin_mul_overflow(left.values[row], left_factor, &result) ||
           __builtin_mul_overflow(right.values[row], right_factor, &addend) ||
           __builtin_add_overflow(result, addend, &result);
  });
}

void execute_multiply(DataChunk& input, ExpressionState&, Vector& output) {
  const Decimals left(input.data[0], input.size(), output);
  const Decimals right(input.data[1], input.size(), output);
  store_decimals(input, output, [&](std::size_t row, Int128& result) {
    return __builtin_mul_overflow(left.values[row], right.values[row], &result);
  });
}

void execute_rescale(DataChunk& input, ExpressionState&, Vector& output) {
  const Decimals source(input.data[0], input.size(), output);
  const auto mode = static_cast<RoundingMode>(get_constant(input, 1));
  const int shift = get_type_argument(input).scale - source.scale;
  const Int128 factor = get_power_of_ten(std::abs(shift));
  store_decimals(input, output, [&](std::size_t row, Int128& result) {
    if (shift >= 0) return __builtin_mul_overflow(source.values[row], factor, &result);
    result = divide_rounding(source.values[row], factor, mode);
    return false;
  });
}

}  // namespace

void add_generic_functions(FunctionRegistry& registry) {
  const auto add = [&](const char* name, duckdb::vector<LogicalType> arguments, auto execute,
                       duckdb::bind_scalar_function_t bind = bind_result_type) {
    arguments.push_back(LogicalType::BIGINT);
    registry.add_internal_scalar({name, std::move(arguments), LogicalType::VARCHAR, execute, bind});
  };
  const LogicalType any = LogicalType::ANY;
  add("pg_decimal_add", {any, any}, execute_add<1>);
  add("pg_decimal_subtract", {any, any}, execute_add<-1>);
  add("pg_decimal_multiply", {any, any}, execute_multiply);
  add("pg_decimal_rescale", {any, LogicalType::BIGINT}, execute_rescale);
  add("pg_decimal_bound", {LogicalType::VARCHAR, LogicalType::BIGINT}, execute_bound);
  add("pg_input", {LogicalType::VARCHAR}, execute_input);
  registry.scalar_functions.back().stability = duckdb::FunctionStability::CONSISTENT_WITHIN_QUERY;
  add("pg_output", {any}, execute_output, nullptr);
  registry.scalar_functions.back().stability = duckdb::FunctionStability::CONSISTENT_WITHIN_QUERY;
}

}  // namespace fenceline::dialect
