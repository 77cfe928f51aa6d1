#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace fenceline {

/// Returns one Zstandard frame. It refers to `base` instead of repeating what that contains.
std::string compress_bytes(std::string_view bytes, std::string_view base = {});

/// Returns nothing unless `frame` holds exactly `size` bytes. Another `base` than that of
/// `compress_bytes` can give wrong bytes.
std::optional<std::string> decompress_bytes(std::string_view frame, std::size_t size,
                                            std::string_view base = {});

}  // namespace fenceline
