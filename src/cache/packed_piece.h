#pragma once

#include <span>
#include <vector>

#include "cache/column_page.h"
#include "cache/piece_id.h"

/// A packed piece holds some columns of some row groups of one Parquet file: a header, a directory,
/// and pages.
///
/// Invariant: a page that passes verification decodes to the rows that its row group's Parquet
/// chunks decode to. The bucket's checksums do not cover pages, and disk space is reused while
/// reads are in progress. So a page's checksum also covers the checksum of its row group, its index
/// there and the piece's layout: bytes from anywhere else fail. See journal/packed-pages.md.
namespace fenceline {

/// Raise it with any change of the pieces' or the packed columns' bytes.
inline constexpr std::uint32_t kPackedFormatVersion = 1;

struct PieceLayout {
  std::string encode_layout() const;
  static PieceLayout decode_layout(RecordReader& input);
  /// See `PieceId::fingerprint`.
  Checksum compute_fingerprint() const;

  Checksum file_checksum;
  FileColumns columns;
  /// The primary key, of which the pages' lower keys consist. Empty if the file lacks a part of it.
  FileColumns key_columns;
};

/// For each requested column, its index in `PieceLayout::columns`.
using ColumnIndexes = absl::InlinedVector<std::uint32_t, kInlinePageColumnCount>;

/// The pages [first, end) of a piece.
struct PageRange {
  std::size_t size() const { return end - first; }

  std::size_t first = 0;
  std::size_t end = 0;
};

/// Its arrays have the same bytes on the disk and in memory. About 0.5% of the size of its piece.
class PieceDirectory {
 public:
  struct GroupEntry {
    /// These three are of the row group's extent.
    Checksum checksum;
    std::uint64_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t first_page = 0;
    /// The rows up to its end, and the gaps in the file before its start, counted from the start of
    /// the piece. A gap is a row group that a change had replaced when the piece was made.
    std::uint32_t end_row = 0;
    std::uint32_t gap_count = 0;
  };

  /// Returns the size of the header and the directory, given the start of a piece.
  static std::size_t read_prefix_size(std::string_view bytes);
  /// `bytes` start with that prefix. Returns nothing unless it is intact and has `fingerprint`.
  static std::optional<PieceDirectory> parse_directory(std::string_view bytes,
                                                       Checksum fingerprint);

  std::size_t get_memory_size() const { return prefix_size_; }
  const PieceLayout& get_layout() const { return layout_; }
  /// In the order of the file, which is the order of their keys.
  std::span<const GroupEntry> get_groups() const { return groups_; }

  /// Returns nothing unless the piece has all of `columns`.
  std::optional<ColumnIndexes> find_columns(std::span<const FileColumn> columns) const;
  std::optional<std::size_t> find_group(const Extent& extent) const;
  PageRange get_pages(std::size_t group) const;
  /// For the first page of a row group, its first key. For another, a bound that is above all keys
  /// of the preceding pages and not above any of its own, or nothing if none is known.
  std::string_view get_lower_key(std::size_t page) const;
  /// Within the piece. `page` may be the number of pages.
  std::uint64_t get_page_offset(std::size_t page) const;

  /// Appends `columns` of `range`, whose bytes are `bytes`. Returns false if a page is corrupt.
  [[nodiscard]] bool verify_pages(PageRange range, std::string_view bytes,
                                  std::span<const std::uint32_t> columns, ColumnPages& pages) const;

 private:
  friend class PieceBuilder;

  struct PageEntry {
    std::uint32_t end_offset = 0;
    std::uint32_t key_end_offset = 0;
  };

  bool is_consistent() const;
  std::uint64_t compute_page_checksum(std::size_t page, std::string_view bytes) const;

  PieceLayout layout_;
  Checksum fingerprint_;
  std::size_t prefix_size_ = 0;
  std::vector<GroupEntry> groups_;
  std::vector<PageEntry> pages_;
  std::string keys_;
};

class PieceBuilder {
 public:
  explicit PieceBuilder(PieceLayout layout);

  /// Add the row groups in the order of the file, each followed by at least one page.
  void add_group(const Extent& extent);
  void add_page(std::string_view lower_key, const ColumnPage& page);
  std::string encode_piece() const;

 private:
  PieceDirectory directory_;
  std::string pages_;
};

/// Whether `bytes` are an intact piece with `fingerprint` that has all of `extents`.
bool verify_packed_piece(std::string_view bytes, Checksum fingerprint,
                         std::span<const Extent> extents);

}  // namespace fenceline
