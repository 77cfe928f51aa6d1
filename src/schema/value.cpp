#include "schema/value.h"

#include <bit>
#include <cmath>

#include "common/assertion.h"

namespace fenceline {

std::weak_ordering compare_doubles(double left, double right) {
  if (left < right) return std::weak_ordering::less;
  if (left > right) return std::weak_ordering::greater;
  return std::isnan(left) <=> std::isnan(right);
}

bool are_identical(const Value& left, const Value& right) {
  const auto* first = std::get_if<double>(&left);
  const auto* second = std::get_if<double>(&right);
  if (first == nullptr || second == nullptr) return left == right;
  return std::bit_cast<std::uint64_t>(*first) == std::bit_cast<std::uint64_t>(*second);
}

std::weak_ordering compare_values(const Value& left, const Value& right) {
  if (is_null(left) || is_null(right)) return is_null(left) <=> is_null(right);
  FENCELINE_ASSERT(left.index() == right.index());
  if (const auto* integer = std::get_if<std::int64_t>(&left)) {
    return *integer <=> std::get<std::int64_t>(right);
  }
  if (const auto* wide = std::get_if<Int128>(&left)) return *wide <=> std::get<Int128>(right);
  if (const auto* real = std::get_if<double>(&left)) {
    return compare_doubles(*real, std::get<double>(right));
  }
  return std::get<std::string>(left) <=> std::get<std::string>(right);
}

}  // namespace fenceline
