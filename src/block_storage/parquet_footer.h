#pragma once

#include <span>
#include <string>
#include <string_view>

#include "block_storage/manifest.h"
#include "schema/table_definition.h"

namespace fenceline {

/// The first and the last bytes of a Parquet file.
inline constexpr std::string_view kParquetMagic = "PAR1";

/// An upper bound of what `append_parquet_footer` appends.
std::size_t get_max_footer_size(std::span<const ColumnDefinition> definitions,
                                std::size_t row_group_count);

/// Completes `file`, which has the magic and the bytes of `row_groups`. Errors: kCorruptData.
[[nodiscard]] Status append_parquet_footer(std::string& file,
                                           std::span<const ColumnDefinition> definitions,
                                           std::span<const RowGroup> row_groups);

}  // namespace fenceline
