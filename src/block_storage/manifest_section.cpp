#include "block_storage/manifest_section.h"

#include "cache/extent_request.h"
#include "cache/resident_store.h"
#include "common/checksum.h"

namespace fenceline {
namespace {

bool overlaps_keys(const KeyRange& bounds, std::string_view first_key, std::string_view last_key) {
  return last_key >= bounds.lower && (!bounds.upper || first_key < *bounds.upper);
}

Task<Result<SharedBytes>> request_section(ObjectCache& cache, Extent manifest, KeyRange bounds,
                                          RequestOptions options) {
  LocalReader& reader = cache.get_local_reader();
  PeerReply blocks;
  if (!reader.find_extent(manifest) && !reader.has_on_disk(manifest)) {
    PeerRequest request{PeerRequestKind::kSection, options};
    append_sized_bytes(request.body, encode_extent_request(manifest));
    request.body += encode_section_bounds(bounds);
    const Placement placement = get_default_placement(manifest);
    blocks = co_await cache.get_pool().ask_owner(placement, std::move(request));
  }
  if (!blocks) blocks = co_await reader.read_extent(manifest, options);
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, *std::move(blocks));
  const ObjectReference object{manifest.object, bytes.size(), compute_checksum(bytes.get_view())};
  CO_ASSIGN_OR_RETURN(std::string section,
                      encode_manifest_section(object, bytes.get_view(), bounds));
  co_return SharedBytes(std::move(section));
}

}  // namespace

std::string encode_section_bounds(const KeyRange& bounds) {
  std::string encoded;
  append_sized_bytes(encoded, bounds.lower);
  if (bounds.upper) append_sized_bytes(encoded, *bounds.upper);
  return encoded;
}

Result<std::string> encode_manifest_section(const ObjectReference& object, std::string_view bytes,
                                            const KeyRange& bounds) {
  ASSIGN_OR_RETURN(const Manifest manifest, decode_manifest(object, bytes));
  std::vector<ManifestBlock> blocks;
  for (const ManifestBlock& stored : manifest.blocks) {
    if (!overlaps_keys(bounds, stored.first_key, stored.last_key)) continue;
    if (bounds.contains(stored.first_key) && bounds.contains(stored.last_key)) {
      blocks.push_back(stored);
      continue;
    }
    ASSIGN_OR_RETURN(Block block, decompress_block(stored));
    std::erase_if(block.row_groups, [&](const RowGroup& group) {
      return !overlaps_keys(bounds, group.first_key, group.last_key);
    });
    if (!block.row_groups.empty()) blocks.push_back(compress_block(std::move(block)));
  }
  // A block index holds the ordinals that the row groups have in the whole block.
  for (ManifestBlock& stored : blocks) stored.block.indexes.clear();
  return encode_manifest(blocks, manifest.extent.object.transaction);
}

Result<Manifest> decode_manifest_section(const ObjectId& manifest, std::string_view bytes) {
  // Its own checksum separates the cached blocks of a section from those of the whole manifest.
  return decode_manifest({manifest, bytes.size(), compute_checksum(bytes)}, bytes);
}

Task<Result<SharedBytes>> fetch_manifest_section(ObjectCache& cache, Extent manifest,
                                                 KeyRange bounds, RequestOptions options) {
  // After an exchange, every lookup of the partition needs a section from one owner.
  const Extent key{manifest.object, manifest.offset, 0,
                   make_derived_piece_id(manifest, encode_section_bounds(bounds)).fingerprint};
  return cache.get_peer_reads().join_read(
      key, std::move(options),
      std::bind_front(request_section, std::ref(cache), manifest, std::move(bounds)));
}

Task<Result<SharedBytes>> answer_section_request(LocalReader& reader, std::string body,
                                                 RequestOptions options) {
  RecordReader request(body);
  CO_ASSIGN_OR_RETURN(const Extent manifest, decode_extent_request(request.read_sized_bytes()));
  KeyRange bounds{EncodedKey(request.read_sized_bytes())};
  if (!request.is_at_end()) bounds.upper = EncodedKey(request.read_sized_bytes());
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await reader.read_extent(manifest, options));
  const ObjectReference object{manifest.object, manifest.size, manifest.checksum};
  CO_ASSIGN_OR_RETURN(Manifest whole, decode_manifest(object, bytes.get_view()));
  std::erase_if(whole.blocks, [&](const ManifestBlock& stored) {
    return !overlaps_keys(bounds, stored.first_key, stored.last_key);
  });
  for (ManifestBlock& stored : whole.blocks) stored.block.indexes.clear();
  co_return SharedBytes(encode_manifest(whole.blocks, manifest.object.transaction));
}

Task<Result<std::shared_ptr<const Manifest>>> load_manifest_section(CacheReader cache,
                                                                    ManifestEntry entry,
                                                                    const KeyRange& bounds) {
  if (entry.is_inline() || bounds == KeyRange()) co_return co_await load_manifest(cache, entry);
  const Extent extent = entry.object.get_extent();
  const std::string parameter = encode_section_bounds(bounds);
  if (auto cached = cache->get_memory().find_derived<Manifest>(extent, parameter)) co_return cached;
  const PieceId piece = make_derived_piece_id(extent, parameter);
  const ReadContext context = cache.make_context({RequestClass::kMetadata});
  const TimePoint start_time = Clock::now();
  std::optional<SharedBytes> encoded = co_await cache->get_local_reader().read_derived(piece);
  if (encoded) {
    context.record_wait(WaitReason::kDisk, start_time);
  } else {
    Task<Result<SharedBytes>> fetching = fetch_manifest_section(*cache, extent, bounds, context);
    CO_ASSIGN_OR_RETURN(encoded, co_await cache.await_read(std::move(fetching)));
    if (auto cached = cache->get_memory().find_derived<Manifest>(extent, parameter))
      co_return cached;
  }
  CO_ASSIGN_OR_RETURN(Manifest section,
                      decode_manifest_section(extent.object, encoded->get_view()));
  co_return cache->get_memory().insert_derived(extent, parameter, std::move(section));
}

}  // namespace fenceline
