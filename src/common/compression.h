#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace fenceline {

/// Returns one Zstandard frame.
std::string compress_bytes(std::string_view bytes);

/// Returns nothing unless `frame` holds exactly `size` bytes.
std::optional<std::string> decompress_bytes(std::string_view frame, std::size_t size);

}  // namespace fenceline
