#pragma once

#include "transfer/csv_header.h"

/// Recognizes the lines that SQL clients print around the rows of a result: underlines, borders,
/// row counts and status messages.
namespace fenceline::transfer {

/// Only a record with such an unparsed text can be a result of `find_decoration_line`.
bool may_be_decoration(std::string_view record_text);

/// Returns the line of the first decoration below the header, or 0. Between two rows, only a row
/// count that equals the number of rows above it is one.
std::uint64_t find_decoration_line(CsvReader& reader, const CsvHeader& header,
                                   const ColumnMapping& mapping, const ImportOptions& options);

}  // namespace fenceline::transfer
