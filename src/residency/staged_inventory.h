#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "cache/announcement.h"
#include "common/clock.h"

namespace fenceline {

struct StagingLimits {
  /// The disk space for staged objects, those being loaded included.
  std::uint64_t capacity = 0;
  /// The announced objects whose owners are remembered.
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

/// When a commit has become visible on this replica.
struct Publication {
  Lsn lsn;
  TimePoint time;
};

struct StagingLoad {
  ObjectReference object;
  /// A reader waits for it.
  bool is_demanded = false;
};

/// The caller erases `erasures` before it writes any of `loads`.
struct StagingActions {
  std::vector<ObjectReference> erasures;
  std::vector<StagingLoad> loads;
};

/// One replica's view of the announced objects: which replicas stage each, and which of its own it
/// loads and releases. When a limit is reached, first copies stay, and then the newest objects.
///
/// Invariant: within those limits and `kMaxPublishedAge`, a published object stays until every
/// connected replica has loaded its part of it.
///
/// The race: a final owner can stall for any time after an exchange, for disk space, for quota or
/// for another owner, and meanwhile its lookups read the staged copy. See journal/staged-data.md.
///
/// Deterministic; performs no I/O and reads no clock. Not thread-safe.
class StagedInventory {
 public:
  /// A rewrite is loaded only if nothing has replaced it after this time.
  static constexpr Duration kRewriteDelay = std::chrono::seconds(1);
  /// The plan can take this long to include the rows of a publication, as in a new table.
  static constexpr Duration kMinPublishedAge = std::chrono::seconds(3);
  /// Bound the time from a publication, and from the last announcement of any transaction.
  static constexpr Duration kMaxPublishedAge = std::chrono::minutes(10);
  static constexpr Duration kMaxAge = std::chrono::hours(2);

  StagedInventory(MemberId own_id, const StagingLimits& limits)
      : own_id_(own_id), limits_(limits) {}

  /// Ignores an object that is already known.
  void add_object(const Announcement& announcement, TimePoint now);
  /// Reports a read of an object that this replica does not hold. If the object is published, it is
  /// loaded next, also if other replicas should have it. Returns whether a load will end.
  bool demand_object(const ObjectId& id);
  /// Forgets an object that a commit has replaced.
  void remove_object(const ObjectId& id);
  /// `transaction` is nothing if the commit only dropped tables.
  void apply_commit(std::optional<TransactionId> transaction, std::span<const TableOutcome> tables,
                    Publication publication);
  void abandon_transaction(TransactionId transaction);
  /// Reports that each transaction below `end` has ended. One whose outcome was not reported counts
  /// as published.
  void close_transactions(TransactionId end, Publication publication);

  /// Returns the last commit up to `known_lsn` after which this replica needs no published object.
  Lsn compute_copied_lsn(Lsn known_lsn, const std::function<bool(TransactionId)>& is_needed) const;
  /// Reports the lowest such commit of all replicas.
  void confirm_copies(Lsn copied_lsn) { copied_lsn_ = copied_lsn; }
  /// Reports that `owner` has answered that it lacks the object.
  void record_absence(const ObjectId& id, MemberId owner);
  /// Ends each load. A failed one is not repeated.
  void finish_load(const ObjectId& id, bool is_stored);
  /// Call it about once a second. Takes time linear in the transactions.
  void expire_objects(TimePoint now);

  [[nodiscard]] StagingActions take_actions(TimePoint now);

  /// Omits this replica.
  MemberIds find_owners(const ObjectId& id) const;
  /// The disk space of the objects that are stored or being loaded.
  std::uint64_t get_required_size() const { return stored_size_ + load_size_; }
  std::size_t get_object_count() const { return objects_.size(); }

 private:
  struct Transaction {
    std::size_t object_count = 0;
    /// The tables that hold its rows and may still be exchanged.
    std::vector<TableId> tables;
    bool has_published_rows = false;
    /// When its last table was published or deleted.
    std::optional<Publication> publication;
    TimePoint announcement_time;
  };

  struct KnownObject {
    ObjectReference reference;
    /// Without this replica.
    MemberIds owners;
    /// Whether a read can make this replica an owner: once, and not for a rewrite.
    bool is_adoptable = false;
  };

  /// Whether it is a first copy, and its sequence. The lowest is evicted first.
  using EvictionOrder = std::pair<bool, std::uint64_t>;

  /// An object that this replica stages.
  struct OwnObject {
    EvictionOrder eviction_order;
    /// With the ID, the key in `pending_loads_`. `TimePoint::min()` if the object is demanded.
    TimePoint load_time;
    bool is_rewrite = false;
    bool is_stored = false;
  };

  void add_own_copy(const ObjectId& id, bool is_first, TimePoint load_time, bool is_rewrite);
  void remove_own_copy(const ObjectId& id);
  /// Also forgets the object if it has no other owner.
  void evict_own_copy(ObjectId id);
  std::vector<ObjectId> list_objects(TransactionId transaction) const;
  void release_table(TableId table, bool is_published, Publication publication);
  /// Call it when `transaction` may have lost its last table.
  void settle_transaction(TransactionId transaction, Publication publication);
  TimePoint compute_expiry_time(const Transaction& transaction) const;

  MemberId own_id_;
  StagingLimits limits_;
  /// A lower ID is older.
  absl::btree_map<ObjectId, KnownObject> objects_;
  /// Those with an object in `objects_`.
  absl::btree_map<TransactionId, Transaction> transactions_;
  absl::btree_set<TransactionId> open_transactions_;
  absl::btree_set<std::pair<TableId, TransactionId>> transactions_by_table_;

  absl::btree_map<ObjectId, OwnObject> own_objects_;
  absl::btree_map<EvictionOrder, ObjectId> eviction_queue_;
  absl::btree_set<std::pair<TimePoint, ObjectId>> pending_loads_;
  /// Includes the objects that were removed during their load.
  absl::btree_map<ObjectId, ObjectReference> running_loads_;
  std::vector<ObjectReference> erasures_;
  std::uint64_t next_sequence_ = 0;
  // Disk space: of `own_objects_`, of those that are stored, and of `running_loads_`.
  std::uint64_t own_size_ = 0;
  std::uint64_t stored_size_ = 0;
  std::uint64_t load_size_ = 0;
  Lsn copied_lsn_;
};

}  // namespace fenceline
