#include "maintenance/index_merge.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "block_storage/index_order.h"
#include "block_storage/segment_writer.h"
#include "catalog/index_coverage.h"
#include "catalog/index_progress.h"
#include "common/metrics.h"
#include "history/history_reader.h"
#include "maintenance/merge_policy.h"

namespace fenceline {
namespace {

/// A merged segment is written again once the table's growth needs more than this many further
/// bits.
constexpr int kMaxLostHashBitCount = 2;
/// A table without partitions is usually a staging table, whose merged segments an exchange leaves
/// behind.
constexpr std::size_t kMaxUnpartitionedLargeCount = 8;
/// Bounds the inputs of a merge, each of which takes a request.
constexpr std::size_t kMinInputMemorySize = 64 << 10;
constexpr std::size_t kEncoderMemorySize = 24 << 20;

/// A segment that a merge can read, and the sources that it contributes.
struct Candidate {
  MergeCandidate sizes;
  int hash_bit_count = 0;
  int shard_bit_count = 0;
  std::vector<ObjectId> source_ids;
};

Candidate make_candidate(const IndexSegment& segment) {
  const std::size_t shard_size = segment.shards.front().object.size;
  return {{0, segment.entry_count, std::max(shard_size, kMinInputMemorySize)},
          segment.hash_bit_count,
          std::countr_zero(segment.shards.size())};
}

void add_source(Candidate& candidate, const SegmentView& source) {
  candidate.sizes.live_entry_count += source.entry_count;
  candidate.source_ids.push_back(source.get_id());
}

/// Chooses the next merged segment of one column. Reads nothing.
class MergePlanner {
 public:
  MergePlanner(const TableVersion& table, ColumnId column, const IndexCoverage& coverage) {
    if (table.definition->partition_method == PartitionMethod::kNone)
      limits_.max_large_count = kMaxUnpartitionedLargeCount;
    examine_partitions(table.partitions, column);
    for (const PartitionSegment& own : coverage.uncovered) add_segment(own);
    for (const IndexCoverage::Merged& merged : coverage.merged) add_merged(merged);
    std::ranges::stable_sort(candidates_, {},
                             [](const Candidate& own) { return own.sizes.live_entry_count; });
  }

  /// Returns a merged segment without shards, or nothing.
  std::optional<MergedSegment> plan_merge(std::size_t max_memory_size) const {
    const auto sizes =
        candidates_ | std::views::transform(&Candidate::sizes) | std::ranges::to<std::vector>();
    const auto selected = select_merge_inputs(sizes, {limits_.max_large_count, max_memory_size});
    if (selected.empty()) return std::nullopt;
    MergedSegment merged{.segment = {.hash_bit_count = hash_bit_count_}};
    IndexSegment& segment = merged.segment;
    const auto first = static_cast<std::size_t>(selected.data() - sizes.data());
    for (const Candidate& input : std::span(candidates_).subspan(first, selected.size())) {
      std::ranges::copy(input.source_ids, std::back_inserter(merged.source_ids));
      segment.entry_count += input.sizes.live_entry_count;
      segment.hash_bit_count = std::min(segment.hash_bit_count, input.hash_bit_count);
      merged.shard_bit_count = std::max(merged.shard_bit_count, input.shard_bit_count);
    }
    merged.shard_bit_count = std::max(
        merged.shard_bit_count, SegmentLayout::choose_layout(segment.entry_count).shard_bit_count);
    return merged;
  }

  /// The merged segments that no merge reads. They serve lookups until no merge is left to do.
  const std::vector<ObjectReference>& get_obsolete_objects() const { return obsolete_objects_; }

