#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <variant>
#include <vector>

#include "common/event.h"
#include "common/interruption.h"
#include "sql/query/sequence_counters.h"

/// Invariant: a value is returned only after a commit has stored a position at or beyond it.
///
/// The race: a primary keeps returning the values of its range after another one has taken over.
/// The successor starts at the stored position, so the ranges are disjoint. Each reservation reads
/// that position under the table's lock, and continues from memory only if it is the one that this
/// server stored. See journal/sequences.md.
namespace fenceline {

class LockValidator;
class TransactionManager;

struct NamedSequence {
  TableId id;
  std::string name;
  SequenceDefinition definition;
};

/// Returns values from ranges that it reserves in transactions of its own. Thread-safe.
class SequenceAllocator {
 public:
  /// The caller awaits it, and repeats its call after a success.
  using PendingWrite = AsyncValue<Status>;
  /// By counter ID, the first value after the results of `take_value` that setval() has left
  /// behind. Only the allocator may access it.
  using Rewinds = std::map<std::string, Int128>;

  /// `executor` has one thread, which stops before this object is destroyed.
  SequenceAllocator(TransactionManager& transactions, const LockValidator& validator,
                    Executor executor)
      : transactions_(transactions), validator_(validator), executor_(std::move(executor)) {}

  std::variant<std::int64_t, PendingWrite> take_value(const NamedSequence& sequence);

  /// Returns the write that stores `position` and true, or else an earlier write and false.
  std::pair<PendingWrite, bool> set_position(const NamedSequence& sequence,
                                             SequencePosition position);

  /// Returns nothing unless this server has used the counter since the last takeover.
  std::optional<SequencePosition> find_position(const SequenceDefinition& sequence);

  /// While the result exists, it receives each setval() whose write ends.
  std::shared_ptr<const Rewinds> watch_rewinds();
  /// Returns `value` if `rewinds` and the last result of `take_value` precede it, and otherwise the
  /// first value after them and the reserved range.
  Int128 find_unused_value(const SequenceDefinition& sequence, std::int64_t value,
                           const Rewinds& rewinds);
  /// The same. Until `remove_limit`, `take_value` fails with kSerializationFailure instead of
  /// returning the result or a later value.
  Int128 limit_counter(const SequenceDefinition& sequence, std::int64_t value,
                       const Rewinds& rewinds);
  void remove_limit(const SequenceDefinition& sequence);

 private:
  static constexpr std::int64_t kMinRangeSize = 32;

  struct Counter {
    Epoch epoch;
    /// What this server last stored in `epoch`. `position` is valid only with it.
    std::optional<SequencePosition> stored;
    SequencePosition position;
    /// The values of `definition` after `position` and up to `stored`, or 0.
    std::int64_t available_count = 0;
    SequenceDefinition definition;
    std::int64_t range_size = kMinRangeSize;
    TimePoint reservation_time;
    bool has_failed = false;
    std::optional<PendingWrite> write;
    /// Succeeds when `write` ends, for the callers that its error does not concern.
    PendingWrite write_end;
    /// Whether `position` is a result of `take_value`, or a later one that setval() has set since.
    bool is_generated = false;
    std::optional<Int128> limit;
    /// The entry that `write` adds to each `Rewinds` when it ends.
    std::optional<Int128> rewound_value;
  };

  /// Whether the next reserved value of `counter` is also the next one under `sequence`.
  static bool can_share_value(const Counter& counter, const SequenceDefinition& sequence);
  static Int128 find_unused_value(const Counter& counter, std::int64_t value,
                                  const Rewinds& rewinds);

  /// These four require `mutex_`.
  void publish_rewind(Counter& counter);
  Counter& get_counter(const SequenceDefinition& sequence);
  static void adapt_range_size(Counter& counter);
  /// Stores `position`, or without one reserves the next range.
  void start_write(Counter& counter, const NamedSequence& sequence,
                   std::optional<SequencePosition> position);

  /// `initial` is a copy of the counter from the start of the write.
  Task<> run_write(Counter initial, NamedSequence sequence,
                   std::optional<SequencePosition> position);
  Task<Status> commit_write(const Counter& initial, const NamedSequence& sequence,
                            std::optional<SequencePosition> position);

  TransactionManager& transactions_;
  const LockValidator& validator_;
  const Executor executor_;
  /// Never set: other statements may await the write that a canceled one has started.
  const Interruption interruption_;
  std::mutex mutex_;
  std::map<std::string, Counter> counters_;
  std::vector<std::weak_ptr<Rewinds>> rewind_watches_;
};

}  // namespace fenceline
