#include "block_storage/parquet_codec.h"

#include <ranges>

#include "block_storage/chunk_encoder.h"
#include "block_storage/parquet_footer.h"
#include "common/checksum.h"

namespace fenceline {

ParquetFile encode_parquet(std::span<const ColumnDefinition> definitions,
                           std::span<const ColumnVector> columns,
                           std::span<const RowList> row_groups) {
  ParquetFile file{std::string(kParquetMagic)};
  for (const RowList rows : row_groups) {
    RowGroup& group = file.row_groups.emplace_back(Extent{.offset = file.bytes.size()},
                                                   static_cast<std::uint32_t>(rows.size()));
    for (const auto& [definition, column] : std::views::zip(definitions, columns)) {
      const std::size_t start = file.bytes.size();
      append_column_chunk(file.bytes, get_chunk_type(definition.type), column, rows);
      group.chunk_sizes.push_back(static_cast<std::uint32_t>(file.bytes.size() - start));
    }
    const std::string_view group_bytes = std::string_view(file.bytes).substr(group.extent.offset);
    group.extent.size = group_bytes.size();
    group.extent.checksum = compute_checksum(group_bytes);
  }
  const Status status = append_parquet_footer(file.bytes, definitions, file.row_groups);
  FENCELINE_ASSERT(status.has_value());
  file.bytes.shrink_to_fit();
  return file;
}

}  // namespace fenceline
