#include "cache/resident_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "cache/file_removal.h"
#include "common/assertion.h"
#include "common/byte_order.h"
#include "common/checksum.h"
#include "common/file.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

/// The file of a derived piece starts with `compute_derived_checksum`.
constexpr std::size_t kDerivedHeaderSize = sizeof(std::uint64_t);

/// A smaller store leaves its writeback to the kernel: it cannot accumulate many dirty pages.
constexpr std::uint64_t kMinWritebackCapacity = 1 << 30;
/// A wait for each smaller file would limit the fill by the disk's latency, not its throughput.
constexpr std::uint64_t kMinAwaitedWriteSize = 256 << 10;

std::uint64_t compute_derived_checksum(const PieceId& id, std::string_view bytes) {
  return compute_checksum(bytes).value ^ id.fingerprint.value;
}

std::string format_file_name(const PieceId& id) {
  const ObjectId& object = id.object;
  return fmt::format("{}-{}-{}-{}-{}-{}-{}-{}", object.transaction.epoch,
                     object.transaction.sequence, object.counter, std::to_underlying(object.kind),
                     std::to_underlying(id.kind), id.offset, id.size, id.fingerprint);
}

std::optional<PieceId> parse_file_name(const std::string& name) {
  std::array<std::uint64_t, 8> fields{};
  std::size_t count = 0;
  for (const std::string_view field : absl::StrSplit(name, '-')) {
    if (count == fields.size() || !absl::SimpleAtoi(field, &fields[count++])) return std::nullopt;
  }
  const auto [epoch, sequence, counter, object_kind, piece_kind, offset, size, fingerprint] =
      fields;
  const ObjectId object{{Epoch{static_cast<std::uint32_t>(epoch)}, sequence},
                        static_cast<std::uint32_t>(counter),
                        static_cast<ObjectKind>(object_kind)};
  const PieceId id{object, static_cast<PieceKind>(piece_kind), offset, size, {fingerprint}};
  return format_file_name(id) == name ? std::optional(id) : std::nullopt;
}

/// Whether a file of `file_size` bytes can be the piece `id` of an earlier process.
bool is_recoverable(const PieceId& id, std::uint64_t file_size) {
  if (id.kind == PieceKind::kDerived) return file_size >= kDerivedHeaderSize;
  if (id.kind == PieceKind::kPacked) return file_size > 0;
  return id.kind == PieceKind::kPlanned && file_size == id.size;
}

/// Whether `error_number` describes the state of the process or the kernel, and not of the file.
bool is_resource_shortage(int error_number) {
  return error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM;
}

/// Writes a new piece to the disk now. The kernel would collect gigabytes of dirty pages, and then
/// delay the lookups' reads while it writes them. The wait paces the fill by the disk. It flushes
/// neither the disk's cache nor the journal. See journal/fill-writeback.md.
void write_back_piece(const File& file, PieceKind kind, std::uint64_t size, PieceReadMode mode) {
  // Lookups wait for the load of a staged piece.
  const bool waits = kind != PieceKind::kStaged && size >= kMinAwaitedWriteSize;
  sync_file_range(file.get_descriptor(), 0, 0,
                  SYNC_FILE_RANGE_WRITE | (waits ? SYNC_FILE_RANGE_WAIT_AFTER : 0));
  // Lookups then bypass these pages, which would displace those of the metadata.
  if (waits && kind == PieceKind::kPacked && mode == PieceReadMode::kDirect)
    posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace

PieceId make_derived_piece_id(const Extent& source, std::string_view parameter) {
  PieceId id = make_piece_id(source, PieceKind::kDerived);
  id.fingerprint.value ^= compute_checksum(parameter).value;
  return id;
}

ResidentStore::ResidentStore(std::filesystem::path directory, std::uint64_t capacity,
                             PieceReadMode read_mode)
    : directory_(std::move(directory)), capacity_(capacity), files_(read_mode) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, ignored)) {
    const std::optional<PieceId> id = parse_file_name(entry.path().filename());
    if (!id) continue;
    std::error_code error;
    const std::uint64_t file_size = entry.file_size(error);
    if (!error && is_recoverable(*id, file_size) &&
        reserve_space(compute_allocated_size(file_size))) {
      index_piece(*id, file_size);
    } else {
      remove_cache_file(entry.path());
    }
  }
}

