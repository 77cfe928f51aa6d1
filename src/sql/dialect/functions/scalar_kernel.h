#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "schema/data_type.h"
#include "schema/text_format.h"
#include "schema/value.h"

namespace fenceline {

/// The session state that functions read.
struct ExecutionSettings {
  FormatOptions format_options;
  /// Microseconds since 1970-01-01 UTC: the values of now() and statement_timestamp().
  std::int64_t transaction_time = 0;
  std::int64_t statement_time = 0;
  /// The value of the setting TimeZone.
  std::string time_zone_name = "UTC";
};

struct StatementContext;
ExecutionSettings make_execution_settings(const StatementContext& context);

}  // namespace fenceline

/// The interface between the implementation of a function and the executors that call it.
namespace fenceline::dialect {

/// The elements of one array, within a column of elements.
struct ArraySlice {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

/// A view of an executor's column. `values` is an array of `ArraySlice` for an array type, opaque
/// for a type that is held as a string, and otherwise an array of the C++ type of sql_values.h.
struct InputColumn {
  std::size_t get_index(std::size_t row) const {
    return selection == nullptr ? row : selection[row];
  }
  bool has_value(std::size_t row) const {
    const std::size_t index = get_index(row);
    return validity == nullptr || (validity[index / 64] >> index % 64 & 1) != 0;
  }

  const void* values = nullptr;
  /// Maps rows to indexes of `values`. Null if they are equal.
  const std::uint32_t* selection = nullptr;
  /// One bit for each index, cleared for NULL. Null if no value is NULL.
  const std::uint64_t* validity = nullptr;
  std::string_view (*read_string)(const void* values, std::size_t index) = nullptr;
  /// Only for an array type.
  const InputColumn* elements = nullptr;
};

/// An executor's column of results, in which no row is NULL at first.
class OutputColumn {
 public:
  virtual void set_null(std::size_t row) = 0;
  /// Copies `value`.
  virtual void set_string(std::size_t row, std::string_view value) = 0;
  /// Makes `row` an array of `length` elements. Returns the column in which the caller sets them,
  /// and the row of the first.
  virtual std::pair<OutputColumn&, std::size_t> allocate_array(std::size_t row,
                                                               std::size_t length) = 0;

  /// The array that receives the values of a fixed-width type.
  void* values = nullptr;

 protected:
  ~OutputColumn() = default;
};

enum class Stability : std::uint8_t {
  kImmutable,  ///< The result depends only on the arguments.
  kStable,     ///< It also depends on the `ExecutionSettings`.
  kVolatile,   ///< It must be computed for each row, and never during planning.
};

/// One overload of a scalar function. A NULL argument gives NULL, unless the implementation takes a
/// `std::optional`. Evaluation is thread-safe, and throws `SqlException`.
struct ScalarKernel {
  /// Whether `evaluate` may be called: no argument and not the result is an array.
  bool has_scalar_types() const;
  /// Evaluates one row. A numeric is unconstrained, that is, its text.
  Value evaluate(const ExecutionSettings& settings, std::span<const Value> arguments) const;

  /// The name by which generated SQL calls it. Empty if DuckDB uses an implementation of its own.
  std::string duckdb_name;
  std::vector<DataType> argument_types;
  DataType result_type;
  Stability stability = Stability::kImmutable;
  /// `settings` may be null if `reads_settings` is false.
  std::function<void(const ExecutionSettings* settings, std::span<const InputColumn> arguments,
                     std::size_t row_count, OutputColumn& output)>
      evaluate_rows;
  bool reads_settings = false;
  /// Whether those include the time of the transaction or of the statement.
  bool reads_clock = false;
};

}  // namespace fenceline::dialect
