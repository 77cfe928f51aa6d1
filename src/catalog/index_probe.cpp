#include "catalog/index_probe.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>

#include "block_storage/index_shard.h"
#include "catalog/index_coverage.h"
#include "catalog/index_probe.pb.h"
#include "catalog/read_sampling.h"
#include "common/concurrency.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// With so few large segments, a filter would cost more requests and memory than the pages that it
/// saves.
constexpr std::size_t kMaxUnfilteredSegmentCount = 2;
/// Bounds a reply. A source with further matches yields one locator with empty keys.
constexpr std::size_t kMaxLocatorsSize = 1 << 20;

/// An encoded proto::IndexProbeReply.
struct ProbeResult {
  std::size_t get_memory_size() const { return bytes.size(); }

  SharedBytes bytes;
};

struct ProbedShard {
  Extent directory;
  /// 0 unless the segment is merged.
  std::uint64_t shard_bit_count = 0;
  std::uint64_t hash_bit_count = 0;
};

void append_probed_shard(std::string& probe, const ProbedShard& shard) {
  const Extent& directory = shard.directory;
  append_reference(probe, {directory.object, directory.size, directory.checksum});
  append_varint(probe, directory.offset);
  append_varint(probe, shard.shard_bit_count);
  append_varint(probe, shard.hash_bit_count);
}

ProbedShard read_probed_shard(RecordReader& reader) {
  Extent directory = read_reference(reader, ObjectKind::kIndex).get_extent();
  directory.offset = reader.read_varint();
  return {directory, reader.read_varint(), reader.read_varint()};
}

/// Evaluates one request. Used from one thread at a time.
class ProbeEvaluator {
 public:
  ProbeEvaluator(ObjectCache& cache, const proto::IndexProbeRequest& request,
                 RequestOptions options)
      : cache_(cache), request_(request), options_(options), placement_{request.placement_hash()} {
    for (const std::uint64_t owner : request.owners()) placement_.owners.push_back({owner});
    RecordReader reader(request.probe());
    hash_ = reader.read_big_endian();
    while (!reader.is_at_end()) shards_.push_back(read_probed_shard(reader));
  }

  Task<Result<SharedBytes>> evaluate_probe() {
    if (shards_.empty()) co_return SharedBytes();
    MemoryTier& memory = cache_.get_memory();
    if (const auto cached =
            memory.find_derived<ProbeResult>(shards_[0].directory, request_.probe()))
      co_return cached->bytes;
    const auto search = [this](std::size_t ordinal) { return search_shard(ordinal); };
    CO_RETURN_IF_ERROR(co_await run_concurrently(shards_.size(), kMaxConcurrentReads, search));
    const SharedBytes bytes(reply_.SerializeAsString());
    if (memory.admit_result(shards_[0].directory, request_.probe()))
      memory.insert_derived(shards_[0].directory, request_.probe(), ProbeResult{bytes});
    co_return bytes;
  }

 private:
  Task<Result<SharedBytes>> read_extent(const Extent& extent) const {
    return cache_.read_extent(extent, placement_, options_);
  }

  Task<Status> search_shard(std::size_t ordinal) {
    static auto& page_count =
        get_counter("fenceline_index_page_searches_total", "Index pages that probes searched");
    const auto& [extent, shard_bit_count, hash_bit_count] = shards_[ordinal];
    SharedBytes bytes;
    ShardDirectory directory;
    if (auto derived = ShardDirectory::derive_directory(extent, shard_bit_count, hash_bit_count)) {
      directory = *derived;
    } else {
      CO_ASSIGN_OR_RETURN(bytes, co_await read_extent(extent));
      CO_ASSIGN_OR_RETURN(directory,
                          ShardDirectory::parse_directory(extent.object, bytes.get_view()));
    }
    if (!may_contain_hash(directory.get_inline_filter(), hash_)) co_return Status();
    const std::optional<Extent> filter_extent = directory.locate_filter(hash_);
    if (filter_extent && request_.reads_filters()) {
      CO_ASSIGN_OR_RETURN(const SharedBytes filter, co_await read_extent(*filter_extent));
      if (!may_contain_hash(filter.get_view(), hash_)) co_return Status();
    }
    page_count.Increment();
    CO_ASSIGN_OR_RETURN(const SharedBytes page, co_await read_extent(directory.locate_page(hash_)));
    absl::flat_hash_set<std::uint32_t> truncated_sources;
    co_return directory.find_entries(page.get_view(), hash_, [&](const IndexEntry& entry) {
      locators_size_ += sizeof(proto::Locator) + entry.first.size() + entry.last.size();
      const bool is_truncated = locators_size_ > kMaxLocatorsSize;
      if (is_truncated && !truncated_sources.insert(entry.source).second) return;
      proto::Locator& locator = *reply_.add_locators();
      locator.set_shard_ordinal(static_cast<std::uint32_t>(ordinal));
      locator.set_source(entry.source);
      if (is_truncated) return;
      locator.set_first(entry.first);
      locator.set_last(entry.last);
    });
  }

