#include "residency/fill_source.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "block_storage/chunk_decoder.h"
#include "block_storage/index_shard.h"
#include "block_storage/manifest_section.h"
#include "cache/resident_store.h"
#include "residency/read_priority.h"

namespace fenceline {
namespace {

/// Bounds the peer requests that precede a read from the store.
constexpr std::size_t kMaxPeerCount = 4;
constexpr std::size_t kNoRank = std::numeric_limits<std::size_t>::max();

std::size_t find_rank(const MemberIds& owners, MemberId member) {
  const auto entry = std::ranges::find(owners, member);
  return entry == owners.end() ? kNoRank : static_cast<std::size_t>(entry - owners.begin());
}

/// Returns one list for each file of the block, in the order of the file.
std::vector<std::vector<RowGroup>> list_row_groups(const ManifestBlock& stored,
                                                   const KeyRange& bounds) {
  std::vector<std::vector<RowGroup>> groups(stored.block.get_file_count());
  if (stored.last_key < bounds.lower || (bounds.upper && stored.first_key >= *bounds.upper))
    return groups;
  const Result<Block> block = decompress_block(stored);
  if (!block) return groups;
  for (const RowGroup& group : find_row_groups(*block, {&bounds, 1}))
    groups[block->get_file_index(group.extent)].push_back(group);
  for (std::vector<RowGroup>& file_groups : groups)
    std::ranges::sort(file_groups, {}, [](const RowGroup& group) { return group.extent.offset; });
  return groups;
}

/// Returns the priority of the pieces that the owner with `owner_rank` holds for `target`.
std::uint8_t compute_piece_priority(const ResidencyTarget& target, std::size_t owner_rank) {
  // A piece with all columns is also a copy of the narrow ones.
  return std::max(target.priority, owner_rank < target.copy_count
                                       ? std::min(target.narrow_priority, kPopularPriority)
                                       : target.narrow_priority);
}

}  // namespace

AssignedRanges list_assigned_ranges(const TablePlan& plan, const TablePlan& previous_plan,
                                    MemberId member) {
  AssignedRanges ranges;
  for (std::size_t index = 0; index < plan.ranges.size(); ++index) {
    const OwnedRange& owned = plan.ranges[index];
    const std::size_t rank = find_rank(owned.owners, member);
    const std::size_t next_rank = find_rank(owned.next_owners, member);
    if (rank == kNoRank && next_rank == kNoRank) continue;
    AssignedRange range{
        index, plan.get_key_bounds(index), {owned.lower_hash}, std::min(rank, next_rank)};
    if (next_rank < rank) range.incoming_copy_id = plan.compute_copy_id(index, next_rank);
    if (index + 1 < plan.ranges.size()) range.hashes.last = plan.ranges[index + 1].lower_hash - 1;
    const OwnedRange& previous =
        previous_plan.ranges[previous_plan.find_key_range(owned.lower_key)];
    for (const MemberIds* owners : {&owned.owners, &owned.next_owners, &previous.owners}) {
      for (const MemberId owner : *owners) {
        if (owner != member && range.peers.size() < kMaxPeerCount &&
            !std::ranges::contains(range.peers, owner)) {
          range.peers.push_back(owner);
        }
      }
    }
    ranges.push_back(std::make_shared<const AssignedRange>(std::move(range)));
  }
  return ranges;
}

PieceColumns::PieceColumns(const TableDefinition& definition, ColumnMask mask) {
  const auto add_column = [&](TypedColumns& list, ColumnId id) {
    list.emplace_back(id, std::to_underlying(get_chunk_type(definition.get_column(id).type)));
  };
  for (const ColumnDefinition& column : definition.columns) {
    if (is_subset(get_column_bit(column.id), mask)) add_column(columns, column.id);
  }
  for (const ColumnId id : definition.primary_key) add_column(key_columns, id);
}

PieceLayout PieceColumns::make_layout(const Block& block, const ObjectReference& file) const {
  const auto locate_columns = [&](const TypedColumns& list) {
    FileColumns stored;
    for (const auto& [id, type] : list) {
      if (const std::optional<std::size_t> position = block.find_column_position(id))
        stored.push_back({static_cast<std::uint32_t>(*position), type});
    }
    return stored;
  };
  PieceLayout layout{file.checksum, locate_columns(columns), locate_columns(key_columns)};
  if (layout.key_columns.size() < key_columns.size()) layout.key_columns.clear();
  // Two tables that share the file then share the piece, whatever the order of their columns.
  std::ranges::sort(layout.columns, {}, &FileColumn::position);
  return layout;
}

PieceId FillSource::compute_key() const {
  return make_derived_piece_id(extent, encode_section_bounds(range->bounds));
}

std::optional<PieceId> FillSource::find_metadata_piece() const {
  if (!inline_bytes.empty()) return std::nullopt;
  if (extent.object.kind == ObjectKind::kManifest && range->bounds != KeyRange())
    return compute_key();
  return make_piece_id(extent, PieceKind::kPlanned);
}

std::vector<FillSource> list_fill_sources(const PartitionView& partition,
                                          const TableAssignment& assignment) {
  const TablePlan& plan = *assignment.plan;
  const AssignedRanges& ranges = assignment.ranges;
  std::vector<FillSource> sources;
  const ResidencyTarget& target = plan.find_target(partition.lower_bound);
  const std::size_t metadata_copy_count = std::max(target.metadata_copy_count, target.copy_count);
  if (metadata_copy_count == 0) return sources;
  const auto add_source = [&](const Extent& extent, const auto& range) -> FillSource& {
    return sources.emplace_back(
        FillSource{.extent = extent,
                   .range = range,
                   .partition_bound = EncodedKey(partition.lower_bound),
                   .priority = compute_piece_priority(target, range->owner_rank),
                   .estimated_metadata_size = extent.size});
  };
  std::string_view previous_key;
  for (const ManifestEntry& entry : partition.content.list_manifests()) {
    const std::size_t first_index = plan.find_key_range(previous_key);
    const std::size_t last_index =
        entry.last_key.empty() ? plan.ranges.size() - 1 : plan.find_key_range(entry.last_key);
    previous_key = entry.last_key;
    for (const auto& range : ranges) {
      const bool holds_blocks = range->owner_rank < plan.count_copies(target, plan.narrow_columns);
      if (range->range_index < first_index || range->range_index > last_index ||
          range->owner_rank >= metadata_copy_count || (entry.is_inline() && !holds_blocks)) {
        continue;
      }
      const std::size_t range_count = last_index - first_index + 1;
      FillSource& source = add_source(entry.object.get_extent(), range);
      source.inline_bytes = entry.inline_bytes;
      source.holds_blocks = holds_blocks;
      if (holds_blocks)
        source.columns = range->owner_rank < target.copy_count ? assignment.all_columns
                                                               : assignment.narrow_columns;
      source.estimated_metadata_size = entry.object.size / range_count + 1;
      source.estimated_block_size = entry.byte_count / range_count + 1;
    }
  }
  for (const auto& range : ranges) {
    if (range->owner_rank >= metadata_copy_count) continue;
    for (const IndexPart& part : list_index_parts(partition.content, range->hashes)) {
      FillSource& source = add_source(part.extent, range);
      source.page_hashes = part.page_hashes;
      source.holds_blocks = part.page_hashes.has_value();
      source.estimated_block_size = 1;
    }
  }
  return sources;
}

std::vector<BlockPiece> list_block_pieces(const FillSource& source, std::string_view metadata,
                                          std::optional<ObjectId> selected_object) {
  std::vector<BlockPiece> pieces;
  const auto add_piece = [&](std::vector<Extent> extents, Checksum fingerprint) {
    if (extents.empty()) return;
    std::ranges::sort(extents, {}, &Extent::offset);
    const std::uint64_t offset = extents.front().offset;
    const std::uint64_t end = extents.back().offset + extents.back().size;
    const PieceId id{extents.front().object, PieceKind::kPlanned, offset, end - offset,
                     fingerprint};
    pieces.emplace_back(id, std::move(extents));
  };
  if (const auto& hashes = source.page_hashes) {
    if (const auto directory = ShardDirectory::parse_directory(source.extent.object, metadata)) {
      add_piece(directory->locate_pages(hashes->first, hashes->last), source.extent.checksum);
      add_piece(directory->locate_filters(hashes->first, hashes->last), source.extent.checksum);
    }
    return pieces;
  }
  // A plan can leave a source only its metadata while the transfer of a block is queued.
  if (!source.columns) return pieces;
  const Result<Manifest> section = decode_manifest_section(source.extent.object, metadata);
  if (!section) return pieces;
  for (const ManifestBlock& stored : section->blocks) {
    std::optional<std::vector<std::vector<RowGroup>>> groups_by_file;
    for (std::size_t index = 0; index < stored.block.get_file_count(); ++index) {
      const ObjectReference& file = stored.block.get_file(index);
      if (file.id != selected_object.value_or(file.id)) continue;
      if (!groups_by_file) groups_by_file = list_row_groups(stored, source.range->bounds);
      std::vector<RowGroup>& groups = (*groups_by_file)[index];
      if (groups.empty()) continue;
      PieceLayout layout = source.columns->make_layout(stored.block, file);
      // A piece spans the gaps between a file's slices, so a replaced row group leaves it valid.
      add_piece(groups | std::views::transform(&RowGroup::extent) | std::ranges::to<std::vector>(),
                layout.compute_fingerprint());
      pieces.back().id.kind = PieceKind::kPacked;
      pieces.back().layout = std::move(layout);
      pieces.back().row_groups = std::move(groups);
    }
  }
  return pieces;
}

std::vector<ListedPiece> summarize_pieces(std::span<const BlockPiece> pieces) {
  std::vector<ListedPiece> listed;
  for (const BlockPiece& piece : pieces) {
    std::uint64_t size = piece.row_groups.empty() ? piece.id.size : 1;
    for (const RowGroup& group : piece.row_groups) {
      for (const FileColumn& column : piece.layout.columns)
        size += group.chunk_sizes.at(column.position);
    }
    listed.push_back({piece.id, size});
  }
  return listed;
}

}  // namespace fenceline
