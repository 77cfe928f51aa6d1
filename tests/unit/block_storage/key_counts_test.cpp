#include "block_storage/key_counts.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>

namespace fenceline {
namespace {

using RowCounts = std::map<EncodedKey, std::size_t>;

KeyRange make_value_range(const EncodedKey& value) { return {value, get_prefix_successor(value)}; }

EncodedKey encode_number(PhysicalType type, std::int64_t number) {
  if (type == PhysicalType::kInteger) return encode_key_value(number);
  if (type == PhysicalType::kWideInteger) return encode_key_value(Int128{number} * 1'000'003);
  if (type == PhysicalType::kDouble) return encode_key_value(static_cast<double>(number));
  return encode_key_value(std::string(static_cast<std::size_t>(number & 1), '\0') +
                          std::to_string(number));
}

std::string encode_rows(PhysicalType type, const RowCounts& counts,
                        std::size_t max_size = 1 << 20) {
  ColumnVector keys(PhysicalType::kBytes);
  for (const auto& [value, row_count] : counts) {
    for (std::size_t row = 0; row < row_count; ++row)
      keys.append_bytes(value + encode_key_value(static_cast<std::int64_t>(row)));
  }
  std::vector<std::uint32_t> rows(keys.size());
  std::ranges::iota(rows, 0);
  return encode_key_counts({&type, 1}, keys, rows, max_size);
}

RowCounts make_sequence(std::int64_t value_count, std::int64_t stride, std::size_t row_count) {
  RowCounts counts;
  for (std::int64_t index = 0; index < value_count; ++index)
    counts[encode_key_value(index * stride - 20)] = row_count;
  return counts;
}

TEST(KeyCountsTest, never_undercounts_and_rarely_counts_an_absent_value) {
  std::size_t absent_count = 0;
  std::size_t false_positive_count = 0;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto type = static_cast<PhysicalType>(1 + seed % 4);
    const std::uint64_t shift = random() % 60;
    const auto generate_value = [&] {
      return encode_number(type, static_cast<std::int64_t>(random()) >> shift);
    };
    RowCounts counts{{generate_value(), 2 + random() % 1000}};
    for (std::uint64_t count = random() % 100; count > 0; --count)
      counts[generate_value()] += 1 + random() % (1 + seed % 20);
    const std::string encoded = encode_rows(type, counts);
    for (const auto& [value, row_count] : counts)
      ASSERT_GE(find_key_count(encoded, make_value_range(value)), row_count);
    for (int attempt = 0; attempt < 50; ++attempt) {
      const EncodedKey value = generate_value();
      if (counts.contains(value)) continue;
      ++absent_count;
      false_positive_count += find_key_count(encoded, make_value_range(value)) == 0 ? 0 : 1;
    }
    const auto& [value, row_count] = *counts.rbegin();
    const std::string truncated = encoded.substr(0, random() % encoded.size());
    ASSERT_GE(find_key_count(truncated, make_value_range(value)).value_or(row_count), row_count);
  }
  EXPECT_LT(false_positive_count, absent_count / 400);
}

TEST(KeyCountsTest, counts_the_accounts_of_tenants) {
  std::size_t false_positive_count = 0;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::array types = {static_cast<PhysicalType>(1 + seed % 4),
                              static_cast<PhysicalType>(1 + seed / 4 % 4), PhysicalType::kInteger};
    const auto generate_prefix = [&](std::int64_t parity) {
      const auto tenant = static_cast<std::int64_t>(random() % 3);
      return encode_number(types[0], tenant) +
             encode_number(types[1], static_cast<std::int64_t>(random() % 1000) * 2 + parity);
    };
    RowCounts counts;
    for (std::uint64_t count = 1 + random() % 60; count > 0; --count)
      counts[generate_prefix(0)] += 2 + random() % 9;
    ColumnVector keys(PhysicalType::kBytes);
    for (const auto& [prefix, row_count] : counts) {
      for (std::size_t row = 0; row < row_count; ++row)
        keys.append_bytes(prefix + encode_key_value(static_cast<std::int64_t>(row / 8)));
    }
    std::vector<std::uint32_t> rows(keys.size());
    std::ranges::iota(rows, 0);
    const std::string encoded = encode_key_counts(types, keys, rows, 1 << 20);
    const std::string truncated = encoded.substr(0, random() % encoded.size());
    for (const auto& [prefix, row_count] : counts) {
      ASSERT_GE(find_key_count(encoded, make_value_range(prefix)), row_count);
      ASSERT_GE(find_key_count(truncated, make_value_range(prefix)).value_or(row_count), row_count);
      const EncodedKey longer = prefix + encode_key_value(std::int64_t{0});
      ASSERT_GE(find_key_count(encoded, make_value_range(longer)), std::min(row_count, 8UZ));
      false_positive_count +=
          find_key_count(encoded, make_value_range(generate_prefix(1))) == 0 ? 0 : 1;
    }
    std::size_t total_count = 0;
    for (std::int64_t tenant = 0; tenant < 3; ++tenant)
      total_count +=
          find_key_count(encoded, make_value_range(encode_number(types[0], tenant))).value();
    ASSERT_GE(total_count, rows.size());
  }
  EXPECT_LT(false_positive_count, 40);  // Of about 12,000.
}

TEST(KeyCountsTest, counts_dense_integers_exactly_in_about_a_byte_each) {
  const std::string encoded = encode_rows(PhysicalType::kInteger, make_sequence(50, 2, 20));
  EXPECT_LE(encoded.size(), 70);
  for (std::int64_t value = -20; value < 80; ++value)
    EXPECT_EQ(find_key_count(encoded, make_value_range(encode_key_value(value))),
              value % 2 == 0 ? 20 : 0);
}

TEST(KeyCountsTest, counts_only_a_range_within_one_value) {
  const std::string encoded = encode_rows(PhysicalType::kInteger, make_sequence(50, 2, 20));
  const EncodedKey absent = encode_key_value(std::int64_t{1});
  const EncodedKey present = encode_key_value(std::int64_t{2});
  EXPECT_EQ(find_key_count(encoded, {absent + absent, absent + present}), 0);
  EXPECT_EQ(find_key_count(encoded, {absent, present + absent}), std::nullopt);
  EXPECT_EQ(find_key_count(encoded, {absent}), std::nullopt);
  EXPECT_EQ(find_key_count(encoded, {absent.substr(0, 7), present}), std::nullopt);
  const std::vector ranges = {make_value_range(absent), make_value_range(present)};
  EXPECT_TRUE(excludes_keys(encoded, std::span(ranges).first(1)));
  EXPECT_FALSE(excludes_keys(encoded, ranges));
  EXPECT_FALSE(excludes_keys("", std::span(ranges).first(1)));
}

TEST(KeyCountsTest, omits_counts_that_are_too_large_or_implied_by_the_bounds) {
  EXPECT_EQ(encode_rows(PhysicalType::kInteger, make_sequence(1000, 1, 1)), "");
  EXPECT_EQ(encode_rows(PhysicalType::kInteger, make_sequence(1000, 999, 1), 100), "");
  EXPECT_NE(encode_rows(PhysicalType::kInteger, make_sequence(1000, 999, 1), 1100), "");
}

}  // namespace
}  // namespace fenceline
