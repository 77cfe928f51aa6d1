#include "transfer/csv_header.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace fenceline::transfer {
namespace {

constexpr std::uint64_t kMaxHeaderLine = 100;

struct Candidate {
  CsvHeader header;
  std::size_t match_count = 0;
  /// A line above the header with at least `match_count` values, or 0.
  std::uint64_t row_line = 0;
};

bool is_column_name(std::span<const TableColumn> table, const std::string& text) {
  return std::ranges::contains(table, text, &TableColumn::name);
}

bool has_padding(const CsvRecord& record, std::span<const TableColumn> table) {
  return record.fields.size() > 1 &&
         std::ranges::all_of(std::span(record.fields).subspan(1), [&](const CsvField& field) {
           return !field.is_quoted && field.text.starts_with(' ') &&
                  !is_column_name(table, field.text);
         });
}

/// Replaces `best` with any better header that `reader` finds.
Status scan_for_header(CsvReader& reader, char delimiter, std::span<const TableColumn> table,
                       Candidate& best) {
  std::size_t max_value_count = 0;
  std::uint64_t widest_line = 0;
  for (CsvRecord record; record.line < kMaxHeaderLine && best.match_count < table.size();) {
    ASSIGN_OR_RETURN(const bool has_record, reader.read_record(record));
    if (!has_record) break;
    Candidate candidate{{delimiter, record.line}};
    candidate.header.has_padding = has_padding(record, table);
    candidate.header.is_quoted = std::ranges::all_of(record.fields, &CsvField::is_quoted);
    candidate.header.has_exact_names = std::ranges::all_of(
        record.fields, [&](const CsvField& field) { return is_column_name(table, field.text); });
    std::size_t value_count = 0;
    for (const CsvField& field : record.fields) {
      const std::string& name = candidate.header.names.emplace_back(
          is_column_name(table, field.text) ? field.text : absl::StripAsciiWhitespace(field.text));
      if (name.empty()) continue;
      ++value_count;
      if (find_column(table, name) != nullptr) ++candidate.match_count;
    }
    if (max_value_count >= candidate.match_count) candidate.row_line = widest_line;
    if (candidate.match_count > best.match_count) best = std::move(candidate);
    if (value_count > max_value_count)
      std::tie(max_value_count, widest_line) = std::pair(value_count, record.line);
  }
  return {};
}

std::string list_delimiters(const ImportOptions& options) {
  return options.delimiter ? std::string(1, *options.delimiter) : ",;\t|";
}

/// Returns a record without fields if each record is blank, or the first other one is malformed.
Result<CsvRecord> read_first_row(const std::filesystem::path& path, char delimiter,
                                 const ImportOptions& options) {
  const CsvSyntax syntax{delimiter, options.has_quoting.value_or(true),
                         options.escape_style == EscapeStyle::kBackslash};
  ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open(path, options.encoding, syntax));
  for (CsvRecord record; reader.read_record(record).value_or(false);) {
    if (record.fields.size() > 1 || !is_blank(record.fields.front())) return record;
  }
  return CsvRecord();
}

Result<CsvHeader> make_implicit_header(const std::filesystem::path& path,
                                       std::span<const TableColumn> table,
                                       const ImportOptions& options) {
  CsvHeader header{.delimiter = list_delimiters(options).front(), .names = options.column_names};
  if (header.names.empty()) {
    for (const TableColumn& column : table) header.names.push_back(column.name);
  }
  const auto is_name = [&](const CsvField& field) {
    return find_column(table, field.text) != nullptr;
  };
  std::size_t match_count = 0;
  bool has_row = false;
  for (const char delimiter : list_delimiters(options)) {
    ASSIGN_OR_RETURN(const CsvRecord row, read_first_row(path, delimiter, options));
    has_row |= !row.fields.empty();
    if (row.fields.size() != header.names.size() || match_count++ > 0) continue;
    if (std::ranges::all_of(row.fields, is_name)) {
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "line {}: names the table's columns; omit --no-header and --columns",
                        row.line);
    }
    header.delimiter = delimiter;
    header.is_quoted = std::ranges::any_of(row.fields, &CsvField::is_quoted);
  }
  // A malformed row is reported when it is read.
  if (options.delimiter || !has_row || match_count == 1) return header;
  if (header.names.size() == 1 && match_count == list_delimiters(options).size()) return header;
  return make_error(
      ErrorCode::kBadCopyFileFormat,
      "{} delimiter divides the first row into {} fields; pass --delimiter or --columns",
      match_count == 0 ? "no" : "more than one", header.names.size());
}

}  // namespace

bool is_blank(const CsvField& field) {
  return std::ranges::all_of(field.text, absl::ascii_isspace);
}

Result<CsvHeader> find_csv_header(const std::filesystem::path& path,
                                  std::span<const TableColumn> table,
                                  const ImportOptions& options) {
  if (!options.has_header) return make_implicit_header(path, table, options);
  Candidate best;
  // The wrong delimiter may misplace the quotes, so an error counts only if there is no header.
  Status first_status;
  for (const char delimiter : list_delimiters(options)) {
    const CsvSyntax syntax{delimiter, options.has_quoting.value_or(true)};
    ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open(path, options.encoding, syntax));
    const Status status = scan_for_header(reader, delimiter, table, best);
    if (first_status) first_status = status;
  }
  if (best.match_count == 0) {
    RETURN_IF_ERROR(first_status);
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "none of the first {} lines is a header that names the table's columns ({}); "
                      "if the file has no header, pass --no-header",
                      kMaxHeaderLine, format_column_names(table));
  }
  if (best.row_line != 0) {
    return make_error(
        ErrorCode::kBadCopyFileFormat,
        "line {}: may be a row, but precedes the header on line {}; remove it or move the header",
        best.row_line, best.header.line);
  }
  return std::move(best.header);
}

}  // namespace fenceline::transfer
