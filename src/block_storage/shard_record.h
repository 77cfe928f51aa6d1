#pragma once

#include "block_storage/partition_index.h"
#include "common/record_codec.h"

namespace fenceline {

/// Reads one record of `SegmentView::shards`.
inline IndexShard read_shard(RecordReader& reader) {
  const ObjectReference object = read_reference(reader, ObjectKind::kIndex);
  const std::uint64_t size = reader.read_varint();
  return {object, {object.id, object.size - size, size, Checksum{reader.read_big_endian()}}};
}

}  // namespace fenceline
