#include <gtest/gtest.h>

#include "cache/memory_tier.h"

namespace fenceline {
namespace {

TEST(ResultAdmission, requires_a_second_offer_once_the_cache_is_full) {
  MemoryTier memory({.memory_size = 1 << 20});
  Extent extent{};
  extent.object.kind = ObjectKind::kManifest;
  EXPECT_TRUE(memory.admit_result(extent, "first"));
  for (extent.offset = 0; extent.offset < 200; ++extent.offset)
    memory.insert_bytes(extent, SharedBytes(std::string(8 << 10, 'x')), false);
  // One hash in 65,536 matches by chance.
  int admitted_count = 0;
  for (int number = 0; number < 100; ++number) {
    admitted_count += memory.admit_result(extent, std::to_string(number)) ? 1 : 0;
    EXPECT_TRUE(memory.admit_result(extent, std::to_string(number)));
  }
  EXPECT_LT(admitted_count, 10);
}

}  // namespace
}  // namespace fenceline
