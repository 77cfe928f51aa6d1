#pragma once

#include "block_storage/partition_content.h"

/// A section is a manifest that lists only those row groups of another one that overlap a key
/// range. The owner of that range caches it in place of the whole manifest. It is never stored in
/// the bucket, and its row ordinals do not identify rows.
namespace fenceline {

/// Together with the extent of a manifest, the result identifies its section for `bounds`.
std::string encode_section_bounds(const KeyRange& bounds);

/// `bytes` are the whole manifest `object`.
[[nodiscard]] Result<std::string> encode_manifest_section(const ObjectReference& object,
                                                          std::string_view bytes,
                                                          const KeyRange& bounds);
/// `manifest` is the object of which `bytes` are a section.
[[nodiscard]] Result<Manifest> decode_manifest_section(const ObjectId& manifest,
                                                       std::string_view bytes);

/// Returns the encoded section of `manifest`. Unless this server has the whole manifest, its owner
/// sends the entries of the overlapping blocks. Trimming those takes much longer, and is done here
/// because all replicas ask that owner at once.
Task<Result<SharedBytes>> fetch_manifest_section(ObjectCache& cache, Extent manifest,
                                                 KeyRange bounds, RequestOptions options);
/// The handler of PeerRequestKind::kSection. Asks no peer.
Task<Result<SharedBytes>> answer_section_request(LocalReader& reader, std::string body,
                                                 RequestOptions options);

/// Prefers a resident section. Returns the whole manifest if it is inline, or if `bounds` holds
/// every key.
Task<Result<std::shared_ptr<const Manifest>>> load_manifest_section(CacheReader cache,
                                                                    ManifestEntry entry,
                                                                    const KeyRange& bounds);

}  // namespace fenceline
