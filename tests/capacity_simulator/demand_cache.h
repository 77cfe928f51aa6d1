#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>

namespace fenceline::capacity_simulator {

/// Models the policy of `DiskCache`, without its files and segments: once full, it admits an entry
/// at its second miss, and evicts the oldest entry whose use count has run out.
class DemandCache {
 public:
  double get_size() const { return size_; }

  void set_capacity(double capacity) {
    capacity_ = capacity;
    evict_entries();
  }

  /// Returns whether `key` is cached.
  bool read_entry(std::uint64_t key) {
    const auto entry = use_counts_.find(key);
    if (entry == use_counts_.end()) return false;
    if (entry->second < kMaxUseCount) ++entry->second;
    return true;
  }

  void offer_entry(std::uint64_t key, double size) {
    if (size_ + size > capacity_ && !missed_keys_.contains(key)) {
      if (missed_keys_.size() > queue_.size()) missed_keys_.clear();
      missed_keys_.insert(key);
      return;
    }
    use_counts_.emplace(key, 0);
    queue_.emplace_back(key, size);
    size_ += size;
    evict_entries();
  }

 private:
  static constexpr std::uint8_t kMaxUseCount = 3;

  void evict_entries() {
    for (; size_ > capacity_ && !queue_.empty(); queue_.pop_front()) {
      const auto [key, size] = queue_.front();
      const auto entry = use_counts_.find(key);
      if (entry->second-- > 0) {
        queue_.emplace_back(key, size);
      } else {
        use_counts_.erase(entry);
        size_ -= size;
      }
    }
  }

  double capacity_ = 0;
  double size_ = 0;
  absl::flat_hash_map<std::uint64_t, std::uint8_t> use_counts_;
  /// Keys and sizes, oldest first.
  std::deque<std::pair<std::uint64_t, double>> queue_;
  absl::flat_hash_set<std::uint64_t> missed_keys_;
};

}  // namespace fenceline::capacity_simulator
