#pragma once

#include "block_storage/manifest.h"
#include "block_storage/row_selector.h"
#include "cache/packed_piece.h"

/// Finds the resident pages of a key range without a decoded list of row groups.
///
/// Invariant: the pages that are found hold only rows of the manifest that is asked for. A piece
/// outlives manifests: it may still have a row group that a correction has replaced, or lack one
/// that an older manifest references. So only the manifest says which runs of a file count, and
/// the piece's directory must show all rows of a run without a gap.
namespace fenceline {

/// Row groups that are adjacent both in a manifest and in their file.
struct RowGroupRun {
  ObjectReference file;
  EncodedKey first_key;
  EncodedKey last_key;
  std::uint64_t row_count = 0;
  /// An index into `ManifestRuns::blocks`.
  std::size_t block_index = 0;
  /// Of the first row group. Set only for a slice, whose file can have many pieces.
  std::optional<std::uint64_t> file_offset;
};

/// The runs of a manifest or a section: one for each block, unless it has slices.
struct ManifestRuns {
  [[nodiscard]] static Result<ManifestRuns> list_runs(const Manifest& manifest);

  std::size_t get_memory_size() const;
  std::span<const RowGroupRun> find_runs(const KeyRange& range) const;

  /// In key order.
  std::vector<RowGroupRun> runs;
  /// Only their `column_ids` and `constants` are set. Adjacent blocks that agree share an element.
  std::vector<Block> blocks;
};

/// Returns the indexes of the row groups of `run` that may have keys in `range`, which overlaps
/// `run`. Returns nothing unless the piece holds the whole run.
std::optional<RowRange> find_run_groups(const PieceDirectory& directory, const RowGroupRun& run,
                                        const KeyRange& range);

/// Omits the leading and trailing `pages` that have no key in `range`. Leaves at least one.
PageRange narrow_pages(const PieceDirectory& directory, PageRange pages, const KeyRange& range);

}  // namespace fenceline
