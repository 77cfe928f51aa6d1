#include "catalog/fragment.h"

#include <algorithm>
#include <ranges>

#include "block_storage/manifest_section.h"
#include "block_storage/row_group_slice.h"
#include "catalog/fragment.pb.h"
#include "catalog/lookup_admission.h"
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
/// Of the size that precedes a field of a record.
constexpr std::size_t kMaxSizeLength = 4;

using KeyIntervals = google::protobuf::RepeatedPtrField<proto::KeyInterval>;

void encode_range(const KeyRange& range, proto::KeyInterval& message) {
  message.set_lower(range.lower);
  if (range.upper) message.set_upper(*range.upper);
}

KeyRange decode_range(const proto::KeyInterval& message) {
  return {message.lower(), message.has_upper() ? std::optional(message.upper()) : std::nullopt};
}

std::vector<KeyRange> decode_ranges(const KeyIntervals& messages) {
  return messages | std::views::transform(decode_range) | std::ranges::to<std::vector>();
}

std::unexpected<Error> make_malformed_error() {
  return make_error(ErrorCode::kCorruptData, "the fragment request is malformed");
}

/// Evaluates one request. Used from one thread at a time.
class FragmentEvaluator {
 public:
  FragmentEvaluator(ObjectCache& cache, RequestOptions options)
      : cache_(cache), options_(options) {}

  Status parse_request(std::string_view body) {
    if (!request_.ParseFromString(body) || !fragment_.ParseFromString(request_.fragment()))
      return make_malformed_error();
    const auto is_column = [&](std::uint32_t position) {
      return std::cmp_less(position, fragment_.column_ids_size());
    };
    const auto is_type = [](std::uint32_t type) {
      return type <= std::to_underlying(ChunkType::kWideDecimal);
    };
    if (fragment_.chunk_types_size() != fragment_.column_ids_size() ||
        !std::ranges::all_of(fragment_.chunk_types(), is_type) ||
        !std::ranges::all_of(fragment_.key_positions(), is_column) ||
        (!fragment_.filter_values().empty() && !is_column(fragment_.filter_position()))) {
      return make_malformed_error();
    }
    query_.columns.reserve(static_cast<std::size_t>(fragment_.column_ids_size()));
    for (const std::uint32_t id : fragment_.column_ids()) query_.columns.push_back({id});
    query_.key_positions.assign(fragment_.key_positions().begin(), fragment_.key_positions().end());
    query_.key_ranges = decode_ranges(fragment_.key_ranges());
    query_.filter_position = fragment_.filter_position();
    query_.filter_values.assign(fragment_.filter_values().begin(), fragment_.filter_values().end());
    if (fragment_.has_row_limit()) query_.limit = {fragment_.row_limit(), fragment_.is_backward()};
    search_ranges_ = decode_ranges(fragment_.search_ranges());
    bounds_ = decode_range(fragment_.bounds());
    // Only the first available owner reads the store, so that the pool caches a miss once.
    placement_.hash = request_.placement_hash();
    for (const std::uint64_t owner : request_.owners()) placement_.owners.push_back({owner});
    return {};
  }

  Task<Result<SharedBytes>> evaluate_inputs() {
    const auto input_count = static_cast<std::size_t>(request_.inputs_size());
    // A limit selects a second row group, which is read only if the first has too few matches.
    max_row_group_count_ =
        input_count * (query_.limit.is_limited() ? 2 : 1) + kMaxExtraRowGroupCount;
    LookupAdmission admission;
    if (admission.is_required(input_count)) {
      CO_RETURN_IF_ERROR(co_await admission.wait_for_admission(LookupAdmission::Role::kFragment,
                                                               input_count, nullptr));
    }
    results_.resize(input_count);
    const auto evaluate = [this](std::size_t index) { return evaluate_input(index); };
    CO_RETURN_IF_ERROR(co_await run_concurrently(input_count, kMaxConcurrentReads, evaluate));
    if (is_declined_) co_return SharedBytes();
    std::size_t size = 0;
    for (const auto& result : results_) size += result->bytes.size() + kMaxSizeLength;
    std::string reply;
    reply.reserve(size);
    for (const auto& result : results_) append_sized_bytes(reply, result->bytes);
    co_return SharedBytes(std::move(reply));
  }

 private:
  struct SelectedGroup {
    std::shared_ptr<const Block> block;
    const RowGroup* row_group = nullptr;
    /// Both are empty until the row group is read.
    std::string slice;
    std::string absent_columns;
  };

  using SelectedGroups = absl::InlinedVector<SelectedGroup, 1>;

