// Registers the states of aggregate_states.h as DuckDB's aggregate functions.

#include "sql/dialect/functions/aggregate_states.h"
#include "sql/engine/duckdb_conversion.h"
#include "sql/engine/functions/duckdb_functions.h"
#include "sql/engine/functions/kernel_columns.h"
#include "sql/engine/functions/sequential_window.h"

namespace fenceline::dialect {
namespace {

/// DuckDB moves the bytes of its states, so they only point to a `State`. The vector must not be
/// flattened: a window over whole partitions reuses one constant vector for every partition.
template <typename State>
class StateVector {
 public:
  StateVector(duckdb::Vector& states, std::size_t row_count) {
    states.ToUnifiedFormat(row_count, format_);
  }

  /// Null until `get_or_create` is called.
  State*& get_pointer(std::size_t row) const {
    return *reinterpret_cast<State***>(format_.data)[format_.sel->get_index(row)];
  }
  State& get_or_create(std::size_t row) const {
    State*& state = get_pointer(row);
    if (state == nullptr) state = new State();
    return *state;
  }

 private:
  duckdb::UnifiedVectorFormat format_;
};

/// `State` has the type `Input`, and the methods `add`, `merge` and `finish`. `add` takes one or
/// two arguments of that type.
template <typename State, std::size_t ArgumentCount = 1>
void add_aggregate(DuckDbFunctions& functions, const std::string& name) {
  using duckdb::AggregateFunction, duckdb::AggregateInputData, duckdb::idx_t, duckdb::Vector;
  using Input = State::Input;
  const duckdb::LogicalType type = to_duckdb_type(SqlTraits<Input>::kType);
  AggregateFunction function(
      name, duckdb::vector<duckdb::LogicalType>(ArgumentCount, type), type,
      [](const AggregateFunction&) -> idx_t { return sizeof(State*); },
      [](const AggregateFunction&, duckdb::data_ptr_t state) { new (state) State*(nullptr); },
      [](Vector inputs[], AggregateInputData&, idx_t, Vector& vector, idx_t row_count) {
        const VectorInput first_input(inputs[0], row_count);
        const VectorInput last_input(inputs[ArgumentCount - 1], row_count);
        ColumnReader<Input> first(first_input);
        ColumnReader<Input> last(last_input);
        const StateVector<State> states(vector, row_count);
        for (idx_t row = 0; row < row_count; ++row) {
          if (!first.can_read(row) || !last.can_read(row)) continue;
          if constexpr (ArgumentCount == 1) {
            states.get_or_create(row).add(first.read(row));
          } else {
            states.get_or_create(row).add(first.read(row), last.read(row));
          }
        }
      },
      [](Vector& source_vector, Vector& target_vector, AggregateInputData&, idx_t row_count) {
        const StateVector<State> sources(source_vector, row_count);
        const StateVector<State> targets(target_vector, row_count);
        for (idx_t row = 0; row < row_count; ++row) {
          const State* source = sources.get_pointer(row);
          if (source != nullptr) targets.get_or_create(row).merge(*source);
        }
      },
      [](Vector& vector, AggregateInputData&, Vector& output, idx_t row_count, idx_t offset) {
        const StateVector<State> states(vector, row_count);
        VectorOutput results(output);
        for (idx_t row = 0; row < row_count; ++row) {
          const State* state = states.get_pointer(row);
          write_value(results, offset + row, state != nullptr ? state->finish() : std::nullopt);
        }
      },
      duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING);
  function.destructor = [](Vector& vector, AggregateInputData&, idx_t row_count) {
    const StateVector<State> states(vector, row_count);
    for (idx_t row = 0; row < row_count; ++row) {
      delete std::exchange(states.get_pointer(row), nullptr);
    }
  };
  functions.aggregate_functions.push_back(std::move(function));
}

/// For a `State` that adds floats. Also registers the form `<name>_over` for windows.
template <typename State, std::size_t ArgumentCount = 1>
void add_additive_aggregate(DuckDbFunctions& functions, const std::string& name) {
  add_aggregate<State, ArgumentCount>(functions, name);
  functions.aggregate_functions.push_back(
      SequentialWindow<State, ArgumentCount>::make_function(name + "_over"));
}

/// `Sum<double>` with the state inside DuckDB's, which is several times faster than behind a
/// pointer.
struct DoubleSum {
  using State = Sum<double>;
  // NOLINTBEGIN(readability-identifier-naming): DuckDB calls these names.
  static bool IgnoreNull() { return true; }
  static void Initialize(State& state) { new (&state) State(); }
  template <typename...>
  static void Operation(State& state, double value, duckdb::AggregateUnaryInput&) {
    state.add(value);
  }
  template <typename...>
  static void ConstantOperation(State& state, double value, duckdb::AggregateUnaryInput&,
                                duckdb::idx_t row_count) {
    for (duckdb::idx_t row = 0; row < row_count; ++row) state.add(value);
  }
  template <typename...>
  static void Combine(const State& source, State& target, duckdb::AggregateInputData&) {
    target.merge(source);
  }
  template <typename...>
  static void Finalize(State& state, double& result, duckdb::AggregateFinalizeData& output) {
    result = state.total.value_or(0);
    if (!state.total) output.ReturnNull();
  }
  // NOLINTEND(readability-identifier-naming)
};

void add_double_sum(DuckDbFunctions& functions) {
  auto function =
      duckdb::AggregateFunction::UnaryAggregate<DoubleSum::State, double, double, DoubleSum>(
          duckdb::LogicalType::DOUBLE, duckdb::LogicalType::DOUBLE);
  function.name = "pg_float8_sum";
  functions.aggregate_functions.push_back(
      SequentialWindow<DoubleSum::State, 1>::make_function(function.name + "_over"));
  functions.aggregate_functions.push_back(std::move(function));
}

/// Merges counts. Unlike `sum`, it has their type, and gives 0 for no rows.
struct CountSum {
  // NOLINTBEGIN(readability-identifier-naming): DuckDB calls these names.
  static bool IgnoreNull() { return true; }
  static void Initialize(std::int64_t& total) { total = 0; }
  template <typename...>
  static void Operation(std::int64_t& total, std::int64_t count, duckdb::AggregateUnaryInput&) {
    total += count;
  }
  template <typename...>
  static void ConstantOperation(std::int64_t& total, std::int64_t count,
                                duckdb::AggregateUnaryInput&, duckdb::idx_t row_count) {
    total += count * static_cast<std::int64_t>(row_count);
  }
  template <typename...>
  static void Combine(const std::int64_t& source, std::int64_t& total,
                      duckdb::AggregateInputData&) {
    total += source;
  }
  template <typename...>
  static void Finalize(std::int64_t& total, std::int64_t& result, duckdb::AggregateFinalizeData&) {
    result = total;
  }
  // NOLINTEND(readability-identifier-naming)
};

void add_count_sum(DuckDbFunctions& functions) {
  auto function =
      duckdb::AggregateFunction::UnaryAggregate<std::int64_t, std::int64_t, std::int64_t, CountSum>(
          duckdb::LogicalType::BIGINT, duckdb::LogicalType::BIGINT,
          duckdb::FunctionNullHandling::SPECIAL_HANDLING);
  function.name = "pg_count_sum";
  functions.aggregate_functions.push_back(std::move(function));
}

template <Dispersion Kind>
void add_dispersion(DuckDbFunctions& functions, const std::string& name) {
  add_aggregate<NumericVariance<Kind>>(functions, "pg_numeric_" + name);
  add_additive_aggregate<FloatVariance<Kind>>(functions, "pg_float8_" + name);
}

/// `Finish` computes the result from the sums of at least one pair.
template <typename Finish>
void add_regression(DuckDbFunctions& functions, const std::string& name, Finish) {
  struct State : RegressionSums {
    using Input [[maybe_unused]] = double;
    std::optional<double> finish() const { return Finish()(*this); }
  };
  add_additive_aggregate<State, 2>(functions, "pg_" + name);
}

std::optional<double> divide_unless_zero(double dividend, double divisor) {
  return divisor != 0 ? std::optional(dividend / divisor) : std::nullopt;
}

void add_regressions(DuckDbFunctions& functions) {
  using Sums = const RegressionSums&;
  add_regression(functions, "regr_count", [](Sums sums) { return sums.count; });
  add_regression(functions, "regr_avgx", [](Sums sums) { return sums.sum_x / sums.count; });
  add_regression(functions, "regr_avgy", [](Sums sums) { return sums.sum_y / sums.count; });
  add_regression(functions, "regr_sxx", [](Sums sums) { return sums.xx; });
  add_regression(functions, "regr_syy", [](Sums sums) { return sums.yy; });
  add_regression(functions, "regr_sxy", [](Sums sums) { return sums.xy; });
  add_regression(functions, "covar_pop", [](Sums sums) { return sums.xy / sums.count; });
  add_regression(functions, "covar_samp",
                 [](Sums sums) { return divide_unless_zero(sums.xy, sums.count - 1); });
  add_regression(functions, "corr", [](Sums sums) -> std::optional<double> {
    if (sums.xx == 0 || sums.yy == 0) return std::nullopt;
    return sums.xy / std::sqrt(sums.xx * sums.yy);
  });
  add_regression(functions, "regr_slope",
                 [](Sums sums) { return divide_unless_zero(sums.xy, sums.xx); });
  add_regression(functions, "regr_intercept", [](Sums sums) {
    return divide_unless_zero(sums.sum_x * sums.xy, sums.xx).transform([&](double product) {
      return (sums.sum_y - product) / sums.count;
    });
  });
  add_regression(functions, "regr_r2", [](Sums sums) -> std::optional<double> {
    if (sums.xx == 0) return std::nullopt;
    return sums.yy == 0 ? 1 : sums.xy * sums.xy / (sums.xx * sums.yy);
  });
}

}  // namespace

void add_aggregates(DuckDbFunctions& functions) {
  add_aggregate<Sum<Numeric>>(functions, "pg_numeric_sum");
  add_aggregate<Sum<Interval>>(functions, "pg_interval_sum");
  add_aggregate<Extremum<Numeric, false>>(functions, "pg_numeric_min");
  add_aggregate<Extremum<Numeric, true>>(functions, "pg_numeric_max");
  add_aggregate<Extremum<Interval, false>>(functions, "pg_interval_min");
  add_aggregate<Extremum<Interval, true>>(functions, "pg_interval_max");
  add_aggregate<Extremum<float, false>>(functions, "pg_float4_min");
  add_aggregate<Extremum<float, true>>(functions, "pg_float4_max");
  add_aggregate<Extremum<double, false>>(functions, "pg_float8_min");
  add_aggregate<Extremum<double, true>>(functions, "pg_float8_max");
  add_additive_aggregate<Sum<float>>(functions, "pg_float4_sum");
  add_double_sum(functions);
  add_count_sum(functions);
  add_aggregate<Concatenation, 2>(functions, "pg_string_agg");
  add_dispersion<{.is_sample = true, .is_deviation = false}>(functions, "var_samp");
  add_dispersion<{.is_sample = false, .is_deviation = false}>(functions, "var_pop");
  add_dispersion<{.is_sample = true, .is_deviation = true}>(functions, "stddev_samp");
  add_dispersion<{.is_sample = false, .is_deviation = true}>(functions, "stddev_pop");
  add_regressions(functions);
}

}  // namespace fenceline::dialect
