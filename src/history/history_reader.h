#pragma once

#include <functional>
#include <limits>

#include "catalog/catalog_snapshot.h"
#include "log/history_format.pb.h"
#include "log/history_state.h"
#include "object_store/object_store.h"

namespace fenceline {

class Catalog;

/// Returns the verified content of an object.
using ObjectLoader = std::function<Task<Result<SharedBytes>>(ObjectReference)>;

/// Reads with the quota of background work, past the caches. `reader` must outlive the result.
ObjectLoader make_store_loader(ObjectReader& reader);

/// Whether `error` says that an object is missing or damaged.
inline bool is_object_damage(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruptData;
}

/// Omits an object of an unknown kind, which stays in the bucket.
std::vector<Garbage> decode_garbage(
    const google::protobuf::RepeatedPtrField<proto::Garbage>& messages);
/// Includes its unused trees.
std::vector<Garbage> list_unlinked_objects(const proto::HistoryCommit& commit);

struct CommitScan {
  Lsn first_lsn;
  Lsn last_lsn{std::numeric_limits<std::uint64_t>::max()};
  /// Called in log order. Returns false to end the scan.
  std::function<bool(const proto::HistoryCommit&)> visit_commit;
  /// Optional. Returns false to skip a segment and its descendants.
  std::function<bool(const proto::HistorySegmentReference&)> should_read_segment;
  /// Optional.
  std::function<void(const proto::HistorySegmentReference&, const proto::HistorySegment&)>
      visit_segment;
  /// If set, the scan continues after a missing or damaged segment and its descendants.
  std::function<void(const proto::HistorySegmentReference&, const Error&)> handle_damage;
};

/// Reads the commits from the released position up to one snapshot, and the tables at each of them.
/// A lookup reads one segment for each level of the tree, and one catalog.
class HistoryReader {
 public:
  /// `state` includes each commit of `snapshot`.
  HistoryReader(ObjectLoader load_object, std::shared_ptr<const CatalogSnapshot> snapshot,
                std::shared_ptr<const HistoryState> state)
      : load_object_(std::move(load_object)),
        snapshot_(std::move(snapshot)),
        state_(std::move(state)) {}
  /// Ends at the current snapshot.
  HistoryReader(ObjectLoader load_object, const Catalog& catalog);

  const ObjectLoader& get_loader() const { return load_object_; }
  const CatalogSnapshot& get_snapshot() const { return *snapshot_; }
  const HistoryState& get_state() const { return *state_; }

  /// Visits the unreleased commits within the bounds of `scan`.
  Task<Status> scan_commits(CommitScan scan) const;

  /// Returns the last commit whose time is at most `time`, or nothing if it precedes the horizon.
  Task<Result<std::optional<Lsn>>> find_position(absl::Time time) const;

  /// `lsn` is that of the snapshot, or between the released position and that. The result shares no
  /// entry with another snapshot, and includes the purged versions.
  Task<Result<CatalogSnapshot>> load_snapshot(Lsn lsn) const;

 private:
  using SegmentList = google::protobuf::RepeatedPtrField<proto::HistorySegmentReference>;

  Task<Result<SharedBytes>> load_referenced_object(const proto::ObjectReference& message) const;
  Task<Result<proto::HistorySegment>> load_segment(
      const proto::HistorySegmentReference& reference) const;
  /// Returns false if the visitor has ended the scan.
  Task<Result<bool>> scan_segments(const SegmentList& references, const CommitScan& scan) const;

  ObjectLoader load_object_;
  std::shared_ptr<const CatalogSnapshot> snapshot_;
  /// Initialized after `snapshot_`, as `Catalog::get_history` requires.
  std::shared_ptr<const HistoryState> state_;
};

}  // namespace fenceline
