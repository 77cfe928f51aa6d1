#pragma once

#include "cache/local_reader.h"
#include "cache/packed_piece.h"

namespace fenceline {

/// Reads the packed pieces on this server's disk, for one operation.
///
/// A call that would have to wait for the disk fails like a miss, and notes its read. The caller
/// then awaits `complete_reads` and repeats the call. So one function without coroutines serves the
/// hits at hand, those that wait, and threads that may block. Not thread-safe.
class PieceReader {
 public:
  struct OpenPiece {
    StoredPiece stored;
    std::shared_ptr<const PieceDirectory> directory;
    /// Of the requested columns.
    ColumnIndexes columns;
  };
  using OpenPieces = absl::InlinedVector<OpenPiece, 2>;

  explicit PieceReader(LocalReader& local_reader, bool may_block = false)
      : local_reader_(local_reader), may_block_(may_block) {}

  /// Returns the pieces of `file` that have all of `columns`, and that cover its `offset`, if
  /// given.
  OpenPieces open_pieces(const ObjectId& file, std::span<const FileColumn> columns,
                         std::optional<std::uint64_t> offset = std::nullopt);
  /// Returns verified pages. A corrupt one makes its piece count as lost.
  std::optional<RowGroupPages> read_pages(const OpenPiece& piece, PageRange range);
  std::optional<RowGroupPages> read_row_group(const Extent& extent,
                                              std::span<const FileColumn> columns);
  /// Builds the piece with `layout` and the row groups in `range` of `file` from the pages of other
  /// pieces. Returns empty bytes unless they have the first and the last of those row groups.
  SharedBytes assemble_piece(const ObjectId& file, ByteRange range, const PieceLayout& layout);

  bool has_pending_reads() const;
  /// `context` gets the wait, and must outlive the task.
  Task<> complete_reads(const ReadContext& context);

 private:
  struct Read {
    StoredPiece piece;
    ByteRange range;
    bool is_pending = false;
    std::optional<SharedBytes> bytes;
  };

  std::shared_ptr<const PieceDirectory> load_directory(const StoredPiece& piece);
  std::optional<SharedBytes> read_bytes(const StoredPiece& piece, ByteRange range);

  LocalReader& local_reader_;
  bool may_block_;
  absl::InlinedVector<Read, 1> reads_;
};

}  // namespace fenceline
