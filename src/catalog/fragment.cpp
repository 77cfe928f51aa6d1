#include "catalog/fragment.h"

#include <algorithm>

#include "block_storage/key_counts.h"
#include "catalog/fragment_request.h"
#include "catalog/limit_estimate.h"
#include "catalog/lookup_admission.h"
#include "catalog/manifest_rows.h"
#include "catalog/scan_constraint.h"
#include "catalog/slice_totals.h"
#include "common/concurrency.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;
/// Of the size that precedes a field of a record.
constexpr std::size_t kMaxSizeLength = 4;

/// Evaluates one request. Used from one thread at a time.
class FragmentEvaluator {
 public:
  explicit FragmentEvaluator(ObjectCache& cache) : cache_(cache) {}

  /// `body` must outlive the evaluator.
  Status parse_request(std::string_view body, RequestOptions options) {
    ASSIGN_OR_RETURN(request_, decode_fragment_request(body));
    ASSIGN_OR_RETURN(rows_, decode_fragment(request_.fragment));
    rows_.placement = std::move(request_.placement);
    rows_.options = options;
    return {};
  }

  Task<Result<SharedBytes>> evaluate_inputs() {
    std::size_t input_count = request_.inputs.size();
    reader_.emplace(cache_, rows_, input_count);
    LookupAdmission admission;
    if (admission.is_required(input_count)) {
      CO_RETURN_IF_ERROR(co_await admission.wait_for_admission(LookupAdmission::Role::kFragment,
                                                               input_count, nullptr));
    }
    if (request_.shared_limit > 0 && query_.key_ranges.size() == 1) {
      CO_ASSIGN_OR_RETURN(input_count, co_await count_manifests_for_limit(
                                           cache_, request_.inputs, rows_.bounds,
                                           query_.key_ranges.front(), request_.shared_limit));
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
    const ManifestEntry& entry = request_.inputs[index];
    const ObjectReference& object = entry.object;
    MemoryTier& memory = cache_.get_memory();
    results_[index] = memory.find_derived<FragmentResult>(object.get_extent(), request_.fragment);
    if (results_[index]) co_return Status();
    FragmentResult result;
    CO_RETURN_IF_ERROR(co_await reader_->read_rows(entry, query_.limit, result.bytes));
    if (reader_->is_declined()) co_return Status();
    if (!query_.total_roles.empty()) {
      CO_ASSIGN_OR_RETURN(result.bytes,
                          compute_totals(result.bytes, rows_.types, query_.total_roles));
    }
    results_[index] =
        memory.insert_derived(object.get_extent(), request_.fragment, std::move(result));
    co_return Status();
  }

  ObjectCache& cache_;
  FragmentRequest request_;
  /// One for each input.
  absl::InlinedVector<std::shared_ptr<const FragmentResult>, 1> results_;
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

Task<Result<SharedBytes>> answer_fragment_request(ObjectCache& cache, std::string body,
                                                  RequestOptions options) {
  FragmentEvaluator evaluator(cache);
  CO_RETURN_IF_ERROR(evaluator.parse_request(body, options));
  co_return co_await evaluator.evaluate_inputs();
}

}  // namespace fenceline
