#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>

#include "cache/placement.h"
#include "common/record_codec.h"

/// The body and the result of PeerRequestKind::kIndexProbe. Both are records (record_codec.h).
namespace fenceline {

struct ProbedShard {
  Extent directory;
  /// 0 unless the segment is merged.
  std::uint64_t shard_bit_count = 0;
  std::uint64_t hash_bit_count = 0;
};

struct IndexProbe {
  std::uint64_t hash = 0;
  absl::InlinedVector<ProbedShard, 8> shards;
};

struct ProbeRequest {
  /// A result of `encode_index_probe`, and the cache key of the reply.
  std::string_view probe;
  /// Whether a filter outside a directory is read before the page.
  bool reads_filters = false;
  /// That of the index extents. Only its `hash` and `owners` are sent.
  Placement placement;
};

/// The keys from `first` up to those that begin with `last`. Both are empty for all keys, or in a
/// merged segment for further entries of the source. A result is a sequence of these.
struct ProbeLocator {
  std::uint64_t shard_ordinal = 0;
  std::uint64_t source = 0;
  std::string_view first;
  std::string_view last;
};

std::string encode_index_probe(const IndexProbe& probe);
std::string encode_probe_request(const ProbeRequest& request);
void append_probe_locator(std::string& result, const ProbeLocator& locator);

/// These three accept any bytes, to which their results refer. Errors: kCorruptData.
[[nodiscard]] Result<IndexProbe> decode_index_probe(std::string_view bytes);
[[nodiscard]] Result<ProbeRequest> decode_probe_request(std::string_view bytes);
[[nodiscard]] Result<ProbeLocator> read_probe_locator(RecordReader& result);

}  // namespace fenceline
