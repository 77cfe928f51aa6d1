#include "transfer/csv_decorations.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

namespace fenceline::transfer {
namespace {

constexpr std::string_view kDelimitersAndSpaces = ",;|\t\r\n ";
constexpr std::string_view kDecimalDigits = "0123456789";
/// A single hyphen usually stands for a missing value.
constexpr std::size_t kMinUnderlineWidth = 2;
constexpr std::size_t kMinBorderWidth = 3;

/// What follows the number in the footers of psql, sqlcmd, SQL*Plus, MySQL, Db2 and SnowSQL.
constexpr auto kRowCountSuffixes = std::to_array<std::string_view>(
    {"row)", "rows)", "row(s)", "row affected", "rows affected", "row selected", "rows selected",
     "row in set", "rows in set", "row fetched", "rows fetched", "row returned", "rows returned",
     "record(s) selected"});
constexpr auto kMessagePrefixes = std::to_array<std::string_view>(
    {"no rows selected", "Empty set (", "SQL> ", "Changed database context to '", "Timing is on.",
     "Run Time: real "});
/// A digit follows each.
constexpr auto kTimePrefixes =
    std::to_array<std::string_view>({"Time: ", "Time taken: ", "Elapsed: ", "Completion time: "});

/// Removes the padding and the empty fields that a spreadsheet adds.
std::string_view trim_record(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\f"), text.size()));
  while (!text.empty() && kDelimitersAndSpaces.contains(text.back())) text.remove_suffix(1);
  return text;
}

/// Returns the longest run of line characters, or 0 if `text` has anything but those, corners and
/// delimiters.
std::size_t measure_rule_width(std::string_view text) {
  std::size_t max_width = 0;
  for (std::size_t width = 0; !text.empty(); max_width = std::max(max_width, width)) {
    // The box drawing characters, from U+2500 to U+257F.
    const bool is_box_character =
        text.size() >= 3 && (text.starts_with("\xE2\x94") || text.starts_with("\xE2\x95"));
    if (is_box_character || text.front() == '-' || text.front() == '=') {
      ++width;
    } else if (text.front() == '+' || text.front() == ':' ||
               kDelimitersAndSpaces.contains(text.front())) {
      width = 0;
    } else {
      return 0;
    }
    text.remove_prefix(is_box_character ? 3 : 1);
  }
  return max_width;
}

struct RowCountFooter {
  std::uint64_t row_count = 0;
  /// Otherwise only the count distinguishes it from a value, as with `(3 Zeilen)` or `COPY 3`.
  bool has_known_words = false;
};

std::optional<RowCountFooter> parse_row_count_footer(std::string_view text) {
  RowCountFooter footer;
  if (absl::ConsumePrefix(&text, "COPY "))
    return absl::SimpleAtoi(text, &footer.row_count) ? std::optional(footer) : std::nullopt;
  const bool is_parenthesized = absl::ConsumePrefix(&text, "(") && text.ends_with(')');
  const auto digit_count =
      static_cast<std::size_t>(std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin());
  const std::string_view number = text.substr(0, digit_count);
  text.remove_prefix(digit_count);
  if (!absl::ConsumePrefix(&text, " ") || !absl::SimpleAtoi(number, &footer.row_count))
    return std::nullopt;
  footer.has_known_words = std::ranges::any_of(kRowCountSuffixes, [&](std::string_view suffix) {
    return absl::StartsWithIgnoreCase(text, suffix);
  });
  const bool may_be_translation =
      is_parenthesized && text.find_first_of(kDecimalDigits) == std::string_view::npos;
  return footer.has_known_words || may_be_translation ? std::optional(footer) : std::nullopt;
}

bool is_client_message(std::string_view text) {
  const auto is_prefix = [&](std::string_view prefix) { return text.starts_with(prefix); };
  const auto precedes_digit = [&](std::string_view prefix) {
    return is_prefix(prefix) && text.size() > prefix.size() &&
           kDecimalDigits.contains(text[prefix.size()]);
  };
  return std::ranges::any_of(kMessagePrefixes, is_prefix) ||
         std::ranges::any_of(kTimePrefixes, precedes_digit);
}

}  // namespace

bool may_be_decoration(std::string_view record_text) {
  const std::string_view text = trim_record(record_text);
  return measure_rule_width(text) > 0 || parse_row_count_footer(text) || is_client_message(text);
}

std::uint64_t find_decoration_line(CsvReader& reader, const CsvHeader& header,
                                   const ColumnMapping& /*mapping*/, const ImportOptions& options) {
  // An underline can be as narrow as the name above it.
  const bool has_short_names = std::ranges::all_of(
      header.names, [](const std::string& name) { return name.size() < kMinUnderlineWidth; });
  const std::size_t min_underline_width = has_short_names ? 1 : kMinUnderlineWidth;
  const auto is_missing = [&](const CsvField& field) {
    return is_missing_value(field.text, options);
  };
  std::uint64_t row_count = 0;
  // The first decoration that no row follows so far.
  std::uint64_t trailing_line = 0;
  for (CsvRecord record; reader.read_record(record).value_or(false);) {
    if (record.line <= header.line || std::ranges::all_of(record.fields, is_blank)) continue;
    const std::string_view text = trim_record(reader.get_record_text());
    const std::optional<RowCountFooter> footer = parse_row_count_footer(text);
    // A client also counts the rows that it prints as empty lines.
    if (footer && footer->row_count >= row_count && footer->row_count < record.line - header.line) {
      return trailing_line != 0 ? trailing_line : record.line;
    }
    const bool is_rule =
        measure_rule_width(text) >= (row_count == 0 ? min_underline_width : kMinBorderWidth) &&
        !std::ranges::all_of(record.fields, is_missing);
    if (is_rule || (footer && footer->has_known_words) || is_client_message(text)) {
      if (row_count == 0) return record.line;
      if (trailing_line == 0) trailing_line = record.line;
    } else {
      trailing_line = 0;
      ++row_count;
    }
  }
  return trailing_line;
}

}  // namespace fenceline::transfer
