#include "catalog/table_scan.h"

#include <algorithm>
#include <ranges>

#include "block_storage/index_entries.h"
#include "block_storage/uncached_manifest.h"
#include "catalog/block_index_probe.h"
#include "catalog/index_coverage.h"
#include "catalog/index_probe.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// With more values, reading the index costs as much as reading the block.
constexpr std::size_t kMaxIndexProbeCount = 64;
/// Where bounds or keys locate the row groups, reading this many partitions at once for each value
/// is faster than an index page and then a row group.
constexpr std::size_t kMaxUnindexedPartitionCount = 2;
/// A lookup probes the block indexes of up to this many partitions without an index summary.
constexpr std::size_t kMaxUnsummarizedPartitionCount = 4;
/// About the size of blocks divided by that of their decoded manifests.
constexpr std::uint64_t kMetadataRatio = 32;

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

/// Whether each partition with rows is known to have index segments, without visiting any.
bool has_complete_coverage(const TableVersion& table, ColumnId column) {
  const std::shared_ptr<const IndexCoverage> coverage = find_index_coverage(table, column);
  return coverage && coverage->is_complete;
}

void remove_duplicates(std::vector<std::size_t>& values) {
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
}

std::vector<std::size_t> find_matching_partitions(const PartitionMap& map,
                                                  const ColumnConstraint& constraint) {
  std::vector<std::size_t> indexes;
  if (constraint.ranges.size() < 2 || !map.has_list_partitions()) {
    for (const KeyRange& range : constraint.ranges) map.find_overlapping(range, indexes);
    remove_duplicates(indexes);
    return indexes;
  }
  // The search of list partitions is linear, so all ranges share one pass.
  for (std::size_t index = 0; index < map.size(); ++index) {
    for (RecordReader values(map.get_view(index).list_values); !values.is_at_end();) {
      if (!constraint.contains(values.read_sized_bytes())) continue;
      indexes.push_back(index);
      break;
    }
  }
  return indexes;
}

/// Appends the partitions of `page` whose summaries match. The first one has index `page_start`.
void append_matching_partitions(const PartitionPage& page, std::size_t page_start,
                                const ScanConstraints& constraints,
                                std::vector<std::size_t>& indexes) {
  std::span<const BoundPrefixes> bounds;
  std::uint64_t lower = 0;
  std::uint64_t upper = 0;
  for (const ColumnConstraint& constraint : constraints.get_all()) {
    if (!bounds.empty() || constraint.ranges.size() != 1) continue;
    const KeyRange& range = constraint.ranges.front();
    bounds = page.find_bound_prefixes(constraint.column);
    lower = get_key_prefix(range.lower);
    upper = range.upper ? get_key_prefix(*range.upper) : ~std::uint64_t{0};
  }
  const bool has_one_range = !bounds.empty() && constraints.get_all().size() == 1;
  if (indexes.empty()) indexes.reserve(page.size());
  for (std::size_t index = 0, count = page.size(); index < count; ++index) {
    // Equal prefixes decide nothing.
    if (!bounds.empty() && (lower > bounds[index].maximum || upper < bounds[index].minimum))
      continue;
    if (!has_one_range || lower == bounds[index].maximum || upper == bounds[index].minimum) {
      const std::optional<std::string_view> summaries = page.find_summaries(index);
      if (!summaries || !constraints.may_match(*summaries)) continue;
    }
    indexes.push_back(page_start + index);
  }
}

}  // namespace

TableScan::TableScan(CacheReader cache, std::shared_ptr<const TableVersion> table,
                     std::span<const ColumnId> columns, ScanConstraints constraints)
    : cache_(cache),
      table_(std::move(table)),
      reader_(cache, *table_->definition),
      constraints_(std::move(constraints)),
      query_{.columns = {columns.begin(), columns.end()}} {
  const TableDefinition& definition = *table_->definition;
  PrimaryKeyRanges key_ranges = derive_key_ranges(constraints_, definition);
  query_.key_ranges = std::move(key_ranges.ranges);
  key_column_count_ = key_ranges.column_count;
  for (const ColumnId column :
       definition.primary_key | std::views::take(key_ranges.bound_column_count)) {
    const auto position = std::ranges::find(query_.columns, column);
    query_.key_positions.push_back(static_cast<std::size_t>(position - query_.columns.begin()));
    if (position == query_.columns.end()) query_.columns.push_back(column);
  }
  select_filter();
  select_partitions();
  select_index();
}

