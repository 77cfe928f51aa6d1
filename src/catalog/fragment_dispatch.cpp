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
  bool add_sources(std::vector<ManifestCandidate> candidates) {
    const std::span<const ManifestCandidate> sources = sources_ = std::move(candidates);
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

  /// Completes rounds with the replies in memory. Returns true if `requests_` must be sent next.
  /// With a limit, each round doubles the inputs that it requests for a partition.
  bool prepare_requests() {
    while (!is_declined_) {
      requests_.clear();
      step_ = query_.limit.is_limited() ? std::clamp(step_ * 2, 1UZ, kMaxLimitedInputCount)
                                        : inputs_.size();
      shared_limit_.is_limited() ? request_leading_inputs() : request_inputs(step_);
      if (requests_.empty()) return false;
      std::size_t missing_count = 0;
      for (Request& request : requests_) missing_count += apply_cached_reply(request) ? 0 : 1;
      if (missing_count > 0) return !is_declined_;
    }
    return false;
  }

  /// Runs the remaining rounds after `prepare_requests`, and then `collect_rows`.
  static Task<Status> fetch_rows(std::unique_ptr<FragmentDispatcher> dispatcher,
                                 std::optional<OwnerRows>& rows) {
    const std::vector<Request>& requests = dispatcher->requests_;
    do {
      if (requests.size() == 1) {
        // This is `fetch_reply`, without its coroutine frame.
        CO_ASSIGN_OR_RETURN(const OwnerAnswer answer,
                            co_await dispatcher->send_request(requests[0]));
        dispatcher->apply_answer(requests[0], answer);
      } else {
        const auto fetch = [&](std::size_t index) {
          return dispatcher->fetch_reply(requests[index]);
        };
        CO_RETURN_IF_ERROR(
            co_await run_concurrently(requests.size(), kMaxConcurrentRequests, fetch));
      }
    } while (dispatcher->prepare_requests());
    dispatcher->collect_rows(rows);
    co_return Status();
  }

  /// Leaves `result` unset if an owner has declined, or if a reply is malformed.
  void collect_rows(std::optional<OwnerRows>& result) {
    if (is_declined_) return;
    OwnerRows& rows = result.emplace();
    rows.batches.reserve(totals_ ? 1 : inputs_.size());
    if (totals_) rows.batches.push_back(totals_->take_batch());
    const std::size_t read_count = inputs_.size() - omitted_count_;
    if (omitted_count_ > 0) {
      rows.first_unread_partition =
          inputs_[shared_limit_.get_scan_index(read_count, inputs_.size())].source->partition_index;
    }
    for (Input& input :
         std::span(inputs_).subspan(shared_limit_.is_backward ? omitted_count_ : 0, read_count)) {
      if (input.row_group_count == 0) continue;
      rows.row_group_count += input.row_group_count;
      std::ranges::move(input.batches, std::back_inserter(rows.batches));
      if (rows.partitions.empty() || rows.partitions.back() != input.source->partition_index)
        rows.partitions.push_back(input.source->partition_index);
    }
  }

 private:
  /// One manifest within one owned range.
  struct Input {
    const ManifestCandidate* source = nullptr;
    std::size_t range_index = 0;
    bool has_result = false;
    std::size_t row_group_count = 0;
    std::size_t row_count = 0;
    absl::InlinedVector<RowBatch, 1> batches;
  };

  struct Request {
    std::size_t range_index = 0;
    std::span<const KeyRange> search_ranges;
    absl::InlinedVector<Input*, 12> inputs;
    std::size_t shared_limit = 0;
    /// With the manifest of the first input, the cache key of the reply. It begins with the
    /// fragment, and for one input it is the owner's key too.
    std::string key;
    std::size_t fragment_size = 0;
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
        if (first_missing == nullptr) {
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

  /// Returns the request that `input` joins.
  Request& request_input(Input& input) {
    const std::span<const KeyRange> search_ranges = input.source->search_ranges;
    const auto known = std::ranges::find_if(requests_, [&](const Request& request) {
      return request.range_index == input.range_index &&
             request.search_ranges.data() == search_ranges.data();
    });
    Request& request = known != requests_.end()
                           ? *known
                           : requests_.emplace_back(input.range_index, search_ranges);
    request.inputs.push_back(&input);
    return request;
  }

  static Extent get_key_extent(const Request& request) {
    return request.inputs.front()->source->entry.object.get_extent();
  }

  /// Sets the key of `request`, and returns whether its reply was in memory.
  bool apply_cached_reply(Request& request) {
    static auto& memory_count = get_slice_counter("memory");
    request.key = encode_fragment(query_, types_, request.search_ranges,
                                  plan_->get_key_bounds(request.range_index));
    request.fragment_size = request.key.size();
    if (request.inputs.size() > 1) append_varint(request.key, request.shared_limit);
    for (const Input* input : std::span(request.inputs).subspan(1))
      append_reference(request.key, input->source->entry.object);
    const auto cached =
        cache_->get_memory().find_derived<FragmentReply>(get_key_extent(request), request.key);
    if (cached) memory_count.Increment(static_cast<double>(decode_reply(request, cached->bytes)));
    return cached != nullptr;
  }

  Task<Result<OwnerAnswer>> send_request(const Request& request) const {
    FragmentRequest message{
        .fragment = std::string_view(request.key).substr(0, request.fragment_size),
        .shared_limit = request.shared_limit};
    const ColumnMask columns = make_column_mask(query_.columns);
    message.inputs.reserve(request.inputs.size());
    std::size_t copy_count = std::numeric_limits<std::size_t>::max();
    for (const Input* requested : request.inputs) {
      const ManifestCandidate& source = *requested->source;
      message.inputs.push_back(source.entry);
      copy_count = std::min<std::size_t>(
          copy_count, plan_->count_copies(
                          find_residency_target(*plan_, table_, source.partition_index), columns));
    }
    message.placement = plan_->make_placement(table_.table_id, request.range_index, copy_count);
    std::string body = encode_fragment_request(message);
    return cache_.ask_owner({std::move(message.placement), PeerRequestKind::kFragment,
                             std::move(body), answer_fragment_request});
  }

  Task<Status> fetch_reply(const Request& request) {
    if (request.inputs.front()->has_result) co_return Status();
    CO_ASSIGN_OR_RETURN(const OwnerAnswer answer, co_await send_request(request));
    apply_answer(request, answer);
    co_return Status();
  }

  void apply_answer(const Request& request, const OwnerAnswer& answer) {
    static auto& peer_count = get_slice_counter("peer");
    static auto& local_count = get_slice_counter("local");
    (answer.is_local ? local_count : peer_count)
        .Increment(static_cast<double>(request.inputs.size()));
    decode_reply(request, answer.bytes);
    // An evaluation has offered the result of each input to the cache.
    if (is_declined_ || (answer.is_local && request.inputs.size() == 1)) return;
    MemoryTier& memory = cache_->get_memory();
    if (const Extent extent = get_key_extent(request); memory.admit_result(extent, request.key))
      memory.insert_derived(extent, request.key, FragmentReply{answer.bytes});
  }

  /// Returns the number of the inputs that `bytes` have a result for.
  std::size_t decode_reply(const Request& request, const SharedBytes& bytes) {
    std::size_t count = 0;
    for (RecordReader reply(bytes.get_view()); !reply.is_at_end() && count < request.inputs.size();
         ++count)
      decode_result(reply.read_sized_bytes(), *request.inputs[count]);
    is_declined_ |= count < (request.shared_limit > 0 ? 1 : request.inputs.size());
    return count;
  }

  void decode_result(std::string_view bytes, Input& input) {
    input.has_result = true;
    const bool has_totals = !query_.total_roles.empty();
    for (RecordReader result(bytes); !result.is_at_end() && !is_declined_;
         ++input.row_group_count) {
      const std::string_view slice = result.read_sized_bytes();
      const std::string_view absent_columns = result.read_sized_bytes();
      const std::string_view weights = has_totals ? result.read_sized_bytes() : "";
      if (has_totals && absent_columns.empty() && !query_.limit.is_limited() &&
          !shared_limit_.is_limited()) {
        if (!totals_) totals_.emplace(types_);
        is_declined_ = !totals_->append_rows(slice, weights);
        continue;
      }
      Result<RowBatch> batch = decode_rows(slice, absent_columns);
      is_declined_ = !batch || (!weights.empty() && !append_weights(weights, *batch));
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
  std::vector<ManifestCandidate> sources_;
  std::vector<Input> inputs_;
  /// Those of the current round.
  std::vector<Request> requests_;
  /// The inputs that the shared limit does not need.
  std::size_t omitted_count_ = 0;
  std::size_t round_count_ = 0;
  std::size_t step_ = 0;
  std::optional<TotalsCollector> totals_;
  bool is_declined_ = false;
};

}  // namespace

EagerTask read_from_owners(CacheReader cache, const TableVersion& table, const RowQuery& query,
                           std::vector<ManifestCandidate> sources, MatchLimit shared_limit,
                           std::optional<OwnerRows>& rows) {
  auto dispatcher = std::make_unique<FragmentDispatcher>(cache, table, query, shared_limit);
  if (!dispatcher->add_sources(std::move(sources))) return {};
  if (dispatcher->prepare_requests())
    return FragmentDispatcher::fetch_rows(std::move(dispatcher), rows);
  dispatcher->collect_rows(rows);
  return {};
}

}  // namespace fenceline
