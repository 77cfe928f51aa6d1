#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <vector>

#include "cache/piece_id.h"

namespace fenceline {

/// In decreasing value. See `kPopularPriority`, and journal/residency-plan.md for the order.
enum class FillTier : std::uint8_t {
  kPopularMetadata,
  kPopularBlocks,
  kFurtherPopularMetadata,
  kFurtherPopularBlocks,
  kOtherMetadata,
  kFurtherOtherMetadata,
  kOtherBlocks,
  kFurtherOtherBlocks,
};

/// The more valuable of two priorities compares less.
struct FillPriority {
  /// `owner_rank` is this replica's index in `OwnedRange::owners`, and `target_priority` is
  /// `ResidencyTarget::priority`.
  static FillPriority make_priority(bool is_metadata, std::size_t owner_rank,
                                    std::uint8_t target_priority);

  FillTier tier = FillTier::kPopularMetadata;
  /// 0 for the highest `ResidencyTarget::priority`.
  std::uint8_t level = 0;

  friend auto operator<=>(const FillPriority&, const FillPriority&) = default;
};

struct FillLimits {
  /// For all pieces, those in transfer included.
  std::uint64_t capacity = 0;
  /// The space that no other user of the disk needs. Unplanned pieces are kept only within it.
  std::uint64_t retention_size = 0;
  /// One transfer is allowed whatever its size.
  std::uint64_t max_transfer_size = 64 << 20;
  std::size_t max_transfer_count = 32;
  /// Whether a manifest that is not yet read may plan an unplanned piece again.
  bool has_unlisted_blocks = true;
};

struct FillTransfer {
  PieceId piece;
  /// The failed attempts since the piece was last stored.
  std::uint32_t failure_count = 0;
};

/// The caller erases `evictions` before it writes any of `transfers`.
struct FillActions {
  std::vector<PieceId> evictions;
  std::vector<FillTransfer> transfers;
  /// The pieces that were skipped because they exceed `FillLimits::capacity`.
  std::vector<PieceId> oversized_pieces;
};

/// Decides which pieces one replica loads and evicts, and in which order. It loads the most
/// valuable missing piece first, but small blocks after all metadata. For space it evicts unplanned
/// pieces, oldest first, and then planned ones of less value. Sizes are disk space. Each event
/// takes logarithmic time.
///
/// Deterministic; performs no I/O and reads no clock. Not thread-safe.
class FillScheduler {
 public:
  /// The interval in which the caller calls `advance_tick`.
  static constexpr int kTickMilliseconds = 250;
  /// A piece that became unplanned is not evicted for this long. A rewritten manifest keeps most of
  /// its blocks, which are planned again only once it has been read.
  static constexpr std::uint64_t kGraceTickCount = 8;
  /// Replaces it if a planned piece needs the space, and no blocks are unlisted. It covers the
  /// lookups of replicas that have yet to see the commit or the plan.
  static constexpr std::uint64_t kMinGraceTickCount = 2;
  /// The delay before a retry doubles from one tick up to this.
  static constexpr std::uint64_t kMaxRetryTickCount = 64;
  static constexpr std::uint64_t kWritePauseTickCount = 40;
  /// A piece is unloadable after this many calls of `fail_read`.
  static constexpr std::uint8_t kMaxFailedReadCount = 3;
  /// A request for so few row groups saves about one miss, and one for a manifest or an index
  /// saves the first of two misses in sequence, for many lookups.
  static constexpr std::uint64_t kMaxSmallBlockSize = 64 << 10;

  void set_limits(const FillLimits& limits) { limits_ = limits; }

  /// Records a piece that was found on the disk at start-up.
  void add_stored_piece(const PieceId& id, std::uint64_t size);
  /// A piece is planned while it has a demand, and has the value of its best one. `size` may be an
  /// estimate. Each removal matches an earlier addition.
  void add_demand(const PieceId& id, std::uint64_t size, FillPriority priority);
  void remove_demand(const PieceId& id, FillPriority priority);

  /// One of these four ends each transfer. A failed write pauses all transfers, because each would
  /// spend a request on bytes that the disk cannot take. `fail_read` is for a piece that is missing
  /// or corrupt in the store.
  void complete_transfer(const PieceId& id, std::uint64_t size);
  void fail_transfer(const PieceId& id);
  void fail_write(const PieceId& id);
  void fail_read(const PieceId& id);
  /// Records that a stored piece has disappeared from the disk. Ignores any other piece.
  void record_loss(const PieceId& id);
  void advance_tick();

