#pragma once

#include <memory>
#include <mutex>

#include "common/object_reference.h"
#include "common/task.h"
#include "sql/query/system_definition.h"

/// The `SystemDefinition` is the only value of a table that no statement can name. It is thereby
/// transactional and replicated like any row.
namespace fenceline {

class Catalog;
class CatalogSnapshot;
class Transaction;
struct Interruption;

/// Locks the table, which it creates if necessary, and returns the latest definition.
Task<Result<SystemDefinition>> lock_system_definition(Transaction& transaction);
/// Follows `lock_system_definition`.
Task<Status> store_system_definition(Transaction& transaction, const SystemDefinition& definition);

/// Keeps the newest committed definition that was loaded, so that logins and statements do not
/// depend on the store or on cache eviction. Thread-safe.
class SystemDefinitionCache {
 public:
  /// Includes the changes of `transaction`. It and `interruption` may be null.
  Task<Result<std::shared_ptr<const SystemDefinition>>> load_definition(
      const Catalog& catalog, const CatalogSnapshot& snapshot, const Transaction* transaction,
      const Interruption* interruption);

 private:
  std::mutex mutex_;
  /// The position of the snapshot from which `version_` was loaded.
  Lsn lsn_;
  ObjectReference version_;
  std::shared_ptr<const SystemDefinition> definition_;
};

}  // namespace fenceline