void TableScan::select_filter() {
  for (const ColumnConstraint& constraint : constraints_.get_all()) {
    const auto column = std::ranges::find(query_.columns, constraint.column);
    if (!has_few_points(constraint) || column == query_.columns.end() ||
        enforces_constraint(constraint.column)) {
      continue;
    }
    // Many rows of a partition have the same value in its partition column.
    if (!query_.filter_values.empty() &&
        constraint.column == table_->definition->partition_column) {
      continue;
    }
    query_.filter_position = static_cast<std::size_t>(column - query_.columns.begin());
    query_.filter_values.clear();
    for (const KeyRange& range : constraint.ranges) query_.filter_values.emplace_back(range.lower);
  }
}

void TableScan::select_partitions() {
  const PartitionMap& map = table_->partitions;
  if (const ColumnConstraint* constraint =
          constraints_.find(table_->definition->partition_column)) {
    partitions_ = find_matching_partitions(map, *constraint);
    if (const auto index =
            table_->definition->has_default_partition ? map.find_default() : std::nullopt)
      partitions_.insert(std::ranges::lower_bound(partitions_, *index), *index);
    std::erase_if(partitions_, [&](std::size_t index) {
      const std::optional<std::string_view> summaries = map.find_summaries(index);
      return !summaries || !constraints_.may_match(*summaries);
    });
    return;
  }
  std::size_t page_start = 0;
  for (const auto& page : map.get_pages()) {
    if (constraints_.may_match(page->get_summaries()))
      append_matching_partitions(*page, page_start, constraints_, partitions_);
    page_start += page->size();
  }
}

std::uint64_t TableScan::estimate_table_size() const {
  const PartitionMap& map = table_->partitions;
  return map.get_view(partitions_.back()).content.byte_count * map.size();
}

void TableScan::bypass_memory_if_large() {
  bypasses_memory_ = !partitions_.empty() && query_.key_positions.empty() &&
                     (query_.filter_values.empty() || query_.columns[query_.filter_position] ==
                                                          table_->definition->partition_column) &&
                     !cache_->get_memory().admits_scan(estimate_table_size() / kMetadataRatio);
}

void TableScan::apply_inline_filters(const ColumnConstraint& constraint) {
  absl::InlinedVector<std::uint64_t, 1> hashes;
  for (const KeyRange& value : constraint.ranges) hashes.push_back(hash_index_value(value.lower));
  std::erase_if(partitions_, [&](std::size_t partition) {
    const std::optional<IndexView> index =
        find_index(table_->partitions.get_view(partition).content.indexes, constraint.column);
    return index && std::ranges::none_of(hashes, std::bind_front(may_contain_hash, index->filter));
  });
}

void TableScan::select_index() {
  const TableDefinition& definition = *table_->definition;
  const std::size_t candidate_count = partitions_.size();
  for (const IndexDefinition& index : definition.indexes) {
    const ColumnConstraint* constraint = constraints_.find(index.columns.front());
    if (constraint == nullptr || !has_few_points(*constraint)) continue;
    if (!has_complete_coverage(*table_, constraint->column)) apply_inline_filters(*constraint);
    // The bounds of the partitions already apply a constraint on the partition column.
    if (indexed_constraint_ == nullptr ||
        indexed_constraint_->column == definition.partition_column)
      indexed_constraint_ = constraint;
  }
  if (indexed_constraint_ == nullptr) return;
  const bool has_many_partitions =
      partitions_.size() > kMaxUnindexedPartitionCount * indexed_constraint_->ranges.size();
  const bool has_selective_key = std::ranges::any_of(get_key_columns(), [&](ColumnId column) {
    return column != definition.partition_column && constraints_.find(column)->has_only_points;
  });
  if (has_selective_key && !has_many_partitions) return;
  if (has_many_partitions && has_complete_coverage(*table_, indexed_constraint_->column)) {
    probed_partitions_ = partitions_;
    return;
  }
  std::uint64_t unindexed_size = 0;
  for (const std::size_t partition : partitions_) {
    const ContentView content = table_->partitions.get_view(partition).content;
    const std::optional<IndexView> index = find_index(content.indexes, indexed_constraint_->column);
    if (index && !index->segments.empty() && (has_many_partitions || !index->is_ordered))
      probed_partitions_.push_back(partition);
    if (!index) unindexed_size += content.byte_count;
  }
  if (unindexed_size == 0) return;
  uses_block_indexes_ =
      !has_selective_key && !std::ranges::contains(get_key_columns(), indexed_constraint_->column);
  const auto summary = table_->index_summaries.find(indexed_constraint_->column);
  if (uses_block_indexes_ && summary == table_->index_summaries.end())
    unindexed_size_ = unindexed_size;
  if (summary != table_->index_summaries.end() &&
      candidate_count > kMaxUnsummarizedPartitionCount &&
      candidate_count >= indexed_constraint_->ranges.size()) {
    summary_ = &summary->second;
  }
}

