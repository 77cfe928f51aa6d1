#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "block_storage/partition_index.h"
#include "cache/packed_piece.h"
#include "cache/residency_plan.h"
#include "catalog/partition_page.h"
#include "schema/table_definition.h"

/// Maps a partition and the ranges that a replica owns to the pieces that it should hold.
namespace fenceline {

/// A range of a table, as one of its owners sees it.
struct AssignedRange {
  std::size_t range_index = 0;
  KeyRange bounds;
  HashInterval hashes;
  /// This replica's lowest index among the owners and the next owners.
  std::size_t owner_rank = 0;
  /// The replicas that may hold its pieces: the other owners in order, then the next and the
  /// previous owners.
  MemberIds peers;
  /// Set if this replica has its rank only as a next owner. See `TablePlan::compute_copy_id`.
  std::optional<std::uint64_t> incoming_copy_id;
};

using AssignedRanges = std::vector<std::shared_ptr<const AssignedRange>>;

/// Returns the ranges of `plan` of which `member` is an owner or a next owner.
AssignedRanges list_assigned_ranges(const TablePlan& plan, const TablePlan& previous_plan,
                                    MemberId member);

/// The columns of a table that a piece should have, and those of its primary key.
struct PieceColumns {
  /// The second element is a value of ChunkType.
  using TypedColumns = std::vector<std::pair<ColumnId, std::uint32_t>>;

  PieceColumns(const TableDefinition& definition, ColumnMask mask);

  /// Omits the columns that `block` does not store.
  PieceLayout make_layout(const Block& block, const ObjectReference& file) const;

  friend bool operator==(const PieceColumns&, const PieceColumns&) = default;

  TypedColumns columns;
  TypedColumns key_columns;
};

/// What one replica should hold of one table.
struct TableAssignment {
  std::shared_ptr<const TablePlan> plan;
  AssignedRanges ranges;
  std::shared_ptr<const PieceColumns> all_columns;
  std::shared_ptr<const PieceColumns> narrow_columns;
};

/// One manifest or index object of a partition, within one assigned range.
struct FillSource {
  /// Equal for the same object and bounds, in any table and plan.
  PieceId compute_key() const;
  /// The piece of the object itself, or of its section. Nothing for an inline manifest.
  std::optional<PieceId> find_metadata_piece() const;

  Extent extent;
  /// Empty unless this is an inline manifest.
  std::string inline_bytes;
  std::shared_ptr<const AssignedRange> range;
  EncodedKey partition_bound;
  /// See `ResidencyTarget::priority`.
  std::uint8_t priority = 0;
  /// Set if `extent` is the directory of an index object. See IndexPart.
  std::optional<HashInterval> page_hashes;
  /// Whether the replica also holds the row groups that the manifest has in the range, or the pages
  /// and filters of `page_hashes`.
  bool holds_blocks = false;
  /// Of those row groups. Otherwise null.
  std::shared_ptr<const PieceColumns> columns;
  /// Whether a plan or a restart made the replica need it, rather than a commit.
  bool is_refill = false;
  /// Of the metadata piece, and of those row groups.
  std::uint64_t estimated_metadata_size = 0;
  std::uint64_t estimated_block_size = 0;
};

std::vector<FillSource> list_fill_sources(const PartitionView& partition,
                                          const TableAssignment& assignment);

/// The row groups of one block, or the pages or filters of one index object, in a range.
struct BlockPiece {
  PieceId id;
  std::vector<Extent> extents;
  /// These two are empty unless the piece is packed.
  PieceLayout layout;
  std::vector<RowGroup> row_groups;
};

struct ListedPiece {
  PieceId id;
  std::uint64_t estimated_size = 0;
};

/// Returns the pieces that `metadata`, the section or the directory of `source`, locates in its
/// range: in all objects, or in `selected_object`. Omits what is malformed.
std::vector<BlockPiece> list_block_pieces(const FillSource& source, std::string_view metadata,
                                          std::optional<ObjectId> selected_object = {});
std::vector<ListedPiece> summarize_pieces(std::span<const BlockPiece> pieces);

}  // namespace fenceline