  /// The owner caches the result too, because it sees the requests of every server.
  Task<Status> evaluate_input(std::size_t index) {
    const proto::FragmentInput& input = request_.inputs(static_cast<int>(index));
    CO_ASSIGN_OR_RETURN(const ObjectReference object, decode_reference(input.manifest()));
    MemoryTier& memory = cache_.get_memory();
    results_[index] = memory.find_derived<FragmentResult>(object.get_extent(), request_.fragment());
    if (results_[index]) co_return Status();
    const ManifestEntry entry{object, input.inline_bytes()};
    CO_ASSIGN_OR_RETURN(const auto section, co_await load_manifest_section(cache_, entry, bounds_));
    CO_ASSIGN_OR_RETURN(SelectedGroups groups, select_row_groups(section));
    if (is_declined_) co_return Status();
    std::size_t match_count = 0;
    const auto read_group = [&](std::size_t ordinal) {
      if (match_count >= query_.limit.count) return make_ready_task(Status());
      return read_slice(groups[ordinal], match_count);
    };
    const std::size_t concurrency = query_.limit.is_limited() ? 1 : kMaxConcurrentReads;
    CO_RETURN_IF_ERROR(co_await run_concurrently(groups.size(), concurrency, read_group));
    if (is_declined_) co_return Status();
    if (query_.limit.is_backward) std::ranges::reverse(groups);
    FragmentResult result;
    for (const SelectedGroup& group : groups) {
      if (group.slice.empty()) continue;
      result.bytes.reserve(result.bytes.size() + group.slice.size() + 2 * kMaxSizeLength);
      append_sized_bytes(result.bytes, group.slice);
      append_sized_bytes(result.bytes, group.absent_columns);
    }
    results_[index] =
        memory.insert_derived(object.get_extent(), request_.fragment(), std::move(result));
    co_return Status();
  }

  bool may_match_filter(const auto& summaries) const {
    if (query_.filter_values.empty()) return true;
    const auto summary = find_summary(summaries, query_.columns[query_.filter_position]);
    if (!summary) return true;
    const auto value = std::ranges::lower_bound(query_.filter_values, summary->minimum);
    return value != query_.filter_values.end() && *value <= summary->maximum;
  }

