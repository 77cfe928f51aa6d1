#include "backup/backup.h"

#include <gmock/gmock.h>

#include "common/concurrency.h"
#include "maintenance/verification.h"
#include "support/memory_object_store.h"

namespace fenceline {
namespace {

/// Writes the log of a source without a primary. Its commits change no table.
class BackupOfLog : public testing::Test {
 protected:
  BackupOfLog() {
    append_slot(log_.make_takeover_slot(Epoch{1}, 1, ""));
    append_commit();
    write_lease();
  }

  void write_object(std::string_view key, const SharedBytes& bytes) {
    ASSERT_TRUE(run_to_completion(source_.write_object(std::string(key), bytes, {}, {})));
  }

  void append_slot(const proto::LogSlot& slot) {
    write_object(format_slot_key(slot.index()), encode_log_object(slot));
    ASSERT_TRUE(log_.apply_slot(slot, encode_log_object(slot)));
  }

  void append_commit() {
    proto::LogSlot slot = log_.start_slot(log_.get_epoch(), 1);
    slot.add_records()->set_type(proto::LogRecord::INTENT);
    slot.add_records()->set_type(proto::LogRecord::COMMIT);
    append_slot(slot);
  }

  void write_lease() {
    proto::Lease lease;
    lease.set_incarnation(log_.incarnation.value);
    lease.set_next_slot(log_.next_slot);
    lease.set_holder_id(holder_id_);
    write_object(kLeaseKey, encode_log_object(lease));
  }

  void take_over(std::uint64_t writer_id) {
    holder_id_ = writer_id;
    append_slot(log_.make_takeover_slot(log_.get_epoch().get_next(), writer_id, ""));
    const auto [pointer, snapshot] = encode_checkpoint(log_);
    write_object(format_snapshot_key(pointer), snapshot);
    write_object(kCheckpointKey, encode_log_object(pointer));
    write_lease();
  }

  /// Returns the LSN at which a server opens the target afterwards.
  Lsn run_backup() {
    EXPECT_TRUE(run_to_completion(backup_.run_pass()));
    return run_to_completion(read_stored_log(target_)).value().lsn;
  }

  std::uint64_t holder_id_ = 1;
  MemoryObjectStore source_;
  MemoryObjectStore target_;
  LogState log_{IncarnationId{7}};
  Backup backup_{source_, target_, {}};
};

TEST_F(BackupOfLog, omits_a_slot_that_the_lease_does_not_record) {
  append_commit();
  EXPECT_EQ(run_backup(), Lsn{1});
  write_lease();
  EXPECT_EQ(run_backup(), Lsn{2});
}

TEST_F(BackupOfLog, omits_a_late_commit_that_has_replaced_a_fence) {
  EXPECT_EQ(run_backup(), Lsn{1});
  const LogState former_log = log_;
  take_over(2);
  log_ = former_log;
  append_commit();
  EXPECT_EQ(run_backup(), Lsn{1});
}

TEST_F(BackupOfLog, refuses_a_source_that_was_restored_and_has_grown_again) {
  const LogState restored_log = log_;
  take_over(2);
  append_commit();
  write_lease();
  EXPECT_EQ(run_backup(), Lsn{2});
  log_ = restored_log;
  take_over(3);
  append_commit();
  append_commit();
  write_lease();
  const Status status = run_to_completion(backup_.run_pass());
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("the source was restored"));
}

TEST_F(BackupOfLog, refuses_a_diverged_source_with_an_equally_long_log) {
  const LogState common_log = log_;
  take_over(2);
  append_commit();
  write_lease();
  EXPECT_EQ(run_backup(), Lsn{2});
  log_ = common_log;
  take_over(3);
  append_commit();
  write_lease();
  Backup next_run(source_, target_, {});
  for (Backup* backup : {&backup_, &next_run}) {
    const Status status = run_to_completion(backup->run_pass());
    ASSERT_FALSE(status);
    EXPECT_THAT(status.error().message, testing::HasSubstr("does not continue the backup's"));
  }
}

TEST_F(BackupOfLog, verification_takes_no_object_of_an_unfinished_pass_for_an_orphan) {
  run_backup();
  target_.put_object(make_stored_object({{Epoch{2}, 1}, 0, ObjectKind::kBlock}, "rows"));
  const auto report = run_to_completion(verify_database(target_, target_, {.listing_delay = {}}));
  EXPECT_THAT(report.value().orphan_keys, testing::IsEmpty());
  EXPECT_EQ(report.value().uncommitted_count, 1);
}

}  // namespace
}  // namespace fenceline
