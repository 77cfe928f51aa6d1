#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <limits>
#include <sstream>
#include <string>
#include <vector>

#include "common/object_reference.h"

/// Seeded property tests. The `draw_` functions may be called only within `check_property`.
namespace fenceline {

/// Runs `property` from a fixed seed.
void check_property(const auto& property) {
  rc::detail::TestParams parameters;
  parameters.seed = 1;
  parameters.maxSuccess = 200;
  const auto result = rc::detail::checkTestable(property, rc::detail::TestMetadata(), parameters);
  std::ostringstream message;
  rc::detail::printResultMessage(result, message);
  EXPECT_TRUE(result.template is<rc::detail::SuccessResult>()) << message.str();
}

/// Returns a number below `limit`.
template <typename Integer>
Integer draw_integer(Integer limit = std::numeric_limits<Integer>::max()) {
  return *rc::gen::resize(100, rc::gen::inRange<Integer>(0, limit));
}

inline bool draw_boolean() { return draw_integer(2) == 0; }

inline std::string draw_bytes() { return *rc::gen::arbitrary<std::string>(); }

/// Protobuf accepts only UTF-8 in a string field.
inline std::string draw_name() {
  return *rc::gen::container<std::string>(rc::gen::inRange<char>(' ', '~'));
}

/// Returns between `min_count` and `max_count` results of `draw_element`.
auto draw_list(int min_count, int max_count, const auto& draw_element) {
  std::vector<decltype(draw_element())> elements;
  for (int count = min_count + draw_integer(max_count - min_count + 1); count > 0; --count)
    elements.push_back(draw_element());
  return elements;
}

inline TransactionId draw_transaction_id() {
  return {Epoch{1 + draw_integer<std::uint32_t>()}, draw_integer<std::uint64_t>() >> 16};
}

inline ObjectReference draw_reference(ObjectKind kind) {
  return {{draw_transaction_id(), draw_integer<std::uint32_t>(), kind},
          draw_integer<std::uint64_t>(),
          Checksum{draw_integer<std::uint64_t>()}};
}

inline ObjectReference draw_reference() {
  return draw_reference(static_cast<ObjectKind>(1 + draw_integer(6)));
}

inline Extent draw_extent(const ObjectId& object) {
  return {object, draw_integer<std::uint64_t>(), draw_integer<std::uint64_t>(),
          Checksum{draw_integer<std::uint64_t>()}};
}

}  // namespace fenceline
