#include "catalog/table_scan.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_index.h"
#include "block_storage/slice_evaluation.h"
#include "catalog/row_group_placement.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// With more values, reading the index costs as much as reading the block.
constexpr std::size_t kMaxIndexProbeCount = 64;
/// Reading this many row groups at once is faster than an index page and then a row group.
constexpr std::size_t kMaxUnindexedRowGroupCount = 2;
/// Decoding a larger row group would delay the other connections of its owner's I/O thread.
constexpr std::size_t kMaxSlicedRowGroupSize = 1 << 20;

/// Fills the slots that the cache left empty with the results of `loads`, which has one for each.
template <typename Slot, typename Value>
Task<Status> load_missing(std::vector<Slot>& slots, std::vector<Task<Result<Value>>> loads) {
  CO_ASSIGN_OR_RETURN(auto values, co_await await_all(std::move(loads), kMaxConcurrentReads));
  auto value = values.begin();
  for (Slot& slot : slots) {
    if (!slot) slot = std::move(*value++);
  }
  co_return Status();
}

/// Whether `constraint` is an equality or a short list, whose values can be probed one by one.
bool has_few_points(const ColumnConstraint& constraint) {
  return constraint.has_only_points && constraint.ranges.size() <= kMaxIndexProbeCount;
}

void remove_duplicates(std::vector<std::size_t>& values) {
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
}

}  // namespace

TableScan::TableScan(ObjectCache& cache, std::shared_ptr<const TableVersion> table,
                     std::span<const ColumnId> columns, ScanConstraints constraints)
    : cache_(cache),
      table_(std::move(table)),
      reader_(cache, *table_->definition),
      columns_(columns.begin(), columns.end()),
      constraints_(std::move(constraints)),
      key_ranges_(derive_key_ranges(constraints_, *table_->definition)) {
  const TableDefinition& definition = *table_->definition;
  for (const ColumnId column :
       definition.primary_key | std::views::take(key_ranges_.column_count)) {
    key_positions_.push_back(
        static_cast<std::size_t>(std::ranges::find(columns_, column) - columns_.begin()));
    if (key_positions_.back() == columns_.size()) columns_.push_back(column);
  }
  select_filter();
  select_partitions();
}

void TableScan::select_filter() {
  for (const ColumnConstraint& constraint : constraints_.get_all()) {
    const auto column = std::ranges::find(columns_, constraint.column);
    if (!has_few_points(constraint) || column == columns_.end() ||
        enforces_constraint(constraint.column)) {
      continue;
    }
    // Many rows of a partition have the same value in its partition column.
    if (!filter_values_.empty() && constraint.column == table_->definition->partition_column) {
      continue;
    }
    filter_position_ = static_cast<std::size_t>(column - columns_.begin());
    filter_values_.clear();
    for (const KeyRange& range : constraint.ranges) filter_values_.emplace_back(range.lower);
  }
}

void TableScan::select_partitions() {
  const PartitionMap& map = table_->partitions;
  if (const ColumnConstraint* constraint =
          constraints_.find(table_->definition->partition_column)) {
    for (const KeyRange& range : constraint->ranges) map.find_overlapping(range, partitions_);
    remove_duplicates(partitions_);
    std::erase_if(partitions_, [&](std::size_t index) {
      const ContentView content = map.get_view(index).content;
      return content.is_empty() || !constraints_.may_match(content.summaries);
    });
    return;
  }
  std::size_t page_start = 0;
  for (const auto& page : map.get_pages()) {
    if (constraints_.may_match(page->get_summaries())) {
      for (std::size_t index = 0; index < page->size(); ++index) {
        const std::optional<std::string_view> summaries = page->find_summaries(index);
        if (summaries && constraints_.may_match(*summaries))
          partitions_.push_back(page_start + index);
      }
    }
    page_start += page->size();
  }
}

const ColumnConstraint* TableScan::find_summarized_constraint() const {
  if (partitions_.size() <= kMaxProbedPartitionCount) return nullptr;
  for (const auto& [column, summary] : table_->index_summaries) {
    const ColumnConstraint* constraint = constraints_.find(column);
    if (constraint != nullptr && has_few_points(*constraint) &&
        constraint->ranges.size() <= partitions_.size()) {
      return constraint;
    }
  }
  return nullptr;
}

Task<Status> TableScan::apply_index_summary() {
  const ColumnConstraint& constraint = *find_summarized_constraint();
  CO_ASSIGN_OR_RETURN(summary_matches_, co_await find_summary_matches(
                                            cache_, table_->index_summaries.at(constraint.column),
                                            constraint.column, constraint.ranges));
  std::erase_if(partitions_, [&](std::size_t index) {
    return summary_matches_->excludes_content(table_->partitions.get_view(index).content);
  });
  co_return Status();
}

bool TableScan::enforces_constraint(ColumnId column) const {
  return key_ranges_.ranges.size() == 1 &&
         std::ranges::any_of(key_positions_,
                             [&](std::size_t position) { return columns_[position] == column; });
}

