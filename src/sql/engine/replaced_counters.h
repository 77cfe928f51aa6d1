#pragma once

#include <map>
#include <mutex>

#include "sql/query/sequence_allocator.h"

namespace fenceline {

class Transaction;

/// A sequence whose options the open transaction has changed shares its counter with the committed
/// definition, which other sessions use. A position beyond the committed bounds must not survive a
/// rollback, so setval() gives the sequence a new counter for it, as RESTART does. The other
/// sessions cannot reach the values of that counter.
class ReplacedCounters {
 public:
  /// Precedes the execution.
  void find_altered_sequences(const Transaction& transaction);

  /// These three are thread-safe. `replace_counter` does nothing unless the counter is still
  /// shared, and `first_value` is beyond the end of the committed sequence.
  bool has_shared_counter(const NamedSequence& sequence) const;
  void replace_counter(NamedSequence& sequence, std::int64_t first_value);
  void apply_replacement(NamedSequence& sequence) const;

  /// Changes the definitions in `transaction`. For the session's thread.
  void store_replacements(Transaction& transaction);

 private:
  mutable std::mutex mutex_;
  /// Both are by the ID of the shared counter.
  std::map<std::string, SequenceDefinition> committed_definitions_;
  std::map<std::string, NamedSequence> replacements_;
};

}  // namespace fenceline
