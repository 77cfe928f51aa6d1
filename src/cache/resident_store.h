#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <filesystem>
#include <mutex>
#include <optional>
#include <vector>

#include "cache/piece_files.h"
#include "object_store/object_store.h"

namespace fenceline {

/// Identifies the bytes that are computed from `source` and `parameter`.
PieceId make_derived_piece_id(const Extent& source, std::string_view parameter);

/// Holds pieces on disk, one file for each, until their writer erases them. Planned and derived
/// pieces survive a restart. A piece whose file is missing or fails verification is erased and
/// reported as lost, so a corrupt, stale or foreign directory causes only misses. While the process
/// lacks descriptors or memory, reads miss and erase nothing.
/// See journal/resident-store.md. Thread-safe; calls block unless they say otherwise.
class ResidentStore {
 public:
  /// Indexes the files of `directory`. Deletes staged and truncated pieces, and those beyond
  /// `capacity`.
  ResidentStore(std::filesystem::path directory, std::uint64_t capacity,
                PieceReadMode read_mode = PieceReadMode::kBuffered);

  /// Returns whether the piece is stored afterwards: not if it would exceed the capacity, or if the
  /// disk is full or fails. If the piece is a byte range, `bytes` has `id.size` bytes. Writes and
  /// erasures of one piece must not be concurrent.
  [[nodiscard]] bool write_piece(const PieceId& id, std::string_view bytes);
  void erase_piece(const PieceId& id);

  /// Returns the verified bytes. Unless `may_block`, reads only from the kernel's caches.
  std::optional<SharedBytes> read_extent(const Extent& extent, bool may_block = true);
  /// Like `read_extent`, for a derived piece.
  std::optional<SharedBytes> read_derived(const PieceId& id, bool may_block = true);
  /// Returns unverified bytes, if one or several pieces cover `range`.
  std::optional<SharedBytes> read_range(const ObjectId& object, ByteRange range);
  /// Returns unverified bytes. A caller that finds them corrupt calls `record_loss`.
  std::optional<SharedBytes> read_piece(const StoredPiece& piece, ByteRange range, bool may_block);
  void record_loss(const StoredPiece& piece);

  /// The remaining methods do not block.
  /// See `PieceFiles::open_file`.
  std::shared_ptr<const File> open_piece(const StoredPiece& piece);
  bool contains(const PieceId& id) const;
  bool contains_range(const ObjectId& object, ByteRange range) const;
  std::vector<StoredPiece> list_pieces() const;
  /// With an `offset` in `object`, only those whose byte range contains it.
  absl::InlinedVector<StoredPiece, 2> list_packed_pieces(
      const ObjectId& object, std::optional<std::uint64_t> offset = std::nullopt) const;
  /// Returns the planned and derived pieces that reads have found lost since the last call.
  std::vector<PieceId> take_lost_pieces();
  /// The allocated size of all pieces, and of the staged ones among them.
  std::uint64_t get_size() const { return size_; }
  std::uint64_t get_staged_size() const { return staged_size_; }
  /// The writes that have failed for lack of descriptors or memory, and not of disk space.
  std::uint64_t get_shortage_count() const { return shortage_count_; }

 private:
  /// The part `range` of an object, which `piece` holds.
  struct Part {
    StoredPiece piece;
    ByteRange range;
  };

  std::filesystem::path get_path(const PieceId& id) const;
  /// Returns no parts unless they cover all of `range`.
  std::vector<Part> find_parts(const ObjectId& object, ByteRange range) const;
  std::optional<std::string> read_parts(const std::vector<Part>& parts, bool may_block);
  /// If `may_block`, records the loss of a file that is missing, truncated or unreadable.
  std::optional<std::string> read_file(const StoredPiece& piece, ByteRange range, bool may_block);
  bool reserve_space(std::uint64_t allocated_size);
  void index_piece(const PieceId& id, std::uint64_t file_size);
  /// Returns false if the piece was absent.
  bool remove_piece(const PieceId& id);
  void record_loss(const PieceId& id);

  const std::filesystem::path directory_;
  const std::uint64_t capacity_;
  PieceFiles files_;
  /// Includes the writes in progress.
  std::atomic<std::uint64_t> size_ = 0;
  std::atomic<std::uint64_t> staged_size_ = 0;
  std::atomic<std::uint64_t> shortage_count_ = 0;

  mutable std::mutex mutex_;
  /// The pieces of one object are adjacent.
  absl::btree_map<PieceId, StoredPiece> pieces_;
  std::uint64_t next_generation_ = 0;
  std::vector<PieceId> lost_pieces_;
};

}  // namespace fenceline
