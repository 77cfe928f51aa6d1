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
constexpr std::size_t kMaxCountedColumnCount = 3;
/// A longer prefix is counted if the shorter one has at most this many values, or if its own values
/// have this many rows on average. Otherwise it is likely an invoice, whose counts few lookups use.
constexpr std::size_t kMaxUnselectiveValueCount = 16;
constexpr std::size_t kMinRowsPerPrefix = 6;

struct ValueCount {
  std::uint64_t code = 0;
  std::uint64_t row_count = 0;
};

/// Returns the prefix of `key` that ends with the value at `offset`, or an empty string if that
/// value is incomplete.
std::string_view extend_prefix(std::string_view key, std::size_t offset, PhysicalType type) {
  std::string_view remainder = key.substr(offset);
  if (!consume_key_value(remainder, type)) return {};
  return key.substr(0, key.size() - remainder.size());
}

/// The last value of `prefix` is at `offset`. Integers are not hashed: dense ones then take about a
/// bit each, and share no code.
std::uint64_t compute_code(std::string_view prefix, std::size_t offset, PhysicalType type) {
  if (type != PhysicalType::kInteger) return compute_checksum(prefix).value;
  return load_big_endian<std::uint64_t>(prefix.data() + offset) +
         (offset == 0 ? 0 : compute_checksum(prefix.substr(0, offset)).value);
}

std::vector<ValueCount> count_prefixes(std::span<const PhysicalType> types,
                                       const ColumnVector& keys,
                                       std::span<const std::uint32_t> rows) {
  std::vector<ValueCount> values;
  for (std::string_view prefix; const std::uint32_t row : rows) {
    const std::string_view key = keys.get_bytes(row);
    if (prefix.empty() || !key.starts_with(prefix)) {
      std::size_t offset = 0;
      prefix = {};
      for (const PhysicalType type : types) {
        offset = prefix.size();
        prefix = extend_prefix(key, offset, type);
        FENCELINE_ASSERT(!prefix.empty());
      }
      values.push_back({compute_code(prefix, offset, types.back())});
    }
    ++values.back().row_count;
  }
  return values;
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

  /// The number of bytes of which no bit has been read.
  std::size_t count_unread_bytes() const { return input_.size() + bit_count_ / 8; }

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

/// Returns an empty string if the list takes more than `max_size` bytes.
std::string encode_list(PhysicalType type, const std::vector<ValueCount>& values,
                        std::size_t row_count, std::size_t max_size) {
  for (const std::uint64_t codes_per_value : kCodesPerValue) {
    // Saves the sort where hashes cannot fit, as those of unique keys in narrow rows.
    const auto min_bit_count = static_cast<std::size_t>(std::bit_width(codes_per_value)) + 1;
    if (type != PhysicalType::kInteger && values.size() * min_bit_count > 8 * max_size) continue;
    std::string encoded =
        encode_counts(type, values, row_count, values.size() * codes_per_value + 1);
    if (encoded.size() <= max_size) return encoded;
  }
  return {};
}

/// `lists` start with that of the key column at `offset` of the bounds of `range`.
std::optional<std::size_t> find_prefix_count(std::string_view lists, const KeyRange& range,
                                             std::size_t offset, std::size_t max_list_count) {
  RecordReader header(lists);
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
  const std::string_view prefix = extend_prefix(range.lower, offset, type);
  if (prefix.empty() || !range.upper ||
      !(range.upper->starts_with(prefix) ||
        range.upper == get_prefix_successor(EncodedKey(prefix)))) {
    return std::nullopt;
  }
  const std::uint64_t target =
      (compute_code(prefix, offset, type) % modulus + modulus - origin) % modulus;
  const bool has_longer_prefix = prefix.size() < range.lower.size() && max_list_count > 1;
  RiceReader reader(header.get_remainder());
  std::size_t row_count = 0;
  for (std::uint64_t index = 0, code = 0; index < value_count; ++index) {
    if (code > target && (row_count == 0 || !has_longer_prefix)) return row_count;
    const std::optional<std::uint64_t> difference = reader.read_value(code_bit_count);
    const std::optional<std::uint64_t> extra_row_count = reader.read_value(count_bit_count);
    if (!difference || !extra_row_count) return std::nullopt;
    code += *difference;
    if (code == target) row_count += *extra_row_count + 1;
  }
  lists.remove_prefix(lists.size() - reader.count_unread_bytes());
  if (lists.empty() || !has_longer_prefix) return row_count;
  return std::min(
      row_count,
      find_prefix_count(lists, range, prefix.size(), max_list_count - 1).value_or(row_count));
}

}  // namespace

std::string encode_key_counts(std::span<const PhysicalType> types, const ColumnVector& keys,
                              std::span<const std::uint32_t> rows, std::size_t max_size) {
  std::vector<ValueCount> values = count_prefixes(types.first(1), keys, rows);
  // The bounds of a row group already describe consecutive serial numbers.
  if (values.size() == rows.size() && values.back().code - values.front().code + 1 == rows.size())
    return {};
  std::string lists = encode_list(types.front(), values, rows.size(), max_size);
  for (std::size_t column_count = 2;
       column_count <= std::min(types.size(), kMaxCountedColumnCount) && !lists.empty();
       ++column_count) {
    const std::size_t min_rows_per_value =
        values.size() <= kMaxUnselectiveValueCount ? 1 : kMinRowsPerPrefix;
    values = count_prefixes(types.first(column_count), keys, rows);
    if (values.size() * min_rows_per_value > rows.size()) break;
    const std::string list =
        encode_list(types[column_count - 1], values, rows.size(), max_size - lists.size());
    if (list.empty()) break;
    lists += list;
  }
  return lists;
}

std::optional<std::size_t> find_key_count(std::string_view key_counts, const KeyRange& range) {
  return find_prefix_count(key_counts, range, 0, kMaxCountedColumnCount);
}

bool excludes_keys(std::string_view key_counts, std::span<const KeyRange> ranges) {
  return std::ranges::all_of(
      ranges, [&](const KeyRange& range) { return find_key_count(key_counts, range) == 0; });
}

}  // namespace fenceline
