// Input: a CSV file for `fenceline import`.

#include <absl/strings/str_replace.h>

#include <fstream>

#include "fuzzer.h"
#include "support/temporary_directory.h"
#include "transfer/csv_dialect.h"
#include "transfer/csv_notation.h"
#include "transfer/value_conversion.h"

namespace fenceline {
namespace {

using namespace transfer;
using Records = std::vector<std::vector<std::string>>;

const std::vector<TableColumn>& get_columns() {
  static const std::vector<TableColumn> columns{{"id", {TypeId::kBigint}},
                                                {"amount", {TypeId::kNumeric, 18, 4}},
                                                {"score", {TypeId::kDouble}},
                                                {"billed_on", {TypeId::kDate}},
                                                {"paid_at", {TypeId::kTimestamp}}};
  return columns;
}

/// Replaces the file of the previous call.
std::filesystem::path write_file(std::string_view content) {
  static const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "input.csv";
  std::ofstream(path, std::ios::binary) << content;
  return path;
}

Result<Records> read_records(const std::filesystem::path& path, char delimiter) {
  ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open(path, "UTF-8", {delimiter}));
  Records records;
  for (CsvRecord record;;) {
    ASSIGN_OR_RETURN(const bool has_record, reader.read_record(record));
    if (!has_record) return records;
    records.emplace_back();
    for (const CsvField& field : record.fields) records.back().push_back(field.text);
  }
}

std::string format_quoted_records(const Records& records, char delimiter) {
  std::string text;
  for (const std::vector<std::string>& fields : records) {
    for (const std::string& field : fields)
      text += fmt::format("\"{}\"{}", absl::StrReplaceAll(field, {{"\"", "\"\""}}), delimiter);
    text.back() = '\n';
  }
  return text;
}

void convert_text(std::string_view text) {
  for (const TableColumn& column : get_columns()) {
    ColumnVector values(column.type.get_physical_type());
    if (append_text_value(values, column.type, text, {})) FENCELINE_ASSERT(values.size() == 1);
  }
}

/// Normalizing a value a second time must not change it, whatever the notation.
void check_notations(std::string_view text) {
  convert_text(text);
  for (const auto separator : {DecimalSeparator::kPoint, DecimalSeparator::kComma}) {
    const std::optional<std::string> number = normalize_number(text, separator);
    if (!number) continue;
    if (parse_text({TypeId::kDouble}, *number, {}))
      FENCELINE_ASSERT(normalize_number(*number, DecimalSeparator::kPoint) == number);
    convert_text(*number);
  }
  for (const DateOrder order : {DateOrder::kDayFirst, DateOrder::kMonthFirst}) {
    const std::optional<std::string> date = normalize_date(text, order);
    if (!date || date == text) continue;
    FENCELINE_ASSERT(normalize_date(*date, DateOrder::kDayFirst) == date);
    convert_text(*date);
  }
}

}  // namespace

void check_input(std::string_view input) {
  const std::filesystem::path path = write_file(input);
  const Result<CsvHeader> header = find_csv_header(path, get_columns(), {});
  if (header) std::ignore = map_columns(header->names, get_columns(), {});
  if (header) std::ignore = detect_csv_dialect(path, *header, {});
  std::vector<CsvField> escaped_fields;
  const auto record_size = parse_csv_record(input, {.has_escapes = true}, escaped_fields);
  FENCELINE_ASSERT(record_size.value_or(0) <= input.size());
  const char delimiter = header ? header->delimiter : ';';
  const Result<Records> records = read_records(path, delimiter);
  if (!records) return;
  for (const std::vector<std::string>& fields : *records) {
    for (const std::string& field : fields) check_notations(field);
  }
  const Result<Records> quoted =
      read_records(write_file(format_quoted_records(*records, delimiter)), delimiter);
  FENCELINE_ASSERT(quoted && *quoted == *records);
}

}  // namespace fenceline
