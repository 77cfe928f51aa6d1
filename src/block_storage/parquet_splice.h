#pragma once

#include <span>
#include <string>
#include <string_view>

#include "block_storage/parquet_codec.h"

namespace fenceline {

/// Returns a Parquet file with the columns `definitions` and copies of `row_groups`, whose offsets
/// it updates. `sources` has the file that holds each row group. The result equals what
/// `encode_parquet` writes for those rows. Errors: kCorruptData.
[[nodiscard]] Result<std::string> splice_parquet(std::span<const ColumnDefinition> definitions,
                                                 std::span<RowGroup> row_groups,
                                                 std::span<const std::string_view> sources);

}  // namespace fenceline
