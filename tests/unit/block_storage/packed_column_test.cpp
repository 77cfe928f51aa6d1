#include "block_storage/packed_column.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

#include "block_storage/packed_strings.h"

namespace fenceline {
namespace {

/// Draws columns whose shapes reach every encoding.
class ColumnGenerator {
 public:
  explicit ColumnGenerator(std::uint64_t seed) : random_(seed) {}

  std::size_t draw_below(std::size_t limit) { return random_() % limit; }

  ColumnVector draw_column(PhysicalType type, std::size_t row_count) {
    const std::size_t null_percent = std::array{0, 0, 3, 50, 100}[draw_below(5)];
    const std::size_t repeat_percent = std::array{0, 0, 50, 95}[draw_below(4)];
    std::vector<Value> dictionary(draw_below(3) == 0 ? 1 + draw_below(200) : 0);
    for (Value& value : dictionary) value = draw_value(type);
    ColumnVector column(type);
    Value value = draw_value(type);
    for (std::size_t row = 0; row < row_count; ++row) {
      if (draw_below(100) >= repeat_percent)
        value = dictionary.empty() ? draw_value(type) : dictionary[draw_below(dictionary.size())];
      column.append_value(draw_below(100) < null_percent ? Value() : value);
    }
    return column;
  }

 private:
  std::uint64_t draw_bits() { return random_() >> draw_below(64); }

  std::int64_t draw_integer() {
    constexpr std::array<std::int64_t, 5> kExtremes = {INT64_MIN, INT64_MAX, -1, 0, 1};
    if (shape_ == 0) return kExtremes[draw_below(kExtremes.size())];
    if (shape_ == 1) return static_cast<std::int64_t>(base_ + (random_() >> shift_));
    if (shape_ == 2) return static_cast<std::int64_t>((random_() >> shift_) * step_ - base_);
    if (shape_ == 3 && draw_below(20) == 0) counter_ = 0;
    counter_ += shape_ == 3 ? step_ : random_() >> shift_;
    return static_cast<std::int64_t>(counter_ - base_);
  }

  std::string draw_string() {
    std::string text;
    if (shape_ == 1) text = "INV-000";
    if (shape_ == 2) text = fmt::format("Product {} ", draw_below(1 + shift_));
    for (std::size_t count = shape_ == 3 ? draw_below(20) : 0; count > 0; --count)
      text += fmt::format("word number {}, ", draw_below(5));
    for (std::size_t count = step_ % 2 == 0 ? shift_ : draw_below(1 + shift_); count > 0; --count)
      text.push_back(static_cast<char>('a' + draw_below(alphabet_size_)));
    return text;
  }

  Value draw_value(PhysicalType type) {
    constexpr std::array<double, 6> kSpecial = {0.0, -0.0, NAN, INFINITY, -INFINITY, 5e-324};
    if (type == PhysicalType::kBytes) return draw_string();
    const std::int64_t integer = draw_integer();
    if (type == PhysicalType::kInteger) return integer;
    if (type == PhysicalType::kWideInteger)
      return step_ % 2 == 0 ? Int128{integer} : Int128{integer} << 64 ^ draw_integer();
    if (shape_ == 0) return kSpecial[draw_below(1 + shift_ % kSpecial.size())];
    return step_ % 2 == 0 ? static_cast<double>(integer) / 100 : std::bit_cast<double>(integer);
  }

