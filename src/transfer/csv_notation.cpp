#include "transfer/csv_notation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "schema/number_text.h"

namespace fenceline::transfer {
namespace {

std::string_view consume_digits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

bool consume_any_of(std::string_view& text, std::string_view characters) {
  if (text.empty() || !characters.contains(text.front())) return false;
  text.remove_prefix(1);
  return true;
}

/// Removes the notation of a sign, and returns whether it was negative.
bool consume_sign(std::string_view& text) {
  if (text.starts_with('(') && absl::ConsumeSuffix(&text, ")"))
    return absl::ConsumePrefix(&text, "(");
  if (absl::ConsumePrefix(&text, "+")) return false;
  return absl::ConsumePrefix(&text, "-") || absl::ConsumeSuffix(&text, "-");
}

/// Appends the digits of the integer part. The last group has three digits, and inner groups have
/// three or, as in India, two.
bool consume_grouped_digits(std::string_view& text, std::string_view group_separators,
                            std::string& output) {
  std::string_view group = consume_digits(text);
  output += group;
  if (text.empty() || !group_separators.contains(text.front())) return true;
  if (group.empty() || group.size() > 3 || group.starts_with('0')) return false;
  for (const std::string_view separator = text.substr(0, 1);
       absl::ConsumePrefix(&text, separator);) {
    group = consume_digits(text);
    if (group.size() != 2 && group.size() != 3) return false;
    output += group;
  }
  return group.size() == 3;
}

}  // namespace

std::optional<std::string> normalize_number(std::string_view text, DecimalSeparator separator) {
  std::string ascii_text;
  if (!std::ranges::all_of(text, absl::ascii_isascii)) {
    text = ascii_text = absl::StrReplaceAll(
        text, {{"\u00A0", " "}, {"\u202F", " "}, {"\u2019", "'"}, {"\u2212", "-"}});
  }
  text = absl::StripAsciiWhitespace(text);
  std::string output = consume_sign(text) ? "-" : "";
  // NaN and Infinity.
  if (std::ranges::all_of(text, absl::ascii_isalpha)) return output.append(text);

  const bool has_point = separator == DecimalSeparator::kPoint;
  // A mantissa has no digit grouping, so `1.234e+20` has one reading.
  const bool has_exponent = text.contains('e') || text.contains('E');
  const std::string_view group_separators = has_point ? ", '" : ". '";
  if (!consume_grouped_digits(text, has_exponent ? "" : group_separators, output))
    return std::nullopt;
  if (consume_any_of(text, has_point ? "." : ",")) output.append(".").append(consume_digits(text));
  if (consume_any_of(text, "eE")) {
    output += consume_sign(text) ? "e-" : "e";
    output += consume_digits(text);
  }
  if (!text.empty()) return std::nullopt;
  return output;
}

Result<std::string> expand_exponent(std::string number, std::string_view original) {
  // printf's %g rounds to 6 digits, and spreadsheets round numbers of 12 digits or more.
  constexpr int kRoundedMantissaDigitCount = 6;
  constexpr int kRoundedIntegerDigitCount = 12;
  if (!number.contains('e')) return number;
  Result<std::string> expanded = normalize_numeric_text(number);
  if (!expanded) return number;
  const auto count_digits_before = [](std::string_view text, char end) {
    return std::ranges::count_if(text.substr(0, text.find(end)), absl::ascii_isdigit);
  };
  const auto mantissa_digit_count = count_digits_before(number, 'e');
  const auto integer_digit_count = count_digits_before(*expanded, '.');
  // Java writes all digits of a double, and no plus sign. Others round long numbers in that form.
  if (!original.contains('+') && integer_digit_count < kRoundedIntegerDigitCount) return expanded;
  // %g also omits trailing zeros. An exact writer, such as R, uses an exponent only to save space.
  // A spreadsheet's scientific format has "E+", and rounds to any number of digits.
  const bool may_hide_digits =
      integer_digit_count > kRoundedMantissaDigitCount &&
      (number.size() > expanded->size() || mantissa_digit_count == kRoundedMantissaDigitCount - 1 ||
       original.contains("E+"));
  if (mantissa_digit_count >= integer_digit_count ||
      (!may_hide_digits && mantissa_digit_count < kRoundedMantissaDigitCount &&
       integer_digit_count < kRoundedIntegerDigitCount)) {
    return expanded;
  }
  return make_error(ErrorCode::kDataException,
                    "{:?} may be a rounded integer; write all of its digits", number);
}

std::optional<std::string> normalize_date(std::string_view text, DateOrder order) {
  std::string_view rest = absl::StripLeadingAsciiWhitespace(text);
  const auto consume_field = [&] {
    const std::string_view digits = consume_digits(rest);
    while (consume_any_of(rest, "-/., ")) {
    }
    return digits;
  };
  std::string_view day = consume_field();
  std::string_view month = consume_field();
  const std::string_view year = consume_digits(rest);
  if (day.empty() || day.size() > 2 || month.empty() || year.size() < 4) return std::string(text);
  if (order == DateOrder::kMonthFirst) std::swap(day, month);
  int month_number = 0;
  if (!absl::SimpleAtoi(month, &month_number) || month_number > 12) return std::nullopt;
  return fmt::format("{}-{:02}-{:0>2}{}", year, month_number, day, rest);
}

}  // namespace fenceline::transfer
