#pragma once

#include <string>

#include "common/object_reference.h"

namespace fenceline {

/// Returns a serialized proto::ExtentRequest.
std::string encode_extent_request(const Extent& extent);
/// Errors: kCorruptData.
[[nodiscard]] Result<Extent> decode_extent_request(std::string_view body);

}  // namespace fenceline
