#include "catalog/index_probe.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>

#include "block_storage/index_shard.h"
#include "catalog/index_coverage.h"
#include "catalog/probe_request.h"
#include "catalog/read_sampling.h"
#include "common/concurrency.h"
#include "common/metrics.h"
#include "common/time_slice.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// With so few large segments, a filter would cost more requests and memory than the pages that it
/// saves.
constexpr std::size_t kMaxUnfilteredSegmentCount = 2;
/// Bounds a reply. A source with further matches yields one locator with empty keys.
constexpr std::size_t kMaxLocatorsSize = 1 << 20;
/// About the memory of a locator at the asking server, without its keys.
constexpr std::size_t kLocatorOverhead = 48;

/// See `ProbeLocator`.
struct ProbeResult {
  std::size_t get_memory_size() const { return bytes.size(); }

  SharedBytes bytes;
};

/// Evaluates one request: at once as far as its extents are at hand, and the rest as a task. Used
/// from one thread at a time.
class ProbeEvaluator {
 public:
  ProbeEvaluator(ObjectCache& cache, std::string body, ReadContext context)
      : cache_(cache), body_(std::move(body)), context_(std::move(context)) {}
  ProbeEvaluator(ProbeEvaluator&&) = delete;

  static PeerAnswer evaluate_probe(std::unique_ptr<ProbeEvaluator> self) {
    ASSIGN_OR_RETURN(self->request_, decode_probe_request(self->body_));
    ASSIGN_OR_RETURN(self->probe_, decode_index_probe(self->request_.probe));
    if (const auto cached = self->cache_.get_memory().find_derived<ProbeResult>(
            self->probe_.shards[0].directory, self->request_.probe))
      return cached->bytes;
    for (std::size_t ordinal = 0; ordinal < self->probe_.shards.size(); ++ordinal) {
      ShardSearch search{ordinal};
      const bool is_deferred = is_time_slice_over();
      if (!is_deferred) RETURN_IF_ERROR(self->search_shard(search));
      if (is_deferred || search.missing_extent)
        self->waiting_searches_.push_back(std::move(search));
    }
    if (!self->waiting_searches_.empty()) return finish_evaluation(std::move(self));
    return self->build_reply();
  }

 private:
  struct ShardSearch {
    std::size_t ordinal = 0;
    /// The bytes of the extents that `search_shard` has needed so far, in that order.
    absl::InlinedVector<SharedBytes, 3> extents;
    std::optional<Extent> missing_extent;
  };

  static Task<Result<SharedBytes>> finish_evaluation(std::unique_ptr<ProbeEvaluator> self) {
    const auto finish = [&](std::size_t index) {
      return self->finish_search(self->waiting_searches_[index]);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(self->waiting_searches_.size(), kMaxConcurrentReads, finish));
    co_return self->build_reply();
  }

  Task<Status> finish_search(ShardSearch& search) {
    do {
      if (const std::optional<Extent> extent = std::exchange(search.missing_extent, {})) {
        CO_ASSIGN_OR_RETURN(SharedBytes bytes,
                            co_await cache_.read_extent(*extent, request_.placement, context_));
        search.extents.push_back(std::move(bytes));
      }
      CO_RETURN_IF_ERROR(search_shard(search));
    } while (search.missing_extent);
    search.extents.clear();
    co_return Status();
  }

