#pragma once

#include <map>
#include <mutex>
#include <set>

#include "sql/query/sequence_allocator.h"

namespace fenceline {

class Transaction;

/// A sequence whose options the open transaction has changed shares its counter with the committed
/// definition. As in PostgreSQL, a rollback must also undo a setval() that follows the change, so
/// that call gives the sequence a new counter, as RESTART does.
class ReplacedCounters {
 public:
  /// Precedes the execution.
  void find_altered_sequences(const Transaction& transaction);

  /// These two are thread-safe. `replace_counter` does nothing unless the counter is still shared.
  void replace_counter(NamedSequence& sequence, std::int64_t first_value);
  void apply_replacement(NamedSequence& sequence) const;

  /// Changes the definitions in `transaction`. For the session's thread.
  void store_replacements(Transaction& transaction);

 private:
  mutable std::mutex mutex_;
  std::set<std::string> shared_counter_ids_;
  /// By the ID of the shared counter.
  std::map<std::string, NamedSequence> replacements_;
};

}  // namespace fenceline
