#include "catalog/index_probe.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "block_storage/index_shard.h"
#include "catalog/index_probe.pb.h"
#include "common/concurrency.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// With so few large segments, a filter would cost more requests and memory than the pages that it
/// saves.
constexpr std::size_t kMaxUnfilteredSegmentCount = 2;
/// Bounds a reply. A shard with further matches yields one locator for all keys.
constexpr std::size_t kMaxLocatorsSize = 1 << 20;

/// An encoded proto::IndexProbeReply.
struct ProbeResult {
  std::size_t get_memory_size() const { return bytes.size(); }

  SharedBytes bytes;
};

void append_directory(std::string& probe, const Extent& directory) {
  append_reference(probe, {directory.object, directory.size, directory.checksum});
  append_varint(probe, directory.offset);
}

Extent read_directory(RecordReader& reader) {
  Extent directory = read_reference(reader, ObjectKind::kIndex).get_extent();
  directory.offset = reader.read_varint();
  return directory;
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
    while (!reader.is_at_end()) directories_.push_back(read_directory(reader));
  }

  Task<Result<SharedBytes>> evaluate_probe() {
    if (directories_.empty()) co_return SharedBytes();
    MemoryTier& memory = cache_.get_memory();
    if (const auto cached = memory.find_derived<ProbeResult>(directories_[0], request_.probe()))
      co_return cached->bytes;
    const auto search = [this](std::size_t ordinal) { return search_shard(ordinal); };
    CO_RETURN_IF_ERROR(co_await run_concurrently(directories_.size(), kMaxConcurrentReads, search));
    const SharedBytes bytes(reply_.SerializeAsString());
    memory.insert_derived(directories_[0], request_.probe(), ProbeResult{bytes});
    co_return bytes;
  }

 private:
  Task<Result<SharedBytes>> read_extent(const Extent& extent) const {
    return cache_.read_extent(extent, placement_, options_);
  }

  Task<Status> search_shard(std::size_t ordinal) {
    static auto& page_count =
        get_counter("fenceline_index_page_searches_total", "Index pages that probes searched");
    const Extent& extent = directories_[ordinal];
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await read_extent(extent));
    CO_ASSIGN_OR_RETURN(const ShardDirectory directory,
                        ShardDirectory::parse_directory(extent.object, bytes.get_view()));
    if (!may_contain_hash(directory.get_inline_filter(), hash_)) co_return Status();
    const std::optional<Extent> filter_extent = directory.locate_filter(hash_);
    if (filter_extent && request_.reads_filters()) {
      CO_ASSIGN_OR_RETURN(const SharedBytes filter, co_await read_extent(*filter_extent));
      if (!may_contain_hash(filter.get_view(), hash_)) co_return Status();
    }
    page_count.Increment();
    CO_ASSIGN_OR_RETURN(const SharedBytes page, co_await read_extent(directory.locate_page(hash_)));
    bool has_all_keys = false;
    co_return directory.find_entries(page.get_view(), hash_, [&](const IndexEntry& entry) {
      if (has_all_keys) return;
      proto::Locator& locator = *reply_.add_locators();
      locator.set_shard_ordinal(static_cast<std::uint32_t>(ordinal));
      locators_size_ += sizeof(locator) + entry.first.size() + entry.last.size();
      has_all_keys = locators_size_ > kMaxLocatorsSize;
      if (has_all_keys) return;
      locator.set_first(entry.first);
      locator.set_last(entry.last);
    });
  }

  ObjectCache& cache_;
  const proto::IndexProbeRequest& request_;
  RequestOptions options_;
  Placement placement_;
  std::uint64_t hash_ = 0;
  std::vector<Extent> directories_;
  proto::IndexProbeReply reply_;
  std::size_t locators_size_ = 0;
};

/// Evaluates the request here unless `asks_owner`, and if the owner gives no usable answer.
Task<Result<SharedBytes>> send_probe(ObjectCache& cache, Placement placement, std::string body,
                                     bool asks_owner) {
  if (asks_owner) {
    PeerRequest request{PeerRequestKind::kIndexProbe, RequestClass::kLookup, body};
    PeerReply reply = co_await cache.get_pool().ask_owner(placement, std::move(request));
    if (reply) co_return *std::move(reply);
  }
  const RequestOptions options{RequestClass::kLookup};
  co_return co_await answer_index_probe(cache, std::move(body), options);
}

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

