#pragma once

#include <vector>

#include "transaction/uploader.h"
#include "transaction/write_set.h"

namespace fenceline {

/// The changes of a transaction as the log records them. The upload of each object has started.
struct PreparedCommit {
  std::vector<TableChange> changes;
  /// The changed tables that are not dropped. Each entry names its new version.
  std::vector<TableState> new_states;
  bool changes_definitions = false;

  /// The caller sets these. The undecided proposals of the base versions.
  std::vector<ProposalPointer> predecessors;
  std::vector<LockUse> writes;
  /// See `CommitProposal`.
  std::vector<std::int32_t> process_ids;
  std::string description;
};

/// Makes garbage of every object of `table`, which is about to be dropped. That is one entry,
/// unless the table is small or the transaction has changed it.
void discard_table(const OpenTable& table, Uploader& uploader);

/// Writes the map pages and the version object of each changed table, and discards those that they
/// replace. Errors: those of `Uploader::add_object`.
Task<Result<PreparedCommit>> prepare_commit(const WriteSet& write_set, Uploader& uploader,
                                            ObjectCache& cache);

}  // namespace fenceline
