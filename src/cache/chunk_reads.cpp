#include "cache/chunk_reads.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "cache/chunk_request.pb.h"
#include "cache/piece_reader.h"
#include "common/concurrency.h"
#include "common/memory_budget.h"
#include "common/metrics.h"

namespace fenceline {
namespace {

/// Occupies a link of 30 MB/s for 9 ms. Only a request for one extent has a larger reply.
constexpr std::uint64_t kTargetReplySize = 256 << 10;
/// An owner reports an extent as absent if its chunks would make the reply larger.
constexpr std::uint64_t kMaxReplySize = 16 << 20;
/// Bounds the time for which one request occupies a thread of the owner.
constexpr std::size_t kMaxSourceCount = 256;
/// Transferring a larger gap between two extents takes longer than another request.
constexpr std::uint64_t kMaxGapSize = 1 << 20;
constexpr std::size_t kMaxConcurrentRanges = 32;

using ReadList = std::vector<ChunkRead*>;

prometheus::Counter& get_byte_counter(const std::string& source) {
  return get_counter("fenceline_scan_bytes_total", "Bytes that large scans received, by source",
                     {{"source", source}});
}

std::uint64_t get_end(const Extent& extent) { return extent.offset + extent.size; }

std::string encode_request(const ReadList& reads) {
  proto::ChunkRequest request;
  for (const ChunkRead* read : reads) encode_chunk_source(*read, *request.add_sources());
  return request.SerializeAsString();
}

/// Returns false if `reply` is malformed.
bool decode_reply(const SharedBytes& reply, const ReadList& reads) {
  static auto& read_count = get_cache_read_counter("peer");
  RecordReader fields(reply.get_view());
  for (ChunkRead* read : reads) {
    if (fields.is_at_end()) return false;
    const std::size_t size = fields.read_sized_bytes().size();
    if (size == 0) continue;
    SharedBytes pages = reply.slice(reply.size() - fields.get_remainder().size() - size, size);
    if (!parse_pages(pages, read->chunks.size())) return false;
    read->result = std::move(pages);
    read_count.Increment();
  }
  return fields.is_at_end();
}

std::vector<ReadList> divide_into_requests(const ReadList& reads) {
  std::vector<ReadList> requests;
  std::uint64_t reply_size = 0;
  for (ChunkRead* read : reads) {
    reply_size += read->get_chunks_size();
    if (requests.empty() || reply_size > kTargetReplySize ||
        requests.back().size() == kMaxSourceCount) {
      requests.emplace_back();
      reply_size = read->get_chunks_size();
    }
    requests.back().push_back(read);
  }
  return requests;
}

Task<bool> read_from_member(const CachePool& pool, MemberId member, const ReadList& reads,
                            const ReadContext& context) {
  static auto& byte_count = get_byte_counter("peer");
  for (const ReadList& batch : divide_into_requests(reads)) {
    PeerRequest request{PeerRequestKind::kChunks, context, encode_request(batch)};
    const PeerReply reply = co_await pool.ask_member(member, std::move(request));
    if (!reply || !*reply || !decode_reply(reply->value(), batch)) co_return false;
    byte_count.Increment(static_cast<double>(reply->value().size()));
  }
  co_return true;
}

/// `reads` are of one object, and sorted by offset.
Task<Status> read_stored_range(LocalReader& local_reader, const ReadList& reads,
                               const ReadContext& context) {
  static auto& byte_count = get_byte_counter("store");
  const Extent& first = reads.front()->extent;
  const ByteRange range{first.offset, get_end(reads.back()->extent) - first.offset};
  MemoryReservation memory("a scan");
  CO_RETURN_IF_ERROR(memory.resize(range.length));
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                      co_await local_reader.read_unverified_range(first.object, range, context,
                                                                  reads.front()->table));
  byte_count.Increment(static_cast<double>(bytes.size()));
  for (ChunkRead* read : reads) {
    SharedBytes part = bytes.slice(read->extent.offset - range.offset, read->extent.size);
    if (!verify_extent(read->extent, part.get_view())) {
      // The bytes may have been corrupted in transit.
      CO_ASSIGN_OR_RETURN(part, co_await local_reader.read_uncached(read->extent, context));
    }
    read->extract_chunks(std::move(part));
  }
  co_return Status();
}

}  // namespace

std::uint64_t ChunkRead::get_chunks_size() const {
  std::uint64_t size = 0;
  for (const ByteRange& chunk : chunks) size += chunk.length;
  return size;
}

RowGroupPages ChunkRead::select_chunks(SharedBytes bytes) const {
  RowGroupPages group{std::move(bytes)};
  ColumnPage& page = group.pages.emplace_back(row_count);
  for (const ByteRange& chunk : chunks)
    page.columns.push_back(group.storage.get_view().substr(chunk.offset, chunk.length));
  return group;
}

