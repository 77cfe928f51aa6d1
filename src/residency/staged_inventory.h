#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <span>
#include <vector>

#include "cache/placement.h"
#include "common/clock.h"

namespace fenceline {

struct StagingLimits {
  /// The disk space for staged objects, those being loaded included.
  std::uint64_t capacity = 0;
  /// The announced objects whose owner is remembered.
  std::size_t max_object_count = 0;
  /// One load is allowed whatever its size.
  std::uint64_t max_load_size = 16 << 20;
  std::size_t max_load_count = 16;
};

/// What a commit has done to the rows of one table.
enum class RowOutcome : std::uint8_t {
  kHeld,       ///< The table is not partitioned, so an exchange may still follow
  kPublished,  ///< They are in a partitioned table, whose owners copy what their plan includes
  kDeleted,    ///< The table is dropped or empty
};

struct TableOutcome {
  TableId table;
  RowOutcome outcome = RowOutcome::kHeld;
  bool is_partitioned = false;
};

/// The caller erases `erasures` before it writes any of `loads`.
struct StagingActions {
  std::vector<ObjectReference> erasures;
  std::vector<ObjectReference> loads;
};

/// One replica's view of the announced objects: which replica stages each, and which of its own it
/// loads and releases. When a limit is reached, the newest objects stay. See
/// journal/staged-data.md.
///
/// Deterministic; performs no I/O and reads no clock. Not thread-safe.
class StagedInventory {
 public:
  /// A rewrite is loaded only if nothing has replaced it after this time.
  static constexpr Duration kRewriteDelay = std::chrono::seconds(1);
  /// Published objects are released once no fill has copied from this replica for this time.
  static constexpr Duration kCopyIdleTimeout = std::chrono::seconds(10);
  /// A published object that was copied completely is released after this time.
  static constexpr Duration kCopiedRetention = std::chrono::seconds(2);
  /// Bound the time from a publication, and from the last announcement of any transaction.
  static constexpr Duration kMaxPublishedAge = std::chrono::minutes(10);
  static constexpr Duration kMaxAge = std::chrono::hours(2);

  StagedInventory(MemberId own_id, const StagingLimits& limits)
      : own_id_(own_id), limits_(limits) {}

  /// Ignores an object that is already known.
  void add_object(const ObjectReference& object, MemberId owner, bool is_rewrite, TimePoint now);
  /// Forgets an object that a commit has replaced.
  void remove_object(const ObjectId& id);
  /// `transaction` is nothing if the commit only dropped tables.
  void apply_commit(std::optional<TransactionId> transaction, std::span<const TableOutcome> tables,
                    TimePoint now);
  void abandon_transaction(TransactionId transaction);
  /// Reports that each transaction below `end` has ended. One whose outcome was not reported counts
  /// as published.
  void close_transactions(TransactionId end, TimePoint now);

  /// Reports that a fill has read `byte_count` bytes of an object from this replica.
  void record_copy(const ObjectId& id, std::uint64_t byte_count, TimePoint now);
  /// Reports that the owner of an object has answered that it lacks the object.
  void record_absence(const ObjectId& id);
  /// Ends each load. A failed one is not repeated.
  void finish_load(const ObjectId& id, bool is_stored);
  /// Call it about once a second. Takes time linear in the transactions and this replica's objects.
  void expire_objects(TimePoint now);

  [[nodiscard]] StagingActions take_actions(TimePoint now);

  std::optional<MemberId> find_owner(const ObjectId& id) const;
  /// The disk space of the objects that are stored or being loaded.
  std::uint64_t get_required_size() const { return stored_size_ + load_size_; }
  std::size_t get_object_count() const { return owners_.size(); }

 private:
  struct Transaction {
    std::size_t object_count = 0;
    /// The tables that hold its rows and may still be exchanged.
    std::vector<TableId> tables;
    bool has_published_rows = false;
    /// When its last table was published or deleted.
    std::optional<TimePoint> publication_time;
    TimePoint announcement_time;
  };

  /// An object that this replica stages.
  struct OwnObject {
    ObjectReference reference;
    /// The key in `own_ids_by_age_`.
    std::uint64_t sequence = 0;
    /// With the ID, the key in `pending_loads_`.
    TimePoint load_time;
    bool is_rewrite = false;
    bool is_stored = false;
    /// Since the publication.
    std::uint64_t copied_size = 0;
    TimePoint copy_time;
  };

  std::vector<ObjectId> list_objects(TransactionId transaction) const;
  void release_table(TableId table, bool is_published, TimePoint now);
  /// Call it when `transaction` may have lost its last table.
  void settle_transaction(TransactionId transaction, TimePoint now);
  bool is_copy_complete(const OwnObject& object, TimePoint now) const;

  MemberId own_id_;
  StagingLimits limits_;
  /// A lower ID is older.
  absl::btree_map<ObjectId, MemberId> owners_;
  /// Those with an object in `owners_`.
  absl::btree_map<TransactionId, Transaction> transactions_;
  absl::btree_set<TransactionId> open_transactions_;
  absl::btree_set<std::pair<TableId, TransactionId>> transactions_by_table_;

  absl::btree_map<ObjectId, OwnObject> own_objects_;
  absl::btree_map<std::uint64_t, ObjectId> own_ids_by_age_;
  absl::btree_set<std::pair<TimePoint, ObjectId>> pending_loads_;
  /// Includes the objects that were removed during their load.
  absl::btree_map<ObjectId, ObjectReference> running_loads_;
  std::vector<ObjectReference> erasures_;
  std::uint64_t next_sequence_ = 0;
  // Disk space: of `own_objects_`, of those that are stored, and of `running_loads_`.
  std::uint64_t own_size_ = 0;
  std::uint64_t stored_size_ = 0;
  std::uint64_t load_size_ = 0;
  TimePoint last_copy_time_;
};

}  // namespace fenceline
