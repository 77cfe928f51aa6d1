#pragma once

#include <memory>

#include "catalog/table_version.h"
#include "common/interruption.h"
#include "common/memory_account.h"

namespace fenceline {

/// Counts the committed versions that a transaction or a cursor keeps, which the cache can evict
/// meanwhile.
///
/// Transactions and successive versions share definitions and pages. Each of those counts once in
/// the process, for the user whose transaction kept it first, until the last one has released it.
class VersionMemory {
 public:
  /// Counts nothing if `user` is null. `interruption` outlives this.
  VersionMemory(UserMemory* user, const Interruption& interruption);

  /// Returns a pointer to `version` that counts towards the budget while it or a copy exists. If
  /// memory is short, waits for active statements. Errors: kOutOfMemory; kQueryCanceled.
  Task<Result<std::shared_ptr<const TableVersion>>> keep_version(
      std::shared_ptr<const TableVersion> version);

 private:
  std::shared_ptr<MemoryAccount> account_;
  const Interruption& interruption_;
};

}  // namespace fenceline
