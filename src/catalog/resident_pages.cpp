#include "catalog/resident_pages.h"

#include <algorithm>

namespace fenceline {

Result<ManifestRuns> ManifestRuns::list_runs(const Manifest& manifest) {
  ManifestRuns result;
  auto& [runs, blocks] = result;
  for (const ManifestBlock& stored : manifest.blocks) {
    // Equal constants can differ, as 0 and -0 do.
    if (blocks.empty() || blocks.back().column_ids != stored.block.column_ids ||
        !blocks.back().constants.empty() || !stored.block.constants.empty()) {
      blocks.push_back(
          {.column_ids = stored.block.column_ids, .constants = stored.block.constants});
    }
    if (stored.block.sliced_files.empty()) {
      runs.emplace_back(stored.block.object, stored.first_key, stored.last_key, stored.row_count,
                        blocks.size() - 1);
      continue;
    }
    ASSIGN_OR_RETURN(const Block block, decompress_block(stored));
    Extent previous;
    for (const RowGroup& group : block.row_groups) {
      const Extent& extent = group.extent;
      if (runs.empty() || extent.object != previous.object ||
          extent.offset != previous.offset + previous.size) {
        runs.push_back({.file = block.get_file(block.get_file_index(extent)),
                        .first_key = group.first_key,
                        .block_index = blocks.size() - 1,
                        .file_offset = extent.offset});
      }
      runs.back().last_key = group.last_key;
      runs.back().row_count += group.row_count;
      previous = extent;
    }
  }
  return result;
}

std::size_t ManifestRuns::get_memory_size() const {
  std::size_t size = runs.capacity() * sizeof(RowGroupRun) + blocks.capacity() * sizeof(Block);
  for (const RowGroupRun& run : runs) size += run.first_key.size() + run.last_key.size();
  for (const Block& block : blocks) {
    size += block.column_ids.size() * sizeof(ColumnId);
    for (const auto& constant : block.constants) {
      const auto* text = std::get_if<std::string>(&constant.second);
      size += 2 * sizeof(constant) + (text != nullptr ? text->size() : 0);
    }
  }
  return size;
}

std::span<const RowGroupRun> ManifestRuns::find_runs(const KeyRange& range) const {
  const auto first = std::ranges::lower_bound(runs, range.lower, {}, &RowGroupRun::last_key);
  if (!range.upper) return {first, runs.end()};
  return {first,
          std::ranges::lower_bound(first, runs.end(), *range.upper, {}, &RowGroupRun::first_key)};
}

std::optional<RowRange> find_run_groups(const PieceDirectory& directory, const RowGroupRun& run,
                                        const KeyRange& range) {
  using GroupEntry = PieceDirectory::GroupEntry;
  const std::span<const GroupEntry> all = directory.get_groups();
  const auto get_key = [&](const GroupEntry& group) {
    return directory.get_lower_key(group.first_page);
  };
  const auto first = std::ranges::lower_bound(all, run.first_key, {}, get_key);
  if (directory.get_layout().file_checksum != run.file.checksum || first == all.end() ||
      get_key(*first) != run.first_key) {
    return std::nullopt;
  }
  const std::uint64_t end_row = (first == all.begin() ? 0 : first[-1].end_row) + run.row_count;
  const auto last = std::ranges::lower_bound(first, all.end(), end_row, {}, &GroupEntry::end_row);
  if (last == all.end() || last->end_row != end_row || last->gap_count != first->gap_count)
    return std::nullopt;
  const auto second = std::ranges::upper_bound(first + 1, last + 1, range.lower, {}, get_key);
  const auto end = range.upper
                       ? std::ranges::lower_bound(second, last + 1, *range.upper, {}, get_key)
                       : last + 1;
  return RowRange{static_cast<std::size_t>(second - 1 - all.begin()),
                  static_cast<std::size_t>(end - all.begin())};
}

PageRange narrow_pages(const PieceDirectory& directory, PageRange pages, const KeyRange& range) {
  for (std::size_t page = pages.first + 1; page < pages.end; ++page) {
    const std::string_view key = directory.get_lower_key(page);
    if (key.empty()) continue;
    if (key <= range.lower) {
      pages.first = page;
    } else if (range.upper && key >= *range.upper) {
      pages.end = page;
    }
  }
  return pages;
}

}  // namespace fenceline
