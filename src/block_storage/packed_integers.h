#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string>

#include "block_storage/byte_reader.h"
#include "block_storage/chunk_decoder.h"

/// The integer encodings of packed_column.h. Arithmetic wraps around, so every 64-bit value is
/// valid. Readers refer to their input, and throw MalformedInput.
namespace fenceline {

inline constexpr std::size_t kMaxPackedRowCount = 512;

template <typename T>
using PageArray = std::array<T, kMaxPackedRowCount>;

/// Appends `get_value(0)` to `get_value(count - 1)`, each of which fits in `width` bits.
void append_bits(std::string& output, std::size_t count, unsigned width, auto get_value) {
  if (width == 0) return;
  const std::size_t start = output.size();
  const std::size_t end = start + (count * width + 7) / 8;
  output.resize_and_overwrite(end + sizeof(std::uint64_t), [&](char* bytes, std::size_t) {
    char* next = bytes + start;
    std::uint64_t word = 0;
    unsigned bit_count = 0;
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint64_t value = get_value(index);
      word |= value << bit_count;
      if ((bit_count += width) < 64) continue;
      std::memcpy(next, &word, sizeof(word));
      next += sizeof(word);
      bit_count -= 64;
      word = bit_count == 0 ? 0 : value >> (width - bit_count);
    }
    std::memcpy(next, &word, sizeof(word));
    return end;
  });
}

/// Reads the result of `append_bits`.
class BitArray {
 public:
  BitArray() = default;
  BitArray(ByteReader& input, std::size_t count, unsigned width);

  std::uint64_t get_value(std::size_t index) const { return load_word(index) & mask_; }
  /// Returns the bits from value `index` on: at least 57, which are zero past the end.
  std::uint64_t load_word(std::size_t index) const {
    const std::size_t bit_offset = index * width_;
    std::uint64_t word = 0;
    if (bit_offset / 8 + sizeof(word) > bytes_.size())
      return last_word_ >> (bit_offset - last_word_bit_offset_);
    std::memcpy(&word, bytes_.data() + bit_offset / 8, sizeof(word));
    return word >> (bit_offset % 8);
  }
  unsigned get_width() const { return width_; }

 private:
  std::string_view bytes_;
  unsigned width_ = 0;
  std::uint64_t mask_ = 0;
  /// The last 8 bytes, or all if there are fewer.
  std::uint64_t last_word_ = 0;
  std::size_t last_word_bit_offset_ = 0;
};

/// Appends the minimum of `values`, the common divisor of their distances from it, and the
/// quotients at one bit width.
void append_frame(std::string& output, std::span<const std::int64_t> values);

class FrameReader {
 public:
  FrameReader() = default;
  FrameReader(ByteReader& input, std::size_t count);

  std::uint64_t get_value(std::size_t index) const {
    return minimum_ + divisor_ * quotients_.get_value(index);
  }
  bool is_constant() const { return quotients_.get_width() == 0; }

 private:
  std::uint64_t minimum_ = 0;
  std::uint64_t divisor_ = 1;
  BitArray quotients_;
};

/// Maps each row to one of the stored values, which are the *entries*.
struct RowMapping {
  enum class Kind : std::uint8_t { kIdentity, kRuns, kDictionary };

  /// Whether the leading values show that runs would not pay.
  template <typename T>
  static bool starts_without_runs(std::span<const T> values) {
    const auto prefix = values.first(std::min(values.size(), kMaxDistinctPrefix));
    return prefix.size() < values.size() && std::ranges::adjacent_find(prefix) == prefix.end();
  }

  /// Makes one entry for each run of equal values.
  template <typename T>
  void find_runs(std::span<const T> values) {
    kind = Kind::kRuns;
    std::size_t count = values.empty() ? 0 : 1;
    first_rows[0] = 0;
    for (std::size_t row = 1; row < values.size(); ++row) {
      first_rows[count] = static_cast<std::uint16_t>(row);
      count += values[row] != values[row - 1] ? 1 : 0;
    }
    entry_count = count;
  }

  /// Makes one entry for each distinct value. Returns false if they exceed `max_entry_count`, which
  /// is at most half of `kMaxPackedRowCount`.
  template <typename T>
  bool find_distinct(std::span<const T> values, std::size_t max_entry_count, auto compute_hash) {
    constexpr unsigned kSlotBitCount = 10;
    // Each slot has an entry's index plus 1, or 0.
    std::array<std::uint16_t, 1U << kSlotBitCount> slots{};
    kind = Kind::kDictionary;
    entry_count = 0;
    for (std::size_t row = 0; row < values.size(); ++row) {
      std::size_t slot = compute_hash(values[row]) * 0x9e3779b97f4a7c15 >> (64 - kSlotBitCount);
      while (slots[slot] != 0 && values[first_rows[slots[slot] - 1U]] != values[row])
        slot = (slot + 1) % slots.size();
      if (slots[slot] == 0) {
        if (entry_count == max_entry_count || (row == kMaxDistinctPrefix && entry_count == row))
          return false;
        first_rows[entry_count++] = static_cast<std::uint16_t>(row);
        slots[slot] = static_cast<std::uint16_t>(entry_count);
      }
      codes[row] = slots[slot] - 1;
    }
    return true;
  }

  void append_mapping(std::string& output, std::size_t row_count) const;

  /// So many leading rows without a repetition show that a dictionary would not pay.
  static constexpr std::size_t kMaxDistinctPrefix = 40;

  Kind kind = Kind::kIdentity;
  std::size_t entry_count = 0;
  /// By entry. Unused for kIdentity.
  PageArray<std::uint16_t> first_rows;
  /// By row. Only for kDictionary.
  PageArray<std::int64_t> codes;
};

/// Sets the first elements of `entries` to the entries of `rows`. Returns the number of entries.
std::size_t read_mapping(ByteReader& input, std::size_t row_count, RowRange rows,
                         PageArray<std::uint16_t>& entries);

/// Subtracts a multiple of the row number, maps the rows, and appends the entries as a frame.
void append_integers(std::string& output, std::span<const std::int64_t> values);
/// `values` has one element for each of `rows`.
void read_integers(ByteReader& input, std::size_t row_count, RowRange rows, std::int64_t* values);

}  // namespace fenceline
