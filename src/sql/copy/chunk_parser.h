#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "schema/column_vector.h"
#include "sql/copy/copy_format.h"

namespace fenceline {

struct ChunkError {
  Error error;
  /// One-based, within the chunk.
  std::size_t line = 0;
  /// Empty if the error concerns the whole row.
  std::string column;
};

struct ParsedChunk {
  /// In the order of the format's columns.
  std::vector<ColumnVector> columns;
  std::size_t row_count = 0;
  std::size_t line_count = 0;
  /// The chunk contains the end marker.
  bool is_end_of_data = false;
  std::optional<ChunkError> error;
};

/// Parses a chunk of `ChunkSplitter` up to its first error. The first chunk holds the header line.
ParsedChunk parse_chunk(const CopyFormat& format, const std::string& chunk, bool is_first);

}  // namespace fenceline