Task<Result<std::vector<RowGroupLocation>>> TableScan::search_manifests(
    std::vector<ManifestCandidate> sources) const {
  std::vector<std::shared_ptr<const Manifest>> manifests;
  manifests.reserve(sources.size());
  std::vector<Task<Result<std::shared_ptr<const Manifest>>>> loads;
  for (const ManifestCandidate& source : sources) {
    if (!manifests.emplace_back(find_manifest(cache_, source.entry)))
      loads.push_back(load_manifest(cache_, source.entry));
  }
  if (!loads.empty()) CO_RETURN_IF_ERROR(co_await load_missing(manifests, std::move(loads)));

  std::vector<BlockCandidate> candidates;
  for (const auto& [source, manifest] : std::views::zip(sources, manifests)) {
    CO_RETURN_IF_ERROR(add_candidates(source, manifest, candidates));
  }
  if (std::ranges::any_of(candidates, &BlockCandidate::indexed_constraint)) {
    const auto probe = [&](std::size_t index) { return probe_index(candidates[index]); };
    CO_RETURN_IF_ERROR(co_await run_concurrently(candidates.size(), kMaxConcurrentReads, probe));
  }
  std::vector<RowGroupLocation> locations;
  for (const BlockCandidate& candidate : candidates) add_locations(candidate, locations);
  co_return locations;
}

std::vector<ManifestCandidate> TableScan::select_manifests(
    std::span<const std::size_t> partitions) const {
  std::vector<ManifestCandidate> candidates;
  candidates.reserve(partitions.size());
  for (const std::size_t index : partitions) {
    std::string_view previous_key;
    for (const ManifestEntry& entry : table_->partitions.get_view(index).content.list_manifests()) {
      const bool has_key =
          entry.last_key.empty() ||
          !find_overlapping_ranges(key_ranges_.ranges, previous_key, entry.last_key).empty();
      if (has_key && constraints_.may_match(entry.summaries))
        candidates.push_back({index, entry, previous_key});
      previous_key = entry.last_key;
    }
  }
  return candidates;
}

Status TableScan::add_candidates(const ManifestCandidate& source,
                                 const std::shared_ptr<const Manifest>& manifest,
                                 std::vector<BlockCandidate>& candidates) const {
  for (std::size_t index = 0; index < manifest->blocks.size(); ++index) {
    const ManifestBlock& stored = manifest->blocks[index];
    if (find_overlapping_ranges(key_ranges_.ranges, stored.first_key, stored.last_key).empty() ||
        !constraints_.may_match(stored.block.summaries) ||
        (summary_matches_ && summary_matches_->excludes_block(stored.block))) {
      continue;
    }
    ASSIGN_OR_RETURN(std::shared_ptr<const Block> block, open_block(cache_, manifest, index));
    const ColumnConstraint* indexed_constraint = select_index(*block);
    candidates.emplace_back(source.partition_index, std::move(block), source.entry.first_row,
                            indexed_constraint);
  }
  return {};
}

/// Returns null if no index applies, or if keys and summaries already exclude most row groups.
const ColumnConstraint* TableScan::select_index(const Block& block) const {
  if (!key_positions_.empty() && constraints_.find(columns_[key_positions_[0]])->has_only_points)
    return nullptr;
  for (const ColumnConstraint& constraint : constraints_.get_all()) {
    if (!has_few_points(constraint) || !block.indexes.contains(constraint.column)) {
      continue;
    }
    const auto match_count = static_cast<std::size_t>(std::ranges::count_if(
        block.row_groups,
        [&](const RowGroup& group) { return constraints_.may_match(group.summaries); }));
    const bool is_selective =
        match_count <= kMaxUnindexedRowGroupCount && match_count < block.row_groups.size();
    return is_selective ? nullptr : &constraint;
  }
  return nullptr;
}

Task<Status> TableScan::probe_index(BlockCandidate& candidate) const {
  if (candidate.indexed_constraint == nullptr) co_return Status();
  const std::vector<KeyRange>& values = candidate.indexed_constraint->ranges;
  const std::vector<Extent>& extents =
      candidate.block->indexes.at(candidate.indexed_constraint->column);
  std::vector<Task<Result<std::vector<std::size_t>>>> reads;
  for (const KeyRange& value : values) {
    const Extent& page = select_index_page(extents, value.lower);
    if (!find_cached_ordinals(cache_, page, value.lower, candidate.ordinals)) {
      reads.push_back(read_ordinals(cache_, page, value.lower));
    }
  }
  if (!reads.empty()) {
    CO_ASSIGN_OR_RETURN(const auto lists,
                        co_await await_all(std::move(reads), kMaxConcurrentReads));
    std::ranges::copy(lists | std::views::join, std::back_inserter(candidate.ordinals));
  }
  remove_duplicates(candidate.ordinals);
  co_return Status();
}

