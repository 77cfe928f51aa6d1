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

bool has_padding(const CsvRecord& record) {
  return record.fields.size() > 1 &&
         std::ranges::all_of(std::span(record.fields).subspan(1), [](const CsvField& field) {
           return !field.is_quoted && field.text.starts_with(' ');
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
    candidate.header.has_padding = has_padding(record);
    std::size_t value_count = 0;
    for (const CsvField& field : record.fields) {
      const std::string& name =
          candidate.header.names.emplace_back(absl::StripAsciiWhitespace(field.text));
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

}  // namespace

bool is_blank(const CsvField& field) {
  return std::ranges::all_of(field.text, absl::ascii_isspace);
}

Result<CsvHeader> find_csv_header(const std::filesystem::path& path,
                                  std::span<const TableColumn> table,
                                  const ImportOptions& options) {
  Candidate best;
  // The wrong delimiter may misplace the quotes, so an error counts only if there is no header.
  Status first_status;
  for (const char delimiter : options.delimiter ? std::string(1, *options.delimiter) : ",;\t|") {
    ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open(path, options.encoding, delimiter));
    const Status status = scan_for_header(reader, delimiter, table, best);
    if (first_status) first_status = status;
  }
  if (best.match_count == 0) {
    RETURN_IF_ERROR(first_status);
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "none of the first {} lines is a header that names the table's columns ({})",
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
