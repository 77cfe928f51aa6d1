#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

/// Bytes as a sequence of bits that starts at the low bit of the first byte.
namespace fenceline {

/// Returns at least 56 bits from `bit_offset` on, with zeros beyond the end of `bytes`.
inline std::uint64_t load_bits(std::string_view bytes, std::size_t bit_offset) {
  std::uint64_t word = 0;
  if (bit_offset / 8 + sizeof(word) <= bytes.size()) {
    std::memcpy(&word, &bytes[bit_offset / 8], sizeof(word));
  } else if (bit_offset / 8 < bytes.size()) {
    std::memcpy(&word, &bytes[bit_offset / 8], bytes.size() - bit_offset / 8);
  }
  return word >> bit_offset % 8;
}

/// `value` has at most 56 bits, and those that are set lie within `bytes`.
inline void set_bits(std::string& bytes, std::size_t bit_offset, std::uint64_t value) {
  std::size_t offset = bit_offset / 8;
  for (value <<= bit_offset % 8; value != 0; value >>= 8, ++offset)
    bytes[offset] = static_cast<char>(bytes[offset] | static_cast<char>(value));
}

/// Returns the bit offset that follows the first `zero_count` zeros.
inline std::size_t skip_zeros(std::string_view bitmap, std::size_t zero_count) {
  if (zero_count == 0) return 0;
  for (std::size_t offset = 0;; offset += 64) {
    std::uint64_t zeros = ~load_bits(bitmap, offset);
    const auto count = static_cast<std::size_t>(std::popcount(zeros));
    if (count >= zero_count) {
      while (--zero_count > 0) zeros &= zeros - 1;
      return offset + static_cast<std::size_t>(std::countr_zero(zeros)) + 1;
    }
    zero_count -= count;
  }
}

}  // namespace fenceline
