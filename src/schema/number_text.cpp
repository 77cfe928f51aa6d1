#include "schema/number_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>

namespace fenceline {
namespace {

/// PostgreSQL's limits for an unconstrained numeric.
constexpr std::int64_t kMaxIntegerDigits = 131072;
constexpr std::int64_t kMaxFractionDigits = 16383;

constexpr auto kPowersOfTen = [] {
  std::array<Int128, kMaxNumericPrecision + 1> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

/// Removes a leading sign, and returns whether it was a minus.
bool consume_sign(std::string_view& text) {
  if (absl::ConsumePrefix(&text, "-")) return true;
  absl::ConsumePrefix(&text, "+");
  return false;
}

/// Moves leading digits from `text` to `digits`. An underscore may separate two digits.
void consume_digits(std::string_view& text, std::string& digits, int base = 10) {
  const auto is_digit = [&](std::size_t index) {
    if (index >= text.size()) return false;
    const char character = text[index];
    return base == 16 ? absl::ascii_isxdigit(static_cast<unsigned char>(character))
                      : character >= '0' && character < '0' + base;
  };
  std::size_t index = 0;
  for (; is_digit(index) || (index > 0 && is_digit(index + 1) && text[index] == '_'); ++index) {
    if (text[index] != '_') digits.push_back(text[index]);
  }
  text.remove_prefix(index);
}

int consume_base_prefix(std::string_view& text) {
  if (text.size() < 3 || text[0] != '0') return 10;
  const char letter = absl::ascii_tolower(static_cast<unsigned char>(text[1]));
  const int base = letter == 'x' ? 16 : letter == 'o' ? 8 : letter == 'b' ? 2 : 10;
  if (base != 10) text.remove_prefix(text[2] == '_' ? 3 : 2);
  return base;
}

template <typename T>
std::errc parse_whole_text(std::string_view text, T& value, auto... options) {
  const char* end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, value, options...);
  return result.ptr == end ? result.ec : std::errc::invalid_argument;
}

/// The number `digits` * 10^-`scale`. `digits` has no leading zero, so it is empty for zero.
struct DecimalDigits {
  bool is_negative = false;
  std::string digits;
  std::int64_t scale = 0;
};

Result<DecimalDigits> parse_decimal_digits(std::string_view text) {
  std::string_view rest = absl::StripAsciiWhitespace(text);
  DecimalDigits number{.is_negative = consume_sign(rest)};
  for (const std::string_view special : {"nan", "inf", "infinity"}) {
    if (absl::EqualsIgnoreCase(rest, special)) {
      return make_error(ErrorCode::kFeatureNotSupported, "numeric value \"{}\" is not supported",
                        text);
    }
  }
  if (std::string_view digits = rest; consume_base_prefix(digits) != 10) {
    ASSIGN_OR_RETURN(const std::int64_t integer, parse_integer(TypeId::kBigint, rest));
    if (integer != 0) number.digits = std::to_string(integer);
    return number;
  }
  consume_digits(rest, number.digits);
  const std::size_t integer_digit_count = number.digits.size();
  if (absl::ConsumePrefix(&rest, ".")) consume_digits(rest, number.digits);
  if (number.digits.empty()) return make_input_syntax_error(TypeId::kNumeric, text);
  number.scale = static_cast<std::int64_t>(number.digits.size() - integer_digit_count);
  number.digits.erase(0, number.digits.find_first_not_of('0'));

  std::int32_t exponent = 0;
  std::errc exponent_error{};
  if (absl::ConsumePrefix(&rest, "e") || absl::ConsumePrefix(&rest, "E")) {
    std::string exponent_digits = consume_sign(rest) ? "-" : "";
    consume_digits(rest, exponent_digits);
    exponent_error = parse_whole_text(exponent_digits, exponent);
  }
  if (!rest.empty() || exponent_error == std::errc::invalid_argument) {
    return make_input_syntax_error(TypeId::kNumeric, text);
  }
  number.scale -= exponent;
  if (number.digits.empty()) number.scale = std::max<std::int64_t>(number.scale, 0);
  if (exponent_error != std::errc() || number.scale > kMaxFractionDigits ||
      std::ssize(number.digits) - number.scale > kMaxIntegerDigits) {
    return make_error(ErrorCode::kNumericValueOutOfRange, "value overflows numeric format");
  }
  return number;
}

/// The common case of `parse_decimal`: plain digits that need no rounding and fit 64 bits.
std::optional<Int128> parse_short_decimal(std::string_view text, int scale) {
  const bool is_negative = absl::ConsumePrefix(&text, "-");
  if (text.empty() || text.size() > kMaxIntegerPrecision || text == ".") return std::nullopt;
  std::int64_t value = 0;
  std::size_t point = text.npos;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] >= '0' && text[index] <= '9') {
      value = value * 10 + (text[index] - '0');
    } else if (text[index] == '.' && point == text.npos) {
      point = index;
    } else {
      return std::nullopt;
    }
  }
  const int shift = scale - (point == text.npos ? 0 : static_cast<int>(text.size() - point - 1));
  if (shift < 0 || shift > kMaxIntegerPrecision) return std::nullopt;
  return (is_negative ? -value : value) * get_power_of_ten(shift);
}

