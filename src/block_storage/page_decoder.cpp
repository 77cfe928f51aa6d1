#include "block_storage/page_decoder.h"

#include "block_storage/packed_column.h"

namespace fenceline {

void add_chunk(ChunkRead& read, const ChunkLocation& chunk) {
  if (chunk.size == 0) return;
  read.chunks.push_back({chunk.offset, chunk.size});
  read.columns.push_back({chunk.position, std::to_underlying(chunk.type)});
}

Status append_page_rows(const ColumnPage& page, std::size_t index, ChunkType type, RowRange rows,
                        ColumnVector& column) {
  if (page.is_packed) return unpack_column(page.columns[index], page.row_count, rows, column);
  return append_column_chunk(page.columns[index], type, rows, column);
}

Result<ColumnVector> decode_page_column(const RowGroupPages& group, std::size_t index,
                                        ChunkType type, std::size_t row_count) {
  std::size_t page_row_count = 0;
  for (const ColumnPage& page : group.pages) page_row_count += page.row_count;
  if (page_row_count != row_count || index >= group.pages.front().columns.size()) {
    return make_error(ErrorCode::kCorruptData,
                      "pages with row_count={} do not hold column={} of a row group of {} rows",
                      page_row_count, index, row_count);
  }
  if (!group.pages.front().is_packed)
    return decode_column_chunk(group.pages.front().columns[index], type, {0, row_count});
  ColumnVector column(get_physical_type(type));
  for (const ColumnPage& page : group.pages)
    RETURN_IF_ERROR(append_page_rows(page, index, type, {0, page.row_count}, column));
  // The memory cache counts the capacity, which a copy does not have in excess.
  return ColumnVector(column);
}

}  // namespace fenceline
