#include "cache/piece_files.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "cache/disk_tier.h"
#include "cache/read_ring.h"
#include "common/concurrency.h"
#include "support/temporary_directory.h"
#include "test_objects.h"

namespace fenceline {
namespace {

/// Makes a system call fail in the calling thread. Returns false if the kernel does not allow that.
bool refuse_system_call(std::uint32_t number, std::uint32_t error) {
  auto filter = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog program{filter.size(), filter.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

class PieceFilesTest : public testing::TestWithParam<PieceReadMode> {
 protected:
  PieceFilesTest() {
    EXPECT_TRUE(
        store_.write_piece(make_piece_id(object_.reference.get_extent(), PieceKind::kPacked),
                           object_.bytes.get_view()));
    piece_ = store_.list_pieces().at(0);
  }

  Task<Status> check_range(ByteRange range) {
    std::optional<SharedBytes> bytes = store_.read_piece(piece_, range, /*may_block=*/false);
    const SharedBytes expected = object_.bytes.slice(range.offset, range.length);
    EXPECT_TRUE(!bytes || bytes == expected);
    bytes = co_await disk_.read_piece(piece_, range);
    EXPECT_EQ(bytes, expected) << "offset=" << range.offset;
    co_return Status();
  }

  /// The ranges are unaligned, include the end of the file, and are more than a ring holds.
  void check_ranges() {
    const auto check = [this](std::size_t index) {
      return check_range({index * 331, std::min(6000UZ, object_.bytes.size() - index * 331)});
    };
    EXPECT_TRUE(run_to_completion(run_concurrently(300, 300, check)));
  }

  TemporaryDirectory directory_;
  StoredObject object_ = make_test_object(1, 100'001);
  DiskTier disk_{directory_.get_path(), 1 << 20, DiskAdmission::kFirstMiss, GetParam()};
  ResidentStore& store_ = disk_.get_resident_store();
  StoredPiece piece_;
};

TEST_P(PieceFilesTest, reads_any_range) { check_ranges(); }

TEST_P(PieceFilesTest, reads_through_the_ring_where_it_is_allowed) {
  const std::shared_ptr<const File> file = store_.open_piece(piece_);
  if (!file || !can_create_ring()) GTEST_SKIP() << "the kernel refuses openat2 or io_uring";
  EXPECT_EQ(run_to_completion(read_through_ring(file, {95'000, 5001})),
            object_.bytes.slice(95'000, 5001));
  EXPECT_FALSE(run_to_completion(read_through_ring(file, {95'000, 5002})));
}

TEST_P(PieceFilesTest, reads_where_io_uring_or_direct_access_is_refused) {
  for (const std::uint32_t number : {SYS_fcntl, SYS_io_uring_setup, SYS_io_uring_enter}) {
    const std::jthread thread([&] {
      if (!refuse_system_call(number, number == SYS_fcntl ? EINVAL : EPERM))
        GTEST_SKIP() << "the kernel refuses seccomp filters";
      check_ranges();
    });
  }
}

TEST_P(PieceFilesTest, uses_the_ring_again_after_failed_submissions) {
  const std::shared_ptr<const File> file = store_.open_piece(piece_);
  if (!file || !can_create_ring()) GTEST_SKIP() << "the kernel refuses openat2 or io_uring";
  asio::io_context context;
  const auto read_range = [&] {
    const auto read = [](Task<std::optional<SharedBytes>> task,
                         std::optional<SharedBytes>& bytes) -> Task<> {
      bytes = co_await std::move(task);
    };
    std::optional<SharedBytes> bytes;
    spawn_task(context.get_executor(), read(read_through_ring(file, {0, 100}), bytes));
    context.restart();
    context.run();
    return bytes;
  };
  // The second count is more than a ring holds.
  for (const int failure_count : {1, 300}) {
    std::jthread([&] {
      if (!refuse_system_call(SYS_io_uring_enter, EAGAIN))
        GTEST_SKIP() << "the kernel refuses seccomp filters";
      for (int count = 0; count < failure_count; ++count) EXPECT_FALSE(read_range());
    }).join();
    EXPECT_EQ(read_range(), object_.bytes.slice(0, 100));
  }
}

TEST(PieceReadMode, depends_on_the_memory_that_the_process_may_use) {
  const std::uint64_t capacity = 1 << 30;
  // Any file system but tmpfs will do.
  EXPECT_EQ(select_read_mode("/proc", capacity, capacity), PieceReadMode::kBuffered);
  EXPECT_EQ(select_read_mode("/proc", capacity, capacity / 8),
            can_create_ring() ? PieceReadMode::kDirect : PieceReadMode::kBuffered);
}

TEST_P(PieceFilesTest, reports_a_truncated_piece_as_lost_and_closes_its_file) {
  const std::weak_ptr<const File> file = store_.open_piece(piece_);
  std::filesystem::resize_file(
      *std::filesystem::directory_iterator(directory_.get_path() / "resident"), 5000);
  EXPECT_FALSE(run_to_completion(disk_.read_piece(piece_, {4000, 2000})));
  EXPECT_EQ(store_.take_lost_pieces(), std::vector{piece_.id});
  EXPECT_TRUE(file.expired());
}

TEST_P(PieceFilesTest, releases_the_reads_of_a_loop_that_is_destroyed) {
  const std::weak_ptr<const File> file = store_.open_piece(piece_);
  if (file.expired()) GTEST_SKIP() << "the kernel refuses openat2";
  const auto read_file = [](std::weak_ptr<const File> source) -> Task<> {
    const ByteRange range{0, 100'000};
    co_await read_through_ring(source.lock(), range);
  };
  {
    const EventLoop loop("test");
    for (int index = 0; index < 100; ++index) spawn_task(loop.get_executor(), read_file(file));
    EXPECT_TRUE(block_on(loop.get_executor(), make_ready_task(true)));
  }
  store_.erase_piece(piece_.id);
  EXPECT_TRUE(file.expired());
}

INSTANTIATE_TEST_SUITE_P(Modes, PieceFilesTest,
                         testing::Values(PieceReadMode::kMemory, PieceReadMode::kBuffered,
                                         PieceReadMode::kDirect));

}  // namespace
}  // namespace fenceline
