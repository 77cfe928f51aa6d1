#pragma once

#include <map>
#include <mutex>
#include <set>

#include "common/identifiers.h"
#include "common/result.h"
#include "sql/engine/replaced_counters.h"
#include "sql/engine/sequence_values.h"

namespace fenceline {

/// Records the sequence calls of one execution. DuckDB evaluates a call for a whole vector of rows
/// before the next call, so currval() would return the nextval() of another row. Thread-safe.
class SequenceCalls {
 public:
  /// `call_index` is an index in `BoundStatement::sequences`. Both fail with kFeatureNotSupported
  /// once `sequence` has been read, and one call has written it for several rows.
  [[nodiscard]] Status record_write(TableId sequence, std::int64_t call_index);
  [[nodiscard]] Status record_read(TableId sequence);

  SequenceValues values;
  ReplacedCounters counters;

 private:
  struct Uses {
    [[nodiscard]] Status check_order() const;

    std::set<std::int64_t> writing_calls;
    bool has_repeated_write = false;
    bool has_read = false;
  };

  std::mutex mutex_;
  std::map<TableId, Uses> uses_;
};

}  // namespace fenceline
