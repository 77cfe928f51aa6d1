#include "catalog/table_scan.h"

#include <algorithm>
#include <ranges>

#include "block_storage/block_index.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// With more values, reading the index costs as much as reading the block.
constexpr std::size_t kMaxIndexProbeCount = 64;
/// Reading this many row groups at once is faster than an index page and then a row group.
constexpr std::size_t kMaxUnindexedRowGroupCount = 2;

/// Fills the slots that the cache left empty with the results of `load(index)`.
template <typename Slot, typename Load>
Task<Status> load_missing(std::vector<Slot>& slots, Load load) {
  std::vector<decltype(load(0))> loads;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    if (!slots[index]) loads.push_back(load(index));
  }
  if (loads.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(auto values, co_await await_all(std::move(loads), kMaxConcurrentReads));
  auto value = values.begin();
  for (Slot& slot : slots) {
    if (!slot) slot = std::move(*value++);
  }
  co_return Status();
}

void remove_duplicates(std::vector<std::size_t>& values) {
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
}

/// Narrows the sorted rows [first, end) of `column` to those that equal the first value of `bound`,
/// and consumes that value. If there are none, both become the first row above it.
void narrow_to_value(const ColumnVector& column, std::string_view& bound, std::size_t& first,
                     std::size_t& end) {
  const auto rows = std::views::iota(first, end);
  const auto narrow = [&](const auto& value, auto get_value) {
    const auto equal_rows = std::ranges::equal_range(rows, value, {}, get_value);
    end = first + static_cast<std::size_t>(equal_rows.end() - rows.begin());
    first += static_cast<std::size_t>(equal_rows.begin() - rows.begin());
  };
  if (column.physical_type == PhysicalType::kInteger) {
    narrow(decode_integer_bound(bound), [&](std::size_t row) { return column.integers[row]; });
    bound.remove_prefix(std::min(bound.size(), sizeof(std::int64_t)));
    return;
  }
  EncodedKey key;
  narrow(0, [&](std::size_t row) {
    key.clear();
    append_key_value(key, column, row);
    return std::string_view(key).compare(bound.substr(0, key.size()));
  });
  if (first == end) return;
  key.clear();
  append_key_value(key, column, first);
  bound.remove_prefix(key.size());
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
  select_partitions();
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
    if (constraint != nullptr && constraint->has_only_points &&
        constraint->ranges.size() <= std::min(partitions_.size(), kMaxIndexProbeCount)) {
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

Task<Result<std::vector<RowGroupLocation>>> TableScan::select_row_groups(
    std::span<const std::size_t> partitions) const {
  const std::vector<ManifestCandidate> sources = select_manifests(partitions);
  std::vector<std::shared_ptr<const Manifest>> manifests;
  manifests.reserve(sources.size());
  for (const ManifestCandidate& source : sources)
    manifests.push_back(find_manifest(cache_, source.entry));
  const auto load = [&](std::size_t index) { return load_manifest(cache_, sources[index].entry); };
  CO_RETURN_IF_ERROR(co_await load_missing(manifests, load));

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

std::vector<TableScan::ManifestCandidate> TableScan::select_manifests(
    std::span<const std::size_t> partitions) const {
  std::vector<ManifestCandidate> candidates;
  candidates.reserve(partitions.size());
  for (const std::size_t index : partitions) {
    std::string_view previous_key;
    for (const ManifestEntry& entry : table_->partitions.get_view(index).content.list_manifests()) {
      const bool has_key =
          entry.last_key.empty() ||
          !find_overlapping_ranges(key_ranges_.ranges, previous_key, entry.last_key).empty();
      if (has_key && constraints_.may_match(entry.summaries)) candidates.push_back({index, entry});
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
    if (!constraint.has_only_points || constraint.ranges.size() > kMaxIndexProbeCount ||
        !block.indexes.contains(constraint.column)) {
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
  std::vector<std::shared_ptr<const IndexPage>> pages;
  for (const KeyRange& value : values) {
    pages.push_back(cache_.find_decoded<IndexPage>(select_index_page(extents, value.lower)));
  }
  const auto load = [&](std::size_t index) {
    return cache_.load_decoded<IndexPage>(select_index_page(extents, values[index].lower),
                                          {RequestClass::kLookup}, decode_index_page);
  };
  CO_RETURN_IF_ERROR(co_await load_missing(pages, load));
  for (const auto& [page, value] : std::views::zip(pages, values)) {
    find_ordinals(*page, value.lower, candidate.ordinals);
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
  std::vector<std::optional<RowBatch>> slots;
  slots.reserve(locations.size());
  for (const RowGroupLocation& location : locations) {
    slots.push_back(reader_.find_row_group(*location.block, *location.row_group, columns_));
  }
  const auto load = [&](std::size_t index) {
    return reader_.read_row_group(*locations[index].block, *locations[index].row_group, columns_,
                                  {request_class, kNoDeadline});
  };
  CO_RETURN_IF_ERROR(co_await load_missing(slots, load));
  std::vector<RowBatch> batches;
  batches.reserve(slots.size());
  for (const auto& [location, slot] : std::views::zip(locations, slots)) {
    narrow_batch(*location.row_group, batches.emplace_back(*std::move(slot)));
  }
  co_return batches;
}

void TableScan::narrow_batch(const RowGroup& row_group, RowBatch& batch) const {
  if (key_positions_.empty()) return;
  const auto count_rows_below = [&](std::string_view bound) {
    // The rows [first, end) equal the part of `bound` that is consumed.
    std::size_t first = 0;
    std::size_t end = row_group.row_count;
    for (const std::size_t position : key_positions_) {
      if (first == end || bound.empty()) break;
      narrow_to_value(*batch.columns[position], bound, first, end);
    }
    return first;
  };
  const auto ranges =
      find_overlapping_ranges(key_ranges_.ranges, row_group.first_key, row_group.last_key);
  batch.offset = count_rows_below(ranges.front().lower);
  const std::size_t end =
      ranges.back().upper ? count_rows_below(*ranges.back().upper) : batch.row_count;
  batch.row_count = std::max(end, batch.offset) - batch.offset;
}

}  // namespace fenceline