bool ResidentStore::write_piece(const PieceId& id, std::string_view bytes) {
  FENCELINE_ASSERT(id.kind == PieceKind::kDerived || id.kind == PieceKind::kPacked ||
                   bytes.size() == id.size);
  if (contains(id)) return true;
  std::string header;
  if (id.kind == PieceKind::kDerived)
    append_big_endian(header, compute_derived_checksum(id, bytes));
  const std::uint64_t file_size = header.size() + bytes.size();
  if (!reserve_space(compute_allocated_size(file_size))) return false;
  std::error_code ignored;
  // The directory may have been deleted since the last write.
  std::filesystem::create_directories(directory_, ignored);
  // No fsync: a read detects the content that a power loss leaves.
  const std::filesystem::path path = get_path(id);
  errno = 0;
  const File file(path);
  if (file.get_descriptor() >= 0 && file.write(0, header, bytes)) {
    if (capacity_ >= kMinWritebackCapacity)
      write_back_piece(file, id.kind, file_size, files_.get_mode());
    index_piece(id, file_size);
    return true;
  }
  if (is_resource_shortage(errno)) ++shortage_count_;
  remove_cache_file(path);
  size_ -= compute_allocated_size(file_size);
  return false;
}

void ResidentStore::erase_piece(const PieceId& id) { remove_piece(id); }

std::optional<SharedBytes> ResidentStore::read_extent(const Extent& extent, bool may_block) {
  const std::vector<Part> parts = find_parts(extent.object, {extent.offset, extent.size});
  std::optional<std::string> bytes = read_parts(parts, may_block);
  if (!bytes) return std::nullopt;
  if (verify_extent(extent, *bytes)) return SharedBytes(*std::move(bytes));
  if (may_block) {
    for (const Part& part : parts) record_loss(part.piece.id);
  }
  return std::nullopt;
}

std::optional<SharedBytes> ResidentStore::read_derived(const PieceId& id, bool may_block) {
  std::unique_lock lock(mutex_);
  const auto entry = pieces_.find(id);
  if (entry == pieces_.end()) return std::nullopt;
  const StoredPiece piece = entry->second;
  lock.unlock();
  std::optional<std::string> content = read_file(piece, {0, piece.size}, may_block);
  if (!content) return std::nullopt;
  const auto checksum = load_big_endian<std::uint64_t>(content->data());
  SharedBytes bytes =
      SharedBytes(*std::move(content)).slice(kDerivedHeaderSize, piece.size - kDerivedHeaderSize);
  if (checksum == compute_derived_checksum(id, bytes.get_view())) return bytes;
  if (may_block) record_loss(id);
  return std::nullopt;
}

std::optional<SharedBytes> ResidentStore::read_range(const ObjectId& object, ByteRange range) {
  std::optional<std::string> bytes = read_parts(find_parts(object, range), true);
  if (!bytes) return std::nullopt;
  return SharedBytes(*std::move(bytes));
}

std::optional<SharedBytes> ResidentStore::read_piece(const StoredPiece& piece, ByteRange range,
                                                     bool may_block) {
  std::optional<std::string> bytes = read_file(piece, range, may_block);
  if (!bytes) return std::nullopt;
  return SharedBytes(*std::move(bytes));
}

std::optional<std::string> ResidentStore::read_file(const StoredPiece& piece, ByteRange range,
                                                    bool may_block) {
  const PieceReadMode mode = files_.get_mode();
  // Other pieces are read once into memory, so an open file would only hide their deletion.
  const bool is_read_often =
      piece.id.kind == PieceKind::kPacked || piece.id.object.kind == ObjectKind::kIndex;
  if (!may_block && is_read_often && mode != PieceReadMode::kDirect) {
    const std::shared_ptr<const File> file = open_piece(piece);
    if (!file) return std::nullopt;
    return file->read(range.offset, range.length, mode == PieceReadMode::kMemory);
  }
  // Only io_uring reads the descriptors that have O_DIRECT.
  if (!may_block && piece.id.kind == PieceKind::kPacked) return std::nullopt;
  const std::filesystem::path path = get_path(piece.id);
  // A short read sets no error number.
  errno = 0;
  const File file = File::open_existing(path, may_block);
  std::optional<std::string> bytes;
  if (file.get_descriptor() >= 0) {
    // A restart reads the directory at the start of each packed piece, and readahead quadruples
    // that.
    if (piece.id.kind == PieceKind::kPacked && range.offset == 0)
      posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
    bytes = file.read(range.offset, range.length, may_block || mode == PieceReadMode::kMemory);
  }
  if (!bytes && may_block && !is_resource_shortage(errno)) record_loss(piece);
  return bytes;
}

std::shared_ptr<const File> ResidentStore::open_piece(const StoredPiece& piece) {
  return files_.open_file(piece, [&] { return get_path(piece.id); });
}

