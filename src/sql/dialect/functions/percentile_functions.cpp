#include <cmath>

#include "sql/dialect/functions/function_registry.h"

namespace fenceline::dialect {
namespace {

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

/// Returns the bucket of the zero-based `row_index`, or NULL if that is negative.
std::optional<std::int32_t> compute_ntile(std::int32_t bucket_count, std::int64_t row_index,
                                          std::int64_t row_count) {
  if (bucket_count <= 0)
    throw_error(ErrorCode::kInvalidArgumentForNtile, "argument of ntile must be greater than zero");
  if (row_index < 0) return std::nullopt;
  // The first `larger_count` buckets have one more row.
  const std::int64_t size = row_count / bucket_count;
  const std::int64_t larger_count = row_count % bucket_count;
  return 1 + (row_index < larger_count * (size + 1) ? row_index / (size + 1)
                                                    : (row_index - larger_count) / size);
}

}  // namespace

void add_percentile_functions(FunctionRegistry& registry) {
  registry.add_internal("pg_ntile", compute_ntile);
  registry.add_internal("pg_percentile_cont", interpolate_percentile<double>);
  registry.add_internal("pg_percentile_cont", interpolate_percentile<Interval>);
  registry.add_internal("pg_percentile_index", [](std::int64_t count, double fraction) {
    return static_cast<std::int64_t>(locate_percentile(fraction, count, false)) + 1;
  });
}

}  // namespace fenceline::dialect
