#include "residency/plan_store.h"

#include <gtest/gtest.h>

#include "common/concurrency.h"
#include "common/runtime.h"
#include "support/memory_object_store.h"

namespace fenceline {
namespace {

class PlanStoreTest : public testing::Test {
 protected:
  /// Saves a plan that has only `table`.
  void save_plan(PlanStore& plans, TableId table, std::function<bool()> is_primary) {
    auto plan =
        std::make_shared<ResidencyPlan>(ResidencyPlan{{{table, std::make_shared<TablePlan>()}}});
    block_on(loop_.get_executor(),
             plans.save_plan(std::move(plan), std::move(is_primary), kNoDeadline));
  }

  bool has_saved_table(TableId table) {
    PlanStore reader(store_, store_, {});
    return block_on(loop_.get_executor(), reader.load_plan())->tables.contains(table);
  }

  EventLoop loop_{"test"};
  MemoryObjectStore store_;
  PlanStore former_{store_, store_, {}};
  PlanStore successor_{store_, store_, {}};
};

TEST_F(PlanStoreTest, delayed_write_of_a_former_primary_keeps_the_plan_of_its_successor) {
  save_plan(former_, TableId{1}, [] { return true; });
  ASSERT_TRUE(has_saved_table(TableId{1}));
  save_plan(successor_, TableId{2}, [] { return true; });
  // The former primary was paused after its check of the lease.
  save_plan(former_, TableId{3}, [check_count = 0]() mutable { return check_count++ == 0; });
  EXPECT_TRUE(has_saved_table(TableId{2}));
}

TEST_F(PlanStoreTest, primary_replaces_a_plan_that_another_server_has_written) {
  save_plan(former_, TableId{1}, [] { return true; });
  save_plan(successor_, TableId{2}, [] { return true; });
  save_plan(former_, TableId{3}, [] { return true; });
  EXPECT_TRUE(has_saved_table(TableId{3}));
}

}  // namespace
}  // namespace fenceline
