#include "catalog/fragment.h"

#include <algorithm>
#include <ranges>

#include "block_storage/key_counts.h"
#include "catalog/fragment.pb.h"
#include "catalog/limit_estimate.h"
#include "catalog/lookup_admission.h"
#include "catalog/manifest_rows.h"
#include "catalog/scan_constraint.h"
#include "common/concurrency.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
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
      : cache_(cache), rows_{.options = options} {}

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
    for (const std::uint32_t type : fragment_.chunk_types())
      rows_.types.push_back(static_cast<ChunkType>(type));
    rows_.search_ranges = decode_ranges(fragment_.search_ranges());
    rows_.bounds = decode_range(fragment_.bounds());
    for (const proto::FragmentInput& input : request_.inputs()) {
      ASSIGN_OR_RETURN(const ObjectReference object, decode_reference(input.manifest()));
      inputs_.push_back({object, input.inline_bytes()});
    }
    rows_.placement.hash = request_.placement_hash();
    for (const std::uint64_t owner : request_.owners()) rows_.placement.owners.push_back({owner});
    return {};
  }

  Task<Result<SharedBytes>> evaluate_inputs() {
    std::size_t input_count = inputs_.size();
    reader_.emplace(cache_, rows_, input_count);
    LookupAdmission admission;
    if (admission.is_required(input_count)) {
      CO_RETURN_IF_ERROR(co_await admission.wait_for_admission(LookupAdmission::Role::kFragment,
                                                               input_count, nullptr));
    }
    if (request_.shared_limit() > 0 && query_.key_ranges.size() == 1) {
      CO_ASSIGN_OR_RETURN(input_count, co_await count_manifests_for_limit(
                                           cache_, inputs_, rows_.bounds, query_.key_ranges.front(),
                                           request_.shared_limit()));
    }
    results_.resize(input_count);
    const auto evaluate = [this](std::size_t index) { return evaluate_input(index); };
    CO_RETURN_IF_ERROR(co_await run_concurrently(input_count, kMaxConcurrentReads, evaluate));
    if (reader_->is_declined()) co_return SharedBytes();
    std::size_t size = 0;
    for (const auto& result : results_) size += result->bytes.size() + kMaxSizeLength;
    std::string reply;
    reply.reserve(size);
    for (const auto& result : results_) append_sized_bytes(reply, result->bytes);
    co_return SharedBytes(std::move(reply));
  }

 private:
  /// The owner caches the result too, because it sees the requests of every server.
  Task<Status> evaluate_input(std::size_t index) {
    const ManifestEntry& entry = inputs_[index];
    const ObjectReference& object = entry.object;
    MemoryTier& memory = cache_.get_memory();
    results_[index] = memory.find_derived<FragmentResult>(object.get_extent(), request_.fragment());
    if (results_[index]) co_return Status();
    FragmentResult result;
    CO_RETURN_IF_ERROR(co_await reader_->read_rows(entry, query_.limit, result.bytes));
    if (reader_->is_declined()) co_return Status();
    results_[index] =
        memory.insert_derived(object.get_extent(), request_.fragment(), std::move(result));
    co_return Status();
  }

  ObjectCache& cache_;
  google::protobuf::Arena arena_{{.start_block_size = kMessageArenaSize}};
  proto::FragmentRequest& request_ =
      *google::protobuf::Arena::Create<proto::FragmentRequest>(&arena_);
  proto::Fragment& fragment_ = *google::protobuf::Arena::Create<proto::Fragment>(&arena_);
  /// Refer to `request_`.
  absl::InlinedVector<ManifestEntry, 1> inputs_;
  /// One for each input.
  absl::InlinedVector<std::shared_ptr<const FragmentResult>, 1> results_;
  /// Refers to `fragment_`.
  RowRequest rows_;
  RowQuery& query_ = rows_.query;
  std::optional<ManifestRowReader> reader_;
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
      const auto group_ranges =
          find_overlapping_ranges(block_ranges, group.first_key, group.last_key);
      if (excludes_keys(group.key_counts, group_ranges) || !select(block, group)) continue;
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
