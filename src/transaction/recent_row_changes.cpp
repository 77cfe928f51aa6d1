#include "transaction/recent_row_changes.h"

#include <ranges>

#include "common/assertion.h"

namespace fenceline {
namespace {

constexpr std::size_t kMaxMemorySize = 2 << 20;

}  // namespace

void RecentRowChanges::add_version(const ObjectId& base, const ObjectId& version,
                                   PendingRows rows) {
  FENCELINE_ASSERT(!rows.is_empty());
  const std::scoped_lock lock(mutex_);
  memory_size_ += rows.get_memory_size();
  const bool is_new = changes_.try_emplace(version, Change{base, std::move(rows)}).second;
  FENCELINE_ASSERT(is_new);
  versions_.push_back(version);
  for (; memory_size_ > kMaxMemorySize; versions_.pop_front())
    memory_size_ -= changes_.extract(versions_.front()).mapped().rows.get_memory_size();
}

std::optional<PendingRowList> RecentRowChanges::find_rows(const ObjectId& ancestor,
                                                          ObjectId version) const {
  std::vector<PendingRows> steps;
  for (const std::scoped_lock lock(mutex_); version != ancestor;) {
    const auto change = changes_.find(version);
    if (change == changes_.end()) return std::nullopt;
    steps.push_back(change->second.rows);
    version = change->second.base;
  }
  PendingRows rows;
  for (const PendingRows& step : steps | std::views::reverse) rows.add_rows(step.list_rows());
  return rows.list_rows();
}

}  // namespace fenceline
