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
  /// and a write of it have run in another order than `order`. An error that concerns a guarded
  /// read is deferred until `record_use`.
  [[nodiscard]] Status record_write(TableId sequence, std::int64_t call_index);
  [[nodiscard]] Status record_read(TableId sequence, std::int64_t call_index);
  /// From now on, the writes `call_indexes` run for another row than the reads do. Each then counts
  /// as a write for several rows, which also conflicts with an earlier lastval().
  void mark_reordered_writes(const std::set<std::int64_t>& call_indexes);
  /// Returns or defers `error`, with which the read `call_index` fails.
  [[nodiscard]] Status record_error(std::int64_t call_index, std::unexpected<Error> error);
  /// A row uses the result of the subquery that has the call `call_index`. Also fails if PostgreSQL
  /// would make that call now, and the sequence has been written since it ran.
  [[nodiscard]] Status record_use(std::int64_t call_index, bool is_correlated);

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
    std::set<std::int64_t> reading_calls;
    std::set<std::int64_t> writing_calls;
    bool has_repeated_write = false;
    /// The greatest `SequenceCallRank::in_subquery` of the writes so far.
    std::size_t write_rank = 0;
  };

  struct Read {
    bool is_used = false;
    /// Whether a call outside of subqueries has written the sequence after the read.
    bool is_stale = false;
    /// The first deferred error.
    Status status;
  };

  /// Both need the lock of `mutex_`.
  [[nodiscard]] Status fail_read(std::int64_t call_index, std::unexpected<Error> error);
  [[nodiscard]] Status check_earlier_read(std::int64_t read_index, const SequenceCallRank& write);

  std::mutex mutex_;
  std::map<TableId, Uses> uses_;
  std::map<std::int64_t, Read> reads_;
  std::set<std::int64_t> reordered_writes_;
  /// lastval() conflicts with the writes of all sequences.
  bool has_called_lastval_ = false;
  std::size_t write_rank_ = 0;
};

}  // namespace fenceline
