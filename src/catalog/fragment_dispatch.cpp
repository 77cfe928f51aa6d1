#include "catalog/fragment_dispatch.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "block_storage/block_reader.h"
#include "block_storage/row_group_slice.h"
#include "catalog/fragment.pb.h"
#include "catalog/fragment_request.h"
#include "catalog/slice_totals.h"
#include "common/concurrency.h"
#include "common/metrics.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentRequests = 32;
/// With a limit, most inputs are listed but never requested.
constexpr std::size_t kMaxLimitedInputCount = 1 << 15;

template <typename T>
using ColumnList = absl::InlinedVector<T, 16>;

prometheus::Counter& get_slice_counter(const std::string& source) {
  return get_counter("fenceline_cache_slices_total", "Slices that lookups read, by their source",
                     {{"source", source}});
}

/// Evaluates the request here if this server is the owner, or if the owner gives no usable answer.
Task<Result<SharedBytes>> send_fragment(ObjectCache& cache, Placement placement, std::string body,
                                        std::size_t input_count, bool is_owner) {
  static auto& peer_count = get_slice_counter("peer");
  static auto& local_count = get_slice_counter("local");
  PeerReply reply;
  if (!is_owner) {
    PeerRequest request{PeerRequestKind::kFragment, RequestClass::kLookup, body};
    reply = co_await cache.get_pool().ask_owner(std::move(placement), std::move(request));
  }
  (reply ? peer_count : local_count).Increment(static_cast<double>(input_count));
  if (reply) co_return *std::move(reply);
  const RequestOptions options{RequestClass::kLookup};
  co_return co_await answer_fragment_request(cache, std::move(body), options);
}

/// Divides one lookup into fragments, and collects their results.
class FragmentDispatcher {
 public:
  FragmentDispatcher(CacheReader cache, const TableVersion& table, const RowQuery& query,
                     MatchLimit shared_limit)
      : cache_(cache),
        table_(table),
        query_(query),
        shared_limit_(shared_limit),
        plan_(cache->get_pool().get_plan()->get_table_plan(table.table_id)) {
    for (const ColumnId column : query.columns)
      types_.push_back(get_chunk_type(table.definition->get_column(column).type));
  }

  /// Returns false if the lookup covers too many key ranges.
  bool add_sources(std::span<const ManifestCandidate> sources) {
    inputs_.reserve(sources.size());
    const std::size_t max_input_count =
        query_.limit.is_limited() ? kMaxLimitedInputCount : sources.size() + kMaxExtraRowGroupCount;
    for (const ManifestCandidate& source : sources) {
      std::size_t next_index = 0;
      for (const KeyRange& range : source.search_ranges) {
        const std::string_view lower = std::max<std::string_view>(range.lower, source.previous_key);
        for (next_index = std::max(next_index, plan_->find_key_range(lower));
             next_index < plan_->ranges.size(); ++next_index) {
          const std::string_view key =
              std::max<std::string_view>(lower, plan_->ranges[next_index].lower_key);
          const std::string_view last_key = source.entry.last_key;
          if (!range.contains(key) || (!last_key.empty() && key > last_key)) break;
          if (inputs_.size() == max_input_count) return false;
          inputs_.push_back({&source, next_index});
        }
      }
    }
    return true;
  }

  /// With a limit, each round doubles the inputs that it requests for a partition.
  /// Returns nothing if an owner declines, or if a result is malformed.
  Task<Result<std::optional<OwnerRows>>> fetch_batches() {
    const auto fetch = [this](std::size_t index) { return fetch_results(requests_[index]); };
    for (std::size_t step = query_.limit.is_limited() ? 1 : inputs_.size(); !is_declined_;
         step *= 2) {
      shared_limit_.is_limited() ? request_leading_inputs() : request_inputs(step);
      std::erase_if(requests_, [](const Request& request) { return request.inputs.empty(); });
      if (requests_.empty()) break;
      CO_RETURN_IF_ERROR(
          co_await run_concurrently(requests_.size(), kMaxConcurrentRequests, fetch));
      requests_.clear();
    }
    if (is_declined_) co_return std::nullopt;
    OwnerRows rows;
    rows.batches.reserve(inputs_.size());
    const std::size_t read_count = inputs_.size() - omitted_count_;
    if (omitted_count_ > 0) {
      rows.first_unread_partition =
          inputs_[shared_limit_.get_scan_index(read_count, inputs_.size())].source->partition_index;
    }
    for (Input& input :
         std::span(inputs_).subspan(shared_limit_.is_backward ? omitted_count_ : 0, read_count)) {
      if (input.batches.empty()) continue;
      std::ranges::move(input.batches, std::back_inserter(rows.batches));
      if (rows.partitions.empty() || rows.partitions.back() != input.source->partition_index)
        rows.partitions.push_back(input.source->partition_index);
    }
    co_return rows;
  }

