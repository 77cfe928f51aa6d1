#pragma once

#include <cstdint>
#include <string_view>

#include "schema/column_vector.h"

/// Decodes the Parquet column chunks that `encode_parquet` writes, without the file's footer. The
/// Parquet library cannot skip to a row cheaply; see journal/owner-evaluation.md.
namespace fenceline {

/// Determines the Parquet type and the encoding of a chunk. Peer messages carry the values.
enum class ChunkType : std::uint8_t {
  kBoolean,
  kInt32,
  kInt64,
  kFloat,
  kDouble,
  kByteArray,
  kUuid,
  kWideDecimal,
};

ChunkType get_chunk_type(const DataType& type);
PhysicalType get_physical_type(ChunkType type);

/// The rows [first, end) of a row group.
struct RowRange {
  std::size_t size() const { return end - first; }

  std::size_t first = 0;
  std::size_t end = 0;
};

/// Decompresses only the pages that hold `rows`. `chunk` may be any bytes. Errors: kCorruptData.
[[nodiscard]] Result<ColumnVector> decode_column_chunk(std::string_view chunk, ChunkType type,
                                                       RowRange rows);

/// Appends the same rows to `column`, which has the physical type of `type`.
[[nodiscard]] Status append_column_chunk(std::string_view chunk, ChunkType type, RowRange rows,
                                         ColumnVector& column);

/// What a Parquet footer states about the pages of a chunk, which all have one encoding.
struct ChunkPages {
  std::uint64_t count = 0;
  /// A value of Parquet's `Encoding`.
  std::uint64_t encoding = 0;
  /// Includes the page headers.
  std::uint64_t uncompressed_size = 0;
};

/// Reads only the page headers. Errors: kCorruptData.
[[nodiscard]] Result<ChunkPages> read_chunk_pages(std::string_view chunk);

}  // namespace fenceline
