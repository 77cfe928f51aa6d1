#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "block_storage/manifest.h"
#include "schema/table_definition.h"

namespace fenceline {

/// Row numbers, in the order in which the rows are stored.
using RowList = std::span<const std::uint32_t>;

struct ParquetFile {
  std::string bytes;
  /// Without their object ID and keys.
  std::vector<RowGroup> row_groups;
};

/// `columns` follows `definitions`. Writes one row group for each element of `row_groups`.
ParquetFile encode_parquet(std::span<const ColumnDefinition> definitions,
                           std::span<const ColumnVector> columns,
                           std::span<const RowList> row_groups);

}  // namespace fenceline