Task<Status> TableScan::apply_index_summary() {
  const ObjectReference summary = *std::exchange(summary_, nullptr);
  CO_ASSIGN_OR_RETURN(SummaryMatches matches,
                      co_await find_summary_matches(cache_, summary, indexed_constraint_->column,
                                                    indexed_constraint_->ranges));
  const auto is_excluded = [&](std::size_t partition) {
    return matches.excludes_content(table_->partitions.get_view(partition).content);
  };
  std::erase_if(partitions_, is_excluded);
  summary_matches_ = std::move(matches);
  co_return Status();
}

Task<Status> TableScan::apply_index() {
  if (summary_ != nullptr) CO_RETURN_IF_ERROR(co_await apply_index_summary());
  if (probed_partitions_.empty()) co_return Status();
  const std::vector<std::size_t> probed = std::exchange(probed_partitions_, {});
  CO_ASSIGN_OR_RETURN(auto locators,
                      co_await probe_indexes(cache_, *table_, probed, indexed_constraint_->column,
                                             indexed_constraint_->ranges));
  for (const auto& [partition, ranges] : locators) {
    std::vector<KeyRange> searched = intersect_ranges(ranges, query_.key_ranges);
    if (!searched.empty()) locators_.emplace(partition, std::move(searched));
  }
  std::vector<std::size_t> remaining =
      locators_ | std::views::keys | std::ranges::to<std::vector>();
  std::ranges::set_difference(partitions_, probed, std::back_inserter(remaining));
  std::ranges::sort(remaining);
  partitions_ = std::move(remaining);
  co_return Status();
}

std::span<const KeyRange> TableScan::get_search_ranges(std::size_t partition_index) const {
  const auto locators = locators_.find(partition_index);
  if (locators == locators_.end() || table_->definition->primary_key.empty())
    return query_.key_ranges;
  return locators->second;
}

bool TableScan::excludes_keyless_groups(std::size_t partition_index, const Block& block,
                                        std::size_t first, std::size_t last) const {
  if (!table_->definition->primary_key.empty()) return false;
  const auto locators = locators_.find(partition_index);
  return locators != locators_.end() &&
         find_overlapping_ranges(locators->second, make_row_group_key(block, first),
                                 make_row_group_key(block, last))
             .empty();
}

std::span<const ColumnId> TableScan::get_key_columns() const {
  return std::span(table_->definition->primary_key).first(key_column_count_);
}

bool TableScan::enforces_constraint(ColumnId column) const {
  return query_.key_ranges.size() == 1 && std::ranges::contains(get_key_columns(), column);
}

bool TableScan::matches_whole_key_range() const {
  return query_.key_ranges.size() == 1 && locators_.empty() &&
         constraints_.get_all().size() == key_column_count_;
}

void TableScan::apply_limit(MatchLimit limit) {
  if (matches_whole_key_range() && limit.is_limited()) query_.limit = limit;
}

void TableScan::apply_totals(std::vector<TotalRole> roles) {
  if (!matches_whole_key_range() || can_apply_index()) return;
  roles.resize(query_.columns.size(), TotalRole::kUnused);
  query_.total_roles = std::move(roles);
}

bool TableScan::has_countable_key() const {
  return query_.key_ranges.size() == 1 && locators_.empty() && key_column_count_ > 0 &&
         constraints_.find(get_key_columns().front())->has_only_points;
}

Task<Result<std::vector<RowGroupLocation>>> TableScan::search_manifests(
    std::vector<ManifestCandidate> sources) const {
  std::vector<std::shared_ptr<const Manifest>> manifests;
  manifests.reserve(sources.size());
  std::vector<Task<Result<std::shared_ptr<const Manifest>>>> loads;
  for (const ManifestCandidate& source : sources) {
    if (manifests.emplace_back(find_manifest(*cache_, source.entry))) continue;
    loads.push_back(bypasses_memory_ && !source.entry.is_inline()
                        ? read_manifest_uncached(cache_, source.entry.object)
                        : load_manifest(cache_, source.entry));
  }
  if (!loads.empty()) CO_RETURN_IF_ERROR(co_await load_missing(manifests, std::move(loads)));

  std::vector<RowGroupLocation> locations;
  for (const auto& [source, manifest] : std::views::zip(sources, manifests)) {
    CO_RETURN_IF_ERROR(add_locations(source, manifest, locations));
  }
  if (uses_block_indexes_)
    CO_RETURN_IF_ERROR(co_await apply_block_indexes(cache_, *indexed_constraint_, locations));
  co_return locations;
}

