#include "catalog/fragment_request.h"

#include <gtest/gtest.h>

#include <random>

namespace fenceline {
namespace {

class FragmentRequestTest : public testing::TestWithParam<int> {
 protected:
  std::uint64_t generate_number() { return random_() >> random_() % 64; }
  std::string generate_bytes() {
    std::string bytes(random_() % 3 * (random_() % 100), '\0');
    for (char& byte : bytes) byte = random_() % 2 == 0 ? ';' : static_cast<char>(random_());
    return bytes;
  }
  KeyRange generate_range() {
    return {generate_bytes(), random_() % 2 == 0 ? std::optional(generate_bytes()) : std::nullopt};
  }

  static void expect_exact_size(std::string_view bytes, auto decode) {
    for (std::size_t size = 0; size < bytes.size(); ++size)
      EXPECT_FALSE(decode(bytes.substr(0, size))) << size;
    EXPECT_FALSE(decode(std::string(bytes) + ';'));
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(FragmentRequestTest, fragment_round_trips) {
  RowQuery query;
  decltype(RowRequest::types) types;
  const std::string value = generate_bytes();
  std::vector<KeyRange> search_ranges;
  for (std::size_t position = 0, count = 1 + random_() % 40; position < count; ++position) {
    query.columns.push_back({static_cast<std::uint32_t>(generate_number())});
    types.push_back(
        static_cast<ChunkType>(random_() % (std::to_underlying(ChunkType::kWideDecimal) + 1)));
    if (GetParam() % 2 == 0) query.total_roles.push_back(static_cast<TotalRole>(random_() % 4));
    query.key_ranges.push_back(generate_range());
    if (random_() % 8 == 0) query.key_positions.push_back(position);
    if (random_() % 8 == 0) query.filter_values.emplace_back(value);
    if (random_() % 8 == 0) search_ranges.push_back(generate_range());
  }
  query.filter_position = random_() % types.size();
  if (random_() % 2 == 0) query.limit = {random_() % 1000, random_() % 2 == 0};
  const KeyRange bounds = generate_range();

  const std::string bytes = encode_fragment(query, types, search_ranges, bounds);
  const RowRequest decoded = decode_fragment(bytes).value();
  const auto get_fields = [](const RowQuery& source) {
    return std::tie(source.columns, source.key_positions, source.key_ranges, source.filter_position,
                    source.filter_values, source.limit.count, source.limit.is_backward,
                    source.total_roles);
  };
  EXPECT_TRUE(get_fields(decoded.query) == get_fields(query));
  EXPECT_EQ(decoded.types, types);
  EXPECT_EQ(decoded.search_ranges, search_ranges);
  EXPECT_EQ(decoded.bounds, bounds);
  expect_exact_size(bytes, decode_fragment);
}

TEST_P(FragmentRequestTest, request_round_trips) {
  const std::string fragment = generate_bytes();
  const std::string inline_bytes = generate_bytes();
  FragmentRequest request{.fragment = fragment, .shared_limit = generate_number()};
  request.placement.hash = random_();
  for (std::size_t count = 1 + random_() % 13; count > 0; --count) {
    const ObjectId id{{Epoch{static_cast<std::uint32_t>(generate_number())}, generate_number()},
                      static_cast<std::uint32_t>(generate_number()),
                      ObjectKind::kManifest};
    request.inputs.push_back({{id, generate_number(), Checksum{random_()}}, inline_bytes});
    request.placement.owners.push_back({random_()});
  }

  const std::string bytes = encode_fragment_request(request);
  const FragmentRequest decoded = decode_fragment_request(bytes).value();
  const auto get_fields = [](const ManifestEntry& entry) {
    return std::tie(entry.object, entry.inline_bytes);
  };
  EXPECT_TRUE(std::ranges::equal(decoded.inputs, request.inputs, {}, get_fields, get_fields));
  EXPECT_EQ(decoded.fragment, fragment);
  EXPECT_EQ(decoded.placement.hash, request.placement.hash);
  EXPECT_EQ(decoded.placement.owners, request.placement.owners);
  EXPECT_EQ(decoded.shared_limit, request.shared_limit);
  expect_exact_size(bytes, decode_fragment_request);
  request.inputs.back().object.id.kind = ObjectKind::kBlock;
  EXPECT_FALSE(decode_fragment_request(encode_fragment_request(request)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FragmentRequestTest, testing::Range(0, 20));

}  // namespace
}  // namespace fenceline
