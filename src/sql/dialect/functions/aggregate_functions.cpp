// The aggregates that DuckDB lacks or computes with other rounding.

#include <cmath>

#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/numeric_traits.h"

namespace fenceline::dialect {
namespace {

template <typename T>
struct Sum {
  using Input = T;
  void add(const T& value) { total = total ? *total + value : value; }
  void merge(const Sum& other) {
    if (other.total) add(*other.total);
  }
  std::optional<T> finish() const { return total; }

  std::optional<T> total;
};

/// The last of equal values wins, as in PostgreSQL.
template <typename T, bool IsMaximum>
struct Extremum {
  using Input = T;
  void add(const T& value) {
    if (!best || (IsMaximum ? value <=> *best : *best <=> value) >= 0) best = value;
  }
  void merge(const Extremum& other) {
    if (other.best) add(*other.best);
  }
  std::optional<T> finish() const { return best; }

  std::optional<T> best;
};

struct Dispersion {
  bool is_sample;
  bool is_deviation;
};

template <Dispersion Kind>
struct NumericVariance {
  using Input = Numeric;
  void add(const Numeric& value) { merge({1, value, value * value}); }
  void merge(const NumericVariance& other) {
    count += other.count;
    sum = sum + other.sum;
    square_sum = square_sum + other.square_sum;
  }
  std::optional<Numeric> finish() const {
    if (count <= Kind.is_sample) return std::nullopt;
    const Numeric numerator = Numeric(count) * square_sum - sum * sum;
    if (numerator.get_sign() <= 0) return Numeric();
    const Numeric variance =
        get_or_throw(divide_numerics(numerator, Numeric(count) * Numeric(count - Kind.is_sample)));
    return Kind.is_deviation ? variance.get_square_root(variance.get_scale()) : variance;
  }

  std::int64_t count = 0;
  Numeric sum;
  Numeric square_sum;
};

/// The Youngs-Cramer recurrence, which PostgreSQL also uses.
template <Dispersion Kind>
struct FloatVariance {
  using Input = double;
  void add(double value) {
    count += 1;
    sum += value;
    const double deviation = value * count - sum;
    squared_deviations += count > 1 ? deviation * deviation / (count * (count - 1)) : deviation;
  }
  void merge(const FloatVariance& other) {
    if (count > 0 && other.count > 0) {
      const double difference = sum / count - other.sum / other.count;
      squared_deviations += count * other.count * difference * difference / (count + other.count);
    }
    count += other.count;
    sum += other.sum;
    squared_deviations += other.squared_deviations;
  }
  std::optional<double> finish() const {
    if (count <= Kind.is_sample) return std::nullopt;
    const double variance = squared_deviations / (count - Kind.is_sample);
    return Kind.is_deviation ? std::sqrt(variance) : variance;
  }

  double count = 0;
  double sum = 0;
  double squared_deviations = 0;
};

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

/// `State` has the type `Input`, and the methods `add`, `merge` and `finish`.
template <typename State>
void add_aggregate(FunctionRegistry& registry, const std::string& name) {
  using duckdb::AggregateFunction, duckdb::AggregateInputData, duckdb::idx_t, duckdb::Vector;
  using Input = State::Input;
  const duckdb::LogicalType type = to_duckdb_type(SqlTraits<Input>::kType);
  AggregateFunction function(
      name, {type}, type, [](const AggregateFunction&) -> idx_t { return sizeof(State*); },
      [](const AggregateFunction&, duckdb::data_ptr_t state) { new (state) State*(nullptr); },
      [](Vector inputs[], AggregateInputData&, idx_t, Vector& vector, idx_t row_count) {
        VectorReader<Input> values(inputs[0], row_count);
        const StateVector<State> states(vector, row_count);
        for (idx_t row = 0; row < row_count; ++row) {
          if (values.can_read(row)) states.get_or_create(row).add(values.read(row));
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
        for (idx_t row = 0; row < row_count; ++row) {
          const State* state = states.get_pointer(row);
          write_value(output, offset + row, state != nullptr ? state->finish() : std::nullopt);
        }
      },
      duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING);
  function.destructor = [](Vector& vector, AggregateInputData&, idx_t row_count) {
    const StateVector<State> states(vector, row_count);
    for (idx_t row = 0; row < row_count; ++row) {
      delete std::exchange(states.get_pointer(row), nullptr);
    }
  };
  registry.aggregate_functions.push_back(std::move(function));
}

template <Dispersion Kind>
void add_dispersion(FunctionRegistry& registry, const std::string& name) {
  add_aggregate<NumericVariance<Kind>>(registry, "pg_numeric_" + name);
  add_aggregate<FloatVariance<Kind>>(registry, "pg_float8_" + name);
}

/// Returns the zero-based position of `fraction` among `count` sorted values.
double locate_percentile(double fraction, std::int64_t count, bool is_continuous) {
  if (!(fraction >= 0 && fraction <= 1)) {
    throw_error(ErrorCode::kNumericValueOutOfRange, "percentile value {} is not between 0 and 1",
                fraction);
  }
  if (is_continuous) return fraction * static_cast<double>(count - 1);
  return std::max(std::ceil(fraction * static_cast<double>(count)) - 1, 0.0);
}

template <typename T>
std::optional<T> interpolate_percentile(const Array<T>& sorted, double fraction) {
  const double position = locate_percentile(fraction, std::ssize(sorted), true);
  if (sorted.empty()) return std::nullopt;
  const T& lower = *sorted[static_cast<std::size_t>(position)];
  if (position == std::floor(position)) return lower;
  const T& upper = *sorted[static_cast<std::size_t>(position) + 1];
  return lower + (upper - lower) * (position - std::floor(position));
}

}  // namespace

void add_aggregate_functions(FunctionRegistry& registry) {
  add_aggregate<Sum<Numeric>>(registry, "pg_numeric_sum");
  add_aggregate<Sum<Interval>>(registry, "pg_interval_sum");
  add_aggregate<Extremum<Numeric, false>>(registry, "pg_numeric_min");
  add_aggregate<Extremum<Numeric, true>>(registry, "pg_numeric_max");
  add_aggregate<Extremum<Interval, false>>(registry, "pg_interval_min");
  add_aggregate<Extremum<Interval, true>>(registry, "pg_interval_max");
  add_aggregate<Sum<float>>(registry, "pg_float4_sum");
  add_dispersion<{.is_sample = true, .is_deviation = false}>(registry, "var_samp");
  add_dispersion<{.is_sample = false, .is_deviation = false}>(registry, "var_pop");
  add_dispersion<{.is_sample = true, .is_deviation = true}>(registry, "stddev_samp");
  add_dispersion<{.is_sample = false, .is_deviation = true}>(registry, "stddev_pop");
  registry.add_internal("pg_percentile_cont", interpolate_percentile<double>);
  registry.add_internal("pg_percentile_cont", interpolate_percentile<Interval>);
  registry.add_internal("pg_percentile_index", [](std::int64_t count, double fraction) {
    return static_cast<std::int64_t>(locate_percentile(fraction, count, false)) + 1;
  });
}

}  // namespace fenceline::dialect
