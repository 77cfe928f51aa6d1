#include "block_storage/uncached_manifest.h"

namespace fenceline {

Task<Result<std::shared_ptr<const Manifest>>> read_manifest_uncached(CacheReader cache,
                                                                     ObjectReference object) {
  const RequestOptions options{RequestClass::kScan};
  CO_ASSIGN_OR_RETURN(const SharedBytes bytes,
                      co_await cache.read_extent(object.get_extent(), options));
  CO_ASSIGN_OR_RETURN(Manifest manifest, decode_manifest(object, bytes.get_view()));
  co_return std::make_shared<const Manifest>(std::move(manifest));
}

Result<std::shared_ptr<const Block>> open_block_uncached(
    const std::shared_ptr<const Manifest>& manifest, std::size_t index) {
  const ManifestBlock& stored = manifest->blocks[index];
  if (stored.compressed_row_groups.empty())
    return std::shared_ptr<const Block>(manifest, &stored.block);
  ASSIGN_OR_RETURN(Block block, decompress_block(stored));
  return std::make_shared<const Block>(std::move(block));
}

}  // namespace fenceline
