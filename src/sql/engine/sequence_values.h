#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/identifiers.h"

namespace fenceline {

class SessionSequences;

/// The values of currval() and lastval() within one execution. A query computes rows ahead of its
/// client, also between the fetches of a cursor, so the session gets a row's values only with that
/// row. Thread-safe.
class SequenceValues {
 public:
  /// Without this call, which precedes the execution, `record_value` passes each value on at once.
  /// `row_calls` are the indexes of the calls that run once for each row of the result.
  void defer_values(const std::vector<std::int64_t>& row_calls);

  /// As in `SessionSequences`. `call_index` is an index in `BoundStatement::sequences`.
  void record_value(SessionSequences& session, std::int64_t call_index, TableId sequence,
                    std::int64_t value, bool is_generated);
  std::optional<std::int64_t> find_value(const SessionSequences& session, TableId sequence) const;
  TableId get_last_sequence(const SessionSequences& session) const;

  /// Gives `session` the values of the next `row_count` rows, and the newest of each other call.
  void publish_values(SessionSequences& session, std::size_t row_count);

 private:
  struct Entry {
    std::uint64_t ordinal = 0;
    TableId sequence;
    std::int64_t value = 0;
    bool is_generated = false;
  };

  mutable std::mutex mutex_;
  bool is_deferred_ = false;
  std::uint64_t entry_count_ = 0;
  /// The unpublished entries. Those of the row calls are by call index, and the others by sequence
  /// and `is_generated`.
  std::map<std::int64_t, std::deque<Entry>> row_entries_;
  std::map<std::pair<TableId, bool>, Entry> other_entries_;
  std::map<TableId, std::int64_t> newest_values_;
  std::optional<TableId> last_sequence_;
};

}  // namespace fenceline