std::vector<ManifestCandidate> TableScan::select_manifests(
    std::span<const std::size_t> partitions) const {
  std::vector<ManifestCandidate> candidates;
  candidates.reserve(partitions.size());
  for (const std::size_t index : partitions) {
    const std::span<const KeyRange> ranges = get_search_ranges(index);
    if (ranges.empty()) continue;
    table_->partitions.get_view(index).content.visit_manifests(
        ranges, [&](const ManifestEntry& entry, std::string_view previous_key) {
          if (constraints_.may_match(entry.summaries))
            candidates.push_back({index, entry, previous_key, ranges});
        });
  }
  return candidates;
}

Status TableScan::add_locations(const ManifestCandidate& source,
                                const std::shared_ptr<const Manifest>& manifest,
                                std::vector<RowGroupLocation>& locations) const {
  const auto may_match = [&](const ManifestBlock& stored) {
    return constraints_.may_match(stored.block.summaries) &&
           !(summary_matches_ && summary_matches_->excludes_block(stored.block)) &&
           !excludes_keyless_groups(source.partition_index, stored.block, 0, stored.row_count);
  };
  const auto select = [&](const std::shared_ptr<const Block>& block, const RowGroup& group) {
    const auto ordinal = static_cast<std::size_t>(&group - block->row_groups.data());
    if (!constraints_.may_match(group.summaries) ||
        excludes_keyless_groups(source.partition_index, *block, ordinal, ordinal)) {
      return false;
    }
    locations.push_back({source.partition_index, block, &group, source.entry.first_row});
    return true;
  };
  const std::ptrdiff_t start = std::ssize(locations);
  RETURN_IF_ERROR(
      visit_row_groups(*cache_, manifest, source.search_ranges, query_.limit, may_match, select));
  if (query_.limit.is_backward) std::reverse(locations.begin() + start, locations.end());
  return {};
}

Task<Result<std::vector<RowBatch>>> TableScan::read_row_groups(
    std::span<const RowGroupLocation> locations, RequestClass request_class) const {
  std::vector<std::optional<RowBatch>> slots;
  slots.reserve(locations.size());
  DecodingMemory memory;
  std::vector<Task<Result<RowBatch>>> loads;
  for (const RowGroupLocation& location : locations) {
    std::size_t constant_size = 0;
    for (const ColumnId column : query_.columns)
      constant_size += reader_.get_constant_size(*location.block, column);
    CO_RETURN_IF_ERROR(memory.add_size(constant_size * location.row_group->row_count));
    if (!slots.emplace_back(find_batch(location)))
      loads.push_back(read_batch(location, request_class, memory));
  }
  if (!loads.empty()) CO_RETURN_IF_ERROR(co_await load_missing(slots, std::move(loads)));
  std::vector<RowBatch> batches;
  batches.reserve(slots.size());
  for (auto&& [location, slot] : std::views::zip(locations, slots)) {
    narrow_to_keys(*location.row_group, *slot);
    batches.push_back(*std::move(slot));
  }
  co_return batches;
}

void TableScan::narrow_to_keys(const RowGroup& row_group, RowBatch& batch) const {
  narrow_batch(query_.make_selector(row_group.first_key, row_group.last_key), batch);
}

std::optional<RowBatch> TableScan::find_batch(const RowGroupLocation& location) const {
  return reader_.find_row_group(*location.block, *location.row_group, query_.columns);
}

Task<Result<RowBatch>> TableScan::read_batch(const RowGroupLocation& location,
                                             RequestClass request_class,
                                             DecodingMemory& memory) const {
  return reader_.read_row_group(*location.block, *location.row_group, compute_placement(location),
                                query_.columns, {request_class}, &memory);
}

Placement TableScan::compute_placement(const RowGroupLocation& location) const {
  if (table_->definition->primary_key.empty()) {
    Placement placement = get_default_placement(location.row_group->extent);
    placement.table = table_->table_id;
    return placement;
  }
  const auto plan = cache_->get_pool().get_plan()->get_table_plan(table_->table_id);
  return plan->make_placement(
      table_->table_id, plan->find_key_range(location.row_group->first_key),
      plan->count_copies(find_residency_target(*plan, *table_, location.partition_index),
                         make_column_mask(query_.columns)));
}

bool TableScan::prefers_slices(bool has_limit) const {
  const std::vector<ColumnId>& primary_key = table_->definition->primary_key;
  // The owners of key ranges search no block index.
  if (partitions_.empty() || primary_key.empty() || uses_block_indexes_) return false;
  if (!cache_->get_memory().prefers_slices(estimate_table_size())) return false;
  const ColumnConstraint* key_constraint = constraints_.find(primary_key.front());
  return !query_.filter_values.empty() || query_.limit.is_limited() ||
         (key_constraint != nullptr && (key_constraint->has_only_points || !has_limit));
}

}  // namespace fenceline
