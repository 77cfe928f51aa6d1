#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>

#include "catalog/table_version.h"
#include "residency/fill_progress.h"
#include "residency/fill_scheduler.h"
#include "residency/fill_source.h"

namespace fenceline {

/// Keeps the demands of a FillScheduler equal to what the tables and their plans assign to one
/// replica. The blocks of a stored manifest are demanded once the caller has read its section and
/// listed them. Performs no I/O and reads no clock. Not thread-safe.
class FillInventory {
 public:
  /// A manifest whose section is stored, and whose blocks are not yet listed.
  struct Listing {
    TableId table;
    FillSource source;
  };

  FillInventory(MemberId own_id, FillScheduler& scheduler)
      : own_id_(own_id), scheduler_(scheduler) {}

  /// Visits only the partition pages that have changed, or all if `plan` or the columns have.
  void update_table(TableId id, const TableVersion& version, std::shared_ptr<const TablePlan> plan,
                    const TablePlan& previous_plan);
  void remove_table(TableId id);

  std::optional<Listing> take_listing();
  bool has_listings() const { return !listings_.empty(); }
  /// Also counts the manifests whose section is not yet stored.
  bool has_unlisted_blocks() const { return unlisted_count_ > 0; }
  /// `pieces` is the result of `list_block_pieces`. Ignores a manifest that is no longer planned,
  /// and returns false then.
  bool complete_listing(const Listing& listing, std::vector<ListedPiece> pieces);

  /// Returns the source that demands the most row groups of `piece`, which is planned.
  const FillSource& get_source(const PieceId& piece) const;
  /// Call it after the scheduler has stored, evicted or lost `piece`.
  void handle_piece_change(const PieceId& piece);

  /// While the disk has no space for further pieces, every incoming range counts as complete.
  void set_full(bool is_full);
  /// Returns nothing if the progress is the same as at the last call.
  std::optional<std::vector<TableFillProgress>> take_progress();

 private:
  struct Entry {
    TableId table;
    FillSource source;
    /// Nothing until they are listed.
    std::optional<std::vector<ListedPiece>> block_pieces;
    /// The value of `revision_` when a page last named it.
    std::uint64_t revision = 0;
  };

  struct Table : TableAssignment {
    /// By `FillSource::compute_key`.
    absl::node_hash_map<PieceId, Entry> entries;
    /// The keys of the entries of each page, by the checksum of the page.
    absl::flat_hash_map<Checksum, std::vector<PieceId>> pages;
    /// Nothing if it must be computed again.
    std::optional<TableFillProgress> progress;
  };

  std::vector<PieceId> add_page(TableId id, Table& table, const PartitionPage& page,
                                bool is_refill);
  void set_source(Entry& entry, FillSource source);
  /// Calls `visit(piece, estimated_size, priority)` for each piece that `entry` demands.
  static void visit_demands(const Entry& entry, const auto& visit);
  void add_demands(const Entry& entry);
  void remove_demands(const Entry& entry);
  void queue_listing(const Entry& entry);
  Entry* find_unlisted_entry(TableId table, const PieceId& key);
  void invalidate_progress(TableId table);
  std::vector<std::uint64_t> list_complete_copies(const Table& table) const;
  TableFillProgress compute_progress(TableId id, const Table& table) const;

  MemberId own_id_;
  FillScheduler& scheduler_;
  std::map<TableId, Table> tables_;
  absl::flat_hash_map<PieceId, absl::InlinedVector<const Entry*, 1>> entries_by_piece_;
  /// Tables and keys. An element may be outdated.
  std::deque<std::pair<TableId, PieceId>> listings_;
  std::size_t unlisted_count_ = 0;
  std::uint64_t revision_ = 0;
  bool has_new_progress_ = false;
  bool is_full_ = false;
};

}  // namespace fenceline
