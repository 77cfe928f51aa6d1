#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "sql/query/restored_counters.h"
#include "sql/query/sequence_allocator.h"

namespace fenceline {

class Transaction;

/// The counters that one transaction has replaced. As in PostgreSQL, a position belongs to the last
/// ALTER SEQUENCE, and is undone only together with it. Thread-safe.
///
/// ALTER SEQUENCE therefore copies a counter that only its transaction uses. It cannot copy a
/// committed one, which other sessions continue to use. setval() replaces that one once it sets a
/// position that those sessions cannot reach.
class ReplacedCounters {
 public:
  /// For ALTER SEQUENCE, which has replaced the counter `former_id` with that of `sequence`, by
  /// RESTART unless `is_copy`.
  void record_alteration(const std::string& former_id, const NamedSequence& sequence, bool is_copy);
  /// For setval(). Gives `sequence` a new counter that begins at `first_value`, in place of
  /// that of its `committed` definition.
  void replace_counter(NamedSequence& sequence, std::int64_t first_value,
                       const SequenceDefinition& committed);
  /// Returns that definition if the counter of `sequence` is such a new one, or a copy of it.
  std::optional<SequenceDefinition> find_origin(const NamedSequence& sequence) const;
  /// Updates a definition that a running statement or a cursor has read before a replacement.
  void apply_replacements(NamedSequence& sequence) const;

  /// Returns a definition for each counter that the sequence `id` has had in this transaction since
  /// just before its first replacement. A counter can occur twice; the first is then exact.
  std::vector<SequenceDefinition> list_counters(TableId id) const;

  /// These two are for the session's thread. The first stores the results of `replace_counter` in
  /// `transaction`. The second follows a rollback to a savepoint, and stores again those whose
  /// ALTER SEQUENCE precedes it.
  void store_replacements(Transaction& transaction);
  void roll_back(Transaction& transaction);

  /// The statements and cursors with sequence calls that have started and are not closed. A cursor
  /// computes ahead, so the position of its counter cannot be copied.
  std::atomic<std::size_t> open_query_count = 0;
  /// For the session's thread.
  RestoredCounters restored_counters;

 private:
  struct Replacement {
    std::string former_id;
    SequenceDefinition definition;
    /// See `find_origin`.
    std::optional<SequenceDefinition> origin;
    bool is_from_setval = false;
  };

  mutable std::mutex mutex_;
  /// Oldest first.
  std::map<TableId, std::vector<Replacement>> replacements_;
};

/// Returns the committed definition of each sequence whose options `transaction` has changed and
/// whose counter it has kept, by the ID of that counter.
std::map<std::string, SequenceDefinition> find_shared_counters(const Transaction& transaction);

}  // namespace fenceline
