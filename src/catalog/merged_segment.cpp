#include "catalog/merged_segment.h"

#include "block_storage/shard_record.h"
#include "catalog/merged_segment.pb.h"
#include "common/assertion.h"
#include "common/envelope.h"

namespace fenceline {
namespace {

constexpr StoredFormat kMergedSegmentFormat{"FLMS", "merged index segment", kFormatVersion};
constexpr std::uint32_t kMaxShardBitCount = 28;

}  // namespace

IndexShard PackedMergedSegment::select_shard(std::uint64_t hash) const {
  const std::size_t index = get_hash_prefix(hash, shard_bit_count);
  FENCELINE_ASSERT(index < shard_count);
  RecordReader reader(std::string_view(shards).substr(offsets[index / kShardsPerOffset]));
  for (std::size_t count = 0; count < index % kShardsPerOffset; ++count) read_shard(reader);
  return read_shard(reader);
}

std::string encode_merged_segment(const MergedSegment& merged) {
  proto::MergedSegment message;
  for (const ObjectId& id : merged.source_ids) {
    message.add_source_ids(id.transaction.epoch.value);
    message.add_source_ids(id.transaction.sequence);
    message.add_source_ids(id.counter);
  }
  message.set_segment(pack_segments({&merged.segment, 1}));
  message.set_shard_bit_count(static_cast<std::uint32_t>(merged.shard_bit_count));
  return encode_envelope(kMergedSegmentFormat, message);
}

bool is_merged_segment(std::string_view bytes) {
  return bytes.starts_with(kMergedSegmentFormat.magic);
}

Result<MergedSegment> decode_merged_segment(std::string_view bytes) {
  return decode_packed_merged_segment(bytes).transform(&PackedMergedSegment::unpack_merged_segment);
}

Result<PackedMergedSegment> decode_packed_merged_segment(std::string_view bytes) {
  proto::MergedSegment message;
  RETURN_IF_ERROR(decode_envelope(kMergedSegmentFormat, bytes, message));
  const SegmentViews segments = list_segments(message.segment());
  PackedMergedSegment merged{.shard_bit_count = static_cast<int>(message.shard_bit_count())};
  if (!segments.empty()) {
    merged.entry_count = segments.front().entry_count;
    merged.hash_bit_count = segments.front().hash_bit_count;
    merged.shards = segments.front().shards;
  }
  for (RecordReader reader(merged.shards); !reader.is_at_end(); read_shard(reader)) {
    if (merged.shard_count++ % PackedMergedSegment::kShardsPerOffset != 0) continue;
    merged.offsets.push_back(
        static_cast<std::uint32_t>(merged.shards.size() - reader.get_remainder().size()));
  }
  if (segments.size() != 1 || merged.shard_count == 0 || message.source_ids_size() % 3 != 0 ||
      message.shard_bit_count() > kMaxShardBitCount ||
      merged.shard_count > 1UZ << merged.shard_bit_count) {
    return make_error(ErrorCode::kCorruptData,
                      "a merged index segment with shard_bit_count={} and {} shards is malformed",
                      message.shard_bit_count(), merged.shard_count);
  }
  const auto& ids = message.source_ids();
  merged.source_ids.reserve(static_cast<std::size_t>(ids.size() / 3));
  for (int index = 0; index < ids.size(); index += 3) {
    merged.source_ids.push_back({{Epoch{static_cast<std::uint32_t>(ids[index])}, ids[index + 1]},
                                 static_cast<std::uint32_t>(ids[index + 2]),
                                 ObjectKind::kIndex});
  }
  return merged;
}

}  // namespace fenceline
