#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <limits>
#include <mutex>

#include "schema/table_definition.h"
#include "sql/activity/statement_label.h"

/// The counts of pg_stat_statements. Each I/O thread collects its own in a `StatementBuffer`, which
/// it merges into the server's `StatementStatistics` when it is full, or when a view reads them.
namespace fenceline {

/// A user and a `StatementLabel::query_id`.
using StatementKey = std::pair<UserId, std::int64_t>;

/// Times are in milliseconds.
struct StatementCounts {
  void add_counts(const StatementCounts& other) {
    call_count += other.call_count;
    row_count += other.row_count;
    total_time += other.total_time;
    total_squared_time += other.total_squared_time;
    min_time = std::min(min_time, other.min_time);
    max_time = std::max(max_time, other.max_time);
  }

  std::uint64_t call_count = 0;
  std::uint64_t row_count = 0;
  double total_time = 0;
  double total_squared_time = 0;
  double min_time = std::numeric_limits<double>::infinity();
  double max_time = 0;
};

struct StatementEntry {
  StatementCounts counts;
  std::string normalized_text;
  absl::Time creation_time;
  /// The call count, which decays with each eviction.
  double usage = 0;
};

using StatementMap = absl::flat_hash_map<StatementKey, StatementEntry>;

/// Thread-safe.
class StatementStatistics {
 public:
  static constexpr std::size_t kMaxEntryCount = 5000;

  struct Contents {
    StatementMap entries;
    /// How often the least used entries were discarded.
    std::uint64_t eviction_count = 0;
    absl::Time reset_time = absl::Now();
  };

  void merge_entries(StatementMap entries);
  /// Removes the entries of `user` with `query_id`. An absent argument matches all.
  void remove_entries(std::optional<UserId> user, std::optional<std::int64_t> query_id);
  Contents copy_contents() const;

 private:
  void evict_entries();

  mutable std::mutex mutex_;
  Contents contents_;
};

class StatementBuffer {
 public:
  explicit StatementBuffer(StatementStatistics& statistics) : statistics_(statistics) {}

  /// Takes no lock and allocates nothing if the buffer has the statement.
  void add_counts(UserId user, const StatementLabel& label, const StatementCounts& counts);
  void flush_entries();

 private:
  StatementStatistics& statistics_;
  StatementMap entries_;
  std::size_t memory_size_ = 0;
};

}  // namespace fenceline
