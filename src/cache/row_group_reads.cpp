#include "cache/row_group_reads.h"

#include "cache/chunk_request.pb.h"
#include "cache/piece_reader.h"
#include "common/checksum.h"

namespace fenceline {
namespace {

Task<std::optional<RowGroupPages>> read_resident_pages(LocalReader& local_reader,
                                                       const ChunkRead& read,
                                                       const ReadContext& context) {
  PieceReader reader(local_reader);
  while (true) {
    std::optional<RowGroupPages> pages = reader.read_row_group(read.extent, read.columns);
    if (pages || !reader.has_pending_reads()) co_return pages;
    co_await reader.complete_reads(context);
  }
}

/// Returns empty bytes if no owner gave an answer.
Task<Result<SharedBytes>> ask_owner(ObjectCache& cache, Placement placement, std::string body,
                                    ReadContext context) {
  static auto& read_count = get_cache_read_counter("peer");
  PeerRequest request{PeerRequestKind::kRowGroup, std::move(context), std::move(body)};
  PeerReply reply = co_await cache.get_pool().ask_owner(placement, std::move(request));
  if (!reply) co_return SharedBytes();
  read_count.Increment();
  co_return *std::move(reply);
}

}  // namespace

Task<Result<RowGroupPages>> read_row_group_pages(ObjectCache& cache, ChunkRead read,
                                                 Placement placement, ReadContext context) {
  LocalReader& local_reader = cache.get_local_reader();
  std::optional<RowGroupPages> pages = co_await read_resident_pages(local_reader, read, context);
  if (pages) co_return *std::move(pages);
  std::optional<SharedBytes> bytes = local_reader.find_extent(read.extent);
  if (!bytes && cache.should_ask_owner(read.extent, placement)) {
    read.table = placement.table;
    proto::ChunkSource source;
    encode_chunk_source(read, source);
    const std::string body = source.SerializeAsString();
    const Extent key{read.extent.object, read.extent.offset, 0, compute_checksum(body)};
    const SharedReads::StartRead start_read =
        std::bind_front(ask_owner, std::ref(cache), placement, body);
    CO_ASSIGN_OR_RETURN(SharedBytes reply,
                        co_await cache.get_peer_reads().join_read(key, context, start_read));
    pages = parse_pages(std::move(reply), read.columns.size());
    if (pages) co_return *std::move(pages);
  }
  if (!bytes) {
    CO_ASSIGN_OR_RETURN(bytes,
                        co_await cache.read_local_extent(read.extent, context, placement.table));
  }
  co_return read.select_chunks(*std::move(bytes));
}

Task<Result<SharedBytes>> answer_row_group_request(LocalReader& local_reader, std::string body,
                                                   ReadContext context) {
  proto::ChunkSource source;
  if (!source.ParseFromString(body))
    co_return make_error(ErrorCode::kCorruptData, "the row group request is malformed");
  CO_ASSIGN_OR_RETURN(const ChunkRead read, decode_chunk_source(source));
  if (read.get_chunks_size() > 2 * read.extent.size)
    co_return make_error(ErrorCode::kCorruptData, "the row group request repeats its chunks");
  std::optional<RowGroupPages> group = co_await read_resident_pages(local_reader, read, context);
  if (!group) {
    CO_ASSIGN_OR_RETURN(SharedBytes bytes,
                        co_await local_reader.read_extent(read.extent, context, read.table));
    group = read.select_chunks(std::move(bytes));
  }
  co_return encode_pages(group->pages);
}

}  // namespace fenceline
