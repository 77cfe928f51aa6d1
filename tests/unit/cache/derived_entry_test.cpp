#include "cache/derived_entry.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace fenceline {
namespace {

const Extent kSource{.checksum = {7}};

RC_GTEST_PROP(DerivedEntryTest, decodes_only_with_its_own_source_and_parameter,
              (const std::string& parameter, const std::string& value)) {
  const std::string entry = encode_derived_entry(kSource, parameter, value);
  RC_ASSERT(get_derived_entry_size(entry) == entry.size());
  RC_ASSERT(decode_derived_entry(kSource, parameter, entry) == value);
  RC_ASSERT(!decode_derived_entry(kSource, parameter + "x", entry));
  RC_ASSERT(!decode_derived_entry({}, parameter, entry));
}

RC_GTEST_PROP(DerivedEntryTest, rejects_a_damaged_entry, (const std::string& value)) {
  std::string entry = encode_derived_entry(kSource, "key", value);
  const auto offset =
      *rc::gen::resize(100, rc::gen::inRange<std::size_t>(kDerivedEntryHeaderSize, entry.size()));
  RC_ASSERT(!decode_derived_entry(kSource, "key", entry.substr(0, offset)));
  entry[offset] = static_cast<char>(entry[offset] ^ *rc::gen::inRange(1, 256));
  RC_ASSERT(!decode_derived_entry(kSource, "key", entry));
}

TEST(DerivedEntryTest, omits_a_value_whose_size_exceeds_the_header) {
  EXPECT_EQ(encode_derived_entry(kSource, std::string(1 << 16, 'x'), "rows"), "");
}

}  // namespace
}  // namespace fenceline
