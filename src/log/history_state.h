#pragma once

#include <absl/time/time.h>

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/object_reference.h"
#include "common/result.h"

namespace fenceline {

namespace proto {
class CommitDescription;
class HistoryCommit;
class HistoryIndex;
class HistoryRestore;
class HistoryUpdate;
class LogRecord;
class TimeRange;
}  // namespace proto

/// See `proto::TableLink`.
struct TableLink {
  TableId table;
  TableId connected_table;
  std::uint64_t name_hash = 0;

  friend bool operator==(const TableLink&, const TableLink&) = default;
};

/// See `proto::TimeRange`.
struct TimeRange {
  absl::Time start_time;
  absl::Time end_time;
};

void encode_time_range(const TimeRange& range, proto::TimeRange& message);
TimeRange decode_time_range(const proto::TimeRange& message);

/// Never 0.
std::uint64_t compute_name_hash(std::string_view schema, std::string_view name);

/// What the log says about former table versions. Its size does not grow with their number: the
/// commits move to segments in the bucket. Performs no I/O. Copies share their messages, and may be
/// used on other threads.
///
/// Invariant: no object of a readable version is garbage. A version is readable from `horizon_lsn`
/// on, unless it is purged, and only commits up to `released_lsn <= horizon_lsn` have made garbage.
///
/// Race: a restore reads a version that expires or is purged before the restore commits. The log
/// orders the two, and the `check_` functions reject the later one. See models/history.pml.
struct HistoryState {
  HistoryState();

  /// Whether the commit after `lsn` must enter the history, even if no version is to be retained.
  bool is_active(Lsn lsn) const;
  /// Whether a purge has ended the version that `table` had at `lsn`.
  bool is_purged(TableId table, Lsn lsn) const { return lsn < get_purge_lsn(table); }
  /// Returns 0 if `table` has no purge after `released_lsn`.
  Lsn get_purge_lsn(TableId table) const;
  /// `lsn` is that of the last commit. Returns nothing if no commit has recorded its time.
  std::optional<absl::Time> find_last_commit_time(Lsn lsn) const;
  /// Returns the newest element of `ambiguous_times` that has `time`.
  std::optional<TimeRange> find_ambiguous_range(absl::Time time) const;

  /// Errors: kSerializationFailure if the commit restores a version that is no longer readable.
  [[nodiscard]] Status check_commit(const proto::CommitDescription& description) const;
  /// Errors: kSerializationFailure if `update` is derived from an outdated state.
  [[nodiscard]] Status check_update(const proto::HistoryUpdate& update) const;

  void append_commit(proto::HistoryCommit commit);
  /// For a commit whose unlinked objects are garbage at once.
  void skip_commit(Lsn lsn, const proto::LogRecord& record);
  void add_ambiguous_range(TimeRange range);
  void apply_update(const proto::HistoryUpdate& update);

  std::string encode_state() const;
  /// Empty `bytes` stand for no history before `lsn`. Errors: kCorruptData.
  [[nodiscard]] static Result<HistoryState> decode_state(std::string_view bytes, Lsn lsn);

  /// The oldest readable position.
  Lsn horizon_lsn;
  /// A time at which `horizon_lsn` was current. The Unix epoch if no commit has recorded its time.
  absl::Time horizon_time;
  /// The times that the primary's clock has shown twice.
  std::vector<TimeRange> ambiguous_times;
  Lsn released_lsn;
  /// Never null.
  std::shared_ptr<const proto::HistoryIndex> index;
  /// The unreleased commits after the last segment, in log order.
  std::vector<std::shared_ptr<const proto::HistoryCommit>> recent_commits;
  /// Of the serialized `recent_commits`.
  std::size_t recent_byte_count = 0;
  /// The unreleased commits with a restore, in log order.
  std::vector<std::shared_ptr<const proto::HistoryRestore>> restores;
  /// The latest ones of the released commits and of those that have skipped the history, oldest
  /// first. Never null.
  std::shared_ptr<const std::vector<TableLink>> links;
  /// The objects whose loss a recovery point has accepted. Versions still reference them. Never
  /// null.
  std::shared_ptr<const std::set<ObjectId>> lost_objects = std::make_shared<std::set<ObjectId>>();
  /// The counters whose positions a recovery point has dropped. Never null.
  std::shared_ptr<const std::set<std::string>> lost_counter_ids =
      std::make_shared<std::set<std::string>>();
  /// The purges whose garbage is not yet deleted. `LogState` derives it from its queue.
  std::size_t uncollected_purge_count = 0;
};

bool has_restore(const proto::CommitDescription& description);
/// Gives `record`, a COMMIT that skips the history, the links of `description`.
void add_table_links(const proto::CommitDescription& description, proto::LogRecord& record);

}  // namespace fenceline
