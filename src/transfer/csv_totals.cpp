#include "transfer/csv_totals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <utility>

#include "transfer/csv_notation.h"
#include "transfer/value_conversion.h"

namespace fenceline::transfer {
namespace {

constexpr auto kTotalWords = std::to_array<std::string_view>(
    {"total",  "totals", "subtotal",    "subtotals",      "grandtotal",    "sum",
     "summe",  "gesamt", "gesamtsumme", "gesamtergebnis", "zwischensumme", "totaal",
     "totale", "totalt", "totaux",      "somme",          "suma",          "summa",
     "合计",   "合計",   "result",      "ergebnis"});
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
  const std::string text = absl::StrReplaceAll(label->text, {{"\u00A0", " "}, {"\u202F", " "}});
  for (std::string_view word : absl::StrSplit(text, absl::ByAnyChar(" :-*()[],="))) {
    while (word.ends_with('.')) word.remove_suffix(1);
    if (word.empty()) continue;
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

/// Summarizes the values of one field in other rows.
struct FieldSummary {
  /// A field that is not loaded may be one.
  bool is_number = true;
  bool has_blank = false;
  std::string last_text;
  /// One for each of `kSeparators`.
  std::array<double, kSeparators.size()> sums{};
  /// The sums of the absolute values, which bound the rounding errors of `sums`.
  std::array<double, kSeparators.size()> magnitudes{};

  void add_field(const CsvField& field, const ImportOptions& options) {
    const bool is_missing = is_missing_value(field.text, options);
    has_blank = has_blank || is_missing;
    if (is_missing) return;
    last_text = field.text;
    if (!is_number) return;
    for (auto [sum, magnitude, separator] : std::views::zip(sums, magnitudes, kSeparators)) {
      const double value = parse_summand(field, separator).value_or(0);
      sum += value;
      magnitude += std::abs(value);
    }
  }

  bool is_nonzero_number(const CsvField& field) const {
    return is_number && field.text.find_first_of("123456789") != std::string::npos;
  }

  /// True for `East Total` below `East`.
  bool has_subtotal_label(const CsvField& field, const ImportOptions& options) const {
    const CsvField remainder{.text = absl::StrReplaceAll(field.text, {{last_text, ""}})};
    return find_total_label({&remainder, 1}, options) == TotalLabel::kExact;
  }

  /// Whether `factor` times `field` is the sum. `sum_tolerance` is relative to the sum.
  bool has_sum(const CsvField& field, double sum_tolerance = 0, int factor = 1) const {
    constexpr double kRelativeTolerance = 1e-9;
    return std::ranges::any_of(
        std::views::zip(sums, magnitudes, kSeparators), [&](const auto& entry) {
          const auto& [sum, magnitude, separator] = entry;
          const std::optional<double> value = parse_summand(field, separator);
          return value && std::abs(*value * factor - sum) <
                              kRelativeTolerance * magnitude + sum_tolerance * std::abs(sum);
        });
  }
};

bool contains_digit(const CsvField& field) {
  return std::ranges::any_of(field.text, absl::ascii_isdigit);
}

bool is_total(std::span<const CsvField> fields, std::span<const FieldSummary> summaries,
              std::uint64_t preceding_row_count, const ImportOptions& options) {
  const TotalLabel label = find_total_label(fields, options);
  const bool lacks_key =
      is_missing_value(fields.front().text, options) && !summaries.front().has_blank;
  const bool has_digit = std::ranges::any_of(fields, contains_digit);
  // No sum excludes a total: the other rows may be rounded, filtered, or subtotals themselves.
  if (label == TotalLabel::kExact) return has_digit;
  if (preceding_row_count == 0 || (label == TotalLabel::kAbsent && !lacks_key)) return false;
  constexpr double kRoundingTolerance = 1e-3;
  bool has_sum = false;
  bool has_rounded_sum = false;
  std::size_t other_value_count = 0;
  bool has_first_blank = false;
  bool has_other_number = false;
  bool names_preceding_row = false;
  for (const auto& [field, summary] : std::views::zip(fields, summaries)) {
    const bool is_missing = is_missing_value(field.text, options);
    if (summary.has_sum(field)) {
      has_sum = true;
    } else if (!is_missing) {
      ++other_value_count;
      has_other_number = has_other_number || (summary.is_number && contains_digit(field));
      names_preceding_row = names_preceding_row || summary.has_subtotal_label(field, options);
    }
    has_first_blank = has_first_blank || (is_missing && !summary.has_blank);
    has_rounded_sum = has_rounded_sum || summary.has_sum(field, kRoundingTolerance);
  }
  if (label == TotalLabel::kPartial && lacks_key) return has_digit;
  if (label == TotalLabel::kPartial && has_first_blank && preceding_row_count > 1)
    return has_rounded_sum;
  // Two ordinary rows often share a value, so the sum of one row needs more evidence.
  if (label == TotalLabel::kPartial) {
    return has_sum && (preceding_row_count > 1 || other_value_count <= 1 || names_preceding_row ||
                       (has_first_blank && !has_other_number));
  }
  // One other value may be a label in any language.
  return has_sum && other_value_count <= (preceding_row_count > 1 ? 1 : 0);
}

/// Summarizes the rows of which another row may be the total.
class RowSummary {
 public:
  RowSummary(const CsvHeader& header, const ColumnMapping& mapping, const ImportOptions& options)
      : options_(options),
        first_loaded_index_(mapping.field_indexes.front()),
        fields_(header.names.size()) {
    for (const auto& [column, index] : std::views::zip(mapping.columns, mapping.field_indexes))
      fields_[index].is_number = is_number_type(get_scalar_id(column.type));
  }

  void add_row(std::span<const CsvField> row) {
    for (auto [field, summary] : std::views::zip(row, fields_)) summary.add_field(field, options_);
    ++row_count_;
  }

  TotalLabel find_label(std::span<const CsvField> row) const {
    return std::max(
        find_total_label(row, options_),
        find_total_label(row.subspan(std::min(first_loaded_index_, row.size())), options_));
  }

  bool has_total(std::span<const CsvField> row) const {
    return std::ranges::any_of(std::array{0UZ, first_loaded_index_}, [&](std::size_t index) {
      return index < row.size() &&
             is_total(row.subspan(index), std::span(fields_).subspan(index), row_count_, options_);
    });
  }

  /// Whether `factor` times a number of `row` is the sum of more than `factor` rows, and each other
  /// number is such a sum or repeats the previous row's.
  bool has_only_sums(std::span<const CsvField> row, int factor) const {
    bool has_sum = false;
    for (const auto& [field, summary] :
         std::views::zip(row, fields_) | std::views::drop(first_loaded_index_)) {
      if (!summary.is_nonzero_number(field)) continue;
      if (summary.has_sum(field, /*sum_tolerance=*/0, factor)) {
        has_sum = true;
      } else if (field.text != summary.last_text) {
        return false;
      }
    }
    return has_sum && std::cmp_greater(row_count_, factor);
  }

 private:
  const ImportOptions& options_;
  std::size_t first_loaded_index_;
  std::vector<FieldSummary> fields_;
  std::uint64_t row_count_ = 0;
};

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
  RowSummary preceding_rows(header, mapping, options);
  // The first labelled row can be the total of rows below it. Later labels may be totals or names.
  CsvRecord first_labelled;
  RowSummary unlabelled_rows(header, mapping, options);
  RowSummary other_rows(header, mapping, options);
  for (CsvRecord record; reader.read_record(record).value_or(false);) {
    if (record.line <= header.line || std::ranges::all_of(record.fields, is_blank)) continue;
    const TotalLabel label = preceding_rows.find_label(record.fields);
    if (preceding_rows.has_total(record.fields)) return record.line;
    // Subtotals that passed for rows have a label, or else double the sum of `preceding_rows`.
    if (label != TotalLabel::kAbsent && (unlabelled_rows.has_only_sums(record.fields, 1) ||
                                         preceding_rows.has_only_sums(record.fields, 2)))
      return record.line;
    preceding_rows.add_row(record.fields);
    if (label == TotalLabel::kAbsent) {
      unlabelled_rows.add_row(record.fields);
    } else if (first_labelled.fields.empty()) {
      first_labelled = record;
      continue;
    } else if (unlabelled_rows.has_total(first_labelled.fields)) {
      break;
    }
    other_rows.add_row(record.fields);
  }
  const bool is_first_total = unlabelled_rows.has_total(first_labelled.fields) ||
                              other_rows.has_total(first_labelled.fields);
  return is_first_total ? first_labelled.line : 0;
}

}  // namespace fenceline::transfer
