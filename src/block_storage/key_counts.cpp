#include "block_storage/key_counts.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>
#include <vector>

#include "common/assertion.h"
#include "common/checksum.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

/// One absent value in this many gets a count. The first that fits is used. Each is a multiple of
/// 30, so that the modulus has no factor of the usual strides of identifiers.
constexpr std::array<std::uint64_t, 2> kCodesPerValue = {1050, 30};
constexpr std::uint64_t kMaxRemainderBitCount = 32;

struct ValueCount {
  std::uint64_t code = 0;
  std::uint64_t row_count = 0;
};

/// Returns the encoding of the first value of `key`, or an empty string if it is incomplete.
std::string_view get_first_value(std::string_view key, PhysicalType type) {
  std::string_view remainder = key;
  if (!consume_key_value(remainder, type)) return {};
  return key.substr(0, key.size() - remainder.size());
}

/// Integers are not hashed: dense ones then take about a bit each, and share no code.
std::uint64_t compute_code(std::string_view value, PhysicalType type) {
  return type == PhysicalType::kInteger ? load_big_endian<std::uint64_t>(value.data())
                                        : compute_checksum(value).value;
}

/// Appends Rice codes: the quotient as that many zeros and a one, and then the remainder. Bits fill
/// each byte from its lowest.
class RiceWriter {
 public:
  explicit RiceWriter(std::string& output) : output_(output) {}

  void append_value(std::uint64_t value, std::uint64_t remainder_bit_count) {
    for (std::uint64_t quotient = value >> remainder_bit_count; quotient > 0; --quotient)
      append_bit(0);
    append_bit(1);
    for (std::uint64_t bit = 0; bit < remainder_bit_count; ++bit) append_bit(value >> bit & 1);
  }

 private:
  void append_bit(std::uint64_t bit) {
    if (bit_count_ % 8 == 0) output_.push_back('\0');
    output_.back() = static_cast<char>(output_.back() | bit << bit_count_++ % 8);
  }

  std::string& output_;
  std::size_t bit_count_ = 0;
};

class RiceReader {
 public:
  explicit RiceReader(std::string_view input) : input_(input) {}

  /// Returns nothing if the input ends first.
  std::optional<std::uint64_t> read_value(std::uint64_t remainder_bit_count) {
    std::uint64_t quotient = 0;
    for (; bits_ == 0; load_bits()) {
      if (input_.empty()) return std::nullopt;
      quotient += std::exchange(bit_count_, 0);
    }
    const auto zero_count = static_cast<std::uint64_t>(std::countr_zero(bits_));
    take_bits(zero_count + 1);
    if (bit_count_ < remainder_bit_count) load_bits();
    if (bit_count_ < remainder_bit_count) return std::nullopt;
    return (quotient + zero_count) << remainder_bit_count | take_bits(remainder_bit_count);
  }

 private:
  void load_bits() {
    for (; bit_count_ < 56 && !input_.empty(); bit_count_ += 8, input_.remove_prefix(1))
      bits_ |= std::uint64_t{static_cast<std::uint8_t>(input_.front())} << bit_count_;
  }

  std::uint64_t take_bits(std::uint64_t count) {
    bit_count_ -= count;
    return std::exchange(bits_, bits_ >> count) & ((std::uint64_t{1} << count) - 1);
  }

  std::string_view input_;
  /// Holds `bit_count_` bits, at most 63. The others are zero.
  std::uint64_t bits_ = 0;
  std::uint64_t bit_count_ = 0;
};

/// Keeps the sum of the quotients below twice `value_count`.
std::uint64_t choose_remainder_bit_count(std::uint64_t sum, std::uint64_t value_count) {
  return static_cast<std::uint64_t>(std::bit_width(sum / value_count / 2));
}

