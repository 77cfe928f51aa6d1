// The commands on a bucket whose store applies writes of slots and of `checkpoint` late. The tables
// of the simulator are models, so only the log is verified and copied.

#include <gmock/gmock.h>

#include "backup/backup_log.h"
#include "common/concurrency.h"
#include "maintenance/verification.h"
#include "simulator/server.h"
#include "simulator/simulation.h"
#include "support/memory_object_store.h"

namespace fenceline::simulator {
namespace {

constexpr std::uint64_t kSeedCount = 100;
/// About once in a simulated second.
constexpr int kChecksPerCommand = 20;

/// Returns the problems that `verify` finds in the log of `store`.
Task<Result<std::vector<std::string>>> verify_log(MemoryObjectStore& store) {
  CO_ASSIGN_OR_RETURN(AuditedLog log, co_await audit_stored_log(store, &store, kIncarnation));
  log.state.tables.clear();
  CO_ASSIGN_OR_RETURN(auto report,
                      co_await find_missing_objects(store, store, log, UINT64_MAX, {}));
  co_return std::move(report.problems);
}

/// The steps of `Backup::run_pass` that concern the log.
Task<Status> copy_log(MemoryObjectStore& source, MemoryObjectStore& target) {
  CO_ASSIGN_OR_RETURN(const auto content, co_await read_if_present(source, std::string(kLeaseKey)));
  CO_ASSIGN_OR_RETURN(const auto lease, decode_log_object<proto::Lease>(content.bytes));
  CO_ASSIGN_OR_RETURN(BackupLog log, co_await BackupLog::open_log(target, lease));
  CO_ASSIGN_OR_RETURN(FetchedLog fetched,
                      co_await fetch_log(source, lease, log.get_state(), UINT64_MAX));
  if (fetched.continues_base && fetched.slots.empty()) co_return Status();
  if (fetched.continues_base) co_return co_await log.append_slots(std::move(fetched));
  CO_RETURN_IF_ERROR(co_await log.check_continuation(source, fetched.state));
  co_return co_await log.write_checkpoint(source, std::move(fetched.state), false);
}

class CommandRunner final : public ServerBehavior {
 public:
  void inspect_bucket(const Bucket& bucket) const override {
    if (++check_count_ % kChecksPerCommand != 0 || !bucket.contains(kLeaseKey)) return;
    const SharedBytes& lease = bucket.find(kLeaseKey)->second.bytes;
    if (!decode_log_object<proto::Lease>(lease).value().has_checkpoint()) return;
    MemoryObjectStore source;
    for (const auto& [key, entry] : bucket)
      ASSERT_TRUE(run_to_completion(source.write_object(key, entry.bytes, {}, {})));
    const auto log = run_to_completion(audit_stored_log(source, &source, kIncarnation));
    ASSERT_TRUE(log) << log.error().message;
    // A second takeover during the checkpoint of the first can fork the log after the part that
    // `lease` records.
    if (!log->problem) {
      EXPECT_THAT(run_to_completion(verify_log(source)).value(), testing::IsEmpty());
    }
    const LogState recorded =
        run_to_completion(
            fetch_log(source, decode_log_object<proto::Lease>(lease).value(), nullptr, 0))
            .value()
            .state;
    if (recorded.lsn == Lsn()) return;
    const Status status = run_to_completion(copy_log(source, target_));
    ASSERT_TRUE(status) << status.error().message;
    EXPECT_THAT(run_to_completion(verify_log(target_)).value(), testing::IsEmpty());
    EXPECT_EQ(run_to_completion(read_stored_log(target_)).value().lsn, recorded.lsn);
    ++backup_count;
  }

  mutable std::uint64_t backup_count = 0;

 private:
  mutable int check_count_ = 0;
  mutable MemoryObjectStore target_;
};

TEST(LateWrites, LeaveALogThatIsVerifiedAndCopied) {
  std::uint64_t backup_count = 0;
  std::uint64_t replaced_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario = generate_replacement_scenario(seed);
    scenario.faults.non_atomic_checkpoint_rate = 0.3;
    const CommandRunner runner;
    replaced_count += run_simulation(scenario, seed, runner).statistics["replaced_slots"];
    backup_count += runner.backup_count;
  }
  EXPECT_GT(backup_count, kSeedCount);
  EXPECT_GT(replaced_count, kSeedCount / 10);
}

}  // namespace
}  // namespace fenceline::simulator
