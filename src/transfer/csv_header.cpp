#include "transfer/csv_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <limits>
#include <ranges>

#include "transfer/csv_titles.h"

namespace fenceline::transfer {
namespace {

constexpr std::uint64_t kMaxHeaderLine = 100;

struct Candidate {
  CsvHeader header;
  std::size_t match_count = 0;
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

/// Replaces `best` with any better header that `reader` finds. Lowers `first_header_line` to the
/// first line that consists mostly of column names.
Status scan_for_header(CsvReader& reader, char delimiter, std::span<const TableColumn> table,
                       const ImportOptions& options, Candidate& best,
                       std::uint64_t& first_header_line) {
  for (CsvRecord record; record.line < options.header_line.value_or(kMaxHeaderLine);) {
    if (best.match_count >= table.size() && reader.get_line() >= best.header.line) break;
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
    if (candidate.match_count > std::max(1UZ, value_count / 2))
      first_header_line = std::min(first_header_line, record.line);
    if (candidate.match_count > best.match_count) best = std::move(candidate);
  }
  return {};
}

std::string list_delimiters(const ImportOptions& options) {
  return options.delimiter ? std::string(1, *options.delimiter) : ",;\t|";
}

/// Returns a record without fields if each record is blank, or the first other one is malformed.
Result<CsvRecord> read_first_row(const std::filesystem::path& path, char delimiter,
                                 const ImportOptions& options) {
  const CsvSyntax syntax = make_csv_syntax(delimiter, options);
  ASSIGN_OR_RETURN(CsvReader reader, open_csv_reader(path, options, syntax));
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

HeaderMatcher::HeaderMatcher(std::span<const std::string> header_names,
                             std::span<const TableColumn> table) {
  for (const std::string& name : header_names) {
    if (!name.empty()) normalized_names_.insert(normalize_name(name));
  }
  min_name_count_ = normalized_names_.size();
  if (header_names.size() == 1) only_name_ = header_names.front();
  for (const TableColumn& column : table) normalized_names_.insert(normalize_name(column.name));
  for (const char16_t unit : normalized_names_ | std::views::join) {
    if (unit < name_characters_.size()) name_characters_.set(unit);
  }
}

bool HeaderMatcher::has_name(std::string_view text) const {
  const auto may_be_in_name = [&](unsigned char character) {
    return !absl::ascii_isalnum(character) || name_characters_[absl::ascii_tolower(character)];
  };
  return std::ranges::all_of(text, may_be_in_name) &&
         normalized_names_.contains(normalize_name(text));
}

bool HeaderMatcher::is_header(std::span<const CsvField> fields) const {
  std::set<std::u16string> names;
  for (const CsvField& field : fields) {
    std::string_view text = field.text;
    // The parser keeps the quotes that follow a byte order mark.
    if (absl::ConsumePrefix(&text, "\uFEFF") && absl::ConsumePrefix(&text, "\""))
      absl::ConsumeSuffix(&text, "\"");
    if (absl::StripAsciiWhitespace(text).empty()) continue;
    if (fields.size() == 1) return text == only_name_;
    if (!has_name(text)) return false;
    names.insert(normalize_name(text));
  }
  return names.size() >= min_name_count_;
}

CsvSyntax make_csv_syntax(char delimiter, const ImportOptions& options) {
  return {delimiter, options.has_quoting.value_or(true),
          options.escape_style == EscapeStyle::kBackslash};
}

Result<CsvReader> open_csv_reader(const std::filesystem::path& path, const ImportOptions& options,
                                  const CsvSyntax& syntax) {
  ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open(path, options.encoding, syntax));
  while (reader.get_line() < options.header_line.value_or(1) && !reader.is_at_end())
    RETURN_IF_ERROR(reader.read_line());
  return reader;
}

bool is_blank(const CsvField& field) {
  return std::ranges::all_of(field.text, absl::ascii_isspace);
}

bool is_missing_value(std::string_view text, const ImportOptions& options) {
  text = absl::StripAsciiWhitespace(text);
  return text.empty() || text == options.null_text;
}

Result<CsvHeader> find_csv_header(const std::filesystem::path& path,
                                  std::span<const TableColumn> table,
                                  const ImportOptions& options) {
  if (!options.has_header) return make_implicit_header(path, table, options);
  Candidate best;
  std::uint64_t first_header_line = std::numeric_limits<std::uint64_t>::max();
  // The wrong delimiter may misplace the quotes, so an error counts only if there is no header.
  Status first_status;
  for (const char delimiter : list_delimiters(options)) {
    const CsvSyntax syntax = make_csv_syntax(delimiter, options);
    ASSIGN_OR_RETURN(CsvReader reader, open_csv_reader(path, options, syntax));
    const Status status =
        scan_for_header(reader, delimiter, table, options, best, first_header_line);
    if (first_status) first_status = status;
  }
  if (best.match_count == 0) {
    RETURN_IF_ERROR(first_status);
    if (options.header_line) {
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "--header-line {} names none of the table's columns ({})",
                        *options.header_line, format_column_names(table));
    }
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "none of the first {} lines is a header that names the table's columns ({}); "
                      "if the file has no header, pass --no-header",
                      kMaxHeaderLine, format_column_names(table));
  }
  if (first_header_line < best.header.line) {
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "line {}: is a header, and so is line {}; import each part as its own file",
                      first_header_line, best.header.line);
  }
  RETURN_IF_ERROR(check_titles(path, best.header, table, options));
  return std::move(best.header);
}

}  // namespace fenceline::transfer
