// The aggregates that DuckDB lacks or computes with other rounding.

#include <cmath>

#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/numeric_traits.h"

namespace fenceline::dialect {
namespace {

/// Throws if `result` is infinite although `left` and `right` are not.
void check_overflow(double result, double left = 0, double right = 0) {
  if (std::isinf(result) && !std::isinf(left) && !std::isinf(right)) [[unlikely]]
    throw_error(ErrorCode::kNumericValueOutOfRange, "value out of range: overflow");
}

template <typename T>
T add_checked(const T& left, const T& right) {
  T sum = left + right;
  if constexpr (std::is_floating_point_v<T>) check_overflow(sum, left, right);
  return sum;
}

template <typename T>
struct Sum {
  using Input = T;
  void add(const T& value) { total = total ? add_checked(*total, value) : value; }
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

/// DuckDB's string_agg returns text that a window frees when one of its threads finishes.
struct Concatenation {
  using Input = std::string_view;
  void add(std::string_view value, std::string_view separator) {
    if (!text) {
      text = value;
      first_separator = separator;
      return;
    }
    check_result_length(text->size() + separator.size() + value.size());
    text->append(separator).append(value);
  }
  void merge(const Concatenation& other) {
    if (other.text) add(*other.text, other.first_separator);
  }
  std::optional<std::string> finish() const { return text; }

