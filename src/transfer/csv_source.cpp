#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "transfer/csv_header.h"
#include "transfer/csv_notation.h"
#include "transfer/row_source.h"
#include "transfer/value_conversion.h"

namespace fenceline::transfer {
namespace {

constexpr std::size_t kBatchSize = 1 << 20;

/// A choice between two readings of values, which holds for a whole file.
template <typename Choice>
struct Notation {
  std::array<Choice, 2> choices;
  std::optional<std::string> (*normalize)(std::string_view, Choice);
  bool (*applies_to)(TypeId);
  std::string_view option;
  /// From `option`, or from the first value that has only one reading.
  std::optional<Choice> choice;
  /// The line of that value.
  std::uint64_t deciding_line = 0;
  bool is_file_scanned = false;

  /// Sets `choice` if `text` has only one reading.
  void observe_value(std::string_view text, std::uint64_t line) {
    const bool is_first_valid = normalize(text, choices[0]).has_value();
    if (choice || is_first_valid == normalize(text, choices[1]).has_value()) return;
    choice = choices[is_first_valid ? 0 : 1];
    deciding_line = line;
  }
};

class CsvSource final : public RowSource {
 public:
  CsvSource(std::filesystem::path path, const ImportOptions& options, CsvHeader header,
            ColumnMapping mapping, CsvReader reader)
      : path_(std::move(path)),
        options_(options),
        header_(std::move(header)),
        mapping_(std::move(mapping)),
        reader_(std::move(reader)) {}

  std::span<const TableColumn> get_columns() const override { return mapping_.columns; }
  double get_progress() const override { return reader_.get_progress(); }

  Result<std::vector<ColumnVector>> read_rows() override {
    std::vector<ColumnVector> rows = make_column_vectors(mapping_.columns);
    for (std::size_t size = 0; size < kBatchSize;) {
      ASSIGN_OR_RETURN(const bool has_record, reader_.read_record(record_));
      if (!has_record) break;
      if (record_.line <= header_.line) continue;
      if (header_.has_padding) RETURN_IF_ERROR(remove_padding());
      ASSIGN_OR_RETURN(const bool is_row, check_record());
      if (!is_row) continue;
      for (std::size_t index = 0; index < rows.size(); ++index) {
        const std::size_t field_index = mapping_.field_indexes[index];
        const CsvField& field = record_.fields[field_index];
        size += field.text.size() + 1;
        if (const Status status = append_field(rows[index], mapping_.columns[index], field);
            !status) {
          return make_field_error(field_index, status.error());
        }
      }
    }
    return rows;
  }

 private:
  std::unexpected<Error> make_field_error(std::size_t field_index, const Error& cause) const {
    const bool is_encoding_error = cause.code == ErrorCode::kCharacterNotInRepertoire;
    return make_error(
        cause.code, "line {}, column {} ({:?}): {:.300}{}", record_.line, field_index + 1,
        header_.names[field_index], cause.message,
        is_encoding_error ? "; pass the file's --encoding, such as windows-1252" : "");
  }

  Status remove_padding() {
    for (std::size_t index = 1; index < std::min(record_.fields.size(), header_.names.size());
         ++index) {
      CsvField& field = record_.fields[index];
      if (field.is_quoted || !field.text.starts_with(' ')) continue;
      field.text.erase(0, 1);
      if (field.text.starts_with('"')) {
        return make_field_error(index, {ErrorCode::kBadCopyFileFormat,
                                        "a space precedes the opening quote; remove it"});
      }
    }
    return {};
  }

  /// Returns whether `record_` is a row, in which case it has a field for each mapped column.
  Result<bool> check_record() const {
    const std::vector<CsvField>& fields = record_.fields;
    const std::size_t required_count = mapping_.field_indexes.back() + 1;
    if (std::ranges::all_of(fields, is_blank)) {
      if (fields.size() < required_count) return false;
      if (options_.empty_row_action) return options_.empty_row_action == EmptyRowAction::kLoadNulls;
      if (fields.size() == 1 && fields[0].is_quoted) return true;
      if (!std::ranges::all_of(mapping_.columns, &TableColumn::is_nullable)) return false;
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "line {}: an empty row may be a row of NULLs; pass --empty-rows skip or "
                        "--empty-rows null",
                        record_.line);
    }
    for (std::size_t index = 0; index < std::max(fields.size(), header_.names.size()); ++index) {
      const bool has_name = index < header_.names.size() && !header_.names[index].empty();
      if (has_name && index >= fields.size()) {
        return make_field_error(index,
                                {ErrorCode::kBadCopyFileFormat, "the row ends before this column"});
      }
      if (!has_name && index < fields.size() && !is_blank(fields[index])) {
        return make_error(ErrorCode::kBadCopyFileFormat,
                          "line {}, column {}: the header has no name for the value {:?}; quote a "
                          "field that contains {:?}",
                          record_.line, index + 1, fields[index].text.substr(0, 100),
                          header_.delimiter);
      }
    }
    return true;
  }

