#include "cache/read_sampler.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

constexpr TableId kTable{7};
constexpr ColumnMask kColumns = 6;

void record_read(ReadSampler& sampler, const std::string& lower_bound) {
  if (const std::uint64_t count = sampler.draw_sample())
    sampler.add_sample(kTable, lower_bound, kColumns, static_cast<double>(count));
}

TEST(ReadSampler, CountsEveryReadAtLowLoad) {
  ReadSampler sampler;
  for (int index = 0; index < 100; ++index) record_read(sampler, index % 4 == 0 ? "a" : "b");
  EXPECT_EQ(sampler.take_counts(),
            (ReadCounts{{kTable, {{{"a", kColumns}, 25}, {{"b", kColumns}, 75}}}}));
  EXPECT_TRUE(sampler.take_counts().empty());
}

TEST(ReadSampler, EstimatesHighLoadFromFewSamples) {
  constexpr int kReadCount = 1'000'000;
  ReadSampler sampler;
  for (int index = 0; index < kReadCount; ++index)
    record_read(sampler, index % 2 == 0 ? "popular" : std::to_string(index));
  const auto counts = sampler.take_counts().at(kTable);
  EXPECT_LT(counts.size(), 12 * ReadSampler::kSamplesPerRate);
  EXPECT_NEAR(counts.at({"popular", kColumns}), kReadCount / 2.0, kReadCount / 8.0);
}

TEST(ReadSampler, CountsEveryReadAgainAfterLoadFalls) {
  ReadSampler sampler;
  for (int index = 0; index < 1'000'000; ++index) record_read(sampler, "a");
  for (int interval = 0; interval < 4; ++interval) sampler.take_counts();
  for (int index = 0; index < 101; ++index) record_read(sampler, "a");
  EXPECT_EQ(sampler.take_counts().at(kTable).at({"a", kColumns}), 101);
}

}  // namespace
}  // namespace fenceline
