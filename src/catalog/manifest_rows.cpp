#include "catalog/manifest_rows.h"

#include <algorithm>
#include <ranges>

#include "block_storage/manifest_section.h"
#include "block_storage/row_group_slice.h"
#include "cache/disk_tier.h"
#include "cache/piece_reader.h"
#include "catalog/cached_slice.h"
#include "catalog/fragment.pb.h"
#include "catalog/resident_pages.h"
#include "catalog/scan_constraint.h"
#include "common/concurrency.h"
#include "common/metrics.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// These two bound the time for which one request occupies an I/O thread.
constexpr std::size_t kMaxRowGroupSize = 1 << 20;
constexpr std::size_t kMaxReadSize = 16 << 20;
/// Beyond this, the summaries and key counts of the manifest are worth their decoding.
constexpr std::size_t kMaxDirectGroupCount = 2;

/// Differs from the key of the manifest's section, which has the same parameter.
Extent get_runs_key(const ManifestEntry& manifest) {
  return {manifest.object.id, 1, manifest.object.size, manifest.object.checksum};
}

}  // namespace

ManifestRowReader::ManifestRowReader(ObjectCache& cache, const RowRequest& request,
                                     std::size_t manifest_count)
    : cache_(cache),
      request_(request),
      query_(request.query),
      encoded_bounds_(encode_section_bounds(request.bounds)),
      // A limit selects a second row group, which is read only if the first has too few matches.
      max_row_group_count_(manifest_count * (request.query.limit.is_limited() ? 2 : 1) +
                           kMaxExtraRowGroupCount) {}

bool ManifestRowReader::find_rows(PieceReader& pieces, const ManifestEntry& manifest,
                                  std::string& output) {
  static auto& direct_count =
      get_counter("fenceline_cache_direct_lookups_total",
                  "Slices read from resident pages without a decoded manifest");
  // If several owners share the searched keys, they divide the row groups by the manifest.
  if (get_searched_ranges().size() != 1 || query_.key_ranges.size() != 1) return false;
  const KeyRange& searched = get_searched_ranges().front();
  const KeyRange& bounds = request_.bounds;
  if (searched.lower < bounds.lower ||
      (bounds.upper && (!searched.upper || *searched.upper > *bounds.upper)))
    return false;
  const auto all_runs =
      cache_.get_memory().find_derived<ManifestRuns>(get_runs_key(manifest), encoded_bounds_);
  if (!all_runs) return false;
  const std::span<const RowGroupRun> runs = all_runs->find_runs(searched);
  if (runs.empty()) return true;
  if (runs.size() > 1) return false;

  const RowGroupRun& run = runs.front();
  const Block& block = all_runs->blocks[run.block_index];
  FileColumns columns;
  SliceTypes types(query_.columns.size());
  for (std::size_t index = 0; index < types.size(); ++index) {
    const std::optional<std::size_t> position = block.find_column_position(query_.columns[index]);
    if (!position) continue;
    types[index] = request_.types[index];
    columns.push_back(
        {static_cast<std::uint32_t>(*position), std::to_underlying(request_.types[index])});
  }
  const auto is_absent = [&](std::size_t position) { return !types[position]; };
  if (std::ranges::any_of(query_.key_positions, is_absent) ||
      (!query_.filter_values.empty() && is_absent(query_.filter_position)))
    return false;
  const auto has_key_order = [&](const PieceLayout& layout) {
    const auto is_same = [&](std::size_t position, const FileColumn& column) {
      return block.find_column_position(query_.columns[position]) == column.position;
    };
    return std::ranges::mismatch(query_.key_positions, layout.key_columns, is_same).in1 ==
           query_.key_positions.end();
  };

  for (const PieceReader::OpenPiece& piece :
       pieces.open_pieces(run.file.id, columns, run.file_offset)) {
    const PieceDirectory& directory = *piece.directory;
    const std::optional<RowRange> groups = find_run_groups(directory, run, searched);
    if (!groups || !has_key_order(directory.get_layout())) continue;
    // An index locates whole row groups, and the directory has only their first keys.
    if (groups->size() > (request_.search_ranges.empty() ? kMaxDirectGroupCount : 1)) break;
    const PageRange pages = narrow_pages(
        directory,
        {directory.get_pages(groups->first).first, directory.get_pages(groups->end - 1).end},
        searched);
    const std::uint64_t size =
        directory.get_page_offset(pages.end) - directory.get_page_offset(pages.first);
    if (size > kMaxRowGroupSize || read_size_ + size > kMaxReadSize) break;
    const std::optional<RowGroupPages> group = pieces.read_pages(piece, pages);
    if (!group) break;
    const RowSelector selector = query_.make_selector(run.first_key, run.last_key);
    const Result<std::string> slice = compute_slice(*group, types, selector);
    if (!slice || slice->empty()) break;
    direct_count.Increment();
    read_size_ += size;
    append_sized_bytes(output, *slice);
    append_sized_bytes(output, columns.size() < types.size() ? encode_absent_columns(block) : "");
    return true;
  }
  return false;
}

Status ManifestRowReader::cache_runs(const ManifestEntry& manifest, const Manifest& section,
                                     const SelectedGroups& groups) {
  DiskTier* disk = cache_.get_local_reader().get_disk();
  MemoryTier& memory = cache_.get_memory();
  const auto is_resident = [&](const SelectedGroup& group) {
    return !disk->get_resident_store().list_packed_pieces(group.row_group->extent.object).empty();
  };
  if (disk == nullptr || std::ranges::none_of(groups, is_resident) ||
      memory.find_derived<ManifestRuns>(get_runs_key(manifest), encoded_bounds_))
    return {};
  ASSIGN_OR_RETURN(ManifestRuns runs, ManifestRuns::list_runs(section));
  memory.insert_derived(get_runs_key(manifest), encoded_bounds_, std::move(runs));
  return {};
}