void append_digits_with_point(std::string& output, std::string_view digits, std::size_t scale) {
  if (digits.size() > scale) {
    output.append(digits.substr(0, digits.size() - scale));
    digits.remove_prefix(digits.size() - scale);
  } else {
    output.push_back('0');
  }
  if (scale == 0) return;
  output.push_back('.');
  output.append(scale - digits.size(), '0').append(digits);
}

/// Whether the scientific `text` lies exactly halfway between `value` and an adjacent number.
template <typename Float>
bool is_midpoint(std::string_view text, Float value) {
  const auto get_significand = [](std::string_view number) {
    number = number.substr(0, number.find('e'));
    return number.substr(0, number.find_last_not_of("0.") + 1);
  };
  // A long double holds the midpoint exactly. One that is short in decimal is below 10^41.
  return std::ranges::any_of(std::array<Float, 2>{0, value * 2}, [&](Float direction) {
    const long double midpoint =
        (static_cast<long double>(value) + std::nextafter(value, direction)) / 2;
    return get_significand(fmt::format("{:.41e}", midpoint)) == get_significand(text);
  });
}

template <typename Float>
void append_finite_float(std::string& output, Float value) {
  // PostgreSQL switches to an exponent where printf's %g would.
  constexpr auto kExponentThreshold = std::is_same_v<Float, float> ? Float(1e6) : Float(1e15);
  const Float magnitude = std::abs(value);
  const bool is_fixed = value == 0 || (magnitude >= Float(1e-4) && magnitude < kExponentThreshold);
  std::array<char, 32> buffer;
  const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  std::string_view text(buffer.data(),
                        std::to_chars(buffer.begin(), buffer.end(), value, format).ptr);
  // A midpoint reads back only by the rule for ties, so PostgreSQL prints more digits instead.
  if (magnitude * std::numeric_limits<Float>::epsilon() >= 2) [[unlikely]] {
    auto precision = static_cast<int>(
        std::ranges::count_if(text.substr(0, text.find('e')), absl::ascii_isdigit));
    while (is_midpoint(text, value)) {
      text = {buffer.data(),
              std::to_chars(buffer.begin(), buffer.end(), value, format, precision++).ptr};
    }
  }
  output.append(text);
}

}  // namespace

Int128 get_power_of_ten(int exponent) { return kPowersOfTen[static_cast<std::size_t>(exponent)]; }

std::unexpected<Error> make_input_syntax_error(TypeId type, std::string_view text) {
  return make_error(ErrorCode::kInvalidTextRepresentation,
                    "invalid input syntax for type {}: \"{}\"", DataType{type}, text);
}

Result<std::int64_t> parse_integer(TypeId type, std::string_view text) {
  std::int64_t value = 0;
  std::errc error = parse_whole_text(text, value);
  if (error == std::errc::invalid_argument) [[unlikely]] {
    std::string_view rest = absl::StripAsciiWhitespace(text);
    std::string digits = consume_sign(rest) ? "-" : "";
    const int base = consume_base_prefix(rest);
    consume_digits(rest, digits, base);
    if (rest.empty()) error = parse_whole_text(digits, value, base);
    if (error == std::errc::invalid_argument) return make_input_syntax_error(type, text);
  }
  // As in PostgreSQL, a negative integer denotes the OID with the same bits.
  if (type == TypeId::kOid && std::in_range<std::int32_t>(value))
    value = static_cast<std::uint32_t>(value);
  const bool fits = type == TypeId::kSmallint  ? std::in_range<std::int16_t>(value)
                    : type == TypeId::kInteger ? std::in_range<std::int32_t>(value)
                    : type == TypeId::kOid     ? std::in_range<std::uint32_t>(value)
                                               : true;
  if (error != std::errc() || !fits) {
    return make_error(ErrorCode::kNumericValueOutOfRange,
                      "value \"{}\" is out of range for type {}", text, DataType{type});
  }
  return value;
}

