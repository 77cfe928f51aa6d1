#pragma once

#include "simulator/seed_runner.h"

namespace fenceline::transaction_simulator {

/// A fault that a test plants in the servers, to show that the checkers detect its effect.
enum class Defect : std::uint8_t {
  kNone,
  /// `LockValidator` learns of no takeover and no late commit.
  kSkipsLockValidation,
  /// A failed proposal is decided as committed.
  kAcknowledgesFailedCommit,
  /// An unknown outcome is reported as a definite failure.
  kDeniesUnknownOutcome,
  /// A commit is decided when it is durable, before `lease` records it.
  kAcknowledgesBeforeLease,
  /// DDL without effect does not await the visible, undecided changes of definitions.
  kIgnoresVisibleDefinitions,
  /// An UPDATE computes its value from the committed version, and not from the locked one.
  kReadsCommittedTarget,
  /// The tables accept duplicate keys.
  kOmitsPrimaryKey,
  kIgnoresUploadFailure,
  kDiscardsReferencedObject,
  kOmitsGarbage,
  kOmitsTransfers,
  /// The backup's store confirms the writes of objects, but does not keep them.
  kLosesBackupObject,
  kSkipsBackupSweep,
  /// One client never ends its transaction, as in a deadlock that is not detected.
  kKeepsLocksForever,
};

/// Runs two candidates with the production sessions, transactions, protocol and storage on one
/// thread in virtual time. `seed` determines the workload, the faults and the result.
simulator::SeedResult run_simulation(std::uint64_t seed, Defect defect, bool is_traced);
/// Likewise, with sessions that mostly run CREATE TABLE IF NOT EXISTS beside others' creations.
simulator::SeedResult run_definition_simulation(std::uint64_t seed, Defect defect, bool is_traced);
/// Likewise, with `HistoryWorkload` in place of the sessions.
simulator::SeedResult run_history_simulation(std::uint64_t seed, Defect defect, bool is_traced);

}  // namespace fenceline::transaction_simulator
