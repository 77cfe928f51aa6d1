#include "sql/engine/scan/row_group_queue.h"

#include <algorithm>
#include <limits>

#include "catalog/read_sampling.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxManifestsPerStep = 128;
/// With a limit, a step takes this fraction of the row groups that were taken before it.
constexpr std::size_t kRowGroupGrowthDivisor = 4;
/// With a limit, the number of row groups that are taken before any is read ahead.
constexpr std::size_t kMinCountForReadAhead = 8;
/// Bounds the memory if the bounds of many manifests overlap. The order then becomes approximate.
constexpr std::size_t kMaxQueuedRowGroupCount = 16'384;
/// A scan of more row groups is a report, which yields to lookups at the store.
constexpr std::size_t kMaxLookupRowGroupCount = 32;
/// A scan is dense if its blocks have at most this multiple of the size of its row groups.
constexpr std::uint64_t kMaxDenseBlockRatio = 4;
/// The stored sizes from which a scan is large.
constexpr std::uint64_t kMinDenseScanSize = 4 << 20;
constexpr std::uint64_t kMinSparseScanSize = 64 << 20;
/// Smaller blocks are taken together.
constexpr std::uint64_t kMinBlocksSize = 1 << 20;

Disjunction restrict_terms(Disjunction disjunction, const ScanConstraints& constraints) {
  for (ScanConstraints& term : disjunction.terms) add_constraints(term, constraints);
  return disjunction;
}

/// Whether the top of `left` exists and precedes that of `right`.
bool precedes_top(const auto& left, const auto& right) {
  return left.find_top() && (!right.find_top() || *left.find_top() <= *right.find_top());
}

}  // namespace

template <typename T>
bool RowGroupQueue::Heap<T>::is_top_sorted() const {
  return !sorted_.empty() && (entries_.empty() || sorted_.front().first <= entries_.front().first);
}

template <typename T>
auto RowGroupQueue::Heap<T>::find_top() const -> const Priority* {
  if (size() == 0) return nullptr;
  return is_top_sorted() ? &sorted_.front().first : &entries_.front().first;
}

template <typename T>
void RowGroupQueue::Heap<T>::push_value(std::optional<SortKey> bound, RowId first_row, T value) {
  if (!bound) return;
  Priority priority(*std::move(bound), first_row);
  if (sorted_.empty() || sorted_.back().first <= priority) {
    sorted_.emplace_back(std::move(priority), std::move(value));
    return;
  }
  entries_.emplace_back(std::move(priority), std::move(value));
  std::ranges::push_heap(entries_, std::greater(), &Entry::first);
}

template <typename T>
T RowGroupQueue::Heap<T>::pop_value() {
  if (is_top_sorted()) {
    T value = std::move(sorted_.front().second);
    sorted_.pop_front();
    return value;
  }
  std::ranges::pop_heap(entries_, std::greater(), &Entry::first);
  T value = std::move(entries_.back().second);
  entries_.pop_back();
  return value;
}

template <typename T>
bool RowGroupQueue::Heap<T>::clear_if_excluded(const RowLimit& limit) {
  if (size() == 0 || !limit.excludes_keys(find_top()->first)) return false;
  sorted_.clear();
  entries_.clear();
  return true;
}

RowGroupQueue::RowGroupQueue(TableScan& scan, const ScanBinding& binding)
    : scan_(scan),
      cache_(binding.cache),
      table_(binding.source.table),
      bounds_(*table_->definition, restrict_terms(binding.disjunction, scan.get_constraints())),
      limits_(binding.limits),
      uses_bounds_(!limits_.empty() || binding.disjunction.terms.size() > 1) {
  if (!has_limit()) scan_.bypass_memory_if_large();
}

Task<Status> RowGroupQueue::prepare_next() {
  if (status_) status_ = co_await fill_queue();
  co_return status_;
}

