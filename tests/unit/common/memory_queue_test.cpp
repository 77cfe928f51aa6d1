#include "common/memory_queue.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <list>
#include <optional>

#include "common/statement_memory.h"

namespace fenceline {
namespace {

constexpr std::size_t kMiB = 1 << 20;

class MemoryQueueTest : public testing::Test {
 protected:
  struct Statement {
    explicit Statement(UserMemory& user) : memory(user) {}

    StatementMemory memory;
    Interruption interruption;
    std::optional<Status> status;
  };

  /// One user may hold 48 MiB, and all users 60 MiB.
  MemoryQueueTest() { set_memory_budget(64 * kMiB); }
  ~MemoryQueueTest() override {
    for (Statement& statement : statements_) statement.interruption.is_canceled = true;
    context_.restart();
    context_.run();
    statements_.clear();
    EXPECT_EQ(get_reserved_memory(), 0);
    set_memory_budget(previous_budget_);
  }

  static Task<> wait_for_grant(Statement& statement, std::size_t size) {
    statement.status = co_await statement.memory.wait_for_grant(size, statement.interruption);
  }

  Statement& request_grant(UserMemory& user, std::size_t size) {
    Statement& statement = statements_.emplace_back(user);
    spawn_task(context_.get_executor(), wait_for_grant(statement, size));
    run_ready_tasks();
    return statement;
  }

  void end_statement(const Statement& ended) {
    statements_.remove_if([&](const Statement& statement) { return &statement == &ended; });
    run_ready_tasks();
  }

  UserMemory first_user_;
  UserMemory second_user_;

 private:
  void run_ready_tasks() {
    context_.restart();
    context_.poll();
  }

  std::size_t previous_budget_ = get_memory_budget();
  asio::io_context context_;
  std::list<Statement> statements_;
};

TEST_F(MemoryQueueTest, admits_statements_of_one_user_in_order) {
  const Statement& running = request_grant(first_user_, 30 * kMiB);
  const Statement& large = request_grant(first_user_, 40 * kMiB);
  const Statement& small = request_grant(first_user_, 10 * kMiB);
  EXPECT_TRUE(running.status && !large.status && !small.status);
  end_statement(running);
  EXPECT_TRUE(large.status && !small.status);
  end_statement(large);
  EXPECT_TRUE(small.status);
}

TEST_F(MemoryQueueTest, lets_users_take_turns) {
  const Statement& running = request_grant(first_user_, 40 * kMiB);
  const Statement& second = request_grant(first_user_, 40 * kMiB);
  const Statement& third = request_grant(first_user_, 40 * kMiB);
  const Statement& other = request_grant(second_user_, 40 * kMiB);
  end_statement(running);
  end_statement(second);
  EXPECT_TRUE(other.status && !third.status);
}

TEST_F(MemoryQueueTest, admits_other_user_beside_one_that_waits_for_its_own_share) {
  request_grant(first_user_, 48 * kMiB);
  EXPECT_FALSE(request_grant(first_user_, 48 * kMiB).status);
  EXPECT_TRUE(request_grant(second_user_, 8 * kMiB).status);
}

TEST_F(MemoryQueueTest, grants_the_rest_instead_of_waiting_for_an_inactive_statement) {
  request_grant(first_user_, 40 * kMiB).memory.get_account()->set_active_deadline(Clock::now());
  const Statement& statement = request_grant(first_user_, 20 * kMiB);
  EXPECT_TRUE(statement.status);
  EXPECT_EQ(statement.memory.get_account()->get_size(), 8 * kMiB);
}

TEST_F(MemoryQueueTest, keeps_grant_for_required_memory) {
  const Statement& statement = request_grant(first_user_, 48 * kMiB);
  const MemoryAccountScope scope(statement.memory.get_account());
  MemoryReservation cache("a cache", MemoryPriority::kOptional);
  EXPECT_FALSE(cache.resize(kMiB));
  MemoryReservation rows("rows");
  EXPECT_TRUE(rows.resize(48 * kMiB));
  EXPECT_EQ(get_reserved_memory(), 48 * kMiB);
  EXPECT_FALSE(rows.resize(49 * kMiB));
}

TEST_F(MemoryQueueTest, does_not_count_unused_grant_against_optional_memory) {
  const Statement& statement = request_grant(first_user_, 8 * kMiB);
  const MemoryAccountScope scope(statement.memory.get_account());
  MemoryReservation cache("a cache", MemoryPriority::kOptional);
  EXPECT_TRUE(cache.resize(32 * kMiB));
  EXPECT_FALSE(cache.resize(33 * kMiB));
}

TEST_F(MemoryQueueTest, refuses_restartable_statement_that_would_overtake_a_waiter) {
  request_grant(first_user_, 20 * kMiB);
  ASSERT_FALSE(request_grant(first_user_, 40 * kMiB).status);
  StatementMemory memory(first_user_);
  memory.allow_restart();
  const MemoryAccountScope scope(memory.get_account());
  MemoryReservation rows("rows");
  EXPECT_TRUE(rows.resize(kMiB));
  EXPECT_FALSE(rows.resize(4 * kMiB));
}

}  // namespace
}  // namespace fenceline
