#include "common/resident_limit.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <limits>
#include <mutex>

namespace fenceline {
namespace {

/// A thread reads the resident size once for this many reserved bytes.
constexpr std::size_t kBytesPerCheck = 4 << 20;

std::atomic<std::size_t> max_resident_size = std::numeric_limits<std::size_t>::max();
std::atomic<std::size_t> initial_resident_size;
std::atomic<bool> is_purging_immediate;
std::atomic<bool> is_immediate_purging_kept;

std::size_t read_resident_size() {
  std::size_t virtual_page_count = 0;
  std::size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * static_cast<std::size_t>(getpagesize());
}

void update_purging(bool is_immediate) {
  is_immediate = is_immediate || is_immediate_purging_kept;
  if (is_purging_immediate == is_immediate || set_immediate_purging == nullptr) return;
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  is_purging_immediate = is_immediate;
  set_immediate_purging(is_immediate);
}

}  // namespace

void limit_resident_growth(std::size_t size) {
  initial_resident_size = read_resident_size();
  max_resident_size = initial_resident_size + size;
}

std::size_t read_resident_growth() {
  return std::max<std::size_t>(read_resident_size(), initial_resident_size) - initial_resident_size;
}

void keep_immediate_purging(bool is_kept) {
  if (is_immediate_purging_kept.exchange(is_kept) || is_kept) update_purging(is_kept);
}

void check_resident_size(std::size_t size) {
  thread_local std::size_t unchecked_size = 0;
  unchecked_size += size;
  if (unchecked_size < kBytesPerCheck) return;
  unchecked_size = 0;
  update_purging(read_resident_size() > max_resident_size);
}

void end_immediate_purging() { update_purging(false); }

}  // namespace fenceline
