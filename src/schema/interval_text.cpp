#include "schema/interval_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <utility>

#include "schema/datetime_text.h"
#include "schema/number_text.h"

namespace fenceline {
namespace {

/// Exactly one of the lengths is nonzero.
struct IntervalUnit {
  std::string_view names;
  std::int64_t months = 0;
  std::int64_t days = 0;
  std::int64_t microseconds = 0;
};

constexpr auto kUnits = std::to_array<IntervalUnit>({
    {"us usec usecs microsecond microseconds", 0, 0, 1},
    {"ms msec msecs millisecond milliseconds", 0, 0, 1000},
    {"s sec secs second seconds", 0, 0, kMicrosecondsPerSecond},
    {"m min mins minute minutes", 0, 0, kMicrosecondsPerMinute},
    {"h hr hrs hour hours", 0, 0, kMicrosecondsPerHour},
    {"d day days", 0, 1},
    {"w week weeks", 0, 7},
    {"mon mons month months", 1},
    {"y yr yrs year years", 12},
    {"dec decs decade decades", 120},
    {"c cent century centuries", 1200},
    {"mil mils millennium millennia", 12000},
});

/// The bits of microseconds and milliseconds in a set of indexes of `kUnits`.
constexpr unsigned kSubsecondUnits = 0b11;

/// The number `whole` + `fraction`; both have its sign.
struct Quantity {
  bool is_negative = false;
  Int128 whole = 0;
  double fraction = 0;
};

class IntervalParser {
 public:
  explicit IntervalParser(std::string_view text) : rest_(text) {}

  bool parse_text() {
    if (absl::ConsumePrefix(&rest_, "p")) return parse_iso_duration();
    absl::ConsumePrefix(&rest_, "@");
    is_ago_ = absl::ConsumeSuffix(&rest_, "ago");
    for (skip_spaces(); !rest_.empty(); skip_spaces()) {
      if (!parse_term()) return false;
    }
    if (is_ago_)
      std::tie(months_, days_, microseconds_) = std::tuple(-months_, -days_, -microseconds_);
    return used_units_ != 0;
  }

  std::optional<Interval> get_interval() const {
    const Interval interval{static_cast<std::int32_t>(months_), static_cast<std::int32_t>(days_),
                            static_cast<std::int64_t>(microseconds_)};
    if (is_field_out_of_range_ || interval.months != months_ || interval.days != days_ ||
        interval.microseconds != microseconds_) {
      return std::nullopt;
    }
    return interval;
  }

 private:
  void skip_spaces() { rest_ = absl::StripLeadingAsciiWhitespace(rest_); }

  std::string_view consume_span(std::string_view characters) {
    const std::string_view span = rest_.substr(0, rest_.find_first_not_of(characters));
    rest_.remove_prefix(span.size());
    return span;
  }

  std::optional<Quantity> consume_quantity(bool is_negative) {
    const std::string_view number = consume_span("0123456789.");
    const std::size_t point = std::min(number.find('.'), number.size());
    if (number.empty() || number == "." || std::ranges::count(number, '.') > 1) return std::nullopt;
    std::int64_t whole = 0;
    double fraction = 0;
    is_field_out_of_range_ |= std::from_chars(number.data(), number.data() + point, whole).ec ==
                              std::errc::result_out_of_range;
    std::from_chars(number.data() + point, number.data() + number.size(), fraction);
    return is_negative ? Quantity{true, -whole, -fraction} : Quantity{false, whole, fraction};
  }

  std::optional<Quantity> consume_signed_quantity() {
    const bool is_negative = absl::ConsumePrefix(&rest_, "-");
    if (!is_negative) absl::ConsumePrefix(&rest_, "+");
    skip_spaces();
    return consume_quantity(is_negative);
  }

  /// Returns false if an earlier field has one of the units in `unit_bits`.
  bool reserve_units(unsigned unit_bits) {
    return (std::exchange(used_units_, used_units_ | unit_bits) & unit_bits) == 0;
  }

  /// A fraction spills into smaller units, with 30 days to a month. A fraction of a year or more is
  /// rounded to months.
  bool add_quantity(const Quantity& quantity, std::string_view unit_name) {
    const auto unit = std::ranges::find_if(kUnits, [&](const IntervalUnit& candidate) {
      const std::vector<std::string_view> names = absl::StrSplit(candidate.names, ' ');
      return std::ranges::contains(names, unit_name);
    });
    if (unit == kUnits.end()) return false;
    if (!reserve_units(1U << (unit - kUnits.begin()))) return false;
    if (unit->microseconds == kMicrosecondsPerSecond && quantity.fraction != 0 &&
        !reserve_units(kSubsecondUnits)) {
      return false;
    }
    months_ += quantity.whole * unit->months;
    days_ += quantity.whole * unit->days;
    microseconds_ += quantity.whole * unit->microseconds;
    if (unit->months > 1) {
      months_ += std::llrint(quantity.fraction * static_cast<double>(unit->months));
      return true;
    }
    double whole_days = 0;
    const double day_fraction = std::modf(
        quantity.fraction * static_cast<double>(unit->months * 30 + unit->days), &whole_days);
    days_ += static_cast<std::int64_t>(whole_days);
    microseconds_ += std::llrint(day_fraction * kMicrosecondsPerDay +
                                 quantity.fraction * static_cast<double>(unit->microseconds));
    return true;
  }