std::string encode_counts(PhysicalType type, std::vector<ValueCount> values, std::size_t row_count,
                          std::uint64_t modulus) {
  // Counting from the first value keeps dense integers from wrapping around.
  const std::uint64_t origin = values.front().code % modulus;
  for (ValueCount& value : values) value.code = (value.code % modulus + modulus - origin) % modulus;
  std::ranges::stable_sort(values, {}, &ValueCount::code);
  const std::uint64_t code_bit_count =
      choose_remainder_bit_count(values.back().code, values.size());
  const std::uint64_t count_bit_count = choose_remainder_bit_count(row_count, values.size());
  std::string encoded;
  for (const std::uint64_t field : {std::uint64_t{std::to_underlying(type)}, values.size(), modulus,
                                    origin, code_bit_count, count_bit_count}) {
    append_varint(encoded, field);
  }
  RiceWriter writer(encoded);
  for (std::uint64_t previous_code = 0; const ValueCount& value : values) {
    writer.append_value(value.code - std::exchange(previous_code, value.code), code_bit_count);
    writer.append_value(value.row_count - 1, count_bit_count);
  }
  return encoded;
}

}  // namespace

std::string encode_key_counts(PhysicalType type, const ColumnVector& keys,
                              std::span<const std::uint32_t> rows, std::size_t max_size) {
  std::vector<ValueCount> values;
  for (std::string_view value; const std::uint32_t row : rows) {
    const std::string_view key = keys.get_bytes(row);
    if (value.empty() || !key.starts_with(value)) {
      value = get_first_value(key, type);
      FENCELINE_ASSERT(!value.empty());
      values.push_back({compute_code(value, type)});
    }
    ++values.back().row_count;
  }
  // The bounds of a row group already describe consecutive serial numbers.
  if (values.size() == rows.size() && values.back().code - values.front().code + 1 == rows.size())
    return {};
  for (const std::uint64_t codes_per_value : kCodesPerValue) {
    // Saves the sort where hashes cannot fit, as those of unique keys in narrow rows.
    const auto min_bit_count = static_cast<std::size_t>(std::bit_width(codes_per_value)) + 1;
    if (type != PhysicalType::kInteger && values.size() * min_bit_count > 8 * max_size) continue;
    std::string encoded =
        encode_counts(type, values, rows.size(), values.size() * codes_per_value + 1);
    if (encoded.size() <= max_size) return encoded;
  }
  return {};
}

std::optional<std::size_t> find_key_count(std::string_view key_counts, const KeyRange& range) {
  RecordReader header(key_counts);
  const std::uint64_t type_code = header.read_varint();
  const std::uint64_t value_count = header.read_varint();
  const std::uint64_t modulus = header.read_varint();
  const std::uint64_t origin = header.read_varint();
  const std::uint64_t code_bit_count = header.read_varint();
  const std::uint64_t count_bit_count = header.read_varint();
  if (header.is_at_end() || type_code > std::to_underlying(PhysicalType::kBytes) ||
      origin >= modulus || std::max(code_bit_count, count_bit_count) > kMaxRemainderBitCount) {
    return std::nullopt;
  }
  const auto type = static_cast<PhysicalType>(type_code);
  const std::string_view value = get_first_value(range.lower, type);
  if (value.empty() || !range.upper ||
      !(range.upper->starts_with(value) ||
        range.upper == get_prefix_successor(EncodedKey(value)))) {
    return std::nullopt;
  }
  const std::uint64_t target = (compute_code(value, type) % modulus + modulus - origin) % modulus;
  RiceReader reader(header.get_remainder());
  std::size_t row_count = 0;
  for (std::uint64_t index = 0, code = 0; index < value_count && code <= target; ++index) {
    const std::optional<std::uint64_t> difference = reader.read_value(code_bit_count);
    const std::optional<std::uint64_t> extra_row_count = reader.read_value(count_bit_count);
    if (!difference || !extra_row_count) return std::nullopt;
    code += *difference;
    if (code == target) row_count += *extra_row_count + 1;
  }
  return row_count;
}

bool excludes_keys(std::string_view key_counts, std::span<const KeyRange> ranges) {
  return std::ranges::all_of(
      ranges, [&](const KeyRange& range) { return find_key_count(key_counts, range) == 0; });
}

}  // namespace fenceline