  /// Returns them in the direction of the limit.
  Result<SelectedGroups> select_row_groups(const std::shared_ptr<const Manifest>& section) {
    const std::span searched(search_ranges_.empty() ? query_.key_ranges : search_ranges_);
    SelectedGroups groups;
    const auto may_match = [&](const ManifestBlock& stored) {
      return !is_declined_ && may_match_filter(stored.block.summaries);
    };
    const auto select = [&](const std::shared_ptr<const Block>& block, const RowGroup& group) {
      const auto ranges = find_overlapping_ranges(searched, group.first_key, group.last_key);
      if (!bounds_.contains(std::max(group.first_key, ranges.front().lower)) ||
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

  /// Adds the rows that certainly match to `match_count`.
  Task<Status> read_slice(SelectedGroup& group, std::size_t& match_count) {
    const Extent& extent = group.row_group->extent;
    std::optional<SharedBytes> bytes = find_in_written_block(cache_, *group.block, extent);
    if (!bytes) {
      CO_ASSIGN_OR_RETURN(bytes, co_await cache_.read_extent(extent, placement_, options_));
    }
    co_return compute_slice(group, bytes->get_view(), match_count);
  }

  Status compute_slice(SelectedGroup& group, std::string_view bytes, std::size_t& match_count) {
    const Block& block = *group.block;
    const RowGroup& row_group = *group.row_group;
    static auto& evaluation_count =
        get_counter("fenceline_cache_slice_evaluations_total", "Slices computed from a row group");
    evaluation_count.Increment();
    absl::InlinedVector<ChunkLocation, 16> chunks;
    std::optional<proto::AbsentColumns> absent;
    for (const auto& [column, type] : std::views::zip(query_.columns, fragment_.chunk_types())) {
      chunks.push_back(locate_chunk(block, row_group, column, static_cast<ChunkType>(type)));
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
    const auto is_absent = [&](std::size_t position) { return chunks[position].size == 0; };
    const bool lacks_key = std::ranges::any_of(selector.key_positions, is_absent);
    if (lacks_key)
      selector = {.filter_position = selector.filter_position,
                  .filter_values = selector.filter_values};
    if (!selector.filter_values.empty() && is_absent(selector.filter_position))
      selector.filter_values = {};
    ASSIGN_OR_RETURN(group.slice, evaluate_slice(bytes, row_group.row_count, chunks, selector));
    is_declined_ |= group.slice.empty();
    if (!is_declined_ && !lacks_key) match_count += get_slice_row_count(group.slice);
    return {};
  }

  ObjectCache& cache_;
  RequestOptions options_;
  google::protobuf::Arena arena_{{.start_block_size = kMessageArenaSize}};
  proto::FragmentRequest& request_ =
      *google::protobuf::Arena::Create<proto::FragmentRequest>(&arena_);
  proto::Fragment& fragment_ = *google::protobuf::Arena::Create<proto::Fragment>(&arena_);
  /// One for each input.
  absl::InlinedVector<std::shared_ptr<const FragmentResult>, 1> results_;
  /// Refers to `fragment_`.
  RowQuery query_;
  /// Empty if they equal the key ranges.
  std::vector<KeyRange> search_ranges_;
  KeyRange bounds_;
  Placement placement_;
  std::size_t max_row_group_count_ = 0;
  std::size_t row_group_count_ = 0;
  std::size_t read_size_ = 0;
  bool is_declined_ = false;
};

}  // namespace

RowSelector RowQuery::make_selector(std::string_view first_key, std::string_view last_key) const {
  RowSelector selector{
      .filter_position = filter_position, .filter_values = filter_values, .limit = limit};
  if (key_positions.empty()) return selector;
  const auto ranges = find_overlapping_ranges(key_ranges, first_key, last_key);
  if (ranges.empty()) return selector;
  if (ranges.front().lower > first_key) selector.lower = ranges.front().lower;
  const std::optional<EncodedKey>& upper = ranges.back().upper;
  if (upper && *upper <= last_key) selector.upper = *upper;
  if (!selector.lower.empty() || selector.upper) selector.key_positions = key_positions;
  return selector;
}

Status visit_row_groups(
    ObjectCache& cache, const std::shared_ptr<const Manifest>& manifest,
    std::span<const KeyRange> ranges, MatchLimit limit,
    absl::FunctionRef<bool(const ManifestBlock&)> may_match,
    absl::FunctionRef<bool(const std::shared_ptr<const Block>&, const RowGroup&)> select) {
  // Empty until the first selected row group, which may lie partly outside `ranges`.
  std::optional<std::size_t> match_count;
  for (std::size_t block_step = 0; block_step < manifest->blocks.size(); ++block_step) {
    const std::size_t index = limit.get_scan_index(block_step, manifest->blocks.size());
    const ManifestBlock& stored = manifest->blocks[index];
    const auto block_ranges = find_overlapping_ranges(ranges, stored.first_key, stored.last_key);
    if (block_ranges.empty() || !may_match(stored)) continue;
    ASSIGN_OR_RETURN(const auto block, open_block(cache, manifest, index));
    const std::span<const RowGroup> groups = find_row_groups(*block, block_ranges);
    for (std::size_t step = 0; step < groups.size(); ++step) {
      const RowGroup& group = groups[limit.get_scan_index(step, groups.size())];
      if (find_overlapping_ranges(block_ranges, group.first_key, group.last_key).empty() ||
          !select(block, group)) {
        continue;
      }
      match_count = match_count ? *match_count + group.row_count : 0;
      if (*match_count >= limit.count) return {};
    }
  }
  return {};
}

std::string encode_fragment(const RowQuery& query, std::span<const ChunkType> types,
                            std::span<const KeyRange> search_ranges, const KeyRange& bounds) {
  std::array<char, kMessageArenaSize> block;
  google::protobuf::Arena arena(block.data(), block.size());
  proto::Fragment& message = *google::protobuf::Arena::Create<proto::Fragment>(&arena);
  for (const ColumnId column : query.columns) message.add_column_ids(column.value);
  for (const ChunkType type : types) message.add_chunk_types(std::to_underlying(type));
  for (const std::size_t position : query.key_positions)
    message.add_key_positions(static_cast<std::uint32_t>(position));
  for (const KeyRange& range : query.key_ranges) encode_range(range, *message.add_key_ranges());
  if (!std::ranges::equal(search_ranges, query.key_ranges)) {
    for (const KeyRange& range : search_ranges) encode_range(range, *message.add_search_ranges());
  }
  message.set_filter_position(static_cast<std::uint32_t>(query.filter_position));
  for (const std::string_view value : query.filter_values) message.add_filter_values(value);
  if (query.limit.is_limited()) {
    message.set_row_limit(query.limit.count);
    message.set_is_backward(query.limit.is_backward);
  }
  if (bounds != KeyRange()) encode_range(bounds, *message.mutable_bounds());
  return message.SerializeAsString();
}

Task<Result<SharedBytes>> answer_fragment_request(ObjectCache& cache, std::string body,
                                                  RequestOptions options) {
  FragmentEvaluator evaluator(cache, options);
  CO_RETURN_IF_ERROR(evaluator.parse_request(body));
  co_return co_await evaluator.evaluate_inputs();
}

}  // namespace fenceline
