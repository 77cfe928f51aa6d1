#include "block_storage/packed_integers.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "common/record_codec.h"

namespace fenceline {
namespace {

/// A wider value that does not start at a byte boundary could span 9 bytes.
constexpr unsigned kMaxUnalignedWidth = 57;
constexpr std::uint8_t kDivisorFlag = 0x80;
/// About the size of a mapping's header and of its frame's header.
constexpr std::size_t kMappingBitCount = 32;

using Integers = std::span<const std::int64_t>;

std::uint64_t subtract_wrapping(std::int64_t minuend, std::int64_t subtrahend) {
  return static_cast<std::uint64_t>(minuend) - static_cast<std::uint64_t>(subtrahend);
}

void append_zigzag(std::string& output, std::int64_t value) {
  append_varint(output,
                static_cast<std::uint64_t>(value) << 1 ^ static_cast<std::uint64_t>(value >> 63));
}

struct Frame {
  explicit Frame(Integers values) {
    if (values.empty()) return;
    // Independent lanes, because one chain of comparisons waits for the latency of each.
    constexpr std::size_t kLaneCount = 8;
    std::array<std::int64_t, kLaneCount> minima;
    minima.fill(values.front());
    std::array<std::int64_t, kLaneCount> maxima = minima;
    const auto include_value = [&](std::size_t lane, std::int64_t value) {
      minima[lane] = std::min(minima[lane], value);
      maxima[lane] = std::max(maxima[lane], value);
    };
    Integers remaining = values;
    for (; remaining.size() >= kLaneCount; remaining = remaining.subspan(kLaneCount)) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) include_value(lane, remaining[lane]);
    }
    for (const std::int64_t value : remaining) include_value(0, value);
    const std::int64_t lowest = std::ranges::min(minima);
    const std::int64_t highest = std::ranges::max(maxima);
    minimum = lowest;
    const std::uint64_t range = subtract_wrapping(highest, lowest);
    if (range == 0) return;
    divisor = range;
    for (std::size_t index = 0; index < values.size() && divisor > 1; ++index)
      divisor = std::gcd(divisor, subtract_wrapping(values[index], lowest) % divisor);
    width = static_cast<unsigned>(std::bit_width(range / divisor));
    if (width > kMaxUnalignedWidth) width = 64;
  }

  /// `get_value` returns some of the constructor's values.
  void append_values(std::string& output, std::size_t count, auto get_value) const {
    output.push_back(static_cast<char>(width | (divisor > 1 ? kDivisorFlag : 0U)));
    append_zigzag(output, minimum);
    const auto get_distance = [get_value, base = minimum](std::size_t index) {
      return subtract_wrapping(get_value(index), base);
    };
    if (divisor == 1) return append_bits(output, count, width, get_distance);
    append_varint(output, divisor);
    append_bits(output, count, width,
                [&](std::size_t index) { return get_distance(index) / divisor; });
  }

  std::int64_t minimum = 0;
  std::uint64_t divisor = 1;
  unsigned width = 0;
};

/// The smallest encoding of `values`, from which `slope` times the row number has been subtracted.
class IntegerEncoding {
 public:
  IntegerEncoding(Integers values, std::int64_t slope)
      : values_(values), slope_(slope), frame_(values), bit_count_(values.size() * frame_.width) {
    if (frame_.width == 0 || RowMapping::starts_without_runs(values)) return;
    mapping_.find_runs(values);
    const std::size_t length_width = std::bit_width(values.size() / mapping_.entry_count) + 1;
    if (!accept_size(mapping_.entry_count * (frame_.width + length_width)))
      mapping_.kind = RowMapping::Kind::kIdentity;
  }

  void try_dictionary() {
    RowMapping dictionary;
    const auto compute_hash = [](std::int64_t value) {
      return static_cast<std::uint64_t>(value ^ value >> 32);
    };
    if (dictionary.find_distinct(values_, values_.size() / 2, compute_hash) &&
        accept_size(dictionary.entry_count * frame_.width +
                    values_.size() * std::bit_width(dictionary.entry_count - 1))) {
      mapping_ = dictionary;
    }
  }

  std::size_t get_bit_count() const { return bit_count_; }

  void append_encoding(std::string& output) const {
    append_zigzag(output, slope_);
    mapping_.append_mapping(output, values_.size());
    if (mapping_.kind == RowMapping::Kind::kIdentity) {
      frame_.append_values(output, values_.size(),
                           [values = values_](std::size_t row) { return values[row]; });
    } else {
      frame_.append_values(output, mapping_.entry_count,
                           [&](std::size_t entry) { return values_[mapping_.first_rows[entry]]; });
    }
  }

 private:
  bool accept_size(std::size_t mapped_bit_count) {
    if (mapped_bit_count + kMappingBitCount >= bit_count_) return false;
    bit_count_ = mapped_bit_count + kMappingBitCount;
    return true;
  }

  Integers values_;
  std::int64_t slope_;
  Frame frame_;
  std::size_t bit_count_;
  RowMapping mapping_;
};

