// Arithmetic on DECIMAL vectors whose results need up to 128 bits.

#include <algorithm>
#include <array>

#include "schema/number_text.h"
#include "sql/dialect/functions/numeric_traits.h"
#include "sql/dialect/functions/range_checks.h"
#include "sql/engine/functions/generic_function.h"

namespace fenceline::dialect {
namespace {

using duckdb::DataChunk;
using duckdb::ExpressionState;
using duckdb::LogicalType;
using duckdb::Vector;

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
template <typename Integer>
struct Decimals {
  /// Marks the NULL rows of `input` in `output`.
  Decimals(Vector& input, std::size_t row_count, Vector& output) {
    std::uint8_t precision = 0;
    input.GetType().GetDecimalProperties(precision, scale);
    duckdb::UnifiedVectorFormat format;
    input.ToUnifiedFormat(row_count, format);
    visit_storage_type(input.GetType(), [&, data = format.data]<typename Storage>(Storage) {
      const auto load = [&](std::size_t index) {
        return static_cast<Integer>(duckdb::Load<Storage>(data + index * sizeof(Storage)));
      };
      if (const duckdb::sel_t* indexes = format.sel->data()) {
        for (std::size_t row = 0; row < row_count; ++row) values[row] = load(indexes[row]);
      } else {
        for (std::size_t row = 0; row < row_count; ++row) values[row] = load(row);
      }
    });
    if (format.validity.AllValid()) return;
    for (std::size_t row = 0; row < row_count; ++row) {
      if (format.validity.RowIsValid(format.sel->get_index(row))) continue;
      values[row] = 0;
      duckdb::FlatVector::Validity(output).SetInvalid(row);
    }
  }

  std::uint8_t scale = 0;
  std::array<Integer, STANDARD_VECTOR_SIZE> values;
};

/// Calls `function` with the Decimals of the argument `column`, in 64 bits if they fit.
void visit_decimals(DataChunk& input, std::size_t column, Vector& output, auto function) {
  Vector& vector = input.data[column];
  if (vector.GetType().InternalType() == duckdb::PhysicalType::INT128) {
    return function(Decimals<Int128>(vector, input.size(), output));
  }
  function(Decimals<std::int64_t>(vector, input.size(), output));
}

void visit_operands(DataChunk& input, Vector& output, auto function) {
  visit_decimals(input, 0, output, [&](const auto& left) {
    visit_decimals(input, 1, output, [&](const auto& right) { function(left, right); });
  });
}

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
  visit_operands(input, output, [&](const auto& left, const auto& right) {
    const int shift = right.scale - left.scale;
    const Int128 factor = get_power_of_ten(std::abs(shift));
    store_decimals(input, output, [&](std::size_t row, Int128& result) {
      // The type of the result holds every sum.
      const Int128 first = left.values[row];
      const Int128 second = Int128{right.values[row]} * RightSign;
      result = shift > 0 ? first * factor + second : first + second * factor;
      return false;
    });
  });
}

void execute_multiply(DataChunk& input, ExpressionState&, Vector& output) {
  visit_operands(input, output, [&](const auto& left, const auto& right) {
    store_decimals(input, output, [&](std::size_t row, Int128& result) {
      return __builtin_mul_overflow(left.values[row], right.values[row], &result);
    });
  });
}

void execute_rescale(DataChunk& input, ExpressionState&, Vector& output) {
  const auto mode = static_cast<RoundingMode>(get_constant(input, 1));
  visit_decimals(input, 0, output, [&](const auto& source) {
    const int shift = get_type_argument(input).scale - source.scale;
    const Int128 factor = get_power_of_ten(std::abs(shift));
    store_decimals(input, output, [&](std::size_t row, Int128& result) {
      if (shift >= 0) return __builtin_mul_overflow(source.values[row], factor, &result);
      result = divide_rounding<Int128>(source.values[row], factor, mode);
      return false;
    });
  });
}

/// Returns `dividend` * 10^`shift` / `divisor`, if rounding once is certain to agree with
/// PostgreSQL, which first rounds to 17 or more significant digits.
std::optional<Int128> divide_rounding_once(Int128 dividend, Int128 divisor, int shift) {
  // Below this bound, a quotient is either exactly halfway or further from that than the error of
  // the first rounding.
  constexpr std::int64_t kLimit = 1'000'000'000'000'000;
  Int128& scaled = shift >= 0 ? dividend : divisor;
  if (std::abs(shift) > kMaxNumericPrecision ||
      __builtin_mul_overflow(scaled, get_power_of_ten(std::abs(shift)), &scaled) ||
      dividend >= kLimit || dividend <= -kLimit) {
    return std::nullopt;
  }
  return divide_rounding(divisor < 0 ? -dividend : dividend, divisor < 0 ? -divisor : divisor,
                         RoundingMode::kHalfAwayFromZero);
}

void execute_divide(DataChunk& input, ExpressionState&, Vector& output) {
  const Decimals<Int128> left(input.data[0], input.size(), output);
  const Decimals<Int128> right(input.data[1], input.size(), output);
  const auto divide = [&](std::size_t row) {
    return get_or_throw(divide_numerics(Numeric(left.values[row], left.scale),
                                        Numeric(right.values[row], right.scale)));
  };
  const DataType type = get_type_argument(input);
  if (type.precision == 0) {
    VectorOutput quotients(output);
    for (std::size_t row = 0; row < input.size(); ++row) {
      if (!duckdb::FlatVector::IsNull(output, row)) write_value(quotients, row, divide(row));
    }
    return;
  }
  store_decimals(input, output, [&](std::size_t row, Int128& result) {
    if (duckdb::FlatVector::IsNull(output, row)) return false;
    check_divisor(right.values[row]);
    std::optional<Int128> quotient = divide_rounding_once(left.values[row], right.values[row],
                                                          type.scale + right.scale - left.scale);
    if (!quotient) quotient = divide(row).rescale(type.scale).get_narrow_unscaled();
    result = quotient.value_or(0);
    return !quotient;
  });
}

}  // namespace

void add_decimal_functions(DuckDbFunctions& functions) {
  const auto add = [&](const char* name, duckdb::scalar_function_t execute) {
    functions.add_scalar(
        make_generic_function(name, {LogicalType::ANY, LogicalType::ANY}, std::move(execute)));
  };
  add("pg_decimal_add", execute_add<1>);
  add("pg_decimal_subtract", execute_add<-1>);
  add("pg_decimal_multiply", execute_multiply);
  add("pg_decimal_divide", execute_divide);
  add("pg_decimal_rescale", execute_rescale);
}

}  // namespace fenceline::dialect