 private:
  void examine_partitions(const PartitionMap& partitions, ColumnId column) {
    std::vector<std::string_view> summary_lists;
    std::uint64_t entry_count = 0;
    is_eligible_.resize(partitions.size());
    for (std::size_t index = 0; index < partitions.size(); ++index) {
      const ContentView content = partitions.get_view(index).content;
      const std::optional<IndexView> view = find_index(content.indexes, column);
      if (!view || view->segments.empty()) continue;
      summary_lists.push_back(content.summaries);
      std::size_t large_count = 0;
      for (const SegmentView& segment : list_segments(view->segments)) {
        entry_count += segment.entry_count;
        ++use_counts_[segment.get_id()];
        if (is_large_segment(segment.entry_count)) ++large_count;
      }
      is_eligible_[index] = !view->is_ordered && large_count > limits_.max_large_count;
    }
    // If bounds select the partitions, a lookup searches few of them at once.
    if (!has_ordered_bounds(summary_lists, column)) is_eligible_.assign(partitions.size(), true);
    hash_bit_count_ = choose_hash_bit_count(entry_count);
  }

  void add_segment(const PartitionSegment& own) {
    if (!is_eligible_[own.partition_index] || use_counts_.at(own.segment.get_id()) > 1) return;
    add_source(candidates_.emplace_back(make_candidate(own.segment.unpack_segment())), own.segment);
  }

  void add_merged(const IndexCoverage::Merged& merged) {
    Candidate candidate = make_candidate(merged.stored->unpack_segment());
    int required_bit_count = hash_bit_count_ - kMaxLostHashBitCount;
    for (const std::optional<PartitionSegment>& source : merged.sources) {
      if (!source) continue;
      add_source(candidate, source->segment);
      required_bit_count = std::min(required_bit_count, source->segment.hash_bit_count);
    }
    // A merge cannot add hash bits, or have fewer shards than an input.
    const int max_shard_bit_count =
        SegmentLayout::choose_layout(candidate.sizes.live_entry_count).shard_bit_count + 1;
    if (candidate.source_ids.size() > 1 && candidate.hash_bit_count >= required_bit_count &&
        candidate.shard_bit_count <= max_shard_bit_count) {
      candidates_.push_back(std::move(candidate));
      return;
    }
    obsolete_objects_.push_back(merged.object);
    for (const std::optional<PartitionSegment>& source : merged.sources) {
      if (source) add_segment(*source);
    }
  }

  MergeLimits limits_;
  /// By partition index.
  std::vector<bool> is_eligible_;
  /// By segment ID. A merged segment covers only one use of a source, so it omits a shared one.
  absl::flat_hash_map<ObjectId, int> use_counts_;
  int hash_bit_count_ = 0;
  std::vector<Candidate> candidates_;
  std::vector<ObjectReference> obsolete_objects_;
};

class MergeStep final : public TableStep {
 public:
  MergeStep(const TableVersion& table, ColumnId column, MergeStepLimits limits)
      : base_(table), column_(column), limits_(limits), result_(table.merged_segments) {}

  void release_segment(const ObjectReference& object) { released_.push_back({object, true}); }

  /// Makes the step write further shards of `target`, whose stored form is `object` if it has one.
  void set_target(MergedSegment target, std::optional<ObjectReference> object,
                  const IndexCoverage& coverage) {
    if (object) released_.push_back({*object});
    target_ = std::move(target);
    const std::size_t shard_count = std::size_t{1} << target_.shard_bit_count;
    end_shard_ = std::min(target_.segment.shards.size() + limits_.max_shard_count, shard_count);
    for (const auto& [ordinal, id] : std::views::enumerate(target_.source_ids))
      unread_sources_.emplace(id, ordinal);
    for (const IndexCoverage::Merged& merged : coverage.merged) {
      if (add_merged_input(merged) && end_shard_ == shard_count) release_segment(merged.object);
    }
    for (const PartitionSegment& own : coverage.uncovered) add_segment_input(own.segment);
    for (const auto& [id, ordinal] : unread_sources_) target_.source_ids[ordinal] = {};
  }

  std::size_t get_memory_size() const override {
    std::size_t size = kEncoderMemorySize;
    for (const MergeInput& input : inputs_) size += input.segment.shards.front().object.size;
    return std::min(size, limits_.max_memory_size);
  }

