#include "block_storage/parquet_splice.h"

#include <ranges>
#include <utility>

#include "block_storage/parquet_footer.h"

namespace fenceline {

Result<std::string> splice_parquet(std::span<const ColumnDefinition> definitions,
                                   std::span<RowGroup> row_groups,
                                   std::span<const std::string_view> sources) {
  std::size_t capacity = get_max_footer_size(definitions, row_groups.size());
  for (const RowGroup& group : row_groups) capacity += group.extent.size;
  std::string file;
  file.reserve(capacity);
  file += kParquetMagic;
  for (const auto& [group, source] : std::views::zip(row_groups, sources)) {
    const std::uint64_t source_offset = std::exchange(group.extent.offset, file.size());
    file += source.substr(source_offset, group.extent.size);
  }
  RETURN_IF_ERROR(append_parquet_footer(file, definitions, row_groups));
  return file;
}

}  // namespace fenceline