  /// Appends the locators of the shard to the reply, or else sets `search.missing_extent`.
  Status search_shard(ShardSearch& search) {
    static auto& page_count =
        get_counter("fenceline_index_page_searches_total", "Index pages that probes searched");
    std::size_t used_count = 0;
    const auto find_bytes = [&](const Extent& extent) -> std::optional<std::string_view> {
      if (used_count == search.extents.size()) {
        std::optional<SharedBytes> bytes = cache_.get_local_reader().find_extent(extent);
        if (!bytes) {
          search.missing_extent = extent;
          return std::nullopt;
        }
        search.extents.push_back(*std::move(bytes));
      }
      return search.extents[used_count++].get_view();
    };
    const std::uint64_t hash = probe_.hash;
    const auto& [extent, shard_bit_count, hash_bit_count] = probe_.shards[search.ordinal];
    auto directory = ShardDirectory::derive_directory(extent, shard_bit_count, hash_bit_count);
    if (!directory) {
      const std::optional<std::string_view> bytes = find_bytes(extent);
      if (!bytes) return {};
      ASSIGN_OR_RETURN(directory, ShardDirectory::parse_directory(extent.object, *bytes));
    }
    if (!may_contain_hash(directory->get_inline_filter(), hash)) return {};
    const std::optional<Extent> filter_extent = directory->locate_filter(hash);
    if (filter_extent && request_.reads_filters) {
      const std::optional<std::string_view> filter = find_bytes(*filter_extent);
      if (!filter || !may_contain_hash(*filter, hash)) return {};
    }
    const std::optional<std::string_view> page = find_bytes(directory->locate_page(hash));
    if (!page) return {};
    page_count.Increment();
    absl::flat_hash_set<std::uint32_t> truncated_sources;
    return directory->find_entries(*page, hash, [&](const IndexEntry& entry) {
      locators_size_ += kLocatorOverhead + entry.first.size() + entry.last.size();
      if (locators_size_ <= kMaxLocatorsSize) {
        append_probe_locator(reply_, {search.ordinal, entry.source, entry.first, entry.last});
      } else if (truncated_sources.insert(entry.source).second) {
        append_probe_locator(reply_, {search.ordinal, entry.source});
      }
    });
  }

  SharedBytes build_reply() const {
    // A copy has no spare capacity.
    SharedBytes bytes(reply_);
    MemoryTier& memory = cache_.get_memory();
    if (memory.admit_result(probe_.shards[0].directory, request_.probe))
      memory.insert_derived(probe_.shards[0].directory, request_.probe, ProbeResult{bytes});
    return bytes;
  }

  ObjectCache& cache_;
  /// `request_` refers to it.
  const std::string body_;
  const ReadContext context_;
  ProbeRequest request_;
  IndexProbe probe_;
  std::vector<ShardSearch> waiting_searches_;
  std::string reply_;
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
    IndexProbe searched{hash};
    auto& shards = searched.shards;
    for (const IndexCoverage::Merged* merged : segments.merged) {
      const PackedMergedSegment& stored = *merged->stored;
      shards.emplace_back(stored.select_shard(hash).directory, stored.shard_bit_count,
                          stored.hash_bit_count);
    }
    for (const PartitionSegment* own : segments.uncovered)
      shards.push_back({own->segment.select_shard(hash).directory});
    FENCELINE_ASSERT(!shards.empty());
    const std::string probe = encode_index_probe(searched);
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
    const bool reads_filters = filtered_count + segments.merged.size() > kMaxUnfilteredSegmentCount;
    std::string body = encode_probe_request({probe, reads_filters, placement});
    return cache_.ask_owner(
        {std::move(placement), PeerRequestKind::kIndexProbe, std::move(body), answer_index_probe,
         cache_->get_memory().prefers_slices(partition_size * table_.partitions.size())});
  }

  void add_locator(std::size_t partition_index, std::string_view first, std::string_view last) {
    ranges_[partition_index].push_back({EncodedKey(first), get_prefix_successor(EncodedKey(last))});
  }

  Result<ProbedSegments> add_locators(const SharedBytes& bytes, const ProbedSegments& segments) {
    ProbedSegments further;
    for (RecordReader reply(bytes.get_view()); !reply.is_at_end();) {
      ASSIGN_OR_RETURN(const ProbeLocator locator, read_probe_locator(reply));
      const std::size_t ordinal = locator.shard_ordinal;
      if (ordinal >= segments.merged.size() + segments.uncovered.size())
        return make_malformed_reply_error();
      if (ordinal >= segments.merged.size()) {
        add_locator(segments.uncovered[ordinal - segments.merged.size()]->partition_index,
                    locator.first, locator.last);
        continue;
      }
      const auto& sources = segments.merged[ordinal]->sources;
      if (locator.source >= sources.size()) return make_malformed_reply_error();
      const std::optional<PartitionSegment>& source = sources[locator.source];
      if (!source || !is_selected(source->partition_index)) continue;
      if (locator.first.empty()) {
        further.uncovered.push_back(&*source);
      } else {
        add_locator(source->partition_index, locator.first, locator.last);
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

PeerAnswer answer_index_probe(ObjectCache& cache, std::string body, ReadContext context) {
  return ProbeEvaluator::evaluate_probe(
      std::make_unique<ProbeEvaluator>(cache, std::move(body), std::move(context)));
}

}  // namespace fenceline
