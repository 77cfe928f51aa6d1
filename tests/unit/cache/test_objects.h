#pragma once

#include <algorithm>
#include <random>

#include "common/object_reference.h"

namespace fenceline {

/// The bytes are pseudo-random, and depend only on `index`, `size` and `seed`.
inline StoredObject make_test_object(std::uint32_t index, std::size_t size = 1000,
                                     std::uint32_t seed = 0) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::minstd_rand(1 + index + (seed << 20)));
  return make_stored_object({{Epoch{1}, 1}, index, ObjectKind::kBlock}, std::move(bytes));
}

}  // namespace fenceline
