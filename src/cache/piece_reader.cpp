#include "cache/piece_reader.h"

#include <algorithm>

#include "cache/disk_tier.h"

namespace fenceline {
namespace {

/// The first read of a directory takes this share of its piece, which is usually enough.
constexpr std::uint64_t kDirectoryFraction = 128;
constexpr std::uint64_t kMinDirectoryReadSize = 4096;

}  // namespace

auto PieceReader::open_pieces(const ObjectId& file, std::span<const FileColumn> columns,
                              std::optional<std::uint64_t> offset) -> OpenPieces {
  OpenPieces pieces;
  DiskTier* disk = local_reader_.get_disk();
  if (disk == nullptr) return pieces;
  for (const StoredPiece& stored : disk->get_resident_store().list_packed_pieces(file, offset)) {
    std::shared_ptr<const PieceDirectory> directory = load_directory(stored);
    if (!directory) continue;
    if (std::optional<ColumnIndexes> indexes = directory->find_columns(columns))
      pieces.emplace_back(stored, std::move(directory), *std::move(indexes));
  }
  return pieces;
}

std::shared_ptr<const PieceDirectory> PieceReader::load_directory(const StoredPiece& piece) {
  MemoryTier& memory = local_reader_.get_memory();
  // Two writes of a piece can differ in their gaps.
  const Extent key{piece.id.object, piece.generation, piece.size, piece.id.fingerprint};
  if (auto cached = memory.find_derived<PieceDirectory>(key, {})) return cached;
  const std::uint64_t estimated_size = kMinDirectoryReadSize + piece.size / kDirectoryFraction;
  std::optional<SharedBytes> bytes = read_bytes(piece, {0, std::min(piece.size, estimated_size)});
  if (!bytes) return nullptr;
  const std::uint64_t size = PieceDirectory::read_prefix_size(bytes->get_view());
  if (size > bytes->size() && size <= piece.size) bytes = read_bytes(piece, {0, size});
  if (!bytes) return nullptr;
  if (auto directory = PieceDirectory::parse_directory(bytes->get_view(), piece.id.fingerprint))
    return memory.insert_derived(key, {}, *std::move(directory));
  local_reader_.get_disk()->get_resident_store().record_loss(piece);
  return nullptr;
}

std::optional<RowGroupPages> PieceReader::read_pages(const OpenPiece& piece, PageRange range) {
  static auto& read_count = get_cache_read_counter("disk");
  const PieceDirectory& directory = *piece.directory;
  const std::uint64_t offset = directory.get_page_offset(range.first);
  std::optional<SharedBytes> bytes =
      read_bytes(piece.stored, {offset, directory.get_page_offset(range.end) - offset});
  std::optional<RowGroupPages> result;
  if (!bytes) return result;
  result.emplace(*std::move(bytes)).is_resident = true;
  if (directory.verify_pages(range, result->storage.get_view(), piece.columns, result->pages)) {
    read_count.Increment();
  } else {
    local_reader_.get_disk()->get_resident_store().record_loss(piece.stored);
    result.reset();
  }
  return result;
}

std::optional<RowGroupPages> PieceReader::read_row_group(const Extent& extent,
                                                         std::span<const FileColumn> columns) {
  for (const OpenPiece& piece : open_pieces(extent.object, columns, extent.offset)) {
    if (const std::optional<std::size_t> group = piece.directory->find_group(extent))
      return read_pages(piece, piece.directory->get_pages(*group));
  }
  return std::nullopt;
}

SharedBytes PieceReader::assemble_piece(const ObjectId& file, ByteRange range,
                                        const PieceLayout& layout) {
  struct Source {
    Extent extent;
    const OpenPiece* piece = nullptr;
    PageRange pages;
  };
  const OpenPieces pieces = open_pieces(file, layout.columns);
  std::map<std::uint64_t, Source> sources;
  for (const OpenPiece& piece : pieces) {
    const PieceLayout& held = piece.directory->get_layout();
    if (held.file_checksum != layout.file_checksum || held.key_columns != layout.key_columns)
      continue;
    for (std::size_t index = 0; index < piece.directory->get_groups().size(); ++index) {
      const PieceDirectory::GroupEntry& group = piece.directory->get_groups()[index];
      if (group.offset - range.offset >= range.length) continue;
      sources[group.offset] = {{file, group.offset, group.size, group.checksum},
                               &piece,
                               piece.directory->get_pages(index)};
    }
  }
  if (!sources.contains(range.offset)) return {};
  const Extent& last = sources.rbegin()->second.extent;
  if (last.offset + last.size != range.offset + range.length) return {};

  PieceBuilder builder(layout);
  for (const auto& [offset, source] : sources) {
    const std::optional<RowGroupPages> group = read_pages(*source.piece, source.pages);
    if (!group) return {};
    builder.add_group(source.extent);
    for (std::size_t index = source.pages.first; const ColumnPage& page : group->pages)
      builder.add_page(source.piece->directory->get_lower_key(index++), page);
  }
  return SharedBytes(builder.encode_piece());
}

std::optional<SharedBytes> PieceReader::read_bytes(const StoredPiece& piece, ByteRange range) {
  for (const Read& read : reads_) {
    if (read.piece.generation == piece.generation && read.range.offset == range.offset &&
        read.range.length == range.length) {
      return read.bytes;
    }
  }
  std::optional<SharedBytes> bytes =
      local_reader_.get_disk()->get_resident_store().read_piece(piece, range, may_block_);
  if (!bytes && !may_block_) reads_.push_back({piece, range, true});
  return bytes;
}

bool PieceReader::has_pending_reads() const {
  return std::ranges::any_of(reads_, &Read::is_pending);
}

Task<> PieceReader::complete_reads(const ReadContext& context) {
  const TimePoint start_time = Clock::now();
  for (Read& read : reads_) {
    if (std::exchange(read.is_pending, false))
      read.bytes = co_await local_reader_.read_piece(read.piece, read.range);
  }
  context.record_wait(WaitReason::kDisk, start_time);
}

}  // namespace fenceline
