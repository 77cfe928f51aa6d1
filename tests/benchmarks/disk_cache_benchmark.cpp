// Measures the misses of each cache policy on the billing workload, the cost of a disk hit, and the
// start-up of a 2 TB cache.

#include <absl/random/random.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <fstream>

#include "cache/disk_cache.h"
#include "cache/memory_cache.h"
#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/clock.h"
#include "common/resource_limits.h"
#include "support/temporary_directory.h"

namespace fenceline {
namespace {

constexpr std::uint32_t kReplicaCount = 40;
constexpr std::size_t kQueryCount = 30'000'000;

double measure_seconds(TimePoint start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

std::string_view get_zeros(std::size_t size) {
  static const std::string zeros(1 << 16, '\0');
  return std::string_view(zeros).substr(0, size);
}

/// Returns the row groups that `kQueryCount` queries of the `pinebrook` profile read from one
/// owner. An invoice lookup counts as an account lookup, without its index page.
std::vector<Extent> generate_reads() {
  constexpr std::uint32_t kTableCount = 9000;
  constexpr std::uint32_t kMonthCount = 120;
  constexpr std::uint32_t kMaxAccountCount = 23'700;
  constexpr std::uint32_t kAccountsPerRowGroup = 50;
  std::mt19937_64 random;
  // The density is proportional to 1/x, as for a Zipf exponent of about 1.
  const auto draw_rank = [&](std::uint32_t count) {
    const double rank = 0.5 * std::pow(2 * count + 1, absl::Uniform(random, 0.0, 1.0));
    return std::min(static_cast<std::uint32_t>(rank - 0.5), count - 1);
  };
  std::vector<Extent> reads;
  for (std::size_t query = 0; query < kQueryCount; ++query) {
    const double kind = absl::Uniform(random, 0.0, 1.0);
    const bool is_uniform = kind < 0.05;
    const std::uint32_t table = draw_rank(kTableCount);
    const std::uint32_t account_count = kMaxAccountCount / (table + 1);
    const std::uint64_t account =
        (is_uniform ? random() : 2'654'435'761ULL * draw_rank(account_count)) % account_count;
    const std::uint64_t group = account / kAccountsPerRowGroup;
    const std::uint64_t size =
        600 * (1 + std::min<std::uint64_t>(kAccountsPerRowGroup,
                                           account_count - group * kAccountsPerRowGroup));
    const auto add_read = [&](std::uint32_t month) {
      const ObjectId object{{Epoch{1}, table}, month, ObjectKind::kBlock};
      // The checksum stands for the rendezvous hash.
      const Checksum hash = compute_checksum(fmt::format("{} {} {}", table, month, group));
      if ((hash.value >> 32) % kReplicaCount == 0) reads.push_back({object, group, size, hash});
    };
    if (is_uniform) {
      add_read(absl::Uniform(random, 0U, kMonthCount));
    } else if (kind < 0.2) {
      for (std::uint32_t month = 0; month < 12; ++month) add_read(month);
    } else {
      add_read(absl::Zipf(random, kMonthCount - 1, 2.0));
    }
  }
  return reads;
}

/// Counts the last third of `reads`. Without `uses_probation`, the memory tier is a CLOCK cache.
void measure_policy(const std::vector<Extent>& reads, std::uint64_t disk_size, bool uses_probation,
                    DiskAdmission admission) {
  const TemporaryDirectory directory;
  MemoryCache memory(8 << 20);
  DiskCache disk(directory.get_path(), disk_size, admission);
  double memory_miss_count = 0;
  double disk_miss_count = 0;
  for (std::size_t index = 0; index < reads.size(); ++index) {
    if (index == reads.size() / 3 * 2) memory_miss_count = disk_miss_count = 0;
    Extent extent = reads[index];
    if (memory.find({extent})) continue;
    ++memory_miss_count;
    memory.insert({extent}, std::make_shared<char>(), extent.size, !uses_probation);
    extent.checksum = compute_checksum(get_zeros(extent.size));
    if (disk.read(extent)) continue;
    ++disk_miss_count;
    disk.write(extent, get_zeros(extent.size));
  }
  const double scale = kReplicaCount * 3.0 / kQueryCount;
  fmt::println(
      "disk={}MiB memory={} admission={}: memory misses {:.3f}, store reads {:.4f} per query",
      disk_size >> 20, uses_probation ? "s3-fifo" : "clock",
      admission == DiskAdmission::kFirstMiss ? "first-miss" : "second-miss",
      memory_miss_count * scale, disk_miss_count * scale);
}

void measure_hits() {
  constexpr std::size_t kSize = 30'000;
  constexpr std::uint64_t kEntryCount = 3000;
  constexpr std::uint64_t kReadCount = 300'000;
  const TemporaryDirectory directory;
  DiskCache disk(directory.get_path(), 128 << 20);
  Extent extent{.size = kSize, .checksum = compute_checksum(get_zeros(kSize))};
  for (; extent.offset < kEntryCount; ++extent.offset) disk.write(extent, get_zeros(kSize));
  const TimePoint start_time = Clock::now();
  for (std::uint64_t index = 0; index < kReadCount; ++index) {
    extent.offset = index * 7919 % kEntryCount;
    if (!disk.read(extent, false)) throw std::runtime_error("an entry is not in the page cache");
  }
  fmt::println("hit of size={}: {:.1f} us", kSize, measure_seconds(start_time) * 1e6 / kReadCount);
}

/// The data files are sparse, so this needs 800 MB of disk space.
void measure_start_up() {
  constexpr std::uint32_t kSegmentCount = 1860;
  constexpr std::uint32_t kEntriesPerSegment = 35'000;
  constexpr std::uint32_t kEntrySize = 30'000;
  const TemporaryDirectory directory;
  std::mt19937_64 random;
  for (std::uint32_t number = 0; number < kSegmentCount; ++number) {
    std::string records;
    for (std::uint32_t index = 0; index < kEntriesPerSegment; ++index) {
      append_big_endian(records, std::uint64_t{random()});
      append_big_endian(records, kEntrySize);
    }
    std::ofstream(directory.get_path() / fmt::format("{}.keys", number)) << records;
    const std::filesystem::path path = directory.get_path() / fmt::format("{}.segment", number);
    std::ofstream(path).close();
    std::filesystem::resize_file(path, std::uint64_t{kEntriesPerSegment} * (kEntrySize + 16));
  }
  const TimePoint start_time = Clock::now();
  const DiskCache disk(directory.get_path(), 2'000'000'000'000);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::println("start-up with entry_count={}: {:.1f} s, peak memory {} MiB",
               kSegmentCount * kEntriesPerSegment, measure_seconds(start_time),
               usage.ru_maxrss >> 10);
}

}  // namespace
}  // namespace fenceline

int main() try {
  using namespace fenceline;
  raise_file_descriptor_limit();
  measure_start_up();
  measure_hits();
  const std::vector<Extent> reads = generate_reads();
  for (const std::uint64_t disk_size : {128 << 20, 64 << 20}) {
    measure_policy(reads, disk_size, false, DiskAdmission::kSecondMiss);
    measure_policy(reads, disk_size, true, DiskAdmission::kSecondMiss);
    measure_policy(reads, disk_size, true, DiskAdmission::kFirstMiss);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