/// Sends one probe for each value, and collects their locators.
class ProbeDispatcher {
 public:
  ProbeDispatcher(CacheReader cache, const TableVersion& table,
                  std::span<const std::size_t> partitions, ColumnId column)
      : ranges(partitions.size()),
        cache_(cache),
        table_id_(table.table_id),
        plan_(cache->get_pool().get_plan()->get_table_plan(table.table_id)) {
    for (std::size_t position = 0; position < partitions.size(); ++position) {
      const PartitionView partition = table.partitions.get_view(partitions[position]);
      for (IndexSegment& segment : find_index(partition.content.indexes, column)->unpack_segments())
        segments_.emplace_back(position, std::move(segment));
      copy_count_ = std::min<std::size_t>(
          copy_count_, plan_->find_target(partition.lower_bound).metadata_copy_count);
      table_size_ = std::max(table_size_, partition.content.byte_count * table.partitions.size());
    }
  }

  Task<Status> probe_value(const EncodedKey& value) {
    const std::uint64_t hash = hash_index_value(value);
    std::string probe;
    append_big_endian(probe, hash);
    for (const auto& [position, segment] : segments_)
      append_directory(probe, segment.select_shard(hash).directory);
    const Extent& key = segments_.front().second.select_shard(hash).directory;
    MemoryTier& memory = cache_->get_memory();
    if (const auto cached = memory.find_derived<ProbeResult>(key, probe))
      co_return add_locators(cached->bytes);
    Placement placement =
        plan_->make_placement(table_id_, plan_->find_hash_range(hash), copy_count_);
    proto::IndexProbeRequest request;
    request.set_probe(probe);
    const auto has_filter_extents = [](const IndexSegment& segment) {
      return SegmentLayout::choose_layout(segment.entry_count).count_filters() > 0;
    };
    request.set_reads_filters(
        std::cmp_greater(std::ranges::count_if(segments_ | std::views::values, has_filter_extents),
                         kMaxUnfilteredSegmentCount));
    request.set_placement_hash(placement.hash);
    for (const MemberId owner : placement.owners) request.add_owners(owner.value);
    Task<Result<SharedBytes>> sending =
        send_probe(*cache_, std::move(placement), request.SerializeAsString(),
                   memory.prefers_slices(table_size_));
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await cache_.await_read(std::move(sending)));
    CO_RETURN_IF_ERROR(add_locators(bytes));
    memory.insert_derived(key, probe, ProbeResult{SharedBytes(std::string(bytes.get_view()))});
    co_return Status();
  }

  /// For each partition, in any order.
  std::vector<std::vector<KeyRange>> ranges;

 private:
  Status add_locators(const SharedBytes& bytes) {
    proto::IndexProbeReply reply;
    const auto is_valid = [&](const proto::Locator& locator) {
      return locator.shard_ordinal() < segments_.size();
    };
    if (!reply.ParseFromString(bytes.get_view()) ||
        !std::ranges::all_of(reply.locators(), is_valid))
      return make_error(ErrorCode::kCorruptData, "the reply to an index probe is malformed");
    for (const proto::Locator& locator : reply.locators()) {
      ranges[segments_[locator.shard_ordinal()].first].push_back(
          {locator.first(), get_prefix_successor(locator.last())});
    }
    return {};
  }

  CacheReader cache_;
  TableId table_id_;
  std::shared_ptr<const TablePlan> plan_;
  /// Each with the position of its partition.
  std::vector<std::pair<std::size_t, IndexSegment>> segments_;
  std::size_t copy_count_ = std::numeric_limits<std::size_t>::max();
  std::uint64_t table_size_ = 0;
};

}  // namespace

Task<Result<std::vector<std::vector<KeyRange>>>> probe_indexes(
    CacheReader cache, const TableVersion& table, std::span<const std::size_t> partitions,
    ColumnId column, std::span<const KeyRange> values) {
  ProbeDispatcher dispatcher(cache, table, partitions, column);
  const auto probe = [&](std::size_t index) { return dispatcher.probe_value(values[index].lower); };
  CO_RETURN_IF_ERROR(co_await run_concurrently(values.size(), kMaxConcurrentReads, probe));
  for (std::vector<KeyRange>& ranges : dispatcher.ranges) ranges = unite_ranges(std::move(ranges));
  co_return std::move(dispatcher.ranges);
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
