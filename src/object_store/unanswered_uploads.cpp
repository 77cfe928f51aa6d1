#include "object_store/unanswered_uploads.h"

#include <algorithm>

namespace fenceline {
namespace {

using namespace std::chrono_literals;

/// Amazon S3 accepts a signed request for 15 minutes.
constexpr Duration kKeyLifetime = 24h;
constexpr Duration kMinDeletionInterval = 2s;
/// About 20 MB.
constexpr std::size_t kMaxKeyCount = 1 << 16;

}  // namespace

void UnansweredUploads::add_key(const std::string& key, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (deletion_times_.try_emplace(key).second) expiries_.emplace_back(now + kKeyLifetime, key);
  if (expiries_.size() <= kMaxKeyCount) return;
  deletion_times_.erase(expiries_.front().second);
  expiries_.pop_front();
}

void UnansweredUploads::record_deletion(std::span<const std::string> prefixes, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  for (const std::string& prefix : prefixes) {
    for (auto entry = deletion_times_.lower_bound(prefix);
         entry != deletion_times_.end() && entry->first.starts_with(prefix); ++entry) {
      if (entry->second) continue;
      entry->second = now;
      due_keys_.emplace(now + kMinDeletionInterval, entry->first);
    }
  }
}

std::vector<std::string> UnansweredUploads::take_due_keys(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> keys;
  while (!due_keys_.empty() && due_keys_.begin()->first <= now) {
    std::string key = std::move(due_keys_.extract(due_keys_.begin()).mapped());
    const auto entry = deletion_times_.find(key);
    if (entry != deletion_times_.end() && entry->second)
      due_keys_.emplace(now + std::max(kMinDeletionInterval, (now - *entry->second) / 2), key);
    keys.push_back(std::move(key));
  }
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front())
    deletion_times_.erase(expiries_.front().second);
  return keys;
}

}  // namespace fenceline
