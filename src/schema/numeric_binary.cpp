#include "schema/numeric_binary.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "common/byte_order.h"

namespace fenceline {
namespace {

constexpr std::ptrdiff_t kGroupWidth = 4;
constexpr std::uint16_t kNegativeSign = 0x4000;
constexpr std::uint16_t kSpecialSignMask = 0x8000;
constexpr std::uint16_t kMaxScale = 0x3fff;
constexpr std::size_t kHeaderSize = 8;

}  // namespace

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

  std::span<const std::uint16_t> digits = groups;
  std::ptrdiff_t weight = integer_group_count - 1;
  while (!digits.empty() && digits.back() == 0) digits = digits.first(digits.size() - 1);
  for (; !digits.empty() && digits.front() == 0; --weight) digits = digits.subspan(1);
  append_big_endian(output, static_cast<std::uint16_t>(digits.size()));
  append_big_endian(output, static_cast<std::int16_t>(digits.empty() ? 0 : weight));
  append_big_endian(output, is_negative ? kNegativeSign : std::uint16_t{0});
  append_big_endian(output, static_cast<std::uint16_t>(point < length ? length - point - 1 : 0));
  for (const std::uint16_t digit : digits) append_big_endian(output, digit);
}

Result<std::string> parse_numeric_binary(std::string_view bytes) {
  const auto report_invalid = [&] {
    return make_error(ErrorCode::kInvalidBinaryRepresentation,
                      "invalid binary numeric value of size={}", bytes.size());
  };
  if (bytes.size() < kHeaderSize) return report_invalid();
  const auto load_field = [&](std::size_t index) {
    return load_big_endian<std::uint16_t>(&bytes[2 * index]);
  };
  const std::ptrdiff_t digit_count = load_field(0);
  const auto weight = static_cast<std::int16_t>(load_field(1));
  const std::uint16_t sign = load_field(2);
  const std::uint16_t scale = load_field(3);
  if ((sign & kSpecialSignMask) != 0) return "NaN";
  if (bytes.size() != kHeaderSize + 2 * static_cast<std::size_t>(digit_count) ||
      (sign != 0 && sign != kNegativeSign) || scale > kMaxScale) {
    return report_invalid();
  }
  std::string text = sign == kNegativeSign ? "-0" : "0";
  const std::ptrdiff_t fraction_group_count = (scale + kGroupWidth - 1) / kGroupWidth;
  for (std::ptrdiff_t power = std::max<int>(weight, 0); power >= -fraction_group_count; --power) {
    const std::ptrdiff_t index = weight - power;
    const bool is_present = index >= 0 && index < digit_count;
    const int digit =
        is_present ? load_field(kHeaderSize / 2 + static_cast<std::size_t>(index)) : 0;
    if (digit > 9999) return report_invalid();
    fmt::format_to(std::back_inserter(text), "{}{:04}", power == -1 ? "." : "", digit);
  }
  text.resize(text.size() - static_cast<std::size_t>(fraction_group_count * kGroupWidth - scale));
  return text;
}

}  // namespace fenceline
