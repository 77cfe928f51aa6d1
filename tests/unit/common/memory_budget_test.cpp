#include "common/memory_budget.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "common/resource_limits.h"

namespace fenceline {
namespace {

constexpr std::size_t kMiB = 1 << 20;

class MemoryBudget : public testing::Test {
 protected:
  MemoryBudget() { set_memory_budget(8 * kMiB); }
  ~MemoryBudget() override {
    EXPECT_EQ(get_reserved_memory(), 0);
    set_memory_budget(previous_budget_);
  }

 private:
  std::size_t previous_budget_ = get_memory_budget();
};

TEST_F(MemoryBudget, refuses_by_priority) {
  MemoryReservation optional("a cache", MemoryPriority::kOptional);
  ASSERT_TRUE(optional.resize(4 * kMiB));
  EXPECT_FALSE(optional.resize(5 * kMiB));

  MemoryReservation large("a sort");
  ASSERT_TRUE(large.resize(7 * kMiB / 2));
  const Status status = large.resize(7 * kMiB / 2 + MemoryReservation::kGranularity);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kOutOfMemory);
  EXPECT_TRUE(status.error().message.contains("a sort"));
  EXPECT_EQ(get_reserved_memory(), 15 * kMiB / 2);

  MemoryReservation small("a message");
  EXPECT_TRUE(small.resize(MemoryReservation::kMaxSmallSize));
}

TEST_F(MemoryBudget, grants_sizes_below_the_granularity_when_exhausted) {
  MemoryReservation all("everything", MemoryPriority::kSmall);
  ASSERT_TRUE(all.resize(8 * kMiB));
  MemoryReservation lookup("a lookup");
  EXPECT_TRUE(lookup.resize(MemoryReservation::kGranularity - 1));
  EXPECT_FALSE(lookup.resize(MemoryReservation::kGranularity));
}

TEST_F(MemoryBudget, releases_once_after_shrinking_and_moving) {
  MemoryReservation source("rows");
  ASSERT_TRUE(source.resize(2 * kMiB));
  source.shrink(kMiB + 1);
  const MemoryReservation target(std::move(source));
  EXPECT_EQ(get_reserved_memory(), kMiB);
}

TEST(ResourceLimits, are_the_lowest_limits_of_the_control_groups) {
  const auto root = std::filesystem::path(testing::TempDir()) / fmt::format("cgroup-{}", getpid());
  const auto write_file = [&](const char* path, std::string_view text) {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  };
  EXPECT_GT(read_memory_capacity(root), 100 * kMiB);

  write_file("proc/self/cgroup", "0::/system.slice/fenceline.service\n");
  write_file("sys/fs/cgroup/system.slice/fenceline.service/memory.max", "max\n");
  write_file("sys/fs/cgroup/system.slice/memory.max", "5000\n");
  EXPECT_EQ(read_memory_capacity(root), 5000);
  write_file("sys/fs/cgroup/system.slice/fenceline.service/memory.high", "max\n");
  write_file("sys/fs/cgroup/system.slice/memory.high", "6000\n");
  EXPECT_EQ(read_memory_capacity(root), 5000);
  write_file("sys/fs/cgroup/system.slice/memory.high", "4000\n");
  EXPECT_EQ(read_memory_capacity(root), 4000);

  write_file("proc/self/cgroup", "5:cpu:/\n4:memory:/docker/1234\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "7000\n");
  EXPECT_EQ(read_memory_capacity(root), 7000);

  const std::size_t core_count = read_core_count(root);
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/docker/1234\n0::/service\n");
  write_file("sys/fs/cgroup/service/cpu.max", "max 100000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(read_core_count(root), core_count);
  write_file("sys/fs/cgroup/service/cpu.max", "150000 100000\n");
  EXPECT_EQ(read_core_count(root), std::min(core_count, 2UZ));
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(read_core_count(root), 1);
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace fenceline
