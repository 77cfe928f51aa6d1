#include "sql/activity/statement_statistics.h"

#include <ranges>
#include <vector>

namespace fenceline {
namespace {

/// These two follow PostgreSQL.
constexpr std::size_t kEntryCountAfterEviction = StatementStatistics::kMaxEntryCount / 20 * 19;
constexpr double kUsageDecay = 0.99;
constexpr std::size_t kMaxBufferSize = 512 << 10;

}  // namespace

void StatementStatistics::merge_entries(StatementMap entries) {
  const std::scoped_lock lock(mutex_);
  for (auto& [key, added] : entries) {
    const auto entry = contents_.entries.find(key);
    added.usage = static_cast<double>(added.counts.call_count);
    if (entry != contents_.entries.end()) {
      entry->second.counts.add_counts(added.counts);
      entry->second.usage += added.usage;
      entry->second.creation_time = std::min(entry->second.creation_time, added.creation_time);
    } else if (added.counts.call_count > 0) {
      contents_.entries.emplace(key, std::move(added));
    }
  }
  if (contents_.entries.size() > kMaxEntryCount) evict_entries();
}

void StatementStatistics::evict_entries() {
  std::vector<std::pair<double, StatementKey>> usages;
  usages.reserve(contents_.entries.size());
  for (auto& [key, entry] : contents_.entries) usages.emplace_back(entry.usage *= kUsageDecay, key);
  std::ranges::nth_element(usages, usages.begin() + kEntryCountAfterEviction, std::greater());
  for (const auto& [usage, key] : usages | std::views::drop(kEntryCountAfterEviction))
    contents_.entries.erase(key);
  ++contents_.eviction_count;
}

void StatementStatistics::remove_entries(std::optional<UserId> user,
                                         std::optional<std::int64_t> query_id) {
  const std::scoped_lock lock(mutex_);
  if (!user && !query_id) contents_ = {};
  absl::erase_if(contents_.entries, [&](const auto& entry) {
    return (!user || user == entry.first.first) && (!query_id || query_id == entry.first.second);
  });
}

StatementStatistics::Contents StatementStatistics::copy_contents() const {
  const std::scoped_lock lock(mutex_);
  return contents_;
}

void StatementBuffer::add_counts(UserId user, const StatementLabel& label,
                                 const StatementCounts& counts) {
  const StatementKey key{user, label.query_id};
  if (const auto entry = entries_.find(key); entry != entries_.end())
    return entry->second.counts.add_counts(counts);
  std::string text = normalize_statement(label.text);
  memory_size_ += 2 * sizeof(StatementMap::value_type) + text.capacity();
  entries_.emplace(key, StatementEntry{counts, std::move(text), absl::Now()});
  if (memory_size_ > kMaxBufferSize) flush_entries();
}

void StatementBuffer::flush_entries() {
  memory_size_ = 0;
  statistics_.merge_entries(std::exchange(entries_, {}));
}

}  // namespace fenceline