  std::mt19937_64 random_;
  std::size_t shape_ = draw_below(5);
  std::size_t shift_ = draw_below(64);
  std::size_t alphabet_size_ = std::min((1UZ << draw_below(9)) + draw_below(2), 256UZ);
  std::uint64_t base_ = draw_bits();
  std::uint64_t step_ = draw_bits();
  std::uint64_t counter_ = 0;
};

bool has_same_bits(const ColumnVector& left, const ColumnVector& right) {
  for (std::size_t row = 0; row < left.size(); ++row) {
    if (left.is_null(row) != right.is_null(row)) return false;
  }
  return left.integers == right.integers && left.wide_integers == right.wide_integers &&
         std::ranges::equal(std::as_bytes(std::span(left.doubles)),
                            std::as_bytes(std::span(right.doubles))) &&
         left.offsets == right.offsets && left.bytes == right.bytes;
}

constexpr std::array kTypes = {PhysicalType::kInteger, PhysicalType::kWideInteger,
                               PhysicalType::kDouble, PhysicalType::kBytes};

TEST(PackedColumnTest, returns_any_rows_of_any_column_bit_for_bit) {
  for (std::uint64_t seed = 0; seed < 6000; ++seed) {
    ColumnGenerator generator(seed);
    const std::size_t row_count = std::array{generator.draw_below(20), generator.draw_below(512),
                                             kMaxPackedRowCount}[generator.draw_below(3)];
    const std::size_t offset = generator.draw_below(3);
    const ColumnVector column = generator.draw_column(kTypes[seed % 4], offset + row_count + 1);
    std::string bytes;
    pack_column(column, {offset, offset + row_count}, bytes);
    const std::size_t first = generator.draw_below(row_count + 1);
    const RowRange part{first, first + generator.draw_below(row_count - first + 1)};
    ColumnVector actual(column.physical_type);
    ColumnVector expected(column.physical_type);
    for (const RowRange rows : {part, RowRange{0, row_count}}) {
      ASSERT_TRUE(unpack_column(bytes, row_count, rows, actual)) << "seed=" << seed;
      expected.append_range(column, offset + rows.first, rows.size());
      ASSERT_TRUE(has_same_bits(actual, expected)) << "seed=" << seed;
    }
  }
}

TEST(PackedColumnTest, rejects_truncated_bytes_and_survives_corrupt_ones) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    ColumnGenerator generator(seed);
    const ColumnVector column = generator.draw_column(kTypes[seed % 4], 100);
    std::string bytes;
    pack_column(column, {0, 100}, bytes);
    ColumnVector truncated(column.physical_type);
    const std::string prefix = bytes.substr(0, generator.draw_below(bytes.size()));
    EXPECT_FALSE(unpack_column(prefix, 100, {0, 100}, truncated)) << "seed=" << seed;
    bytes[generator.draw_below(std::min(bytes.size(), 24UZ))] = static_cast<char>(seed / 4);
    ColumnVector corrupt(column.physical_type);
    EXPECT_TRUE(!unpack_column(bytes, 100, {0, 100}, corrupt) || corrupt.size() == 100);
  }
}

TEST(PackedColumnTest, needs_little_more_than_the_entropy_of_usual_columns) {
  std::mt19937_64 random(1);
  const auto measure_size = [](PhysicalType type, auto make_value) {
    ColumnVector column(type);
    for (std::int64_t row = 0; row < 256; ++row) column.append_value(make_value(row));
    std::string bytes;
    pack_column(column, {0, 256}, bytes);
    return bytes.size();
  };
  const auto draw_byte = [&] { return static_cast<std::int64_t>(random() % 256); };
  using enum PhysicalType;
  EXPECT_LE(measure_size(kInteger, [](auto row) { return 1'000'000 + 7 * row; }), 8);
  EXPECT_LE(measure_size(kInteger, [](auto row) { return row / 32; }), 12);
  EXPECT_LE(measure_size(kInteger, [](auto) { return Value(); }), 10);
  EXPECT_LE(measure_size(kInteger, [&](auto) { return draw_byte() * 1'000'000; }), 270);
  EXPECT_LE(measure_size(kInteger, [&](auto) { return 1L << draw_byte() % 4 * 15; }), 100);
  EXPECT_LE(measure_size(kWideInteger, [&](auto) { return Int128{draw_byte() - 99}; }), 270);
  EXPECT_LE(measure_size(kDouble, [&](auto) { return static_cast<double>(draw_byte()) / 100; }),
            270);
  const auto make_description = [&](auto row) {
    return fmt::format("{} {:016x}", row % 3 == 0 ? "Voice minutes" : "Data transfer", random());
  };
  EXPECT_LE(measure_size(kBytes, make_description), 256 * 8 + 100);
  const auto make_letter = [](auto row) {
    return fmt::format("Customer {0}: your invoice for the last month is attached as {0}.pdf", row);
  };
  EXPECT_LE(measure_size(kBytes, make_letter), 256 * 6);
}

}  // namespace
}  // namespace fenceline
