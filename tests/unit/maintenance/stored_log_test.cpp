#include <gtest/gtest.h>

#include "common/concurrency.h"
#include "log/database_identity.h"
#include "maintenance/reincarnation.h"
#include "maintenance/verification.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

/// A log of one slot, and the table version of a commit that failed.
class StoredLogTest : public testing::Test {
 protected:
  StoredLogTest() {
    const LogState state{IncarnationId{1}};
    write_object(kIdentityKey, encode_identity({state.incarnation}));
    write_object(format_slot_key(0), encode_log_object(state.make_takeover_slot(Epoch{1}, 1, "")));
    store_.put_object(make_stored_object({{Epoch{1}, 1}, 1, ObjectKind::kTableVersion}, "upload"));
  }

  void write_object(std::string_view key, const SharedBytes& bytes) {
    expect_ok(run_to_completion(store_.write_object(std::string(key), bytes, {}, {})));
  }

  void write_lease_of_release_1(bool is_released) {
    proto::Lease lease;
    lease.set_epoch(1);
    lease.set_is_released(is_released);
    write_object(kLeaseKey, encode_log_object(lease));
  }

  VerificationReport run_verification() {
    return expect_ok(run_to_completion(verify_database(store_, store_, {.listing_delay = {}})));
  }

  MemoryObjectStore store_;
};

TEST_F(StoredLogTest, refuses_copy_of_crashed_release_1) {
  write_lease_of_release_1(/*is_released=*/false);
  const std::vector<std::string> problems = run_verification().problems;
  ASSERT_EQ(problems.size(), 1);
  EXPECT_TRUE(problems[0].contains("a copy can lack commits"));
  const auto report =
      run_to_completion(reincarnate_database(store_, store_, {.recovery = {.listing_delay = {}}}));
  ASSERT_FALSE(report);
  EXPECT_TRUE(report.error().message.starts_with(problems[0]));
}

TEST_F(StoredLogTest, reports_no_damage_after_a_failed_commit_of_stopped_release_1) {
  write_lease_of_release_1(/*is_released=*/true);
  const VerificationReport report = run_verification();
  EXPECT_TRUE(report.problems.empty());
  EXPECT_TRUE(report.unrecorded_end);
}

}  // namespace
}  // namespace fenceline
