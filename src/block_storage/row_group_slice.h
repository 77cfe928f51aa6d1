#pragma once

#include <span>
#include <string>

#include "block_storage/chunk_decoder.h"
#include "block_storage/row_selector.h"

/// A slice is the rows of a row group that a lookup needs, in a compact form that is sent between
/// servers and cached, but never stored. Its request describes the physical layout, so that the
/// server that has the row group evaluates it without a catalog.
namespace fenceline {

struct ChunkLocation {
  /// Relative to the row group.
  std::size_t offset = 0;
  /// 0 for a column that the row group does not store, and that the slice omits.
  std::size_t size = 0;
  ChunkType type = ChunkType::kBoolean;
};

/// Equal arguments give equal bytes, so the request serves as a cache key.
std::string encode_slice_request(std::size_t row_count, std::span<const ChunkLocation> chunks,
                                 const RowSelector& selector);

/// `request` may be any bytes. Returns an empty string if the slice would be too large to send.
/// Errors: kCorruptData.
[[nodiscard]] Result<std::string> evaluate_slice_request(std::string_view row_group_bytes,
                                                         std::string_view request);

/// Returns one column for each of `chunks`, which is null for an empty one.
/// Errors: kCorruptData, also for an empty `slice`.
[[nodiscard]] Result<RowBatch> decode_slice(std::string_view slice,
                                            std::span<const ChunkLocation> chunks);

}  // namespace fenceline
