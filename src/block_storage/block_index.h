#pragma once

#include <span>
#include <vector>

#include "block_storage/manifest.h"

/// Reads the hash indexes of format 1. Each maps the hash of a value to the ordinals at which the
/// value may occur: those of row groups in a block index, and those of blocks in an index summary.
namespace fenceline {

namespace proto {
class IndexPageLocation;
}

void encode_page_location(const Extent& page, proto::IndexPageLocation& message);
Extent decode_page_location(const ObjectId& object, const proto::IndexPageLocation& message);

/// Returns the sorted ordinals at which the lower bound of one of `values` may occur. Reads one of
/// `pages`, which must not be empty, for each value.
Task<Result<std::vector<std::size_t>>> read_index_ordinals(CacheReader cache,
                                                           std::span<const Extent> pages,
                                                           std::span<const KeyRange> values);

}  // namespace fenceline
