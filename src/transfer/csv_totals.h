#pragma once

#include "transfer/csv_header.h"

/// Recognizes the total and subtotal rows of reports and spreadsheets.
namespace fenceline::transfer {

/// Whether `fields`, or those from `first_loaded_index` on, start with a missing value or with a
/// label such as `Total`. Only such a record can be a result of `find_total_line`.
bool may_be_total(std::span<const CsvField> fields, std::size_t first_loaded_index,
                  const ImportOptions& options);

/// Returns the line of the first total row of `reader`, or 0.
std::uint64_t find_total_line(CsvReader& reader, const CsvHeader& header,
                              const ColumnMapping& mapping, const ImportOptions& options);

}  // namespace fenceline::transfer