  /// Reads the rest of H:M, H:M:S or M:S.fraction.
  bool parse_clock_time(const Quantity& first) {
    const std::optional<Quantity> second = consume_quantity(first.is_negative);
    if (!second || first.fraction != 0) return false;
    is_field_out_of_range_ |= second->whole > 59 || second->whole < -59;
    if (second->fraction != 0) {
      return add_quantity({}, "h") && add_quantity(first, "m") && add_quantity(*second, "s");
    }
    std::optional<Quantity> third = Quantity();
    if (absl::ConsumePrefix(&rest_, ":")) third = consume_quantity(first.is_negative);
    if (!third) return false;
    is_field_out_of_range_ |= third->whole > 60 || third->whole < -60;
    if (third->fraction == 0 && !reserve_units(kSubsecondUnits)) return false;
    return add_quantity(first, "h") && add_quantity(*second, "m") && add_quantity(*third, "s");
  }

  bool parse_term() {
    const std::optional<Quantity> quantity = consume_signed_quantity();
    if (!quantity) return false;
    if (absl::ConsumePrefix(&rest_, ":")) return parse_clock_time(*quantity);
    if (absl::ConsumePrefix(&rest_, "-")) {
      const std::optional<Quantity> months = consume_quantity(quantity->is_negative);
      if (!months || months->fraction != 0 || quantity->fraction != 0) return false;
      // A date is no interval.
      if (rest_.starts_with('-')) return false;
      is_field_out_of_range_ |= months->whole > 11 || months->whole < -11;
      return add_quantity(*quantity, "y") && add_quantity(*months, "mon");
    }
    skip_spaces();
    const std::string_view unit = consume_span("abcdefghijklmnopqrstuvwxyz");
    absl::ConsumePrefix(&rest_, ",");
    if (!unit.empty()) return add_quantity(*quantity, unit);
    // A number without a unit is seconds at the end, and days before a clock time.
    if (rest_.empty()) return !is_ago_ && add_quantity(*quantity, "s");
    return rest_.substr(0, rest_.find(' ')).contains(':') && add_quantity(*quantity, "d");
  }

  bool parse_iso_duration() {
    bool is_time_part = false;
    while (!rest_.empty()) {
      is_time_part |= absl::ConsumePrefix(&rest_, "t");
      const std::optional<Quantity> quantity = consume_signed_quantity();
      if (!quantity || rest_.empty()) return false;
      const std::string_view unit = rest_.substr(0, 1);
      rest_.remove_prefix(1);
      if (!std::string_view(is_time_part ? "hms" : "ymwd").contains(unit) ||
          !add_quantity(*quantity, unit == "m" && !is_time_part ? "mon" : unit)) {
        return false;
      }
    }
    return used_units_ != 0;
  }

  std::string_view rest_;
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 microseconds_ = 0;
  unsigned used_units_ = 0;
  bool is_ago_ = false;
  bool is_field_out_of_range_ = false;
};

}  // namespace

void append_interval_text(std::string& output, const Interval& interval) {
  const std::size_t start = output.size();
  bool follows_negative_field = false;
  const auto append_prefix = [&](bool is_negative) {
    if (output.size() > start) output += ' ';
    if (std::exchange(follows_negative_field, is_negative) && !is_negative) output += '+';
  };
  const auto append_field = [&](std::int32_t value, std::string_view unit) {
    if (value == 0) return;
    append_prefix(value < 0);
    fmt::format_to(std::back_inserter(output), "{} {}{}", value, unit, value == 1 ? "" : "s");
  };
  append_field(interval.months / 12, "year");
  append_field(interval.months % 12, "mon");
  append_field(interval.days, "day");
  if (interval.microseconds == 0 && output.size() > start) return;
  const bool is_negative = interval.microseconds < 0;
  append_prefix(is_negative);
  if (is_negative) output += '-';
  const auto microseconds = static_cast<std::uint64_t>(interval.microseconds);
  append_written(output, [&](char* target) {
    return write_time_text(target, is_negative ? -microseconds : microseconds);
  });
}

void append_iso_interval_text(std::string& output, const Interval& interval) {
  const auto append_field = [&](std::int64_t value, char unit) {
    if (value != 0) fmt::format_to(std::back_inserter(output), "{}{}", value, unit);
  };
  output += 'P';
  append_field(interval.months / 12, 'Y');
  append_field(interval.months % 12, 'M');
  append_field(interval.days, 'D');
  if (interval.microseconds == 0) {
    if (output.back() == 'P') output += "T0S";
    return;
  }
  constexpr std::int64_t kSecond = 1'000'000;
  constexpr std::int64_t kMinute = 60 * kSecond;
  output += 'T';
  append_field(interval.microseconds / kMinute / 60, 'H');
  append_field(interval.microseconds / kMinute % 60, 'M');
  const std::int64_t remainder = std::abs(interval.microseconds % kMinute);
  if (remainder == 0) return;
  fmt::format_to(std::back_inserter(output), "{}{}.{:06}", interval.microseconds < 0 ? "-" : "",
                 remainder / kSecond, remainder % kSecond);
  output.erase(output.find_last_not_of('0') + 1);
  if (output.back() == '.') output.pop_back();
  output += 'S';
}

Result<Interval> parse_interval(std::string_view text) {
  const std::string lower_text = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text));
  if (lower_text.ends_with("infinity")) {
    return make_error(ErrorCode::kFeatureNotSupported, "infinite intervals are not supported");
  }
  IntervalParser parser(lower_text);
  if (!parser.parse_text()) {
    return make_error(ErrorCode::kInvalidDatetimeFormat,
                      "invalid input syntax for type interval: \"{}\"", text);
  }
  if (const std::optional<Interval> interval = parser.get_interval())
    return is_infinite(*interval) ? parse_interval("infinity") : *interval;
  return make_error(ErrorCode::kDatetimeFieldOverflow, "interval field value out of range: \"{}\"",
                    text);
}

}  // namespace fenceline
