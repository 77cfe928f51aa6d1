#pragma once

#include "transfer/csv_header.h"

/// Recognizes the total and subtotal rows of reports and spreadsheets.
namespace fenceline::transfer {

/// Whether `fields` start with an empty field, or with a label such as `Total`. Only such a record
/// can be a result of `find_total_line`.
bool may_be_total(std::span<const CsvField> fields);

/// Returns the line of the first total row of `reader`, or 0.
std::uint64_t find_total_line(CsvReader& reader, const CsvHeader& header,
                              const ColumnMapping& mapping);

}  // namespace fenceline::transfer
