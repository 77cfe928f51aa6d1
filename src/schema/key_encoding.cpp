#include "schema/key_encoding.h"

#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "common/assertion.h"
#include "common/byte_order.h"

namespace fenceline {
namespace {

constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;
/// A zero byte in a byte string is followed by kEscapedZero; the string ends with 0, kTerminator.
constexpr char kEscapedZero = '\xff';
constexpr char kTerminator = '\x01';

void append_encoded(EncodedKey& key, std::int64_t value) {
  append_big_endian(key, static_cast<std::uint64_t>(value) ^ kSignBit);
}

void append_encoded(EncodedKey& key, Int128 value) {
  append_encoded(key, static_cast<std::int64_t>(value >> 64));
  append_big_endian(key, static_cast<std::uint64_t>(value));
}

std::uint64_t get_ordered_bits(double value) {
  if (value == 0) value = 0;  // -0 equals 0.
  if (std::isnan(value)) value = std::numeric_limits<double>::quiet_NaN();
  const auto bits = std::bit_cast<std::uint64_t>(value);
  return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
}

void append_encoded(EncodedKey& key, double value) {
  append_big_endian(key, get_ordered_bits(value));
}

void append_encoded(EncodedKey& key, std::string_view value) {
  for (std::size_t zero = value.find('\0'); zero != value.npos; zero = value.find('\0')) {
    key.append(value.substr(0, zero + 1)).push_back(kEscapedZero);
    value.remove_prefix(zero + 1);
  }
  key.append(value).append({'\0', kTerminator});
}

void append_encoded(EncodedKey&, Null) { fail_assertion("a key value is not NULL"); }

std::optional<Value> consume_bytes(std::string_view& key) {
  std::string value;
  while (true) {
    const std::size_t zero = key.find('\0');
    if (zero == key.npos || zero + 1 == key.size()) return std::nullopt;
    const char marker = key[zero + 1];
    value.append(key.substr(0, zero));
    key.remove_prefix(zero + 2);
    if (marker == kTerminator) return value;
    if (marker != kEscapedZero) return std::nullopt;
    value.push_back('\0');
  }
}

std::uint64_t consume_word(std::string_view& key) {
  const auto word = load_big_endian<std::uint64_t>(key.data());
  key.remove_prefix(sizeof(word));
  return word;
}

}  // namespace

void append_key_value(EncodedKey& key, const Value& value) {
  std::visit([&](const auto& alternative) { append_encoded(key, alternative); }, value);
}

void append_key_value(EncodedKey& key, const ColumnVector& column, std::size_t row) {
  switch (column.physical_type) {
    case PhysicalType::kInteger:
      return append_encoded(key, column.integers[row]);
    case PhysicalType::kWideInteger:
      return append_encoded(key, column.wide_integers[row]);
    case PhysicalType::kDouble:
      return append_encoded(key, column.doubles[row]);
    case PhysicalType::kBytes:
      return append_encoded(key, column.get_bytes(row));
  }
}

std::strong_ordering compare_key_values(const ColumnVector& column, std::size_t left_row,
                                        std::size_t right_row) {
  switch (column.physical_type) {
    case PhysicalType::kInteger:
      return column.integers[left_row] <=> column.integers[right_row];
    case PhysicalType::kWideInteger:
      return column.wide_integers[left_row] <=> column.wide_integers[right_row];
    case PhysicalType::kDouble:
      return get_ordered_bits(column.doubles[left_row]) <=>
             get_ordered_bits(column.doubles[right_row]);
    case PhysicalType::kBytes:
      return column.get_bytes(left_row) <=> column.get_bytes(right_row);
  }
  std::unreachable();
}

EncodedKey encode_key_value(const Value& value) {
  EncodedKey key;
  append_key_value(key, value);
  return key;
}

std::optional<Value> consume_key_value(std::string_view& key, PhysicalType type) {
  if (type == PhysicalType::kBytes) return consume_bytes(key);
  const bool is_wide = type == PhysicalType::kWideInteger;
  if (key.size() < (is_wide ? sizeof(Int128) : sizeof(std::int64_t))) return std::nullopt;
  const std::uint64_t word = consume_word(key);
  if (type == PhysicalType::kDouble) {
    return std::bit_cast<double>((word & kSignBit) != 0 ? word ^ kSignBit : ~word);
  }
  if (is_wide) return static_cast<Int128>(UInt128{word ^ kSignBit} << 64 | consume_word(key));
  return static_cast<std::int64_t>(word ^ kSignBit);
}

std::int64_t decode_integer_bound(std::string_view bound) {
  std::array<char, sizeof(std::int64_t)> bytes{};
  bound.copy(bytes.data(), bytes.size());
  return static_cast<std::int64_t>(load_big_endian<std::uint64_t>(bytes.data()) ^ kSignBit);
}

std::optional<EncodedKey> get_prefix_successor(EncodedKey prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return std::nullopt;
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

}  // namespace fenceline