 private:
  /// One manifest within one owned range.
  struct Input {
    const ManifestCandidate* source = nullptr;
    std::size_t range_index = 0;
    bool has_result = false;
    std::size_t row_count = 0;
    absl::InlinedVector<RowBatch, 1> batches;
  };

  struct Request {
    std::size_t range_index = 0;
    std::span<const KeyRange> search_ranges;
    std::string fragment;
    /// Those whose results are not in memory.
    absl::InlinedVector<Input*, 2> inputs;
    std::size_t shared_limit = 0;
  };

  /// Offers the next inputs of one key range to its owner, which reads those that the limit needs.
  void request_leading_inputs() {
    // Key counts ignore filters, so from the third round on the owner is asked for ever more.
    const std::size_t factor = 1UZ << 2 * (std::clamp(round_count_++, 1UZ, 8UZ) - 1);
    std::size_t row_count = 0;
    std::size_t partition_row_count = 0;
    std::optional<std::size_t> partition_index;
    const Input* first_missing = nullptr;
    for (omitted_count_ = inputs_.size(); omitted_count_ > 0; --omitted_count_) {
      Input& input =
          inputs_[shared_limit_.get_scan_index(inputs_.size() - omitted_count_, inputs_.size())];
      if (partition_index != input.source->partition_index) {
        if (row_count >= shared_limit_.count) break;
        partition_index = input.source->partition_index;
        partition_row_count = 0;
      }
      if (partition_row_count >= query_.limit.count) continue;
      if (first_missing != nullptr && first_missing->range_index != input.range_index) break;
      if (!input.has_result) {
        Request& request = request_input(input);
        if (!input.has_result && first_missing == nullptr) {
          first_missing = &input;
          request.shared_limit =
              (std::max(shared_limit_.count, row_count + 1) - row_count) * factor;
        }
      }
      row_count += input.row_count;
      partition_row_count += input.row_count;
    }
  }

  /// Requests up to `max_count` further inputs of each partition that has not reached the limit.
  void request_inputs(std::size_t max_count) {
    const auto is_same_partition = [](const Input& left, const Input& right) {
      return left.source->partition_index == right.source->partition_index;
    };
    for (const auto inputs : inputs_ | std::views::chunk_by(is_same_partition)) {
      std::size_t row_count = 0;
      std::size_t requested_count = 0;
      for (std::size_t step = 0;
           step < inputs.size() && row_count < query_.limit.count && requested_count < max_count;
           ++step) {
        Input& input = std::span(inputs)[query_.limit.get_scan_index(step, inputs.size())];
        if (!input.has_result) request_input(input);
        row_count += input.row_count;
        requested_count += input.has_result ? 0 : 1;
      }
    }
  }

  /// Returns the request that `input` joins unless its result is in memory.
  Request& request_input(Input& input) {
    static auto& memory_count = get_slice_counter("memory");
    const ManifestCandidate& source = *input.source;
    auto request = std::ranges::find_if(requests_, [&](const Request& known) {
      return known.range_index == input.range_index &&
             known.search_ranges.data() == source.search_ranges.data();
    });
    if (request == requests_.end()) {
      request =
          requests_.insert(request, {input.range_index, source.search_ranges,
                                     encode_fragment(query_, types_, source.search_ranges,
                                                     plan_->get_key_bounds(input.range_index))});
    }
    const auto cached = cache_->get_memory().find_derived<FragmentResult>(
        source.entry.object.get_extent(), request->fragment);
    if (cached) {
      memory_count.Increment();
      decode_result(cached->bytes, input);
    } else {
      request->inputs.push_back(&input);
    }
    return *request;
  }

