// to_char of numbers, in the C locale.

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/utf8.h"
#include "sql/dialect/functions/function_registry.h"
#include "sql/dialect/functions/numeric_traits.h"
#include "sql/dialect/functions/pattern_traits.h"
#include "sql/dialect/statement_error.h"

namespace fenceline::dialect {
namespace {

enum class Symbol : std::uint8_t { kLiteral, kNine, kZero, kPoint, kGroup, kMinus, kPlus, kSign };

/// The sign that is anchored to the digits.
enum class AnchoredSign : std::uint8_t { kDefault, kNone, kLeading, kTrailing, kBrackets };

struct NumberPattern {
  std::vector<std::pair<Symbol, std::string_view>> items;
  std::size_t integer_digit_count = 0;
  std::size_t fraction_digit_count = 0;
  /// The index of the first integer digit that is a 0, and the number of fraction digits up to the
  /// last that is.
  std::size_t first_zero = std::string::npos;
  std::size_t required_fraction_count = 0;
  bool has_point = false;
  bool omits_padding = false;
  AnchoredSign sign = AnchoredSign::kDefault;
};

bool consume_keyword(std::string_view& text, std::string_view upper_case) {
  return absl::ConsumePrefix(&text, upper_case) ||
         absl::ConsumePrefix(&text, absl::AsciiStrToLower(upper_case));
}

void set_sign(NumberPattern& pattern, AnchoredSign sign) {
  if (pattern.sign != AnchoredSign::kDefault &&
      (pattern.sign != sign || sign != AnchoredSign::kNone)) {
    throw_error(ErrorCode::kSyntaxError, "cannot use more than one of S, MI, SG and PR");
  }
  pattern.sign = sign;
}

void add_digit(NumberPattern& pattern, bool is_zero) {
  if (pattern.sign == AnchoredSign::kBrackets) {
    throw_error(ErrorCode::kSyntaxError, "digits must be ahead of \"PR\"");
  }
  pattern.items.emplace_back(is_zero ? Symbol::kZero : Symbol::kNine, "");
  if (pattern.has_point) {
    ++pattern.fraction_digit_count;
    if (is_zero) pattern.required_fraction_count = pattern.fraction_digit_count;
    return;
  }
  if (is_zero) pattern.first_zero = std::min(pattern.first_zero, pattern.integer_digit_count);
  ++pattern.integer_digit_count;
  // An S that integer digits follow leads them.
  if (pattern.sign == AnchoredSign::kTrailing) pattern.sign = AnchoredSign::kLeading;
}

void parse_pattern_item(std::string_view& text, NumberPattern& pattern) {
  const auto consume = [&](std::string_view keyword) { return consume_keyword(text, keyword); };
  const auto add = [&](Symbol symbol, std::string_view literal = "") {
    pattern.items.emplace_back(symbol, literal);
  };
  if (consume("9")) return add_digit(pattern, false);
  if (consume("0")) return add_digit(pattern, true);
  if (consume(",") || consume("G")) return add(Symbol::kGroup);
  if (consume("L")) return add(Symbol::kLiteral, " ");
  if (consume("PR")) return set_sign(pattern, AnchoredSign::kBrackets);
  if (consume("PL")) return add(Symbol::kPlus);
  if (consume("EEEE") || consume("RN") || consume("TH") || consume("V") || consume("B") ||
      consume("C") || consume("SP")) {
    throw_unsupported("each of the number patterns B, C, EEEE, RN, SP, TH and V");
  }
  if (consume("FM")) {
    pattern.omits_padding = true;
  } else if (consume(".") || consume("D")) {
    if (std::exchange(pattern.has_point, true)) {
      throw_error(ErrorCode::kSyntaxError, "multiple decimal points");
    }
    add(Symbol::kPoint);
  } else if (const bool is_minus = consume("MI"); is_minus || consume("SG")) {
    set_sign(pattern, AnchoredSign::kNone);
    add(is_minus ? Symbol::kMinus : Symbol::kSign);
  } else if (consume("S")) {
    set_sign(pattern, AnchoredSign::kTrailing);
  } else if (consume("\"")) {
    while (!text.empty() && !consume("\"")) {
      if (text.size() > 1) consume("\\");
      add(Symbol::kLiteral, take_character(text));
    }
  } else {
    if (text.starts_with("\\\"")) text.remove_prefix(1);
    add(Symbol::kLiteral, take_character(text));
  }
}

NumberPattern parse_number_pattern(std::string_view text) {
  if (text.size() > Numeric::kMaxScale) throw_unsupported("a number pattern of this length");
  NumberPattern pattern;
  while (!text.empty()) parse_pattern_item(text, pattern);
  if (pattern.has_point && pattern.fraction_digit_count == 0) {
    throw_unsupported("a number pattern without digits after its decimal point");
  }
  return pattern;
}

}  // namespace

template <>
struct SqlTraits<NumberPattern> : PatternTraits<NumberPattern, parse_number_pattern> {};

namespace {

/// Returns one character for each digit and the point of `pattern`: a space where there is padding.
std::string lay_out_digits(std::string_view text, const NumberPattern& pattern) {
  std::string integer(text.substr(0, text.find('.')));
  std::string fraction(text.substr(std::min(integer.size() + 1, text.size())));
  const std::size_t width = pattern.integer_digit_count;
  if (integer.size() > width) {
    integer.assign(width, '#');
    fraction.assign(fraction.size(), '#');
  }
  if (pattern.omits_padding) {
    const std::size_t length =
        std::max(fraction.find_last_not_of('0') + 1, pattern.required_fraction_count);
    fraction.resize(std::min(length, fraction.size()));
  }
  if (integer == "0" && pattern.first_zero >= width && !fraction.empty()) integer.clear();
  if (pattern.first_zero < width - integer.size()) {
    integer.insert(0, width - integer.size() - pattern.first_zero, '0');
  }
  integer.insert(0, width - integer.size(), ' ');
  if (pattern.has_point) integer += '.';
  fraction.resize(std::max(fraction.size(), pattern.fraction_digit_count), ' ');
  return std::move(integer) + fraction;
}

/// Returns the text before the first digit and after the last.
std::pair<std::string_view, std::string_view> get_anchored_signs(AnchoredSign sign,
                                                                 bool is_negative,
                                                                 std::string_view padding) {
  switch (sign) {
    case AnchoredSign::kDefault:
      return {is_negative ? "-" : padding, ""};
    case AnchoredSign::kLeading:
      return {is_negative ? "-" : "+", ""};
    case AnchoredSign::kTrailing:
      return {"", is_negative ? "-" : "+"};
    case AnchoredSign::kBrackets:
      return {is_negative ? "<" : padding, is_negative ? ">" : padding};
    default:
      return {};
  }
}

/// `text` has the fraction digits of `pattern`.
std::string format_number(std::string_view text, const NumberPattern& pattern) {
  const bool is_negative = absl::ConsumePrefix(&text, "-");
  const std::string cells = lay_out_digits(text, pattern);
  const std::string_view padding = pattern.omits_padding ? "" : " ";
  const auto [prefix, suffix] = get_anchored_signs(pattern.sign, is_negative, padding);
  const std::size_t first_digit = std::string_view(cells).find_first_not_of(' ');
  const std::size_t last_digit = std::string_view(cells).find_last_not_of(' ');
  std::string output;
  std::size_t index = 0;
  for (const auto& [symbol, literal] : pattern.items) {
    switch (symbol) {
      case Symbol::kLiteral:
        output += literal;
        break;
      case Symbol::kGroup:
        output += index > 0 && cells[index - 1] != ' ' && cells[index - 1] != '.' ? "," : padding;
        break;
      case Symbol::kMinus:
        output += is_negative ? "-" : padding;
        break;
      case Symbol::kPlus:
        output += is_negative ? padding : "+";
        break;
      case Symbol::kSign:
        output += is_negative ? '-' : '+';
        break;
      default:
        if (index == first_digit) output += prefix;
        if (cells[index] != ' ' || !pattern.omits_padding) output += cells[index];
        if (index++ == last_digit) output += suffix;
    }
  }
  return output;
}

std::string format_numeric(const Numeric& value, const NumberPattern& pattern) {
  return format_number(value.rescale(static_cast<int>(pattern.fraction_digit_count)).to_text(),
                       pattern);
}

template <typename Float>
std::string format_float(Float value, const NumberPattern& pattern) {
  const std::size_t digit_count =
      fmt::formatted_size("{:.0f}", std::abs(value)) + pattern.fraction_digit_count;
  if (!std::isfinite(value) || digit_count > std::numeric_limits<Float>::digits10) {
    throw_unsupported("to_char of more digits than a floating-point number holds");
  }
  return format_number(fmt::format("{:.{}f}", value, pattern.fraction_digit_count), pattern);
}

template <typename Integer>
std::string format_integer(Integer value, const NumberPattern& pattern) {
  return format_numeric(Numeric(value), pattern);
}

}  // namespace

void add_number_formatting(FunctionRegistry& registry) {
  registry.add("to_char", format_numeric);
  registry.add("to_char", format_integer<std::int32_t>);
  registry.add("to_char", format_integer<std::int64_t>);
  registry.add("to_char", format_float<float>);
  registry.add("to_char", format_float<double>);
}

}  // namespace fenceline::dialect