std::vector<RowGroupLocation> RowGroupQueue::take_row_groups(std::size_t max_count) {
  max_count = std::min(max_count, get_step_count());
  std::vector<RowGroupLocation> locations;
  while (locations.size() < max_count && has_next_row_group()) take_next(locations);
  return locations;
}

Task<Result<std::vector<RowGroupLocation>>> RowGroupQueue::take_blocks(std::size_t max_size) {
  CO_RETURN_IF_ERROR(co_await prepare_next());
  const std::size_t max_count = get_step_count();
  const std::uint64_t initial_size = taken_size_;
  std::vector<RowGroupLocation> locations;
  while (locations.size() < max_count && has_next_row_group()) {
    const std::uint64_t size = taken_size_ - initial_size;
    const RowGroupLocation& next = row_groups_.get_top_value();
    if (size > 0 && size + next.row_group->extent.size > max_size) break;
    if (size >= kMinBlocksSize && next.block != locations.back().block) break;
    take_next(locations);
  }
  co_return locations;
}

std::size_t RowGroupQueue::get_step_count() const {
  return has_limit() ? 1 + taken_row_group_count_ / kRowGroupGrowthDivisor
                     : std::numeric_limits<std::size_t>::max();
}

void RowGroupQueue::take_next(std::vector<RowGroupLocation>& locations) {
  taken_size_ += locations.emplace_back(row_groups_.pop_value()).row_group->extent.size;
  ++taken_row_group_count_;
  const std::size_t partition_index = locations.back().partition_index;
  if (read_partitions_.insert(partition_index).second)
    record_partition_reads(cache_, *table_, {&partition_index, 1}, scan_.get_columns(),
                           get_request_class());
  discard_excluded_rows();
}

bool RowGroupQueue::is_large() const {
  const std::uint64_t size = has_limit() ? taken_size_ : selected_size_;
  const bool is_dense = selected_size_ >= selected_blocks_size_ / kMaxDenseBlockRatio;
  return get_request_class() == RequestClass::kScan &&
         size >= (is_dense ? kMinDenseScanSize : kMinSparseScanSize);
}

std::size_t RowGroupQueue::estimate_remaining_count() const {
  if (pass_count_ > 0 && partitions_.size() + manifests_.size() == 0) return row_groups_.size();
  return count_rows(*table_, scan_.get_partitions()) / STANDARD_VECTOR_SIZE;
}

bool RowGroupQueue::is_exhausted() const {
  const bool needs_pass = pass_count_ == 0 || (has_skipped_rows_ && pass_count_ < limits_.size());
  return !needs_pass && partitions_.size() + manifests_.size() + row_groups_.size() == 0;
}

RequestClass RowGroupQueue::get_request_class() const {
  const std::size_t count = taken_row_group_count_ + (limits_.empty() ? row_groups_.size() : 0);
  return count > kMaxLookupRowGroupCount ? RequestClass::kScan : RequestClass::kLookup;
}

bool RowGroupQueue::allows_read_ahead() const {
  return limits_.empty() || taken_row_group_count_ >= kMinCountForReadAhead;
}

Task<Status> RowGroupQueue::fill_queue() {
  if (pass_count_ == 0 && scan_.can_apply_index()) CO_RETURN_IF_ERROR(co_await scan_.apply_index());
  for (discard_excluded_rows(); !has_next_row_group() && !is_exhausted(); discard_excluded_rows()) {
    if (partitions_.size() + manifests_.size() == 0) {
      start_pass();
      continue;
    }
    CO_ASSIGN_OR_RETURN(auto locations, co_await scan_.search_manifests(take_manifests()));
    const Block* last_block = nullptr;
    for (RowGroupLocation& location : locations) {
      const RowGroup& group = *location.row_group;
      std::optional<SortKey> bound = compute_bound(
          {group.summaries, {}, location.block->summaries, group.first_key, group.last_key});
      if (!bound) continue;
      selected_size_ += group.extent.size;
      if (std::exchange(last_block, location.block.get()) != location.block.get())
        selected_blocks_size_ += last_block->get_live_size();
      const RowId first_row = location.get_row_id(0);
      row_groups_.push_value(std::move(bound), first_row, std::move(location));
    }
  }
  co_return Status();
}

