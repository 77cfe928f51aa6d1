#pragma once

#include "transfer/csv_header.h"

/// Determines how a file writes backslashes and NULL.
///
/// The text `a\\b`, the fields `\N` and `1.234`, a row of empty fields, a row that resembles a
/// total, a decoration or the header, and a value whose lines resemble rows each have two readings.
/// If `fenceline export` writes one of them, it marks the file: it quotes the first column name,
/// and no other field that needs no quotes. Other CSV readers see the same values with or without
/// the mark.
namespace fenceline::transfer {

struct CsvDialect {
  CsvSyntax syntax;
  /// Whether the file has the mark. Then each record is a row, a point is a decimal point, and only
  /// an unquoted empty field is NULL.
  bool is_marked_export = false;
};

/// May read the whole file.
/// Errors: the file is valid both with and without backslash escapes, and its values differ.
Result<CsvDialect> detect_csv_dialect(const std::filesystem::path& path, const CsvHeader& header,
                                      const ImportOptions& options);

/// `header_record` is a record of COPY's CSV format.
HeaderMatcher make_header_matcher(std::string_view header_record);

/// Whether a file with this `record` of COPY's CSV format needs the mark. So does a record above
/// the default size limit.
bool requires_export_mark(const HeaderMatcher& header_matcher, std::string_view record);

/// Returns `header_record`, a record of COPY's CSV format, with the mark.
std::string add_export_mark(std::string header_record);

}  // namespace fenceline::transfer