  ObjectCache& cache_;
  const proto::IndexProbeRequest& request_;
  RequestOptions options_;
  Placement placement_;
  std::uint64_t hash_ = 0;
  std::vector<ProbedShard> shards_;
  proto::IndexProbeReply reply_;
  std::size_t locators_size_ = 0;
};

/// Sorts `ranges`, and joins those that overlap.
std::vector<KeyRange> unite_ranges(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges, {}, &KeyRange::lower);
  std::vector<KeyRange> united;
  for (KeyRange& range : ranges) {
    if (united.empty() || !united.back().contains(range.lower)) {
      united.push_back(std::move(range));
    } else if (!range.upper || !united.back().contains(*range.upper)) {
      united.back().upper = std::move(range.upper);
    }
  }
  return united;
}

std::unexpected<Error> make_malformed_reply_error() {
  return make_error(ErrorCode::kCorruptData, "the reply to an index probe is malformed");
}

/// The segments that one probe searches. Their ordinals count through both lists.
struct ProbedSegments {
  absl::InlinedVector<const IndexCoverage::Merged*, 4> merged;
  absl::InlinedVector<const PartitionSegment*, 8> uncovered;
};

/// Sends the probes of each value, and collects their locators.
class ProbeDispatcher {
 public:
  ProbeDispatcher(CacheReader cache, const TableVersion& table,
                  std::span<const std::size_t> partitions, const IndexCoverage& coverage)
      : cache_(cache),
        table_(table),
        partitions_(partitions),
        coverage_(coverage),
        plan_(cache->get_pool().get_plan()->get_table_plan(table.table_id)) {
    for (const IndexCoverage::Merged& merged : coverage.merged) {
      if (std::ranges::any_of(merged.sources, [&](const auto& source) {
            return source && is_selected(source->partition_index);
          })) {
        segments_.merged.push_back(&merged);
      }
    }
    for (const PartitionSegment& own : coverage.uncovered) {
      if (is_selected(own.partition_index)) segments_.uncovered.push_back(&own);
    }
  }

  Task<Status> probe_value(const EncodedKey& value) {
    const std::uint64_t hash = hash_index_value(value);
    for (const auto& [partition_index, page] : coverage_.inline_pages) {
      if (!is_selected(partition_index)) continue;
      CO_RETURN_IF_ERROR(visit_page_entries(page, {}, {hash}, [&](const IndexEntry& entry) {
        add_locator(partition_index, entry.first, entry.last);
      }));
    }
    CO_ASSIGN_OR_RETURN(const ProbedSegments sources, co_await probe_segments(hash, segments_));
    if (!sources.uncovered.empty()) CO_RETURN_IF_ERROR(co_await probe_segments(hash, sources));
    co_return Status();
  }

  std::vector<PartitionLocators> take_locators() {
    std::vector<PartitionLocators> locators;
    locators.reserve(ranges_.size());
    for (auto& [partition_index, ranges] : ranges_)
      locators.push_back({partition_index, unite_ranges(std::move(ranges))});
    return locators;
  }

 private:
  bool is_selected(std::size_t partition_index) const {
    return std::ranges::binary_search(partitions_, partition_index);
  }

  /// Returns the sources of merged segments that have further entries with `hash`.
  Task<Result<ProbedSegments>> probe_segments(std::uint64_t hash, const ProbedSegments& segments) {
    absl::InlinedVector<ProbedShard, 8> shards;
    for (const IndexCoverage::Merged* merged : segments.merged) {
      const PackedMergedSegment& stored = *merged->stored;
      shards.emplace_back(stored.select_shard(hash).directory, stored.shard_bit_count,
                          stored.hash_bit_count);
    }
    for (const PartitionSegment* own : segments.uncovered)
      shards.push_back({own->segment.select_shard(hash).directory});
    FENCELINE_ASSERT(!shards.empty());
    std::string probe;
    append_big_endian(probe, hash);
    for (const ProbedShard& shard : shards) append_probed_shard(probe, shard);
    MemoryTier& memory = cache_->get_memory();
    if (const auto cached = memory.find_derived<ProbeResult>(shards[0].directory, probe))
      co_return add_locators(cached->bytes, segments);
    CO_ASSIGN_OR_RETURN(const OwnerAnswer answer, co_await start_probe(hash, probe, segments));
    CO_ASSIGN_OR_RETURN(ProbedSegments sources, add_locators(answer.bytes, segments));
    if (!answer.is_local && memory.admit_result(shards[0].directory, probe))
      memory.insert_derived(shards[0].directory, probe, ProbeResult{answer.bytes});
    co_return sources;
  }