void append_float_text(std::string& output, TypeId type, double value) {
  if (std::isnan(value)) {
    output += "NaN";
  } else if (std::isinf(value)) {
    output += value < 0 ? "-Infinity" : "Infinity";
  } else if (type == TypeId::kReal) {
    append_finite_float(output, static_cast<float>(value));
  } else {
    append_finite_float(output, value);
  }
}

Result<double> parse_float(TypeId type, std::string_view text) {
  std::string_view number = absl::StripAsciiWhitespace(text);
  if (!number.starts_with("+-")) absl::ConsumePrefix(&number, "+");
  float narrow = 0;
  double wide = 0;
  const bool is_real = type == TypeId::kReal;
  const std::errc error =
      is_real ? parse_whole_text(number, narrow) : parse_whole_text(number, wide);
  if (error == std::errc::invalid_argument) return make_input_syntax_error(type, text);
  if (error != std::errc()) {
    return make_error(ErrorCode::kNumericValueOutOfRange, "\"{}\" is out of range for type {}",
                      text, DataType{type});
  }
  return is_real ? narrow : wide;
}

char* write_decimal_text(char* target, Int128 unscaled, int scale) {
  if (unscaled < 0) *target++ = '-';
  const UInt128 magnitude =
      unscaled < 0 ? -static_cast<UInt128>(unscaled) : static_cast<UInt128>(unscaled);
  if (magnitude >> 63 != 0 || scale > kMaxIntegerPrecision) [[unlikely]] {
    std::string text;
    append_digits_with_point(text, fmt::to_string(magnitude), static_cast<std::size_t>(scale));
    return std::ranges::copy(text, target).out;
  }
  const auto value = static_cast<std::int64_t>(magnitude);
  const auto unit = static_cast<std::int64_t>(get_power_of_ten(scale));
  char* const point = write_integer_text(target, value / unit);
  if (scale == 0) return point;
  *point = '.';
  auto fraction = static_cast<std::uint64_t>(value % unit);
  for (char* digit = point + scale; digit != point; --digit, fraction /= 10)
    *digit = static_cast<char>('0' + fraction % 10);
  return point + scale + 1;
}

void append_decimal_text(std::string& output, Int128 unscaled, int scale) {
  if (scale > kMaxNumericPrecision) [[unlikely]] {
    const std::string text = fmt::to_string(unscaled);
    if (unscaled < 0) output += '-';
    return append_digits_with_point(output, text.substr(unscaled < 0 ? 1 : 0),
                                    static_cast<std::size_t>(scale));
  }
  append_written(output, [&](char* target) { return write_decimal_text(target, unscaled, scale); });
}

Result<Int128> parse_decimal(std::string_view text, int precision, int scale) {
  const Int128 limit = get_power_of_ten(precision);
  if (const auto value = parse_short_decimal(text, scale);
      value && *value < limit && -*value < limit) {
    return *value;
  }
  ASSIGN_OR_RETURN(const DecimalDigits number, parse_decimal_digits(text));
  if (number.digits.empty()) return 0;
  const auto get_digit = [&](std::int64_t index) {
    const bool is_present = index >= 0 && index < std::ssize(number.digits);
    return is_present ? number.digits[static_cast<std::size_t>(index)] - '0' : 0;
  };
  const std::int64_t digit_count = std::ssize(number.digits) - number.scale + scale;
  if (digit_count <= precision) {
    Int128 value = 0;
    for (std::int64_t index = 0; index < digit_count; ++index)
      value = value * 10 + get_digit(index);
    if (get_digit(digit_count) >= 5) ++value;
    if (value < limit) return number.is_negative ? -value : value;
  }
  return std::unexpected(Error{
      ErrorCode::kNumericValueOutOfRange, "numeric field overflow",
      fmt::format("A field with precision {}, scale {} must round to an absolute value less than "
                  "10^{}.",
                  precision, scale, precision - scale)});
}

Result<std::string> normalize_numeric_text(std::string_view text) {
  ASSIGN_OR_RETURN(DecimalDigits number, parse_decimal_digits(text));
  if (number.scale < 0) number.digits.append(static_cast<std::size_t>(-number.scale), '0');
  std::string output = number.is_negative && !number.digits.empty() ? "-" : "";
  append_digits_with_point(output, number.digits,
                           static_cast<std::size_t>(std::max<std::int64_t>(number.scale, 0)));
  return output;
}

}  // namespace fenceline
