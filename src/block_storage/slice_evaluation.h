#pragma once

#include <string>
#include <vector>

#include "cache/object_cache.h"
#include "schema/key_encoding.h"

namespace fenceline {

/// The SliceFunction of every kind of extent: the selected rows of a row group, or the ordinals of
/// one value in an index page. Errors: kCorruptData.
[[nodiscard]] Result<std::string> evaluate_slice(const Extent& extent, std::string_view bytes,
                                                 std::string_view request);

/// Appends the ordinals at which `value` may occur, unless that needs a read.
[[nodiscard]] bool find_cached_ordinals(ObjectCache& cache, const Extent& page,
                                        const EncodedKey& value,
                                        std::vector<std::size_t>& ordinals);

/// Returns the ordinals at which `value` may occur. Takes at most one ranged GET. Call
/// `find_cached_ordinals` first.
Task<Result<std::vector<std::size_t>>> read_ordinals(ObjectCache& cache, Extent page,
                                                     EncodedKey value);

}  // namespace fenceline