  std::optional<std::string> text;
  /// Precedes `text` when it is appended to another state.
  std::string first_separator;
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
    sum = add_checked(sum, value);
    const double deviation = value * count - sum;
    squared_deviations += count > 1 ? deviation * deviation / (count * (count - 1)) : deviation;
    check_overflow(squared_deviations);
  }
  void merge(const FloatVariance& other) {
    if (count > 0 && other.count > 0) {
      const double difference = sum / count - other.sum / other.count;
      squared_deviations += count * other.count * difference * difference / (count + other.count);
    }
    count += other.count;
    sum = add_checked(sum, other.sum);
    squared_deviations += other.squared_deviations;
    check_overflow(squared_deviations);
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

/// The same recurrence for pairs.
struct RegressionSums {
  void add(double y, double x) {
    const double previous_count = count++;
    sum_x = add_checked(sum_x, x);
    sum_y = add_checked(sum_y, y);
    const double deviation_x = x * count - sum_x;
    const double deviation_y = y * count - sum_y;
    // The deviations of the first pair are 0, or NaN if a value is not finite.
    const double scale = previous_count > 0 ? 1 / (count * previous_count) : 0;
    xx += deviation_x * deviation_x * scale;
    yy += deviation_y * deviation_y * scale;
    xy += deviation_x * deviation_y * scale;
    check_products();
  }
  void merge(const RegressionSums& other) {
    if (count > 0 && other.count > 0) {
      const double difference_x = sum_x / count - other.sum_x / other.count;
      const double difference_y = sum_y / count - other.sum_y / other.count;
      const double weight = count * other.count / (count + other.count);
      xx += weight * difference_x * difference_x;
      yy += weight * difference_y * difference_y;
      xy += weight * difference_x * difference_y;
    }
    count += other.count;
    sum_x = add_checked(sum_x, other.sum_x);
    sum_y = add_checked(sum_y, other.sum_y);
    xx += other.xx;
    yy += other.yy;
    xy += other.xy;
    check_products();
  }
  /// An infinite input makes them NaN.
  void check_products() const {
    for (const double sum : {xx, yy, xy}) check_overflow(sum);
  }

  double count = 0;
  double sum_x = 0;
  double sum_y = 0;
  /// The sums of the products of the deviations from the means.
  double xx = 0;
  double yy = 0;
  double xy = 0;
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

/// `State` has the type `Input`, and the methods `add`, `merge` and `finish`. `add` takes one or
/// two arguments of that type.
template <typename State, std::size_t ArgumentCount = 1>
void add_aggregate(FunctionRegistry& registry, const std::string& name) {
  using duckdb::AggregateFunction, duckdb::AggregateInputData, duckdb::idx_t, duckdb::Vector;
  using Input = State::Input;
  const duckdb::LogicalType type = to_duckdb_type(SqlTraits<Input>::kType);
  AggregateFunction function(
      name, duckdb::vector<duckdb::LogicalType>(ArgumentCount, type), type,
      [](const AggregateFunction&) -> idx_t { return sizeof(State*); },
      [](const AggregateFunction&, duckdb::data_ptr_t state) { new (state) State*(nullptr); },
      [](Vector inputs[], AggregateInputData&, idx_t, Vector& vector, idx_t row_count) {
        VectorReader<Input> first(inputs[0], row_count);
        VectorReader<Input> last(inputs[ArgumentCount - 1], row_count);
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

void add_double_sum(FunctionRegistry& registry) {
  auto function =
      duckdb::AggregateFunction::UnaryAggregate<DoubleSum::State, double, double, DoubleSum>(
          duckdb::LogicalType::DOUBLE, duckdb::LogicalType::DOUBLE);
  function.name = "pg_float8_sum";
  registry.aggregate_functions.push_back(std::move(function));
}

template <Dispersion Kind>
void add_dispersion(FunctionRegistry& registry, const std::string& name) {
  add_aggregate<NumericVariance<Kind>>(registry, "pg_numeric_" + name);
  add_aggregate<FloatVariance<Kind>>(registry, "pg_float8_" + name);
}

/// `Finish` computes the result from the sums of at least one pair.
template <typename Finish>
void add_regression(FunctionRegistry& registry, const std::string& name, Finish) {
  struct State : RegressionSums {
    using Input [[maybe_unused]] = double;
    std::optional<double> finish() const { return Finish()(*this); }
  };
  add_aggregate<State, 2>(registry, "pg_" + name);
}

std::optional<double> divide_unless_zero(double dividend, double divisor) {
  return divisor != 0 ? std::optional(dividend / divisor) : std::nullopt;
}

void add_regressions(FunctionRegistry& registry) {
  using Sums = const RegressionSums&;
  add_regression(registry, "regr_count", [](Sums sums) { return sums.count; });
  add_regression(registry, "regr_avgx", [](Sums sums) { return sums.sum_x / sums.count; });
  add_regression(registry, "regr_avgy", [](Sums sums) { return sums.sum_y / sums.count; });
  add_regression(registry, "regr_sxx", [](Sums sums) { return sums.xx; });
  add_regression(registry, "regr_syy", [](Sums sums) { return sums.yy; });
  add_regression(registry, "regr_sxy", [](Sums sums) { return sums.xy; });
  add_regression(registry, "covar_pop", [](Sums sums) { return sums.xy / sums.count; });
  add_regression(registry, "covar_samp",
                 [](Sums sums) { return divide_unless_zero(sums.xy, sums.count - 1); });
  add_regression(registry, "corr", [](Sums sums) {
    return divide_unless_zero(sums.xy, std::sqrt(sums.xx * sums.yy));
  });
  add_regression(registry, "regr_slope",
                 [](Sums sums) { return divide_unless_zero(sums.xy, sums.xx); });
  add_regression(registry, "regr_intercept", [](Sums sums) {
    return divide_unless_zero(sums.sum_x * sums.xy, sums.xx).transform([&](double product) {
      return (sums.sum_y - product) / sums.count;
    });
  });
  add_regression(registry, "regr_r2", [](Sums sums) {
    return sums.xx != 0 && sums.yy == 0 ? 1
                                        : divide_unless_zero(sums.xy * sums.xy, sums.xx * sums.yy);
  });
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
  add_double_sum(registry);
  add_aggregate<Concatenation, 2>(registry, "pg_string_agg");
  add_dispersion<{.is_sample = true, .is_deviation = false}>(registry, "var_samp");
  add_dispersion<{.is_sample = false, .is_deviation = false}>(registry, "var_pop");
  add_dispersion<{.is_sample = true, .is_deviation = true}>(registry, "stddev_samp");
  add_dispersion<{.is_sample = false, .is_deviation = true}>(registry, "stddev_pop");
  add_regressions(registry);
  registry.add_internal("pg_percentile_cont", interpolate_percentile<double>);
  registry.add_internal("pg_percentile_cont", interpolate_percentile<Interval>);
  registry.add_internal("pg_percentile_index", [](std::int64_t count, double fraction) {
    return static_cast<std::int64_t>(locate_percentile(fraction, count, false)) + 1;
  });
}

}  // namespace fenceline::dialect