void TableScan::add_locations(const BlockCandidate& candidate,
                              std::vector<RowGroupLocation>& locations) const {
  const std::vector<RowGroup>& groups = candidate.block->row_groups;
  const std::span<const KeyRange> ranges = key_ranges_.ranges;
  for (auto group = std::ranges::lower_bound(groups, ranges.front().lower, {}, &RowGroup::last_key);
       group != groups.end() && !(ranges.back().upper && group->first_key >= *ranges.back().upper);
       ++group) {
    const auto ordinal = static_cast<std::size_t>(group - groups.begin());
    if (!find_overlapping_ranges(ranges, group->first_key, group->last_key).empty() &&
        constraints_.may_match(group->summaries) &&
        (candidate.indexed_constraint == nullptr ||
         std::ranges::binary_search(candidate.ordinals, ordinal))) {
      locations.push_back(
          {candidate.partition_index, candidate.block, &*group, candidate.manifest_first_row});
    }
  }
}

Task<Result<std::vector<RowBatch>>> TableScan::read_row_groups(
    std::span<const RowGroupLocation> locations, RequestClass request_class) const {
  return read_batches(locations, request_class, false);
}

Task<Result<std::vector<RowBatch>>> TableScan::read_matches(
    std::span<const RowGroupLocation> locations) const {
  return read_batches(locations, RequestClass::kLookup, cache_.prefers_slices());
}

Task<Result<std::vector<RowBatch>>> TableScan::read_batches(
    std::span<const RowGroupLocation> locations, RequestClass request_class,
    bool uses_slices) const {
  std::vector<std::optional<RowBatch>> slots;
  slots.reserve(locations.size());
  std::vector<Task<Result<RowBatch>>> loads;
  for (const RowGroupLocation& location : locations) {
    std::optional<RowBatch>& slot = slots.emplace_back(find_batch(location));
    if (slot) continue;
    std::optional<SliceRequest> request = uses_slices ? make_slice_request(location) : std::nullopt;
    if (request)
      slot = reader_.find_slice(*location.block, *location.row_group, columns_, *request);
    if (!slot) loads.push_back(read_batch(location, request_class, std::move(request)));
  }
  if (!loads.empty()) CO_RETURN_IF_ERROR(co_await load_missing(slots, std::move(loads)));
  std::vector<RowBatch> batches;
  batches.reserve(slots.size());
  for (std::optional<RowBatch>& slot : slots) batches.push_back(*std::move(slot));
  co_return batches;
}

std::optional<RowBatch> TableScan::find_batch(const RowGroupLocation& location) const {
  const RowGroup& row_group = *location.row_group;
  std::optional<RowBatch> batch = reader_.find_row_group(*location.block, row_group, columns_);
  if (!batch) return std::nullopt;
  return narrow_batch(row_group, *std::move(batch));
}

Task<Result<RowBatch>> TableScan::read_batch(const RowGroupLocation& location,
                                             RequestClass request_class,
                                             std::optional<SliceRequest> slice_request) const {
  const RowGroup& row_group = *location.row_group;
  const Placement placement =
      compute_placement(*table_, location.partition_index, row_group, location.manifest_first_row);
  if (slice_request) {
    CO_ASSIGN_OR_RETURN(std::optional<RowBatch> slice,
                        co_await reader_.read_slice(*location.block, row_group, placement, columns_,
                                                    *std::move(slice_request)));
    if (slice) co_return *std::move(slice);
  }
  const RequestOptions options{request_class};
  CO_ASSIGN_OR_RETURN(
      RowBatch batch,
      co_await reader_.read_row_group(*location.block, row_group, placement, columns_, options));
  co_return narrow_batch(row_group, std::move(batch));
}

/// Omits a bound that excludes no row, so that more lookups share a cached slice.
RowSelector TableScan::make_selector(const RowGroup& row_group) const {
  RowSelector selector{.filter_position = filter_position_, .filter_values = filter_values_};
  if (key_positions_.empty()) return selector;
  const auto ranges =
      find_overlapping_ranges(key_ranges_.ranges, row_group.first_key, row_group.last_key);
  if (ranges.front().lower > row_group.first_key) selector.lower = ranges.front().lower;
  const std::optional<EncodedKey>& upper = ranges.back().upper;
  if (upper && *upper <= row_group.last_key) selector.upper = *upper;
  if (!selector.lower.empty() || selector.upper) selector.key_positions = key_positions_;
  return selector;
}

std::optional<SliceRequest> TableScan::make_slice_request(const RowGroupLocation& location) const {
  if (location.row_group->extent.size > kMaxSlicedRowGroupSize) return std::nullopt;
  const RowSelector selector = make_selector(*location.row_group);
  if (selector.key_positions.empty() && selector.filter_values.empty()) return std::nullopt;
  return reader_.make_slice_request(*location.block, *location.row_group, columns_, selector);
}

RowBatch TableScan::narrow_batch(const RowGroup& row_group, RowBatch batch) const {
  const RowRange rows = find_key_range(make_selector(row_group), batch.columns, batch.row_count);
  batch.offset = rows.first;
  batch.row_count = rows.size();
  return batch;
}

}  // namespace fenceline