void RowGroupQueue::start_pass() {
  ++pass_count_;
  has_skipped_rows_ = false;
  for (const std::size_t index : scan_.get_partitions()) {
    if (!skipped_partitions_.contains(index))
      partitions_.push_value(compute_partition_bound(index), make_row_id(index, 0), index);
  }
}

bool RowGroupQueue::has_next_row_group() const {
  return row_groups_.size() > kMaxQueuedRowGroupCount ||
         (precedes_top(row_groups_, manifests_) && precedes_top(row_groups_, partitions_));
}

void RowGroupQueue::discard_excluded_rows() {
  if (limits_.empty() || pass_count_ == 0) return;
  const RowLimit& limit = *limits_[pass_count_ - 1];
  has_skipped_rows_ |= partitions_.clear_if_excluded(limit);
  has_skipped_rows_ |= manifests_.clear_if_excluded(limit);
  has_skipped_rows_ |= row_groups_.clear_if_excluded(limit);
}

std::optional<SortKey> RowGroupQueue::compute_bound(const RowSetMetadata& rows) const {
  return uses_bounds_ ? bounds_.compute_bound(rows, get_order()) : SortKey();
}

std::optional<SortKey> RowGroupQueue::compute_partition_bound(std::size_t index) const {
  const ContentView content = table_->partitions.get_view(index).content;
  // Only the blocks of an inline manifest have the summaries of the key columns.
  if (!content.inline_manifest.empty() && !get_order().empty()) {
    const auto manifest = find_manifest(cache_, content.list_manifests().front());
    if (manifest && manifest->blocks.size() == 1) {
      const ManifestBlock& stored = manifest->blocks.front();
      return compute_bound({{}, {}, stored.block.summaries, stored.first_key, stored.last_key});
    }
  }
  return compute_bound({content.summaries});
}

/// Replaces the first partition with its manifests.
void RowGroupQueue::add_manifests() {
  const SortKey partition_bound = partitions_.find_top()->first;
  const std::size_t index = partitions_.pop_value();
  const std::string_view summaries = table_->partitions.get_view(index).content.summaries;
  for (const ManifestCandidate& manifest : scan_.select_manifests({&index, 1})) {
    const ManifestEntry& entry = manifest.entry;
    if (skipped_manifests_.contains(make_row_id(index, entry.first_row))) continue;
    std::optional<SortKey> bound = partition_bound;
    if (!entry.is_inline()) {
      bound =
          compute_bound({entry.summaries, summaries, {}, manifest.previous_key, entry.last_key});
    }
    manifests_.push_value(std::move(bound), make_row_id(index, entry.first_row), manifest);
  }
}

/// With a limit, each step takes as many as all earlier ones, so that little is read in vain.
std::vector<ManifestCandidate> RowGroupQueue::take_manifests() {
  const std::size_t max_count = limits_.empty()
                                    ? kMaxManifestsPerStep
                                    : std::min(kMaxManifestsPerStep, 1 + taken_manifest_count_);
  std::vector<ManifestCandidate> taken;
  while (taken.size() < max_count && partitions_.size() + manifests_.size() > 0) {
    if (precedes_top(manifests_, partitions_)) {
      taken.push_back(manifests_.pop_value());
    } else {
      add_manifests();
    }
    discard_excluded_rows();
  }
  taken_manifest_count_ += taken.size();
  return taken;
}

std::span<const SortColumn> RowGroupQueue::get_order() const {
  return limits_.empty() ? std::span<const SortColumn>() : limits_[pass_count_ - 1]->get_columns();
}

}  // namespace fenceline
