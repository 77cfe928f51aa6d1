#pragma once

#include <span>
#include <string>

#include "block_storage/chunk_decoder.h"
#include "block_storage/manifest.h"
#include "block_storage/row_selector.h"

/// A slice is the rows of a row group that a lookup needs, in a compact form that is sent between
/// servers and cached, but never stored.
namespace fenceline {

/// Disk caches keep slices across upgrades, so each change of the encoding must raise this.
inline constexpr std::uint8_t kSliceFormatVersion = 1;

struct ChunkLocation {
  /// Relative to the row group.
  std::size_t offset = 0;
  /// 0 for a column that the row group does not store, and that the slice omits.
  std::size_t size = 0;
  ChunkType type = ChunkType::kBoolean;
  /// Of the column in the file.
  std::uint32_t position = 0;
};

/// Returns an empty chunk if `block` does not store `column`.
ChunkLocation locate_chunk(const Block& block, const RowGroup& row_group, ColumnId column,
                           ChunkType type);

/// `selector` uses no empty chunk. `row_group_bytes` may be any bytes. Returns an empty string if
/// the slice would be too large to send. Errors: kCorruptData.
[[nodiscard]] Result<std::string> evaluate_slice(std::string_view row_group_bytes,
                                                 std::size_t row_count,
                                                 std::span<const ChunkLocation> chunks,
                                                 const RowSelector& selector);

/// The same for adjacent `pages`, which have a column for each of `types` that is set.
[[nodiscard]] Result<std::string> evaluate_slice(std::span<const ColumnPage> pages,
                                                 std::span<const std::optional<ChunkType>> types,
                                                 const RowSelector& selector);

/// `columns` are not empty, and have the same size.
std::string encode_slice(std::span<const ColumnVector> columns);

/// Appends the rows of `slice` to `columns`, which have the same size, and returns their number.
/// Errors: kCorruptData, after which `columns` are unusable.
[[nodiscard]] Result<std::size_t> append_slice_rows(std::string_view slice,
                                                    std::span<ColumnVector> columns);

/// Removes all values, and keeps the capacity of `column`.
void reset_column(ColumnVector& column, PhysicalType type);

using SliceTypes = absl::InlinedVector<std::optional<ChunkType>, 32>;

/// `slice` is a result of `evaluate_slice`, and not empty.
std::size_t get_slice_row_count(std::string_view slice);

/// Returns one column for each of `types`. A column whose chunk was empty has no type, and is null.
/// Errors: kCorruptData, also for an empty `slice`.
[[nodiscard]] Result<RowBatch> decode_slice(std::string_view slice,
                                            std::span<const std::optional<ChunkType>> types);

}  // namespace fenceline
