#include "catalog/limit_estimate.h"

#include <absl/container/inlined_vector.h>

#include <numeric>

#include "block_storage/key_counts.h"
#include "block_storage/manifest_section.h"
#include "catalog/fragment.h"
#include "common/concurrency.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxConcurrentReads = 32;

Task<Status> add_key_counts(CacheReader cache, const ManifestEntry& manifest,
                            const KeyRange& bounds, const KeyRange& range, MatchLimit limit,
                            std::size_t& row_count) {
  CO_ASSIGN_OR_RETURN(const auto section, co_await load_manifest_section(cache, manifest, bounds));
  const auto may_match = [](const ManifestBlock&) { return true; };
  const auto add_count = [&](const std::shared_ptr<const Block>&, const RowGroup& group) {
    row_count += find_key_count(group.key_counts, range).value_or(0);
    return true;
  };
  co_return visit_row_groups(*cache, section, {&range, 1}, limit, may_match, add_count);
}

}  // namespace

Task<Result<std::size_t>> count_manifests_for_limit(CacheReader cache,
                                                    std::span<const ManifestEntry> manifests,
                                                    const KeyRange& bounds, const KeyRange& range,
                                                    std::size_t row_count) {
  if (manifests.size() < 2) co_return manifests.size();
  // The count of the last manifest cannot change the result.
  absl::InlinedVector<std::size_t, 8> counts(manifests.size() - 1);
  const auto count_rows = [&](std::size_t index) {
    if (std::reduce(counts.begin(), counts.begin() + index) >= row_count)
      return make_ready_task(Status());
    return add_key_counts(cache, manifests[index], bounds, range, {row_count}, counts[index]);
  };
  CO_RETURN_IF_ERROR(co_await run_concurrently(counts.size(), kMaxConcurrentReads, count_rows));
  for (std::size_t index = 0, sum = 0; index < counts.size(); ++index) {
    sum += counts[index];
    if (sum >= row_count) co_return index + 1;
  }
  co_return manifests.size();
}

}  // namespace fenceline
