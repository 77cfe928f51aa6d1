#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "common/identifiers.h"
#include "common/result.h"
#include "sql/dialect/sequence_call_order.h"
#include "sql/engine/sequence_values.h"
#include "sql/query/replaced_counters.h"

namespace fenceline {

/// Records the sequence calls of one execution. DuckDB evaluates a call for a whole vector of rows
/// before the next call, so currval() would return the nextval() of another row. It also runs a
/// subquery before the calls that precede it in its row. Thread-safe.
class SequenceCalls {
 public:
  /// `call_index` is an index in `BoundStatement::sequences`. Both fail with kFeatureNotSupported
  /// once `sequence` has been read, and one call has written it for several rows, or once a read
  /// and a write of it have run in another order than `order`.
  [[nodiscard]] Status record_write(TableId sequence, std::int64_t call_index);
  [[nodiscard]] Status record_read(TableId sequence, std::int64_t call_index);

  SequenceValues values;
  /// The other public members are set before the execution.
  SequenceCallOrder order;
  std::shared_ptr<ReplacedCounters> replaced_counters;
  /// The result of `find_shared_counters`.
  std::map<std::string, SequenceDefinition> shared_counters;
  /// If the statement calls lastval(), the session's last sequence and its `check_last_sequence`.
  TableId last_sequence;
  Status last_sequence_status;

 private:
  struct Uses {
    [[nodiscard]] Status check_order() const;

    std::set<std::int64_t> writing_calls;
    bool has_repeated_write = false;
    bool has_read = false;
    /// The greatest `SequenceCallRank::in_subquery` of the calls so far.
    std::size_t read_rank = 0;
    std::size_t write_rank = 0;
  };

  /// Fails if the call precedes `conflicting_rank`. Otherwise includes it in `own_rank`.
  [[nodiscard]] Status record_rank(std::int64_t call_index, std::size_t conflicting_rank,
                                   std::size_t& own_rank) const;

  std::mutex mutex_;
  std::map<TableId, Uses> uses_;
  /// The same ranks for lastval(), which conflicts with the writes of all sequences.
  std::size_t lastval_rank_ = 0;
  std::size_t write_rank_ = 0;
};

}  // namespace fenceline
