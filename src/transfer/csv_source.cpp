#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <deque>
#include <future>
#include <ranges>
#include <thread>

#include "transfer/csv_boundaries.h"
#include "transfer/csv_decorations.h"
#include "transfer/csv_dialect.h"
#include "transfer/csv_notation.h"
#include "transfer/csv_totals.h"
#include "transfer/row_source.h"
#include "transfer/value_conversion.h"

namespace fenceline::transfer {
namespace {

constexpr std::size_t kBatchSize = 1 << 20;
constexpr std::size_t kMaxConversionCount = 8;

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

  bool has_same_state(const Notation& other) const {
    return choice == other.choice && is_file_scanned == other.is_file_scanned;
  }
};

bool has_escaped_null(CsvReader& reader, const CsvHeader&, const ColumnMapping&,
                      const ImportOptions&) {
  for (CsvRecord record; reader.read_record(record).value_or(false);) {
    if (std::ranges::any_of(record.fields, &CsvField::is_escaped_null)) return true;
  }
  return false;
}

/// Converts the records of one file to rows. It learns the file's notations from them.
class RecordConverter {
 public:
  RecordConverter(std::filesystem::path path, const ImportOptions& options, CsvHeader header,
                  CsvDialect dialect, ColumnMapping mapping, std::span<const TableColumn> table)
      : path_(std::move(path)),
        options_(options),
        header_(std::move(header)),
        dialect_(dialect),
        mapping_(std::move(mapping)),
        has_all_columns_(mapping_.columns.size() == table.size()),
        header_matcher_(header_.names, table) {}

  std::span<const TableColumn> get_columns() const { return mapping_.columns; }

  /// `result` is a copy of `initial` that has converted the next records. Adopts its state and
  /// returns true, unless this converter could have converted them differently.
  bool adopt_state(const RecordConverter& initial, const RecordConverter& result) {
    const bool checks_row_numbers = !has_all_columns_ && header_.names.front().empty();
    if (!numbers_.has_same_state(initial.numbers_) || !dates_.has_same_state(initial.dates_) ||
        (checks_row_numbers && row_count_ != initial.row_count_)) {
      return false;
    }
    numbers_ = result.numbers_;
    dates_ = result.dates_;
    row_count_ += result.row_count_ - initial.row_count_;
    return true;
  }

  Result<std::vector<ColumnVector>> convert_records(CsvReader& reader) {
    std::vector<ColumnVector> rows = make_column_vectors(mapping_.columns);
    while (true) {
      ASSIGN_OR_RETURN(const bool has_record, reader.read_record(record_));
      if (!has_record) break;
      if (record_.line <= header_.line) continue;
      RETURN_IF_ERROR(check_decoration(reader.get_record_text()));
      if (header_.has_padding) RETURN_IF_ERROR(remove_padding());
      ASSIGN_OR_RETURN(const bool is_row, check_record());
      if (!is_row) continue;
      RETURN_IF_ERROR(check_row_boundaries(reader.get_record_text()));
      ++row_count_;
      for (std::size_t index = 0; index < rows.size(); ++index) {
        const std::size_t field_index = mapping_.field_indexes[index];
        const CsvField& field = record_.fields[field_index];
        if (const Status status = append_field(rows[index], mapping_.columns[index], field);
            !status) {
          return make_field_error(field_index, status.error());
        }
      }
      RETURN_IF_ERROR(check_total());
    }
    return rows;
  }

 private:
  /// Returns the result of `scan` for the whole file. It runs at most once, when a copy of this
  /// converter first needs it. It may stop at a malformed record, which `convert_records` reports.
  template <typename T>
  std::shared_future<Result<T>> defer_scan(T (*scan)(CsvReader&, const CsvHeader&,
                                                     const ColumnMapping&,
                                                     const ImportOptions&)) const {
    return std::async(std::launch::deferred,
                      [scan, path = path_, options = options_, syntax = dialect_.syntax,
                       header = header_, mapping = mapping_]() -> Result<T> {
                        ASSIGN_OR_RETURN(CsvReader reader, open_csv_reader(path, options, syntax));
                        return scan(reader, header, mapping, options);
                      });
  }

