#include "transfer/csv_totals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "transfer/csv_notation.h"

namespace fenceline::transfer {
namespace {

constexpr auto kTotalWords = std::to_array<std::string_view>(
    {"total", "totals", "subtotal", "sum", "summe", "gesamt", "gesamtsumme", "gesamtergebnis",
     "zwischensumme", "totaal", "totale", "totalt", "totaux", "somme", "suma", "summa", "合计",
     "合計"});
constexpr auto kQualifiers = std::to_array<std::string_view>({"grand", "sub", "sous", "general"});
constexpr std::array kSeparators = {DecimalSeparator::kPoint, DecimalSeparator::kComma};

enum class TotalLabel : std::uint8_t {
  kAbsent,
  /// With other words, as in `East Total`, which may be a name.
  kPartial,
  kExact,
};

bool may_be_date(const CsvField& field) {
  const auto is_separator = [](char character) {
    return std::string_view("-/.").contains(character);
  };
  return std::ranges::count_if(field.text, is_separator) == 2 &&
         std::ranges::none_of(field.text, absl::ascii_isalpha);
}

TotalLabel find_total_label(std::span<const CsvField> fields, const ImportOptions& options) {
  const auto label = std::ranges::find_if_not(fields, [&](const CsvField& field) {
    return is_missing_value(field.text, options) || may_be_date(field);
  });
  if (label == fields.end() || std::ranges::all_of(label->text, absl::ascii_isdigit))
    return TotalLabel::kAbsent;
  bool has_total_word = false;
  bool has_other_word = false;
  for (const std::string_view word :
       absl::StrSplit(label->text, absl::ByAnyChar(" :-*"), absl::SkipEmpty())) {
    const auto is_word = [&](std::string_view known) {
      return word.size() == known.size() && absl::EqualsIgnoreCase(word, known);
    };
    if (std::ranges::any_of(kTotalWords, is_word)) {
      has_total_word = true;
    } else if (std::ranges::none_of(kQualifiers, is_word)) {
      has_other_word = true;
    }
  }
  if (!has_total_word) return TotalLabel::kAbsent;
  return has_other_word ? TotalLabel::kPartial : TotalLabel::kExact;
}

/// Returns nothing if `field` is no finite number.
std::optional<double> parse_summand(const CsvField& field, DecimalSeparator separator) {
  const std::optional<std::string> text = normalize_number(field.text, separator);
  double value = 0;
  if (text && absl::SimpleAtod(*text, &value) && std::isfinite(value)) return value;
  return std::nullopt;
}

/// Summarizes the values of one field in the preceding rows.
struct FieldSummary {
  bool is_number = false;
  bool has_blank = false;
  /// One for each of `kSeparators`.
  std::array<double, kSeparators.size()> sums{};
  /// The sums of the absolute values, which bound the rounding errors of `sums`.
  std::array<double, kSeparators.size()> magnitudes{};

  void add_field(const CsvField& field, const ImportOptions& options) {
    const bool is_missing = is_missing_value(field.text, options);
    has_blank = has_blank || is_missing;
    if (!is_number || is_missing) return;
    for (auto [sum, magnitude, separator] : std::views::zip(sums, magnitudes, kSeparators)) {
      const double value = parse_summand(field, separator).value_or(0);
      sum += value;
      magnitude += std::abs(value);
    }
  }

  bool has_sum(const CsvField& field) const {
    constexpr double kRelativeTolerance = 1e-9;
    return std::ranges::any_of(
        std::views::zip(sums, magnitudes, kSeparators), [&](const auto& entry) {
          const auto& [sum, magnitude, separator] = entry;
          const std::optional<double> value = parse_summand(field, separator);
          return value && std::abs(*value - sum) < kRelativeTolerance * magnitude;
        });
  }
};

bool is_total(std::span<const CsvField> fields, std::span<const FieldSummary> summaries,
              std::uint64_t preceding_row_count, const ImportOptions& options) {
  const TotalLabel label = find_total_label(fields, options);
  const bool lacks_key =
      is_missing_value(fields.front().text, options) && !summaries.front().has_blank;
  if (preceding_row_count == 0 || (label == TotalLabel::kAbsent && !lacks_key)) return false;
  bool has_sum = false;
  std::size_t other_value_count = 0;
  bool has_first_blank = false;
  bool has_digit = false;
  for (const auto& [field, summary] : std::views::zip(fields, summaries)) {
    const bool is_missing = is_missing_value(field.text, options);
    if (summary.has_sum(field)) {
      has_sum = true;
    } else if (!is_missing) {
      ++other_value_count;
    }
    has_first_blank = has_first_blank || (is_missing && !summary.has_blank);
    has_digit = has_digit || std::ranges::any_of(field.text, absl::ascii_isdigit);
  }
  // The sum of rounded or filtered rows differs from their total.
  if (label == TotalLabel::kExact) return has_sum || (has_first_blank && has_digit);
  if (label == TotalLabel::kPartial && lacks_key) return has_digit;
  // One other value may be a label in any language.
  return has_sum && preceding_row_count > 1 &&
         (label == TotalLabel::kPartial || other_value_count <= 1);
}

}  // namespace

bool may_be_total(std::span<const CsvField> fields, std::size_t first_loaded_index,
                  const ImportOptions& options) {
  const auto has_total_prefix = [&](std::size_t index) {
    return is_missing_value(fields[index].text, options) ||
           find_total_label(fields.subspan(index), options) != TotalLabel::kAbsent;
  };
  return has_total_prefix(0) || (first_loaded_index > 0 && has_total_prefix(first_loaded_index));
}

std::uint64_t find_total_line(CsvReader& reader, const CsvHeader& header,
                              const ColumnMapping& mapping, const ImportOptions& options) {
  std::vector<FieldSummary> summaries(header.names.size());
  for (const auto& [column, index] : std::views::zip(mapping.columns, mapping.field_indexes))
    summaries[index].is_number = is_number_type(column.type.id);
  std::uint64_t row_count = 0;
  for (CsvRecord record; reader.read_record(record).value_or(false);) {
    if (record.line <= header.line || std::ranges::all_of(record.fields, is_blank)) continue;
    const auto is_total_from = [&](std::size_t index) {
      return index < record.fields.size() &&
             is_total(std::span(record.fields).subspan(index), std::span(summaries).subspan(index),
                      row_count, options);
    };
    if (is_total_from(0) || is_total_from(mapping.field_indexes.front())) return record.line;
    for (auto [field, summary] : std::views::zip(record.fields, summaries))
      summary.add_field(field, options);
    ++row_count;
  }
  return 0;
}

}  // namespace fenceline::transfer
