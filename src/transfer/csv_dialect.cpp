#include "transfer/csv_dialect.h"

#include <algorithm>

#include "transfer/csv_boundaries.h"
#include "transfer/csv_decorations.h"
#include "transfer/csv_notation.h"
#include "transfer/csv_totals.h"

namespace fenceline::transfer {
namespace {

/// Exceeds the hexadecimal text of the largest row that COPY accepts.
constexpr std::size_t kMaxExportedRecordSize = 256 << 20;

struct EscapeEvidence {
  /// Whether a backslash and the next character may be an escape sequence other than `\N`.
  bool suggests_escapes = false;
  /// Whether there is a backslash that no writer of escapes produces, as in `C:\data`.
  bool excludes_escapes = false;
  /// Other than an empty field. Inside a quoted field, no writer of escapes produces it.
  bool has_doubled_quote = false;
};

EscapeEvidence find_escape_evidence(std::string_view line, char delimiter) {
  const auto is_field_boundary = [&](char character) {
    return character == delimiter || std::string_view("\"\r\n").contains(character);
  };
  EscapeEvidence evidence;
  for (std::size_t index = 0; index + 1 < line.size(); ++index) {
    const char next = line[index + 1];
    evidence.has_doubled_quote |= line[index] == '"' && next == '"' && index > 0 &&
                                  line[index - 1] != delimiter && line[index - 1] != ' ';
    if (line[index] != '\\') continue;
    const bool is_null =
        next == 'N' && index + 2 < line.size() && is_field_boundary(line[index + 2]);
    if (std::string_view("\\0bfnrtv").contains(next) || is_field_boundary(next)) {
      evidence.suggests_escapes = true;
    } else if (!is_null) {
      evidence.excludes_escapes = true;
    }
    ++index;
  }
  return evidence;
}

/// Whether COPY would write `field` without its quotes.
bool has_redundant_quotes(const CsvField& field) {
  return field.is_quoted && !field.text.empty() && field.text != "\\." &&
         !field.text.starts_with("\uFEFF") &&
         field.text.find_first_of(",\"\r\n") == std::string::npos;
}

/// Whether the file is well-formed without escapes, and each record satisfies `predicate`.
Result<bool> check_all_records(const std::filesystem::path& path, const CsvHeader& header,
                               const ImportOptions& options, const CsvSyntax& syntax,
                               auto predicate) {
  ASSIGN_OR_RETURN(CsvReader reader, open_csv_reader(path, options, syntax));
  for (CsvRecord record;;) {
    const Result<bool> has_record = reader.read_record(record);
    if (!has_record || !*has_record) return has_record.has_value();
    if (record.line < header.line) continue;
    if (std::ranges::any_of(record.fields, &CsvField::has_trailing_text) || !predicate(record))
      return false;
  }
}

Result<bool> has_export_mark(const std::filesystem::path& path, const CsvHeader& header,
                             const ImportOptions& options, const CsvSyntax& syntax) {
  if (header.line != 1 || header.delimiter != ',' || !header.has_exact_names) return false;
  return check_all_records(path, header, options, syntax, [&](const CsvRecord& record) {
    const bool is_header = record.line == header.line;
    return record.fields.size() == header.names.size() &&
           (!is_header || record.fields.front().is_quoted) &&
           std::ranges::none_of(std::span(record.fields).subspan(is_header ? 1 : 0),
                                has_redundant_quotes);
  });
}

/// Whether the quotes of the file may be ordinary characters, as in COPY's text format.
Result<bool> may_have_literal_quotes(const std::filesystem::path& path, const CsvHeader& header,
                                     const ImportOptions& options) {
  if (options.has_quoting) return !*options.has_quoting;
  if (options.has_header && header.is_quoted) return false;
  const std::size_t field_count = header.names.size();
  // One column does not show its writer's delimiter.
  if (field_count == 1) return true;
  const CsvSyntax syntax{header.delimiter, /*has_quoting=*/false, /*has_escapes=*/true};
  return check_all_records(path, header, options, syntax, [&](const CsvRecord& record) {
    // An empty line, or a row with any number of trailing delimiters.
    const std::span fields(record.fields);
    return std::ranges::all_of(fields.subspan(fields.size() < field_count ? 0 : field_count),
                               is_blank);
  });
}

Result<bool> detect_escapes(const std::filesystem::path& path, const CsvHeader& header,
                            const ImportOptions& options) {
  ASSIGN_OR_RETURN(CsvReader reader, open_csv_reader(path, options, {header.delimiter}));
  std::uint64_t ambiguous_line = 0;
  bool has_doubled_quote = false;
  while (true) {
    reader.read_plain_lines();
    const std::uint64_t line_number = reader.get_line();
    ASSIGN_OR_RETURN(const std::string_view line, reader.read_line());
    if (line.empty()) break;
    if (line_number <= header.line || !(line.contains('\\') || line.contains('"'))) continue;
    const EscapeEvidence evidence = find_escape_evidence(line, header.delimiter);
    if (evidence.excludes_escapes) return false;
    if (ambiguous_line == 0 && evidence.suggests_escapes) ambiguous_line = line_number;
    has_doubled_quote |= evidence.has_doubled_quote;
  }
  if (ambiguous_line == 0) return false;
  if (has_doubled_quote) {
    ASSIGN_OR_RETURN(const bool may_be_literal, may_have_literal_quotes(path, header, options));
    if (!may_be_literal) return false;
  }
  ASSIGN_OR_RETURN(
      const bool is_well_formed,
      check_all_records(path, header, options, make_csv_syntax(header.delimiter, options),
                        [](const CsvRecord&) { return true; }));
  // A tab-delimited file may be malformed only because its quotes are ordinary characters.
  if (!is_well_formed && !has_doubled_quote && header.delimiter != '\t') return true;
  return make_error(ErrorCode::kBadCopyFileFormat,
                    "line {}: a backslash may be an escape or text; pass --escape backslash for a "
                    "file of MariaDB, MySQL or COPY's text format, or --escape none",
                    ambiguous_line);
}

bool has_escaped_quote(std::string_view text) {
  for (std::size_t index = text.find('\\'); index != std::string_view::npos;
       index = text.find('\\', index + 2)) {
    if (text.substr(index + 1).starts_with('"')) return true;
  }
  return false;
}

/// MariaDB and COPY quote no field by default. A quoted header or an escaped quote shows that the
/// writer of a file with escapes was told to.
Result<bool> detect_quoting(const std::filesystem::path& path, const CsvHeader& header,
                            const ImportOptions& options) {
  if (options.has_header && header.is_quoted) return true;
  const CsvSyntax syntax{header.delimiter, /*has_quoting=*/false, /*has_escapes=*/true};
  ASSIGN_OR_RETURN(CsvReader reader, open_csv_reader(path, options, syntax));
  const auto starts_with_quote = [](const CsvField& field) { return field.text.starts_with('"'); };
  std::uint64_t quote_line = 0;
  for (CsvRecord record; reader.read_record(record).value_or(false); reader.read_plain_lines()) {
    if (has_escaped_quote(reader.get_record_text())) return true;
    if (quote_line == 0 && std::ranges::any_of(record.fields, starts_with_quote))
      quote_line = record.line;
  }
  if (quote_line == 0 || (options.has_header && header.delimiter == '\t')) return false;
  return make_error(
      ErrorCode::kBadCopyFileFormat,
      "line {}: a quote may enclose a field or be text; pass --quote double or --quote none",
      quote_line);
}

/// Returns the dialect of a file with escapes. MariaDB does not escape a carriage return, so that
/// is part of a value if any row ends with a line feed alone.
Result<CsvDialect> detect_line_ends(const std::filesystem::path& path, const CsvHeader& header,
                                    const ImportOptions& options, CsvSyntax syntax) {
  syntax.has_literal_carriage_returns = true;
  ASSIGN_OR_RETURN(CsvReader reader, open_csv_reader(path, options, syntax));
  for (CsvRecord record; reader.read_record(record).value_or(false);) {
    const std::string_view text = reader.get_record_text();
    if (record.line > header.line && text != "\n" && !text.ends_with("\r\n") &&
        !reader.is_record_unterminated())
      return CsvDialect{syntax};
  }
  syntax.has_literal_carriage_returns = false;
  return CsvDialect{syntax};
}

/// Whether import may take `record` for a header, a total, several rows or the start of a file.
bool has_ambiguous_structure(const HeaderMatcher& header_matcher, std::string_view record) {
  // One line that starts with an integer needs no parsing, unless that names a column.
  const bool is_one_line = record.find('\n') + 1 == record.size() && !record.contains('\r');
  const std::size_t digit_count = record.find_first_not_of("0123456789");
  if (digit_count > 0 && record[digit_count] == ',' && is_one_line &&
      !header_matcher.has_name(record.substr(0, digit_count)))
    return false;
  if (record.starts_with("\uFEFF")) return true;
  static const ImportOptions kDefaultOptions;
  thread_local std::vector<CsvField> fields;
  return parse_csv_record(record, {}, fields) &&
         (header_matcher.is_header(fields) || may_be_total(fields, 0, kDefaultOptions) ||
          has_lines_of_width(record, ',', fields.size()));
}

/// Whether `record` has a field such as `1.234`, whose point may also separate thousands.
bool has_ambiguous_number(std::string_view record) {
  constexpr std::size_t kGroupSize = 3;
  constexpr std::size_t kMaxSize = std::string_view("-123.456").size();
  for (std::size_t point = record.find('.'); point != std::string_view::npos;
       point = record.find('.', point + 1)) {
    const std::size_t end = point + 1 + kGroupSize;
    if (end >= record.size() || (record[end] != ',' && record[end] != '\n')) continue;
    std::string_view field = record.substr(0, end).substr(end - std::min(end, kMaxSize + 1));
    field.remove_prefix(field.rfind(',') + 1);
    if (field.size() <= kMaxSize && field.contains('.') &&
        normalize_number(field, DecimalSeparator::kComma))
      return true;
  }
  return false;
}

}  // namespace

Result<CsvDialect> detect_csv_dialect(const std::filesystem::path& path, const CsvHeader& header,
                                      const ImportOptions& options) {
  CsvDialect dialect{make_csv_syntax(header.delimiter, options)};
  if (dialect.syntax.has_escapes) {
    if (!options.has_quoting) {
      ASSIGN_OR_RETURN(dialect.syntax.has_quoting, detect_quoting(path, header, options));
    }
    return detect_line_ends(path, header, options, dialect.syntax);
  }
  CsvDialect marked_dialect{dialect.syntax, /*is_marked_export=*/true};
  marked_dialect.syntax.max_record_size = kMaxExportedRecordSize;
  ASSIGN_OR_RETURN(const bool has_mark,
                   has_export_mark(path, header, options, marked_dialect.syntax));
  if (has_mark) return marked_dialect;
  if (!options.escape_style) {
    ASSIGN_OR_RETURN(dialect.syntax.has_escapes, detect_escapes(path, header, options));
  }
  return dialect;
}

HeaderMatcher make_header_matcher(std::string_view header_record) {
  std::vector<CsvField> fields;
  parse_csv_record(header_record, {}, fields);
  std::vector<std::string> names(fields.size());
  std::ranges::transform(fields, names.begin(), &CsvField::text);
  return {names, {}};
}

bool requires_export_mark(const HeaderMatcher& header_matcher, std::string_view record) {
  if (record.size() >= CsvSyntax().max_record_size ||
      has_ambiguous_structure(header_matcher, record) || has_ambiguous_number(record) ||
      may_be_decoration(record))
    return true;
  if (record.find_first_not_of(",\" \t\n\v\f\r") == std::string_view::npos ||
      record.contains("NULL"))
    return true;
  if (!record.contains('\\')) return false;
  return record.contains(kEscapedNull) || find_escape_evidence(record, ',').suggests_escapes;
}

std::string add_export_mark(std::string header_record) {
  if (header_record.starts_with('"')) return header_record;
  return '"' + header_record.insert(header_record.find_first_of(",\n"), "\"");
}

}  // namespace fenceline::transfer