void ResidentStore::record_loss(const StoredPiece& piece) {
  std::unique_lock lock(mutex_);
  const auto entry = pieces_.find(piece.id);
  if (entry == pieces_.end() || entry->second.generation != piece.generation) return;
  lock.unlock();
  record_loss(piece.id);
}

absl::InlinedVector<StoredPiece, 2> ResidentStore::list_packed_pieces(
    const ObjectId& object, std::optional<std::uint64_t> offset) const {
  absl::InlinedVector<StoredPiece, 2> pieces;
  const std::scoped_lock lock(mutex_);
  for (auto entry = pieces_.lower_bound({object, PieceKind::kPacked});
       entry != pieces_.end() && entry->first.object == object; ++entry) {
    if (!offset || *offset - entry->first.offset < entry->first.size)
      pieces.push_back(entry->second);
  }
  return pieces;
}

bool ResidentStore::contains(const PieceId& id) const {
  const std::scoped_lock lock(mutex_);
  return pieces_.contains(id);
}

bool ResidentStore::contains_range(const ObjectId& object, ByteRange range) const {
  return !find_parts(object, range).empty();
}

auto ResidentStore::list_pieces() const -> std::vector<StoredPiece> {
  const std::scoped_lock lock(mutex_);
  std::vector<StoredPiece> pieces;
  pieces.reserve(pieces_.size());
  for (const auto& [id, piece] : pieces_) pieces.push_back(piece);
  return pieces;
}

std::vector<PieceId> ResidentStore::take_lost_pieces() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(lost_pieces_, {});
}

std::filesystem::path ResidentStore::get_path(const PieceId& id) const {
  return directory_ / format_file_name(id);
}

auto ResidentStore::find_parts(const ObjectId& object, ByteRange range) const -> std::vector<Part> {
  std::vector<Part> parts;
  const std::scoped_lock lock(mutex_);
  const auto first = pieces_.lower_bound({.object = object});
  while (range.length > 0) {
    Part longest;
    for (auto entry = first; entry != pieces_.end() && entry->first.object == object; ++entry) {
      const PieceId& id = entry->first;
      if (id.kind == PieceKind::kDerived || id.kind == PieceKind::kPacked ||
          range.offset < id.offset || range.offset - id.offset >= id.size) {
        continue;
      }
      const std::uint64_t length = std::min(range.length, id.size - (range.offset - id.offset));
      if (length > longest.range.length) longest = {entry->second, {range.offset, length}};
    }
    if (longest.range.length == 0) return {};
    parts.push_back(longest);
    range = {range.offset + longest.range.length, range.length - longest.range.length};
  }
  return parts;
}

std::optional<std::string> ResidentStore::read_parts(const std::vector<Part>& parts,
                                                     bool may_block) {
  std::optional<std::string> result;
  for (const auto& [piece, range] : parts) {
    std::optional<std::string> bytes =
        read_file(piece, {range.offset - piece.id.offset, range.length}, may_block);
    if (!bytes) return std::nullopt;
    if (result) {
      *result += *bytes;
    } else {
      result = std::move(bytes);
    }
  }
  return result;
}

bool ResidentStore::reserve_space(std::uint64_t allocated_size) {
  if ((size_ += allocated_size) <= capacity_) return true;
  size_ -= allocated_size;
  return false;
}

void ResidentStore::index_piece(const PieceId& id, std::uint64_t file_size) {
  const std::scoped_lock lock(mutex_);
  if (!pieces_.emplace(id, StoredPiece{id, file_size, next_generation_++}).second) {
    size_ -= compute_allocated_size(file_size);
  } else if (id.kind == PieceKind::kStaged) {
    staged_size_ += compute_allocated_size(file_size);
  }
}

bool ResidentStore::remove_piece(const PieceId& id) {
  std::unique_lock lock(mutex_);
  const auto entry = pieces_.extract(id);
  lock.unlock();
  if (entry.empty()) return false;
  remove_cache_file(get_path(id));
  files_.close_file(entry.mapped());
  const std::uint64_t allocated_size = compute_allocated_size(entry.mapped().size);
  FENCELINE_ASSERT(allocated_size <= size_);
  size_ -= allocated_size;
  if (id.kind == PieceKind::kStaged) staged_size_ -= allocated_size;
  return true;
}

void ResidentStore::record_loss(const PieceId& id) {
  static auto& loss_count = get_counter("fenceline_cache_lost_pieces_total",
                                        "Pieces whose file was missing or failed verification");
  if (!remove_piece(id)) return;
  loss_count.Increment();
  const std::scoped_lock lock(mutex_);
  if (id.kind != PieceKind::kStaged) lost_pieces_.push_back(id);
}

}  // namespace fenceline