  /// Returns the body of `request`, and sets its `placement`.
  std::string encode_request(const Request& request, Placement& placement) const {
    FragmentRequest message{.fragment = request.fragment, .shared_limit = request.shared_limit};
    message.inputs.reserve(request.inputs.size());
    std::size_t copy_count = std::numeric_limits<std::size_t>::max();
    for (const Input* requested : request.inputs) {
      const ManifestCandidate& source = *requested->source;
      message.inputs.push_back(source.entry);
      copy_count = std::min<std::size_t>(
          copy_count,
          plan_->count_copies(find_residency_target(*plan_, table_, source.partition_index),
                              make_column_mask(query_.columns)));
    }
    placement = plan_->make_placement(table_.table_id, request.range_index, copy_count);
    message.placement = placement;
    return encode_fragment_request(message);
  }

  Task<Status> fetch_results(const Request& request) {
    Placement placement;
    std::string body = encode_request(request, placement);
    const bool is_owner = !cache_->get_pool().find_owner(placement);
    CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await cache_.await_read(send_fragment(
                                                     *cache_, std::move(placement), std::move(body),
                                                     request.inputs.size(), is_owner)));
    RecordReader reply(bytes.get_view());
    for (Input* input : request.inputs) {
      if (reply.is_at_end() && request.shared_limit > 0 && input != request.inputs.front()) break;
      is_declined_ |= reply.is_at_end();
      const std::string_view result = reply.read_sized_bytes();
      decode_result(result, *input);
      // An owner has cached its own result.
      if (is_declined_ || is_owner) continue;
      cache_->get_memory().insert_derived(input->source->entry.object.get_extent(),
                                          request.fragment, FragmentResult{std::string(result)});
    }
    co_return Status();
  }

  void decode_result(std::string_view bytes, Input& input) {
    input.has_result = true;
    for (RecordReader result(bytes); !result.is_at_end();) {
      const std::string_view slice = result.read_sized_bytes();
      Result<RowBatch> batch = decode_rows(slice, result.read_sized_bytes());
      is_declined_ |= !batch || (!query_.total_roles.empty() &&
                                 !append_weights(result.read_sized_bytes(), *batch));
      if (batch) input.row_count += input.batches.emplace_back(*std::move(batch)).row_count;
    }
  }

  Result<RowBatch> decode_rows(std::string_view slice, std::string_view absent_columns) const {
    ColumnList<std::optional<ChunkType>> types(types_.begin(), types_.end());
    if (absent_columns.empty()) return decode_slice(slice, types);
    proto::AbsentColumns absent;
    if (!absent.ParseFromString(absent_columns))
      return make_error(ErrorCode::kCorruptData, "the absent columns of a slice are malformed");
    for (const std::uint32_t position : absent.positions()) {
      if (position < types.size()) types[position] = std::nullopt;
    }
    ASSIGN_OR_RETURN(RowBatch batch, decode_slice(slice, types));
    for (auto&& [id, column] : std::views::zip(query_.columns, batch.columns)) {
      if (column) continue;
      const ColumnDefinition& definition = table_.definition->get_column(id);
      const auto constant =
          std::ranges::find(absent.constants(), id.value, &proto::ConstantColumn::column_id);
      const Value value = constant == absent.constants().end() ? definition.initial_value
                                                               : decode_value(constant->value());
      column = std::make_shared<ColumnVector>(repeat_value(definition, value, batch.row_count));
    }
    if (query_.key_ranges.size() != 1) return batch;
    // An owner cannot select by a key column that the block does not store.
    const KeyRange& range = query_.key_ranges.front();
    narrow_batch({query_.key_positions, range.lower, range.upper}, batch);
    return batch;
  }

  CacheReader cache_;
  const TableVersion& table_;
  const RowQuery& query_;
  const MatchLimit shared_limit_;
  /// One plan divides the whole lookup, so that exactly one range returns each row group.
  std::shared_ptr<const TablePlan> plan_;
  ColumnList<ChunkType> types_;
  absl::InlinedVector<Input, 1> inputs_;
  std::vector<Request> requests_;
  /// The inputs that the shared limit does not need.
  std::size_t omitted_count_ = 0;
  std::size_t round_count_ = 0;
  bool is_declined_ = false;
};

}  // namespace

Task<Result<std::optional<OwnerRows>>> read_from_owners(CacheReader cache,
                                                        const TableVersion& table,
                                                        const RowQuery& query,
                                                        std::span<const ManifestCandidate> sources,
                                                        MatchLimit shared_limit) {
  FragmentDispatcher dispatcher(cache, table, query, shared_limit);
  if (!dispatcher.add_sources(sources)) co_return std::nullopt;
  co_return co_await dispatcher.fetch_batches();
}

}  // namespace fenceline
