#include "transaction_simulator/simulation.h"

#include <gmock/gmock.h>

namespace fenceline::transaction_simulator {
namespace {

/// Requires that some seed reports a violation with `expected_text`, but none without `defect`.
void expect_detection(Defect defect, std::string_view expected_text,
                      decltype(&run_simulation) run_seed = run_simulation) {
  constexpr std::uint64_t kMaxSeed = 300;
  for (std::uint64_t seed = 1; seed <= kMaxSeed; ++seed) {
    if (!run_seed(seed, defect, false).violation.value_or("").contains(expected_text)) continue;
    EXPECT_EQ(run_seed(seed, Defect::kNone, false).violation, std::nullopt) << "seed=" << seed;
    return;
  }
  ADD_FAILURE() << "no seed reports: " << expected_text;
}

TEST(transaction_simulation, repeats_a_seed_exactly) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const simulator::Statistics statistics = run_simulation(seed, Defect::kNone, false).statistics;
    EXPECT_GT(statistics.at("checked_replies"), 0) << "seed=" << seed;
    EXPECT_EQ(run_simulation(seed, Defect::kNone, false).statistics, statistics) << "seed=" << seed;
  }
}

TEST(transaction_simulation, detects_a_lost_update) {
  expect_detection(Defect::kReadsCommittedTarget, "but a serial execution has");
}

TEST(transaction_simulation, detects_an_accepted_duplicate_key) {
  expect_detection(Defect::kOmitsPrimaryKey, "differ from a serial execution");
  expect_detection(Defect::kOmitsPrimaryKey, "has duplicate key");
}

TEST(transaction_simulation, detects_a_reply_that_depends_on_a_failed_commit) {
  expect_detection(Defect::kAcknowledgesFailedCommit, "no committed state");
}

TEST(transaction_simulation, detects_an_acknowledged_commit_that_is_lost) {
  expect_detection(Defect::kAcknowledgesFailedCommit, "acknowledged, but not in the log");
}

TEST(transaction_simulation, detects_a_reply_that_depends_on_an_undecided_commit) {
  expect_detection(Defect::kAcknowledgesBeforeLease, "`lease` does not record");
}

TEST(transaction_simulation, detects_ddl_without_effect_that_depends_on_an_undecided_commit) {
  expect_detection(Defect::kIgnoresVisibleDefinitions, "`lease` does not record",
                   run_definition_simulation);
}

TEST(transaction_simulation, ddl_without_effect_awaits_undecided_commits) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const simulator::SeedResult result = run_definition_simulation(seed, Defect::kNone, false);
    EXPECT_EQ(result.violation, std::nullopt) << "seed=" << seed;
    EXPECT_TRUE(result.statistics.contains("checked_conditional_creations")) << "seed=" << seed;
  }
}

TEST(transaction_simulation, detects_a_read_under_a_lost_lock) {
  expect_detection(Defect::kSkipsLockValidation, "no committed state");
}

TEST(transaction_simulation, detects_a_refused_commit_that_appears) {
  expect_detection(Defect::kDeniesUnknownOutcome, "was refused, but has committed");
}

TEST(transaction_simulation, detects_a_wait_without_end) {
  expect_detection(Defect::kKeepsLocksForever, "a transaction has not ended");
}

TEST(transaction_simulation, detects_a_missing_object) {
  expect_detection(Defect::kIgnoresUploadFailure, "is referenced, but missing");
}

TEST(transaction_simulation, detects_referenced_garbage) {
  expect_detection(Defect::kDiscardsReferencedObject, "logged as garbage");
}

TEST(transaction_simulation, detects_a_leaked_object) {
  expect_detection(Defect::kOmitsGarbage, "neither referenced nor garbage");
}

TEST(history_simulation, detects_the_release_of_a_shared_object) {
  expect_detection(Defect::kOmitsTransfers, "is readable, but garbage", run_history_simulation);
}

TEST(history_simulation, detects_a_leaked_object) {
  expect_detection(Defect::kOmitsGarbage, "is never collected", run_history_simulation);
}

TEST(history_simulation, detects_an_incomplete_backup) {
  expect_detection(Defect::kLosesBackupObject, "the backup at lsn=", run_history_simulation);
}

TEST(history_simulation, detects_garbage_that_a_backup_keeps) {
  expect_detection(Defect::kSkipsBackupSweep, "it keeps objects/", run_history_simulation);
}

}  // namespace
}  // namespace fenceline::transaction_simulator
