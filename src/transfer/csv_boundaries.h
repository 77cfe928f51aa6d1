#pragma once

#include "transfer/csv_header.h"

/// Recognizes well-formed records whose writer may have meant other row or field boundaries.
namespace fenceline::transfer {

/// Whether `record_text` has several lines that are not empty, and each has `field_count` fields
/// when quotes are text.
bool has_lines_of_width(std::string_view record_text, char delimiter, std::size_t field_count);

/// Whether `record_text` may be several rows, of which two have a quote as text.
bool may_be_merged_rows(std::string_view record_text, const CsvHeader& header,
                        const ColumnMapping& mapping, const ImportOptions& options,
                        std::size_t field_count);

/// Whether `record` is also a row if two adjacent fields are one value. It must have more fields
/// than `count_named_fields(header)`.
bool may_have_split_value(const CsvRecord& record, const CsvHeader& header,
                          const ColumnMapping& mapping, const ImportOptions& options);

/// Returns the number of fields of `header` up to its last name.
std::size_t count_named_fields(const CsvHeader& header);

/// Whether the empty fields after the header's last name are the writer's convention, and do not
/// result from a delimiter inside a value: all rows of `reader` are equally wide, and either the
/// header is at least as wide, or one row has no split value.
bool has_trailing_delimiters(CsvReader& reader, const CsvHeader& header,
                             const ColumnMapping& mapping, const ImportOptions& options);

}  // namespace fenceline::transfer