std::string ManifestRowReader::encode_absent_columns(const Block& block) const {
  proto::AbsentColumns absent;
  for (const auto& [position, column] : std::views::enumerate(query_.columns)) {
    if (block.find_column_position(column)) continue;
    absent.add_positions(static_cast<std::uint32_t>(position));
    if (const auto value = block.constants.find(column); value != block.constants.end()) {
      proto::ConstantColumn& constant = *absent.add_constants();
      constant.set_column_id(column.value);
      encode_value(value->second, *constant.mutable_value());
    }
  }
  return absent.SerializeAsString();
}

Task<Status> ManifestRowReader::read_rows(PieceReader& pieces, const ManifestEntry& manifest,
                                          std::string& output) {
  while (pieces.has_pending_reads()) {
    co_await pieces.complete_reads(request_.context);
    if (find_rows(pieces, manifest, output)) co_return Status();
  }
  const CacheReader cache(cache_, request_.context);
  const MatchLimit limit = query_.limit;
  CO_ASSIGN_OR_RETURN(const auto section,
                      co_await load_manifest_section(cache, manifest, request_.bounds));
  CO_ASSIGN_OR_RETURN(SelectedGroups groups, select_row_groups(section));
  if (is_declined_) co_return Status();
  CO_RETURN_IF_ERROR(cache_runs(manifest, *section, groups));
  std::size_t match_count = 0;
  const auto read_group = [&](std::size_t ordinal) {
    if (match_count >= limit.count) return make_ready_task(Status());
    return read_slice(groups[ordinal], match_count);
  };
  // Concurrent misses of adjacent row groups share a request, but a small limit rarely needs two.
  const std::size_t concurrency =
      limit.is_limited() && groups.size() == 2 ? 1 : kMaxConcurrentReads;
  CO_RETURN_IF_ERROR(co_await run_concurrently(groups.size(), concurrency, read_group));
  if (is_declined_) co_return Status();
  if (limit.is_backward) std::ranges::reverse(groups);
  for (const SelectedGroup& group : groups) {
    if (group.slice.empty()) continue;
    append_sized_bytes(output, group.slice);
    append_sized_bytes(output, group.absent_columns);
  }
  co_return Status();
}

bool ManifestRowReader::may_match_filter(const auto& summaries) const {
  if (query_.filter_values.empty()) return true;
  const auto summary = find_summary(summaries, query_.columns[query_.filter_position]);
  if (!summary) return true;
  const auto value = std::ranges::lower_bound(query_.filter_values, summary->minimum);
  return value != query_.filter_values.end() && *value <= summary->maximum;
}

Result<ManifestRowReader::SelectedGroups> ManifestRowReader::select_row_groups(
    const std::shared_ptr<const Manifest>& section) {
  const std::span searched(request_.search_ranges.empty() ? query_.key_ranges
                                                          : request_.search_ranges);
  SelectedGroups groups;
  const auto may_match = [&](const ManifestBlock& stored) {
    return !is_declined_ && may_match_filter(stored.block.summaries);
  };
  const auto select = [&](const std::shared_ptr<const Block>& block, const RowGroup& group) {
    const auto ranges = find_overlapping_ranges(searched, group.first_key, group.last_key);
    if (!request_.bounds.contains(std::max(group.first_key, ranges.front().lower)) ||
        !may_match_filter(group.summaries)) {
      return false;
    }
    groups.push_back({block, &group});
    is_declined_ |= ++row_group_count_ > max_row_group_count_ ||
                    group.extent.size > kMaxRowGroupSize ||
                    (read_size_ += group.extent.size) > kMaxReadSize;
    return true;
  };
  RETURN_IF_ERROR(visit_row_groups(cache_, section, searched, query_.limit, may_match, select));
  return groups;
}

Task<Status> ManifestRowReader::read_slice(SelectedGroup& group, std::size_t& match_count) {
  const Block& block = *group.block;
  const RowGroup& row_group = *group.row_group;
  absl::InlinedVector<ChunkLocation, 16> chunks;
  for (const auto& [column, type] : std::views::zip(query_.columns, request_.types))
    chunks.push_back(locate_chunk(block, row_group, column, type));
  if (std::ranges::contains(chunks, 0UZ, &ChunkLocation::size))
    group.absent_columns = encode_absent_columns(block);
  // A column that the block does not store selects no rows here. The asking server applies it.
  RowSelector selector = query_.make_selector(row_group.first_key, row_group.last_key);
  const auto is_absent = [&](std::size_t position) { return chunks[position].size == 0; };
  const bool lacks_key = std::ranges::any_of(selector.key_positions, is_absent);
  if (lacks_key)
    selector = {.filter_position = selector.filter_position,
                .filter_values = selector.filter_values};
  if (!selector.filter_values.empty() && is_absent(selector.filter_position))
    selector.filter_values = {};
  const SliceRequest slice{block, row_group, chunks, selector};
  CO_ASSIGN_OR_RETURN(
      group.slice, co_await read_cached_slice(cache_, slice, request_.placement, request_.context));
  is_declined_ |= group.slice.empty();
  if (!is_declined_ && !lacks_key) match_count += get_slice_row_count(group.slice);
  co_return Status();
}

}  // namespace fenceline
