#include "catalog/fragment.h"

#include <algorithm>

#include "block_storage/key_counts.h"
#include "block_storage/row_group_slice.h"
#include "cache/piece_reader.h"
#include "catalog/fragment_request.h"
#include "catalog/limit_estimate.h"
#include "catalog/lookup_admission.h"
#include "catalog/manifest_rows.h"
#include "catalog/scan_constraint.h"
#include "catalog/slice_totals.h"
#include "common/concurrency.h"
#include "common/record_codec.h"
#include "common/time_slice.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

/// Evaluates one request: at once as far as its inputs are at hand, and the rest as a task. Used
/// from one thread at a time.
class FragmentEvaluator {
 public:
  FragmentEvaluator(ObjectCache& cache, std::string body) : cache_(cache), body_(std::move(body)) {}
  FragmentEvaluator(FragmentEvaluator&&) = delete;

  /// Appends the results that need no wait to the reply, and lists the other inputs.
  Status start_evaluation(ReadContext context) {
    ASSIGN_OR_RETURN(request_, decode_fragment_request(body_));
    ASSIGN_OR_RETURN(rows_, decode_fragment(request_.fragment));
    rows_.placement = std::move(request_.placement);
    rows_.context = std::move(context);
    reader_.emplace(cache_, rows_, request_.inputs.size());
    const bool needs_admission = admission_.is_required(request_.inputs.size());
    std::string rows;
    for (const ManifestEntry& manifest : request_.inputs) {
      if (has_shared_limit() && row_count_ >= request_.shared_limit) break;
      // After a miss, only the key counts tell which inputs the shared limit needs.
      if (needs_admission || (has_shared_limit() && !misses_.empty()) || is_time_slice_over()) {
        misses_.push_back({&manifest, reply_.size()});
        continue;
      }
      const std::size_t offset = reply_.size();
      if (!append_cached_result(manifest, reply_)) {
        PieceReader pieces(cache_.get_local_reader());
        rows.clear();
        if (!reader_->find_rows(pieces, manifest, rows)) {
          misses_.push_back({&manifest, offset, std::make_unique<PieceReader>(std::move(pieces))});
          continue;
        }
        RETURN_IF_ERROR(append_result(manifest, rows, reply_));
      }
      if (has_shared_limit()) row_count_ += count_rows(std::string_view(reply_).substr(offset));
    }
    return {};
  }

  bool has_misses() const { return !misses_.empty(); }