  Task<Result<OwnerAnswer>> start_probe(std::uint64_t hash, const std::string& probe,
                                        const ProbedSegments& segments) const {
    std::size_t copy_count = std::numeric_limits<std::size_t>::max();
    std::uint64_t partition_size = 0;
    const auto add_partition = [&](std::size_t index) {
      const PartitionView partition = table_.partitions.get_view(index);
      copy_count = std::min<std::size_t>(
          copy_count, plan_->find_target(partition.lower_bound).metadata_copy_count);
      partition_size = std::max(partition_size, partition.content.byte_count);
    };
    if (!segments.merged.empty()) add_partition(find_merged_segment_host(table_.partitions));
    std::size_t filtered_count = 0;
    for (const PartitionSegment* own : segments.uncovered) {
      add_partition(own->partition_index);
      if (SegmentLayout::choose_layout(own->segment.entry_count).count_filters() > 0)
        ++filtered_count;
    }
    Placement placement =
        plan_->make_placement(table_.table_id, plan_->find_hash_range(hash), copy_count);
    proto::IndexProbeRequest request;
    request.set_probe(probe);
    request.set_reads_filters(filtered_count + segments.merged.size() > kMaxUnfilteredSegmentCount);
    request.set_placement_hash(placement.hash);
    for (const MemberId owner : placement.owners) request.add_owners(owner.value);
    return cache_.ask_owner(
        {std::move(placement),
         {PeerRequestKind::kIndexProbe, RequestClass::kLookup, request.SerializeAsString()},
         answer_index_probe,
         cache_->get_memory().prefers_slices(partition_size * table_.partitions.size())});
  }

  void add_locator(std::size_t partition_index, std::string_view first, std::string_view last) {
    ranges_[partition_index].push_back({EncodedKey(first), get_prefix_successor(EncodedKey(last))});
  }

  Result<ProbedSegments> add_locators(const SharedBytes& bytes, const ProbedSegments& segments) {
    proto::IndexProbeReply reply;
    if (!reply.ParseFromString(bytes.get_view())) return make_malformed_reply_error();
    ProbedSegments further;
    for (const proto::Locator& locator : reply.locators()) {
      const std::size_t ordinal = locator.shard_ordinal();
      if (ordinal >= segments.merged.size() + segments.uncovered.size())
        return make_malformed_reply_error();
      if (ordinal >= segments.merged.size()) {
        add_locator(segments.uncovered[ordinal - segments.merged.size()]->partition_index,
                    locator.first(), locator.last());
        continue;
      }
      const auto& sources = segments.merged[ordinal]->sources;
      if (locator.source() >= sources.size()) return make_malformed_reply_error();
      const std::optional<PartitionSegment>& source = sources[locator.source()];
      if (!source || !is_selected(source->partition_index)) continue;
      if (locator.first().empty()) {
        further.uncovered.push_back(&*source);
      } else {
        add_locator(source->partition_index, locator.first(), locator.last());
      }
    }
    return further;
  }

  CacheReader cache_;
  const TableVersion& table_;
  std::span<const std::size_t> partitions_;
  const IndexCoverage& coverage_;
  std::shared_ptr<const TablePlan> plan_;
  ProbedSegments segments_;
  /// By partition index, in any order.
  std::map<std::size_t, std::vector<KeyRange>> ranges_;
};

}  // namespace

Task<Result<std::vector<PartitionLocators>>> probe_indexes(CacheReader cache,
                                                           const TableVersion& table,
                                                           std::span<const std::size_t> partitions,
                                                           ColumnId column,
                                                           std::span<const KeyRange> values) {
  std::shared_ptr<const IndexCoverage> whole = find_index_coverage(table, column);
  if (!whole && has_merged_segments(table, column)) {
    CO_ASSIGN_OR_RETURN(
        whole, co_await load_index_coverage(cache, table, column, RequestClass::kMetadata));
  }
  record_index_probes(*cache, table.table_id, column,
                      values.size() * (whole ? 1 : partitions.size()));
  // Without merged segments, the partitions that are not selected cost nothing.
  IndexCoverage selected;
  for (const std::size_t index : whole ? partitions.first(0) : partitions)
    selected.add_index(index,
                       *find_index(table.partitions.get_view(index).content.indexes, column));
  ProbeDispatcher dispatcher(cache, table, partitions, whole ? *whole : selected);
  const auto probe = [&](std::size_t index) { return dispatcher.probe_value(values[index].lower); };
  CO_RETURN_IF_ERROR(co_await run_concurrently(values.size(), kMaxConcurrentReads, probe));
  co_return dispatcher.take_locators();
}

Task<Result<SharedBytes>> answer_index_probe(ObjectCache& cache, std::string body,
                                             RequestOptions options) {
  proto::IndexProbeRequest request;
  if (!request.ParseFromString(body))
    co_return make_error(ErrorCode::kCorruptData, "the index probe is malformed");
  ProbeEvaluator evaluator(cache, request, options);
  co_return co_await evaluator.evaluate_probe();
}

}  // namespace fenceline
