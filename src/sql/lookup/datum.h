#pragma once

#include <algorithm>
#include <compare>
#include <span>
#include <string_view>

#include "schema/column_vector.h"
#include "sql/dialect/rounding.h"

namespace fenceline::lookup {

/// Leaves the statement, or its current execution, to the general engine. Throws `SqlException`,
/// as any error of an expression does: the general engine decides whether the statement fails.
[[noreturn]] void decline_lookup();

inline void decline_unless(bool is_supported) {
  if (!is_supported) [[unlikely]]
    decline_lookup();
}

/// One value, which owns no memory. kExact is `number` / 10^`scale`, and holds every numeric and
/// every type whose physical type is an integer.
struct Datum {
  enum class Kind : std::uint8_t { kNull, kExact, kFloat, kBytes, kArray };

  Datum() = default;
  explicit Datum(Int128 value, int digit_count = 0)
      : kind(Kind::kExact), scale(static_cast<std::uint8_t>(digit_count)), number(value) {}
  explicit Datum(std::string_view value) : kind(Kind::kBytes), bytes(value) {}
  explicit Datum(std::span<const Datum> values) : kind(Kind::kArray), elements(values) {}
  static Datum from_float(double value) {
    Datum result;
    result.kind = Kind::kFloat;
    result.real = value;
    return result;
  }

  bool is_null() const { return kind == Kind::kNull; }
  bool is_true() const { return kind == Kind::kExact && number != 0; }
  bool is_false() const { return kind == Kind::kExact && number == 0; }

  Kind kind = Kind::kNull;
  std::uint8_t scale = 0;
  union {
    Int128 number = 0;
    double real;
    std::string_view bytes;
    std::span<const Datum> elements;
  };
};

/// `scale` is that of the column's type.
[[gnu::always_inline]] inline Datum load_datum(const ColumnVector& column, std::size_t row,
                                               int scale) {
  if (column.is_null(row)) return {};
  if (column.physical_type == PhysicalType::kInteger) return Datum(column.integers[row], scale);
  if (column.physical_type == PhysicalType::kBytes) return Datum(column.get_bytes(row));
  if (column.physical_type == PhysicalType::kDouble) return Datum::from_float(column.doubles[row]);
  return Datum(column.wide_integers[row], scale);
}

/// The result refers to the bytes of `value`. Declines a numeric of more than 38 digits.
Datum to_datum(const Value& value, const DataType& type);
/// Declines a number that the physical representation of `type` cannot hold exactly.
Value to_value(const Datum& datum, const DataType& type);
/// Appends the same value.
void append_datum(ColumnVector& column, const Datum& datum, const DataType& type);

/// Whether `compare_datums` gives PostgreSQL's order for `type`.
bool is_comparable(const DataType& type);

/// These take numbers that are not NULL, give PostgreSQL's scale, and decline on overflow.
Datum rescale_number(const Datum& value, int scale,
                     RoundingMode mode = RoundingMode::kHalfAwayFromZero);
Datum multiply_numbers(const Datum& left, const Datum& right);
/// The division of numerics. Throws `SqlException` for a divisor of 0.
Datum divide_numbers(const Datum& left, const Datum& right);
inline Datum add_numbers(const Datum& left, const Datum& right) {
  const int scale = std::max(left.scale, right.scale);
  const auto get_unscaled = [scale](const Datum& value) {
    return value.scale == scale ? value.number : rescale_number(value, scale).number;
  };
  Int128 sum = 0;
  decline_unless(!__builtin_add_overflow(get_unscaled(left), get_unscaled(right), &sum));
  return Datum(sum, scale);
}

/// The values have the same kind, and are not NULL.
inline std::weak_ordering compare_datums(const Datum& left, const Datum& right) {
  if (left.kind == Datum::Kind::kBytes) return left.bytes <=> right.bytes;
  if (left.kind == Datum::Kind::kFloat) return compare_doubles(left.real, right.real);
  if (left.scale == right.scale) return left.number <=> right.number;
  const int scale = std::max(left.scale, right.scale);
  return rescale_number(left, scale).number <=> rescale_number(right, scale).number;
}

struct DatumOrder {
  bool operator()(const Datum& left, const Datum& right) const {
    return std::is_lt(compare_datums(left, right));
  }
};

/// Declines unless `value`, which has the scale of `type` if that has one, is within its range.
Datum check_range(const Datum& value, const DataType& type);

}  // namespace fenceline::lookup
