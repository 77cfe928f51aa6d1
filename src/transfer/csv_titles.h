#pragma once

#include "transfer/csv_header.h"

namespace fenceline::transfer {

/// Fails if a line above `header` may be a row of `table` instead of a title.
[[nodiscard]] Status check_titles(const std::filesystem::path& path, const CsvHeader& header,
                                  std::span<const TableColumn> table, const ImportOptions& options);

}  // namespace fenceline::transfer
