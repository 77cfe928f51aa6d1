#include "catalog/merged_segment.h"

#include "catalog/merged_segment.pb.h"
#include "common/envelope.h"

namespace fenceline {
namespace {

constexpr StoredFormat kMergedSegmentFormat{"FLMS", "merged index segment", kFormatVersion};
constexpr std::uint32_t kMaxShardBitCount = 28;

}  // namespace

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
  proto::MergedSegment message;
  RETURN_IF_ERROR(decode_envelope(kMergedSegmentFormat, bytes, message));
  const SegmentViews segments = list_segments(message.segment());
  MergedSegment merged{.shard_bit_count = static_cast<int>(message.shard_bit_count())};
  if (!segments.empty()) merged.segment = segments.front().unpack_segment();
  if (segments.size() != 1 || message.source_ids_size() % 3 != 0 ||
      message.shard_bit_count() > kMaxShardBitCount ||
      merged.segment.shards.size() > 1UZ << merged.shard_bit_count) {
    return make_error(ErrorCode::kCorruptData,
                      "a merged index segment with shard_bit_count={} and {} shards is malformed",
                      message.shard_bit_count(), merged.segment.shards.size());
  }
  const auto& ids = message.source_ids();
  for (int index = 0; index < ids.size(); index += 3) {
    merged.source_ids.push_back({{Epoch{static_cast<std::uint32_t>(ids[index])}, ids[index + 1]},
                                 static_cast<std::uint32_t>(ids[index + 2]),
                                 ObjectKind::kIndex});
  }
  return merged;
}

}  // namespace fenceline