  static Task<Result<SharedBytes>> finish_evaluation(std::unique_ptr<FragmentEvaluator> self) {
    const std::size_t input_count = self->request_.inputs.size();
    if (self->admission_.is_required(input_count)) {
      const TimePoint start_time = Clock::now();
      CO_RETURN_IF_ERROR(co_await self->admission_.wait_for_admission(
          LookupAdmission::Role::kFragment, input_count, nullptr));
      self->rows_.context.record_wait(WaitReason::kQueue, start_time);
    }
    if (self->has_shared_limit()) CO_RETURN_IF_ERROR(co_await self->omit_unneeded_misses());
    const auto evaluate = [&](std::size_t index) {
      return self->evaluate_miss(self->misses_[index]);
    };
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(self->misses_.size(), kMaxConcurrentReads, evaluate));
    co_return self->build_reply();
  }

  SharedBytes build_reply() const {
    if (reader_->is_declined()) return {};
    std::size_t size = reply_.size();
    for (const Miss& miss : misses_) size += miss.result.size();
    // The asking server caches the reply, so it has no spare capacity.
    std::string reply;
    reply.reserve(size);
    std::size_t offset = 0;
    for (const Miss& miss : misses_) {
      reply.append(reply_, offset, miss.offset - offset).append(miss.result);
      offset = miss.offset;
    }
    reply.append(reply_, offset);
    return SharedBytes(std::move(reply));
  }

 private:
  /// An input whose result was not at hand.
  struct Miss {
    const ManifestEntry* manifest = nullptr;
    /// Where `result` belongs in `reply_`.
    std::size_t offset = 0;
    /// Null unless `find_rows` has failed with it.
    std::unique_ptr<PieceReader> pieces;
    std::string result;
  };

  bool has_shared_limit() const {
    return request_.shared_limit > 0 && rows_.query.key_ranges.size() == 1;
  }

  /// The owner caches each result by itself, so a change of one partition leaves the others valid.
  bool append_cached_result(const ManifestEntry& manifest, std::string& output) const {
    const auto cached = cache_.get_memory().find_derived<FragmentReply>(
        manifest.object.get_extent(), request_.fragment);
    if (cached) output += cached->bytes.get_view();
    return cached != nullptr;
  }

  /// Appends the sized result for `rows`, which `reader_` has read, and offers it to the cache.
  Status append_result(const ManifestEntry& manifest, std::string& rows, std::string& output) {
    if (!rows_.query.total_roles.empty()) {
      if (!merger_) merger_.emplace(rows_.types, rows_.query.total_roles);
      ASSIGN_OR_RETURN(rows, merger_->compute_totals(rows));
    }
    const std::size_t offset = output.size();
    append_sized_bytes(output, rows);
    MemoryTier& memory = cache_.get_memory();
    if (const Extent extent = manifest.object.get_extent();
        memory.admit_result(extent, request_.fragment)) {
      memory.insert_derived(extent, request_.fragment,
                            FragmentReply{SharedBytes(output.substr(offset))});
    }
    return {};
  }

  std::size_t count_rows(std::string_view sized_result) const {
    std::size_t row_count = 0;
    for (RecordReader fields(RecordReader(sized_result).read_sized_bytes()); !fields.is_at_end();) {
      row_count += get_slice_row_count(fields.read_sized_bytes());
      fields.read_sized_bytes();
      if (!rows_.query.total_roles.empty()) fields.read_sized_bytes();
    }
    return row_count;
  }

  /// With a shared limit, the misses are all inputs from the first miss on.
  Task<Status> omit_unneeded_misses() {
    const CacheReader cache(cache_, rows_.context);
    const std::span manifests(misses_.front().manifest, misses_.size());
    CO_ASSIGN_OR_RETURN(const std::size_t count,
                        co_await count_manifests_for_limit(cache, manifests, rows_.bounds,
                                                           rows_.query.key_ranges.front(),
                                                           request_.shared_limit - row_count_));
    while (misses_.size() > count) misses_.pop_back();
    co_return Status();
  }

  Task<Status> evaluate_miss(Miss& miss) {
    if (rows_.context.is_abandoned())
      co_return make_error(ErrorCode::kQueryCanceled, "the fragment request is abandoned");
    const ManifestEntry& manifest = *miss.manifest;
    std::string rows;
    bool has_rows = false;
    if (!miss.pieces) {
      if (append_cached_result(manifest, miss.result)) co_return Status();
      miss.pieces = std::make_unique<PieceReader>(cache_.get_local_reader());
      has_rows = reader_->find_rows(*miss.pieces, manifest, rows);
    }
    if (!has_rows) CO_RETURN_IF_ERROR(co_await reader_->read_rows(*miss.pieces, manifest, rows));
    miss.pieces.reset();
    if (reader_->is_declined()) co_return Status();
    co_return append_result(manifest, rows, miss.result);
  }

  ObjectCache& cache_;
  /// `request_` and `rows_` refer to it.
  const std::string body_;
  FragmentRequest request_;
  RowRequest rows_;
  std::optional<ManifestRowReader> reader_;
  std::optional<TotalsMerger> merger_;
  LookupAdmission admission_;
  /// The results that were at hand, and with a shared limit the number of their rows.
  std::string reply_;
  std::size_t row_count_ = 0;
  std::vector<Miss> misses_;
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

PeerAnswer answer_fragment_request(ObjectCache& cache, std::string body, ReadContext context) {
  auto evaluator = std::make_unique<FragmentEvaluator>(cache, std::move(body));
  RETURN_IF_ERROR(evaluator->start_evaluation(std::move(context)));
  if (evaluator->has_misses()) return FragmentEvaluator::finish_evaluation(std::move(evaluator));
  return evaluator->build_reply();
}

}  // namespace fenceline
