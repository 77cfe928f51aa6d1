#include "catalog/fragment.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "block_storage/key_counts.h"
#include "catalog/fragment_request.h"
#include "catalog/limit_estimate.h"
#include "catalog/lookup_admission.h"
#include "catalog/manifest_rows.h"
#include "catalog/scan_constraint.h"
#include "catalog/slice_totals.h"
#include "common/concurrency.h"
#include "common/eager_task.h"
#include "common/record_codec.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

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

  /// Awaits the admission, and omits the inputs that a shared limit does not need.
  EagerTask select_inputs() {
    reader_.emplace(cache_, rows_, request_.inputs.size());
    const bool may_wait = admission_.is_required(request_.inputs.size()) || has_shared_limit();
    return may_wait ? wait_for_inputs() : EagerTask();
  }

  /// Returns the indexes of the inputs whose results are not in memory. The owner caches each by
  /// itself, so a change of one partition leaves the results of the others valid.
  absl::InlinedVector<std::size_t, 12> find_cached_results() {
    absl::InlinedVector<std::size_t, 12> missing_indexes;
    results_.resize(request_.inputs.size());
    for (std::size_t index = 0; index < results_.size(); ++index) {
      const auto cached = cache_.get_memory().find_derived<FragmentReply>(
          request_.inputs[index].object.get_extent(), request_.fragment);
      cached ? void(results_[index] = cached->bytes) : missing_indexes.push_back(index);
    }
    return missing_indexes;
  }

  Task<Status> evaluate_input(std::size_t index) {
    const ManifestEntry& entry = request_.inputs[index];
    std::string result;
    CO_RETURN_IF_ERROR(co_await reader_->read_rows(entry, query_.limit, result));
    if (reader_->is_declined()) co_return Status();
    if (!query_.total_roles.empty()) {
      if (!merger_) merger_.emplace(rows_.types, query_.total_roles);
      CO_ASSIGN_OR_RETURN(result, merger_->compute_totals(result));
    }
    std::string size;
    append_varint(size, result.size());
    results_[index] = SharedBytes(absl::StrCat(size, result));
    MemoryTier& memory = cache_.get_memory();
    if (memory.admit_result(entry.object.get_extent(), request_.fragment))
      memory.insert_derived(entry.object.get_extent(), request_.fragment,
                            FragmentReply{results_[index]});
    co_return Status();
  }

  SharedBytes take_reply() {
    if (reader_->is_declined()) return {};
    if (results_.size() == 1) return std::move(results_.front());
    std::size_t size = 0;
    for (const SharedBytes& result : results_) size += result.size();
    std::string reply;
    reply.reserve(size);
    for (const SharedBytes& result : results_) reply += result.get_view();
    return SharedBytes(std::move(reply));
  }

 private:
  bool has_shared_limit() const {
    return request_.shared_limit > 0 && query_.key_ranges.size() == 1;
  }

  Task<Status> wait_for_inputs() {
    auto& inputs = request_.inputs;
    if (admission_.is_required(inputs.size())) {
      CO_RETURN_IF_ERROR(co_await admission_.wait_for_admission(LookupAdmission::Role::kFragment,
                                                                inputs.size(), nullptr));
    }
    if (!has_shared_limit()) co_return Status();
    CO_ASSIGN_OR_RETURN(
        const std::size_t count,
        co_await count_manifests_for_limit(cache_, inputs, rows_.bounds, query_.key_ranges.front(),
                                           request_.shared_limit));
    inputs.resize(count);
    co_return Status();
  }

  ObjectCache& cache_;
  FragmentRequest request_;
  /// One for each input.
  absl::InlinedVector<SharedBytes, 1> results_;
  RowRequest rows_;
  RowQuery& query_ = rows_.query;
  std::optional<ManifestRowReader> reader_;
  std::optional<TotalsMerger> merger_;
  LookupAdmission admission_;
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
  CO_COMPLETE(evaluator.select_inputs());
  const auto indexes = evaluator.find_cached_results();
  const auto evaluate = [&](std::size_t ordinal) {
    return evaluator.evaluate_input(indexes[ordinal]);
  };
  if (indexes.size() == 1) CO_RETURN_IF_ERROR(co_await evaluate(0));
  if (indexes.size() > 1)
    CO_RETURN_IF_ERROR(co_await run_concurrently(indexes.size(), kMaxConcurrentReads, evaluate));
  co_return evaluator.take_reply();
}

}  // namespace fenceline
