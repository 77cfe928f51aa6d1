#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cache/column_page.h"
#include "cache/object_cache.h"

/// The reads of a large scan. Each returns only some columns of many row groups, verified, and
/// inserts nothing into any cache. The functions block on the disk, so call them on threads of low
/// priority. See journal/pooled-scans.md.
namespace fenceline {

namespace proto {
class ChunkSource;
}

struct ChunkRead {
  std::uint64_t get_chunks_size() const;
  /// Both take the verified bytes of `extent`. The second sets `result`.
  RowGroupPages select_chunks(SharedBytes bytes) const;
  void extract_chunks(SharedBytes bytes);

  Extent extent;
  /// Relative to `extent`, and within it.
  std::vector<ByteRange> chunks;
  /// One for each chunk.
  FileColumns columns;
  std::uint32_t row_count = 0;
  /// See `Placement::table`.
  TableId table;
  /// Nothing if this server is the owner.
  std::optional<MemberId> owner;
  /// The encoded pages. Each function below skips the reads that have a result.
  std::optional<SharedBytes> result;
};

/// These two convert all but `owner` and `result`. Errors: kCorruptData.
void encode_chunk_source(const ChunkRead& read, proto::ChunkSource& source);
[[nodiscard]] Result<ChunkRead> decode_chunk_source(const proto::ChunkSource& source);

/// Completes the reads whose columns are in this server's tiers.
void read_local_chunks(LocalReader& local_reader, std::span<ChunkRead> reads);

/// Completes the reads whose columns their owners have cached. Only one request is in flight, and
/// its reply is small, so that no queue builds up in the network ahead of the lookups' messages.
/// Returns false if an owner gave no usable answer.
Task<bool> read_peer_chunks(const CachePool& pool, std::span<ChunkRead> reads, ReadContext context);

/// Completes the remaining reads, with one request for all nearby extents of an object.
/// Errors: those of `ObjectReader`, kCorruptData, and kOutOfMemory.
Task<Status> read_stored_chunks(LocalReader& local_reader, std::span<ChunkRead> reads,
                                ReadContext context);

/// The handler of PeerRequestKind::kChunks. Reads neither the store nor a peer.
Task<Result<SharedBytes>> answer_chunk_request(LocalReader& local_reader, std::string body,
                                               ReadContext context);

}  // namespace fenceline
