#include "transaction/run_merger.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace fenceline {

RunMerger::RunMerger(const SpillFile* file, std::vector<SortedRun> runs) : file_(file) {
  for (SortedRun& run : runs) cursors_.push_back({std::move(run)});
}

Result<std::vector<ColumnVector>> RunMerger::read_key_range() {
  for (Cursor& cursor : cursors_) {
    if (!cursor.is_chunk_consumed() || cursor.chunks.empty()) continue;
    cursor.columns = std::move(cursor.chunks.front().columns);
    if (cursor.columns.empty()) {
      ASSIGN_OR_RETURN(cursor.columns, file_->take_chunk(cursor.chunks.front().spilled));
    }
    cursor.chunks.pop_front();
    cursor.row = 0;
  }
  std::erase_if(cursors_, std::mem_fn(&Cursor::is_chunk_consumed));
  std::vector<ColumnVector> columns;
  if (cursors_.empty()) return columns;
  for (const ColumnVector& column : cursors_.front().columns)
    columns.emplace_back(column.physical_type);

  // No unread chunk has a lower key than this.
  const std::string_view last_key =
      std::ranges::min(cursors_ | std::views::transform(&Cursor::get_last_key));
  for (Cursor& cursor : cursors_) {
    const auto rows = std::views::iota(cursor.row, cursor.get_keys().size());
    const auto is_in_range = [&](std::size_t row) {
      return cursor.get_keys().get_bytes(row) <= last_key;
    };
    if (!is_in_range(cursor.row)) continue;
    const auto row_count =
        static_cast<std::size_t>(std::ranges::partition_point(rows, is_in_range) - rows.begin());
    for (const auto& [column, source] : std::views::zip(columns, cursor.columns))
      column.append_range(source, cursor.row, row_count);
    cursor.row += row_count;
  }
  return columns;
}

}  // namespace fenceline