  Task<Status> prepare_result(WriterServices services) override {
    for (const Garbage& garbage : released_) {
      services.sink.discard_object(garbage);
      std::erase_if(result_, [&](const auto& merged) { return merged.object == garbage.object; });
    }
    if (end_shard_ == 0) co_return Status();
    IndexSegment& segment = target_.segment;
    const SegmentLayout layout{
        std::max(SegmentLayout::choose_layout(segment.entry_count).page_bit_count,
                 target_.shard_bit_count),
        target_.shard_bit_count, segment.hash_bit_count, false};
    CO_ASSIGN_OR_RETURN(
        const std::vector<IndexShard> shards,
        co_await write_shards(services, layout, segment.shards.size(), end_shard_, inputs_, {}));
    segment.shards.insert(segment.shards.end(), shards.begin(), shards.end());
    CO_ASSIGN_OR_RETURN(const ObjectReference object,
                        co_await services.sink.add_object(ObjectKind::kIndexSummary,
                                                          encode_merged_segment(target_)));
    result_.push_back({column_, object, target_.is_finished()});
    co_return Status();
  }

  bool install_result(TableVersion& current) override {
    static auto& step_count = get_counter("fenceline_index_merge_steps_total",
                                          "Steps that wrote or released merged index segments");
    if (current.merged_segments != base_.merged_segments ||
        !current.definition->get_indexed_columns().contains(column_) ||
        (!inputs_.empty() && !has_any_source(current.partitions))) {
      return false;
    }
    current.merged_segments = result_;
    step_count.Increment();
    return true;
  }

 private:
  /// If not, the target has only keys of removed rows. VACUUM FULL commits nothing for a table
  /// without rows, so they may be erased ones.
  bool has_any_source(const PartitionMap& partitions) const {
    const absl::flat_hash_set<ObjectId> ids(target_.source_ids.begin(), target_.source_ids.end());
    for (std::size_t index = 0; index < partitions.size(); ++index) {
      const std::optional<IndexView> view =
          find_index(partitions.get_view(index).content.indexes, column_);
      if (!view) continue;
      for (const SegmentView& segment : list_segments(view->segments)) {
        if (ids.contains(segment.get_id())) return true;
      }
    }
    return false;
  }

  std::optional<std::uint32_t> take_source(const SegmentView& segment) {
    const auto entry = unread_sources_.extract(segment.get_id());
    return entry.empty() ? std::nullopt : std::optional(entry.mapped());
  }

  /// Returns whether `segment` is a source of the target.
  bool add_segment_input(const SegmentView& segment) {
    const std::optional<std::uint32_t> ordinal = take_source(segment);
    if (ordinal) inputs_.push_back({segment.unpack_segment(), {ordinal}});
    return ordinal.has_value();
  }

  /// Returns whether the target has all sources of `merged`.
  bool add_merged_input(const IndexCoverage::Merged& merged) {
    const PackedMergedSegment& stored = *merged.stored;
    const bool is_readable = stored.shard_bit_count <= target_.shard_bit_count &&
                             stored.hash_bit_count >= target_.segment.hash_bit_count;
    std::vector<std::optional<std::uint32_t>> new_sources(merged.sources.size());
    bool has_all_sources = true;
    for (auto&& [source, new_source] : std::views::zip(merged.sources, new_sources)) {
      if (!source) continue;
      if (is_readable) new_source = take_source(source->segment);
      has_all_sources &= new_source || add_segment_input(source->segment);
    }
    if (std::ranges::any_of(new_sources, [](const auto& source) { return source.has_value(); }))
      inputs_.push_back({stored.unpack_segment(), std::move(new_sources)});
    return has_all_sources;
  }