  Status append_field(ColumnVector& output, const TableColumn& column, const CsvField& field) {
    const DataType& type = column.type;
    const bool may_be_empty = is_text_type(type.id);
    const bool is_null_text =
        !field.is_quoted && (field.text.empty() || field.text == options_.null_text);
    if (is_null_text || (!may_be_empty && is_blank(field)))
      return append_null_value(output, column);
    if (is_number_type(type.id) && !std::ranges::all_of(field.text, absl::ascii_isdigit)) {
      // A file with commas between its fields has decimal points, unless a value shows otherwise.
      const bool may_have_three_decimals =
          type.id == TypeId::kNumeric ? type.scale >= 3 : !is_integer_type(type.id);
      const bool has_decimal_point =
          header_.delimiter == ',' && may_have_three_decimals && field.text.contains('.');
      ASSIGN_OR_RETURN(const std::string text,
                       normalize_value(numbers_, field.text, has_decimal_point));
      return append_text_value(output, type, text, options_.value_options);
    }
    if (is_datetime_type(type.id)) {
      ASSIGN_OR_RETURN(const std::string text,
                       normalize_value(dates_, field.text, /*has_default=*/false));
      return append_text_value(output, type, text, options_.value_options);
    }
    return append_text_value(output, type,
                             may_be_empty ? field.text : absl::StripAsciiWhitespace(field.text),
                             options_.value_options);
  }

  /// If `has_default`, the first choice applies when nothing in the file decides.
  template <typename Choice>
  Result<std::string> normalize_value(Notation<Choice>& notation, std::string_view text,
                                      bool has_default) {
    if (!notation.choice) {
      std::optional<std::string> first = notation.normalize(text, notation.choices[0]);
      const std::optional<std::string> second = notation.normalize(text, notation.choices[1]);
      if (first && first == second) return *std::move(first);
      if (first && second) RETURN_IF_ERROR(scan_file(notation));
      notation.observe_value(text, record_.line);
      if (!notation.choice && first && second) {
        if (has_default) return *std::move(first);
        return make_error(ErrorCode::kDataException,
                          "{:?} is ambiguous: it may be {} or {}; pass {}", text, *first, *second,
                          notation.option);
      }
    }
    std::optional<std::string> normalized =
        notation.normalize(text, notation.choice.value_or(notation.choices[0]));
    if (normalized) return *std::move(normalized);
    if (std::ranges::none_of(notation.choices, [&](Choice choice) {
          return notation.normalize(text, choice).has_value();
        })) {
      return make_error(ErrorCode::kDataException,
                        "{:?} is not a valid value for the column's type", text);
    }
    return make_error(ErrorCode::kDataException, "{:?} contradicts the notation of {}", text,
                      notation.deciding_line == 0 ? std::string(notation.option)
                                                  : fmt::format("line {}", notation.deciding_line));
  }

  /// Reads ahead, once, for a value that decides `notation`.
  template <typename Choice>
  Status scan_file(Notation<Choice>& notation) const {
    if (std::exchange(notation.is_file_scanned, true)) return {};
    ASSIGN_OR_RETURN(CsvReader reader,
                     CsvReader::open(path_, options_.encoding, header_.delimiter));
    // `read_rows` reports a malformed record when it reaches it.
    for (CsvRecord record; !notation.choice && reader.read_record(record).value_or(false);) {
      if (record.line <= header_.line) continue;
      for (const auto& [column, index] :
           std::views::zip(mapping_.columns, mapping_.field_indexes)) {
        if (notation.applies_to(column.type.id) && index < record.fields.size()) {
          notation.observe_value(record.fields[index].text, record.line);
        }
      }
    }
    return {};
  }

  std::filesystem::path path_;
  const ImportOptions& options_;
  CsvHeader header_;
  ColumnMapping mapping_;
  CsvReader reader_;
  CsvRecord record_;
  Notation<DecimalSeparator> numbers_{{DecimalSeparator::kPoint, DecimalSeparator::kComma},
                                      normalize_number,
                                      is_number_type,
                                      "--decimal-separator",
                                      options_.decimal_separator};
  Notation<DateOrder> dates_{{DateOrder::kDayFirst, DateOrder::kMonthFirst},
                             normalize_date,
                             is_datetime_type,
                             "--date-order",
                             options_.date_order};
};

}  // namespace

Result<std::unique_ptr<RowSource>> open_csv_source(const std::filesystem::path& path,
                                                   std::span<const TableColumn> table,
                                                   const ImportOptions& options) {
  ASSIGN_OR_RETURN(CsvHeader header, find_csv_header(path, table, options));
  Result<ColumnMapping> mapping = map_columns(header.names, table, options);
  if (!mapping)
    return make_error(mapping.error().code, "line {}, {}", header.line, mapping.error().message);
  ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open(path, options.encoding, header.delimiter));
  return std::make_unique<CsvSource>(path, options, std::move(header), *std::move(mapping),
                                     std::move(reader));
}

}  // namespace fenceline::transfer
