#pragma once

#include <deque>
#include <vector>

#include "transaction/spill_file.h"

namespace fenceline {

struct RunChunk {
  /// Empty if the chunk is in the spill file.
  std::vector<ColumnVector> columns;
  SpilledChunk spilled;
};

/// Chunks whose rows are sorted by their last column, the sort key.
using SortedRun = std::deque<RunChunk>;

/// Merges runs, of which it holds one chunk each. Calls block.
class RunMerger {
 public:
  /// `file` may be null if no chunk is spilled.
  RunMerger(const SpillFile* file, std::vector<SortedRun> runs);

  /// Returns the next rows: at most one chunk's worth of each run, in no order, whose keys lie
  /// between those of earlier and of later calls. Returns no columns at the end.
  Result<std::vector<ColumnVector>> read_key_range();

 private:
  struct Cursor {
    const ColumnVector& get_keys() const { return columns.back(); }
    std::string_view get_last_key() const { return get_keys().get_bytes(get_keys().size() - 1); }
    bool is_chunk_consumed() const { return columns.empty() || row == get_keys().size(); }

    SortedRun chunks;
    std::vector<ColumnVector> columns;
    std::size_t row = 0;
  };

  const SpillFile* file_;
  std::vector<Cursor> cursors_;
};

}  // namespace fenceline
