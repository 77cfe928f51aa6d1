#include "schema/numeric_binary.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "common/byte_order.h"
#include "schema/number_text.h"

namespace fenceline {
namespace {

constexpr std::ptrdiff_t kGroupWidth = 4;
constexpr std::uint32_t kGroupBase = 10'000;
constexpr std::uint16_t kNegativeSign = 0x4000;
constexpr std::uint16_t kSpecialSignMask = 0x8000;
constexpr std::uint16_t kMaxScale = 0x3fff;
constexpr std::size_t kHeaderSize = 8;
constexpr std::size_t kSignField = 2;

struct Header {
  std::ptrdiff_t group_count;
  /// The power of 10,000 of the first group.
  std::int16_t weight;
  bool is_negative;
  std::uint16_t scale;
};

std::uint16_t load_field(std::string_view bytes, std::size_t index) {
  return load_big_endian<std::uint16_t>(&bytes[2 * index]);
}

std::uint16_t load_group(std::string_view bytes, std::ptrdiff_t index) {
  return load_field(bytes, kHeaderSize / 2 + static_cast<std::size_t>(index));
}

/// Returns nothing unless the header is that of a finite number of the size of `bytes`.
std::optional<Header> read_header(std::string_view bytes) {
  if (bytes.size() < kHeaderSize) return std::nullopt;
  const std::size_t group_count = load_field(bytes, 0);
  const std::uint16_t sign = load_field(bytes, kSignField);
  const std::uint16_t scale = load_field(bytes, 3);
  if (bytes.size() != kHeaderSize + 2 * group_count || (sign != 0 && sign != kNegativeSign) ||
      scale > kMaxScale)
    return std::nullopt;
  return Header{static_cast<std::ptrdiff_t>(group_count),
                static_cast<std::int16_t>(load_field(bytes, 1)), sign == kNegativeSign, scale};
}

/// `weight` is the power of 10,000 of the first group. Writes at most `kHeaderSize` bytes and two
/// for each group.
char* write_groups(char* target, std::span<const std::uint16_t> groups, std::ptrdiff_t weight,
                   bool is_negative, std::ptrdiff_t scale) {
  const auto write_field = [&](auto value) {
    store_big_endian(target, static_cast<std::uint16_t>(value));
    target += sizeof(std::uint16_t);
  };
  while (!groups.empty() && groups.back() == 0) groups = groups.first(groups.size() - 1);
  for (; !groups.empty() && groups.front() == 0; --weight) groups = groups.subspan(1);
  write_field(groups.size());
  write_field(groups.empty() ? 0 : weight);
  write_field(is_negative ? kNegativeSign : 0);
  write_field(scale);
  for (const std::uint16_t group : groups) write_field(group);
  return target;
}

}  // namespace

char* write_decimal_binary(char* target, std::int64_t unscaled, int scale) {
  std::array<std::uint16_t, 6> groups{};
  std::uint64_t rest = unscaled < 0 ? -static_cast<std::uint64_t>(unscaled) : unscaled;
  std::size_t first = groups.size();
  if (const auto last_width = static_cast<int>(scale % kGroupWidth); last_width != 0) {
    const auto unit = static_cast<std::uint64_t>(get_power_of_ten(last_width));
    groups[--first] = static_cast<std::uint16_t>(rest % unit * (kGroupBase / unit));
    rest /= unit;
  }
  for (; rest != 0; rest /= kGroupBase)
    groups[--first] = static_cast<std::uint16_t>(rest % kGroupBase);
  const auto used_groups = std::span(groups).subspan(first);
  const std::ptrdiff_t fraction_group_count = (scale + kGroupWidth - 1) / kGroupWidth;
  return write_groups(target, used_groups, std::ssize(used_groups) - fraction_group_count - 1,
                      unscaled < 0, scale);
}

void append_numeric_binary(std::string& output, std::string_view text) {
  const bool is_negative = absl::ConsumePrefix(&text, "-");
  const std::ptrdiff_t length = std::ssize(text);
  const auto point = static_cast<std::ptrdiff_t>(std::min(text.find('.'), text.size()));
  const std::ptrdiff_t integer_group_count = (point + kGroupWidth - 1) / kGroupWidth;
  absl::InlinedVector<std::uint16_t, 12> groups;
  const auto append_group = [&](std::ptrdiff_t start) {
    int group = 0;
    for (std::ptrdiff_t index = start; index < start + kGroupWidth; ++index) {
      const bool is_present = index >= 0 && index < length;
      group = group * 10 + (is_present ? text[static_cast<std::size_t>(index)] - '0' : 0);
    }
    groups.push_back(static_cast<std::uint16_t>(group));
  };
  for (std::ptrdiff_t i = integer_group_count; i > 0; --i) append_group(point - i * kGroupWidth);
  for (std::ptrdiff_t start = point + 1; start < length; start += kGroupWidth) append_group(start);

  const std::size_t start = output.size();
  output.resize(start + kHeaderSize + groups.size() * sizeof(std::uint16_t));
  const char* end = write_groups(&output[start], groups, integer_group_count - 1, is_negative,
                                 point < length ? length - point - 1 : 0);
  output.resize(static_cast<std::size_t>(end - output.data()));
}

std::optional<Int128> read_decimal_binary(std::string_view bytes, int precision, int scale) {
  constexpr std::ptrdiff_t kMaxGroupCount = kMaxNumericPrecision / kGroupWidth;
  const std::optional<Header> header = read_header(bytes);
  if (!header || header->group_count > kMaxGroupCount || header->scale > scale) return std::nullopt;
  // The power of ten of the last group in units of the header's scale, which hides later digits.
  const std::ptrdiff_t power =
      (header->weight - header->group_count + 1) * kGroupWidth + header->scale;
  const std::ptrdiff_t exponent = std::max<std::ptrdiff_t>(power, 0) + scale - header->scale;
  if (power <= -kGroupWidth || exponent > precision) return std::nullopt;
  Int128 value = 0;
  for (std::ptrdiff_t index = 0; index < header->group_count; ++index) {
    const std::uint32_t group = load_group(bytes, index);
    if (group >= kGroupBase) return std::nullopt;
    if (index + 1 < header->group_count || power >= 0) {
      value = value * kGroupBase + group;
    } else {
      const auto unit = static_cast<std::uint32_t>(get_power_of_ten(static_cast<int>(-power)));
      value = value * (kGroupBase / unit) + group / unit;
    }
  }
  if (value >= get_power_of_ten(precision - static_cast<int>(exponent))) return std::nullopt;
  value *= get_power_of_ten(static_cast<int>(exponent));
  return header->is_negative ? -value : value;
}

Result<std::string> parse_numeric_binary(std::string_view bytes) {
  const auto report_invalid = [&] {
    return make_error(ErrorCode::kInvalidBinaryRepresentation,
                      "invalid binary numeric value of size={}", bytes.size());
  };
  if (bytes.size() >= kHeaderSize && (load_field(bytes, kSignField) & kSpecialSignMask) != 0)
    return "NaN";
  const std::optional<Header> header = read_header(bytes);
  if (!header) return report_invalid();
  const auto [digit_count, weight, is_negative, scale] = *header;
  std::string text = is_negative ? "-0" : "0";
  const std::ptrdiff_t fraction_group_count = (scale + kGroupWidth - 1) / kGroupWidth;
  for (std::ptrdiff_t power = std::max<int>(weight, 0); power >= -fraction_group_count; --power) {
    const std::ptrdiff_t index = weight - power;
    const bool is_present = index >= 0 && index < digit_count;
    const int digit = is_present ? load_group(bytes, index) : 0;
    if (digit > 9999) return report_invalid();
    if (power == -1) text += '.';
    // Leading zeros would make the text too long to be stored without an allocation.
    for (const int unit : {1000, 100, 10, 1}) {
      if (digit >= unit || power < std::max<int>(weight, 0))
        text += static_cast<char>('0' + digit / unit % 10);
    }
  }
  text.resize(text.size() - static_cast<std::size_t>(fraction_group_count * kGroupWidth - scale));
  return text;
}

}  // namespace fenceline
