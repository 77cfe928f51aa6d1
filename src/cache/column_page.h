#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "common/bytes.h"
#include "common/record_codec.h"

namespace fenceline {

/// Identifies a column of a Parquet file, and how it is decoded.
struct FileColumn {
  std::uint32_t position = 0;
  /// A value of ChunkType.
  std::uint32_t type = 0;

  friend bool operator==(const FileColumn&, const FileColumn&) = default;
};

inline constexpr std::size_t kInlinePageColumnCount = 16;
using FileColumns = absl::InlinedVector<FileColumn, kInlinePageColumnCount>;

/// Some columns of adjacent rows of one row group: the form in which rows are resident, and in
/// which servers send them to each other. block_storage/page_decoder.h decodes it.
struct ColumnPage {
  std::uint32_t row_count = 0;
  /// Whether the columns are those of block_storage/packed_column.h. Otherwise they are the Parquet
  /// chunks of the whole row group.
  bool is_packed = false;
  absl::InlinedVector<std::string_view, kInlinePageColumnCount> columns;
};

using ColumnPages = absl::InlinedVector<ColumnPage, 2>;

/// The pages of a whole row group, which refer to `storage`.
struct RowGroupPages {
  SharedBytes storage;
  ColumnPages pages;
  /// Whether they are from a piece on this server's disk.
  bool is_resident = false;
};

void append_page(std::string& output, const ColumnPage& page);
/// Returns false if `input` is malformed.
[[nodiscard]] bool read_page(RecordReader& input, std::size_t column_count, ColumnPage& page);

SharedBytes encode_pages(const ColumnPages& pages);
/// Returns nothing if `bytes` are malformed or empty.
std::optional<RowGroupPages> parse_pages(SharedBytes bytes, std::size_t column_count);

}  // namespace fenceline
