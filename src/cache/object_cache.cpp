#include "cache/object_cache.h"

#include "cache/extent_request.h"

namespace fenceline {
namespace {

/// A larger extent would overflow a peer's channel, and a hedge would triple its memory.
constexpr std::uint64_t kMaxLookupExtentSize = 32 << 20;

}  // namespace

Task<Result<SharedBytes>> ObjectCache::read_extent(Extent extent, Placement placement,
                                                   ReadContext context) {
  if (std::optional<SharedBytes> bytes = local_reader_.find_extent(extent))
    co_return *std::move(bytes);
  if (!should_ask_owner(extent, placement))
    co_return co_await read_local_extent(extent, std::move(context));
  const SharedReads::StartRead start_read =
      std::bind_front(&ObjectCache::read_from_owner, this, extent, placement);
  co_return co_await peer_reads_.join_read(extent, std::move(context), start_read);
}

bool ObjectCache::should_ask_owner(const Extent& extent, const Placement& placement) {
  return extent.size <= kMaxLookupExtentSize && !local_reader_.has_on_disk(extent) &&
         (!pool_.is_owner(placement) || pool_.is_stalled());
}

Task<Result<SharedBytes>> ObjectCache::read_local_extent(const Extent& extent, ReadContext context,
                                                         TableId table) {
  if (extent.size > kMaxLookupExtentSize && context.request_class == RequestClass::kLookup)
    context.request_class = RequestClass::kScan;
  return local_reader_.read_extent(extent, std::move(context), table);
}

/// Keeps no copy of an owner's bytes: the caller caches what it decodes from them.
Task<Result<SharedBytes>> ObjectCache::read_from_owner(Extent extent, Placement placement,
                                                       ReadContext context) {
  static auto& read_count = get_cache_read_counter("peer");
  PeerRequest request{PeerRequestKind::kExtent, context, encode_extent_request(extent),
                      extent.checksum};
  PeerReply reply = co_await pool_.ask_owner(placement, std::move(request));
  if (reply) {
    read_count.Increment();
    co_return *std::move(reply);
  }
  co_return co_await local_reader_.read_extent(extent, std::move(context));
}

Task<Result<SharedBytes>> ObjectCache::answer_extent_request(std::string body,
                                                             ReadContext context) {
  CO_ASSIGN_OR_RETURN(const Extent extent, decode_extent_request(body));
  co_return co_await local_reader_.read_extent(extent, std::move(context));
}

}  // namespace fenceline
