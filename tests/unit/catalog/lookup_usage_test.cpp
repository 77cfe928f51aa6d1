#include <gtest/gtest.h>

#include "catalog/lookup_reader.h"

namespace fenceline {
namespace {

TEST(LookupUsageTest, StaysExceededWhenAnotherScanRaisesTheLimit) {
  LookupUsage usage;
  usage.row_group_count = kMaxExtraRowGroupCount;
  EXPECT_FALSE(usage.exceeds_limits());
  ++usage.row_group_count;
  EXPECT_TRUE(usage.exceeds_limits());
  ++usage.key_range_count;
  EXPECT_TRUE(usage.exceeds_limits());
}

}  // namespace
}  // namespace fenceline