  /// Fails if `record_` may be several rows, or a row whose fields are shifted.
  Status check_row_boundaries(std::string_view record_text) const {
    const std::size_t field_count = record_.fields.size();
    if (!options_.has_quoting && !dialect_.is_marked_export && dialect_.syntax.has_quoting &&
        record_text.contains('"') &&
        may_be_merged_rows(record_text, header_, mapping_, options_, field_count)) {
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "line {}: a quote may be text, or enclose the next lines, which resemble "
                        "rows; pass --quote none or --quote double",
                        record_.line);
    }
    const std::size_t named_field_count = count_named_fields(header_);
    if (field_count <= named_field_count) return {};
    ASSIGN_OR_RETURN(const bool has_trailing_delimiters, has_trailing_delimiters_.get());
    if (has_trailing_delimiters || (field_count <= header_.names.size() &&
                                    !may_have_split_value(record_, header_, mapping_, options_)))
      return {};
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "line {}: the row has {} fields, expected {}; quote a field that contains "
                      "{:?}, or remove the trailing delimiter",
                      record_.line, field_count, named_field_count, header_.delimiter);
  }

  Status check_decoration(std::string_view record_text) const {
    if (options_.keeps_decorations || dialect_.is_marked_export || !may_be_decoration(record_text))
      return {};
    ASSIGN_OR_RETURN(const std::uint64_t decoration_line, decoration_line_.get());
    if (record_.line != decoration_line) return {};
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "line {}: may be an underline, a row count or a message of an SQL client; "
                      "remove all such lines, or pass --keep-decorations to load them",
                      record_.line);
  }

  Status check_total() const {
    if (options_.keeps_totals || dialect_.is_marked_export ||
        !may_be_total(record_.fields, mapping_.field_indexes.front(), options_))
      return {};
    ASSIGN_OR_RETURN(const std::uint64_t total_line, total_line_.get());
    if (record_.line != total_line) return {};
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "line {}: may be a total of other rows; remove all totals and subtotals, or "
                      "pass --keep-totals to load them",
                      record_.line);
  }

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

  bool is_null_field(const TableColumn& column, const CsvField& field) const {
    if (field.is_escaped_null || (!field.is_quoted && field.text == options_.null_text))
      return true;
    if (!is_string_type(get_scalar_id(column.type))) return is_blank(field);
    return !field.is_quoted && field.text.empty() &&
           options_.escape_style != EscapeStyle::kBackslash;
  }

  /// Whether `field` is text that other programs write for NULL, and no option decides.
  Result<bool> is_ambiguous_null(const TableColumn& column, const CsvField& field) const {
    if (options_.null_text || dialect_.is_marked_export || field.is_quoted) return false;
    const bool has_escapes = dialect_.syntax.has_escapes;
    if (field.text == kEscapedNull) return !has_escapes && !options_.escape_style;
    // R writes NA without quotes, and quotes all text.
    const bool is_null_word = field.text == "NULL" || (field.text == "NA" && header_.is_quoted);
    if (!column.is_nullable || !is_null_word) return false;
    return has_escapes ? has_escaped_null_.get().transform(std::logical_not()) : true;
  }

  /// Returns whether `record_`, whose fields are all blank, is a row.
  Result<bool> check_blank_record() const {
    const std::vector<CsvField>& fields = record_.fields;
    if (fields.size() <= mapping_.field_indexes.back()) return false;
    if (options_.empty_row_action) return options_.empty_row_action == EmptyRowAction::kLoadNulls;
    if (dialect_.is_marked_export || (fields.size() == 1 && fields[0].is_quoted)) return true;
    for (const auto& [column, index] : std::views::zip(mapping_.columns, mapping_.field_indexes)) {
      if (!column.is_nullable && is_null_field(column, fields[index])) return false;
    }
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "line {}: an empty row may be a row of NULLs or blank text; pass "
                      "--empty-rows skip or --empty-rows null",
                      record_.line);
  }

  /// pandas writes the row's number, from 0, in a first column without a name. Other values there
  /// may be those of a column that the file lacks.
  Status check_row_label(std::string_view text) const {
    std::uint64_t number = 0;
    if (std::ranges::contains(options_.ignored_columns, "") ||
        (absl::SimpleAtoi(text, &number) && (has_all_columns_ || number == row_count_))) {
      return {};
    }
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "line {}, column 1: the header has no name for the value {:?}; name the "
                      "column, or pass --ignore-column ''",
                      record_.line, text.substr(0, 100));
  }

  /// Returns whether `record_` is a row, in which case it has a field for each mapped column.
  Result<bool> check_record() const {
    const std::vector<CsvField>& fields = record_.fields;
    if (std::ranges::all_of(fields, is_blank) &&
        std::ranges::none_of(fields, &CsvField::is_escaped_null))
      return check_blank_record();
    if (!dialect_.is_marked_export && options_.has_header && header_matcher_.is_header(fields)) {
      return make_error(
          ErrorCode::kBadCopyFileFormat,
          "line {}: repeats the header; remove it, or import each part as its own file",
          record_.line);
    }
    if (!dialect_.is_marked_export && !fields.front().is_quoted &&
        fields.front().text.starts_with("\uFEFF")) {
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "line {}: starts with a byte order mark; import each part as its own file, "
                        "or quote the value",
                        record_.line);
    }
    for (std::size_t index = 0; index < std::max(fields.size(), header_.names.size()); ++index) {
      const bool has_name = index < header_.names.size() && !header_.names[index].empty();
      if (index < std::min(fields.size(), header_.names.size()) &&
          fields[index].has_trailing_text) {
        return make_field_error(index, {ErrorCode::kBadCopyFileFormat,
                                        "text follows the closing quote; double each quote inside "
                                        "a quoted field, or check --quote and --escape"});
      }
      if (has_name && index < fields.size() && fields[index].has_unknown_escape) {
        return make_field_error(
            index, {ErrorCode::kBadCopyFileFormat,
                    "unsupported escape sequence; check --escape, or load the file with COPY"});
      }
      if (has_name && index >= fields.size()) {
        return make_field_error(index,
                                {ErrorCode::kBadCopyFileFormat, "the row ends before this column"});
      }
      if (has_name || index >= fields.size() || is_blank(fields[index])) continue;
      if (index == 0) {
        RETURN_IF_ERROR(check_row_label(fields.front().text));
      } else {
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
    if (is_null_field(column, field)) return append_null_value(output, column);
    ASSIGN_OR_RETURN(const bool is_ambiguous, is_ambiguous_null(column, field));
    if (is_ambiguous) return make_ambiguous_null_error(field.text);
    if (get_scalar_id(type) == TypeId::kBytea) return append_bytea(output, field.text);
    if (is_number_type(get_scalar_id(type)) &&
        !std::ranges::all_of(field.text, absl::ascii_isdigit)) {
      ASSIGN_OR_RETURN(
          std::string text,
          normalize_value(numbers_, field.text,
                          /*has_default=*/dialect_.is_marked_export && field.text.contains('.')));
      if (is_integer_type(get_scalar_id(type)) || (type.precision != 0 && type.scale == 0)) {
        ASSIGN_OR_RETURN(text, expand_exponent(std::move(text), field.text));
      }
      return append_text_value(output, type, text, options_.value_options);
    }
    if (is_datetime_type(get_scalar_id(type))) {
      ASSIGN_OR_RETURN(const std::string text,
                       normalize_value(dates_, field.text, /*has_default=*/false));
      return append_text_value(output, type, text, options_.value_options);
    }
    return append_text_value(output, type,
                             is_string_type(get_scalar_id(type)) || type.id == TypeId::kJson
                                 ? field.text
                                 : absl::StripAsciiWhitespace(field.text),
                             options_.value_options);
  }

  Status append_bytea(ColumnVector& output, std::string_view text) const {
    const std::string_view trimmed_text = absl::StripAsciiWhitespace(text);
    const bool is_hexadecimal = trimmed_text.starts_with("\\x") &&
                                std::ranges::all_of(trimmed_text.substr(2), absl::ascii_isxdigit);
    if (is_hexadecimal || !dialect_.syntax.has_escapes)
      return append_text_value(output, {TypeId::kBytea}, is_hexadecimal ? trimmed_text : text, {});
    // MariaDB writes the bytes themselves, and the file's escapes are already decoded.
    if (ucnv_compareNames(options_.encoding.c_str(), "UTF-8") != 0 &&
        !std::ranges::all_of(text, absl::ascii_isascii)) {
      return make_error(ErrorCode::kDataException,
                        "--encoding {} would change the bytes; write the file in UTF-8",
                        options_.encoding);
    }
    output.append_bytes(text);
    return {};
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
    ASSIGN_OR_RETURN(CsvReader reader, open_csv_reader(path_, options_, dialect_.syntax));
    // `convert_records` reports a malformed record when it reaches it.
    for (CsvRecord record; !notation.choice && reader.read_record(record).value_or(false);) {
      if (record.line <= header_.line) continue;
      for (const auto& [column, index] :
           std::views::zip(mapping_.columns, mapping_.field_indexes)) {
        if (!notation.applies_to(get_scalar_id(column.type)) || index >= record.fields.size())
          continue;
        CsvField& field = record.fields[index];
        absl::StripAsciiWhitespace(&field.text);
        if (!is_null_field(column, field)) notation.observe_value(field.text, record.line);
      }
    }
    return {};
  }

  std::filesystem::path path_;
  const ImportOptions& options_;
  CsvHeader header_;
  CsvDialect dialect_;
  ColumnMapping mapping_;
  bool has_all_columns_;
  HeaderMatcher header_matcher_;
  std::uint64_t row_count_ = 0;
  CsvRecord record_;
  std::shared_future<Result<bool>> has_escaped_null_ = defer_scan(has_escaped_null);
  std::shared_future<Result<bool>> has_trailing_delimiters_ = defer_scan(has_trailing_delimiters);
  std::shared_future<Result<std::uint64_t>> total_line_ = defer_scan(find_total_line);
  std::shared_future<Result<std::uint64_t>> decoration_line_ = defer_scan(find_decoration_line);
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

/// Converts several batches at a time, each with a copy of the converter. A batch is converted
/// again if an earlier one has changed the converter's state since, as by deciding a notation.
class CsvSource final : public RowSource {
 public:
  CsvSource(RecordConverter converter, CsvReader reader)
      : converter_(std::move(converter)), reader_(std::move(reader)) {}

  std::span<const TableColumn> get_columns() const override { return converter_.get_columns(); }
  double get_progress() const override { return reader_.get_progress(); }

  Result<std::vector<ColumnVector>> read_rows() override {
    while (true) {
      while (conversions_.size() < max_conversion_count_ && !reader_.is_at_end())
        start_conversion();
      if (conversions_.empty()) return make_column_vectors(get_columns());
      ASSIGN_OR_RETURN(std::vector<ColumnVector> rows, finish_oldest_conversion());
      max_conversion_count_ =
          std::clamp<std::size_t>(std::thread::hardware_concurrency(), 1, kMaxConversionCount);
      if (rows.front().size() > 0) return rows;
    }
  }

 private:
  struct Conversion {
    const RecordConverter initial_converter;
    RecordConverter converter;
    CsvReader records;
    /// The last member, so that its destructor awaits the thread first.
    std::future<Result<std::vector<ColumnVector>>> rows;
  };

  void start_conversion() {
    Conversion& conversion =
        conversions_.emplace_back(converter_, converter_, reader_.split_records(kBatchSize));
    conversion.rows = std::async(std::launch::async, &RecordConverter::convert_records,
                                 &conversion.converter, std::ref(conversion.records));
  }

  Result<std::vector<ColumnVector>> finish_oldest_conversion() {
    Conversion& conversion = conversions_.front();
    Result<std::vector<ColumnVector>> rows = conversion.rows.get();
    if (!converter_.adopt_state(conversion.initial_converter, conversion.converter)) {
      conversion.records.rewind();
      rows = converter_.convert_records(conversion.records);
    }
    conversions_.pop_front();
    return rows;
  }

  RecordConverter converter_;
  CsvReader reader_;
  /// The first batch is converted alone, because it usually decides the notations.
  std::size_t max_conversion_count_ = 1;
  std::deque<Conversion> conversions_;
};

}  // namespace

Result<std::unique_ptr<RowSource>> open_csv_source(const std::filesystem::path& path,
                                                   std::span<const TableColumn> table,
                                                   const ImportOptions& options) {
  ASSIGN_OR_RETURN(CsvHeader header, find_csv_header(path, table, options));
  Result<ColumnMapping> mapping = map_columns(header.names, table, options);
  if (!mapping) {
    return make_error(mapping.error().code, "{}, {}",
                      options.has_header ? fmt::format("line {}", header.line) : "--columns",
                      mapping.error().message);
  }
  ASSIGN_OR_RETURN(const CsvDialect dialect, detect_csv_dialect(path, header, options));
  ASSIGN_OR_RETURN(CsvReader reader, open_csv_reader(path, options, dialect.syntax));
  return std::make_unique<CsvSource>(
      RecordConverter(path, options, std::move(header), dialect, *std::move(mapping), table),
      std::move(reader));
}

}  // namespace fenceline::transfer
