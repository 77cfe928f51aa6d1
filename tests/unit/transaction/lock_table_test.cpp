#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <deque>
#include <random>

#include "transaction/lock_set.h"

namespace fenceline {
namespace {

using enum LockMode;

constexpr std::size_t kTransactionCount = 5;

/// Its requests run on the test's thread.
class LockTableTest : public testing::Test {
 protected:
  LockTableTest() {
    for (std::uint64_t sequence = 0; sequence < kTransactionCount; ++sequence)
      locks_.emplace_back(table_, validator_, TransactionId{Epoch{1}, sequence}, Lsn(), limits_);
  }

  /// Ends each transaction that does not wait. Those that remain are in an undetected deadlock.
  void end_transactions() {
    for (std::size_t step = 0; step < kTransactionCount * kTransactionCount; ++step) {
      if (!is_waiting_[step % kTransactionCount]) release_locks(step % kTransactionCount);
    }
    ASSERT_EQ(std::ranges::count(is_waiting_, true), 0);
  }

  void request_lock(std::size_t index, const LockTarget& target, LockMode mode) {
    spawn_task(context_.get_executor(), acquire_lock(index, target, mode));
    run_ready_tasks();
  }

  void release_locks(std::size_t index) {
    locks_[index].release_all_locks();
    run_ready_tasks();
  }

  /// Makes random requests. With `is_ordered`, each transaction locks in the order of `kTargets`.
  void run_requests(std::uint64_t seed, bool is_ordered) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    for (int step = 0; step < 100; ++step) {
      const std::size_t index = random() % kTransactionCount;
      const auto targets = std::span(kTargets).subspan(random() % kTargets.size());
      const auto is_held = [&](const auto& target) {
        return locks_[index].holds_lock(target, kShared);
      };
      if (is_waiting_[index]) continue;
      if (random() % 5 == 0 || (is_ordered && std::ranges::any_of(targets, is_held))) {
        release_locks(index);
      } else {
        request_lock(index, targets[0], random() % 2 == 0 ? kShared : kExclusive);
      }
    }
    end_transactions();
  }

  static inline const std::array<LockTarget, 3> kTargets{{{LockKind::kSchema, {"", "first"}},
                                                          {LockKind::kSchema, {"", "second"}},
                                                          {LockKind::kUser, {"", "first"}}}};

  std::array<bool, kTransactionCount> is_waiting_{};
  std::size_t deadlock_count_ = 0;

 private:
  Task<> acquire_lock(std::size_t index, LockTarget target, LockMode mode) {
    is_waiting_[index] = true;
    const Status status = co_await locks_[index].acquire_lock(target, mode);
    is_waiting_[index] = false;
    if (!status) {
      EXPECT_EQ(status.error().code, ErrorCode::kDeadlockDetected);
      ++deadlock_count_;
      co_return;
    }
    const LockMode conflicting_mode = mode == kShared ? kExclusive : kShared;
    for (const LockSet& other : locks_)
      EXPECT_TRUE(&other == &locks_[index] || !other.holds_lock(target, conflicting_mode));
  }

  void run_ready_tasks() {
    context_.restart();
    context_.poll();
  }

  asio::io_context context_;
  const Interruption interruption_;
  const WaitLimits limits_{interruption_};
  LockTable table_;
  LockValidator validator_;
  std::deque<LockSet> locks_;
};

TEST_F(LockTableTest, detects_every_deadlock) {
  for (std::uint64_t seed = 1; seed <= 500; ++seed)
    ASSERT_NO_FATAL_FAILURE(run_requests(seed, false));
  EXPECT_GT(deadlock_count_, 0);
}

TEST_F(LockTableTest, reports_no_deadlock_for_ordered_requests) {
  for (std::uint64_t seed = 1; seed <= 500; ++seed)
    ASSERT_NO_FATAL_FAILURE(run_requests(seed, true));
  EXPECT_EQ(deadlock_count_, 0);
}

TEST_F(LockTableTest, distinguishes_kinds_with_one_name) {
  request_lock(0, kTargets[0], kExclusive);
  request_lock(1, kTargets[2], kExclusive);
  EXPECT_FALSE(is_waiting_[1]);
  end_transactions();
}

TEST_F(LockTableTest, grants_an_upgrade_first_and_other_requests_in_order) {
  request_lock(0, kTargets[0], kShared);
  request_lock(1, kTargets[0], kShared);
  request_lock(2, kTargets[0], kExclusive);
  request_lock(3, kTargets[0], kShared);
  request_lock(1, kTargets[0], kExclusive);
  for (std::size_t index = 1; index <= 3; ++index) {
    EXPECT_TRUE(is_waiting_[index]);
    release_locks(index - 1);
    EXPECT_FALSE(is_waiting_[index]);
  }
}

}  // namespace
}  // namespace fenceline
