#include "catalog/manifest_rows.h"

#include <algorithm>
#include <ranges>

#include "block_storage/manifest_section.h"
#include "block_storage/row_group_slice.h"
#include "catalog/cached_slice.h"
#include "catalog/fragment.pb.h"
#include "catalog/scan_constraint.h"
#include "common/concurrency.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// These two bound the time for which one request occupies an I/O thread.
constexpr std::size_t kMaxRowGroupSize = 1 << 20;
constexpr std::size_t kMaxReadSize = 16 << 20;

}  // namespace

ManifestRowReader::ManifestRowReader(ObjectCache& cache, const RowRequest& request,
                                     std::size_t manifest_count)
    : cache_(cache),
      request_(request),
      query_(request.query),
      // A limit selects a second row group, which is read only if the first has too few matches.
      max_row_group_count_(manifest_count * (request.query.limit.is_limited() ? 2 : 1) +
                           kMaxExtraRowGroupCount) {}

Task<Result<std::size_t>> ManifestRowReader::read_rows(const ManifestEntry& manifest,
                                                       MatchLimit limit, std::string& output) {
  CO_ASSIGN_OR_RETURN(const auto section,
                      co_await load_manifest_section(cache_, manifest, request_.bounds));
  CO_ASSIGN_OR_RETURN(SelectedGroups groups, select_row_groups(section, limit));
  if (is_declined_) co_return 0;
  std::size_t match_count = 0;
  const auto read_group = [&](std::size_t ordinal) {
    if (match_count >= limit.count) return make_ready_task(Status());
    return read_slice(groups[ordinal], limit, match_count);
  };
  const std::size_t concurrency = limit.is_limited() ? 1 : kMaxConcurrentReads;
  CO_RETURN_IF_ERROR(co_await run_concurrently(groups.size(), concurrency, read_group));
  if (is_declined_) co_return 0;
  if (limit.is_backward) std::ranges::reverse(groups);
  for (const SelectedGroup& group : groups) {
    if (group.slice.empty()) continue;
    append_sized_bytes(output, group.slice);
    append_sized_bytes(output, group.absent_columns);
  }
  co_return match_count;
}

bool ManifestRowReader::may_match_filter(const auto& summaries) const {
  if (query_.filter_values.empty()) return true;
  const auto summary = find_summary(summaries, query_.columns[query_.filter_position]);
  if (!summary) return true;
  const auto value = std::ranges::lower_bound(query_.filter_values, summary->minimum);
  return value != query_.filter_values.end() && *value <= summary->maximum;
}

Result<ManifestRowReader::SelectedGroups> ManifestRowReader::select_row_groups(
    const std::shared_ptr<const Manifest>& section, MatchLimit limit) {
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
  RETURN_IF_ERROR(visit_row_groups(cache_, section, searched, limit, may_match, select));
  return groups;
}

Task<Status> ManifestRowReader::read_slice(SelectedGroup& group, MatchLimit limit,
                                           std::size_t& match_count) {
  const Block& block = *group.block;
  const RowGroup& row_group = *group.row_group;
  absl::InlinedVector<ChunkLocation, 16> chunks;
  std::optional<proto::AbsentColumns> absent;
  for (const auto& [column, type] : std::views::zip(query_.columns, request_.types)) {
    chunks.push_back(locate_chunk(block, row_group, column, type));
    if (chunks.back().size > 0) continue;
    if (!absent) absent.emplace();
    absent->add_positions(static_cast<std::uint32_t>(chunks.size() - 1));
    if (const auto value = block.constants.find(column); value != block.constants.end()) {
      proto::ConstantColumn& constant = *absent->add_constants();
      constant.set_column_id(column.value);
      encode_value(value->second, *constant.mutable_value());
    }
  }
  if (absent) group.absent_columns = absent->SerializeAsString();
  // A column that the block does not store selects no rows here. The asking server applies it.
  RowSelector selector = query_.make_selector(row_group.first_key, row_group.last_key);
  selector.limit = limit;
  const auto is_absent = [&](std::size_t position) { return chunks[position].size == 0; };
  const bool lacks_key = std::ranges::any_of(selector.key_positions, is_absent);
  if (lacks_key)
    selector = {.filter_position = selector.filter_position,
                .filter_values = selector.filter_values};
  if (!selector.filter_values.empty() && is_absent(selector.filter_position))
    selector.filter_values = {};
  const SliceRequest slice{block, row_group, chunks, selector};
  CO_ASSIGN_OR_RETURN(
      group.slice, co_await read_cached_slice(cache_, slice, request_.placement, request_.options));
  is_declined_ |= group.slice.empty();
  if (!is_declined_ && !lacks_key) match_count += get_slice_row_count(group.slice);
  co_return Status();
}

}  // namespace fenceline
