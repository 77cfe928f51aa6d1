#pragma once

#include <optional>

#include "block_storage/index_writer.h"

/// Rebuilds the degraded indexes of a partition while other transactions extend them.
namespace fenceline {

/// Returns `content` with new indexes. Discards nothing of `content`.
Task<Result<PartitionContent>> rebuild_indexes(WriterServices services,
                                               const TableDefinition& definition,
                                               PartitionContent content);

/// `rebuilt` is the result of `rebuild_indexes` for `base`, and `current` is a later content of the
/// same partition and definition. Returns `current` with the rebuilt segments in place of those
/// that it still shares with `base`, and discards the latter. Returns nothing if a changed index
/// shares no segment, and the transaction must then be rolled back.
std::optional<PartitionContent> adopt_rebuilt_indexes(ObjectSink& sink,
                                                      const PartitionContent& base,
                                                      const PartitionContent& rebuilt,
                                                      PartitionContent current);

}  // namespace fenceline