/// Returns the step between most of the leading values, as of a counter that may restart. Otherwise
/// returns the mean step if the values ascend, as timestamps often do, or 0.
std::int64_t estimate_slope(Integers values) {
  constexpr std::size_t kStepCount = 16;
  if (values.size() <= kStepCount) return 0;
  std::array<std::int64_t, kStepCount> steps{};
  for (std::size_t row = 0; row < kStepCount; ++row)
    steps[row] = static_cast<std::int64_t>(subtract_wrapping(values[row + 1], values[row]));
  for (const std::size_t row : {0, 5, 10}) {
    if (std::cmp_greater(std::ranges::count(steps, steps[row]), kStepCount / 2)) return steps[row];
  }
  if (std::ranges::min(steps) < 0) return 0;
  return static_cast<std::int64_t>(subtract_wrapping(values.back(), values.front()) /
                                   (values.size() - 1));
}

}  // namespace

BitArray::BitArray(ByteReader& input, std::size_t count, unsigned width) : width_(width) {
  if (width > kMaxUnalignedWidth && width != 64) throw MalformedInput("a bit width is invalid");
  if (width == 0) return;
  bytes_ = input.read_bytes((count * width + 7) / 8);
  mask_ = ~std::uint64_t{0} >> (64 - width);
  const std::size_t last_size = std::min(bytes_.size(), sizeof(last_word_));
  std::memcpy(&last_word_, bytes_.data() + bytes_.size() - last_size, last_size);
  last_word_bit_offset_ = 8 * (bytes_.size() - last_size);
}

void append_frame(std::string& output, Integers values) {
  Frame(values).append_values(output, values.size(),
                              [values](std::size_t index) { return values[index]; });
}

FrameReader::FrameReader(ByteReader& input, std::size_t count) {
  const auto header = input.read_value<std::uint8_t>();
  minimum_ = input.read_zigzag();
  if ((header & kDivisorFlag) != 0) divisor_ = input.read_varint();
  quotients_ = BitArray(input, count, header & (kDivisorFlag - 1U));
}

void RowMapping::append_mapping(std::string& output, std::size_t row_count) const {
  append_varint(output, kind == Kind::kIdentity ? 0 : entry_count << 2 | std::to_underlying(kind));
  if (kind == Kind::kDictionary) append_frame(output, {codes.data(), row_count});
  if (kind != Kind::kRuns) return;
  PageArray<std::int64_t> lengths;
  for (std::size_t run = 0; run < entry_count; ++run) {
    const std::size_t end = run + 1 < entry_count ? first_rows[run + 1] : row_count;
    lengths[run] = static_cast<std::int64_t>(end - first_rows[run]);
  }
  append_frame(output, {lengths.data(), entry_count});
}

std::size_t read_mapping(ByteReader& input, std::size_t row_count, RowRange rows,
                         PageArray<std::uint16_t>& entries) {
  const std::uint64_t header = input.read_varint();
  if (header == 0) {
    std::iota(entries.data(), entries.data() + rows.size(), static_cast<std::uint16_t>(rows.first));
    return row_count;
  }
  const std::size_t entry_count = header >> 2;
  if (entry_count > row_count) throw MalformedInput("a column has more entries than rows");
  if ((header & 3) == std::to_underlying(RowMapping::Kind::kDictionary)) {
    const FrameReader codes(input, row_count);
    for (std::size_t row = rows.first; row < rows.end; ++row) {
      const std::uint64_t code = codes.get_value(row);
      if (code >= entry_count) throw MalformedInput("a code exceeds its dictionary");
      entries[row - rows.first] = static_cast<std::uint16_t>(code);
    }
    return entry_count;
  }
  const FrameReader lengths(input, entry_count);
  std::size_t run_end = 0;
  for (std::size_t run = 0, row = rows.first; row < rows.end; ++run) {
    if (run == entry_count) throw MalformedInput("the runs end before the rows");
    run_end += lengths.get_value(run);
    for (const std::size_t end = std::min(run_end, rows.end); row < end; ++row)
      entries[row - rows.first] = static_cast<std::uint16_t>(run);
  }
  return entry_count;
}

void append_integers(std::string& output, Integers values) {
  IntegerEncoding plain(values, 0);
  if (const std::int64_t slope = estimate_slope(values); slope != 0) {
    PageArray<std::int64_t> residuals;
    for (std::size_t row = 0; row < values.size(); ++row) {
      residuals[row] = static_cast<std::int64_t>(static_cast<std::uint64_t>(values[row]) -
                                                 static_cast<std::uint64_t>(slope) * row);
    }
    const IntegerEncoding sloped({residuals.data(), values.size()}, slope);
    if (sloped.get_bit_count() < plain.get_bit_count()) return sloped.append_encoding(output);
  }
  if (plain.get_bit_count() > 4 * values.size()) plain.try_dictionary();
  plain.append_encoding(output);
}

void read_integers(ByteReader& input, std::size_t row_count, RowRange rows, std::int64_t* values) {
  const std::uint64_t slope = input.read_zigzag();
  PageArray<std::uint16_t> entries;
  const FrameReader frame(input, read_mapping(input, row_count, rows, entries));
  for (std::size_t index = 0; index < rows.size(); ++index) {
    values[index] =
        static_cast<std::int64_t>(frame.get_value(entries[index]) + slope * (rows.first + index));
  }
}

}  // namespace fenceline
