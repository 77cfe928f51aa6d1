#include "maintenance/index_rebuild.h"

#include <algorithm>

namespace fenceline {

Task<Result<PartitionContent>> rebuild_indexes(WriterServices services,
                                               const TableDefinition& definition,
                                               PartitionContent content) {
  content.indexes.clear();
  const BlockReader reader(services.cache, definition);
  IndexWriter indexes(services, reader, content.get_view());
  indexes.start_build();
  co_return co_await indexes.finish(content);
}

std::optional<PartitionContent> adopt_rebuilt_indexes(ObjectSink& sink,
                                                      const PartitionContent& base,
                                                      const PartitionContent& rebuilt,
                                                      PartitionContent current) {
  std::vector<PartitionIndex> indexes = unpack_indexes(rebuilt.indexes);
  const bool is_unchanged =
      current.get_view().compute_identity() == base.get_view().compute_identity();
  for (PartitionIndex& index : indexes) {
    const std::optional<IndexView> old_index = find_index(base.indexes, index.column);
    const std::optional<IndexView> extended = find_index(current.indexes, index.column);
    // A filter without segments cannot be extended.
    if (!old_index || !extended || (index.segments.empty() && !is_unchanged)) return std::nullopt;
    // A row is either one of `base`, or has its entry in a segment that was written since.
    const std::vector<IndexSegment> segments = extended->unpack_segments();
    const std::vector<IndexSegment> old_segments = old_index->unpack_segments();
    const auto first_new = std::ranges::mismatch(segments, old_segments).in1;
    if (first_new == segments.begin() && !(is_unchanged && segments.empty())) return std::nullopt;
    discard_segments(sink, {segments.begin(), first_new});
    index.segments.insert(index.segments.end(), first_new, segments.end());
    index.changed_row_count = extended->changed_row_count - old_index->changed_row_count;
    index.is_ordered &= is_unchanged || extended->is_ordered;
  }
  // A dropped index stays in the partition until its next change discards the segments.
  for (PartitionIndex& index : unpack_indexes(current.indexes)) {
    if (!find_index(rebuilt.indexes, index.column)) indexes.push_back(std::move(index));
  }
  current.indexes = pack_indexes(indexes);
  return current;
}

}  // namespace fenceline
