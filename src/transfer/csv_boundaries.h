#pragma once

#include "transfer/csv_header.h"

/// Recognizes well-formed records whose writer may have meant other row or field boundaries.
namespace fenceline::transfer {

/// Whether `record_text` has several lines that are not empty, and each has `field_count` fields
/// when quotes are text. Always false for one field.
bool has_lines_of_width(std::string_view record_text, char delimiter, std::size_t field_count);

/// Whether `record_text` may be several rows, of which two have a quote as text.
bool may_be_merged_rows(std::string_view record_text, const CsvHeader& header,
                        const ColumnMapping& mapping, std::size_t field_count);

/// Whether the empty fields beyond the header are the writer's convention, and do not result from
/// a delimiter inside a value: all rows of `reader` are equally wide, and one has no adjacent
/// fields that read as one value.
bool has_trailing_delimiters(CsvReader& reader, const CsvHeader& header,
                             const ColumnMapping& mapping);

}  // namespace fenceline::transfer