void ChunkRead::extract_chunks(SharedBytes bytes) {
  result = encode_pages(select_chunks(std::move(bytes)).pages);
}

void encode_chunk_source(const ChunkRead& read, proto::ChunkSource& source) {
  const Extent& extent = read.extent;
  encode_reference({extent.object, extent.size, extent.checksum}, *source.mutable_extent());
  source.set_offset(extent.offset);
  for (const ByteRange& chunk : read.chunks) {
    source.add_chunk_offsets(chunk.offset);
    source.add_chunk_sizes(chunk.length);
  }
  for (const FileColumn& column : read.columns) {
    source.add_column_positions(column.position);
    source.add_column_types(column.type);
  }
  source.set_row_count(read.row_count);
  source.set_table_id(read.table.value);
}

Result<ChunkRead> decode_chunk_source(const proto::ChunkSource& source) {
  ASSIGN_OR_RETURN(const ObjectReference reference, decode_reference(source.extent()));
  ChunkRead read{{reference.id, source.offset(), reference.size, reference.checksum}};
  for (const auto [offset, size] : std::views::zip(source.chunk_offsets(), source.chunk_sizes())) {
    if (offset > reference.size || size > reference.size - offset) {
      return make_error(ErrorCode::kCorruptData,
                        "the chunk at offset={} with size={} exceeds its extent of size={}", offset,
                        size, reference.size);
    }
    read.chunks.push_back({offset, size});
  }
  for (const auto [position, type] :
       std::views::zip(source.column_positions(), source.column_types()))
    read.columns.push_back({position, type});
  read.row_count = source.row_count();
  read.table = TableId{source.table_id()};
  return read;
}

void read_local_chunks(LocalReader& local_reader, std::span<ChunkRead> reads) {
  for (ChunkRead& read : reads) {
    if (read.result) continue;
    PieceReader reader(local_reader, /*may_block=*/true);
    if (const std::optional<RowGroupPages> group =
            reader.read_row_group(read.extent, read.columns)) {
      read.result = encode_pages(group->pages);
    } else if (std::optional<SharedBytes> bytes = local_reader.read_cached(read.extent)) {
      read.extract_chunks(*std::move(bytes));
    }
  }
}

Task<bool> read_peer_chunks(const CachePool& pool, std::span<ChunkRead> reads,
                            ReadContext context) {
  std::map<MemberId, ReadList> reads_by_owner;
  for (ChunkRead& read : reads) {
    if (!read.result && read.owner) reads_by_owner[*read.owner].push_back(&read);
  }
  bool has_all_answers = true;
  for (const auto& [owner, owned_reads] : reads_by_owner) {
    const bool has_answer = co_await read_from_member(pool, owner, owned_reads, context);
    has_all_answers &= has_answer;
  }
  co_return has_all_answers;
}

Task<Status> read_stored_chunks(LocalReader& local_reader, std::span<ChunkRead> reads,
                                ReadContext context) {
  ReadList missing;
  for (ChunkRead& read : reads) {
    if (!read.result) missing.push_back(&read);
  }
  std::ranges::sort(missing, {}, [](const ChunkRead* read) {
    return std::pair(read->extent.object, read->extent.offset);
  });
  const auto is_nearby = [](const ChunkRead* left, const ChunkRead* right) {
    return left->extent.object == right->extent.object &&
           right->extent.offset <= get_end(left->extent) + kMaxGapSize;
  };
  std::vector<ReadList> ranges;
  for (const auto range : std::views::chunk_by(missing, is_nearby))
    ranges.emplace_back(range.begin(), range.end());
  const auto read = [&](std::size_t index) {
    return read_stored_range(local_reader, ranges[index], context);
  };
  co_return co_await run_concurrently(ranges.size(), kMaxConcurrentRanges, read);
}

Task<Result<SharedBytes>> answer_chunk_request(LocalReader& local_reader, std::string body,
                                               ReadContext /*context*/) {
  proto::ChunkRequest request;
  if (!request.ParseFromString(body) || std::cmp_greater(request.sources_size(), kMaxSourceCount)) {
    co_return make_error(ErrorCode::kCorruptData,
                         "the chunk request is malformed, or has more than {} sources",
                         kMaxSourceCount);
  }
  std::string reply;
  for (const proto::ChunkSource& source : request.sources()) {
    CO_ASSIGN_OR_RETURN(ChunkRead read, decode_chunk_source(source));
    if (read.get_chunks_size() <= kMaxReplySize - std::min(kMaxReplySize, reply.size()))
      read_local_chunks(local_reader, {&read, 1});
    append_sized_bytes(reply, read.result ? read.result->get_view() : "");
  }
  co_return SharedBytes(std::move(reply));
}

}  // namespace fenceline
