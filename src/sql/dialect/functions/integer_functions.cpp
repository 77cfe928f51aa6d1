#include <limits>
#include <numeric>

#include "sql/dialect/duckdb_type_names.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/range_checks.h"

namespace fenceline::dialect {
namespace {

template <typename T>
T divide_integers(T dividend, T divisor) {
  check_divisor(divisor);
  return divisor == -1 ? narrow_integer<T>(-Int128{dividend}) : static_cast<T>(dividend / divisor);
}

template <typename T>
T get_remainder(T dividend, T divisor) {
  check_divisor(divisor);
  return divisor == -1 ? T{0} : static_cast<T>(dividend % divisor);
}

/// The count wraps around at the width of the promoted type.
template <typename T>
int wrap_shift_count(std::int32_t count) {
  return count & std::numeric_limits<decltype(+T{})>::digits;
}

template <typename T>
void add_overloads(FunctionRegistry& registry) {
  const std::string_view type = describe_type(SqlTraits<T>::kType.id).internal_name;
  const auto add_binary = [&](std::string_view name, std::string duckdb_sql) {
    registry.add_sql(fmt::format("{0}({1}, {1}) {1}", name, type), std::move(duckdb_sql));
  };
  for (const std::string_view name : {"+", "-", "*", "&", "|"}) {
    add_binary(name, fmt::format("({{0}} {} {{1}})", name));
  }
  add_binary("#", "xor({0}, {1})");
  // In a grouping set, `+a` is another key than `a`.
  registry.add_sql(fmt::format("+({0}) {0}", type), "coalesce({0})");
  registry.add_sql(fmt::format("~({0}) {0}", type), "(~ {0})");
  registry.add("-", [](T value) { return narrow_integer<T>(-Int128{value}); });
  for (const std::string_view name : {"abs", "@"}) {
    registry.add(name,
                 [](T value) { return value < 0 ? narrow_integer<T>(-Int128{value}) : value; });
  }
  registry.add("/", divide_integers<T>);
  registry.add("%", get_remainder<T>);
  registry.add("mod", get_remainder<T>);
  registry.add("<<", [](T value, std::int32_t count) {
    return static_cast<T>(value << wrap_shift_count<T>(count));
  });
  registry.add(">>", [](T value, std::int32_t count) {
    return static_cast<T>(value >> wrap_shift_count<T>(count));
  });
}

template <typename T>
void add_wide_overloads(FunctionRegistry& registry) {
  add_overloads<T>(registry);
  registry.add("gcd", [](T left, T right) {
    return narrow_integer<T>(std::gcd(Int128{left}, Int128{right}));
  });
  registry.add("lcm", [](T left, T right) {
    return narrow_integer<T>(std::lcm(Int128{left}, Int128{right}));
  });
  registry.add("to_hex", [](T value) {
    return fmt::format("{:x}", static_cast<std::make_unsigned_t<T>>(value));
  });
  const std::string_view type = describe_type(SqlTraits<T>::kType.id).internal_name;
  const std::string list_type = get_duckdb_type_name(SqlTraits<Array<T>>::kType);
  registry.add_sql(fmt::format("generate_series({0}, {0}, {0}) {0}[]", type),
                   fmt::format("CAST(pg_integer_series({{0}}, {{1}}, {{2}}) AS {})", list_type));
  registry.add_sql(fmt::format("generate_series({0}, {0}) {0}[]", type),
                   fmt::format("CAST(pg_integer_series({{0}}, {{1}}, 1) AS {})", list_type));
}

Array<std::int64_t> generate_integers(std::int64_t start, std::int64_t stop, std::int64_t step) {
  return generate_series<std::int64_t>(Int128{start}, Int128{stop}, (step > 0) - (step < 0),
                                       [&](Int128 value) { return value + step; });
}

}  // namespace

void add_integer_functions(FunctionRegistry& registry) {
  add_overloads<std::int16_t>(registry);
  add_wide_overloads<std::int32_t>(registry);
  add_wide_overloads<std::int64_t>(registry);
  registry.add_internal("pg_integer_series", generate_integers);
  registry.add_internal("pg_check_step", [](std::int64_t step) {
    check_series_step(step != 0);
    return step;
  });
  // Returns `value`, or throws the error `code` if it is less than `minimum`.
  registry.add_internal(
      "pg_check_minimum", [](std::int64_t value, std::int64_t minimum, std::int32_t code,
                             std::string_view message, std::string_view subject) {
        if (value >= minimum) return value;
        throw_error(add_subject(make_error(static_cast<ErrorCode>(code), "{}", message),
                                decode_error_subject(subject))
                        .error());
      });
  // A condition that the optimizer cannot remove.
  registry.add_internal("pg_opaque_true", [] { return true; });
  registry.kernels.back().stability = Stability::kVolatile;
  // Marks a volatile call in a correlated subquery; see `restrict_evaluation_order`.
  registry.add_internal("pg_for_each_outer_row", [] { return true; });
  registry.kernels.back().stability = Stability::kVolatile;
  registry.add("cast", [](bool value) { return std::int32_t{value}; });
  registry.add("cast", [](std::int32_t value) { return value != 0; });
}

}  // namespace fenceline::dialect
