#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <deque>
#include <random>

#include "transaction/lock_set.h"

namespace fenceline {
namespace {

using enum LockMode;

constexpr std::size_t kTransactionCount = 5;

LockModeSet get_held_modes(const LockSet& locks, const LockTarget& target) {
  LockModeSet modes = 0;
  for (std::uint8_t mode = 0; LockMode{mode} <= kAccessExclusive; ++mode) {
    if (locks.holds_lock(target, LockMode{mode})) modes |= make_mode_set(LockMode{mode});
  }
  return modes;
}

/// Its requests run on the test's thread.
class LockTableTest : public testing::Test {
 protected:
  LockTableTest() {
    for (std::uint64_t sequence = 0; sequence < kTransactionCount; ++sequence) {
      const LockOwner owner{{Epoch{1}, sequence}, static_cast<std::int32_t>(100 + sequence)};
      locks_.emplace_back(table_, validator_, owner, Lsn(), limits_);
    }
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
        return get_held_modes(locks_[index], target) != 0;
      };
      if (is_waiting_[index]) continue;
      if (random() % 5 == 0 || (is_ordered && std::ranges::any_of(targets, is_held))) {
        release_locks(index);
      } else {
        request_lock(index, targets[0], static_cast<LockMode>(random() % kLockModeNames.size()));
      }
    }
    end_transactions();
  }

  static inline const std::array<LockTarget, 3> kTargets{{{LockKind::kSchema, {"", "first"}},
                                                          {LockKind::kSchema, {"", "second"}},
                                                          {LockKind::kUser, {"", "first"}}}};

  LockTable table_;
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
    for (const LockSet& other : locks_)
      EXPECT_TRUE(&other == &locks_[index] || !conflicts_with(mode, get_held_modes(other, target)));
  }

  void run_ready_tasks() {
    context_.restart();
    context_.poll();
  }

  asio::io_context context_;
  const Interruption interruption_;
  const WaitLimits limits_{interruption_};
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

TEST_F(LockTableTest, reorders_a_queue_that_would_cause_a_deadlock) {
  request_lock(0, kTargets[0], kRowExclusive);
  request_lock(1, kTargets[1], kExclusive);
  request_lock(2, kTargets[0], kAccessExclusive);
  request_lock(1, kTargets[0], kRowExclusive);
  EXPECT_TRUE(is_waiting_[1]);
  request_lock(0, kTargets[1], kExclusive);
  EXPECT_FALSE(is_waiting_[1]);
  EXPECT_EQ(deadlock_count_, 0);
  end_transactions();
}

TEST_F(LockTableTest, reports_holders_and_waiters) {
  request_lock(0, kTargets[0], kShared);
  request_lock(1, kTargets[0], kExclusive);
  const std::vector<LockRequest> requests = table_.list_requests();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_FALSE(requests[0].wait_start_time);
  EXPECT_TRUE(requests[1].wait_start_time);
  EXPECT_EQ(table_.list_blockers(101), std::vector{requests[0].owner});
  EXPECT_EQ(table_.try_acquire_lock({{}, 102}, kTargets[0], kExclusive).error().detail,
            "Blocked by process 100, process 101.");
  end_transactions();
}

TEST_F(LockTableTest, owners_of_one_session_do_not_conflict) {
  request_lock(0, kTargets[0], kExclusive);
  const LockOwner session{{}, 100};
  EXPECT_TRUE(table_.try_acquire_lock(session, kTargets[0], kExclusive));
  request_lock(1, kTargets[0], kShared);
  release_locks(0);
  EXPECT_TRUE(is_waiting_[1]);
  table_.release_lock(session, kTargets[0], make_mode_set(kExclusive));
  end_transactions();
}

TEST(LockModeTest, conflicts_are_symmetric) {
  for (std::uint8_t left = 0; LockMode{left} <= kAccessExclusive; ++left) {
    for (std::uint8_t right = 0; right < left; ++right) {
      EXPECT_EQ(conflicts_with(LockMode{left}, make_mode_set(LockMode{right})),
                conflicts_with(LockMode{right}, make_mode_set(LockMode{left})));
    }
  }
}

}  // namespace
}  // namespace fenceline