  /// Call it after any batch of the events above.
  [[nodiscard]] FillActions take_actions();

  /// Whether the last `take_actions` left no transfer, because only more valuable pieces could be
  /// evicted for the next one, or found that writes keep failing.
  bool is_full() const { return is_full_; }
  bool is_stored(const PieceId& id) const;
  /// Whether a piece of an object of `transaction` is planned, is not stored, and may still fit.
  bool will_load_objects(TransactionId transaction) const;
  /// Whether the planned piece `id` exceeds the capacity, or is missing or corrupt in the store.
  /// It is still retried, but nothing should wait for it.
  bool is_unloadable(const PieceId& id) const;
  /// `id` is planned or stored.
  std::uint64_t get_piece_size(const PieceId& id) const { return pieces_.at(id).size; }
  /// Of the stored pieces and those in transfer.
  std::uint64_t get_used_size() const;
  /// Of the planned pieces that are not stored.
  std::uint64_t get_missing_size() const;

 private:
  /// Each state has a queue, in the order that its comment gives.
  enum class State : std::uint8_t {
    kMissing,    ///< By value, with small blocks after all metadata
    kDelayed,    ///< By the tick of the retry
    kLoading,    ///< By age
    kPlanned,    ///< Stored. By value
    kUnplanned,  ///< Stored. By the tick at which it became unplanned
  };
  static constexpr std::size_t kStateCount = 5;

  struct Piece;
  struct QueueEntry {
    std::uint64_t order = 0;
    /// Unique, so that equal orders are first in, first out.
    std::uint64_t sequence = 0;
    Piece* piece = nullptr;

    bool operator<(const QueueEntry& other) const {
      return std::pair(order, sequence) < std::pair(other.order, other.sequence);
    }
  };
  struct Queue {
    absl::btree_set<QueueEntry> entries;
    std::uint64_t size = 0;
  };
  struct Piece {
    PieceId id;
    std::uint64_t size = 0;
    absl::InlinedVector<FillPriority, 2> demands;
    State state = State::kMissing;
    std::uint8_t failed_read_count = 0;
    std::uint32_t failure_count = 0;
    QueueEntry entry;
    /// When it last became planned.
    std::uint64_t demand_tick = 0;
  };

  Queue& get_queue(State state) { return queues_[std::to_underlying(state)]; }
  const Queue& get_queue(State state) const { return queues_[std::to_underlying(state)]; }
  void enqueue_piece(Piece& piece, State state, std::uint64_t order);
  void dequeue_piece(const Piece& piece);
  /// Enqueues a dequeued piece by its demands, or forgets it if it has none and is not stored.
  void classify_piece(Piece& piece, bool is_stored);
  void handle_demand_change(Piece& piece);
  Piece& end_transfer(const PieceId& id);
  void evict_piece(Piece& piece, FillActions& actions);
  /// Evicts unplanned pieces past their grace period while the used size exceeds `size_limit`.
  void evict_unplanned(std::uint64_t size_limit, FillActions& actions,
                       std::uint64_t grace_tick_count = kGraceTickCount);
  /// Whether the pieces that `piece` has replaced may still be in their grace period. It does not
  /// wait for later ones, because continuous writes always leave some.
  bool awaits_unplanned_pieces(const Piece& piece) const;
  /// Returns whether `piece` fits after the evictions that it justifies.
  bool make_space(const Piece& piece, FillActions& actions);

  FillLimits limits_;
  absl::node_hash_map<PieceId, Piece> pieces_;
  std::array<Queue, kStateCount> queues_;
  /// The planned pieces that are not stored, by the transaction of their object.
  absl::btree_map<TransactionId, std::size_t> missing_counts_;
  std::uint64_t tick_ = 0;
  std::uint64_t resume_tick_ = 0;
  std::uint64_t next_sequence_ = 0;
  /// The missing pieces whose write has failed. A nearly full disk accepts smaller ones.
  absl::flat_hash_set<PieceId> unwritten_pieces_;
  /// Pauses since `unwritten_pieces_` was last empty.
  std::uint64_t write_pause_count_ = 0;
  /// Like `is_full_`, but also during transfers.
  bool lacks_space_ = false;
  bool is_full_ = false;
};

}  // namespace fenceline