  const TableVersion& base_;
  const ColumnId column_;
  const MergeStepLimits limits_;
  std::vector<MergedSegmentReference> result_;
  std::vector<Garbage> released_;
  MergedSegment target_;
  /// 0 if the step has no target.
  std::size_t end_shard_ = 0;
  /// The ordinals of the target's sources that no input has.
  absl::flat_hash_map<ObjectId, std::uint32_t> unread_sources_;
  std::vector<MergeInput> inputs_;
};

Task<Result<std::unique_ptr<TableStep>>> make_column_step(ObjectCache& cache,
                                                          const TableVersion& table,
                                                          ColumnId column, MergeStepLimits limits) {
  constexpr RequestClass kReadClass = RequestClass::kCollection;
  CO_ASSIGN_OR_RETURN(const auto coverage,
                      co_await load_index_coverage(cache, table, column, kReadClass));
  auto step = std::make_unique<MergeStep>(table, column, limits);
  for (const MergedSegmentReference& reference : table.merged_segments) {
    if (reference.column != column || reference.is_finished) continue;
    CO_ASSIGN_OR_RETURN(const auto unfinished,
                        co_await load_merged_segment(cache, reference.object, kReadClass));
    step->set_target(unfinished->unpack_merged_segment(), reference.object, *coverage);
    co_return step;
  }
  const MergePlanner planner(table, column, *coverage);
  if (std::optional<MergedSegment> target = planner.plan_merge(limits.max_memory_size / 2)) {
    step->set_target(*std::move(target), std::nullopt, *coverage);
    co_return step;
  }
  if (planner.get_obsolete_objects().empty()) co_return nullptr;
  for (const ObjectReference& object : planner.get_obsolete_objects())
    step->release_segment(object);
  co_return step;
}

Task<Result<bool>> is_segment_damaged(ObjectCache& cache, TableId table, ObjectReference object,
                                      const std::set<ObjectId>& lost_objects) {
  const auto segment = co_await load_merged_segment(cache, object, RequestClass::kCollection);
  if (segment) {
    const auto is_lost = [&](const IndexShard& shard) {
      return lost_objects.contains(shard.object.id);
    };
    co_return !lost_objects.empty() &&
        std::ranges::any_of((*segment)->unpack_segment().shards, is_lost);
  }
  // The cache reports every failed read as a serialization failure.
  const Extent extent = object.get_extent();
  const ByteRange range{0, extent.size};
  const ReadContext context{RequestClass::kCollection};
  const Result<SharedBytes> bytes =
      co_await cache.get_local_reader().read_unverified_range(extent.object, range, context, table);
  const Status status = bytes.and_then(
      [&](const SharedBytes& stored) { return verify_extent(extent, stored.get_view()); });
  if (status || !is_object_damage(status.error())) co_return std::unexpected(segment.error());
  co_return true;
}

/// A merged segment only repeats the segments of the partitions, so a damaged one is released.
Task<Result<std::unique_ptr<TableStep>>> make_repair_step(ObjectCache& cache,
                                                          const TableVersion& table,
                                                          MergeStepLimits limits,
                                                          const std::set<ObjectId>& lost_objects) {
  for (const MergedSegmentReference& reference : table.merged_segments) {
    CO_ASSIGN_OR_RETURN(
        const bool is_damaged,
        co_await is_segment_damaged(cache, table.table_id, reference.object, lost_objects));
    if (!is_damaged) continue;
    auto step = std::make_unique<MergeStep>(table, reference.column, limits);
    step->release_segment(reference.object);
    co_return step;
  }
  co_return nullptr;
}

}  // namespace

Task<Result<std::unique_ptr<TableStep>>> make_index_merge_step(
    ObjectCache& cache, const TableVersion& table, MergeStepLimits limits,
    const std::set<ObjectId>& lost_objects) {
  CO_ASSIGN_OR_RETURN(auto repair, co_await make_repair_step(cache, table, limits, lost_objects));
  if (repair) co_return repair;
  for (const ColumnId column : table.definition->get_indexed_columns()) {
    if (limits.skips_unfinished_indexes && !is_index_finished(table.partitions, column)) continue;
    CO_ASSIGN_OR_RETURN(auto step, co_await make_column_step(cache, table, column, limits));
    if (step) co_return step;
  }
  co_return nullptr;
}

}  // namespace fenceline
