#include "maintenance/stored_log.h"

#include <gtest/gtest.h>

#include "common/concurrency.h"
#include "support/memory_object_store.h"
#include "support/result_matchers.h"

namespace fenceline {
namespace {

/// A log of one slot, and a lease of release 1.
class StoredLogTest : public testing::Test {
 protected:
  void write_object(std::string_view key, const SharedBytes& bytes) {
    expect_ok(run_to_completion(store_.write_object(std::string(key), bytes, {}, {})));
  }

  void upload_object(ObjectKind kind) {
    store_.put_object(make_stored_object({{Epoch{1}, 1}, 1, kind}, "upload"));
  }

  std::optional<std::string> find_problem(bool is_lease_released) {
    const LogState state{IncarnationId{1}};
    write_object(format_slot_key(0), encode_log_object(state.make_takeover_slot(Epoch{1}, 1, "")));
    proto::Lease lease;
    lease.set_epoch(1);
    lease.set_is_released(is_lease_released);
    write_object(kLeaseKey, encode_log_object(lease));
    AuditedLog log =
        expect_ok(run_to_completion(audit_stored_log(store_, &store_, state.incarnation)));
    // Skips the wait for the listing delay.
    log.start_time -= std::chrono::minutes(1);
    return expect_ok(run_to_completion(confirm_log_end(store_, store_, log))).problem;
  }

  MemoryObjectStore store_;
};

TEST_F(StoredLogTest, refuses_copy_of_release_1_with_an_unlogged_table_version) {
  upload_object(ObjectKind::kBlock);
  EXPECT_EQ(find_problem(false), std::nullopt);
  EXPECT_EQ(find_problem(true), std::nullopt);
  upload_object(ObjectKind::kTableVersion);
  EXPECT_TRUE(find_problem(false).value_or("").contains("the log lacks the transaction"));
  EXPECT_TRUE(find_problem(true).value_or("").contains("the log lacks the transaction"));
}

TEST_F(StoredLogTest, refuses_copy_of_stopped_release_1_with_a_pending_intent) {
  LogState state{IncarnationId{1}};
  const proto::LogSlot fence = state.make_takeover_slot(Epoch{1}, 1, "");
  expect_ok(state.apply_slot(fence, encode_log_object(fence)));
  proto::LogSlot slot = state.start_slot(Epoch{1}, 1);
  proto::LogRecord& intent = *slot.add_records();
  intent.set_type(proto::LogRecord::INTENT);
  intent.set_transaction_sequence(1);
  write_object(format_slot_key(1), encode_log_object(slot));
  EXPECT_TRUE(find_problem(true).value_or("").contains("ends with a pending INTENT"));
  upload_object(ObjectKind::kTableVersion);
  EXPECT_EQ(find_problem(false), std::nullopt);
  EXPECT_TRUE(find_problem(true).value_or("").contains("the log lacks the transaction"));
}

}  // namespace
}  // namespace fenceline
