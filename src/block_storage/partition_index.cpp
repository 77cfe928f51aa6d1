#include "block_storage/partition_index.h"

#include <bit>
#include <ranges>

#include "block_storage/shard_record.h"
#include "common/checksum.h"

namespace fenceline {
namespace {

/// Above the column ID in the header of an index.
constexpr std::uint64_t kUnfinishedFlag = std::uint64_t{1} << 33;
constexpr std::uint64_t kInlinePageFlag = std::uint64_t{1} << 34;

std::size_t get_shard_index(const IndexSegment& segment, std::uint64_t hash) {
  return get_hash_prefix(hash, std::countr_zero(segment.shards.size()));
}

IndexView read_index(RecordReader& reader) {
  const std::uint64_t header = reader.read_varint();
  return {ColumnId{static_cast<std::uint32_t>(header >> 1)},
          (header & 1) != 0,
          reader.read_varint(),
          reader.read_sized_bytes(),
          reader.read_sized_bytes(),
          (header & kUnfinishedFlag) != 0 ? reader.read_sized_bytes() : std::string_view(),
          (header & kInlinePageFlag) != 0 ? reader.read_sized_bytes() : std::string_view()};
}

std::vector<IndexSegment> unpack_segments(const IndexView& index) {
  return list_segments(index.segments) | std::views::transform(&SegmentView::unpack_segment) |
         std::ranges::to<std::vector>();
}

std::string pack_backfill(const BackfillState& state) {
  std::string packed;
  append_varint(packed, state.id.epoch.value);
  append_varint(packed, state.id.sequence);
  append_sized_bytes(packed, state.end_position);
  append_varint(packed, state.remaining_row_count);
  append_varint(packed, state.segment_count);
  return packed;
}

std::optional<BackfillState> unpack_backfill(std::string_view packed) {
  if (packed.empty()) return std::nullopt;
  RecordReader reader(packed);
  return BackfillState{
      {Epoch{static_cast<std::uint32_t>(reader.read_varint())}, reader.read_varint()},
      EncodedKey(reader.read_sized_bytes()),
      reader.read_varint(),
      reader.read_varint()};
}

/// Calls `visit(shard, its_hashes)` for each shard that holds hashes of `interval`.
void visit_shards(const ContentView& content, HashInterval interval, const auto& visit) {
  for (RecordReader reader(content.indexes); !reader.is_at_end();) {
    for (const IndexSegment& segment : unpack_segments(read_index(reader))) {
      const std::uint64_t mask = HashInterval().last >> std::countr_zero(segment.shards.size());
      const std::size_t last = get_shard_index(segment, interval.last);
      for (std::size_t index = get_shard_index(segment, interval.first); index <= last; ++index) {
        // See `load_resident_version`.
        if (segment.shards[index].object == ObjectReference{{.kind = ObjectKind::kIndex}}) continue;
        const std::uint64_t first_hash = index * (mask + 1);
        visit(segment.shards[index], HashInterval{first_hash, first_hash | mask});
      }
    }
  }
}

}  // namespace

const IndexShard& IndexSegment::select_shard(std::uint64_t hash) const {
  return shards[get_shard_index(*this, hash)];
}

std::vector<IndexSegment> take_backfilled_segments(PartitionIndex& index) {
  if (!index.backfill) return {};
  auto taken = index.segments | std::views::take(index.backfill->segment_count) |
               std::ranges::to<std::vector>();
  index.segments.erase(index.segments.begin(), index.segments.begin() + std::ssize(taken));
  return taken;
}

ObjectId SegmentView::get_id() const {
  RecordReader reader(shards);
  return read_reference(reader, ObjectKind::kIndex).id;
}

IndexShard SegmentView::select_shard(std::uint64_t hash) const {
  absl::InlinedVector<RecordReader, 64> readers;
  RecordReader reader(shards);
  do {
    readers.push_back(reader);
    read_shard(reader);
  } while (!reader.is_at_end());
  return read_shard(readers[get_hash_prefix(hash, std::countr_zero(readers.size()))]);
}

IndexSegment SegmentView::unpack_segment() const {
  IndexSegment segment{entry_count, {}, hash_bit_count};
  // Even a truncated record yields a shard, whose read then fails.
  RecordReader reader(shards);
  do {
    segment.shards.push_back(read_shard(reader));
  } while (!reader.is_at_end());
  return segment;
}

std::string pack_segments(std::span<const IndexSegment> segments) {
  std::string packed;
  for (const IndexSegment& segment : segments) {
    std::string shards;
    for (const IndexShard& shard : segment.shards) {
      append_reference(shards, shard.object);
      append_varint(shards, shard.directory.size);
      append_big_endian(shards, shard.directory.checksum.value);
    }
    append_varint(packed, segment.entry_count);
    // Format 2 has its shards here, and never an empty list of them.
    append_sized_bytes(packed, {});
    append_varint(packed, static_cast<std::uint64_t>(segment.hash_bit_count));
    append_sized_bytes(packed, shards);
  }
  return packed;
}

SegmentViews list_segments(std::string_view packed) {
  SegmentViews segments;
  for (RecordReader reader(packed); !reader.is_at_end();) {
    SegmentView segment{reader.read_varint(), reader.read_sized_bytes(), kMinHashBitCount};
    if (segment.shards.empty()) {
      segment.hash_bit_count = static_cast<int>(
          std::clamp<std::uint64_t>(reader.read_varint(), kMinHashBitCount, kMaxHashBitCount));
      segment.shards = reader.read_sized_bytes();
    }
    segments.push_back(segment);
  }
  return segments;
}

std::uint64_t hash_index_value(std::string_view encoded_value) {
  return compute_checksum(encoded_value).value;
}

std::string pack_indexes(std::span<const PartitionIndex> indexes) {
  std::string packed;
  for (const PartitionIndex& index : indexes) {
    append_varint(packed, std::uint64_t{index.column.value} << 1 | (index.is_ordered ? 1U : 0U) |
                              (index.backfill ? kUnfinishedFlag : 0U) |
                              (index.inline_page.empty() ? 0U : kInlinePageFlag));
    append_varint(packed, index.changed_row_count);
    append_sized_bytes(packed, index.filter);
    append_sized_bytes(packed, pack_segments(index.segments));
    if (index.backfill) append_sized_bytes(packed, pack_backfill(*index.backfill));
    if (!index.inline_page.empty()) append_sized_bytes(packed, index.inline_page);
  }
  return packed;
}

std::vector<PartitionIndex> unpack_indexes(std::string_view packed) {
  std::vector<PartitionIndex> indexes;
  for (RecordReader reader(packed); !reader.is_at_end();) {
    const IndexView view = read_index(reader);
    indexes.push_back({view.column, view.is_ordered, view.changed_row_count,
                       std::string(view.filter), unpack_segments(view),
                       unpack_backfill(view.backfill), std::string(view.inline_page)});
  }
  return indexes;
}

std::optional<IndexView> find_index(std::string_view packed, ColumnId column) {
  for (RecordReader reader(packed); !reader.is_at_end();) {
    const IndexView index = read_index(reader);
    if (index.column == column && index.backfill.empty()) return index;
  }
  return std::nullopt;
}

std::optional<BackfillState> find_backfill(std::string_view packed, ColumnId column) {
  for (RecordReader reader(packed); !reader.is_at_end();) {
    const IndexView index = read_index(reader);
    if (index.column == column && !index.backfill.empty()) return unpack_backfill(index.backfill);
  }
  return std::nullopt;
}

std::vector<ObjectReference> list_index_objects(const ContentView& content, HashInterval interval) {
  std::vector<ObjectReference> objects;
  visit_shards(content, interval,
               [&](const IndexShard& shard, HashInterval) { objects.push_back(shard.object); });
  return objects;
}

std::vector<IndexPart> list_index_parts(const ContentView& content, HashInterval interval) {
  constexpr std::uint64_t kMaxUndividedSize = 32 << 10;
  std::vector<IndexPart> parts;
  visit_shards(content, interval, [&](const IndexShard& shard, HashInterval hashes) {
    const HashInterval common{std::max(hashes.first, interval.first),
                              std::min(hashes.last, interval.last)};
    if ((common.first == hashes.first && common.last == hashes.last) ||
        shard.object.size <= kMaxUndividedSize) {
      parts.emplace_back(shard.object.get_extent());
    } else {
      parts.emplace_back(shard.directory, common);
    }
  });
  return parts;
}

std::uint64_t compute_index_size(const ContentView& content) {
  std::uint64_t size = 0;
  for (const ObjectReference& object : list_index_objects(content)) size += object.size;
  return size;
}

}  // namespace fenceline
